// A transaction id takes effect once in a keyspace, and a version identifies one value.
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
  ASSERT_TRUE(is_committed(commit(make_increments("id", {"north/a", "south/b"}))));
  expect_reuse_refused(make_increments("id", {"south/b", "north/a"}));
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

TEST_F(TransactionIdTest, FailedConditionUsesTheIdInEveryMutatedKeyspace) {
  v1::CommitRequest request = make_increments("id", {"north/a", "south/b"});
  add_condition(request, "north/absent", 7);
  ASSERT_EQ(commit(request).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  expect_reuse_refused(make_increments("id", {"south/c"}));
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
