#pragma once

#include "common/result.h"
#include "net/accepted_socket.h"
#include "net/event_loop.h"
#include "net/syn_filter.h"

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
  // Replaces the sources whose connection requests the kernel drops.
  Result<> block_sources(std::span<const uint32_t> source_hashes) {
    return attach_syn_filter(acceptor_.native_handle(), source_hashes);
  }

 private:
  void wait_for_connections();
  void accept_connections();

  EventLoop& loop_;
  boost::asio::ip::tcp::acceptor acceptor_;
  Handler handler_;
  Lifetime lifetime_;
};

}  // namespace twinstore
