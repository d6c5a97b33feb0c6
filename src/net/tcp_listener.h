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
  [[nodiscard]] uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void wait_for_connections();
  void accept_connections();

  EventLoop& loop_;
  boost::asio::ip::tcp::acceptor acceptor_;
  Handler handler_;
  Lifetime lifetime_;
};

}  // namespace twinstore
