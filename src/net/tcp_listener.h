#pragma once

#include "common/result.h"
#include "net/accepted_socket.h"
#include "net/event_loop.h"

namespace twinstore {

// Accepts TCP connections until it is destroyed, a bounded number per loop turn.
class TcpListener {
 public:
  using Handler = std::function<void(AcceptedSocket)>;

  TcpListener(EventLoop& loop, Handler handler)
      : loop_(loop), acceptor_(loop.get_io_context()), handler_(std::move(handler)) {}

  // `address` is host:port.
  Result<> listen(const std::string& address);
  // While it is paused, new connections wait in the kernel. The handler may call it.
  void set_paused(bool is_paused);
  [[nodiscard]] uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void wait_for_connections();
  void accept_connections();

  EventLoop& loop_;
  boost::asio::ip::tcp::acceptor acceptor_;
  Handler handler_;
  bool is_paused_ = false;
  // It has seen the pause, and has no wait pending.
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
