// Where acknowledged records are kept while a site is away, and how commit logs are repaired.
#include "tests/sim/commit_log_durability_test.h"

#include "cluster/restore_history.h"
#include "tests/sim/decision_selector.h"
#include "tests/sim/restore_requests.h"

namespace twinstore::sim {
namespace {

TEST_F(CommitLogDurability, D1ReplySaysTwoDiskGroupsIfTheLogLostASiteAfterTheVotes) {
  const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
  drop_messages(Message::kAppend, south);
  const PendingCommit pending = start_commit(make_insert("first"), coordinator, 10s);
  run_for(20ms);
  cut_power(south);
  EXPECT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
}

// A retained record takes space for the whole outage, and its decision is repeated every second.
TEST_F(CommitLogDurability, L10RecordThatWasAppendedInOneSiteIsNotRetained) {
  cut_power(get_cluster().list_nodes(kSouth));
  run_for(3s);
  ASSERT_EQ(wait_for_commit(start_commit(make_insert("first"), coordinator)).value().durability(),
            v1::DURABILITY_TWO_DISK_GROUPS);
  run_for(3s);
  const auto resend_count = count_messages(&Message::has_decision);
  run_for(3s);
  EXPECT_EQ(*resend_count, 0);
}

// The record says two sites, and commits in one. The log's next owner must not trust that label.
TEST_F(CommitLogDurability, D1SuccessorSaysTwoDiskGroupsForARecordThatNeverCrossedTheLink) {
  const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
  const FaultId decisions = drop_messages(Message::kDecision);
  drop_messages(Message::kAppend, south);
  const v1::CommitRequest request = make_insert("first");
  const PendingCommit pending = start_commit(request, coordinator, 10s);
  run_for(20ms);
  cut_power(south);
  ASSERT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
  run_for(3s);
  cut_power({coordinator});
  run_for(3s);
  get_network().remove_fault(decisions);
  EXPECT_EQ(get_scenario().commit(request, kRecoveryTimeout).value().durability(),
            v1::DURABILITY_TWO_DISK_GROUPS);
}

TEST_F(CommitLogDurability, D1SuccessorSaysTwoSitesWhileBothSitesWork) {
  const FaultId decisions = drop_messages(Message::kDecision);
  const v1::CommitRequest request = make_insert("first");
  ASSERT_TRUE(commit_at(coordinator, request));
  cut_power({coordinator});
  run_for(3s);
  get_network().remove_fault(decisions);
  EXPECT_EQ(get_scenario().commit(request, kRecoveryTimeout).value().durability(), v1::DURABILITY_TWO_SITES);
}

// South cannot tell this record from one that North never synced, so the resend understates. The first reply
// still holds: the invariants fail if the record is released to a volume that is in one site.
TEST_F(CommitLogDurability, D2SuccessorRetainsARecordThatItReportsAsInOneSite) {
  const FaultId decisions = drop_messages(Message::kDecision);
  const v1::CommitRequest request = make_insert("first");
  ASSERT_EQ(wait_for_commit(start_commit(request, coordinator)).value().durability(),
            v1::DURABILITY_TWO_SITES);
  cut_power(get_cluster().list_nodes(kNorth));
  get_network().remove_fault(decisions);
  get_scenario().require_progress(kFailoverTimeout);
  EXPECT_EQ(get_scenario().commit(request).value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
  run_for(3s);
  const auto resend_count = count_messages(&Message::has_decision);
  run_for(3s);
  EXPECT_GT(*resend_count, 0);
}

class DurabilityAfterBlackout : public CommitLogDurability, public testing::WithParamInterface<SiteId> {
 protected:
  // A restarted site needs two copies of a volume to recover it alone.
  void SetUp() override {
    start_cluster({.copies_per_site = 2});
    coordinator = find_coordinator();
  }

  // Only the site in the parameter starts again.
  v1::Durability resend_after_blackout(const v1::CommitRequest& request, FaultId fault) {
    cut_power(get_cluster().list_nodes());
    get_network().remove_fault(fault);
    run_for(5s);
    restart(get_cluster().list_nodes(GetParam()));
    return get_scenario().commit(request, kRecoveryTimeout).value().durability();
  }
};

TEST_P(DurabilityAfterBlackout, D2TwoSiteRecordIsRetainedIfOnlyOneSiteRestarts) {
  const FaultId decisions = drop_messages(Message::kDecision);
  const v1::CommitRequest request = make_insert("first");
  ASSERT_EQ(wait_for_commit(start_commit(request, coordinator)).value().durability(),
            v1::DURABILITY_TWO_SITES);
  EXPECT_EQ(resend_after_blackout(request, decisions), v1::DURABILITY_TWO_DISK_GROUPS);
  run_for(3s);
  const auto resend_count = count_messages(&Message::has_decision);
  run_for(3s);
  EXPECT_GT(*resend_count, 0);
}

TEST_P(DurabilityAfterBlackout, D1LastRecordThatTheOtherSiteLacksSaysTwoDiskGroups) {
  const FaultId appends = drop_messages(Message::kAppend, get_cluster().list_nodes(1 - GetParam()));
  start_commit(make_insert("first"), get_cluster().list_nodes(GetParam()).front());
  run_for(100ms);
  EXPECT_EQ(resend_after_blackout(make_insert("first"), appends), v1::DURABILITY_TWO_DISK_GROUPS);
}

INSTANTIATE_TEST_SUITE_P(Sites, DurabilityAfterBlackout, testing::Values(kNorth, kSouth));

// The parameter says whether the record is in flight when South fails, and so is labelled for two sites.
class DurabilityAfterCatchUp : public CommitLogDurability, public testing::WithParamInterface<bool> {};

// The invariants compare the stronger reply with the disks.
TEST_P(DurabilityAfterCatchUp, D1ResendSaysNoMoreThanTheLabel) {
  const FaultId decisions = drop_messages(Message::kDecision);
  const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
  const v1::CommitRequest request = make_insert("first");
  cut_power(south);
  if (!GetParam()) run_for(3s);
  ASSERT_EQ(wait_for_commit(start_commit(request, coordinator)).value().durability(),
            v1::DURABILITY_TWO_DISK_GROUPS);
  restart(south);
  run_for(20s);
  ASSERT_FALSE(get_volume(get_commit_log(coordinator)).config().has_single_site_writes());
  cut_power({coordinator});
  get_network().remove_fault(decisions);
  EXPECT_EQ(get_scenario().commit(request, kRecoveryTimeout).value().durability(),
            GetParam() ? v1::DURABILITY_TWO_SITES : v1::DURABILITY_TWO_DISK_GROUPS);
}

INSTANTIATE_TEST_SUITE_P(Labels, DurabilityAfterCatchUp, testing::Bool());

TEST_F(CommitLogDurability, D1InheritedRecordThatTheCoordinatorsSiteNeverSyncedSaysTwoDiskGroups) {
  const v1::CommitRequest request = make_put("first", "south/x", "first");
  for (const DiskId disk : get_cluster().list_nodes(kNorth)) get_cluster().get_disk(disk).hang();
  start_commit(request, coordinator, 200ms);
  run_for(100ms);
  cut_power(get_cluster().list_nodes(kNorth));
  get_scenario().require_progress(kFailoverTimeout);
  ASSERT_EQ(read_value("south/x").text(), "first");
  EXPECT_EQ(get_scenario().commit(request).value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
}

// The volume's entry for the record is in South's gap. Later entries tell that it was applied.
TEST_F(CommitLogDurability, L10TwoSiteRecordSurvivesTheLossOfTheOnlySiteThatAppliedIt) {
  v1::CommitRequest request = make_increments("both", {"north/sum"});
  add_put(request, kKey, "both");
  commit_and_lose_south(request);
  start_south_with_a_gap();
  ASSERT_TRUE(commit_at(coordinator, make_insert("later", "north/y")));
  destroy_north_and_accept_the_loss();
  EXPECT_EQ(read_value().text(), "both");
  EXPECT_EQ(read_value("north/sum").integer(), 5);
  EXPECT_EQ(read_value("north/y").text(), "later");
}

class StagedValueSalvage : public CommitLogDurability {
 protected:
  [[nodiscard]] CommitLimits get_commit_limits() const override { return {}; }
};

TEST_F(StagedValueSalvage, V4TwoSiteRecordFindsItsStagedValueAtTheGap) {
  const std::string photo(100'000, 'a');
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_EQ(wait_for_commit(start_commit(make_put("photo", kKey, photo), coordinator)).value().durability(),
            v1::DURABILITY_TWO_SITES);
  cut_power(get_cluster().list_nodes(kSouth));
  get_network().remove_fault(decisions);
  run_for(10s);
  start_south_with_a_gap();
  ASSERT_TRUE(commit_at(coordinator, make_insert("later", "north/y")));
  destroy_north_and_accept_the_loss();
  EXPECT_TRUE(read_value().text() == photo);
  EXPECT_EQ(read_value("north/y").text(), "later");
}

TEST_F(StagedValueSalvage, V4LostPeriodCoversARecordWhoseStagedValueLiesInTheGap) {
  cut_power(get_cluster().list_nodes(kSouth));
  ASSERT_TRUE(put_text("gap"));
  run_for(3s);
  drop_selected_messages(make_decision_selector("photo"));
  // The owner votes in one site, and the record waits for this lock until both sites have later entries.
  const FaultId locks = hold_selected_messages([](const Message& message) {
    return (message.lock().transaction_id() == "photo" && message.lock().volume() == 2) ||
           message.lock_probe().volume() == 2;
  });
  v1::CommitRequest request = make_put("photo", "north/photo", std::string(100'000, 'a'));
  add_put(request, "north/small", "small");
  add_put(request, "south/small", "small");
  coordinator = 1;
  while (coordinator == get_owner(1) || coordinator == get_owner(2)) ++coordinator;
  const PendingCommit pending = start_commit(request, coordinator, 60s);
  run_for(1s);
  drop_selected_messages(
      [](const Message& message) { return message.has_fetch() && !is_commit_log(message.fetch().volume()); });
  restart(get_cluster().list_nodes(kSouth));
  ASSERT_TRUE(wait_until([&] {
    return get_write_durability(get_cluster().get_map(), get_volume().config()) == v1::DURABILITY_TWO_SITES;
  }));
  run_for(5s);
  ASSERT_TRUE(commit_at(coordinator, make_insert("later", "north/y")));
  run_for(1s);
  ASSERT_FALSE(pending->has_value());
  get_network().remove_fault(locks);
  const Timestamp version = wait_for_commit(pending).value().version();
  destroy_north_and_accept_the_loss();
  EXPECT_EQ(read_value("north/small").text(), "small");
  EXPECT_EQ(read_value("north/photo").kind_case(), v1::Value::KIND_NOT_SET);
  ASSERT_TRUE(wait_until([&] { return get_volume().has_lost_period(); }));
  EXPECT_GT(get_volume().lost_period().end_micros(), version);
}

class RestoreBeforeAcceptedLoss : public CommitLogDurability {
 protected:
  // Restores a backup in which the write of `commit` has `state`, and kKey has `text`.
  void restore_key(const v1::CommitRequest& request, const v1::CommitResponse& commit, WriteState state,
                   const std::string& text) {
    const std::string id = "restore-" + text;
    Client& admin = get_cluster().add_client(kNorth);
    const auto call_admin = [&](const std::string& method, const google::protobuf::Message& message) {
      return get_scenario().wait_for_call<v1::ChangeResponse>(
          [&](auto done) { admin.call_admin<v1::ChangeResponse>(method, message, {}, done); });
    };
    const auto put_outcome = [&](WriteState next_state) {
      const auto put = make_put_outcomes(get_cluster().get_map(), id, request, commit, next_state);
      return get_scenario().wait_for_call<v1::PutOutcomesResponse>(
          [&](auto done) { admin.put_outcomes(put, {}, done); });
    };
    ASSERT_TRUE(call_admin("BeginRestore", make_begin_restore(get_cluster().get_map(), id, kKey)));
    run_for(1s);
    ASSERT_TRUE(put_outcome(kUncertain));
    ASSERT_TRUE(commit_at(coordinator, make_put(make_restore_id_prefix(id) + "1", kKey, text)));
    ASSERT_TRUE(put_outcome(state));
    v1::FinishRestoreRequest finish;
    finish.set_id(id);
    ASSERT_TRUE(call_admin("FinishRestore", finish));
    run_for(1s);
  }

  // The history checker cannot follow restores, so these commits are not recorded.
  v1::CommitResponse send_commit(const v1::CommitRequest& request, SiteId site) {
    Client& client = get_cluster().add_client(site);
    return get_scenario()
        .wait_for_call<v1::CommitResponse>([&](auto done) { client.commit(request, {.timeout = 10s}, done); })
        .value();
  }
};

// The map still lists the second restore, whose record and outcome only North had.
TEST_F(RestoreBeforeAcceptedLoss, ResendDoesNotConfirmAWriteThatALostRestoreHadReinstated) {
  const v1::CommitRequest request = make_put("payment", kKey, "paid");
  const v1::CommitResponse commit = send_commit(request, kNorth);
  ASSERT_NO_FATAL_FAILURE(restore_key(request, commit, kReverted, "unpaid"));
  cut_power(get_cluster().list_nodes(kSouth));
  run_for(10s);
  ASSERT_NO_FATAL_FAILURE(restore_key(request, commit, kInEffect, "paid"));
  ASSERT_EQ(send_commit(request, kNorth).version(), commit.version());
  ASSERT_NO_FATAL_FAILURE(destroy_north_and_accept_the_loss());
  ASSERT_EQ(read_value().text(), "unpaid");
  const v1::CommitResponse resend = send_commit(request, kSouth);
  EXPECT_GT(resend.version(), commit.version());
  EXPECT_EQ(read_value().text(), "paid");
  EXPECT_EQ(send_commit(request, kSouth).version(), resend.version());
}

// No later entry comes from the record's log, so the volume does not know that it was applied.
TEST_F(CommitLogDurability, L10TwoSiteRecordInAGapDoesNotOverrideLaterWrites) {
  v1::CommitRequest request = make_increments("both", {"north/sum"});
  for (const char* key : {kKey, "north/deleted", "north/kept"}) add_put(request, key, "both");
  commit_and_lose_south(request);
  drop_selected_messages(
      [log = get_commit_log(coordinator)](const Message& message) { return message.lock().log() == log; });
  start_south_with_a_gap();
  v1::CommitRequest later = make_increments("later", {"north/sum"});
  add_put(later, kKey, "later");
  v1::Mutation& deletion = *later.add_mutations();
  deletion.set_key("north/deleted");
  deletion.mutable_delete_();
  ASSERT_TRUE(commit_at(get_owner(), later));
  destroy_north_and_accept_the_loss();
  EXPECT_EQ(read_value().text(), "later");
  EXPECT_EQ(read_value("north/sum").integer(), 10);
  EXPECT_EQ(read_value("north/deleted").kind_case(), v1::Value::KIND_NOT_SET);
  EXPECT_EQ(read_value("north/kept").text(), "both");
}

TEST_F(CommitLogDurability, L10RecordThatNoEntryHoldsFollowsTheEntriesAfterAGap) {
  commit_and_lose_south(make_increments("both", {"north/sum"}));
  start_south_with_a_gap();
  v1::CommitRequest later = make_increments("later", {"north/sum"});
  add_put(later, kKey, "later");
  ASSERT_TRUE(commit_at(coordinator, later));
  wait_for_volume_logs();
  drop_messages(Message::kDecision);
  v1::CommitRequest last = make_increments("last", {"north/sum"});
  add_put(last, kKey, "last");
  ASSERT_TRUE(commit_at(coordinator, last));
  destroy_north_and_accept_the_loss();
  EXPECT_EQ(read_value().text(), "last");
  EXPECT_EQ(read_value("north/sum").integer(), 15);
}

// South has only its stale copies. They hold the second add in the volume, and the first in a commit log.
TEST_F(CommitLogDurability, L10StaleLogRestoresAnAddThatALaterAddOvertook) {
  const FaultId decisions =
      drop_selected_messages([log = get_commit_log(coordinator)](const Message& message) {
        return message.decision().log() == log;
      });
  ASSERT_TRUE(commit_at(coordinator, make_increments("first", {kKey})));
  ASSERT_TRUE(commit_at(get_owner(), make_increments("second", {kKey})));
  run_for(1s);
  cut_power(get_cluster().list_nodes(kSouth));
  get_network().remove_fault(decisions);
  ASSERT_TRUE(put_text("lost", "north/y"));
  run_for(5s);
  std::vector<VolumeId> volumes;
  for (const auto& [id, volume] : get_cluster().get_map().get_all_volumes()) volumes.push_back(id);
  destroy_north_and_accept_the_loss(volumes);
  EXPECT_EQ(read_value().integer(), 10);
}

TEST_F(CommitLogDurability, L10LargeWritesInOneSiteDoNotDisplaceATwoSiteRecord) {
  commit_and_lose_south(make_insert("both"));
  // The volume's log stalls, so the commit log holds these beside the record.
  const FaultId acknowledgements =
      hold_selected_messages([](const Message& message) { return message.append_ack().volume() == 3; });
  for (const char* key : {"state/a", "state/b"})
    ASSERT_TRUE(commit_at(coordinator, make_put(key, key, std::string(7 << 20, '.'))));
  run_for(3s);
  get_network().remove_fault(acknowledgements);
  run_for(1s);
  start_south_with_a_gap();
  destroy_north_and_accept_the_loss();
  EXPECT_EQ(read_value().text(), "both");
}

TEST_F(CommitLogDurability, L10TwoSiteRecordIsKeptWhateverItsSize) {
  v1::CommitRequest request = make_insert("both");
  for (const char* key : {"north/a", "north/b"}) add_put(request, key, std::string(7 << 20, '.'));
  commit_and_lose_south(request);
  start_south_with_a_gap();
  destroy_north_and_accept_the_loss();
  EXPECT_EQ(read_value().text(), "both");
}

TEST_F(CommitLogDurability, L10RecordIsNotKeptForASingleSiteVolumeThatOnlyCheckedACondition) {
  const VolumeId log = get_commit_log(coordinator);
  drop_messages(Message::kApplied);
  v1::CommitRequest request = make_put("checked", "south/x", "x");
  add_condition(request, kKey, 0);
  const Timestamp version = wait_for_commit(start_commit(request, coordinator)).value().version();
  run_for(200ms);
  // What the owners would report if volume 1 alone were in one site.
  Message message;
  message.mutable_applied()->set_log(log);
  for (const VolumeId volume : {1, 2}) {
    message.mutable_applied()->add_volumes(volume);
    message.mutable_applied()->add_timestamps(version);
    message.mutable_applied()->add_is_in_both_sites(volume == 2);
  }
  get_cluster().get_node(coordinator).handle_message(get_owner(), message);
  const auto resend_count = count_messages(&Message::has_decision);
  run_for(3s);
  EXPECT_EQ(*resend_count, 0);
}

TEST_F(CommitLogDurability, L15LogIsRepairedWhileVolumesWait) {
  drop_selected_messages(
      [](const Message& message) { return message.has_fetch() && !is_commit_log(message.fetch().volume()); });
  const DiskId disk = get_south_member();
  // It may return, so a volume would wait for it.
  cut_power({disk});
  run_for(3s);
  for (const auto& [id, log] : get_cluster().get_map().get_commit_logs()) {
    EXPECT_EQ(find_member(log.config(), disk), nullptr) << id;
    EXPECT_EQ(std::ranges::count_if(log.config().members(), &wire::Member::is_in_sync), 4) << id;
  }
}

// North is the preferred site, and its volumes are current.
TEST_F(CommitLogDurability, L15SiteWithStaleLogsLosesALinkCut) {
  const FaultId fetches = drop_selected_messages(
      [](const Message& message) { return message.has_fetch() && is_commit_log(message.fetch().volume()); });
  // One node at a time, so that the site is never down.
  for (const NodeId node : get_cluster().list_nodes(kNorth)) {
    cut_power({node});
    run_for(3s);
    get_cluster().start(node);
    run_for(15s);
  }
  const ClusterMap& map = get_cluster().get_map();
  for (const auto& [id, volume] : map.get_all_volumes()) {
    const bool is_current = std::ranges::any_of(volume.config().members(), [&](const wire::Member& member) {
      return member.is_in_sync() && map.get_disk_site(member.disk()) == kNorth;
    });
    ASSERT_NE(is_current, is_commit_log(id)) << id;
  }
  ASSERT_FALSE(map.get_settings().has_winner_site());
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  get_network().remove_fault(fetches);
  const wire::ClusterSettings& settings = get_cluster().get_map().get_settings();
  ASSERT_TRUE(wait_until([&] { return settings.has_winner_site(); }));
  EXPECT_EQ(settings.winner_site(), kSouth);
  EXPECT_TRUE(put_text("cut"));
}

}  // namespace
}  // namespace twinstore::sim
