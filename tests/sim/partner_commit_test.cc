// Commits that a node of the other site coordinates: the rules P1 to P4 in docs/guarantees.md.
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

}  // namespace
}  // namespace twinstore::sim
