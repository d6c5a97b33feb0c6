#include "net/tcp_listener.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "common/address.h"
#include "common/files.h"
#include "net/host_cache.h"

namespace twinstore {
namespace {

using boost::asio::ip::tcp;

// The kernel keeps a connection this long while it has sent nothing, so that it takes no descriptor.
constexpr int kSilenceSeconds = 10;
constexpr int kAcceptsPerTurn = 128;
constexpr Duration kAcceptRetryDelay = 250ms;

}  // namespace

Result<> TcpListener::listen(const std::string& address) {
  // The machine may no longer have the cached addresses.
  return listen_on_host(address, true).or_else([&](const Error&) { return listen_on_host(address, false); });
}

Result<> TcpListener::listen_on_host(const std::string& address, bool accepts_cached) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return tl::unexpected(parsed.error());
  const Result<IpAddresses> addresses =
      HostCache::get_instance().wait_for_addresses(parsed->host, accepts_cached);
  if (!addresses)
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, addresses.error().message);
  boost::system::error_code error;
  for (const auto& ip : *addresses) {
    error = open_acceptor({ip, acceptors_.empty() ? parsed->port : get_port()});
    // A name may also have addresses of other machines, or of a protocol that this one lacks.
    if (error && error != std::errc::address_not_available &&
        error != std::errc::address_family_not_supported) {
      acceptors_.clear();
      break;
    }
  }
  if (acceptors_.empty())
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, error.message());
  for (Acceptor& acceptor : acceptors_) wait_for_connections(acceptor);
  return {};
}

boost::system::error_code TcpListener::open_acceptor(const tcp::endpoint& endpoint) {
  Acceptor acceptor(loop_.get_io_context());
  try {
    acceptor.open(endpoint.protocol());
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.non_blocking(true);
    acceptor.bind(endpoint);
    setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kSilenceSeconds, sizeof(int));
    acceptor.listen();
  } catch (const boost::system::system_error& error) {
    return error.code();
  }
  acceptors_.push_back(std::move(acceptor));
  return {};
}

void TcpListener::wait_for_connections(Acceptor& acceptor) {
  acceptor.async_wait(
      tcp::acceptor::wait_read,
      lifetime_.bind([this, &acceptor](const boost::system::error_code&) { accept_connections(acceptor); }));
}

void TcpListener::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) return;
  for (Acceptor* acceptor : std::exchange(stopped_acceptors_, {})) wait_for_connections(*acceptor);
}

void TcpListener::accept_connections(Acceptor& acceptor) {
  for (int count = 0; count < kAcceptsPerTurn; ++count) {
    if (is_paused_) return stopped_acceptors_.push_back(&acceptor);
    tcp::endpoint source;
    auto size = static_cast<socklen_t>(source.capacity());
    const int descriptor = accept4(acceptor.native_handle(), source.data(), &size, SOCK_CLOEXEC);
    if (descriptor < 0 && (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED)) break;
    if (descriptor < 0) {
      // Typically the descriptor limit. The connection stays in the backlog, so an immediate retry would
      // spin.
      const std::string message = get_errno_message();
      spdlog::warn("cannot accept on port {}: {}", get_port(), message);
      loop_.schedule(kAcceptRetryDelay, lifetime_.bind([this, &acceptor] { accept_connections(acceptor); }));
      return;
    }
    handler_({descriptor, source});
  }
  wait_for_connections(acceptor);
}

}  // namespace twinstore
