// Counter transactions beyond the capacity of the nodes' CPUs or of the link, on simulated time.
#include <gtest/gtest.h>

#include "sim/counter_load.h"
#include "sim/scenario.h"

namespace twinstore::sim {
namespace {

constexpr Duration kPhaseDuration = 4s;
// More than enough to saturate either resource.
constexpr int kClosedLoopClientCount = 48;

enum class Resource : uint8_t { kCpu, kLink };

// The capacity is about 300 transactions a second.
ClusterOptions make_options(Resource resource, AdmissionLaw admission) {
  ClusterOptions options{.control = {.admission = admission}, .scrub_interval = 24h};
  for (KeyspaceSpec& keyspace : options.keyspaces) keyspace.volume_count = 6;
  options.network = {.link_bytes_per_second = resource == Resource::kLink ? 400'000 : 1'250'000'000,
                     .link_buffer = 100ms};
  if (resource == Resource::kCpu) options.cpu = {.message = 300us, .request = 400us, .kibibyte = 800us};
  return options;
}

double measure_capacity(Resource resource) {
  Scenario scenario(make_options(resource, AdmissionLaw::kOff));
  return CounterLoad(scenario.get_cluster(), {}).measure_capacity(kClosedLoopClientCount, kPhaseDuration);
}

// Offers twice the capacity, and returns the counts of the transactions that start after the first phase.
CounterLoad::Counts run_overload(Resource resource, AdmissionLaw admission, double capacity) {
  Scenario scenario(make_options(resource, admission));
  CounterLoad load(scenario.get_cluster(), {});
  load.run_phase(2 * capacity, kPhaseDuration);
  const CounterLoad::Counts& counts = load.run_phase(2 * capacity, kPhaseDuration);
  // The load goes on, so that the last transactions get no idle cluster.
  load.run_phase(2 * capacity, 3s);
  EXPECT_EQ(scenario.get_world().get_violation(), std::nullopt);
  EXPECT_EQ(counts.committed_count + counts.refused_count + counts.timed_out_count, counts.started_count);
  return counts;
}

class OverloadTest : public testing::TestWithParam<Resource> {};

TEST_P(OverloadTest, AdmissionControlKeepsGoodputAtTwiceTheCapacity) {
  const double capacity = measure_capacity(GetParam());
  const double max_commit_count = capacity * (kPhaseDuration / 1s);
  const CounterLoad::Counts counts = run_overload(GetParam(), AdmissionLaw::kWindow, capacity);
  const CounterLoad::Counts off = run_overload(GetParam(), AdmissionLaw::kOff, capacity);
  fmt::print("{} {} {} {} off {} {}\n", capacity, counts.committed_count / max_commit_count, counts.refused_count, counts.timed_out_count, off.committed_count / max_commit_count, off.timed_out_count); //TMP
  EXPECT_GE(counts.committed_count, 0.9 * max_commit_count);
  EXPECT_LE(counts.timed_out_count, counts.started_count / 1000);
  EXPECT_LT(off.committed_count, 0.5 * max_commit_count);
}

INSTANTIATE_TEST_SUITE_P(Resources, OverloadTest, testing::Values(Resource::kCpu, Resource::kLink));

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
