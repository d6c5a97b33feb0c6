// Counter transactions beyond the capacity of the nodes' CPUs, on simulated time.
#include <gtest/gtest.h>

#include "sim/counter_load.h"
#include "sim/scenario.h"

namespace twinstore::sim {
namespace {

constexpr Duration kPhaseDuration = 4s;
// Enough to saturate the CPUs, and too few to cause a hedge.
constexpr int kClosedLoopClientCount = 48;

// The capacity is about 300 transactions a second.
ClusterOptions make_options(AdmissionLaw admission) {
  ClusterOptions options{.control = {.admission = admission},
                         .scrub_interval = 24h,
                         .cpu = CpuCosts{.message = 300us, .request = 400us, .kibibyte = 800us}};
  for (KeyspaceSpec& keyspace : options.keyspaces) keyspace.volume_count = 6;
  return options;
}

double measure_capacity() {
  Scenario scenario(make_options(AdmissionLaw::kOff));
  return CounterLoad(scenario.get_cluster(), {}).measure_capacity(kClosedLoopClientCount, kPhaseDuration);
}

// Returns the counts of the transactions that start once the overload has lasted for a phase.
CounterLoad::Counts run_overload(AdmissionLaw admission, double transactions_per_second) {
  Scenario scenario(make_options(admission));
  CounterLoad load(scenario.get_cluster(), {});
  load.run_phase(transactions_per_second, kPhaseDuration);
  const CounterLoad::Counts& counts = load.run_phase(transactions_per_second, kPhaseDuration);
  // The load goes on, so that the last transactions get no idle cluster.
  load.run_phase(transactions_per_second, 3s);
  EXPECT_EQ(scenario.get_world().get_violation(), std::nullopt);
  EXPECT_EQ(counts.committed_count + counts.refused_count + counts.timed_out_count, counts.started_count);
  return counts;
}

TEST(OverloadTest, AdmissionControlKeepsGoodputAtTwiceTheCapacityOfTheCpus) {
  const double capacity = measure_capacity();
  const double max_commit_count = capacity * (kPhaseDuration / 1s);
  const CounterLoad::Counts counts = run_overload(AdmissionLaw::kWindow, 2 * capacity);
  EXPECT_GE(counts.committed_count, 0.9 * max_commit_count);
  EXPECT_LE(counts.timed_out_count, counts.started_count / 1000);
  EXPECT_LT(run_overload(AdmissionLaw::kOff, 2 * capacity).committed_count, 0.5 * max_commit_count);
}

// One machine on which a request, or a KiB, takes 1 ms.
class CpuTest : public testing::Test {
 protected:
  CpuTest() {
    machine.set_cpu_costs({.request = 1ms, .kibibyte = 1ms});
    machine.start_process();
  }

  World world{1, TraceLevel::kOff};
  Machine machine{world, 1, "node", kNorth};
};

TEST_F(CpuTest, RequestsQueueAndTimersDoNot) {
  int request_count = 0;
  for (int index = 0; index < 500; ++index) machine.handle_request(0, [&] { ++request_count; });
  int count_at_timer = 0;
  machine.schedule(100ms, [&] { count_at_timer = request_count; });
  world.run_for(501ms);
  EXPECT_EQ(count_at_timer, 101);
  EXPECT_EQ(request_count, 500);
  EXPECT_GE(machine.get_load().queueing_delay, 100ms);
  EXPECT_GE(machine.get_load().busy_fraction, 0.5);
  world.run_for(1s);
  EXPECT_LT(machine.get_load().queueing_delay, 1ms);
}

TEST_F(CpuTest, BackgroundWorkGetsANinthOfABusyLoop) {
  int background_count = 0;
  for (int index = 0; index < 1000; ++index) {
    machine.handle_request(0, [] {});
    machine.post_background(WorkClass::kBatch, [&] {
      ++background_count;
      machine.charge_sending(1024);
    });
  }
  world.run_for(900ms);
  EXPECT_NEAR(background_count, 100, 2);
}

}  // namespace
}  // namespace twinstore::sim
