// Counter transactions beyond the capacity of each kind of bottleneck, on simulated time.
#include <gtest/gtest.h>

#include "sim/counter_load.h"

namespace twinstore::sim {
namespace {

enum class Bottleneck : uint8_t { kCpus, kOneCpu, kLink, kDisks, kHotKey, kSlowNode };

struct Surge {
  Bottleneck bottleneck = Bottleneck::kCpus;
  uint32_t nodes_per_site = 3;
  // As a multiple of the capacity.
  int load = 5;
  bool has_retry_storm = false;
  uint64_t seed = 1;
};

std::string format_surge(const testing::TestParamInfo<Surge>& info) {
  constexpr std::array kNames = {"Cpus", "OneCpu", "Link", "Disks", "HotKey", "SlowNode"};
  const Surge& surge = info.param;
  return fmt::format("{}Of{}NodesAt{}x{}{}", kNames.at(static_cast<size_t>(surge.bottleneck)),
                     2 * surge.nodes_per_site, surge.load, surge.has_retry_storm ? "InStorm" : "",
                     surge.seed == 1 ? "" : fmt::format("Seed{}", surge.seed));
}

// A transaction takes about 20 ms on all nodes together, and a refusal a hundredth of that.
constexpr CpuCosts kCpuCosts{.message = 900us, .request = 200us, .kibibyte = 2400us};

// A cluster whose capacity is a few hundred transactions a second.
class LimitedCluster {
 public:
  LimitedCluster(const Surge& surge, AdmissionLaw admission)
      : scenario(make_options(surge, admission)),
        load(scenario, {.value_bytes = surge.bottleneck == Bottleneck::kDisks ? 8000U : 500U,
                        .hot_key_probability = surge.bottleneck == Bottleneck::kHotKey ? 1.0 : 0.0,
                        .ignores_retry_delay = surge.has_retry_storm}) {
    Cluster& cluster = scenario.get_cluster();
    if (surge.bottleneck == Bottleneck::kLink) cluster.get_network().set_link_rate(400'000);
    for (Disk& disk : cluster.get_disks()) {
      if (surge.bottleneck == Bottleneck::kDisks) disk.limit_throughput(3'000'000);
    }
    if (surge.bottleneck == Bottleneck::kSlowNode)
      cluster.get_machine(1).set_cpu_costs(
          {2 * kCpuCosts.message, 2 * kCpuCosts.request, 2 * kCpuCosts.kibibyte});
    scenario.get_world().run_for(1s);
  }

  Scenario scenario;
  CounterLoad load;

 private:
  // With one disk group a site cannot serve alone, so no suspension of mirroring removes the bottleneck.
  static ClusterOptions make_options(const Surge& surge, AdmissionLaw admission) {
    ClusterOptions options{.seed = surge.seed,
                           .nodes_per_site = surge.nodes_per_site,
                           .groups_per_site = 1,
                           .copies_per_site = 1,
                           .control = {.admission = admission},
                           .scrub_interval = 24h,
                           .network = {.link_buffer = 100ms}};
    for (KeyspaceSpec& keyspace : options.keyspaces) keyspace.volume_count = 2 * surge.nodes_per_site;
    if (surge.bottleneck == Bottleneck::kCpus || surge.bottleneck == Bottleneck::kSlowNode)
      options.cpu = kCpuCosts;
    // One node receives every request, and is faster, so that the capacity is about the same.
    if (surge.bottleneck == Bottleneck::kOneCpu) {
      options.keyspaces = {{"north", kNorth, 1}};
      options.cpu = CpuCosts{kCpuCosts.message / 4, kCpuCosts.request / 4, kCpuCosts.kibibyte / 4};
    }
    return options;
  }
};

// Without admission control, from enough clients to fill the bottleneck and too few to cause a hedge.
double measure_capacity(const Surge& surge) {
  const int client_count =
      surge.bottleneck == Bottleneck::kHotKey ? 24 : 8 * static_cast<int>(surge.nodes_per_site);
  return LimitedCluster(surge, AdmissionLaw::kOff).load.measure_capacity(client_count, 3s);
}

constexpr double kMinGoodputShare = 0.9;
constexpr double kMaxTimeoutShare = 0.001;

struct SurgeResult {
  // Of the capacity. Work that fills the windows in the first second counts in the next.
  double first_goodput_share = 0;
  // The lowest of the later phases.
  double goodput_share = std::numeric_limits<double>::infinity();
  // Of the started transactions, the highest of all phases.
  double timeout_share = 0;
  // At half of the capacity, from 2 s after the surge.
  int later_failure_count = 0;
};

// Also checks the history.
SurgeResult run_surge(const Surge& surge) {
  const double capacity = measure_capacity(surge);
  const double rate = surge.load * capacity;
  LimitedCluster cluster(surge, AdmissionLaw::kWindow);
  cluster.load.run_phase({capacity / 2}, 2s);
  const std::array phases = {&cluster.load.run_phase({rate}, 1s), &cluster.load.run_phase({rate}, 2s),
                             &cluster.load.run_phase({rate}, 3s)};
  cluster.load.run_phase({capacity / 2}, 2s);
  const CounterLoad::Phase& recovered = cluster.load.run_phase({capacity / 2}, 1s);
  cluster.scenario.get_world().run_for(3s);

  SurgeResult result;
  for (const CounterLoad::Phase* phase : phases) {
    const CounterLoad::Counts& counts = phase->transactions;
    fmt::print("goodput {:.0f} of {:.0f} tx/s, {} of {} timed out\n", counts.goodput_per_second, capacity,
               counts.timed_out_count, counts.started_count);
    const double goodput_share = counts.goodput_per_second / capacity;
    if (phase == phases.front()) {
      result.first_goodput_share = goodput_share;
    } else {
      result.goodput_share = std::min(result.goodput_share, goodput_share);
    }
    result.timeout_share =
        std::max(result.timeout_share, static_cast<double>(counts.timed_out_count) / counts.started_count);
    EXPECT_EQ(counts.succeeded_count + counts.refused_count + counts.timed_out_count, counts.started_count);
  }
  result.later_failure_count = recovered.transactions.count_failures();
  cluster.scenario.get_cluster().get_network().set_link_rate(NetworkOptions().link_bytes_per_second);
  cluster.scenario.require_valid_history();
  EXPECT_EQ(cluster.scenario.get_world().get_violation(), std::nullopt);
  return result;
}

using SurgeTest = testing::TestWithParam<Surge>;

TEST_P(SurgeTest, GoodputStaysAtTheCapacityAndEveryTransactionIsAnswered) {
  const SurgeResult result = run_surge(GetParam());
  EXPECT_GE(result.first_goodput_share, 0.7);
  EXPECT_GE(result.goodput_share, kMinGoodputShare);
  EXPECT_LT(result.timeout_share, kMaxTimeoutShare);
  EXPECT_EQ(result.later_failure_count, 0);
}

std::vector<Surge> list_surges() {
  std::vector<Surge> surges = {{.bottleneck = Bottleneck::kOneCpu, .load = 5},
                               {.bottleneck = Bottleneck::kSlowNode},
                               {.bottleneck = Bottleneck::kSlowNode, .seed = 2},
                               {.bottleneck = Bottleneck::kSlowNode, .seed = 5},
                               {.bottleneck = Bottleneck::kLink, .nodes_per_site = 8, .load = 3}};
  for (const Bottleneck bottleneck : {Bottleneck::kCpus, Bottleneck::kOneCpu})
    surges.push_back({.bottleneck = bottleneck, .load = 2, .has_retry_storm = true});
  for (const Bottleneck bottleneck :
       {Bottleneck::kCpus, Bottleneck::kOneCpu, Bottleneck::kLink, Bottleneck::kDisks, Bottleneck::kHotKey}) {
    surges.push_back({.bottleneck = bottleneck, .nodes_per_site = 2, .load = 2});
    surges.push_back({.bottleneck = bottleneck, .load = 5, .has_retry_storm = true});
    if (bottleneck != Bottleneck::kOneCpu) surges.push_back({.bottleneck = bottleneck, .load = 5});
  }
  return surges;
}

INSTANTIATE_TEST_SUITE_P(Sweep, SurgeTest, testing::ValuesIn(list_surges()), format_surge);

TEST(OverloadTest, GoodputCollapsesWithoutAdmissionControl) {
  const double capacity = measure_capacity({});
  LimitedCluster cluster({}, AdmissionLaw::kOff);
  cluster.load.run_phase({2 * capacity}, 4s);
  EXPECT_LT(cluster.load.run_phase({2 * capacity}, 3s).transactions.goodput_per_second, 0.5 * capacity);
}

// Each disk's writes then grow and shrink, and take up to several hundred milliseconds.
TEST(OverloadTest, SaturatedDisksAreNotEvicted) {
  for (const uint64_t seed : {1, 2, 3}) {
    LimitedCluster cluster({.bottleneck = Bottleneck::kDisks, .nodes_per_site = 2, .seed = seed},
                           AdmissionLaw::kOff);
    const auto& volumes = cluster.scenario.get_cluster().get_map().get_volumes();
    const auto sum_epochs = [&] {
      Epoch sum = 0;
      for (const auto& [id, volume] : volumes) sum += volume.config().epoch();
      return sum;
    };
    const Epoch initial_sum = sum_epochs();
    for (const int client_count : {32, 96}) cluster.load.measure_capacity(client_count, 3s);
    EXPECT_EQ(sum_epochs(), initial_sum) << "seed " << seed;
  }
}

// Faults that delay every commit, and leave the capacity far above the load.
class DelayTest : public testing::Test {
 protected:
  void expect_no_busy_reply(const std::function<void()>& start_fault,
                            const std::function<void()>& end_fault) {
    load.run_phase(kRates, 3s);
    start_fault();
    const CounterLoad::Phase& faulty = load.run_phase(kRates, 1200ms);
    end_fault();
    const CounterLoad::Phase& later = load.run_phase(kRates, 3s);
    scenario.get_world().run_for(3s);
    EXPECT_EQ(faulty.transactions.count_failures() + later.transactions.count_failures(), 0);
    EXPECT_EQ(faulty.lookups.count_failures() + later.lookups.count_failures(), 0);
    EXPECT_EQ(load.sum_client_statistics().busy_reply_count, 0U);
    EXPECT_EQ(scenario.get_world().get_violation(), std::nullopt);
  }

  void update_disks(const std::function<void(Disk&)>& update) {
    for (Disk& disk : cluster.get_disks()) update(disk);
  }

  static constexpr CounterLoad::ByKind<double> kRates{.transactions = 500, .lookups = 100};
  Scenario scenario{{.keyspaces = {{"north", kNorth, 6}, {"south", kSouth, 6}}, .scrub_interval = 24h}};
  Cluster& cluster = scenario.get_cluster();
  CounterLoad load{scenario, {}};
};

TEST_F(DelayTest, PauseOfAllDisksRefusesNothing) {
  expect_no_busy_reply([&] { update_disks(&Disk::hang); }, [&] { update_disks(&Disk::heal); });
}

TEST_F(DelayTest, LossOfASiteRefusesNothing) {
  const auto cut_power = [&] {
    for (const PeerId peer : cluster.list_peers(kNorth)) cluster.cut_power(peer);
  };
  expect_no_busy_reply(cut_power, [] {});
}

TEST_F(DelayTest, SlowDisksInBothSitesRefuseNothing) {
  expect_no_busy_reply([&] { update_disks([](Disk& disk) { disk.slow_down(100ms); }); }, [] {});
}

TEST_F(DelayTest, LongerRouteRefusesNothing) {
  const NetworkFault fault{
      .sources = cluster.list_peers(kNorth), .targets = cluster.list_peers(kSouth), .extra_latency = 100ms};
  expect_no_busy_reply([&] { cluster.get_network().add_fault(fault); }, [] {});
}

}  // namespace
}  // namespace twinstore::sim
