// The outcome of a transaction whose condition or add fails.
#include <gmock/gmock.h>

#include <limits>

#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();

v1::CommitRequest make_add(const std::string& transaction_id, const std::string& key, int64_t delta) {
  v1::CommitRequest request;
  request.set_transaction_id(transaction_id);
  add_increment(request, key, delta);
  return request;
}

class FailedCheckTest : public CommitLogTest {
 protected:
  // Bypasses the history, whose checker assumes one request per id.
  Result<v1::CommitResponse> commit_unrecorded(const v1::CommitRequest& request) {
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { get_scenario().add_client().get_client().commit(request, {}, std::move(done)); });
  }

  Result<v1::CommitResponse> get_transaction(const v1::CommitRequest& request) {
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { get_scenario().add_client().get_transaction(request, {}, std::move(done)); });
  }

  void delete_record(const std::string& key) {
    v1::CommitRequest request;
    add_delete(request, key);
    ASSERT_TRUE(is_committed(get_scenario().commit(request)));
  }

  FaultId hold_locks(VolumeId volume) {
    return hold_selected_messages([volume](const Message& message) {
      return message.lock().volume() == volume || message.lock_probe().volume() == volume;
    });
  }
};

TEST_F(FailedCheckTest, AddThatNeverCommitsCausesNoOverflow) {
  v1::CommitRequest rejected = make_add("rejected", kKey, kMaxInteger - 1);
  add_condition(rejected, "south/approval", 7);
  const FaultId locks = hold_locks(2);
  const PendingCommit first = start_commit(rejected, get_owner());
  run_for(50ms);
  const PendingCommit second = start_commit(make_add("valid", kKey, 5), get_owner());
  run_for(50ms);
  get_network().remove_fault(locks);
  EXPECT_EQ(wait_for_commit(first).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_TRUE(is_committed(wait_for_commit(second)));
  EXPECT_EQ(read_value().integer(), 5);
}

TEST_F(FailedCheckTest, AcknowledgedSubtractionPreventsAnOverflow) {
  ASSERT_TRUE(commit_at(get_owner(), make_add("fill", kKey, kMaxInteger)));
  const FaultId decisions = hold_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(find_coordinator(), make_add("subtract", kKey, -10)));
  const PendingCommit pending = start_commit(make_add("valid", kKey, 5), get_owner());
  run_for(50ms);
  get_network().remove_fault(decisions);
  EXPECT_TRUE(is_committed(wait_for_commit(pending)));
  EXPECT_EQ(read_value().integer(), kMaxInteger - 5);
}

TEST_F(FailedCheckTest, OverflowIsStoredAndAppliesNoMutation) {
  ASSERT_TRUE(commit_at(get_owner(), make_add("fill", kKey, kMaxInteger)));
  const v1::CommitRequest request = make_increments("overflow", {"south/sum", kKey, "north/sum"});
  EXPECT_THAT(get_scenario().commit(request).error().message, testing::HasSubstr("64-bit"));
  ASSERT_TRUE(commit_at(get_owner(), make_add("subtract", kKey, -10)));
  EXPECT_THAT(get_scenario().commit(request).error().message, testing::HasSubstr("64-bit"));
  for (const char* key : {"south/sum", "north/sum"}) {
    EXPECT_EQ(read_value(key).kind_case(), v1::Value::KIND_NOT_SET);
    EXPECT_TRUE(commit_at(get_owner(), make_add(key, key, kMaxInteger)));
  }
}

TEST_F(FailedCheckTest, FailedConditionOutranksAnEarlierTypeErrorOfAnotherVolume) {
  ASSERT_TRUE(put_text("closed"));
  v1::CommitRequest request = make_add("pay", kKey, 5);
  add_condition(request, "south/status", 7);
  const FaultId locks = hold_locks(2);
  const PendingCommit pending = start_commit(request, get_owner());
  run_for(200ms);
  get_network().remove_fault(locks);
  const Result<v1::CommitResponse> response = wait_for_commit(pending);
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->outcome(), v1::OUTCOME_CONDITION_FAILED);
}

TEST_F(FailedCheckTest, ResendReportsTheVersionThatFailedIfTheRecordNowSatisfiesTheCondition) {
  const Timestamp version = get_scenario().put(kKey, "holder").value().version();
  const v1::CommitRequest request = make_insert("late");
  ASSERT_EQ(get_scenario().commit(request).value().conflicts(0).value().text(), "holder");
  ASSERT_TRUE(put_text("successor"));
  EXPECT_EQ(get_scenario().commit(request).value().conflicts(0).value().text(), "successor");
  delete_record(kKey);
  for (const auto& response : {get_scenario().commit(request), get_transaction(request)}) {
    EXPECT_EQ(response.value().conflicts(0).version(), version);
    EXPECT_FALSE(response.value().conflicts(0).has_value());
  }
}

TEST_F(FailedCheckTest, FirstReplyReportsTheVersionOfALargeRecordThatWasDeletedAfterTheCheck) {
  const Timestamp version = get_scenario().put(kKey, std::string(70'000, '.')).value().version();
  const FaultId reads = hold_messages(Message::kRead);
  const PendingCommit pending = start_commit(make_insert("late"), find_coordinator());
  run_for(100ms);
  delete_record(kKey);
  get_network().remove_fault(reads);
  EXPECT_EQ(wait_for_commit(pending).value().conflicts(0).version(), version);
}

TEST_F(FailedCheckTest, ConditionsIdentifyAFailureButNotACommit) {
  const auto make_request = [](const std::string& id, bool has_failing_condition) {
    v1::CommitRequest request = make_put(id, "north/unrecorded", "x");
    if (has_failing_condition) add_condition(request, kKey, 7);
    return request;
  };
  for (const bool first_fails : {false, true}) {
    for (const bool second_fails : {false, true}) {
      const std::string id = fmt::format("id-{}-{}", first_fails, second_fails);
      const v1::CommitResponse first = commit_unrecorded(make_request(id, first_fails)).value();
      const v1::CommitResponse second = commit_unrecorded(make_request(id, second_fails)).value();
      EXPECT_EQ(second.outcome(), first_fails ? v1::OUTCOME_CONDITION_FAILED : v1::OUTCOME_COMMITTED) << id;
      EXPECT_EQ(second.version(), first.version()) << id;
      EXPECT_EQ(second.next_attempt(), first_fails ? 1 : 0) << id;
      EXPECT_EQ(second.conflicts_size(), first_fails && second_fails ? 1 : 0) << id;
    }
  }
}

}  // namespace
}  // namespace twinstore::sim
