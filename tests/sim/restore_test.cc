// Restores, as nodes with outdated maps see them.
#include "common/outcome_merger.h"
#include "node/node.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class RestoreTest : public ScenarioTest {
 protected:
  // Returns once the owner of kKey knows the restore.
  void begin_restore(const std::string& id) {
    v1::BeginRestoreRequest begin;
    begin.mutable_restore()->set_id(id);
    begin.mutable_restore()->set_prefix(kKey);
    begin.mutable_restore()->set_source_cluster_id(get_cluster().get_map().get_settings().cluster_id());
    Client& admin = get_cluster().add_client(kNorth, {get_owner()});
    ASSERT_TRUE(
        get_scenario().wait_for_call<v1::ChangeResponse>([&](const Completion<v1::ChangeResponse>& done) {
          admin.call_admin("BeginRestore", begin, {}, done);
        }));
    ASSERT_TRUE(wait_until([&] {
      const auto& restores = get_cluster().get_node(get_owner()).get_map().get_settings().restores();
      return std::ranges::count(restores, id, &v1::Restore::id) == 1;
    }));
  }
};

TEST_F(RestoreTest, NodeThatMissedARestoreDoesNotConfirmAResend) {
  start_cluster(1);
  const NodeId stale_node = get_south_member();
  const v1::CommitRequest request = make_put("payment", kKey, "paid");
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(request, stale_node))));

  const FaultId fault = hold_messages(Message::kMapUpdate, {stale_node});
  ASSERT_NO_FATAL_FAILURE(begin_restore("restore"));

  const PendingCommit resend = start_commit(request, stale_node);
  run_for(200ms);
  get_network().remove_fault(fault);
  const Result<v1::CommitResponse> result = wait_for_commit(resend);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(RestoreTest, BatchInTransitDoesNotCommitAfterALaterRestoreHasBegun) {
  start_cluster(1);
  ASSERT_TRUE(put_text("restored"));
  ASSERT_NO_FATAL_FAILURE(begin_restore("first"));
  const FaultId fault = hold_messages(Message::kLock, {get_owner()});
  const PendingCommit batch = start_commit(make_put(make_restore_id_prefix("first") + "1", kKey, "replaced"),
                                           get_south_member(), 10s);
  run_for(50ms);
  ASSERT_NO_FATAL_FAILURE(begin_restore("second"));
  ASSERT_FALSE(batch->has_value());
  get_network().remove_fault(fault);
  const Result<v1::CommitResponse> result = wait_for_commit(batch);
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().message.starts_with("a later restore")) << result.error().message;
  EXPECT_EQ(read_value().text(), "restored");
  EXPECT_TRUE(is_committed(wait_for_commit(
      start_commit(make_put(make_restore_id_prefix("second") + "1", kKey, "second"), get_south_member()))));
}

// The map lists neither a summarized restore nor one that a rollback has discarded.
TEST_F(RestoreTest, RestoreThatTheMapHasDroppedCannotContinue) {
  start_cluster(1);
  ASSERT_TRUE(put_text("restored"));
  const std::string id = generate_restore_id();
  const auto commit_batch = [&](const std::string& restore_id) {
    return wait_for_commit(start_commit(make_put(make_restore_id_prefix(restore_id) + "1", kKey, restore_id),
                                        get_south_member()));
  };
  EXPECT_FALSE(commit_batch(id));
  EXPECT_EQ(read_value().text(), "restored");
  // An application may use an id of the same form.
  EXPECT_TRUE(is_committed(commit_batch(std::string(id.size(), 'a'))));

  v1::BeginRestoreRequest continuation;
  continuation.mutable_restore()->set_id(id);
  continuation.mutable_restore()->set_prefix("south/restored/");
  continuation.mutable_restore()->set_source_cluster_id("other");
  Client& admin = get_cluster().add_client(kNorth, {get_owner()});
  const auto change =
      get_scenario().wait_for_call<v1::ChangeResponse>([&](const Completion<v1::ChangeResponse>& done) {
        admin.call_admin("BeginRestore", continuation, {}, done);
      });
  ASSERT_FALSE(change);
  EXPECT_EQ(change.error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(RestoreTest, OutcomeInTransitIsNotStoredAfterAnotherBackup) {
  start_cluster(1);
  Client& admin = get_cluster().add_client(kSouth, {get_south_member()});
  std::optional<Result<v1::PutOutcomesResponse>> result;
  const auto send_outcome = [&] {
    wire::StoredOutcome outcome;
    outcome.mutable_response()->set_outcome(v1::OUTCOME_COMMITTED);
    v1::PutOutcomesRequest request;
    request.set_keyspace("north");
    request.set_stored_backups_hash(
        hash_stored_backups(RestoreHistory(get_cluster().get_map().get_settings()), "north"));
    request.add_outcomes()->set_transaction_id("payment");
    request.mutable_outcomes(0)->set_value(outcome.SerializeAsString());
    result.reset();
    admin.put_outcomes(request, {.timeout = 10s},
                       [&](Result<v1::PutOutcomesResponse> reply) { result = std::move(reply); });
  };
  const auto wait_for_error_code = [&]() -> std::optional<ErrorCode> {
    if (!wait_until([&] { return result.has_value(); }) || !result) return ErrorCode::kDeadlineExceeded;
    return *result ? std::nullopt : std::optional(result->error().code);
  };
  const FaultId fault = hold_messages(Message::kLock, {get_owner()});
  const auto lock_count = count_messages(&Message::has_lock);
  send_outcome();
  ASSERT_TRUE(wait_until([&] { return *lock_count > 0; }));
  ASSERT_NO_FATAL_FAILURE(begin_restore("other"));
  get_network().remove_fault(fault);
  EXPECT_EQ(wait_for_error_code(), ErrorCode::kAborted);
  send_outcome();
  EXPECT_EQ(wait_for_error_code(), std::nullopt);
}

}  // namespace
}  // namespace twinstore::sim
