// Counters, batch work and a site's rebuild that compete for the link or the CPUs, on simulated time.
#include <gtest/gtest.h>

#include "sim/counter_load.h"

namespace twinstore::sim {
namespace {

using Rates = CounterLoad::ByKind<double>;

constexpr size_t kStoredValueBytes = 20'000;

class RebuildLoadTest : public testing::Test {
 protected:
  struct Rebuild {
    const CounterLoad::Phase& phase;
    Duration duration{};
    // What the link carried to the returning site.
    double link_bytes_per_second = 0;
  };

  void start_cluster(size_t stored_bytes, NetworkOptions network, CounterLoadOptions load_options = {},
                     std::optional<CpuCosts> cpu = std::nullopt) {
    ClusterOptions options{.copies_per_site = 1, .scrub_interval = 24h, .network = network, .cpu = cpu};
    for (KeyspaceSpec& keyspace : options.keyspaces) {
      keyspace.volume_count = 6;
      if (home_site) keyspace.home_site = home_site;
    }
    options.network.link_bytes_per_second = 1'000'000'000;
    scenario_.emplace(options);
    load_.emplace(*scenario_, load_options);
    for (size_t index = 0; index < stored_bytes / kStoredValueBytes; ++index) {
      const std::string key = fmt::format("{}/stored/{}", options.keyspaces[index % 3].name, index);
      ASSERT_TRUE(scenario_->put(key, fmt::format("{:-<{}}", index, kStoredValueBytes)));
    }
    scenario_->get_world().run_for(1s);
    get_cluster().get_network().set_link_rate(network.link_bytes_per_second);
  }

  void TearDown() override {
    get_cluster().get_network().set_link_rate(1'000'000'000);
    scenario_->require_valid_history();
    EXPECT_EQ(scenario_->get_world().get_violation(), std::nullopt);
  }

  Cluster& get_cluster() { return scenario_->get_cluster(); }
  const CounterLoad::Phase& run_phase(const Rates& rates, Duration duration) {
    return load_->run_phase(rates, duration);
  }

  // North returns after `outage`. The phase lasts until it has every copy and owns its volumes again.
  Rebuild run_rebuild(const Rates& rates, bool is_wiped, Duration outage = 2s) {
    Cluster& cluster = get_cluster();
    World& world = scenario_->get_world();
    for (const NodeId node : cluster.list_nodes(kNorth)) {
      cluster.cut_power(node);
      if (is_wiped) cluster.get_disk(node).wipe();
    }
    run_phase(rates, outage);
    const auto link_bytes = std::make_shared<size_t>(0);
    cluster.get_network().add_observer([=, &cluster](PeerId sender, PeerId receiver, const auto& message) {
      if (cluster.get_machine(sender).get_site() == kSouth &&
          cluster.get_machine(receiver).get_site() == kNorth && !is_controller(receiver) &&
          !message.has_heartbeat())
        *link_bytes += message.ByteSizeLong();
    });
    for (const NodeId node : cluster.list_nodes(kNorth)) cluster.start(node);
    const Time start_time = world.now();
    Time poll_time = start_time;
    const CounterLoad::Phase& phase = load_->run_phase(rates, 60s, [&] {
      if (world.now() < poll_time) return false;
      poll_time += 100ms;
      return cluster.is_fully_redundant() && !cluster.get_map().get_settings().has_winner_site();
    });
    const Duration duration = world.now() - start_time;
    const Rebuild rebuild{phase, duration, static_cast<double>(*link_bytes / (duration / 1.0s))};
    EXPECT_TRUE(cluster.is_fully_redundant());
    run_phase(rates, 3s);
    EXPECT_EQ(phase.transactions.count_failures() + phase.lookups.count_failures(), 0);
    fmt::print("{:.1f} s, {:.2f} MB/s, p50 {} ms, p99 {} ms, {:.1f} batches a second\n", duration / 1.0s,
               rebuild.link_bytes_per_second / 1e6, phase.transactions.compute_percentile(0.5) / 1ms,
               phase.transactions.compute_percentile(0.99) / 1ms, phase.batches.goodput_per_second);
    return rebuild;
  }

  // Of every keyspace, if set.
  std::optional<SiteId> home_site;

 private:
  std::optional<Scenario> scenario_;
  std::optional<CounterLoad> load_;
};

TEST_F(RebuildLoadTest, RebuildAtTheRateOfTheLinkAddsLittleToCounterLatency) {
  home_site = kSouth;
  start_cluster(30'000'000, {.link_bytes_per_second = 5'000'000, .link_buffer = 100ms},
                {.photo_probability = 0.03, .max_photo_bytes = 120'000});
  // With its owners in South throughout, no failback adds to the latency.
  const CounterLoad::Counts& healthy = run_phase({400}, 10s).transactions;
  const Rebuild rebuild = run_rebuild({400}, true);
  for (const double fraction : {0.5, 0.99}) {
    fmt::print("healthy {} us\n", healthy.compute_percentile(fraction) / 1us);
    EXPECT_LE(rebuild.phase.transactions.compute_percentile(fraction),
              1.5 * healthy.compute_percentile(fraction));
  }
  EXPECT_GE(rebuild.link_bytes_per_second, 0.85 * 5'000'000);
}

// The parameter is the link's buffer in milliseconds.
class FullLinkRebuildTest : public RebuildLoadTest, public testing::WithParamInterface<int> {};

// Counters take three quarters of the link while South owns everything.
TEST_P(FullLinkRebuildTest, FailsNoCounter) {
  start_cluster(3'000'000,
                {.link_latency = 5ms, .link_bytes_per_second = 1'000'000, .link_buffer = GetParam() * 1ms},
                {.photo_probability = 0.02, .max_photo_bytes = 120'000});
  run_phase({200}, 2s);
  EXPECT_LE(run_rebuild({200}, true).duration, 45s);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, FullLinkRebuildTest, testing::Values(2, 100, 5000),
                         testing::PrintToStringParamName());

TEST_F(RebuildLoadTest, BatchWorkThatWouldFillTheLinkLeavesTheRebuildItsShare) {
  start_cluster(10'000'000, {.link_bytes_per_second = 2'500'000, .link_buffer = 100ms});
  const Rates rates{.transactions = 100, .batches = 40};
  run_phase(rates, 2s);
  const Rebuild rebuild = run_rebuild(rates, true);
  EXPECT_LE(rebuild.duration, 20s);
  EXPECT_GT(rebuild.phase.batches.succeeded_count, 0);
}

// About 1,000 transactions a second, or 6,000 lookups.
constexpr CpuCosts kCpuCosts{.message = 300us, .request = 400us, .kibibyte = 30us};

TEST_F(RebuildLoadTest, RebuildBesideBatchWorkOnFullCpusFailsNoCounter) {
  start_cluster(20'000'000, {}, {}, kCpuCosts);
  const Rates rates{.transactions = 200, .batches = 200};
  run_phase(rates, 2s);
  EXPECT_LE(run_rebuild(rates, true).duration, 20s);
}

TEST_F(RebuildLoadTest, ReturningSiteDelaysFewCountersUnderALookupHeavyLoad) {
  start_cluster(0, {}, {}, kCpuCosts);
  const Rates rates{.transactions = 300, .lookups = 2500};
  run_phase(rates, 2s);
  const Rebuild rebuild = run_rebuild(rates, false, 8s);
  EXPECT_LE(rebuild.phase.transactions.compute_percentile(0.99), kLateCommitLatency);
}

TEST_F(RebuildLoadTest, ClientsFollowAFailbackAtOnce) {
  constexpr double kLookupsPerSecond = 1000;
  start_cluster(0, {});
  const auto forwarded_count = std::make_shared<int>(0);
  const ClusterMap& map = get_cluster().get_map();
  get_cluster().get_network().add_observer([=, &map](PeerId sender, PeerId receiver, const auto& message) {
    *forwarded_count +=
        message.has_read() && map.are_in_different_sites(sender, receiver) && receiver <= 3 ? 1 : 0;
  });
  run_rebuild({.transactions = 50, .lookups = kLookupsPerSecond}, false);
  // Half of the volumes return to North, and routes otherwise last for 2 s.
  fmt::print("{} reads were forwarded to North\n", *forwarded_count);
  EXPECT_LE(*forwarded_count, 0.6 * kLookupsPerSecond);
}

}  // namespace
}  // namespace twinstore::sim
