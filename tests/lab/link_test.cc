#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>
#include <thread>

#include "lab/cluster/lab_cluster.h"
#include "lab/link/link_emulator.h"
#include "tests/support/temporary_directory.h"

// Every bound on time here is a lower bound, which a busy machine cannot break.
namespace twinstore {
namespace {

constexpr SiteId kDialerSite = 0;
constexpr SiteId kTargetSite = 1;
constexpr Duration kPrecision = 100us;

uint16_t get_port(const Descriptor& listener) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

bool is_readable(const Descriptor& socket, Duration timeout) {
  pollfd event{.fd = socket.get(), .events = POLLIN};
  return poll(&event, 1, static_cast<int>(timeout / 1ms)) == 1;
}

void send_text(const Descriptor& socket, const std::string& text) {
  ASSERT_EQ(send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL), static_cast<ssize_t>(text.size()));
}

// Returns fewer than `byte_count` bytes only if the connection ends.
std::string receive_text(const Descriptor& socket, size_t byte_count) {
  std::string text(byte_count, '\0');
  text.resize(std::max<ssize_t>(recv(socket.get(), text.data(), text.size(), MSG_WAITALL), 0));
  return text;
}

class LinkTest : public testing::Test {
 protected:
  struct SocketPair {
    Descriptor dialer;
    Descriptor target;
  };

  LinkTest() {
    std::vector<LinkRoute> routes;
    routes.push_back({.listener = listen_on_loopback(0).value(),
                      .target_port = get_port(target_listener_),
                      .target_site = kTargetSite,
                      .is_from_other_site = [this](int) { return is_dialer_remote_.load(); }});
    link_port_ = get_port(routes[0].listener);
    emulator_.emplace(link_, std::move(routes), 2);
  }

  [[nodiscard]] Descriptor dial_link() const {
    Descriptor dialer(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address = make_loopback_address(link_port_);
    EXPECT_EQ(connect(dialer.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
    return dialer;
  }

  [[nodiscard]] Descriptor accept_target() const {
    EXPECT_TRUE(is_readable(target_listener_, 60s));
    return Descriptor(accept4(target_listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }

  [[nodiscard]] SocketPair open_connection() const { return {dial_link(), accept_target()}; }

  TemporaryDirectory directory_;
  std::shared_ptr<LinkState> link_ = LinkState::open(directory_.get_path() / "state").value();
  Descriptor target_listener_ = listen_on_loopback(0).value();
  std::atomic<bool> is_dialer_remote_ = true;
  uint16_t link_port_ = 0;
  std::optional<LinkEmulator> emulator_;
};

TEST_F(LinkTest, DeliversEveryByteBeforeTheCloseToASlowReader) {
  link_->set_shape({.rtt_ms = 2});
  SocketPair sockets = open_connection();
  std::string text(20 << 20, '\0');
  std::ranges::generate(text, std::minstd_rand(std::random_device()()));
  const std::jthread sender([&] {
    send_text(sockets.dialer, text);
    sockets.dialer = Descriptor();
  });
  std::this_thread::sleep_for(200ms);
  EXPECT_TRUE(receive_text(sockets.target, text.size() + 1) == text);
  EXPECT_GT(link_->get_byte_count(kDialerSite), text.size());
  EXPECT_EQ(link_->get_byte_count(kTargetSite), 0U);
}

TEST_F(LinkTest, DelaysEachDirectionByHalfTheRoundTrip) {
  const SocketPair sockets = open_connection();
  link_->set_shape({.rtt_ms = 100});
  const Time start = LinkState::get_time();
  send_text(sockets.dialer, "ping");
  EXPECT_EQ(receive_text(sockets.target, 4), "ping");
  EXPECT_GE(LinkState::get_time() - start, 50ms - kPrecision);
  send_text(sockets.target, "pong");
  EXPECT_EQ(receive_text(sockets.dialer, 4), "pong");
  EXPECT_GE(LinkState::get_time() - start, 100ms - 2 * kPrecision);
}

TEST_F(LinkTest, JitterAndLossKeepAConnectionInOrder) {
  link_->set_shape({.mbit = 100, .rtt_ms = 2, .jitter_ms = 5, .loss_percent = 5});
  const SocketPair sockets = open_connection();
  std::string text(1 << 20, '\0');
  std::ranges::generate(text, std::minstd_rand(std::random_device()()));
  const std::jthread sender([&] { send_text(sockets.dialer, text); });
  EXPECT_TRUE(receive_text(sockets.target, text.size()) == text);
}

TEST_F(LinkTest, LostShortMessageWaitsForTheRetransmissionTimeout) {
  const SocketPair sockets = open_connection();
  link_->set_shape({.loss_percent = 100});
  const Time start = LinkState::get_time();
  send_text(sockets.dialer, "ping");
  EXPECT_EQ(receive_text(sockets.target, 4), "ping");
  EXPECT_GE(LinkState::get_time() - start, 200ms - kPrecision);
}

TEST_F(LinkTest, BulkTrafficDelaysAnotherConnection) {
  const SocketPair bulk = open_connection();
  const SocketPair live = open_connection();
  link_->set_shape({.mbit = 1, .buffer_ms = 1000});
  const std::string text(50000, 'b');
  const Time start = LinkState::get_time();
  send_text(bulk.dialer, text);
  ASSERT_TRUE(wait_until([&] { return link_->get_byte_count(kDialerSite) > text.size(); }, 60s, 1ms));
  send_text(live.dialer, "w");
  EXPECT_EQ(receive_text(live.target, 1), "w");
  EXPECT_GE(LinkState::get_time() - start, 400ms);
}

TEST_F(LinkTest, FullBufferStopsTheSender) {
  const SocketPair sockets = open_connection();
  link_->set_shape({.mbit = 8, .buffer_ms = 20});
  const std::string text(500000, 'b');
  const Time start = LinkState::get_time();
  const std::jthread sender([&] { send_text(sockets.dialer, text); });
  for (size_t byte_count = 0; byte_count < text.size(); byte_count += 10000) {
    EXPECT_EQ(receive_text(sockets.target, 10000).size(), 10000U);
    // The buffer, and one segment that waits for room in it.
    EXPECT_LE(link_->get_queue_delay(kDialerSite), 22ms);
  }
  EXPECT_GE(LinkState::get_time() - start, 500ms);
}

TEST_F(LinkTest, OneWayCutHoldsBytesAndCloseUntilHealed) {
  SocketPair sockets = open_connection();
  link_->set_cut(kDialerSite, true);
  send_text(sockets.target, "passes");
  EXPECT_EQ(receive_text(sockets.dialer, 6), "passes");
  send_text(sockets.dialer, "held");
  sockets.dialer = Descriptor();
  EXPECT_FALSE(is_readable(sockets.target, 200ms));
  link_->set_cut(kDialerSite, false);
  EXPECT_EQ(receive_text(sockets.target, 5), "held");
}

TEST_F(LinkTest, CutOfEitherDirectionHoldsNewConnections) {
  for (const SiteId site : {kDialerSite, kTargetSite}) {
    link_->set_cut(site, true);
    const Descriptor dialer = dial_link();
    send_text(dialer, "hello");
    EXPECT_FALSE(is_readable(target_listener_, 200ms));
    EXPECT_FALSE(is_readable(dialer, 0ms));
    link_->set_cut(site, false);
    EXPECT_EQ(receive_text(accept_target(), 5), "hello");
  }
}

TEST_F(LinkTest, LocalDialerIgnoresTheCut) {
  is_dialer_remote_ = false;
  link_->set_cut(kDialerSite, true);
  link_->set_cut(kTargetSite, true);
  const SocketPair sockets = open_connection();
  send_text(sockets.dialer, "local");
  EXPECT_EQ(receive_text(sockets.target, 5), "local");
  EXPECT_EQ(link_->get_byte_count(kDialerSite), 0U);
}

TEST_F(LinkTest, ClosesTheDialerWhenTheTargetRefuses) {
  // Keeps the port bound, so that no other process can listen on it.
  shutdown(target_listener_.get(), SHUT_RD);
  EXPECT_EQ(receive_text(dial_link(), 1), "");
}

TEST_F(LinkTest, SecondMappingControlsTheSameLink) {
  LinkState::open(directory_.get_path() / "state").value()->set_shape({.mbit = 25});
  EXPECT_EQ(link_->get_shape().mbit, 25);
}

}  // namespace
}  // namespace twinstore
