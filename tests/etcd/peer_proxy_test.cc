#include "controller/etcd/peer_proxy.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace twinstore {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

TEST(EtcdPeerProxy, DialsOnlyThePeersThatHaveNames) {
  asio::io_context io;
  tcp::acceptor peer(io, {asio::ip::address_v4::loopback(), 0});
  const uint16_t peer_port = peer.local_endpoint().port();
  Topology topology;
  topology.controllers.emplace_back().etcd_peer_address = fmt::format("127.0.0.1:{}", peer_port);
  topology.controllers.emplace_back().etcd_peer_address = fmt::format("localhost:{}", peer_port);
  const auto proxy = EtcdPeerProxy::start().value();
  const auto send_request = [&](const ControllerSpec& target) {
    tcp::socket socket(io);
    socket.connect({asio::ip::address_v4::loopback(), proxy->get_port()});
    asio::write(socket, asio::buffer(fmt::format("CONNECT {} HTTP/1.1\r\n\r\n", target.etcd_peer_address)));
    return socket;
  };
  const auto read_until_closed = [](tcp::socket socket) {
    std::string text;
    boost::system::error_code error;
    asio::read(socket, asio::dynamic_buffer(text), error);
    return text;
  };
  EXPECT_EQ(read_until_closed(send_request(topology.controllers[1])), "");
  proxy->set_targets(topology.controllers);
  EXPECT_EQ(read_until_closed(send_request(topology.controllers[0])), "");
  tcp::socket tunnel = send_request(topology.controllers[1]);
  tcp::socket accepted = peer.accept();
  asio::write(accepted, asio::buffer(std::string("hello")));
  accepted.close();
  EXPECT_EQ(read_until_closed(std::move(tunnel)), "HTTP/1.1 200 OK\r\n\r\nhello");
}

}  // namespace
}  // namespace twinstore
