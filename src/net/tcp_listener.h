#pragma once

#include "common/result.h"
#include "net/accepted_socket.h"
#include "net/event_loop.h"

namespace twinstore {

// Accepts TCP connections until it is destroyed, a bounded number per loop turn.
class TcpListener {
 public:
  using Handler = std::function<void(AcceptedSocket)>;

  TcpListener(EventLoop& loop, Handler handler) : loop_(loop), handler_(std::move(handler)) {}

  // `address` is host:port. Binds every address of the host that this machine has. Blocks to resolve it.
  Result<> listen(const std::string& address);
  // While it is paused, new connections wait in the kernel. The handler may call it.
  void set_paused(bool is_paused);
  [[nodiscard]] uint16_t get_port() const { return acceptors_.front().local_endpoint().port(); }

 private:
  using Acceptor = boost::asio::ip::tcp::acceptor;

  Result<> listen_on_host(const std::string& address, bool accepts_cached);
  boost::system::error_code open_acceptor(const boost::asio::ip::tcp::endpoint& endpoint);
  void wait_for_connections(Acceptor& acceptor);
  void accept_connections(Acceptor& acceptor);

  EventLoop& loop_;
  std::vector<Acceptor> acceptors_;
  Handler handler_;
  bool is_paused_ = false;
  // These have seen the pause, and have no wait pending.
  std::vector<Acceptor*> stopped_acceptors_;
  Lifetime lifetime_;
};

}  // namespace twinstore
