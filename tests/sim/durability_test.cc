// The durability in replies that do not directly follow the commit.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class DurabilityTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster(1); }

  // Sends the same request for the same id, and requires GetTransaction to agree.
  v1::Durability commit_put(const std::string& transaction_id) {
    const v1::CommitRequest request = make_put(transaction_id, kKey, transaction_id);
    const v1::Durability durability = get_scenario().commit(request, 10s).value().durability();
    const auto stored = get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { get_scenario().add_client().get_transaction(request, {}, std::move(done)); });
    EXPECT_EQ(stored.value().durability(), durability);
    return durability;
  }

  // The replacement stays a syncing member.
  void replace_member(DiskId disk) {
    drop_messages(Message::kFetch);
    cut_power({disk});
    ASSERT_TRUE(wait_until([&] { return !is_member(disk) && is_activated(); }));
  }
};

TEST_F(DurabilityTest, ResendSaysTwoSitesWhileAMemberIsReplaced) {
  ASSERT_EQ(commit_put("first"), v1::DURABILITY_TWO_SITES);
  replace_member(get_south_member());
  EXPECT_EQ(commit_put("first"), v1::DURABILITY_TWO_SITES);
}

TEST_F(DurabilityTest, TransactionThatANewOwnerResolvesSaysTwoSites) {
  const FaultId drop = drop_messages(Message::kVote);
  const PendingCommit pending =
      start_commit(make_increments("first", {kKey, "south/x"}), get_south_member(), 10s);
  run_for(50ms);
  replace_member(get_owner());
  get_network().remove_fault(drop);
  EXPECT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_SITES);
}

TEST_F(DurabilityTest, QueryThatWaitsForAnOverwriteInOneSiteSaysTwoDiskGroups) {
  cut_power(get_cluster().list_peers(kSouth));
  ASSERT_EQ(commit_put("first"), v1::DURABILITY_TWO_DISK_GROUPS);
  const FaultId hold = hold_messages(Message::kAppendAck);
  start_commit(make_put("second", kKey, "second"), get_owner());
  run_for(20ms);
  // It locks behind the second.
  const v1::CommitRequest request = make_put("third", kKey, "third");
  const PendingCommit pending = start_commit(request, get_owner());
  run_for(20ms);
  std::optional<Result<v1::CommitResponse>> stored;
  get_scenario().add_client().get_transaction(request, {}, [&](auto result) { stored = std::move(result); });
  run_for(100ms);
  ASSERT_FALSE(stored);
  get_network().remove_fault(hold);
  ASSERT_TRUE(wait_until([&] { return stored.has_value(); }));
  EXPECT_EQ(stored->value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
  EXPECT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_DISK_GROUPS);
}

TEST_F(DurabilityTest, ResendsTellWritesOfAnOutageFromLaterOnesWhileTheSiteCatchesUp) {
  cut_power(get_cluster().list_peers(kSouth));
  ASSERT_EQ(commit_put("outage"), v1::DURABILITY_TWO_DISK_GROUPS);
  ASSERT_TRUE(wait_until(
      [&] { return std::ranges::all_of(get_volume().config().members(), &wire::Member::is_in_sync); }));
  const FaultId drop = drop_messages(Message::kFetch);
  restart(get_cluster().list_peers(kSouth));
  run_for(5s);
  ASSERT_EQ(commit_put("later"), v1::DURABILITY_TWO_SITES);
  EXPECT_EQ(commit_put("later"), v1::DURABILITY_TWO_SITES);
  EXPECT_EQ(commit_put("outage"), v1::DURABILITY_TWO_DISK_GROUPS);
  get_network().remove_fault(drop);
  ASSERT_TRUE(wait_for_full_redundancy());
  // The outcome keeps the durability with which it was acknowledged.
  EXPECT_EQ(commit_put("outage"), v1::DURABILITY_TWO_DISK_GROUPS);
}

}  // namespace
}  // namespace twinstore::sim
