#include "net/tcp_listener.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "common/address.h"
#include "common/files.h"

namespace twinstore {
namespace {

using boost::asio::ip::tcp;

// The kernel keeps a connection this long while it has sent nothing, so that it takes no descriptor.
constexpr int kSilenceSeconds = 10;
constexpr int kAcceptsPerTurn = 128;
constexpr Duration kAcceptRetryDelay = 250ms;

}  // namespace

Result<> TcpListener::listen(const std::string& address) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return tl::unexpected(parsed.error());
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(loop_.get_io_context())
             .resolve(parsed->host, std::to_string(parsed->port), tcp::resolver::numeric_service)
             .begin();
    acceptor_.open(endpoint.protocol());
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    acceptor_.non_blocking(true);
    acceptor_.bind(endpoint);
    setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kSilenceSeconds, sizeof(int));
    acceptor_.listen();
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, error.code().message());
  }
  wait_for_connections();
  return {};
}

void TcpListener::wait_for_connections() {
  acceptor_.async_wait(tcp::acceptor::wait_read,
                       lifetime_.bind([this](const boost::system::error_code&) { accept_connections(); }));
}

void TcpListener::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused && std::exchange(is_stopped_, false)) wait_for_connections();
}

void TcpListener::accept_connections() {
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    is_stopped_ = is_paused_;
    if (is_stopped_) return;
    tcp::endpoint source;
    auto size = static_cast<socklen_t>(source.capacity());
    const int descriptor = accept4(acceptor_.native_handle(), source.data(), &size, SOCK_CLOEXEC);
    if (descriptor < 0 && (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED)) break;
    if (descriptor < 0) {
      // Typically the descriptor limit. The connection stays in the backlog, so an immediate retry would
      // spin.
      const std::string message = get_errno_message();
      spdlog::warn("cannot accept on port {}: {}", get_port(), message);
      loop_.schedule(kAcceptRetryDelay, lifetime_.bind([this] { accept_connections(); }));
      return;
    }
    handler_({descriptor, source});
  }
  wait_for_connections();
}

}  // namespace twinstore
