// A restore changes the cells of one commit in separate calls.
#include "tests/api/outcome_model.h"

namespace twinstore {
namespace {

// Its commit has cells in three keyspaces.
class OutcomeBatchTest : public OutcomeModelTest {
 protected:
  // Runs `step_count` steps of a restore. Returns whether it has further ones.
  static bool start_restore(OutcomeModel& cluster, const OutcomeModel::Backup& backup,
                            const std::string& prefix, int step_count) {
    cluster.has_step_per_call = true;
    const auto steps = cluster.plan_restore(backup, prefix);
    for (int step = 0; step < step_count && !steps->empty(); ++step) OutcomeModel::run_restore_step(*steps);
    return !steps->empty();
  }

  // The states of the commit's write to `key`, in all cells.
  static std::set<WriteState> list_states(const OutcomeModel& cluster, const std::string& key) {
    std::set<WriteState> states;
    for (const auto& [location, cell] : cluster.state.cells)
      states.insert(find_write_state(decode_spans(cell.outcome.value()), KeyRange::from_key(key)).value());
    return states;
  }

  static std::vector<v1::CommitRequest> make_requests() {
    const v1::CommitRequest with_names =
        make_helper_request("id", {"north/a"}, {"north/a", "south/a", "state/a"});
    v1::CommitRequest with_copies = with_names;
    with_copies.set_uses_keyspace_names(false);
    return {with_names, with_copies};
  }
};

TEST_F(OutcomeBatchTest, RestoreAfterAnyInterruptionGivesEveryCellItsState) {
  for (const v1::CommitRequest& request : make_requests()) {
    for (const std::string prefix : {"north/", "south/"}) {
      for (const auto& [first_has_commit, last_has_commit] :
           {std::pair(false, false), {false, true}, {true, false}, {true, true}}) {
        bool is_interrupted = true;
        for (int step_count = 1; is_interrupted; ++step_count) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", prefix, first_has_commit, last_has_commit, step_count));
          OutcomeModel cluster({"registry", 1}, kFirstVersion + step_count);
          std::vector backups{cluster.create_backup()};
          ASSERT_TRUE(cluster.commit(request));
          backups.push_back(cluster.create_backup());
          if (first_has_commit) cluster.restore_backup(backups[0], prefix);
          is_interrupted = start_restore(cluster, backups[first_has_commit ? 1 : 0], prefix, step_count);
          cluster.restore_backup(backups[last_has_commit ? 1 : 0], prefix);
          ASSERT_EQ(list_states(cluster, prefix + 'a'), std::set{last_has_commit ? kInEffect : kReverted});
        }
      }
    }
  }
}

TEST_F(OutcomeBatchTest, RestoreOfAnUncertainWriteCompletesAnInterruptedMark) {
  bool is_interrupted = true;
  for (int step_count = 1; is_interrupted; ++step_count) {
    OutcomeModel cluster({"registry", 1}, kFirstVersion);
    const auto empty_backup = cluster.create_backup();
    ASSERT_TRUE(cluster.commit(make_requests().back()));
    const auto full_backup = cluster.create_backup();
    cluster.restore_backup(empty_backup, "north/", false, 2);
    const auto uncertain_backup = cluster.create_backup();
    cluster.restore_backup(full_backup, "north/");
    is_interrupted = start_restore(cluster, empty_backup, "north/", step_count);
    cluster.restore_backup(uncertain_backup, "north/");
    ASSERT_EQ(list_states(cluster, "north/a"), std::set{kUncertain}) << step_count;
  }
}

TEST_F(OutcomeBatchTest, CopyIsMarkedAlthoughAnotherCommitHasReplacedItBeforeItsName) {
  v1::CommitRequest request = make_request("id", {"south/a", "south/b"});
  request.set_outcome_key("north/a");
  const Timestamp version = cluster_.commit(request).value().version();
  request.mutable_mutations()->RemoveLast();
  for (int step_count = 1; step_count <= 4; ++step_count) {
    OutcomeModel other({"other", 2}, 2 * kFirstVersion);
    other.has_step_per_call = true;
    const auto steps = other.plan_restore(cluster_.create_backup(), "south/b");
    for (int step = 0; step < step_count; ++step) ASSERT_TRUE(OutcomeModel::run_restore_step(*steps));
    // It is outside the restore's range, and commits until the name is marked.
    EXPECT_EQ(describe_reply(other.commit(request)), step_count < 4 ? kCommitted : kRefused);
    while (other.state.records["south/b"].value == 0) ASSERT_TRUE(OutcomeModel::run_restore_step(*steps));
    for (const auto& [location, cell] : other.state.cells) {
      EXPECT_TRUE(std::ranges::any_of(
          list_commits(cell.outcome.value()),
          [&](const wire::StoredOutcome& part) { return part.response().version() == version; }))
          << step_count;
    }
  }
}

TEST_F(OutcomeBatchTest, DelayedMarkLeavesACertainCellAlone) {
  ASSERT_EQ(commit(make_requests().back()), kCommitted);
  const auto steps = other_.plan_restore(cluster_.create_backup(), "north/");
  while (OutcomeModel::run_restore_step(*steps) && steps->size() > 1) {
  }
  other_.get_settings().mutable_restores(0)->set_records_version(other_.generate_version());
  other_.publish_map();
  ASSERT_TRUE(other_.put_requests.front().precedes_records());
  for (const v1::PutOutcomesRequest& request : std::vector(other_.put_requests))
    EXPECT_EQ(other_.put_outcomes(request), !request.precedes_records());
  EXPECT_EQ(list_states(other_, "north/a"), std::set{kInEffect});
}

TEST_F(OutcomeBatchTest, MarkWritesACellOfAnotherKeyspaceThatIsAlreadyUncertain) {
  const auto empty_backup = cluster_.create_backup();
  ASSERT_EQ(commit(make_requests().back()), kCommitted);
  cluster_.restore_backup(empty_backup, "north/", false, 2);
  const Timestamp version = cluster_.generate_version();
  cluster_.restore_backup(empty_backup, "north/", false, 2);
  for (const auto& [location, cell] : cluster_.state.cells)
    EXPECT_EQ(cell.version > version, is_copy_cell(location.second));
}

TEST_F(OutcomeBatchTest, CallsDependOnTheVolumeCountAndWriteOneVolumeEach) {
  for (int index = 0; index < 300; ++index) {
    const std::string suffix = std::to_string(index);
    v1::CommitRequest request = make_request(suffix, {"north/" + suffix, "state/" + suffix});
    request.set_outcome_key("north/" + suffix);
    ASSERT_EQ(commit(request), kCommitted);
  }
  other_.restore_backup(cluster_.create_backup(), "north/");
  EXPECT_EQ(other_.state.cells.size(), 600);
  // Two phases and two keyspaces.
  ASSERT_EQ(other_.put_requests.size(), 4 * OutcomeModel::kVolumeCount);
  std::map<Timestamp, VolumeId> volumes;
  for (const auto& [location, cell] : other_.state.cells)
    EXPECT_EQ(volumes.try_emplace(cell.version, location.first).first->second, location.first);
}

}  // namespace
}  // namespace twinstore
