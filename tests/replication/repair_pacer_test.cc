#include "replication/pacing/repair_pacer.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/timing.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

constexpr Duration kInterval = 50ms;
constexpr Duration kUtilizationPeriod = 20ms;

struct LinkOptions {
  double bytes_per_second = 1.25e9;
  Duration round_trip_time = 4ms;
  uint32_t node_count = 24;
  // The nodes that have data to send.
  uint32_t sender_count = node_count;
  // The mean of an exponential extra delay of each round trip.
  Duration mean_jitter{};
  // The same for all round trips of one node in one interval, as when its CPU is withheld.
  Duration mean_pause{};
  // Added to each round trip in proportion to the link's recent utilization, as by tunnels on busy CPUs.
  Duration full_load_delay{};
  // Added to the round trips of the first `starved_count` nodes for 9 tenths of each second, as by a
  // hypervisor.
  Duration starvation_delay{};
  uint32_t starved_count = 1;
  ControlOptions control;
  // Data beyond this much of the queue waits at its senders, so heartbeats overtake it.
  Duration buffer = Duration::max();
  // While the buffer is full, its connections get a quarter of the link.
  double live_bytes_per_second = 0;
  // Of counters, apart from the link.
  Duration counter_latency{};
};

// One FIFO bottleneck in virtual time, and a site of pacers that always have replies for the other site.
class SimulatedLink {
 public:
  struct Measurement {
    double utilization = 0;
    Duration p99_queue{};
    Duration max_queue{};
    // The slowest sender's bytes as a share of the fastest one's.
    double fairness = 0;
    Duration max_live_delay{};
  };

  explicit SimulatedLink(LinkOptions initial_options) : options(initial_options) {
    EXPECT_TRUE(map_.apply(make_test_map({.nodes_per_site = options.node_count})));
    transport_.deliver = [this](PeerId target, const wire::PeerMessage& message) {
      const std::chrono::duration<double> send_time(
          static_cast<double>(message.fetch_reply().fragment().data().size()) / options.bytes_per_second);
      idle_time_ = runtime_.now() + get_queue() + std::chrono::ceil<Duration>(send_time);
      utilization_ += send_time / kUtilizationPeriod;
      // Each node sends to its own counterpart.
      runtime_.schedule(
          get_queue() + get_path_delay(target - options.node_count) + draw_exponential(options.mean_jitter),
          [this, target, sequence = message.fetch_reply().fragment().sequence()] {
            pacers_[target - options.node_count - 1].get_link_sender().handle_ack(sequence);
          });
    };
    for (NodeId node = 1; node <= options.node_count; ++node) {
      pacers_.emplace_back(node, options.control, kInterval, runtime_, BulkServices{runtime_, transport_},
                           map_, elapsed_clock_);
      runtime_.schedule(kInterval * node / options.node_count, [this, node] { run_interval(node); });
    }
    send_live_data();
  }

  void add_live_burst(double bytes) { live_backlog_bytes_ += bytes; }

  Measurement measure(Duration duration) {
    std::vector<double> sent_bytes;
    sent_bytes.reserve(pacers_.size());
    for (const RepairPacer& pacer : pacers_)
      sent_bytes.push_back(-static_cast<double>(pacer.get_link_sender().get_sent_bytes()));
    std::vector<Duration> queues;
    Duration max_live_delay{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 700us) {
      runtime_.run_for(700us);
      queues.push_back(get_queue());
      max_live_delay = std::max(max_live_delay, get_live_delay());
    }
    double total_bytes = 0;
    sent_bytes.resize(options.sender_count);
    for (size_t index = 0; index < sent_bytes.size(); ++index)
      total_bytes += sent_bytes[index] +=
          static_cast<double>(pacers_[index].get_link_sender().get_sent_bytes());
    std::ranges::sort(queues);
    return {total_bytes / options.bytes_per_second / std::chrono::duration<double>(duration).count(),
            queues[queues.size() * 99 / 100], queues.back(),
            std::ranges::min(sent_bytes) / std::ranges::max(sent_bytes), max_live_delay};
  }

  LinkOptions options;

 private:
  [[nodiscard]] Duration get_queue() const { return std::max(0ns, idle_time_ - runtime_.now()); }

  [[nodiscard]] Duration get_path_delay(NodeId node) const {
    const bool is_starved = node <= options.starved_count && runtime_.now() % 1s >= 100ms;
    return options.round_trip_time + (is_starved ? options.starvation_delay : 0ns) +
           std::chrono::ceil<Duration>(options.full_load_delay * utilization_);
  }

  [[nodiscard]] Duration get_live_delay() const {
    if (options.live_bytes_per_second == 0) return 0ns;
    return std::chrono::ceil<Duration>(1s * live_backlog_bytes_ / options.live_bytes_per_second) +
           std::min(get_queue(), options.buffer);
  }

  void send_live_data() {
    runtime_.schedule(1ms, [this] { send_live_data(); });
    utilization_ *= 1 - (1.0ms / kUtilizationPeriod);
    live_backlog_bytes_ += options.live_bytes_per_second / 1000;
    const double bytes = std::min(live_backlog_bytes_,
                                  options.bytes_per_second / (get_queue() > options.buffer ? 4000 : 1000));
    live_backlog_bytes_ -= bytes;
    idle_time_ =
        runtime_.now() + get_queue() + std::chrono::ceil<Duration>(1s * bytes / options.bytes_per_second);
  }

  Duration draw_exponential(Duration mean) {
    const double uniform = static_cast<double>(runtime_.generate_random() % 1'000'000 + 1) / 1e6;
    return std::chrono::ceil<Duration>(mean * -std::log(uniform));
  }

  void run_interval(NodeId node) {
    runtime_.schedule(kInterval, [this, node] { run_interval(node); });
    RepairPacer& pacer = pacers_[node - 1];
    pacer.adjust(
        {.mean_counter_latency = options.counter_latency + options.round_trip_time + get_live_delay()});
    wire::Heartbeat heartbeat;
    pacer.fill_heartbeat(heartbeat);
    for (RepairPacer& other : pacers_) {
      if (&other != &pacer) other.handle_heartbeat(node, heartbeat, std::nullopt);
    }
    const Duration pause = draw_exponential(options.mean_pause);
    for (NodeId peer = options.node_count + 1; peer <= 2 * options.node_count; ++peer) {
      const Duration round_trip_time = get_path_delay(node) + std::min(get_queue(), options.buffer) + pause +
                                       draw_exponential(options.mean_jitter);
      // The echo waits for the peer's next heartbeat.
      runtime_.schedule(
          round_trip_time + kInterval * (peer - options.node_count) / options.node_count,
          [&pacer, peer, round_trip_time] { pacer.handle_heartbeat(peer, {}, round_trip_time); });
    }
    // A tenth of a second of the link's capacity, for each active node's share.
    const auto reply_bytes = static_cast<size_t>(options.bytes_per_second / 10 / options.sender_count);
    if (node > options.sender_count || pacer.get_link_sender().get_queued_bytes() > 2 * reply_bytes) return;
    wire::PeerMessage reply;
    reply.mutable_fetch_reply()->set_volume(++reply_count_);
    reply.mutable_fetch_reply()->add_entries(std::string(reply_bytes, 'x'));
    pacer.send_reply(options.node_count + node, {}, std::move(reply));
  }

  ManualRuntime runtime_;
  CallbackTransport transport_;
  ClusterMap map_;
  ElapsedClock elapsed_clock_{runtime_};
  std::deque<RepairPacer> pacers_;
  Time idle_time_{};
  double live_backlog_bytes_ = 0;
  double utilization_ = 0;
  uint32_t reply_count_ = 0;
};

TEST(RepairPacer, FillsTheLinkWithinSecondsAndKeepsItsQueueShort) {
  for (const uint32_t node_count : {2, 24}) {
    SimulatedLink link({.bytes_per_second = 50e6 * node_count / 4, .node_count = node_count});
    EXPECT_LT(link.measure(4s).max_queue, 100ms);
    const auto steady = link.measure(30s);
    EXPECT_GT(steady.utilization, 0.9);
    EXPECT_LT(steady.p99_queue, 10ms);
    EXPECT_GT(steady.fairness, 0.7);
  }
}

TEST(RepairPacer, JitterAndPausesAreNotLoad) {
  for (const uint32_t node_count : {2, 12}) {
    SimulatedLink link(
        {.bytes_per_second = 100e6, .node_count = node_count, .mean_jitter = 5ms, .mean_pause = 5ms});
    link.measure(10s);
    const auto steady = link.measure(60s);
    EXPECT_GT(steady.utilization, 0.8);
    EXPECT_LT(steady.p99_queue, 40ms);
  }
}

TEST(RepairPacer, StartsWithinASecondAndItsQueueDoesNotGrow) {
  for (const uint32_t node_count : {1, 3, 24}) {
    SimulatedLink link({.bytes_per_second = 25e6, .node_count = node_count});
    link.measure(1s);
    EXPECT_GT(link.measure(1s).utilization, 0.95);
    link.measure(30s);
    EXPECT_LT(link.measure(5s).p99_queue, 3ms);
  }
}

TEST(RepairPacer, DelayThatGrowsWithTheRateIsNoQueue) {
  for (const Duration delay : {1ms, 2ms}) {
    SimulatedLink link({.bytes_per_second = 100e6, .mean_jitter = 300us, .full_load_delay = delay});
    link.measure(2s);
    EXPECT_GT(link.measure(8s).utilization, 0.95);
  }
}

TEST(RepairPacer, StarvedSourceKeepsAShare) {
  SimulatedLink link({.bytes_per_second = 50e6, .node_count = 6, .starvation_delay = 7ms});
  link.measure(3s);
  const auto steady = link.measure(10s);
  EXPECT_GT(steady.utilization, 0.9);
  EXPECT_GT(steady.fairness, 0.25);
}

TEST(RepairPacer, RareShortRoundTripsAreNotTheBaseDelay) {
  SimulatedLink link(
      {.bytes_per_second = 50e6, .node_count = 6, .starvation_delay = 7ms, .starved_count = 6});
  link.measure(3s);
  EXPECT_GT(link.measure(10s).utilization, 0.9);
}

TEST(RepairPacer, LongerRouteIsNotLoad) {
  for (const Duration round_trip_time : {20ms, 100ms}) {
    SimulatedLink link({.bytes_per_second = 100e6, .node_count = 6});
    link.measure(10s);
    link.options.round_trip_time = round_trip_time;
    link.measure(25s);
    EXPECT_GT(link.measure(20s).utilization, 0.85);
  }
}

TEST(RepairPacer, FollowsTheCapacityWithoutLookingLikeACut) {
  SimulatedLink link({.bytes_per_second = 100e6, .node_count = 6});
  link.measure(10s);
  link.options.bytes_per_second /= 2;
  EXPECT_LT(link.measure(10s).max_queue, Timing().get_site_timeout() - 2 * kInterval);
  const auto halved = link.measure(20s);
  EXPECT_GT(halved.utilization, 0.85);
  EXPECT_LT(halved.p99_queue, 20ms);
  link.options.bytes_per_second *= 2;
  link.measure(5s);
  EXPECT_GT(link.measure(10s).utilization, 0.85);
}

TEST(RepairPacer, CollapseOfTheCapacityDoesNotLookLikeACut) {
  SimulatedLink link({.bytes_per_second = 100e6, .node_count = 6});
  link.measure(10s);
  link.options.bytes_per_second /= 5;
  EXPECT_LT(link.measure(10s).max_queue, Timing().get_site_timeout() - kInterval);
  EXPECT_GT(link.measure(20s).utilization, 0.85);
}

TEST(RepairPacer, SlowLinkDoesNotLookLikeACut) {
  SimulatedLink link({.bytes_per_second = 1e6, .node_count = 4});
  EXPECT_LT(link.measure(10s).max_queue, Timing().get_site_timeout() - 2 * kInterval);
  EXPECT_GT(link.measure(30s).utilization, 0.8);
}

TEST(RepairPacer, RemainingSendersTakeOverTheLink) {
  SimulatedLink link({.bytes_per_second = 100e6, .node_count = 12});
  link.measure(10s);
  link.options.sender_count = 3;
  link.measure(6s);
  EXPECT_GT(link.measure(10s).utilization, 0.85);
  link.options.sender_count = 12;
  EXPECT_LT(link.measure(15s).max_queue, 100ms);
  EXPECT_GT(link.measure(10s).fairness, 0.5);
}

TEST(RepairPacer, YieldsToLiveTrafficOnALinkWithAShallowBuffer) {
  SimulatedLink link({.bytes_per_second = 6e6,
                      .round_trip_time = 20ms,
                      .node_count = 3,
                      .buffer = 5ms,
                      .live_bytes_per_second = 3e6});
  const auto measurement = link.measure(60s);
  EXPECT_LT(measurement.max_live_delay, 500ms);
  EXPECT_GT(measurement.utilization, 0.25);
}

TEST(RepairPacer, YieldsToLiveTrafficAfterABurstHasFilledTheBuffer) {
  SimulatedLink link(
      {.bytes_per_second = 2.5e6, .node_count = 3, .buffer = 100ms, .live_bytes_per_second = 1.5e6});
  link.measure(5s);
  link.add_live_burst(2e6);
  link.measure(10s);
  const auto measurement = link.measure(60s);
  EXPECT_LT(measurement.max_live_delay, 500ms);
  EXPECT_GT(measurement.utilization, 0.2);
}

TEST(RepairPacer, CountersThatAreSlowForAnotherReasonLeaveItMostOfTheLink) {
  SimulatedLink link({.bytes_per_second = 100e6, .node_count = 6, .counter_latency = 1s});
  link.measure(10s);
  EXPECT_GT(link.measure(30s).utilization, 0.7);
}

TEST(RepairPacer, FixedRateIgnoresTheLink) {
  SimulatedLink link(
      {.bytes_per_second = 100e6,
       .node_count = 4,
       .control = {.resync_pacing = ResyncPacing::kFixedRate, .resync_bytes_per_second = 10'000'000}});
  link.measure(1s);
  EXPECT_NEAR(link.measure(10s).utilization, 0.4, 0.01);
}

}  // namespace
}  // namespace twinstore
