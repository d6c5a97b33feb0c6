// Bulk loads, which commit in their volume's log alone, and the rules B1 to B3 and S8 of
// journal/decisions/protocol-rules.md.

#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

class DirectCommitTest : public CommitLogTest {
 protected:
  static v1::CommitRequest make_bulk_insert(const std::string& transaction_id,
                                            const std::string& key = kKey) {
    v1::CommitRequest request = make_insert(transaction_id, key);
    request.set_is_bulk_load(true);
    return request;
  }

  // The next direct commit is then logged at once.
  void begin_load() { ASSERT_TRUE(commit_at(find_coordinator(), make_bulk_insert("begin", "north/begin"))); }

  // The members of volume 1 receive no entry.
  FaultId hold_volume_entries() {
    return hold_selected_messages([](const Message& message) { return message.append().volume() == 1; });
  }
};

TEST_F(DirectCommitTest, BulkLoadEntersNoCommitLogAndIsCompressed) {
  v1::CommitRequest request = make_bulk_insert("load");
  for (int index = 0; index < 100; ++index)
    add_put(request, fmt::format("north/row/{}", index), fmt::format("{:x<300}", index));
  const auto record_count = count_messages([](const Message& message) {
    return message.has_lock() || (message.has_append() && message.ByteSizeLong() > 10'000);
  });
  const v1::CommitResponse first = wait_for_commit(start_commit(request, find_coordinator())).value();
  EXPECT_EQ(first.outcome(), v1::OUTCOME_COMMITTED);
  EXPECT_EQ(*record_count, 0);

  ASSERT_TRUE(fail_owner(1));
  EXPECT_EQ(read_value("north/row/99").text(), fmt::format("{:x<300}", 99));
  EXPECT_EQ(get_scenario().commit(request).value().SerializeAsString(), first.SerializeAsString());
}

TEST_F(DirectCommitTest, FailedConditionIsStoredThroughACommitLog) {
  ASSERT_TRUE(put_text("earlier"));
  const v1::CommitRequest request = make_bulk_insert("load");
  EXPECT_EQ(get_scenario().commit(request).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  v1::CommitRequest deletion;
  deletion.set_transaction_id("deletion");
  add_delete(deletion, kKey);
  ASSERT_TRUE(is_committed(get_scenario().commit(deletion)));
  EXPECT_EQ(get_scenario().commit(request).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
}

// B1
TEST_F(DirectCommitTest, UncommittedEntryIsInvisibleAndKeepsItsLocks) {
  const NodeId node = find_coordinator();
  begin_load();
  const FaultId hold = hold_volume_entries();
  const PendingCommit load = start_commit(make_bulk_insert("load"), node);
  run_for(50ms);
  const PendingCommit rival = start_commit(make_insert("rival"), node);
  const Result<v1::Record> read = get_scenario().get(kKey, 150ms);
  EXPECT_TRUE(!read || read->version() == 0);
  EXPECT_FALSE(load->has_value());
  EXPECT_FALSE(rival->has_value());
  get_network().remove_fault(hold);
  EXPECT_TRUE(is_committed(wait_for_commit(load)));
  EXPECT_EQ(wait_for_commit(rival).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
}

TEST_F(DirectCommitTest, EntryOfALostOwnerCommitsOnce) {
  begin_load();
  const FaultId hold =
      hold_selected_messages([](const Message& message) { return message.append_ack().volume() == 1; });
  const PendingCommit load = start_commit(make_bulk_insert("load"), find_coordinator(), 10s);
  run_for(100ms);
  get_cluster().get_disk(get_owner()).fail();
  get_network().remove_fault(hold);
  const Result<v1::CommitResponse> response = wait_for_commit(load);
  ASSERT_TRUE(is_committed(response));
  EXPECT_EQ(get_scenario().get(kKey).value().version(), response->version());
}

// B2
TEST_F(DirectCommitTest, DuplicateOfARefusedRequestNeverRuns) {
  const NodeId node = find_coordinator();
  std::optional<Message> duplicate;
  get_network().add_observer([&](PeerId, PeerId, const Message& message) {
    if (message.has_direct_commit() && !duplicate) duplicate = message;
  });
  const FaultId hold = hold_commits(node);
  v1::CommitRequest check = make_put("holder", "north/other", "text");
  add_condition(check, kKey, 0);
  const PendingCommit holder = start_commit(check, node);
  run_for(20ms);
  const Result<v1::CommitResponse> refusal =
      wait_for_commit(start_single_call(make_bulk_insert("load"), node, 300ms));
  ASSERT_FALSE(refusal);
  ASSERT_EQ(refusal.error().code, ErrorCode::kResourceExhausted);
  get_network().remove_fault(hold);
  ASSERT_TRUE(is_committed(wait_for_commit(holder)));

  // The owner remembers the refusal at first, and later finds the request too old.
  for (const Duration delay : {100ms, 15'000ms}) {
    run_for(delay);
    Message message = duplicate.value();
    get_cluster().get_node(get_owner()).handle_message(node, message);
    run_for(200ms);
    EXPECT_EQ(get_scenario().get(kKey).value().version(), 0);
  }
}

// S8
TEST_F(DirectCommitTest, VolumeIsNotSplitBeforeItsDirectCommitsHaveCommitted) {
  const ClusterMap& map = get_cluster().get_map();
  const auto count_volumes = [&] { return map.list_keyspace_volumes(*map.find_keyspace("north")).size(); };
  const NodeId node = find_coordinator();
  // The batch waits for a lock.
  const FaultId hold = hold_commits(node);
  v1::CommitRequest check = make_put("holder", "north/other", "text");
  add_condition(check, kKey, 0);
  start_commit(check, node, 10s);
  run_for(20ms);
  const PendingCommit load = start_commit(make_bulk_insert("load"), node, 10s);
  run_for(20ms);
  v1::SplitKeyspaceRequest split;
  split.set_name("north");
  split.set_volume_count(2);
  Client& client = get_cluster().add_client(kSouth, get_cluster().list_nodes(kSouth));
  ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
      [&](auto done) { client.call_admin<v1::ChangeResponse>("SplitKeyspace", split, {}, done); }));
  run_for(2s);
  EXPECT_FALSE(load->has_value());
  EXPECT_EQ(count_volumes(), 1);
  get_network().remove_fault(hold);
  EXPECT_TRUE(is_committed(wait_for_commit(load)));

  // The load continues, through the commit logs.
  for (int batch_count = 0; count_volumes() == 1; ++batch_count) {
    ASSERT_LT(batch_count, 2000);
    const std::string name = fmt::format("north/batch{}", batch_count);
    ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_bulk_insert(name, name), node))));
    run_for(10ms);
  }
}

// B3. The parameter is whether the load is still in progress when the owner's site and the other disks fail.
class LastCopyAfterLoadTest : public DirectCommitTest, public testing::WithParamInterface<bool> {
 protected:
  // Each disk holds every volume and commit log.
  void SetUp() override { start_cluster({.nodes_per_site = 2, .groups_per_site = 2, .copies_per_site = 2}); }
};

TEST_P(LastCopyAfterLoadTest, ServesOnlyIfNoOtherCopyCanHaveADirectCommit) {
  const NodeId node = get_owner();
  const DiskId survivor = get_south_member();
  ASSERT_TRUE(commit_at(node, make_bulk_insert("first")));
  // Its entry tells the survivor that the first has committed.
  ASSERT_TRUE(put_text("text", "north/z"));
  run_for(GetParam() ? 100ms : 2s);
  const FaultId drop =
      drop_selected_messages([](const Message& message) { return message.append().volume() == 1; });
  if (GetParam()) start_commit(make_bulk_insert("second", "north/y"), node, 100ms);
  run_for(20ms);
  get_network().remove_fault(drop);
  std::vector<DiskId> others = list_other_nodes(survivor);
  for (const DiskId disk : others) get_cluster().get_disk(disk).fail();
  ASSERT_TRUE(wait_until([&] { return get_owner() == survivor; }));
  run_for(3s);
  EXPECT_EQ(get_scenario().get(kKey).has_value(), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(Loading, LastCopyAfterLoadTest, testing::Bool());

}  // namespace
}  // namespace twinstore::sim
