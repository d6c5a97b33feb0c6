// The windows of clients' transfers. repair_pacer_test.cc covers the CongestionWindow of repairs.
#include "replication/pacing/transfer_window.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// docs/admission.md#the-link states both.
constexpr Duration kMaxUsualQueue = 25ms;
constexpr Duration kMaxQueue = 50ms;

constexpr Duration kHeartbeatInterval = 50ms;
constexpr double kBytesPerMegabit = 125e3;

// One FIFO bottleneck in virtual time.
class TransferLink {
 public:
  struct Measurement {
    double utilization = 0;
    // Sampled each millisecond.
    Duration p90_queue{};
    Duration max_queue{};
    // The bytes of the slowest sender, divided by the mean.
    double min_share = 0;
    Duration last_transfer_duration{};
  };

  // By default it always has data. Otherwise its next transfer starts `get_pause()` after the previous one.
  void add_sender(size_t transfer_bytes = SIZE_MAX, std::function<Duration()> get_pause = nullptr) {
    start_transfer(senders_.emplace_back(Sender{transfer_bytes, std::move(get_pause)}));
  }

  Measurement measure(Duration duration) {
    for (Sender& sender : senders_) sender.acknowledged_bytes = 0;
    std::vector<Duration> queues;
    for (Duration time{}; time < duration; time += 1ms) {
      runtime.run_for(1ms);
      queues.push_back(std::max(idle_time_ - runtime.now(), 0ns));
      if (time % (kHeartbeatInterval / site_node_count / 1ms * 1ms) != 0ns) continue;
      // The echo has waited at its peer for a part of the interval.
      const size_t age =
          runtime.generate_random() % std::min<size_t>(queues.size(), kHeartbeatInterval / 1ms);
      heartbeat_jitter_.add_sample(round_trip_time + queues[queues.size() - 1 - age] + draw_jitter(1) +
                                   draw_jitter(1));
    }
    std::ranges::sort(queues);
    double total_bytes = 0;
    for (const Sender& sender : senders_) total_bytes += sender.acknowledged_bytes;
    const double min_bytes =
        std::ranges::min_element(senders_, {}, &Sender::acknowledged_bytes)->acknowledged_bytes;
    return {total_bytes / bytes_per_second / static_cast<double>(duration / 1.0s),
            queues[queues.size() * 9 / 10], queues.back(),
            min_bytes * static_cast<double>(senders_.size()) / total_bytes, last_transfer_duration_};
  }

  Duration draw_duration(Duration limit) { return Duration(runtime.generate_random() % limit.count()); }

  ManualRuntime runtime;
  double bytes_per_second = 200 * kBytesPerMegabit;
  Duration round_trip_time = 2ms;
  size_t site_node_count = 12;
  // The mean wait of the nodes for a processor. It delays heartbeats too.
  Duration cpu_wait{};
  // The mean of an exponential delay of each segment, in each direction.
  Duration jitter{};

 private:
  struct Sender {
    size_t transfer_bytes = 0;
    std::function<Duration()> get_pause;
    TransferWindow window = {};
    size_t unsent_bytes = 0;
    size_t unacknowledged_bytes = 0;
    double acknowledged_bytes = 0;
    Time start_time{};
    Time last_ack_time{};
  };

  // The longest among the segments of `bytes`, which arrive in order.
  Duration draw_jitter(size_t bytes) {
    constexpr size_t kSegmentBytes = 16 << 10;
    Duration delay{};
    for (size_t offset = 0; offset < bytes && jitter > 0ns; offset += kSegmentBytes)
      delay = std::max(delay, duration_cast<Duration>(jitter * -std::log((draw_duration(1s) + 1ns) / 1.0s)));
    return delay;
  }

  void start_transfer(Sender& sender) {
    sender.unsent_bytes = sender.transfer_bytes;
    sender.start_time = runtime.now();
    send_fragments(sender);
  }

  void send_fragments(Sender& sender) {
    const Time now = runtime.now();
    sender.window.start_sending(now);
    while (sender.unsent_bytes > 0 && sender.unacknowledged_bytes < sender.window.get_bytes()) {
      const size_t bytes = std::min(sender.unsent_bytes, sender.window.get_fragment_bytes());
      sender.unsent_bytes -= bytes;
      sender.unacknowledged_bytes += bytes;
      idle_time_ = std::max(idle_time_, now) + std::chrono::ceil<Duration>(1.0s * bytes / bytes_per_second);
      sender.last_ack_time =
          std::max(sender.last_ack_time, idle_time_ + round_trip_time + draw_duration(2 * cpu_wait + 1ns) +
                                             draw_jitter(bytes) + draw_jitter(1));
      runtime.schedule(sender.last_ack_time - now,
                       [this, &sender, bytes, now] { handle_ack(sender, bytes, now); });
    }
    sender.window.finish_sending(sender.unacknowledged_bytes, now);
  }

  void handle_ack(Sender& sender, size_t bytes, Time send_time) {
    const Time now = runtime.now();
    sender.unacknowledged_bytes -= bytes;
    sender.acknowledged_bytes += static_cast<double>(bytes);
    sender.window.handle_ack(
        {bytes,
         send_time,
         cpu_wait,
         now,
         {now - send_time, round_trip_time, site_node_count, heartbeat_jitter_.get_jitter()}},
        now);
    send_fragments(sender);
    if (sender.unacknowledged_bytes > 0) return;
    last_transfer_duration_ = now - sender.start_time;
    runtime.schedule(sender.get_pause(), [this, &sender] { start_transfer(sender); });
  }

  std::deque<Sender> senders_;
  JitterMeter heartbeat_jitter_;
  Time idle_time_{};
  Duration last_transfer_duration_{};
};

void expect_full_link_and_short_queue(const TransferLink::Measurement& measurement) {
  EXPECT_GT(measurement.utilization, 0.9);
  EXPECT_LE(measurement.p90_queue, kMaxUsualQueue);
  EXPECT_LE(measurement.max_queue, kMaxQueue);
}

TEST(TransferWindowTest, FillsAFastLinkWithinAFewRoundTrips) {
  TransferLink link;
  link.bytes_per_second = 10'000 * kBytesPerMegabit;
  link.add_sender();
  link.measure(20ms);
  EXPECT_GT(link.measure(100ms).utilization, 0.9);
}

TEST(TransferWindowTest, PhotoCrossesAFastLinkInOneRoundTripAfterAPause) {
  TransferLink link;
  link.bytes_per_second = 10'000 * kBytesPerMegabit;
  link.site_node_count = 24;
  link.add_sender(500'000, [] { return 5s; });
  EXPECT_LT(link.measure(6s).last_transfer_duration, 2 * link.round_trip_time);
}

TEST(TransferWindowTest, TransfersThatStartAndStopKeepTheQueueShort) {
  struct Case {
    int megabits = 0;
    size_t sender_count = 0;
    size_t transfer_bytes = 0;
    Duration max_pause{};
  };
  for (const Case& load :
       {Case{200, 12, 3'000'000, 1s}, Case{200, 12, 500'000, 300ms}, Case{200, 24, 100'000, 120ms},
        Case{30, 8, 500'000, 1s}, Case{15, 8, 1'000'000, 20ms}}) {
    SCOPED_TRACE(testing::Message() << load.transfer_bytes << " bytes at " << load.megabits << " Mb/s");
    TransferLink link;
    link.bytes_per_second = load.megabits * kBytesPerMegabit;
    link.site_node_count = load.sender_count;
    for (size_t index = 0; index < load.sender_count; ++index)
      link.add_sender(load.transfer_bytes, [&] { return link.draw_duration(load.max_pause); });
    const auto measurement = link.measure(60s);
    expect_full_link_and_short_queue(measurement);
    EXPECT_GT(measurement.min_share, 0.75);
  }
}

TEST(TransferWindowTest, AllNodesMayStartAtOnce) {
  for (const int megabits : {100, 1000}) {
    TransferLink link;
    link.bytes_per_second = megabits * kBytesPerMegabit;
    link.site_node_count = 24;
    for (size_t index = 0; index < link.site_node_count; ++index)
      link.add_sender(500'000, [&] { return 3s - link.runtime.now() % 3s; });
    EXPECT_LE(link.measure(30s).max_queue, kMaxQueue);
  }
}

TEST(TransferWindowTest, LongerRouteIsNoQueue) {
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
TEST(TransferWindowTest, SendersDoNotRaiseEachOthersBaseDelay) {
  TransferLink link;
  for (size_t index = 0; index < link.site_node_count; ++index) {
    link.add_sender();
    EXPECT_LE(link.measure(330ms).max_queue, kMaxQueue);
  }
  link.measure(15min);
  expect_full_link_and_short_queue(link.measure(10s));
}

TEST(TransferWindowTest, FollowsAFallOfTheCapacity) {
  for (const int divisor : {5, 50}) {
    TransferLink link;
    for (int index = 0; index < 3; ++index) link.add_sender();
    link.measure(2s);
    link.bytes_per_second /= divisor;
    link.measure(2s);
    expect_full_link_and_short_queue(link.measure(60s));
  }
}

TEST(TransferWindowTest, WaitForAProcessorIsNoQueue) {
  TransferLink link;
  link.bytes_per_second = 10'000 * kBytesPerMegabit;
  link.cpu_wait = 40ms;
  link.add_sender(3'000'000, [] { return 300ms; });
  EXPECT_LT(link.measure(20s).last_transfer_duration, 500ms);
}

TEST(TransferWindowTest, JitterIsNoQueue) {
  for (const Duration jitter : {5ms, 10ms, 20ms}) {
    TransferLink link;
    link.bytes_per_second = 1000 * kBytesPerMegabit;
    link.jitter = jitter;
    link.add_sender(3'000'000, [] { return 50ms; });
    EXPECT_GT(link.measure(60s).utilization * link.bytes_per_second, 3e6) << jitter / 1ms << " ms";
  }
}

// Returns the factor by which one round with these delays changes the window of a 2 ms link.
double measure_growth(Duration round_trip, Duration loop_delay, Duration heartbeat_round_trip) {
  TransferWindow window;
  // No probe is due.
  constexpr Duration kClusterTime = 100ms;
  Time now = 1h;
  const auto run_round = [&](Duration duration, TransferWindow::Acknowledgement ack) {
    ack.bytes = window.get_bytes() / 4;
    ack.send_time = std::exchange(now, now + duration);
    window.finish_sending(window.get_bytes(), ack.send_time);
    for (int index = 0; index < 4; ++index) window.handle_ack(ack, now);
  };
  while (window.get_bytes() < TransferWindow::kMaxFragmentBytes)
    run_round(2ms, {.cluster_time = kClusterTime, .path = {2ms, 2ms}});
  const auto initial_bytes = static_cast<double>(window.get_bytes());
  run_round(round_trip,
            {.loop_delay = loop_delay, .cluster_time = kClusterTime, .path = {heartbeat_round_trip, 2ms}});
  return static_cast<double>(window.get_bytes()) / initial_bytes;
}

TEST(TransferWindowTest, DoublesWithoutAQueue) { EXPECT_GE(measure_growth(3ms, 0ms, 2ms), 2); }

TEST(TransferWindowTest, HalvesBeforeHeartbeatsShowAQueue) {
  EXPECT_LE(measure_growth(100ms, 0ms, 2ms), 0.5);
}

TEST(TransferWindowTest, BusyEventLoopIsNoQueue) { EXPECT_GE(measure_growth(100ms, 40ms, 4ms), 2); }

TEST(TransferWindowTest, BusyEventLoopHidesNoQueue) { EXPECT_LE(measure_growth(200ms, 50ms, 200ms), 0.5); }

}  // namespace
}  // namespace twinstore
