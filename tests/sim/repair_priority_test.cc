// Repairs whose threads compete with the event loops for the CPUs, on simulated time.
#include <gtest/gtest.h>

#include "sim/counter_load.h"

namespace twinstore::sim {
namespace {

using Rates = CounterLoad::ByKind<double>;

constexpr size_t kStoredBytes = 24'000'000;
constexpr size_t kStoredValueBytes = 20'000;
constexpr NodeId kLostNode = 5;

class RepairPriorityTest : public testing::Test {
 protected:
  struct Repair {
    const CounterLoad::Phase& phase;
    Duration duration{};
  };

  RepairPriorityTest() {
    load.add_lookup_agency("reader", 20);
    for (size_t index = 0; index < kStoredBytes / kStoredValueBytes; ++index)
      EXPECT_TRUE(scenario.put(fmt::format("state/stored/{}", index),
                               fmt::format("{:-<{}}", index, kStoredValueBytes)));
  }

  void TearDown() override {
    scenario.require_valid_history();
    EXPECT_EQ(world.get_violation(), std::nullopt);
  }

  void lose_north() {
    for (const PeerId peer : cluster.list_peers(kNorth)) cluster.cut_power(peer);
    world.run_for(5s);
  }

  // The least number of in-sync copies on working disks that any volume has.
  int count_fewest_copies() {
    const ClusterMap& map = cluster.get_map();
    int fewest_count = INT_MAX;
    for (const auto& [id, volume] : map.get_volumes()) {
      const auto count = std::ranges::count_if(volume.config().members(), [&](const wire::Member& member) {
        return member.is_in_sync() && map.get_disk(member.disk()).state() == wire::DISK_STATE_UP;
      });
      if (!is_commit_log(id)) fewest_count = std::min(fewest_count, static_cast<int>(count));
    }
    return fewest_count;
  }

  // The phase lasts from the loss of a disk in South until every volume has as many copies as before.
  Repair run_repair(const Rates& rates) {
    load.run_phase(rates, 4s);
    const int copy_count = count_fewest_copies();
    cluster.cut_power(kLostNode);
    cluster.get_disk(kLostNode).wipe();
    // With more copies, a node that may return is replaced only after minutes.
    if (copy_count > 2) cluster.start(kLostNode);
    const Time start_time = world.now();
    const CounterLoad::Phase& phase = load.run_phase(
        rates, 200s, [&] { return world.now() > start_time + 1s && count_fewest_copies() == copy_count; });
    const Repair repair{phase, world.now() - start_time};
    EXPECT_EQ(count_fewest_copies(), copy_count);
    world.run_for(3s);
    fmt::print("{:.1f} s; {} of {} transactions and {} of {} lookups failed\n", repair.duration / 1.0s,
               phase.transactions.count_failures(), phase.transactions.started_count,
               phase.lookups.count_failures(), phase.lookups.started_count);
    return repair;
  }

  Scenario scenario{
      {.nodes_per_site = 4,
       .groups_per_site = 4,
       .keyspaces = {{"state", std::nullopt, 24}},
       .scrub_interval = 24h,
       .network = {.link_bytes_per_second = 1'000'000'000},
       .disk = {.trim_probability = 1, .max_page_bytes = 50'000},
       .cpu = CpuCosts{.message = 400us, .request = 400us, .kibibyte = 10us, .repair_kibibyte = 400us}}};
  Cluster& cluster = scenario.get_cluster();
  World& world = scenario.get_world();
  CounterLoad load{scenario, {.value_bytes = 200, .shared_key_count = 1'000'000}};
};

TEST_F(RepairPriorityTest, LookupsYieldBeforeTheRepairOfLastCopies) {
  lose_north();
  const Repair repair = run_repair({.transactions = 80, .lookups = 800});
  EXPECT_EQ(repair.phase.transactions.count_failures(), 0);
  EXPECT_GT(repair.phase.lookups.succeeded_count, repair.phase.lookups.started_count / 2);
  // Without yielding it takes 14 s.
  EXPECT_LT(repair.duration, 18s);
}

TEST_F(RepairPriorityTest, RepairOfLastCopiesYieldsToTransactionsAndEnds) {
  lose_north();
  const Repair repair = run_repair({.transactions = 120});
  EXPECT_EQ(repair.phase.transactions.count_failures(), 0);
  EXPECT_LT(repair.duration, 30s);
}

TEST_F(RepairPriorityTest, OtherRepairsYieldBeforeLookups) {
  const Repair repair = run_repair({.transactions = 85, .lookups = 850});
  EXPECT_EQ(repair.phase.transactions.count_failures() + repair.phase.lookups.count_failures(), 0);
  EXPECT_LT(repair.duration, 30s);
}

TEST_F(RepairPriorityTest, RepairBesideALightLoadIsNotSlowed) {
  lose_north();
  // Its threads alone need about 7 s.
  EXPECT_LT(run_repair({.transactions = 5}).duration, 8s);
}

}  // namespace
}  // namespace twinstore::sim
