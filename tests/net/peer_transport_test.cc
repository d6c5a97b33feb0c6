#include "net/peer_transport.h"

#include <boost/asio/write.hpp>

#include "net/frame_decoder.h"
#include "net/tcp_listener.h"
#include "net/tls_stream.h"
#include "tests/net/cluster_fixture.h"

namespace twinstore {
namespace {

std::string format_loopback_address(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

struct Endpoint : PeerHandler {
  void handle_message(PeerId sender, wire::PeerMessage& message) override {
    last_sender = sender;
    numbers.push_back(message.required_revision());
    last_payload = std::move(*message.mutable_admin_call()->mutable_request());
  }

  void send_number(PeerId peer, uint64_t number, Lane lane = Lane::kData, std::string payload = "") const {
    wire::PeerMessage message;
    message.set_required_revision(number);
    message.mutable_admin_call()->set_request(std::move(payload));
    transport->send(peer, lane, message);
  }

  [[nodiscard]] std::string get_address() const { return format_loopback_address(transport->get_port()); }

  std::unique_ptr<PeerTransport> transport;
  std::vector<uint64_t> numbers;
  PeerId last_sender = 0;
  std::string last_payload;
};

// Forwards small messages to `target_port`. A connection that sees traffic during a cut stalls for good.
class StallingProxy {
 public:
  StallingProxy(EventLoop& loop, uint16_t target_port)
      : listener_(loop, [this, &loop, target_port](AcceptedSocket socket) {
          ++connection_count;
          TcpSocket& client = sockets_.emplace_back(socket.release_socket(loop.get_io_context()));
          TcpSocket& server = sockets_.emplace_back(loop.get_io_context());
          server.connect({boost::asio::ip::address_v4::loopback(), target_port});
          forward_bytes(client, server);
          forward_bytes(server, client);
        }) {
    EXPECT_TRUE(listener_.listen("127.0.0.1:0"));
  }

  [[nodiscard]] std::string get_address() const { return format_loopback_address(listener_.get_port()); }

  bool is_cut = false;
  // A connection stalls for good once this many bytes arrive at once.
  size_t stalling_bytes = SIZE_MAX;
  int connection_count = 0;
  size_t forwarded_bytes = 0;

 private:
  void forward_bytes(TcpSocket& source, TcpSocket& destination) {
    source.async_wait(TcpSocket::wait_read, lifetime_.bind([&, this](boost::system::error_code error) {
      if (is_cut) return;
      std::array<char, 4096> buffer;
      const size_t size = source.read_some(boost::asio::buffer(buffer), error);
      if (size >= stalling_bytes) return;
      forwarded_bytes += size;
      if (!error) boost::asio::write(destination, boost::asio::buffer(buffer, size), error);
      if (!error) forward_bytes(source, destination);
    }));
  }

  TcpListener listener_;
  std::deque<TcpSocket> sockets_;
  Lifetime lifetime_;
};

class PeerTransportTest : public ClusterFixture {
 protected:
  PeerTransportTest() {
    start_endpoint(first, "north-01", {.id = 1});
    start_endpoint(second, "north-02", {.id = 2});
    first.transport->set_peer_address(2, second.get_address());
  }

  void start_endpoint(Endpoint& endpoint, const std::string& name, PeerTransportOptions options,
                      std::shared_ptr<TlsContext> tls = nullptr) {
    if (options.cluster_id.empty()) options.cluster_id = "cluster";
    if (options.listen_address.empty()) options.listen_address = "127.0.0.1:0";
    endpoint.transport.reset();
    endpoint.transport =
        PeerTransport::start(loop, tls ? tls : load_tls(TlsRole::kPeer, name), options).value();
    endpoint.transport->set_handler(&endpoint);
  }

  // Sends `number` from `first` every few milliseconds until `second` has it.
  [[nodiscard]] bool send_until_received(uint64_t number) {
    Time next_send{};
    return wait_until([&] {
      if (loop.now() >= next_send) {
        first.send_number(2, number);
        next_send = loop.now() + 20ms;
      }
      return !second.numbers.empty() && second.numbers.back() == number;
    });
  }

  void expect_refusal() {
    first.transport->set_peer_address(2, second.get_address());
    first.send_number(2, 1);
    ASSERT_GT(first.transport->get_queued_bytes(2, Lane::kData), 0);
    ASSERT_TRUE(wait_until([&] { return first.transport->get_queued_bytes(2, Lane::kData) == 0; }));
    run_for(100ms);
    EXPECT_THAT(second.numbers, testing::IsEmpty());
  }

  Endpoint first;
  Endpoint second;
};

TEST_F(PeerTransportTest, DeliversInOrderWhenBothEndsDialAtOnce) {
  second.transport->set_peer_address(1, first.get_address());
  std::vector<uint64_t> expected;
  for (uint64_t number = 0; number < 3000; ++number) {
    first.send_number(2, number, Lane::kData, std::string(number * 7 % 20000, 'x'));
    second.send_number(1, number);
    expected.push_back(number);
    if (number % 100 == 0) run_for(1ms);
  }
  ASSERT_TRUE(wait_until([&] { return first.numbers.size() == 3000 && second.numbers.size() == 3000; }));
  EXPECT_EQ(first.numbers, expected);
  EXPECT_EQ(second.numbers, expected);
  EXPECT_EQ(first.last_sender, 2);
  EXPECT_EQ(second.last_sender, 1);
}

TEST_F(PeerTransportTest, SharesOneConnectionWhenBothEndsDialAtOnce) {
  StallingProxy proxy_to_first(loop, first.transport->get_port());
  StallingProxy proxy_to_second(loop, second.transport->get_port());
  first.transport->set_peer_address(2, proxy_to_second.get_address());
  second.transport->set_peer_address(1, proxy_to_first.get_address());
  const std::string payload(20000, 'x');
  first.send_number(2, 1, Lane::kData, payload);
  second.send_number(1, 1, Lane::kData, payload);
  ASSERT_TRUE(wait_until([&] { return first.numbers.size() == 1 && second.numbers.size() == 1; }));
  EXPECT_GT(std::max(proxy_to_first.forwarded_bytes, proxy_to_second.forwarded_bytes), 2 * payload.size());
}

TEST_F(PeerTransportTest, UsesThePeersConnectionWhileItsOwnDialStalls) {
  StallingProxy proxy(loop, second.transport->get_port());
  proxy.is_cut = true;
  start_endpoint(first, "north-01", {.id = 1, .stall_timeout = 1h});
  first.transport->set_peer_address(2, proxy.get_address());
  second.transport->set_peer_address(1, first.get_address());
  first.send_number(2, 1);
  second.send_number(1, 2);
  EXPECT_TRUE(wait_until([&] { return first.numbers.size() == 1 && second.numbers.size() == 1; }));
}

TEST_F(PeerTransportTest, DataLaneIsStalledWhileOnlySmallMessagesPass) {
  StallingProxy proxy(loop, second.transport->get_port());
  proxy.stalling_bytes = 4096;
  start_endpoint(first, "north-01", {.id = 1, .stall_timeout = 300ms});
  first.transport->set_peer_address(2, proxy.get_address());
  Time next_heartbeat_time{};
  const auto wait_for_stall = [&](bool is_stalled) {
    return wait_until([&] {
      if (loop.now() >= next_heartbeat_time) {
        first.send_number(2, 1, Lane::kControl);
        second.send_number(1, 1, Lane::kControl);
        next_heartbeat_time = loop.now() + 20ms;
      }
      return first.transport->is_data_lane_stalled(2) == is_stalled;
    });
  };
  first.send_number(2, 2, Lane::kData, std::string(20000, 'x'));
  ASSERT_TRUE(wait_for_stall(true));
  proxy.stalling_bytes = SIZE_MAX;
  EXPECT_TRUE(wait_for_stall(false));
  EXPECT_THAT(second.numbers, testing::Not(testing::Contains(0))) << "a probe reached the handler";
}

TEST_F(PeerTransportTest, RepliesOnTheAcceptedConnectionWithoutAnAddress) {
  ASSERT_TRUE(send_until_received(1));
  second.send_number(1, 7);
  EXPECT_TRUE(wait_until([&] { return first.numbers == std::vector<uint64_t>{7}; }));
}

TEST_F(PeerTransportTest, SecondaryTransportsShareThePortButNoMessages) {
  Endpoint first_secondary;
  Endpoint second_secondary;
  for (auto [main, secondary, name] :
       {std::tuple(&first, &first_secondary, "north-01"), {&second, &second_secondary, "north-02"}}) {
    secondary->transport = main->transport->create_secondary(loop, load_tls(TlsRole::kPeer, name));
    secondary->transport->set_handler(secondary);
  }
  first_secondary.transport->set_peer_address(2, second.get_address());
  first_secondary.send_number(2, 1, Lane::kBulk);
  first.send_number(2, 2, Lane::kBulk);
  ASSERT_TRUE(wait_until([&] { return !second.numbers.empty() && !second_secondary.numbers.empty(); }));
  EXPECT_THAT(second_secondary.numbers, testing::ElementsAre(1));
  EXPECT_THAT(second.numbers, testing::ElementsAre(2));
  EXPECT_EQ(second_secondary.last_sender, 1);
}

TEST_F(PeerTransportTest, SelfSendIsNotInline) {
  first.send_number(1, 5);
  EXPECT_THAT(first.numbers, testing::IsEmpty());
  ASSERT_TRUE(wait_until([&] { return !first.numbers.empty(); }));
  EXPECT_EQ(first.last_sender, 1);
}

TEST_F(PeerTransportTest, ControlOvertakesALargeDataMessage) {
  first.send_number(2, 1, Lane::kControl);
  first.send_number(2, 2, Lane::kData);
  ASSERT_TRUE(wait_until([&] { return second.numbers.size() == 2; }));
  std::string payload(size_t{40} << 20, '\0');
  for (size_t index = 0; index < payload.size(); index += 1021) payload[index] = static_cast<char>(index);
  first.send_number(2, 3, Lane::kData, payload);
  first.send_number(2, 4, Lane::kControl);
  ASSERT_TRUE(wait_until([&] { return second.numbers.size() == 4; }));
  EXPECT_EQ(second.numbers[2], 4);
  EXPECT_TRUE(second.last_payload == payload);
}

TEST_F(PeerTransportTest, ReportsTheProgressOfALargeMessage) {
  ASSERT_TRUE(send_until_received(1));
  const std::string payload(size_t{40} << 20, 'x');
  first.send_number(2, 2, Lane::kBulk, payload);
  ASSERT_TRUE(wait_until([&] { return second.transport->is_receiving_message(1, Lane::kBulk); }));
  ASSERT_TRUE(wait_until([&] { return second.numbers.back() == 2; }));
  EXPECT_FALSE(second.transport->is_receiving_message(1, Lane::kBulk));
  EXPECT_NEAR(first.transport->get_accepted_bytes(2, Lane::kBulk), payload.size(), 100);
}

TEST_F(PeerTransportTest, MessageIsUnacknowledgedUntilItArrivesOrItsConnectionFails) {
  StallingProxy proxy(loop, second.transport->get_port());
  first.transport->set_peer_address(2, proxy.get_address());
  const auto get_unacknowledged_bytes = [&] {
    return first.transport->get_unacknowledged_bytes(2, Lane::kData);
  };
  first.send_number(2, 1);
  ASSERT_TRUE(wait_until([&] { return get_unacknowledged_bytes() == 0; }));
  EXPECT_THAT(second.numbers, testing::ElementsAre(1));

  proxy.is_cut = true;
  first.send_number(2, 2, Lane::kData, std::string(1000, 'x'));
  ASSERT_TRUE(wait_until([&] { return first.transport->get_queued_bytes(2, Lane::kData) == 0; }));
  EXPECT_NEAR(get_unacknowledged_bytes(), 1000, 100);
  EXPECT_EQ(proxy.connection_count, 1);
  ASSERT_TRUE(wait_until([&] { return get_unacknowledged_bytes() == 0; }));
  EXPECT_THAT(second.numbers, testing::ElementsAre(1));
}

TEST_F(PeerTransportTest, DropsMessagesBeyondTheQueueBound) {
  start_endpoint(first, "north-01", {.id = 1, .max_queued_bytes = 10000});
  first.transport->set_peer_address(2, second.get_address());
  for (int number = 0; number < 100; ++number)
    first.send_number(2, number, Lane::kData, std::string(1000, 'x'));
  EXPECT_LT(first.transport->get_queued_bytes(2, Lane::kData), 11100);
  ASSERT_TRUE(send_until_received(1000));
  EXPECT_EQ(second.numbers[9], 9);
  EXPECT_EQ(second.numbers[10], 1000);
}

TEST_F(PeerTransportTest, ReconnectsToARestartedPeer) {
  ASSERT_TRUE(send_until_received(1));
  start_endpoint(second, "north-02", {.id = 2, .listen_address = second.get_address()});
  EXPECT_TRUE(send_until_received(2));
}

TEST_F(PeerTransportTest, ReplacesAStalledConnectionButNotAQuietOne) {
  StallingProxy proxy(loop, second.transport->get_port());
  start_endpoint(first, "north-01",
                 {.id = 1, .dial_overrides = {{second.get_address(), proxy.get_address()}}});
  first.transport->set_peer_address(2, second.get_address());
  ASSERT_TRUE(send_until_received(1));
  run_for(1500ms);
  EXPECT_EQ(proxy.connection_count, 1);

  proxy.is_cut = true;
  first.send_number(2, 2);
  run_for(200ms);
  proxy.is_cut = false;
  EXPECT_TRUE(send_until_received(3));
  EXPECT_EQ(proxy.connection_count, 2);
}

TEST_F(PeerTransportTest, RefusesAnotherClusterId) {
  start_endpoint(second, "north-02", {.id = 2, .cluster_id = "other"});
  expect_refusal();
}

TEST_F(PeerTransportTest, ConnectsOnlyReleasesWithACommonFeatureLevel) {
  start_endpoint(first, "north-01", {.id = 1, .features = {1, 2}});
  start_endpoint(second, "north-02", {.id = 2, .features = {3, 4}});
  expect_refusal();
  start_endpoint(second, "north-02", {.id = 2, .features = {2, 3}});
  first.transport->set_peer_address(2, second.get_address());
  EXPECT_TRUE(send_until_received(2));
}

TEST_F(PeerTransportTest, RefusesAListenerWithAnotherPeersCertificate) {
  start_endpoint(second, "south-01", {.id = 2});
  expect_refusal();
}

TEST_F(PeerTransportTest, RefusesADiallerFromAnotherAuthority) {
  start_endpoint(first, "", {.id = 1}, load_foreign_tls(TlsRole::kPeer, "north-01"));
  expect_refusal();
}

TEST_F(PeerTransportTest, RefusesADiallerWithAnotherPeersCertificate) {
  start_endpoint(first, "south-02", {.id = 1});
  expect_refusal();
}

TEST_F(PeerTransportTest, RevocationClosesConnectionsAndRefusesEarlierCertificatesOfTheKey) {
  const auto tls = load_tls(TlsRole::kPeer, "north-02");
  start_endpoint(second, "", {.id = 2}, tls);
  first.transport->set_peer_address(2, second.get_address());
  ASSERT_TRUE(send_until_received(1));
  run_for(100ms);

  ASSERT_TRUE(renew_certificates(root, {"north-01"}, 30));
  ASSERT_TRUE(revoke_certificates(root, "north-01", false));
  ASSERT_TRUE(revoke_certificates(root, "south-01", false));
  ASSERT_TRUE(tls->reload());
  second.transport->close_revoked_connections();
  second.numbers.clear();
  for (int index = 0; index < 20; ++index) {
    first.send_number(2, 2);
    run_for(20ms);
  }
  EXPECT_THAT(second.numbers, testing::IsEmpty());

  start_endpoint(first, "north-01", {.id = 1});
  first.transport->set_peer_address(2, second.get_address());
  EXPECT_TRUE(send_until_received(3));
}

TEST(FrameDecoder, RefusesAnOversizedFrameFromItsHeader) {
  std::string header(kFrameHeaderBytes, '\0');
  encode_frame_header(kMaxFrameBytes + 1, header.data());
  EXPECT_FALSE(FrameDecoder().decode(header, [](std::string_view) { return true; }));
}

TEST_F(PeerTransportTest, SecondProcessIsHeardOnlyOnceTheFirstIsSilent) {
  StallingProxy proxy(loop, second.transport->get_port());
  first.transport->set_peer_address(2, proxy.get_address());
  ASSERT_TRUE(send_until_received(1));
  Endpoint duplicate;
  start_endpoint(duplicate, "north-01", {.id = 1});
  duplicate.transport->set_peer_address(2, second.get_address());
  const auto send_until = [&](const std::function<bool()>& condition) {
    for (const Time deadline = loop.now() + 60s; !condition() && loop.now() < deadline; run_for(20ms)) {
      first.send_number(2, 1);
      duplicate.send_number(2, 2, Lane::kControl);
    }
    return condition();
  };
  ASSERT_TRUE(send_until([&] { return second.transport->list_duplicate_peers().contains(1); }));
  EXPECT_EQ(std::ranges::count(second.numbers, 2), 0);
  proxy.is_cut = true;
  EXPECT_TRUE(send_until([&] { return second.numbers.back() == 2; }));
}

}  // namespace
}  // namespace twinstore
