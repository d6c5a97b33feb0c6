// One cell of the owner's copy in the north is altered, so a scrub outvotes that copy.
#include "cluster/outvoted_copy.h"

#include "scan/replica_scrubber.h"
#include "sim/fault_injector.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class OutvotedCopyTest : public ScenarioTest {
 protected:
  void SetUp() override { start_with_altered_copy(1); }

  void start_with_altered_copy(uint64_t seed) {
    start_cluster({.seed = seed,
                   .nodes_per_site = 2,
                   .groups_per_site = 2,
                   .disk = {.flush_interval = 100ms, .trim_probability = 1, .full_trim_probability = 1}});
    end_without_recovery();
    ASSERT_TRUE(put_text("right"));
    run_for(5s);
    altered_disk_ = get_owner();
    sibling_disk_ = 3 - altered_disk_;
    alter_cell(altered_disk_);
  }

  void alter_cell(DiskId id) {
    Disk& disk = get_cluster().get_disk(id);
    std::string cell = disk.get_visible_cells().find_volume(1)->generations.begin()->second.at(kKey);
    cell.back() ^= 1;
    disk.alter_cell(1, kKey, cell);
  }

  // As damage to a disk does, which keeps the cells. Only a scrub can then end the copy's verdict.
  void renew_uuid(DiskId id) {
    Disk& disk = get_cluster().get_disk(id);
    DiskImage image = disk.get_image();
    image.cells = disk.get_visible_cells();
    image.uuid.clear();
    disk.restore_image(std::move(image));
  }

  void correct_cell_and_renew_uuid() {
    alter_cell(altered_disk_);
    renew_uuid(altered_disk_);
  }

  [[nodiscard]] bool wait_for_new_owner() {
    return wait_until([&] { return get_owner() == sibling_disk_ && is_activated(); });
  }

  FaultId cut_link() {
    const FaultId fault = cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
    EXPECT_TRUE(wait_until([&] { return !is_member(3) && !is_member(4) && is_activated(); }));
    return fault;
  }

  // Waits for two results, because the first may come from an earlier snapshot.
  std::vector<DiskId> wait_for_mismatched_disks() {
    for (int count = 0; count < 2; ++count) {
      const uint64_t seconds = get_volume().last_scrub().time_seconds();
      EXPECT_TRUE(wait_until([&] { return get_volume().last_scrub().time_seconds() > seconds; }));
    }
    const auto& disks = get_volume().last_scrub().mismatched_disks();
    return {disks.begin(), disks.end()};
  }

  void expect_no_answer() {
    const Result<v1::Record> record = get_scenario().get(kKey);
    EXPECT_FALSE(record) << record->value().text();
  }

  DiskId altered_disk_ = 0;
  DiskId sibling_disk_ = 0;
};

TEST_F(OutvotedCopyTest, LosesOwnershipInTheRevisionThatMarksIt) {
  ASSERT_TRUE(wait_until([&] { return is_mismatched(get_volume(), altered_disk_); }));
  EXPECT_EQ(get_owner(), sibling_disk_);
}

TEST_F(OutvotedCopyTest, StopsServingBeforeItsNodeHasTheResultInItsMap) {
  RecordingClient& client = get_scenario().add_client({altered_disk_});
  hold_messages(Message::kMapUpdate);
  ASSERT_TRUE(wait_until([&] { return is_mismatched(get_volume(), altered_disk_); }));
  EXPECT_FALSE(get_scenario().get(kKey, 1s, &client));
}

// The owner's copy is correct.
class OutvotedMemberTest : public OutvotedCopyTest {
 protected:
  void SetUp() override {
    OutvotedCopyTest::SetUp();
    for (const DiskId disk : {altered_disk_, sibling_disk_}) alter_cell(disk);
    std::swap(altered_disk_, sibling_disk_);
  }
};

TEST_F(OutvotedMemberTest, AnswersNoScanBeforeItsNodeHasTheResultInItsMap) {
  Client& client = get_cluster().add_client(kNorth);
  const auto scan_page = [&](const v1::ScanRequest& request) {
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client.scan(request, {.priority = WorkClass::kBatch}, done); });
  };
  hold_messages(Message::kMapUpdate);
  ASSERT_TRUE(wait_until([&] { return is_mismatched(get_volume(), altered_disk_); }));
  for (int count = 0; count < 8; ++count) {
    v1::ScanRequest request;
    request.set_prefix(kKey);
    request.set_partition_count(1);
    request.set_page_token(scan_page(request).value().partition_tokens(0));
    request.clear_partition_count();
    EXPECT_EQ(scan_page(request).value().records(0).value().text(), "right");
  }
}

TEST_F(OutvotedMemberTest, AnswersNoEarlierScanAfterItsVerdictEnds) {
  Client& client = get_cluster().add_client(kNorth);
  v1::ScanRequest request;
  const auto scan_page = [&] {
    return get_scenario()
        .wait_for_call<v1::ScanResponse>(
            [&](auto done) { client.scan(request, {.priority = WorkClass::kBatch}, done); })
        .value();
  };
  ASSERT_TRUE(wait_until([&] { return is_mismatched(get_volume(), altered_disk_); }));
  request.set_prefix(kKey);
  request.set_partition_count(1);
  request.set_page_token(scan_page().partition_tokens(0));
  request.clear_partition_count();
  ASSERT_TRUE(put_text("overwritten", kKey));
  ASSERT_TRUE(wait_until([&] { return !is_mismatched(get_volume(), altered_disk_); }));
  run_for(100ms);
  EXPECT_EQ(scan_page().records(0).value().text(), "right");
}

TEST_F(OutvotedMemberTest, AnswersNoScanIfNeitherTheVerdictNorTheMapReachesIt) {
  hold_selected_messages([](const Message& message) { return message.scan_read().is_outvoted(); });
  Client& client = get_cluster().add_client(kNorth, {altered_disk_});
  v1::ScanRequest request;
  const auto scan_page = [&] {
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client.scan(request, {.priority = WorkClass::kCounter}, done); });
  };
  run_for(25s);
  request.set_prefix(kKey);
  request.set_partition_count(1);
  request.set_page_token(scan_page().value().partition_tokens(0));
  request.clear_partition_count();
  hold_messages(Message::kMapUpdate, {altered_disk_});
  ASSERT_TRUE(wait_until([&] { return is_mismatched(get_volume(), altered_disk_); }));
  EXPECT_EQ(scan_page().value().records(0).value().text(), "right");
}

// The map never gets the result from the owner that found it, and no later scrub finishes.
class UnrecordedVerdictTest : public OutvotedMemberTest {
 protected:
  void wait_for_verdict() {
    const auto has_mismatch = [](const Message& message) {
      return std::ranges::any_of(message.node_report().volumes(), [](const wire::VolumeReport& volume) {
        return !volume.scrub().mismatched_disks().empty();
      });
    };
    const auto verdict_count =
        count_messages([](const Message& message) { return message.scan_read().is_outvoted(); });
    get_network().add_fault({.sources = {sibling_disk_},
                             .targets = get_cluster().list_peers(),
                             .is_symmetric = false,
                             .selector = has_mismatch,
                             .loss_probability = 1});
    ASSERT_TRUE(wait_until([&] { return *verdict_count > 0; }));
  }

  void hold_digests() {
    hold_selected_messages([](const Message& message) { return message.scan_read().is_digest(); });
  }
};

TEST_F(UnrecordedVerdictTest, OutlastsTheOwnersDeath) {
  wait_for_verdict();
  hold_digests();
  run_for(100ms);
  cut_power({sibling_disk_});
  EXPECT_EQ(read_value().text(), "right");
  EXPECT_TRUE(wait_until([&] { return is_outvoted(get_volume(), altered_disk_); }));
}

TEST_F(UnrecordedVerdictTest, OutlastsALaterScrubWithoutTheOutvotedCopy) {
  const FaultId loss = get_network().add_fault(
      {.sources = {1, 2},
       .targets = {3, 4},
       .selector = [](const Message& message) { return message.scan_read().has_unrecorded_scrub(); },
       .loss_probability = 1});
  wait_for_verdict();
  const uint64_t seconds = get_volume().last_scrub().time_seconds();
  const FaultId fault = cut({1, 2}, get_cluster().list_peers(kSouth));
  const FaultId isolation = cut({1, 2}, {kFirstControllerId, kFirstControllerId + 1, kWitness});
  ASSERT_TRUE(wait_until([&] { return get_volume().last_scrub().time_seconds() > seconds; }));
  ASSERT_TRUE(get_volume().last_scrub().mismatched_disks().empty());
  hold_digests();
  for (const FaultId id : {loss, fault, isolation}) get_network().remove_fault(id);
  EXPECT_TRUE(wait_until([&] { return is_outvoted(get_volume(), altered_disk_); }));
}

// The first scrub of the volume is lost with its owner, and the next regular one is two minutes away.
class InterruptedScrubTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({.nodes_per_site = 2, .groups_per_site = 2, .scrub_interval = 120s});
    ASSERT_TRUE(put_text("right"));
    const auto is_digest = [](const Message& message) {
      return message.scan_read().is_digest() && message.scan_read().volume() == 1;
    };
    const auto digest_count = count_messages(is_digest);
    digests_ = hold_selected_messages(is_digest);
    for (Duration elapsed{}; *digest_count == 0; elapsed += 1s) {
      ASSERT_LE(elapsed, 120s);
      run_for(1s);
    }
    ASSERT_EQ(get_volume().last_scrub().time_seconds(), 0);
  }

  FaultId digests_ = 0;
};

TEST_F(InterruptedScrubTest, IsRepeatedAfterAllNodesHaveRestarted) {
  cut_power({1, 2, 3, 4});
  get_network().remove_fault(digests_);
  restart({1, 2, 3, 4});
  run_for(30s);
  EXPECT_NE(get_volume().last_scrub().time_seconds(), 0);
}

TEST_F(InterruptedScrubTest, IsRepeatedOnceTheLostOwnerHasReturned) {
  const DiskId owner = get_owner();
  cut_power({owner});
  get_network().remove_fault(digests_);
  run_for(20s);
  ASSERT_EQ(std::ranges::count(get_volume().last_scrub().absent_disks(), owner), 1);
  restart({owner});
  run_for(30s);
  EXPECT_TRUE(get_volume().last_scrub().absent_disks().empty());
}

using MatchingCopyTest = ScenarioTest;

TEST_F(MatchingCopyTest, ServesAScanWithoutItsOwnerAfterAScrubThatNoQuorumRecorded) {
  start_cluster({.nodes_per_site = 2, .groups_per_site = 2});
  ASSERT_TRUE(put_text("right"));
  Client& client = get_cluster().add_client(kSouth, {get_south_member()});
  v1::ScanRequest request;
  const auto scan_page = [&] {
    return get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client.scan(request, {.priority = WorkClass::kBatch}, done); });
  };
  request.set_prefix(kKey);
  request.set_partition_count(1);
  request.set_page_token(scan_page().value().partition_tokens(0));
  request.clear_partition_count();
  request.set_limit(1);
  const auto digest_count = count_messages([](const Message& message) {
    return message.scan_read().is_digest() && message.scan_read().volume() == 1;
  });
  cut_power({kFirstControllerId, kFirstControllerId + 1, kWitness});
  ASSERT_TRUE(wait_until([&] { return *digest_count > 0; }));
  run_for(2s);
  cut_power({get_owner()});
  // Each request renews the snapshot's lease.
  for (Duration elapsed = 0s; elapsed <= kVerdictTimeout; elapsed += 5s) {
    const Result<v1::ScanResponse> page = scan_page();
    ASSERT_TRUE(page) << "page after " << elapsed / 1s << " s: " << page.error().message;
    EXPECT_EQ(page->records(0).value().text(), "right");
    run_for(5s);
  }
}

TEST_F(OutvotedMemberTest, IsMarkedAlthoughItNeverConfirmsTheVerdict) {
  hold_selected_messages([](const Message& message) { return message.scan_read().is_outvoted(); });
  run_for(30s);
  EXPECT_TRUE(wait_until([&] { return is_mismatched(get_volume(), altered_disk_); }));
}

TEST_F(OutvotedCopyTest, NeitherServesNorIsCopiedAsTheLastInSyncCopy) {
  ASSERT_TRUE(wait_for_new_owner());
  get_cluster().get_disk(altered_disk_).disable_background_flush();
  const FaultId fault = cut_link();
  ASSERT_TRUE(put_text("during the cut", "north/y"));
  run_for(3s);
  get_cluster().get_disk(sibling_disk_).wipe();
  run_for(10s);
  expect_no_answer();
  EXPECT_FALSE(is_in_sync(sibling_disk_));

  get_network().remove_fault(fault);
  EXPECT_EQ(read_value().text(), "right");
  EXPECT_EQ(read_value("north/y").text(), "during the cut");
  EXPECT_EQ(wait_for_mismatched_disks(), std::vector{altered_disk_});
}

TEST_F(OutvotedCopyTest, VolumeRecoversWhenTheSiblingRestarts) {
  ASSERT_TRUE(wait_for_new_owner());
  cut_link();
  ASSERT_TRUE(put_text("during the cut", "north/y"));
  cut_power({sibling_disk_});
  run_for(10s);
  expect_no_answer();
  restart({sibling_disk_});
  EXPECT_EQ(read_value().text(), "right");
  EXPECT_EQ(read_value("north/y").text(), "during the cut");
}

TEST_F(OutvotedCopyTest, WritesThatOnlyItsCellsHoldNeedAcceptLoss) {
  ASSERT_TRUE(wait_for_new_owner());
  const FaultId fault = cut_link();
  ASSERT_TRUE(put_text("during the cut", "north/y"));
  run_for(5s);
  get_cluster().get_disk(sibling_disk_).wipe();
  run_for(5s);
  get_network().remove_fault(fault);
  run_for(30s);
  expect_no_answer();

  ASSERT_TRUE(declare_disk_lost(sibling_disk_));
  // The invariants do not allow for a salvage.
  ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
  get_scenario().get_world().ignore_violations();
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_NE(response->evidence(0).find("WRONG RECORDS"), std::string::npos);
  EXPECT_EQ(read_value("north/y").text(), "during the cut");
  EXPECT_TRUE(put_text("corrected"));
  EXPECT_TRUE(wait_for_mismatched_disks().empty());
}

TEST_F(OutvotedCopyTest, DoesNotMakeItsSiteReadyForTakeover) {
  ASSERT_TRUE(wait_for_new_owner());
  hold_selected_messages([](const Message& message) { return message.fetch().volume() == 1; });
  get_cluster().get_disk(sibling_disk_).wipe();
  run_for(15s);
  const v1::GetStatusResponse status = get_scenario().get_status().value();
  ASSERT_EQ(status.sites(kNorth).takeover_obstacles_size(), 1);
  EXPECT_EQ(status.sites(kNorth).takeover_obstacles(0), "it has no confirmed in-sync copy of 1 of 3 volumes");
}

TEST_F(OutvotedCopyTest, HasNoVoteInLaterScrubs) {
  ASSERT_TRUE(wait_for_new_owner());
  alter_cell(sibling_disk_);
  EXPECT_EQ(wait_for_mismatched_disks(), (std::vector<DiskId>{1, 2}));
  EXPECT_EQ(read_value().text(), "right");
}

TEST_F(OutvotedCopyTest, IsNotCountedAsHealthy) {
  ASSERT_TRUE(wait_for_new_owner());
  cut_link();
  run_for(2s);
  v1::GetStatusResponse status = get_scenario().get_status().value();
  EXPECT_EQ(status.volumes(0).healthy_copies(), 1);
  EXPECT_EQ(status.volumes(0).survivable_failure_count(), 0);
  EXPECT_EQ(std::ranges::count(status.findings(), "VOLUMES_ON_LAST_COPY", &v1::HealthFinding::code), 1);

  get_cluster().get_disk(sibling_disk_).fail();
  run_for(3s);
  status = get_scenario().get_status().value();
  EXPECT_EQ(std::ranges::count(status.findings(), "VOLUMES_UNAVAILABLE", &v1::HealthFinding::code), 1);
  EXPECT_EQ(status.volumes(0).awaited_disks_size(), 1);
}

TEST_F(OutvotedCopyTest, ServesAfterARebuildWhileAnotherCopyIsStale) {
  ASSERT_TRUE(wait_for_new_owner());
  cut_link();
  correct_cell_and_renew_uuid();
  ASSERT_TRUE(wait_until([&] { return !is_mismatched(get_volume(), altered_disk_); }));
  get_cluster().get_disk(sibling_disk_).fail();
  run_for(3s);
  EXPECT_EQ(read_value().text(), "right");
}

// No scrub finishes, and the only other copy fails once the outvoted one is in sync again.
class RebuiltCopyTest : public OutvotedCopyTest {
 protected:
  void rebuild_as_last_copy(const std::function<void()>& replace_disk) {
    ASSERT_TRUE(wait_for_new_owner());
    cut_link();
    hold_selected_messages([](const Message& message) { return message.scan_read().is_digest(); });
    replace_disk();
    ASSERT_TRUE(wait_until([&] { return !is_in_sync(altered_disk_); }));
    ASSERT_TRUE(wait_until([&] { return is_in_sync(altered_disk_) && is_activated(); }));
    get_cluster().get_disk(sibling_disk_).fail();
  }
};

TEST_F(RebuiltCopyTest, ServesIfItWasEmpty) {
  ASSERT_NO_FATAL_FAILURE(rebuild_as_last_copy([&] { get_cluster().get_disk(altered_disk_).wipe(); }));
  const Result<v1::Record> record = get_scenario().get(kKey, kFailoverTimeout);
  ASSERT_TRUE(record) << record.error().message;
  EXPECT_EQ(record->value().text(), "right");
}

TEST_F(RebuiltCopyTest, StaysOutvotedIfItKeptItsCells) {
  ASSERT_NO_FATAL_FAILURE(rebuild_as_last_copy([&] { renew_uuid(altered_disk_); }));
  run_for(10s);
  expect_no_answer();
  EXPECT_TRUE(is_outvoted(get_volume(), altered_disk_));
}

TEST_F(OutvotedCopyTest, PartialScrubKeepsTheMarkOfAnAbsentCopy) {
  ASSERT_TRUE(wait_for_new_owner());
  alter_cell(3);
  ASSERT_EQ(wait_for_mismatched_disks(), (std::vector<DiskId>{altered_disk_, 3}));
  cut_power({3});
  correct_cell_and_renew_uuid();
  ASSERT_TRUE(wait_until([&] { return !is_mismatched(get_volume(), altered_disk_); }));
  EXPECT_TRUE(is_outvoted(get_volume(), 3));
}

TEST_F(OutvotedCopyTest, PartialScrubWithoutAMajorityKeepsTheVerdict) {
  ASSERT_TRUE(wait_for_new_owner());
  cut_power({3});
  run_for(3s);
  alter_cell(4);
  const Epoch epoch = get_volume().last_scrub().epoch();
  correct_cell_and_renew_uuid();
  ASSERT_TRUE(wait_until([&] { return get_volume().last_scrub().epoch() > epoch; }));
  EXPECT_TRUE(is_outvoted(get_volume(), altered_disk_));
  EXPECT_FALSE(is_outvoted(get_volume(), sibling_disk_));
}

TEST_F(OutvotedCopyTest, EqualSiblingDoesNotEndTheVerdictInALinkCut) {
  ASSERT_TRUE(wait_for_new_owner());
  cut_link();
  alter_cell(sibling_disk_);
  run_for(30s);
  EXPECT_TRUE(is_outvoted(get_volume(), altered_disk_));
  alter_cell(sibling_disk_);
}

// The parameter is the seed.
class OutvotedCopyFaultTest : public OutvotedCopyTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override { start_with_altered_copy(GetParam()); }

  std::optional<FaultInjector> injector_;
};

// TearDown() checks the history of these requests.
TEST_P(OutvotedCopyFaultTest, NoAnswerIsWrongUnderRandomFaults) {
  ASSERT_TRUE(wait_until([&] { return is_mismatched(get_volume(), altered_disk_); }));
  start_workload();
  injector_.emplace(get_cluster(), FaultOptions{.interval = 700ms});
  for (int count = 0; count < 40; ++count) {
    std::ignore = get_scenario().get(kKey, 200ms);
    run_for(200ms);
  }
  injector_->stop();
  get_scenario().heal_cluster();
  run_for(5s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutvotedCopyFaultTest, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace twinstore::sim
