#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <memory>
#include <optional>

#include "common/address.h"
#include "net/event_loop.h"
#include "net/host_cache.h"

namespace twinstore {

// Connects to the first of a host's addresses that answers. It starts the next attempt after a failure or a
// short delay, without ending the earlier ones (RFC 8305). Destroying it cancels the attempts and `done`.
class TcpDialer : public std::enable_shared_from_this<TcpDialer> {
 public:
  using Socket = boost::asio::ip::tcp::socket;

  struct Options {
    Address address;
    // The addresses of `address.host`; at least one.
    IpAddresses ip_addresses;
    // The IP address to dial from; empty: any.
    std::string local_address;
  };

  // `done` never runs inline.
  static std::shared_ptr<TcpDialer> dial_host(EventLoop& loop, Options options, Completion<Socket> done);
  TcpDialer(EventLoop& loop, Options options, Completion<Socket> done);
  ~TcpDialer();

 private:
  void start_attempt();
  void finish_attempt(size_t index, const boost::system::error_code& error);

  EventLoop& loop_;
  Options options_;
  Completion<Socket> done_;
  // One for each started attempt, in the order of `options_.ip_addresses`.
  std::deque<Socket> sockets_;
  size_t failure_count_ = 0;
  std::optional<size_t> connected_index_;
};

}  // namespace twinstore
