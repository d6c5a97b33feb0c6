// The windows of clients' transfers. repair_pacer_test.cc covers those of repairs.
#include <gtest/gtest.h>

#include <deque>

#include "replication/pacing/client_transfers.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// One FIFO bottleneck in virtual time, and senders that always have data.
class TransferLink {
 public:
  struct Measurement {
    double utilization = 0;
    Duration max_queue{};
  };

  void add_sender() { send_fragments(senders_.emplace_back()); }

  Measurement measure(Duration duration) {
    busy_duration_ = max_queue_ = 0ns;
    runtime_.run_for(duration);
    return {busy_duration_ * 1.0 / duration, max_queue_};
  }

  double bytes_per_second = 25e6;
  Duration round_trip_time = 2ms;

 private:
  struct Sender {
    CongestionWindow window{kTransferWindowOptions};
    size_t unacknowledged_bytes = 0;
  };

  void send_fragments(Sender& sender) {
    const Time now = runtime_.now();
    sender.window.start_sending(now);
    while (sender.unacknowledged_bytes < sender.window.get_bytes()) {
      const size_t bytes = get_transfer_fragment_bytes(sender.window);
      const auto send_duration = std::chrono::ceil<Duration>(1.0s * bytes / bytes_per_second);
      idle_time_ = std::max(idle_time_, now) + send_duration;
      busy_duration_ += send_duration;
      max_queue_ = std::max(max_queue_, idle_time_ - now);
      sender.unacknowledged_bytes += bytes;
      runtime_.schedule(idle_time_ - now + round_trip_time, [this, &sender, bytes, send_time = now] {
        const Time ack_time = runtime_.now();
        sender.unacknowledged_bytes -= bytes;
        sender.window.handle_ack({bytes, send_time, ack_time - send_time, ack_time}, ack_time);
        send_fragments(sender);
      });
    }
    sender.window.finish_sending(true);
  }

  ManualRuntime runtime_;
  std::deque<Sender> senders_;
  Time idle_time_{};
  Duration busy_duration_{};
  Duration max_queue_{};
};

TEST(CongestionWindowTest, FillsAFastLinkWithinAFewRoundTrips) {
  TransferLink link;
  link.bytes_per_second = 1.25e9;
  link.add_sender();
  link.measure(20ms);
  EXPECT_GT(link.measure(100ms).utilization, 0.9);
}

TEST(CongestionWindowTest, LongerRouteIsNoQueue) {
  for (const Duration round_trip_time : {40ms, 100ms}) {
    TransferLink link;
    link.add_sender();
    link.measure(2s);
    link.round_trip_time = round_trip_time;
    link.measure(4s);
    EXPECT_GT(link.measure(5s).utilization, 0.8);
  }
}

// Each new sender first takes the others' queue for the base delay.
TEST(CongestionWindowTest, SendersDoNotRaiseEachOthersBaseDelay) {
  TransferLink link;
  for (int index = 0; index < 12; ++index) {
    link.add_sender();
    EXPECT_LT(link.measure(330ms).max_queue, 200ms);
  }
  link.measure(15min);
  const auto steady = link.measure(10s);
  EXPECT_GT(steady.utilization, 0.9);
  EXPECT_LT(steady.max_queue, 100ms);
}

TEST(CongestionWindowTest, FollowsAFallOfTheCapacity) {
  TransferLink link;
  for (int index = 0; index < 3; ++index) link.add_sender();
  link.measure(2s);
  link.bytes_per_second /= 5;
  link.measure(2s);
  const auto steady = link.measure(60s);
  EXPECT_GT(steady.utilization, 0.9);
  EXPECT_LT(steady.max_queue, 100ms);
}

TEST(CongestionWindowTest, BusyEventLoopIsNoQueue) { EXPECT_LT(subtract_loop_delay(200ms, 50ms, 2ms), 25ms); }

TEST(CongestionWindowTest, BusyEventLoopHidesNoQueue) {
  EXPECT_EQ(subtract_loop_delay(200ms, 50ms, 100ms), 100ms);
}

TEST(CongestionWindowTest, QueueCountsBeforeHeartbeatsShowIt) {
  EXPECT_EQ(subtract_loop_delay(200ms, 0ms, 2ms), 200ms);
}

}  // namespace
}  // namespace twinstore
