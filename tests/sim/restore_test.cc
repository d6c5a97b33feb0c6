// Restores, as nodes with outdated maps see them.
#include "cluster/outcome_restorer.h"
#include "node/node.h"
#include "tests/sim/restore_requests.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class RestoreTest : public ScenarioTest {
 protected:
  // An unfinished restore lowers health.
  void TearDown() override {
    const RestoreList restores = get_cluster().get_map().get_settings().restores();
    Client& admin = get_cluster().add_client(kNorth);
    for (const v1::Restore& restore : restores) {
      v1::FinishRestoreRequest finish;
      finish.set_id(restore.id());
      EXPECT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
          [&](auto done) { admin.call_admin<v1::ChangeResponse>("FinishRestore", finish, {}, done); }));
    }
    ScenarioTest::TearDown();
  }

  // Returns once the owner of kKey knows the restore.
  void begin_restore(const std::string& id) {
    const v1::BeginRestoreRequest begin = make_begin_restore(get_cluster().get_map(), id, kKey);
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

  // Makes the write of `commit` to kKey uncertain. `result` gets the reply.
  void send_mark(const std::string& restore_id, const v1::CommitRequest& request,
                 const v1::CommitResponse& commit, NodeId node,
                 std::optional<Result<v1::PutOutcomesResponse>>& result) {
    const v1::PutOutcomesRequest put =
        make_put_outcomes(get_cluster().get_map(), restore_id, request, commit, kUncertain);
    get_cluster()
        .add_client(kNorth, {node})
        .put_outcomes(put, {.timeout = 10s},
                      [&](Result<v1::PutOutcomesResponse> reply) { result = std::move(reply); });
  }
};

TEST_F(RestoreTest, OwnerWithoutLeasesDoesNotRefuseForARestoreThatMayHaveFinished) {
  start_cluster(1);
  ASSERT_NO_FATAL_FAILURE(begin_restore("restore"));
  const auto refusal_count =
      count_messages([](const Message& message) { return !message.vote().restore_error().empty(); });
  const NodeId coordinator = get_owner() % 3 + 1;
  const FaultId updates = hold_messages(Message::kMapUpdate);
  const FaultId heartbeats = hold_messages(Message::kHeartbeat, {get_owner()});
  run_for(1s);
  EXPECT_FALSE(wait_for_commit(start_commit(make_put("unleased", kKey, "x"), coordinator, 1s)));
  EXPECT_EQ(*refusal_count, 0);

  get_network().remove_fault(heartbeats);
  get_network().remove_fault(updates);
  ASSERT_TRUE(wait_for_full_redundancy());
  run_for(5s);
  const auto refused = wait_for_commit(start_commit(make_put("leased", kKey, "x"), get_owner() % 3 + 1));
  EXPECT_EQ(refused.error().code, ErrorCode::kFailedPrecondition);
  EXPECT_GT(*refusal_count, 0);
}

TEST_F(RestoreTest, NodeThatMissedARestoreDoesNotConfirmAResend) {
  start_cluster(1);
  const NodeId stale_node = get_south_member();
  const v1::CommitRequest request = make_put("payment", kKey, "paid");
  const v1::CommitResponse commit = wait_for_commit(start_commit(request, stale_node)).value();

  const FaultId fault = hold_messages(Message::kMapUpdate, {stale_node});
  ASSERT_NO_FATAL_FAILURE(begin_restore("restore"));
  std::optional<Result<v1::PutOutcomesResponse>> marked;
  send_mark("restore", request, commit, get_owner(), marked);
  ASSERT_TRUE(wait_until([&] { return marked.has_value(); }) && marked && *marked);

  const PendingCommit resend = start_commit(request, stale_node);
  run_for(200ms);
  get_network().remove_fault(fault);
  const Result<v1::CommitResponse> result = wait_for_commit(resend);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(RestoreTest, CommitInTransitDoesNotWriteWithinARestore) {
  start_cluster(1);
  ASSERT_TRUE(put_text("restored"));
  const FaultId fault = hold_messages(Message::kLock, {get_owner()});
  const PendingCommit payment = start_commit(make_put("payment", kKey, "paid"), get_south_member(), 10s);
  run_for(50ms);
  ASSERT_NO_FATAL_FAILURE(begin_restore("restore"));
  ASSERT_FALSE(payment->has_value());
  get_network().remove_fault(fault);
  const Result<v1::CommitResponse> result = wait_for_commit(payment);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
  EXPECT_EQ(read_value().text(), "restored");
  EXPECT_TRUE(put_text("outside", "north/y"));
  Client& admin = get_cluster().add_client(kNorth);
  const auto status = get_scenario().wait_for_call<v1::GetStatusResponse>([&](auto done) {
    admin.call_admin<v1::GetStatusResponse>("GetStatus", v1::GetStatusRequest(), {}, done);
  });
  EXPECT_EQ(std::ranges::count(status.value().findings(), "RESTORE_UNFINISHED", &v1::HealthFinding::code), 1);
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
}

TEST_F(RestoreTest, RestoreThatBeganBeforeAListedOneOfItsKeysIsRefused) {
  start_cluster(1);
  const Timestamp version =
      wait_for_commit(start_commit(make_put("put", kKey, "a"), get_owner())).value().version();
  Client& admin = get_cluster().add_client(kNorth);
  const auto begin_at = [&](const std::string& id, const std::string& prefix, Timestamp begin_version) {
    v1::BeginRestoreRequest begin = make_begin_restore(get_cluster().get_map(), id, prefix);
    begin.mutable_restore()->set_begin_version(begin_version);
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { admin.call_admin<v1::ChangeResponse>("BeginRestore", begin, {}, done); });
  };
  ASSERT_TRUE(begin_at("later", kKey, version));
  const Result<v1::ChangeResponse> refused = begin_at("earlier", "north/", version - 1);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(refused.error().message.starts_with("a later restore")) << refused.error().message;
  EXPECT_TRUE(begin_at("disjoint", "north/y", version - 1));
  run_for(1s);
  EXPECT_EQ(get_cluster().get_map().get_settings().restores_size(), 2);
}

TEST_F(RestoreTest, OutcomeInTransitIsNotStoredAfterALaterRestoreHasBegun) {
  start_cluster(1);
  const v1::CommitRequest request = make_put("payment", kKey, "paid");
  const v1::CommitResponse commit = wait_for_commit(start_commit(request, get_owner())).value();
  ASSERT_NO_FATAL_FAILURE(begin_restore("first"));
  ASSERT_TRUE(wait_until([&] {
    return !get_cluster().get_node(get_south_member()).get_map().get_settings().restores().empty();
  }));
  const FaultId fault = hold_messages(Message::kLock, {get_owner()});
  const auto lock_count = count_messages(&Message::has_lock);
  std::optional<Result<v1::PutOutcomesResponse>> marked;
  send_mark("first", request, commit, get_south_member(), marked);
  ASSERT_TRUE(wait_until([&] { return *lock_count > 0; }));
  ASSERT_NO_FATAL_FAILURE(begin_restore("second"));
  get_network().remove_fault(fault);
  ASSERT_TRUE(wait_until([&] { return marked.has_value(); }) && marked && !*marked);
  EXPECT_EQ(marked->error().code, ErrorCode::kFailedPrecondition);
  EXPECT_EQ(wait_for_commit(start_commit(request, get_owner())).value().version(), commit.version());
}

}  // namespace
}  // namespace twinstore::sim
