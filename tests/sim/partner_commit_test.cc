// Commits that a node of the other site coordinates: the rules P1 to P4 in
// journal/decisions/protocol-rules.md.
#include "tests/sim/commit_log_test.h"
#include "transaction/partner/commit_observer.h"

namespace twinstore::sim {
namespace {

constexpr Duration kLinkRoundTrip = 40ms;
constexpr const char* kSouthKey = "south/x";

class PartnerCommit : public CommitLogTest {
 protected:
  void SetUp() override {
    start_cluster(
        {.copies_per_site = 1, .scrub_interval = 24h, .network = {.link_latency = kLinkRoundTrip / 2}});
    entry_ = find_coordinator();
    // Nodes 1 to 3 are paired with 4 to 6.
    partner_ = entry_ + 3;
    log_ = get_commit_log(partner_);
    run_for(1s);
  }

  // Only North stores its outcome.
  static v1::CommitRequest make_transfer(const std::string& id, const std::string& north_key = kKey,
                                         const std::string& south_key = kSouthKey) {
    v1::CommitRequest request = make_increments(id, {north_key, south_key});
    request.set_outcome_key(north_key);
    return request;
  }

  Time get_time() { return get_scenario().get_world().now(); }

  NodeId entry_ = 0;
  NodeId partner_ = 0;
  VolumeId log_ = 0;
};

TEST_F(PartnerCommit, CommitAndItsLocksTakeOneLinkRoundTrip) {
  const Time start = get_time();
  const auto response = wait_for_commit(start_commit(make_transfer("transfer"), entry_));
  ASSERT_TRUE(is_committed(response));
  EXPECT_EQ(response->durability(), v1::DURABILITY_TWO_SITES);
  EXPECT_EQ(get_scenario().get(kKey, 1s, &get_scenario().add_client({entry_}))->value().integer(), 5);
  EXPECT_LT(get_time() - start, kLinkRoundTrip * 3 / 2);
  EXPECT_EQ(read_value(kSouthKey).integer(), 5);
}

TEST_F(PartnerCommit, TransactionInsideOneSiteHasNoPartner) {
  const auto forward_count = count_messages(&Message::has_forwarded_commit);
  EXPECT_TRUE(commit_at(entry_, make_insert("local")));
  EXPECT_EQ(*forward_count, 0);
}

TEST_F(PartnerCommit, VoteThatOvertakesItsPlanCounts) {
  const FaultId plans = hold_messages(Message::kForwardedCommit);
  const PendingCommit pending = start_commit(make_transfer("transfer"), entry_);
  run_for(2 * kLinkRoundTrip);
  get_network().remove_fault(plans);
  const Time start = get_time();
  EXPECT_TRUE(is_committed(wait_for_commit(pending)));
  EXPECT_LT(get_time() - start, 2 * kLinkRoundTrip);
}

TEST_F(PartnerCommit, PartnerAnswersIfTheObserverMissesAnAcknowledgement) {
  drop_selected_messages([](const Message& message) { return message.append_ack().is_for_observer(); });
  EXPECT_TRUE(commit_at(entry_, make_transfer("transfer")));
  EXPECT_EQ(read_value().integer(), 5);
}

TEST_F(PartnerCommit, LocksEndIfTheEntryNodeFailsBeforeItsPlanLeaves) {
  drop_messages(Message::kForwardedCommit);
  start_commit(make_transfer("lost"), entry_);
  run_for(kLinkRoundTrip);
  cut_power({entry_});
  EXPECT_TRUE(commit_at(get_owner(), make_insert("next")));
}

TEST_F(PartnerCommit, P1OnlyTheNamedTenureAdoptsAnAttempt) {
  const Epoch tenure = get_volume(log_).config().owner_since_epoch();
  const FaultId hold = hold_selected_messages([tenure, log = log_](const Message& message) {
    return message.vote().log() == log ||
           (message.forwarded_commit().log() == log && message.forwarded_commit().log_tenure() == tenure);
  });
  const PendingCommit pending = start_commit(make_transfer("transfer"), entry_, 2min);
  run_for(kLinkRoundTrip);
  // The log's next owner aborts the attempt, and the entry node commits through another log.
  ASSERT_TRUE(fail_owner(log_));
  ASSERT_TRUE(is_committed(wait_for_commit(pending)));
  get_cluster().get_disk(partner_).heal();
  ASSERT_TRUE(wait_until([&] { return get_owner(log_) == partner_; }));
  run_for(1s);
  get_network().remove_fault(hold);
  run_for(2s);
  EXPECT_EQ(read_value(kSouthKey).integer(), 5);
}

TEST_F(PartnerCommit, P2AbortedAttemptIsNotAdopted) {
  const FaultId plans = hold_messages(Message::kForwardedCommit);
  v1::CommitRequest request = make_transfer("late");
  add_condition(request, kKey, 0);
  const PendingCommit pending = start_commit(request, entry_);
  run_for(kLinkRoundTrip);
  // The holder asks the partner, which aborts the attempt while it still has the vote.
  ASSERT_TRUE(commit_at(get_owner(), make_increments("first", {kKey})));
  get_network().remove_fault(plans);
  EXPECT_EQ(wait_for_commit(pending).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(get_scenario().get(kSouthKey)->version(), 0);
}

TEST_F(PartnerCommit, P3ObserverWaitsForEveryMember) {
  const auto members = get_volume(log_).config().members();
  for (const wire::Member& member : members) {
    const FaultId acks = hold_selected_messages([log = log_, disk = member.disk()](const Message& message) {
      return message.append_ack().volume() == log && message.append_ack().disk() == disk;
    });
    const PendingCommit pending =
        start_commit(make_transfer(fmt::format("without-{}", member.disk())), entry_);
    run_for(kLinkRoundTrip * 3 / 2);
    // A message to the node itself passes no fault.
    EXPECT_EQ(pending->has_value(), member.disk() == entry_) << member.disk();
    get_network().remove_fault(acks);
    EXPECT_TRUE(is_committed(wait_for_commit(pending)));
    run_for(1s);
  }
}

TEST(CommitObserverTest, P3OnlyTheEntrysEpochAndIncarnationsCount) {
  wire::PendingResult result;
  result.set_epoch(3);
  result.set_index(10);
  for (const DiskId disk : {1, 2}) {
    result.add_members()->set_disk(disk);
    result.mutable_members()->rbegin()->set_incarnation(7);
  }
  CommitObserver observer;
  const auto is_committed_after = [&](DiskId disk, Epoch epoch, Incarnation incarnation, LogIndex index) {
    wire::AppendAck ack;
    ack.set_disk(disk);
    ack.set_epoch(epoch);
    ack.set_incarnation(incarnation);
    ack.set_synced_index(index);
    observer.add_ack(ack);
    return observer.is_committed(result);
  };
  EXPECT_FALSE(is_committed_after(1, 3, 7, 10));
  EXPECT_FALSE(is_committed_after(2, 4, 7, 10));
  EXPECT_FALSE(is_committed_after(2, 3, 8, 10));
  EXPECT_FALSE(is_committed_after(2, 3, 7, 9));
  EXPECT_TRUE(is_committed_after(2, 3, 7, 11));
}

TEST_F(PartnerCommit, P4FloorCountsARecordThatThePartnerHasNotCommitted) {
  const FaultId acks = get_network().add_fault(
      {.sources = get_cluster().list_peers(),
       .targets = {partner_},
       .is_symmetric = false,
       .selector = [log = log_](const Message& message) { return message.append_ack().volume() == log; },
       .is_buffering = true});
  const FaultId results = drop_messages(Message::kPendingResult);
  const PendingCommit first = start_commit(make_transfer("first"), entry_, 20s);
  run_for(kLinkRoundTrip);
  get_network().remove_fault(results);
  ASSERT_TRUE(commit_at(entry_, make_transfer("second", "north/y", "south/y")));
  run_for(60ms + 2 * kLinkRoundTrip);
  // The volume's log now has the second commit with its floor, and the first one's lock is lost.
  const FaultId decisions = drop_messages(Message::kDecision);
  get_network().remove_fault(acks);
  ASSERT_TRUE(is_committed(wait_for_commit(first)));
  ASSERT_TRUE(fail_owner(1));
  get_network().remove_fault(decisions);
  EXPECT_EQ(read_value().integer(), 5);
}

enum class Fault : uint8_t {
  kVolumeOwnerDisks,
  kLogDisks,
  kExcludedLog,
  kPartnerPower,
  kNorthPower,
  kSouthPower,
  kLinkCut,
  kRestartOfAllNodes
};

// The entry node has replied and decided its site's volumes, but the partner has not committed the record.
class ObservedCommit : public CommitLogTest, public testing::WithParamInterface<Fault> {
 protected:
  static constexpr NodeId kEntryNode = 1;
  static constexpr NodeId kPartner = 5;

  void SetUp() override {
    start_cluster({.nodes_per_site = 4,
                   .disks_per_node = 3,
                   .groups_per_site = 4,
                   .keyspaces = {{"north", kNorth, 2}, {"south", kSouth, 2}},
                   .scrub_interval = 24h});
    run_for(1s);
    log_ = get_commit_log(kPartner);
  }

  void fail_volume_owners() {
    for (const auto& [id, volume] : get_cluster().get_map().get_volumes())
      get_cluster().get_disk(volume.config().owner()).fail();
  }

  void inject_fault(Fault fault) {
    switch (fault) {
      case Fault::kVolumeOwnerDisks:
        return fail_volume_owners();
      case Fault::kLogDisks:
        for (const wire::Member& member : get_volume(log_).config().members())
          get_cluster().get_disk(member.disk()).fail();
        return;
      case Fault::kExcludedLog:
        drop_selected_messages(
            [log = log_](const Message& message) { return message.append().volume() == log; });
        restart({kPartner});
        run_for(4s);
        return fail_volume_owners();
      case Fault::kPartnerPower:
        return cut_power({kPartner});
      case Fault::kNorthPower:
        return cut_power(get_cluster().list_peers(kNorth));
      case Fault::kSouthPower:
        return cut_power(get_cluster().list_peers(kSouth));
      case Fault::kLinkCut:
        return void(cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth)));
      case Fault::kRestartOfAllNodes:
        return restart(get_cluster().list_nodes());
    }
  }

  VolumeId log_ = 0;
};

TEST_P(ObservedCommit, IsAppliedOnceAfterTheFault) {
  const FaultId acks =
      drop_selected_messages([log = log_, epoch = get_volume(log_).config().epoch()](const Message& message) {
        const wire::AppendAck& ack = message.append_ack();
        return ack.volume() == log && ack.epoch() == epoch && !ack.is_for_observer();
      });
  const std::vector<std::string> counter_keys = {"north/a", "north/b", "south/a", "south/b"};
  const std::string photo(100'000, 'p');
  v1::CommitRequest request = make_increments("observed", counter_keys);
  for (const char* key : {"north/photo", "south/photo"}) add_put(request, key, photo);
  const auto result_count = count_messages(&Message::has_commit_result);
  ASSERT_EQ(wait_for_commit(start_commit(request, kEntryNode)).value().durability(),
            v1::DURABILITY_TWO_SITES);
  ASSERT_EQ(*result_count, 0);
  wait_for_volume_logs();
  inject_fault(GetParam());
  run_for(2s);
  // A read may wait for the log, but must not miss the commit.
  for (const std::string& key : counter_keys) {
    const Result<v1::Record> record = get_scenario().get(key, 500ms);
    EXPECT_TRUE(!record || record->value().integer() == 5) << key;
  }
  get_network().remove_fault(acks);
  get_scenario().require_recovery();
  EXPECT_TRUE(is_committed(get_scenario().commit(request)));
  for (const std::string& key : counter_keys) EXPECT_EQ(read_value(key).integer(), 5) << key;
  for (const char* key : {"north/photo", "south/photo"}) EXPECT_TRUE(read_value(key).text() == photo) << key;
}

INSTANTIATE_TEST_SUITE_P(Faults, ObservedCommit,
                         testing::Values(Fault::kVolumeOwnerDisks, Fault::kLogDisks, Fault::kExcludedLog,
                                         Fault::kPartnerPower, Fault::kNorthPower, Fault::kSouthPower,
                                         Fault::kLinkCut, Fault::kRestartOfAllNodes));

}  // namespace
}  // namespace twinstore::sim
