// A transaction commits once under its names, and a version identifies one value.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class TransactionIdTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({.keyspaces = {{"north", kNorth, 8}, {"south", kSouth, 8}}});
    client_ = &get_scenario().add_client().get_client();
  }

  // Bypasses the history, whose checker assumes one request per id.
  Result<v1::CommitResponse> commit(const v1::CommitRequest& request) {
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { client_->commit(request, {}, std::move(done)); });
  }

  Result<v1::CommitResponse> look_up(const std::string& transaction_id, const std::string& key) {
    v1::GetTransactionRequest request;
    request.set_transaction_id(transaction_id);
    request.set_key(key);
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { client_->get_transaction(request, {}, std::move(done)); });
  }

  int64_t read_integer(const std::string& key) {
    v1::GetRequest request;
    request.add_keys(key);
    const auto response = get_scenario().wait_for_call<v1::GetResponse>(
        [&](auto done) { client_->get(request, {}, std::move(done)); });
    return response.value().records(0).value().integer();
  }

  void expect_reuse_refused(const v1::CommitRequest& request) {
    const auto response = commit(request);
    ASSERT_FALSE(response);
    EXPECT_EQ(response.error().code, ErrorCode::kAlreadyExists);
  }

 private:
  Client* client_ = nullptr;
};

TEST_F(TransactionIdTest, ReorderedMutationsApplyOnce) {
  const Timestamp version = commit(make_increments("id", {"north/a", "south/b"})).value().version();
  EXPECT_EQ(commit(make_increments("id", {"south/b", "north/a"})).value().version(), version);
  EXPECT_EQ(read_integer("north/a"), 5);
  EXPECT_EQ(read_integer("south/b"), 5);
}

TEST_F(TransactionIdTest, OtherKeysOfAnyMutatedKeyspaceAreRefused) {
  ASSERT_TRUE(is_committed(commit(make_increments("id", {"north/a", "south/b"}))));
  for (int index = 0; index < 20; ++index) {
    const std::string key = fmt::format("{}/other{}", index % 2 == 0 ? "north" : "south", index);
    expect_reuse_refused(make_increments("id", {key}));
    EXPECT_EQ(read_integer(key), 0);
  }
}

TEST_F(TransactionIdTest, FailedConditionEndsTheAttemptInEveryMutatedKeyspace) {
  v1::CommitRequest request = make_increments("id", {"north/a", "south/b"});
  add_condition(request, "north/absent", 7);
  ASSERT_EQ(commit(request).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  v1::CommitRequest changed = make_increments("id", {"south/c"});
  const v1::CommitResponse ended = commit(changed).value();
  EXPECT_EQ(ended.outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(read_integer("south/c"), 0);
  changed.set_attempt(ended.next_attempt());
  EXPECT_TRUE(is_committed(commit(changed)));
  EXPECT_EQ(read_integer("south/c"), 5);
}

TEST_F(TransactionIdTest, DuplicateOfAFailedAttemptNeverCommits) {
  v1::CommitRequest insert = make_increments("id", {"north/a"});
  insert.set_outcome_key("north/a");
  insert.set_attempt(3);
  add_condition(insert, "south/plate", 0);
  v1::CommitRequest holder = make_put("holder", "south/plate", "taken");
  ASSERT_TRUE(is_committed(commit(holder)));
  ASSERT_EQ(commit(insert).value().next_attempt(), 4);
  holder.set_transaction_id("release");
  holder.mutable_mutations(0)->mutable_delete_();
  ASSERT_TRUE(is_committed(commit(holder)));
  for (const uint32_t attempt : {3, 0}) {
    insert.set_attempt(attempt);
    EXPECT_EQ(commit(insert).value().next_attempt(), 4);
  }
  EXPECT_EQ(read_integer("north/a"), 0);
}

TEST_F(TransactionIdTest, MutatedOutcomeKeyAddsNoVolume) {
  for (int index = 0; index < 20; ++index) {
    v1::CommitRequest request = make_increments(fmt::format("id{}", index), {"north/a", "south/b"});
    request.set_outcome_key("north/a");
    const ClusterMap& map = get_cluster().get_map();
    const auto count =
        count_messages([volumes = std::array{map.find_key_volume("north/a"), map.find_key_volume("south/b")}](
                           const Message& message) {
          return message.has_lock() && std::ranges::count(volumes, message.lock().volume()) == 0;
        });
    ASSERT_TRUE(is_committed(commit(request)));
    EXPECT_EQ(*count, 0);
  }
}

TEST_F(TransactionIdTest, LookupByAMutatedKeyFindsACommitUnderAnyOutcomeKey) {
  v1::CommitRequest request = make_increments("id", {"north/a", "north/b", "south/c", "south/d"});
  request.set_outcome_key("north/unwritten");
  const Timestamp version = commit(request).value().version();
  for (const v1::Mutation& mutation : request.mutations())
    EXPECT_EQ(look_up("id", mutation.key()).value().version(), version) << mutation.key();
  EXPECT_EQ(look_up("id", "south/other").value().outcome(), v1::OUTCOME_NOT_FOUND);
  EXPECT_EQ(look_up("i", "south/c").value().outcome(), v1::OUTCOME_NOT_FOUND);
}

TEST_F(TransactionIdTest, RequestInTransitDoesNotCommitAfterAnAbort) {
  v1::CommitRequest request = make_increments("id", {"north/a"});
  request.set_outcome_key("north/a");
  const NodeId owner =
      get_cluster().get_map().find_owner_node(get_cluster().get_map().find_key_volume("north/a"));
  const FaultId fault =
      hold_selected_messages([](const Message& message) { return message.lock().transaction_id() == "id"; });
  const auto pending = std::make_shared<PendingCommit::element_type>();
  get_cluster()
      .add_client(kNorth, {list_other_nodes(owner).front()})
      .commit(request, {.timeout = 10s}, [pending](auto result) { *pending = std::move(result); });
  run_for(50ms);
  ASSERT_FALSE(pending->has_value());
  v1::GetTransactionRequest abort;
  abort.set_transaction_id("id");
  abort.set_outcome_key("north/a");
  abort.set_abort_if_absent(true);
  Client& client = get_cluster().add_client(kSouth);
  EXPECT_EQ(get_scenario()
                .wait_for_call<v1::CommitResponse>(
                    [&](auto done) { client.get_transaction(abort, {}, std::move(done)); })
                .value()
                .outcome(),
            v1::OUTCOME_ABORTED);
  get_network().remove_fault(fault);
  EXPECT_EQ(wait_for_commit(pending).value().outcome(), v1::OUTCOME_ABORTED);
  EXPECT_EQ(read_integer("north/a"), 0);
}

class RecordVersionTest : public ScenarioTest {};

TEST_F(RecordVersionTest, OverlappingDiskReadsDoNotStarveAPut) {
  start_cluster(1, {.read_latency = 50ms, .cache_miss_probability = 1});
  ASSERT_TRUE(put_text("old"));
  run_for(5s);
  RecordingClient& reader = get_scenario().add_client({get_owner()});
  const auto run_reads = [&](int read_count) {
    for (int index = 0; index < read_count; ++index) {
      reader.get({kKey}, {}, [](const auto& response) { EXPECT_TRUE(response); });
      run_for(10ms);
    }
  };
  run_reads(20);
  const PendingCommit put = start_commit(make_put("put", kKey, "new"), get_owner());
  run_reads(400);
  EXPECT_TRUE(is_committed(wait_for_commit(put)));
}

TEST_F(RecordVersionTest, SlowBatchReadDoesNotSeeAnAddAboveAnUndecidedOne) {
  start_cluster(1, {.background_read_delay = 3s, .cache_miss_probability = 1});
  std::optional<Result<v1::GetResponse>> read;
  get_scenario()
      .add_client({get_owner()})
      .get({"north/c"}, {.priority = WorkClass::kBatch, .timeout = 20s},
           [&](auto response) { read = std::move(response); });
  run_for(100ms);
  // The first add stays undecided at its owner, below the timestamp of the second.
  const FaultId decisions =
      hold_selected_messages([log = get_commit_log(get_owner(2))](const Message& message) {
        return message.decision().log() == log;
      });
  EXPECT_TRUE(is_committed(
      wait_for_commit(start_commit(make_increments("first", {"north/c", "south/c"}), get_owner(2)))));
  EXPECT_TRUE(
      is_committed(wait_for_commit(start_commit(make_increments("second", {"north/c"}), get_owner()))));
  run_for(4s);
  get_network().remove_fault(decisions);
  ASSERT_TRUE(wait_until([&] { return read.has_value(); }));
  const v1::Record record = read->value().records(0);
  const v1::Record latest = get_scenario().get("north/c").value();
  EXPECT_EQ(latest.value().integer(), 10);
  EXPECT_EQ(record.value().integer(), record.version() == latest.version() ? 10 : 0);
}

}  // namespace
}  // namespace twinstore::sim
