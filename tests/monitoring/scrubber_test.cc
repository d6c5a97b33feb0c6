#include <gtest/gtest.h>

#include "cluster/outvoted_copy.h"
#include "common/keys.h"
#include "sim/scenario.h"

namespace twinstore::sim {
namespace {

constexpr const char* kKey = "north/record";
constexpr Duration kScrubTimeout = 20s;

class ScrubberTest : public testing::Test {
 protected:
  void start_cluster(uint32_t copies_per_site, const std::string& text = "original") {
    scenario_.emplace(ClusterOptions{.copies_per_site = copies_per_site});
    volume_ = get_map().find_key_volume(kKey);
    ASSERT_TRUE(scenario_->put(kKey, text));
    ASSERT_TRUE(wait_for_scrub());
    ASSERT_EQ(scenario_->get_status()->health(), v1::HEALTH_OK);
  }
  void TearDown() override { EXPECT_EQ(scenario_->get_world().get_violation(), std::nullopt); }

  const ClusterMap& get_map() { return scenario_->get_cluster().get_map(); }
  const wire::VolumeInfo& get_volume() { return get_map().get_volume(volume_); }

  // Waits for two results, because the first may come from an earlier snapshot.
  bool wait_for_scrub() {
    for (int count = 0; count < 2; ++count) {
      const uint64_t seconds = get_volume().last_scrub().time_seconds();
      const auto is_finished = [&] { return get_volume().last_scrub().time_seconds() > seconds; };
      if (!scenario_->require("no scrub finished", is_finished, kScrubTimeout)) return false;
    }
    return true;
  }

  Disk& get_member_disk(int index) {
    return scenario_->get_cluster().get_disk(get_volume().config().members(index).disk());
  }

  // Keeps the length and the version of the record.
  void invert_last_bit(Disk& disk) {
    std::string cell = disk.get_visible_cells().find_volume(volume_)->generations.begin()->second.at(kKey);
    cell.back() ^= 1;
    disk.alter_cell(volume_, kKey, cell);
  }

  std::vector<DiskId> get_mismatched_disks() {
    const auto& disks = get_volume().last_scrub().mismatched_disks();
    return {disks.begin(), disks.end()};
  }

  std::optional<Scenario> scenario_;
  VolumeId volume_ = 0;
};

TEST_F(ScrubberTest, NamesDifferingCopyUntilItIsRebuilt) {
  start_cluster(2);
  Disk& disk = get_member_disk(2);
  invert_last_bit(disk);
  ASSERT_TRUE(wait_for_scrub());
  const v1::GetStatusResponse status = *scenario_->get_status();
  EXPECT_EQ(status.health(), v1::HEALTH_CRITICAL);
  ASSERT_FALSE(status.findings().empty());
  EXPECT_EQ(status.findings(0).code(), "REPLICA_MISMATCH");
  EXPECT_EQ(status.findings(0).message(), fmt::format("Volumes whose copies differ (1): {} on {}", volume_,
                                                      get_map().get_disk(disk.get_id()).name()));

  disk.wipe();
  ASSERT_TRUE(wait_for_scrub());
  EXPECT_TRUE(get_mismatched_disks().empty());
  scenario_->require_recovery();
}

TEST_F(ScrubberTest, OutvotedCopyNeitherServesReadsNorIsCopied) {
  start_cluster(2);
  Cluster& cluster = scenario_->get_cluster();
  const DiskId edited = get_volume().config().owner();
  const DiskId sibling = get_member_disk(0).get_id() + get_member_disk(1).get_id() - edited;
  invert_last_bit(cluster.get_disk(edited));
  ASSERT_TRUE(wait_for_scrub());
  scenario_->get_world().run_for(1s);
  EXPECT_EQ(scenario_->get(kKey).value().value().text(), "original");

  cluster.get_disk(sibling).wipe();
  scenario_->get_world().run_for(10s);
  ASSERT_TRUE(wait_for_scrub());
  EXPECT_EQ(get_mismatched_disks(), std::vector{edited});
}

TEST_F(ScrubberTest, FindingOutlastsTheAbsenceOfTheDifferingCopy) {
  start_cluster(2);
  Cluster& cluster = scenario_->get_cluster();
  Disk& disk = get_member_disk(0);
  invert_last_bit(disk);
  ASSERT_TRUE(wait_for_scrub());
  for (const NodeId node : cluster.list_nodes(kNorth)) cluster.get_machine(node).pause();
  scenario_->get_world().run_for(15s);
  ASSERT_EQ(find_member(get_volume().config(), disk.get_id()), nullptr);
  EXPECT_EQ(get_mismatched_disks(), std::vector{disk.get_id()});
}

TEST_F(ScrubberTest, ComparesRebuiltCopyBesideLogOnlyMember) {
  start_cluster(2);
  Disk& disk = get_member_disk(0);
  invert_last_bit(disk);
  ASSERT_TRUE(wait_for_scrub());
  Cluster& cluster = scenario_->get_cluster();
  // Without a spare disk in the north, the copy is rebuilt on `disk`. Each node has the id of its disk.
  for (const NodeId node : cluster.list_nodes(kNorth)) {
    if (find_member(get_volume().config(), node) == nullptr) cluster.get_machine(node).pause();
  }
  cluster.get_machine(get_member_disk(3).get_id()).pause();
  scenario_->get_world().run_for(3s);
  disk.wipe();
  scenario_->get_world().run_for(20s);
  ASSERT_TRUE(std::ranges::any_of(get_volume().config().members(), &wire::Member::is_log_only));
  EXPECT_FALSE(is_outvoted(get_volume(), disk.get_id()));
}

TEST_F(ScrubberTest, NamesBothCopiesOfPlainMirror) {
  start_cluster(1);
  get_member_disk(1).alter_cell(volume_, kKey, std::nullopt);
  ASSERT_TRUE(wait_for_scrub());
  EXPECT_EQ(get_mismatched_disks().size(), 2);
}

TEST_F(ScrubberTest, NamesCopyThatLacksAnOutcome) {
  start_cluster(2);
  v1::CommitRequest request;
  request.set_transaction_id("id");
  request.set_outcome_key(kKey);
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(kKey);
  mutation.mutable_put()->set_text("text");
  ASSERT_TRUE(scenario_->commit(request));
  ASSERT_TRUE(wait_for_scrub());
  Disk& disk = get_member_disk(1);
  const std::string key =
      disk.get_visible_cells().find_volume(volume_)->generations.begin()->second.begin()->first;
  ASSERT_TRUE(key.starts_with(kFirstOutcomeKey));
  disk.alter_cell(volume_, key, std::nullopt);
  ASSERT_TRUE(wait_for_scrub());
  EXPECT_EQ(get_mismatched_disks(), std::vector{disk.get_id()});
}

TEST_F(ScrubberTest, ComparesThreeCopiesWhileTheLostOwnerIsExpectedBack) {
  start_cluster(2);
  Disk& disk = get_member_disk(3);
  // Each node has the id of its disk.
  scenario_->get_cluster().get_machine(get_volume().config().owner()).pause();
  scenario_->get_world().run_for(3s);
  invert_last_bit(disk);
  scenario_->get_world().run_for(15s);
  ASSERT_TRUE(std::ranges::any_of(get_volume().config().members(), &wire::Member::is_log_only));
  EXPECT_EQ(get_mismatched_disks(), std::vector{disk.get_id()});
}

TEST_F(ScrubberTest, DigestsValueLongerThanPage) {
  start_cluster(2, std::string(size_t{1} << 20, 'x'));
  Disk& disk = get_member_disk(0);
  invert_last_bit(disk);
  ASSERT_TRUE(wait_for_scrub());
  EXPECT_EQ(get_mismatched_disks(), std::vector{disk.get_id()});
}

TEST_F(ScrubberTest, DigestsEveryPage) {
  start_cluster(2);
  for (int index = 0; index < 12; ++index)
    ASSERT_TRUE(scenario_->put(fmt::format("north/a{}", index), std::string(100'000, 'x')));
  invert_last_bit(get_member_disk(3));
  ASSERT_TRUE(wait_for_scrub());
  EXPECT_EQ(get_mismatched_disks(), std::vector{get_member_disk(3).get_id()});
}

TEST_F(ScrubberTest, StatusShowsLastScrubOfEveryVolume) {
  start_cluster(2);
  const v1::GetStatusResponse status = *scenario_->get_status();
  EXPECT_EQ(status.summary().scrubbed_count(), status.volumes_size());
  const auto oldest = std::ranges::min(status.volumes(), {}, &v1::VolumeStatus::last_scrub_seconds);
  EXPECT_GT(oldest.last_scrub_seconds(), 0);
  EXPECT_EQ(status.summary().oldest_scrub_seconds(), oldest.last_scrub_seconds());
}

}  // namespace
}  // namespace twinstore::sim
