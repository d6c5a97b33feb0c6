// A site whose storage or link degrades serves counters no worse than one that has failed.
#include "cluster/site_condition.h"
#include "controller/controller.h"
#include "sim/fault_injector.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using Suspension = wire::MirroringSuspension;

constexpr Duration kRecoveryLimit = 10s;
constexpr int kCommitsPerSecond = 50;
constexpr size_t kValueBytes = 4000;
// What crosses the link in each direction: half of the commits, in a commit log and in a volume.
constexpr int64_t kLinkBytesPerSecond = kCommitsPerSecond * kValueBytes;
// A site stores two copies of every commit in both logs, on four disks.
constexpr int64_t kDiskBytesPerSecond = kCommitsPerSecond * kValueBytes;

class SickSiteTest : public ScenarioTest {
 protected:
  struct Totals {
    int commit_count = 0;
    int failed_count = 0;
    int late_count = 0;
  };

  void start_sites(uint64_t seed = 1, Duration link_buffer = 100ms) {
    start_cluster({.seed = seed,
                   .nodes_per_site = 4,
                   .groups_per_site = 4,
                   .keyspaces = {{"north", kNorth, 4}, {"south", kSouth, 4}},
                   .scrub_interval = 1h,
                   .network = {.link_buffer = link_buffer}});
    for (int office = 0; office < 8; ++office) clients_.push_back(&get_scenario().add_client({}, office % 2));
    schedule_commit();
    run_for(2s);
  }

  void TearDown() override {
    is_stopped_ = true;
    if (!clients_.empty()) get_network().set_link_rate(NetworkOptions().link_bytes_per_second);
    ScenarioTest::TearDown();
  }

  // An open loop, as counters are. Each commit counts toward the totals that were current at its start.
  void schedule_commit() {
    World& world = get_cluster().get_world();
    world.schedule(world.get_random().draw_duration(0ns, Duration(2s) / kCommitsPerSecond), [this, &world] {
      if (is_stopped_) return;
      const size_t office = world.get_random().draw_index(clients_.size());
      const std::string id = fmt::format("load{}", ++commit_count_);
      const std::string key = fmt::format("{}/{}", office % 2 == 0 ? "north" : "south", commit_count_ % 256);
      clients_[office]->commit(make_put(id, key, id + std::string(kValueBytes, 'x')), {.timeout = 3s},
                               [&world, totals = totals_, start = world.now()](const auto& response) {
                                 ++totals->commit_count;
                                 totals->failed_count += is_committed(response) ? 0 : 1;
                                 totals->late_count += world.now() - start > kLateCommitLatency ? 1 : 0;
                               });
      schedule_commit();
    });
  }

  // Of the commits that start during `step`.
  Totals measure_commits(const std::function<void()>& step) {
    const std::shared_ptr<const Totals> totals = totals_ = std::make_shared<Totals>();
    step();
    totals_ = std::make_shared<Totals>();
    run_for(3s);
    EXPECT_GT(totals->commit_count, 0);
    return *totals;
  }

  void update_disks(SiteId site, const std::function<void(Disk&)>& update) {
    for (const NodeId node : get_cluster().list_nodes(site)) update(get_cluster().get_disk(node));
  }

  const wire::ClusterSettings& get_settings() { return get_cluster().get_map().get_settings(); }
  Suspension::Cause get_cause() { return get_settings().mirroring_suspension().cause(); }
  v1::GetStatusResponse get_status() { return get_cluster().get_controller(kWitness).get_status({}); }

  size_t count_events(std::string_view code) {
    return std::ranges::count(get_cluster().get_map().get_events(), code, &wire::Event::code);
  }

  Result<v1::ChangeResponse> set_suspended(const std::string& site, bool is_suspended,
                                           bool skips_trial = false) {
    v1::SetSuspendedRequest request;
    request.set_site(site);
    request.set_is_suspended(is_suspended);
    request.set_skip_trial(skips_trial);
    Client& client = get_cluster().add_client(kSouth);
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>("SetSuspended", request, {}, done); });
  }

  // Call right after the fault. Returns the totals from kRecoveryLimit after it.
  Totals expect_service_and_recovery(std::optional<Suspension::Cause> expected_cause) {
    run_for(kRecoveryLimit);
    // Long enough for two trials.
    const Totals totals = measure_commits([&] { run_for(20s); });
    EXPECT_EQ(totals.failed_count, 0);
    if (expected_cause) EXPECT_EQ(get_cause(), *expected_cause);
    const Totals return_totals = measure_commits([&] {
      update_disks(kNorth, &Disk::heal);
      get_network().set_link_rate(NetworkOptions().link_bytes_per_second);
      const auto has_returned = [&] {
        return !get_settings().has_mirroring_suspension() && !get_settings().has_winner_site();
      };
      run_for(1s);
      EXPECT_TRUE(get_cluster().get_world().run_until(has_returned, kRecoveryTimeout));
      run_for(3s);
    });
    EXPECT_EQ(return_totals.failed_count, 0);
    return totals;
  }

 private:
  std::vector<RecordingClient*> clients_;
  std::shared_ptr<Totals> totals_ = std::make_shared<Totals>();
  int commit_count_ = 0;
  bool is_stopped_ = false;
};

// The parameter is the fault's level, and the seed.
class SickSiteSweep : public SickSiteTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override { start_sites(GetParam()); }
};

using DiskLatencySweep = SickSiteSweep;

TEST_P(DiskLatencySweep, CountersAreServed) {
  const Duration latency = GetParam() * 1ms;
  update_disks(kNorth, [&](Disk& disk) { disk.slow_down(latency); });
  std::optional<Suspension::Cause> cause;
  if (latency < kSiteLimit.floor) cause = Suspension::CAUSE_UNSPECIFIED;
  if (latency > kLateCommitLatency / 2) cause = Suspension::CAUSE_STORAGE;
  const Totals totals = expect_service_and_recovery(cause);
  EXPECT_LE(kCommitsPerLateCommit * totals.late_count, totals.commit_count);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, DiskLatencySweep, testing::Values(20, 70, 150, 220, 1000),
                         testing::PrintToStringParamName());

using DiskThroughputSweep = SickSiteSweep;

TEST_P(DiskThroughputSweep, CountersAreServed) {
  update_disks(kNorth, [&](Disk& disk) { disk.limit_throughput(kDiskBytesPerSecond * GetParam() / 100); });
  std::optional<Suspension::Cause> cause;
  if (GetParam() >= 500) cause = Suspension::CAUSE_UNSPECIFIED;
  if (GetParam() < 100) cause = Suspension::CAUSE_STORAGE;
  expect_service_and_recovery(cause);
}

INSTANTIATE_TEST_SUITE_P(PercentOfWriteRate, DiskThroughputSweep, testing::Values(1000, 150, 90, 60, 10),
                         testing::PrintToStringParamName());

using SlowDiskCountSweep = SickSiteSweep;

// Up to half of a site's disks are judged one by one, and never suspend it.
TEST_P(SlowDiskCountSweep, CountersAreServed) {
  for (int disk = 1; disk <= GetParam(); ++disk) {
    get_cluster().get_disk(disk).slow_down(disk % 2 == 0 ? 0ms : 220ms);
    get_cluster().get_disk(disk).limit_throughput(kDiskBytesPerSecond / 2);
  }
  const Totals totals = expect_service_and_recovery(
      GetParam() <= 2 ? std::optional(Suspension::CAUSE_UNSPECIFIED) : std::nullopt);
  EXPECT_LE(kCommitsPerLateCommit * totals.late_count, totals.commit_count);
}

INSTANTIATE_TEST_SUITE_P(Count, SlowDiskCountSweep, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

using FailedDiskSweep = SickSiteSweep;

// The remaining disks have little to spare, so they cannot take over the others' copies.
TEST_P(FailedDiskSweep, CountersAreServed) {
  update_disks(kNorth, [&](Disk& disk) {
    disk.limit_throughput(kDiskBytesPerSecond * 3 / 2);
    if (std::cmp_less_equal(disk.get_id(), GetParam())) disk.fail();
  });
  expect_service_and_recovery(std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Count, FailedDiskSweep, testing::Values(1, 2, 3, 4),
                         testing::PrintToStringParamName());

// The link's rate as a percentage of the write rate, and whether its buffer is unlimited.
class LinkRateSweep : public SickSiteTest, public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(LinkRateSweep, CountersAreServed) {
  const auto [percent, has_deep_buffer] = GetParam();
  start_sites(percent, has_deep_buffer ? Duration::max() : 100ms);
  get_network().set_link_rate(kLinkBytesPerSecond * percent / 100);
  std::optional<Suspension::Cause> cause;
  if (percent >= 300) cause = Suspension::CAUSE_UNSPECIFIED;
  if (percent < 100) cause = Suspension::CAUSE_LINK;
  expect_service_and_recovery(cause);
}

INSTANTIATE_TEST_SUITE_P(PercentOfWriteRate, LinkRateSweep,
                         testing::Combine(testing::Values(400, 130, 80, 50, 15), testing::Bool()));

using SlowLinkTest = ScenarioTest;

// Each put takes the link for 22 s, and the link is idle between the puts once the site is suspended.
TEST_F(SlowLinkTest, BurstsAboveTheLinkRateEvictASiteOnce) {
  start_cluster({.copies_per_site = 1,
                 .commit_limits = kLimitsWithoutStaging,
                 .scrub_interval = 24h,
                 .network = {.link_bytes_per_second = 375'000}});
  Client& client = get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth));
  for (int index = 0; index < 8; ++index) {
    const std::string key = fmt::format("north/{}", index);
    client.commit(make_put(key, key, std::string(size_t{4} << 20, 'x')), {}, [](const auto&) {});
    run_for(10s);
  }
  const auto& events = get_cluster().get_map().get_events();
  EXPECT_EQ(std::ranges::count(events, "WINNER_SET", &wire::Event::code), 1);
  EXPECT_EQ(std::ranges::count(events, "MIRRORING_RESUMED", &wire::Event::code), 0);
  EXPECT_TRUE(get_cluster().get_map().get_settings().has_mirroring_suspension());
  get_network().set_link_rate(NetworkOptions().link_bytes_per_second);
}

TEST_F(SickSiteTest, SlowDiskRejoinsNoCommitLogUntilItKeepsUp) {
  start_sites();
  const ClusterMap& map = get_cluster().get_map();
  const auto is_in_commit_log = [&] {
    return std::ranges::any_of(map.get_commit_logs(), [](const auto& entry) {
      return find_member(entry.second.config(), 1) != nullptr;
    });
  };
  const auto is_up = [&] { return map.get_disk(1).state() == wire::DISK_STATE_UP; };
  get_cluster().get_disk(1).slow_down(40ms);
  ASSERT_TRUE(wait_until([&] { return !is_up() && !is_in_commit_log(); }));
  ASSERT_TRUE(wait_until(is_up));
  // Each slow period is too short for another eviction.
  for (int round = 0; round < 8; ++round) {
    get_cluster().get_disk(1).heal();
    run_for(kDiskTrialPeriod / 2);
    get_cluster().get_disk(1).slow_down(40ms);
    run_for(kMinSlowDiskPeriod / 2);
  }
  EXPECT_TRUE(is_up());
  EXPECT_FALSE(is_in_commit_log());
  get_cluster().get_disk(1).heal();
  EXPECT_TRUE(get_cluster().get_world().run_until(is_in_commit_log, kRecoveryTimeout));
}

TEST_F(SickSiteTest, StatusAndEventsNameTheCause) {
  start_sites();
  update_disks(kNorth, [](Disk& disk) { disk.slow_down(220ms); });
  ASSERT_TRUE(wait_until([&] { return get_cause() == Suspension::CAUSE_STORAGE; }));
  run_for(1s);
  const v1::GetStatusResponse status = get_status();
  EXPECT_EQ(status.sites(kNorth).mirroring_suspension().cause(), v1::SUSPENSION_CAUSE_STORAGE);
  EXPECT_FALSE(status.sites(kSouth).has_mirroring_suspension());
  EXPECT_FALSE(status.is_failover_ready());
  const auto finding = std::ranges::find(status.findings(), "MIRRORING_SUSPENDED", &v1::HealthFinding::code);
  ASSERT_NE(finding, status.findings().end());
  EXPECT_TRUE(finding->message().starts_with("Mirroring to site north is suspended: most of its disks"));
  EXPECT_EQ(count_events("MIRRORING_SUSPENDED"), 1);
  EXPECT_EQ(get_scenario().put("north/y", "text").value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
}

TEST_F(SickSiteTest, SiteWithASlowLocalNetworkIsSuspended) {
  start_sites();
  const std::vector<PeerId> nodes = get_cluster().list_nodes(kNorth);
  const FaultId fault = get_network().add_fault({.sources = nodes, .targets = nodes, .extra_latency = 100ms});
  run_for(kRecoveryLimit);
  const Totals totals = measure_commits([&] { run_for(10s); });
  EXPECT_EQ(get_cause(), Suspension::CAUSE_NODES);
  EXPECT_EQ(totals.failed_count + totals.late_count, 0);
  get_network().remove_fault(fault);
  EXPECT_TRUE(wait_until([&] { return !get_settings().has_mirroring_suspension(); }));
}

TEST_F(SickSiteTest, RecurringHarmSuspendsASite) {
  start_sites();
  for (int round = 0; round < 6; ++round) {
    update_disks(kNorth, [](Disk& disk) { disk.slow_down(220ms); });
    run_for(1200ms);
    update_disks(kNorth, &Disk::heal);
    run_for(2500ms);
  }
  EXPECT_GE(count_events("MIRRORING_SUSPENDED"), 1);
}

TEST_F(SickSiteTest, DelaysInTheOtherSiteAreNoEvidenceThatASuspendedSiteKeepsUp) {
  start_sites();
  update_disks(kNorth, [](Disk& disk) { disk.slow_down(220ms); });
  ASSERT_TRUE(wait_until([&] { return get_cause() == Suspension::CAUSE_STORAGE; }));
  update_disks(kSouth, [](Disk& disk) { disk.slow_down(40ms); });
  run_for(3 * kSiteTrialPeriod);
  EXPECT_EQ(count_events("MIRRORING_TRIAL"), 0);
}

TEST_F(SickSiteTest, EquallySlowSitesAreNotSuspended) {
  start_sites();
  for (const SiteId site : {kNorth, kSouth})
    update_disks(site, [](Disk& disk) { disk.limit_throughput(kDiskBytesPerSecond * 3 / 4); });
  EXPECT_GT(measure_commits([&] { run_for(10s); }).late_count, 0);
  EXPECT_EQ(count_events("MIRRORING_SUSPENDED"), 0);
}

TEST_F(SickSiteTest, SiteIsNotSuspendedUnlessTheOtherHasTwoDiskGroups) {
  start_sites();
  for (const DiskId disk : {5, 6, 7}) {
    get_cluster().get_disk(disk).fail();
    run_for(2s);
  }
  update_disks(kNorth, [](Disk& disk) { disk.slow_down(150ms); });
  run_for(10s);
  EXPECT_EQ(count_events("MIRRORING_SUSPENDED"), 0);
  EXPECT_EQ(set_suspended("north", true).error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(SickSiteTest, SuspensionEndsWhenTheOtherSiteCannotWriteAlone) {
  start_sites();
  update_disks(kNorth, [](Disk& disk) { disk.slow_down(150ms); });
  ASSERT_TRUE(wait_until([&] { return get_cause() == Suspension::CAUSE_STORAGE; }));
  for (const DiskId disk : {5, 6, 7}) {
    run_for(2s);
    get_cluster().get_disk(disk).fail();
  }
  EXPECT_TRUE(wait_until([&] { return !get_settings().has_mirroring_suspension(); }));
  EXPECT_TRUE(put_text("text"));
}

TEST_F(SickSiteTest, OperatorSuspendsAndResumesMirroring) {
  start_sites();
  const auto count_north_members = [&](const auto& volumes) {
    return std::ranges::count_if(volumes, [&](const auto& entry) {
      return std::ranges::any_of(entry.second.config().members(),
                                 [](const wire::Member& member) { return member.disk() <= 4; });
    });
  };
  const ClusterMap& map = get_cluster().get_map();
  const Totals totals = measure_commits([&] {
    EXPECT_EQ(set_suspended("east", true).error().code, ErrorCode::kNotFound);
    ASSERT_TRUE(set_suspended("north", true));
    EXPECT_EQ(set_suspended("south", true).error().code, ErrorCode::kFailedPrecondition);
    run_for(3 * kFirstSiteBackoff);
    EXPECT_EQ(count_north_members(map.get_all_volumes()), 0);
    ASSERT_TRUE(set_suspended("north", false));
    run_for(kSiteTrialPeriod / 2);
    EXPECT_EQ(count_north_members(map.get_volumes()), map.get_volumes().size());
    EXPECT_EQ(count_north_members(map.get_commit_logs()), 0);
    EXPECT_EQ(get_status().sites(kNorth).owned_volume_count(), 0);
    EXPECT_TRUE(wait_until([&] { return !get_settings().has_mirroring_suspension(); }));
    EXPECT_TRUE(wait_for_full_redundancy());

    ASSERT_TRUE(set_suspended("south", true));
    ASSERT_TRUE(set_suspended("south", false, true));
    EXPECT_FALSE(get_settings().has_mirroring_suspension());
  });
  EXPECT_EQ(totals.failed_count, 0);
}

class SuspensionUnderFaults : public SickSiteTest, public testing::WithParamInterface<int> {
 protected:
  std::optional<FaultInjector> injector;
};

// Suspensions, trials and returns overlap the simulator's random faults, with its invariants and history
// check.
TEST_P(SuspensionUnderFaults, NoAnswerIsWrong) {
  start_cluster(
      {.seed = static_cast<uint64_t>(GetParam()), .copies_per_site = GetParam() % 2 == 0 ? 1U : 2U});
  start_workload();
  Random& random = get_cluster().get_world().get_random();
  injector.emplace(get_cluster(), FaultOptions{.interval = 3s});
  const std::string site = random.draw_chance(0.5) ? "north" : "south";
  for (int round = 0; round < 3; ++round) {
    // The faults may make the controllers refuse or miss a request.
    std::ignore = set_suspended(site, true);
    run_for(random.draw_duration(0s, 2s));
    std::ignore = set_suspended(site, false, random.draw_chance(0.2));
    run_for(random.draw_duration(0s, kSiteTrialPeriod * 3 / 2));
  }
  injector->stop();
  get_scenario().heal_cluster();
  std::ignore = get_scenario().require_by_polling(
      "the site is not resumed", [&] { return set_suspended(site, false).has_value(); }, kRecoveryTimeout);
  if (injector->may_have_lost_data()) end_without_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SuspensionUnderFaults, testing::Range(0, 8));

}  // namespace
}  // namespace twinstore::sim
