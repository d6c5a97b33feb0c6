// Restores, as nodes with outdated maps see them.
#include "node/node.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using RestoreTest = ScenarioTest;

TEST_F(RestoreTest, NodeThatMissedARestoreDoesNotConfirmAResend) {
  start_cluster(1);
  const NodeId stale_node = get_south_member();
  const v1::CommitRequest request = make_put("payment", kKey, "paid");
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(request, stale_node))));

  const FaultId fault = hold_messages(Message::kMapUpdate, {stale_node});
  v1::BeginRestoreRequest begin;
  begin.mutable_restore()->set_id("restore");
  begin.mutable_restore()->set_prefix(kKey);
  begin.mutable_restore()->set_source_cluster_id(get_cluster().get_map().get_settings().cluster_id());
  Client& admin = get_cluster().add_client(kNorth, {get_owner()});
  ASSERT_TRUE(
      get_scenario().wait_for_call<v1::ChangeResponse>([&](const Completion<v1::ChangeResponse>& done) {
        admin.call_admin("BeginRestore", begin, {}, done);
      }));
  ASSERT_TRUE(wait_until(
      [&] { return !get_cluster().get_node(get_owner()).get_map().get_settings().restores().empty(); }));

  const PendingCommit resend = start_commit(request, stale_node);
  run_for(200ms);
  get_network().remove_fault(fault);
  const Result<v1::CommitResponse> result = wait_for_commit(resend);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
}

}  // namespace
}  // namespace twinstore::sim
