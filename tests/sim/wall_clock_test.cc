// Answers that must not depend on wall clocks, which may differ between nodes and may jump.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class WallClockTest : public ScenarioTest, public testing::WithParamInterface<Duration> {
 protected:
  using PendingPage = std::shared_ptr<std::optional<Result<v1::ScanResponse>>>;

  void SetUp() override {
    start_cluster(1);
    for (const char* key : {"north/a", "north/b", "south/a", "state/a"}) ASSERT_TRUE(put_text("text", key));
  }

  void step_wall_clock(PeerId peer) { get_cluster().get_machine(peer).set_wall_clock_skew(GetParam()); }

  void expect_version_at_true_time() {
    for (const char* key : {"north/a", "south/a"}) {
      const Machine& witness = get_cluster().get_machine(kWitness);
      const uint64_t start_micros = witness.get_wall_micros();
      const Timestamp version = get_scenario().put(key, "text", 30s).value().version();
      EXPECT_GE(version, start_micros - 250ms / 1us);
      EXPECT_LE(version, witness.get_wall_micros());
    }
  }

  PendingPage start_page(NodeId node, const std::string& page_token = "", uint32_t partition_count = 0) {
    v1::ScanRequest request;
    request.set_prefix(prefix);
    request.set_limit(1);
    request.set_page_token(page_token);
    request.set_partition_count(partition_count);
    auto page = std::make_shared<PendingPage::element_type>();
    get_cluster()
        .add_client(kNorth, {node}, {.route_to_owners = false})
        .scan(request, {.priority = WorkClass::kReport, .timeout = 10s},
              [page](Result<v1::ScanResponse> response) { *page = std::move(response); });
    return page;
  }

  v1::ScanResponse wait_for_page(const PendingPage& page) {
    TWINSTORE_CHECK(wait_until([&] { return page->has_value(); }));
    return page->value().value();
  }

  // Within one keyspace, no wait for the map's confirmation adds to the staleness.
  std::string prefix = "north/";
};

TEST_P(WallClockTest, StalenessIgnoresAStepWhileTheSnapshotOpens) {
  prefix = "";
  for (const auto& [node, partition_count] : {std::pair(1U, 0U), std::pair(2U, 2U)}) {
    const FaultId hold = hold_messages(Message::kSnapshotStepReply);
    const PendingPage page = start_page(node, "", partition_count);
    run_for(300ms);
    step_wall_clock(node);
    get_network().remove_fault(hold);
    EXPECT_NEAR(wait_for_page(page).staleness_ms(), 350, 100);
  }
}

TEST_P(WallClockTest, StalenessOfASharedSnapshotIgnoresAStep) {
  wait_for_page(start_page(1));
  step_wall_clock(1);
  run_for(600ms);
  EXPECT_NEAR(wait_for_page(start_page(1)).staleness_ms(), 650, 100);
}

TEST_P(WallClockTest, NodeWithAnotherClockStatesThePresentAge) {
  step_wall_clock(4);
  wait_for_page(start_page(1));
  run_for(600ms);
  const v1::ScanResponse first = wait_for_page(start_page(1));
  EXPECT_NEAR(first.staleness_ms(), 650, 100);
  for (const NodeId node : get_cluster().list_nodes(kNorth)) step_wall_clock(node);
  run_for(20s);
  EXPECT_NEAR(wait_for_page(start_page(4, first.next_page_token())).staleness_ms(),
              first.staleness_ms() + 20'000, 50);
}

// The wait for the map's confirmation varies, so the bounds are measured: the snapshot opened when the first
// request arrived, and the staleness is its age at the reply.
TEST_P(WallClockTest, StalenessOfTheWholeRangeIgnoresSteps) {
  prefix = "";
  step_wall_clock(4);
  const World& world = get_scenario().get_world();
  const Time start_time = world.now();
  wait_for_page(start_page(1));
  step_wall_clock(1);
  run_for(600ms);
  const v1::ScanResponse first = wait_for_page(start_page(1));
  EXPECT_NEAR(first.staleness_ms(), (world.now() - start_time) / 1.0ms, 50);
  const v1::ScanResponse second = wait_for_page(start_page(4, first.next_page_token()));
  EXPECT_NEAR(second.staleness_ms(), (world.now() - start_time) / 1.0ms, 50);
}

TEST_P(WallClockTest, DegradedTimeIgnoresAStep) {
  cut_power(get_cluster().list_peers(kSouth));
  run_for(5s);
  step_wall_clock(kWitness);
  run_for(5s);
  EXPECT_NEAR(get_scenario().get_status().value().volumes(0).degraded_seconds(), 10, 1);
}

TEST_P(WallClockTest, VersionsIgnoreAStepOfOneNodeOrOneSite) {
  for (const PeerId peer : get_cluster().list_peers(kSouth)) {
    step_wall_clock(peer);
    run_for(3s);
    expect_version_at_true_time();
  }
}

TEST_P(WallClockTest, VersionsIgnoreANodeThatStartsWithAWrongClock) {
  const std::vector<PeerId> peers = get_cluster().list_peers();
  cut_power(peers);
  step_wall_clock(1);
  run_for(5s);
  restart(peers);
  run_for(10s);
  expect_version_at_true_time();
}

TEST_P(WallClockTest, VersionsIgnoreASiteThatStartsWithWrongClocksBehindACut) {
  const std::vector<PeerId> south = get_cluster().list_peers(kSouth);
  cut_power(south);
  for (const PeerId peer : south) step_wall_clock(peer);
  run_for(5s);
  const FaultId hold = get_network().add_fault(
      {.sources = get_cluster().list_nodes(kNorth), .targets = south, .is_buffering = true});
  restart(south);
  run_for(5s);
  get_network().remove_fault(hold);
  run_for(5s);
  expect_version_at_true_time();
}

// The parameters are a number of nodes, north first, and the step of their wall clocks.
class ClockSkewTest : public ScenarioTest,
                      public testing::WithParamInterface<std::tuple<uint32_t, Duration>> {};

// A snapshot holds the commits up to a version, so it could otherwise hold only the later of two.
TEST_P(ClockSkewTest, LaterCommitHasAHigherVersion) {
  start_cluster(1);
  const auto [node_count, step] = GetParam();
  for (NodeId node = 1; node <= node_count; ++node) get_cluster().get_machine(node).set_wall_clock_skew(step);
  run_for(1s);
  for (const NodeId restarted_node : {0, 2, 5}) {
    if (restarted_node != 0) {
      cut_power({restarted_node});
      restart({restarted_node});
      run_for(10s);
    }
    Timestamp previous_version = 0;
    for (int index = 0; index < 60; ++index) {
      const VolumeId volume = 1 + index % 2;
      const v1::CommitRequest request =
          make_put(fmt::format("{}-{}", restarted_node, index), volume == 1 ? "north/a" : "south/a", "text");
      const Timestamp version = wait_for_commit(start_commit(request, get_owner(volume))).value().version();
      ASSERT_GT(version, previous_version) << index;
      previous_version = version;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ClockSkewTest,
                         testing::Combine(testing::Values(1, 2, 3, 4, 5, 6), testing::Values(100ms, -600s)));

using SiteClockSkewTest = ScenarioTest;

// A commit within one site takes much less than a round trip across the link.
TEST_F(SiteClockSkewTest, LaterCommitHasAHigherVersionWhileTheOtherSiteIsDown) {
  start_cluster({.copies_per_site = 1, .network = {.link_latency = 30ms}});
  const std::vector<PeerId> peers = get_cluster().list_peers();
  cut_power(peers);
  get_cluster().get_machine(1).set_wall_clock_skew(100ms);
  restart(peers);
  run_for(15s);
  cut_power(get_cluster().list_peers(kSouth));
  run_for(10s);
  Timestamp previous_version = 0;
  for (int index = 0; index < 90; ++index) {
    const std::string key = std::array{"north/a", "south/a", "state/a"}.at(index % 3);
    const NodeId node = get_owner(1 + index % 3);
    const Timestamp version =
        wait_for_commit(start_commit(make_put(std::to_string(index), key, "text"), node)).value().version();
    ASSERT_GT(version, previous_version) << index;
    previous_version = version;
  }
}

using OutcomeExpiryTest = ScenarioTest;

TEST_F(OutcomeExpiryTest, OutcomeIsKeptForTheRetentionPeriodAcrossClockStepsAndABlackout) {
  constexpr Duration kHour = 2s;
  // A scrub would log a recent timestamp, from which the nodes would continue after the blackout.
  start_cluster({.copies_per_site = 1, .scrub_interval = 24h, .timestamp_sample_interval = kHour});
  const auto count_expiring_disks = [&](Timestamp version) {
    return std::ranges::count_if(get_cluster().get_disks(),
                                 [&](const Disk& disk) { return disk.get_expiry_timestamp() > version; });
  };
  for (const Duration step : {1000h, -1000h}) {
    const std::vector<PeerId> peers = get_cluster().list_peers();
    for (const PeerId peer : peers) get_cluster().get_machine(peer).set_wall_clock_skew(step);
    cut_power(peers);
    run_for(5s);
    restart(peers);
    const Timestamp version = get_scenario().put(kKey, "text", 30s).value().version();
    get_cluster().get_machine(1).set_wall_clock_skew(2 * step);
    run_for(24 * kHour);
    EXPECT_EQ(count_expiring_disks(version), 0);
    run_for(8 * kHour);
    EXPECT_EQ(count_expiring_disks(version), 6);
  }
}

INSTANTIATE_TEST_SUITE_P(Steps, WallClockTest, testing::Values(600s, -600s),
                         [](const auto& test) { return test.param > 0s ? "Forward" : "Backward"; });

using BackupAgeTest = ScenarioTest;

TEST_F(BackupAgeTest, AgeIsTrueWhileTimestampsAdvanceSlowly) {
  start_cluster(1);
  for (const NodeId node : get_cluster().list_nodes()) get_cluster().advance_timestamps(node, 1h);
  run_for(1s);
  Client& admin = get_cluster().add_client(kNorth);
  const auto call_admin = [&](std::string_view method, const google::protobuf::Message& request) {
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { admin.call_admin<v1::ChangeResponse>(method, request, {}, done); });
  };
  v1::ReportBackupRequest report;
  report.set_name("default");
  report.set_repository_id("repository");
  report.set_restorable_version(get_scenario().put(kKey, "text").value().version());
  ASSERT_TRUE(call_admin("ReportBackup", report));
  run_for(320s);
  const v1::GetStatusResponse status = get_scenario().get_status().value();
  EXPECT_NEAR(status.backups(0).age_seconds(), 315, 6);
  EXPECT_EQ(std::ranges::count(status.findings(), "BACKUP_BEHIND", &v1::HealthFinding::code), 1);
  v1::ForgetBackupRequest forget;
  forget.set_name("default");
  EXPECT_TRUE(call_admin("ForgetBackup", forget));
}

}  // namespace
}  // namespace twinstore::sim
