// Conditions on the range of a tag, and several adds to one key.
#include <gmock/gmock.h>

#include "tests/sim/decision_selector.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::HasSubstr;

constexpr const char* kHolds = "north/{c1}/hold/";
constexpr const char* kHold = "north/{c1}/hold/1";
constexpr const char* kLicense = "south/license";

v1::CommitRequest make_renewal(const std::string& id = "") {
  v1::CommitRequest request = make_put(id, kLicense, "renewed " + id);
  request.set_outcome_key(kLicense);
  request.add_conditions()->set_prefix(kHolds);
  return request;
}

std::string describe_outcome(const Result<v1::CommitResponse>& response) {
  if (!response) return response.error().message;
  if (response->outcome() == v1::OUTCOME_COMMITTED) return "committed";
  return response->conflicts().empty() ? "failed" : "conflict " + response->conflicts(0).key();
}

class RangeConditionTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster({.disk = {.write_latency = 40ms, .max_page_bytes = 100}}); }

  std::string describe_commit(const v1::CommitRequest& request) {
    return describe_outcome(get_scenario().commit(request));
  }

  // A node that owns neither the holds nor the license.
  NodeId find_other_node() {
    const std::vector<NodeId> nodes = get_cluster().list_nodes(kSouth);
    return nodes[0] == get_owner(2) ? nodes[1] : nodes[0];
  }

  // Starts a renewal that locks the range, and cannot finish until the returned fault is removed.
  FaultId start_blocked_renewal(PendingCommit& renewal) {
    const FaultId fault =
        hold_selected_messages([](const Message& message) { return message.vote().volume() == 2; });
    renewal = start_commit(make_renewal("renewal"), find_other_node(), 10s);
    run_for(30ms);
    return fault;
  }
};

TEST_F(RangeConditionTest, OnlyTheKeysWithConditionsMayBePresent) {
  for (const char* key : {"north/{c1}/hold", "north/{c1}/hold0", "north/{c2}/hold/1"})
    ASSERT_TRUE(put_text("x", key));
  EXPECT_EQ(describe_commit(make_renewal()), "committed");
  v1::CommitRequest request = make_renewal();
  for (int index = 10; index < 30; ++index) {
    const std::string key = kHolds + std::to_string(index);
    const uint64_t version = get_scenario().put(key, "hold").value().version();
    if (index < 29) add_condition(request, key, version);
  }
  run_for(20s);
  EXPECT_EQ(describe_commit(request), "conflict north/{c1}/hold/29");
  request.mutable_conditions(0)->set_end_key("north/{c1}/hold/29");
  EXPECT_EQ(describe_commit(request), "committed");
  request = make_renewal();
  request.mutable_conditions(0)->set_start_key("north/{c1}/hold/3");
  EXPECT_EQ(describe_commit(request), "committed");
  request.mutable_conditions(0)->set_end_key("a");
  EXPECT_EQ(describe_commit(request), "committed");
}

// The write passes from the owner's memory through the copy's buffer and a pending batch to the store.
TEST_F(RangeConditionTest, R2_CheckSeesAWriteAtEveryStageOnItsWayToTheDisk) {
  RecordingClient& client = get_scenario().add_client();
  v1::CommitRequest check;
  check.add_conditions()->set_prefix(kHolds);
  v1::CommitRequest removal;
  add_delete(removal, kHold);
  for (const v1::CommitRequest& write :
       {make_put("", kHold, "x"), removal, make_increments("", {kHold}), removal}) {
    ASSERT_TRUE(is_committed(get_scenario().commit(write)));
    const std::string expected =
        write.mutations(0).has_delete_() ? "committed" : "conflict north/{c1}/hold/1";
    for (const Time end = get_cluster().get_world().now() + 4s; get_cluster().get_world().now() < end;)
      ASSERT_EQ(describe_outcome(get_scenario().wait_for_call<v1::CommitResponse>(
                    [&](auto done) { client.commit(check, {}, done); })),
                expected);
  }
}

TEST_F(RangeConditionTest, R1_InsertsAndAddsWaitForTheHolderAndOtherKeysDoNot) {
  PendingCommit renewal;
  const FaultId fault = start_blocked_renewal(renewal);
  const PendingCommit insert = start_commit(make_put("insert", kHold, "x"), get_owner());
  const PendingCommit add = start_commit(make_increments("add", {"north/{c1}/hold/2"}), get_owner());
  EXPECT_TRUE(get_scenario().put("north/{c1}/name", "x", 200ms));
  EXPECT_EQ(get_scenario().get("north/{c1}/hold/3", 200ms).value().version(), 0);
  run_for(100ms);
  EXPECT_FALSE(insert->has_value() || add->has_value());
  get_network().remove_fault(fault);
  const uint64_t version = wait_for_commit(renewal).value().version();
  EXPECT_GT(version, 0);
  EXPECT_GT(wait_for_commit(insert).value().version(), version);
  EXPECT_GT(wait_for_commit(add).value().version(), version);
}

TEST_F(RangeConditionTest, R1_CheckWaitsForAnUndecidedInsert) {
  const FaultId fault = hold_selected_messages(make_decision_selector("insert"));
  ASSERT_TRUE(is_committed(get_scenario().commit(make_put("insert", kHold, "x"))));
  const PendingCommit renewal = start_commit(make_renewal("renewal"), find_other_node());
  run_for(100ms);
  get_network().remove_fault(fault);
  EXPECT_EQ(describe_outcome(wait_for_commit(renewal)), "conflict north/{c1}/hold/1");
}

TEST_F(RangeConditionTest, NewOwnerSeesAnInsertThatOnlyACommitLogHas) {
  const FaultId fault = hold_selected_messages(make_decision_selector("insert"));
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("insert", kHold, "x"), find_other_node()))));
  get_cluster().crash(get_owner());
  EXPECT_EQ(describe_commit(make_renewal()), "conflict north/{c1}/hold/1");
  get_network().remove_fault(fault);
}

TEST_F(RangeConditionTest, RangeIsCheckedAgainAfterItsLockIsLostWithTheOwner) {
  PendingCommit renewal;
  const FaultId fault = start_blocked_renewal(renewal);
  // The insert reaches the new owner before the renewal's next attempt.
  const FaultId lock_fault = hold_selected_messages([](const Message& message) {
    return message.lock().volume() == 1 && message.lock().mutations().empty();
  });
  get_cluster().crash(get_owner());
  ASSERT_TRUE(put_text("x", kHold));
  get_network().remove_fault(fault);
  get_network().remove_fault(lock_fault);
  EXPECT_EQ(describe_outcome(wait_for_commit(renewal)), "conflict north/{c1}/hold/1");
}

TEST_F(RangeConditionTest, FailureIsStoredForAResend) {
  ASSERT_TRUE(put_text("x", kHold));
  EXPECT_EQ(get_scenario().commit(make_renewal("id")).value().conflicts(0).value().text(), "x");
  v1::CommitRequest removal;
  add_delete(removal, kHold);
  ASSERT_TRUE(is_committed(get_scenario().commit(removal)));
  EXPECT_EQ(describe_commit(make_renewal("id")), "conflict north/{c1}/hold/1");
}

TEST_F(RangeConditionTest, InvalidRangesAreRefused) {
  const auto describe_condition = [&](const std::function<void(v1::Condition&)>& edit) {
    v1::CommitRequest request = make_renewal();
    edit(*request.mutable_conditions(0));
    return describe_commit(request);
  };
  for (const char* prefix : {"north/", "north/{c1", "north/{}", "{c1}"})
    EXPECT_THAT(describe_condition([&](auto& range) { range.set_prefix(prefix); }),
                HasSubstr("a whole {tag}"));
  EXPECT_THAT(describe_condition([](auto& range) { range.set_prefix("west/{c1}"); }),
              HasSubstr("unknown keyspace"));
  EXPECT_THAT(describe_condition([](auto& range) { range.set_key(kHold); }), HasSubstr("excludes key"));
  EXPECT_THAT(describe_condition([](auto& range) { range.set_end_key(std::string(1026, 'z')); }),
              HasSubstr("1026 bytes"));
  v1::CommitRequest request = make_renewal();
  while (request.conditions_size() <= 100) request.add_conditions()->set_prefix(kHolds);
  EXPECT_THAT(describe_commit(request), HasSubstr("101 range conditions"));
}

TEST_F(RangeConditionTest, AddsToOneKeyAreSummed) {
  v1::CommitRequest request =
      make_increments("fees", {"north/b", "north/a", "north/b", "north/a", "north/b"});
  const uint64_t version = get_scenario().commit(request).value().version();
  EXPECT_EQ(get_scenario().commit(request).value().version(), version);
  EXPECT_EQ(read_value("north/a").integer(), 10);
  EXPECT_EQ(read_value("north/b").integer(), 15);

  request = make_increments("sequence", {"north/c"});
  add_increment(request, "north/c", 1, true);
  Client& unrecorded = get_cluster().add_client(kNorth);
  const auto response = get_scenario().wait_for_call<v1::CommitResponse>(
      [&](auto done) { unrecorded.commit(request, {}, done); });
  ASSERT_EQ(response.value().results_size(), 1);
  EXPECT_EQ(response->results(0).value(), 6);

  request = make_increments("", {"north/a"});
  add_increment(request, "north/a", INT64_MAX);
  EXPECT_THAT(describe_commit(request), HasSubstr("out of the 64-bit integer range"));
  request = make_increments("", {"north/a", "north/a"});
  add_delete(request, "north/a");
  EXPECT_THAT(describe_commit(request), HasSubstr("only adds may share a key"));
}

}  // namespace
}  // namespace twinstore::sim
