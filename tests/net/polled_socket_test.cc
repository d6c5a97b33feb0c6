#include "net/polled_socket.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <list>
#include <thread>

#include "net/event_loop.h"

namespace twinstore {
namespace {

namespace asio = boost::asio;

// A PolledSocket, and a blocking socket at its other end.
struct Connection : PolledSocket::Observer {
  explicit Connection(EventLoop& event_loop) : loop(event_loop), remote(loop.get_io_context()) {
    asio::ip::tcp::acceptor acceptor(loop.get_io_context(), {asio::ip::address_v4::loopback(), 0});
    remote.connect(acceptor.local_endpoint());
    EXPECT_TRUE(socket.open(loop.get_io_context(), acceptor.accept()));
  }

  void handle_readable() override {
    is_readable = true;
    if (on_readable) on_readable();
  }
  void handle_writable() override { is_writable = true; }

  void send_from_remote(std::string_view data) { asio::write(remote, asio::buffer(data)); }

  // Waits for readiness, and returns the result of one read.
  std::string read_next(size_t max_bytes = 100) {
    socket.wait_readable();
    if (!loop.run_until([this] { return std::exchange(is_readable, false); }, 20s)) return "timeout";
    std::string data(max_bytes, '\0');
    const ssize_t size = socket.receive(data);
    return size < 0 ? "error" : data.substr(0, size);
  }

  EventLoop& loop;
  asio::ip::tcp::socket remote;
  PolledSocket socket{*this};
  Task on_readable;
  bool is_readable = false;
  bool is_writable = false;
};

class PolledSocketTest : public testing::Test {
 protected:
  void run_loop_briefly() {
    loop_.run_until([] { return false; }, 30ms);
  }

  EventLoop loop_;
  Connection connection_{loop_};
};

TEST_F(PolledSocketTest, ReportsCloseThatArrivedWithTheLastData) {
  connection_.send_from_remote("last");
  connection_.remote.close();
  run_loop_briefly();
  EXPECT_EQ(connection_.read_next(), "last");
  EXPECT_EQ(connection_.read_next(), "");
}

TEST_F(PolledSocketTest, ReportsInputThatAFullReadLeft) {
  connection_.send_from_remote("abcdef");
  EXPECT_EQ(connection_.read_next(3), "abc");
  EXPECT_EQ(connection_.read_next(3), "def");
  connection_.socket.wait_readable();
  run_loop_briefly();
  EXPECT_FALSE(connection_.is_readable);
}

TEST_F(PolledSocketTest, ReportsInputThatArrivedBetweenWaits) {
  connection_.send_from_remote("first");
  EXPECT_EQ(connection_.read_next(), "first");
  connection_.send_from_remote("second");
  run_loop_briefly();
  EXPECT_FALSE(connection_.is_readable);
  EXPECT_EQ(connection_.read_next(), "second");
}

TEST_F(PolledSocketTest, ObserverMayDestroyAnotherReadySocket) {
  std::array<std::unique_ptr<Connection>, 2> connections;
  int call_count = 0;
  for (const size_t index : {0, 1}) {
    connections[index] = std::make_unique<Connection>(loop_);
    connections[index]->on_readable = [&, index] {
      ++call_count;
      connections[1 - index].reset();
    };
    connections[index]->socket.wait_readable();
    connections[index]->send_from_remote("x");
  }
  EXPECT_TRUE(loop_.run_until([&] { return call_count > 0; }, 20s));
  EXPECT_EQ(call_count, 1);
}

TEST_F(PolledSocketTest, BecomesWritableOnceTheOtherEndReads) {
  const std::string data(1 << 20, 'x');
  size_t sent_bytes = 0;
  do {
    for (ssize_t size = 0; (size = connection_.socket.send(data)) > 0;) sent_bytes += size;
    connection_.socket.wait_writable();
    run_loop_briefly();
  } while (std::exchange(connection_.is_writable, false));
  std::string buffer(sent_bytes, '\0');
  for (size_t size = 0; size < sent_bytes;) size += connection_.remote.read_some(asio::buffer(buffer));
  EXPECT_TRUE(loop_.run_until([this] { return connection_.is_writable; }, 20s));
}

class CoalescedSocketTest : public PolledSocketTest {
 protected:
  // Returns the longest coalescing delay of several messages, each sent after the loop was blocked for
  // `blocked_time`.
  Duration measure_delay(size_t socket_count, Duration blocked_time) {
    while (others_.size() + 1 < socket_count) others_.emplace_back(loop_).socket.coalesce_wakeups();
    while (others_.size() + 1 > socket_count) others_.pop_back();
    Duration max_delay{};
    connection_.on_readable = [&] {
      std::array<char, 10> buffer{};
      EXPECT_EQ(connection_.socket.receive(buffer), 1);
      max_delay = std::max(max_delay, connection_.socket.get_coalescing_delay());
    };
    for (int count = 0; count < 30; ++count) {
      // The first message lets the set change its mode.
      if (count == 1) max_delay = {};
      connection_.socket.wait_readable();
      std::this_thread::sleep_for(blocked_time);
      connection_.send_from_remote("x");
      EXPECT_TRUE(loop_.run_until([this] { return std::exchange(connection_.is_readable, false); }, 20s));
    }
    return max_delay;
  }

  std::list<Connection> others_;
};

TEST_F(CoalescedSocketTest, OnlyManySocketsArePolledPeriodicallyAndALatePollIsNotExcused) {
  connection_.socket.coalesce_wakeups();
  EXPECT_GT(measure_delay(PolledSocket::kMinCoalescedCount, 0ms), PolledSocket::kCoalescingInterval / 2);
  EXPECT_EQ(measure_delay(PolledSocket::kMinCoalescedCount, 2 * PolledSocket::kCoalescingInterval), 0ns);
  EXPECT_EQ(measure_delay(PolledSocket::kMinCoalescedCount - 1, 0ms), 0ns);
}

}  // namespace
}  // namespace twinstore
