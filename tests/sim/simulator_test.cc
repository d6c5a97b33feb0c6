#include <gmock/gmock.h>

#include "sim/seed.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::HasSubstr;

TEST(Simulator, SeedReplaysExactly) {
  std::set<uint64_t> digests;
  constexpr uint64_t kSeedCount = 25;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const SeedResult first = run_seed(seed);
    EXPECT_EQ(run_seed(seed).digest, first.digest) << "seed " << seed;
    EXPECT_GT(first.commit_count, 0U) << "seed " << seed;
    digests.insert(first.digest);
  }
  EXPECT_EQ(digests.size(), kSeedCount);
}

TEST(Simulator, SeedWithBackupsAndRestoresReplaysExactly) {
  for (uint64_t seed = kFirstExactlyOnceSeed; seed < kFirstExactlyOnceSeed + 4; ++seed)
    EXPECT_EQ(run_seed(seed).digest, run_seed(seed).digest) << "seed " << seed;
}

TEST(Simulator, TracingDoesNotChangeARun) {
  testing::internal::CaptureStdout();
  const SeedResult traced = run_seed(3, TraceLevel::kMessages);
  EXPECT_THAT(testing::internal::GetCapturedStdout(), HasSubstr("FAULT"));
  EXPECT_EQ(traced.digest, run_seed(3).digest);
}

TEST(Simulator, ReportsTheLossOfEveryCopy) {
  Scenario scenario;
  ASSERT_TRUE(scenario.put("north/x", "x"));
  for (Disk& disk : scenario.get_cluster().get_disks()) disk.wipe();
  scenario.require_recovery();
  EXPECT_THAT(scenario.get_world().get_violation().value_or(""), HasSubstr("liveness"));
}

TEST(Simulator, ReportsAnAcknowledgementThatNoDiskSupports) {
  Scenario scenario;
  const Result<v1::CommitResponse> response = scenario.commit(make_put("real", "north/x", "x"));
  ASSERT_TRUE(response);
  EXPECT_FALSE(scenario.get_world().get_violation());
  scenario.get_cluster().get_checker().check_acknowledgement("invented", *response);
  EXPECT_THAT(scenario.get_world().get_violation().value_or(""), HasSubstr("durability"));
}

TEST(Simulator, ReportsAnAcknowledgementThatOnlyAnotherOutcomeKeySupports) {
  Scenario scenario;
  v1::CommitRequest request = make_put("shared", "north/x", "x");
  request.set_outcome_key("north/office1");
  const Result<v1::CommitResponse> response = scenario.commit(request);
  ASSERT_TRUE(response);
  InvariantChecker& checker = scenario.get_cluster().get_checker();
  checker.check_acknowledgement("shared", *response, "north/office1");
  EXPECT_FALSE(scenario.get_world().get_violation());
  checker.check_acknowledgement("shared", *response, "north/office2");
  EXPECT_THAT(scenario.get_world().get_violation().value_or(""), HasSubstr("durability"));
}

TEST(Simulator, TimersFollowAChangeOfTheClockRate) {
  for (const double drift : {-kMaxClockDrift, kMaxClockDrift}) {
    World world(1, TraceLevel::kOff);
    Machine machine(world, 1, "node", kNorth);
    machine.start_process();
    machine.set_clock_drift(drift);
    const Time due_time = machine.now() + 3s;
    Time fire_time{};
    machine.schedule(3s, [&] { fire_time = machine.now(); });
    world.run_for(1s);
    machine.set_clock_drift(-drift);
    world.run_for(3s);
    EXPECT_GE(fire_time, due_time) << "drift " << drift;
    EXPECT_LT(fire_time, due_time + 1ms) << "drift " << drift;
  }
}

TEST(Simulator, ReportsAStatusThatCountsAFailedDisk) {
  Scenario scenario;
  const Result<v1::GetStatusResponse> status = scenario.get_status();
  ASSERT_TRUE(status);
  for (const DiskId disk : scenario.get_cluster().list_nodes(kSouth))
    scenario.get_cluster().get_disk(disk).fail();
  scenario.get_world().run_for(5s);
  scenario.get_cluster().get_checker().check_status(*status, scenario.get_world().now() - 1s);
  EXPECT_THAT(scenario.get_world().get_violation().value_or(""), HasSubstr("status"));
}

}  // namespace
}  // namespace twinstore::sim
