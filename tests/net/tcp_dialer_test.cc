#include "net/tcp_dialer.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

using boost::asio::ip::make_address;
using boost::asio::ip::tcp;

TEST(TcpDialerTest, SkipsSilentAndRefusingAddresses) {
  EventLoop loop;
  const IpAddresses addresses{make_address("127.0.0.2"), make_address("127.0.0.3"),
                              make_address("127.0.0.1")};
  const tcp::acceptor listener(loop.get_io_context(), {addresses.back(), 0});
  const uint16_t port = listener.local_endpoint().port();
  // A listener whose backlog is full drops further handshakes.
  tcp::acceptor silent_listener(loop.get_io_context(), {addresses.front(), port});
  silent_listener.listen(0);
  tcp::socket queued_socket(loop.get_io_context());
  queued_socket.connect(silent_listener.local_endpoint());

  for (const char* local_address : {"", "127.0.0.4"}) {
    std::optional<tcp::endpoint> remote_endpoint;
    const auto dialer = TcpDialer::dial_host(
        loop, {{"node.test", port}, addresses, local_address},
        [&](Result<tcp::socket> socket) { remote_endpoint = socket.value().remote_endpoint(); });
    loop.run_until([&] { return remote_endpoint.has_value(); }, 20s);
    EXPECT_EQ(remote_endpoint, listener.local_endpoint());
  }
}

}  // namespace
}  // namespace twinstore
