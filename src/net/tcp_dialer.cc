#include "net/tcp_dialer.h"

#include <sys/socket.h>

namespace twinstore {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// The "connection attempt delay" of RFC 8305.
constexpr Duration kNextAddressDelay = 250ms;

void bind_socket(tcp::socket& socket, const std::string& local_address) {
  const tcp::endpoint endpoint(boost::asio::ip::make_address(local_address), 0);
  socket.open(endpoint.protocol());
  // Defers the choice of a port to connect(), which can share one among destinations.
  const int enabled = 1;
  setsockopt(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof(enabled));
  socket.bind(endpoint);
}

}  // namespace

std::shared_ptr<TcpDialer> TcpDialer::dial_host(EventLoop& loop, Options options, Completion<Socket> done) {
  auto dialer = std::make_shared<TcpDialer>(loop, std::move(options), std::move(done));
  dialer->start_attempt();
  return dialer;
}

TcpDialer::TcpDialer(EventLoop& loop, Options options, Completion<Socket> done)
    : loop_(loop), options_(std::move(options)), done_(std::move(done)) {}

TcpDialer::~TcpDialer() {
  // The next dial starts with the address that answered, or else with an untried one.
  for (size_t index = 0; index < sockets_.size(); ++index) {
    if (index != connected_index_)
      HostCache::get_instance().demote_address(options_.address.host, options_.ip_addresses[index]);
  }
}

void TcpDialer::start_attempt() {
  const size_t index = sockets_.size();
  const auto handle_connect = [weak_self = weak_from_this(), index](const error_code& error) {
    if (const auto self = weak_self.lock()) self->finish_attempt(index, error);
  };
  Socket& socket = sockets_.emplace_back(loop_.get_io_context());
  try {
    if (!options_.local_address.empty()) bind_socket(socket, options_.local_address);
    socket.async_connect({options_.ip_addresses[index], options_.address.port}, handle_connect);
  } catch (const boost::system::system_error& error) {
    loop_.post([handle_connect, code = error.code()] { handle_connect(code); });
  }
  if (sockets_.size() == options_.ip_addresses.size()) return;
  loop_.schedule(kNextAddressDelay, [weak_self = weak_from_this(), index] {
    const auto self = weak_self.lock();
    if (self && self->done_ && self->sockets_.size() == index + 1) self->start_attempt();
  });
}

void TcpDialer::finish_attempt(size_t index, const error_code& error) {
  if (!done_) return;
  if (!error) {
    connected_index_ = index;
    std::exchange(done_, nullptr)(std::move(sockets_[index]));
  } else if (++failure_count_ == options_.ip_addresses.size()) {
    std::exchange(done_, nullptr)(make_error(ErrorCode::kUnavailable, "cannot connect: {}", error.message()));
  } else if (sockets_.size() < options_.ip_addresses.size()) {
    start_attempt();
  }
}

}  // namespace twinstore
