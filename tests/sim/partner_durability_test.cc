// Commits with a partner, through the loss of a site, a salvage and a last copy.
#include "tests/sim/commit_log_durability_test.h"

namespace twinstore::sim {
namespace {

constexpr const char* kSouthKey = "south/sum";

auto make_plan_selector(VolumeId partner_log) {
  return [partner_log](const Message& message) { return message.forwarded_commit().log() == partner_log; };
}

// The parameter is the site of the entry node, `coordinator`.
class PartnerDurability : public CommitLogDurability, public testing::WithParamInterface<SiteId> {
 protected:
  static constexpr const char* kNorthKey = "north/sum";

  [[nodiscard]] CommitLimits get_commit_limits() const override { return {}; }

  void SetUp() override {
    CommitLogDurability::SetUp();
    entry_site_ = get_cluster().list_nodes(GetParam());
    partner_site_ = get_cluster().list_nodes(GetParam() == kNorth ? kSouth : kNorth);
    coordinator = find_coordinator(1, GetParam());
    // The nodes of the two sites are paired in order.
    partner_ = partner_site_.at(coordinator - entry_site_.front());
    run_for(1s);
    plan_count_ = count_messages(make_plan_selector(get_commit_log(partner_)));
  }

  void TearDown() override {
    EXPECT_GT(*plan_count_, 0) << "the commit had no partner";
    CommitLogDurability::TearDown();
  }

  // Returns after the partner has appended the record. The disks of `hung_nodes` hang from that moment on,
  // and they or an earlier fault must keep it from committing.
  PendingCommit start_blocked_commit(const std::vector<NodeId>& hung_nodes = {}) {
    const auto append_count = count_messages([log = get_commit_log(partner_)](const Message& message) {
      return message.append().volume() == log && !message.append().entries().empty();
    });
    PendingCommit pending = start_commit(request_, coordinator, 10s);
    EXPECT_TRUE(wait_until([&] { return *append_count > 0; }));
    for (const DiskId disk : hung_nodes) get_cluster().get_disk(disk).hang();
    run_for(20ms);
    EXPECT_FALSE(pending->has_value());
    return pending;
  }

  void expect_single_increments() {
    for (const char* key : {kNorthKey, kSouthKey}) EXPECT_EQ(read_value(key).integer(), 5) << key;
  }

  v1::CommitRequest request_ = make_increments("transfer", {kNorthKey, kSouthKey});
  std::vector<NodeId> entry_site_;
  std::vector<NodeId> partner_site_;
  NodeId partner_ = 0;
  std::shared_ptr<const int> plan_count_;
};

// The entry node keeps running, and replies.
TEST_P(PartnerDurability, D1ReplySaysTwoDiskGroupsIfTheLogLostTheEntrySiteAfterTheVotes) {
  drop_messages(Message::kAppend, entry_site_);
  const PendingCommit pending = start_blocked_commit();
  for (const DiskId disk : entry_site_) get_cluster().get_disk(disk).fail();
  EXPECT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
  expect_single_increments();
}

TEST_P(PartnerDurability, D1ResendSaysTwoDiskGroupsIfTheEntrySiteLostPowerAfterTheVotes) {
  drop_messages(Message::kAppend, entry_site_);
  start_blocked_commit();
  cut_power(entry_site_);
  EXPECT_EQ(get_scenario().commit(request_, kRecoveryTimeout).value().durability(),
            v1::DURABILITY_TWO_DISK_GROUPS);
  expect_single_increments();
}

// Only the entry site syncs the record, whose label says two sites.
TEST_P(PartnerDurability, D1ReplySaysTwoDiskGroupsIfTheLogLostThePartnersSiteAfterTheVotes) {
  const PendingCommit pending = start_blocked_commit(partner_site_);
  cut_power(partner_site_);
  EXPECT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
  expect_single_increments();
}

TEST_P(PartnerDurability, L10TwoSiteRecordSurvivesTheLossOfTheOnlySiteThatAppliedIt) {
  // Only North's volume is written, so no other makes the log retain the record.
  request_ = make_increments("both", {kNorthKey});
  add_put(request_, kKey, "both");
  add_condition(request_, kSouthKey, 0);
  commit_and_lose_south(request_);
  start_south_with_a_gap();
  ASSERT_TRUE(commit_at(coordinator, make_insert("later", "north/y")));
  destroy_north_and_accept_the_loss();
  EXPECT_EQ(read_value().text(), "both");
  EXPECT_EQ(read_value(kNorthKey).integer(), 5);
  EXPECT_EQ(read_value("north/y").text(), "later");
}

TEST_P(PartnerDurability, C6ResendWaitsForAnAppendedAttempt) {
  const FaultId commits = hold_commits(partner_);
  EXPECT_FALSE(wait_for_commit(start_commit(request_, coordinator, 200ms)));
  const PendingCommit resend = start_commit(request_, get_owner());
  run_for(1s);
  EXPECT_FALSE(resend->has_value());
  get_network().remove_fault(commits);
  EXPECT_TRUE(is_committed(wait_for_commit(resend)));
  expect_single_increments();
}

INSTANTIATE_TEST_SUITE_P(EntrySites, PartnerDurability, testing::Values(kNorth, kSouth));

// Each of the four disks holds every volume and commit log. The parameter says whether the last disk's node
// restarts when that disk fails. Otherwise it answers the recovery from memory (L18).
class PartnerLastCopy : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override { start_cluster({.nodes_per_site = 2, .groups_per_site = 2, .copies_per_site = 2}); }

  Result<v1::ScanResponse> open_partitions() {
    v1::ScanRequest request;
    request.set_partition_count(2);
    return get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) {
      get_cluster().add_client(kNorth).scan(request, {.priority = WorkClass::kBatch}, done);
    });
  }
};

TEST_P(PartnerLastCopy, L17ReturningDisksDiscardARecordThatTheLastCopyLacked) {
  const Timestamp old_version = get_scenario().put(kKey, "old").value().version();
  run_for(2s);
  const DiskId survivor = get_south_member();
  // The survivor gets this log's appends from the other node of its site, and relays none.
  const NodeId partner = 7 - survivor;
  const NodeId entry = partner - 2;
  const VolumeId log = get_commit_log(partner);
  const auto plan_count = count_messages(make_plan_selector(log));
  const FaultId fault = hold_selected_messages([log, survivor](const Message& message) {
    return message.append().volume() == log && message.append().disk() == survivor;
  });
  v1::CommitRequest request = make_increments("unacknowledged", {kSouthKey});
  add_put(request, kKey, "new");
  const PendingCommit unacknowledged = start_commit(request, entry);
  run_for(100ms);
  ASSERT_GT(*plan_count, 0);
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("later", "south/a", "x"), survivor))));
  run_for(1500ms);
  for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).fail();
  ASSERT_TRUE(wait_until([&] { return get_volume().config().members_size() == 1; }));
  ASSERT_EQ(get_owner(), survivor);
  run_for(3s);
  ASSERT_FALSE(wait_for_commit(unacknowledged));
  const Timestamp snapshot_version = open_partitions().value().snapshot_version();

  get_cluster().get_disk(survivor).fail();
  if (GetParam()) restart({survivor});
  run_for(2s);
  get_network().remove_fault(fault);
  for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).heal();
  EXPECT_EQ(read_value().text(), "old");
  EXPECT_EQ(get_scenario().get(kKey).value().version(), old_version);
  EXPECT_EQ(read_value("south/a").text(), "x");
  EXPECT_GT(wait_for_commit(start_commit(request, entry)).value().version(), snapshot_version);
  EXPECT_EQ(read_value(kSouthKey).integer(), 5);
}

INSTANTIATE_TEST_SUITE_P(Restarts, PartnerLastCopy, testing::Bool());

}  // namespace
}  // namespace twinstore::sim
