// The owner's check of an undo's commit against the writes that the undo has not seen in the feed.
#include "tests/sim/scenario_test.h"
#include "transaction/overwrite_tracker.h"

namespace twinstore::sim {
namespace {

class UndoCommitTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster(2); }

  v1::CommitResponse commit_request(v1::CommitRequest request) {
    request.set_transaction_id(fmt::format("id-{}", ++request_count_));
    return wait_for_commit(start_commit(request, get_owner())).value();
  }

  Timestamp commit_add(bool returns_value = false) {
    v1::CommitRequest request = make_increments("", {kKey});
    request.mutable_mutations(0)->mutable_add()->set_return_value(returns_value);
    return commit_request(request).version();
  }

  Timestamp commit_delete() {
    v1::CommitRequest request = make_put("", kKey, "");
    request.mutable_mutations(0)->mutable_delete_();
    return commit_request(request).version();
  }

  // Returns whether `request` commits. Otherwise its key must be a conflict.
  bool commit_undo(v1::CommitRequest request, Timestamp feed_version) {
    request.set_undo_version(INT64_MAX);
    request.set_undo_feed_version(feed_version);
    const v1::CommitResponse response = commit_request(request);
    if (response.outcome() == v1::OUTCOME_COMMITTED) return true;
    EXPECT_EQ(std::ranges::count(response.conflicts(), kKey, &v1::Record::key), 1);
    return false;
  }

  bool commit_subtraction(Timestamp feed_version) {
    return commit_undo(make_increments("", {kKey}), feed_version);
  }

 private:
  int request_count_ = 0;
};

TEST_F(UndoCommitTest, SubtractionPassesOnlyPlainAdds) {
  Timestamp feed_version = commit_add();
  ASSERT_TRUE(commit_subtraction(feed_version));
  commit_add();
  EXPECT_TRUE(commit_subtraction(feed_version));
  for (const bool is_delete : {true, false}) {
    const Timestamp overwrite_version = is_delete ? commit_delete() : commit_add(/*returns_value=*/true);
    commit_add();
    EXPECT_FALSE(commit_subtraction(feed_version));
    feed_version = overwrite_version;
    EXPECT_TRUE(commit_subtraction(feed_version));
  }
}

TEST_F(UndoCommitTest, PutOfAnAbsentRecordFailsAfterItsCreationAndDeletion) {
  v1::CommitRequest request = make_put("", kKey, "earlier");
  request.add_conditions()->set_key(kKey);
  const Timestamp feed_version = commit_delete();
  commit_add();
  const Timestamp delete_version = commit_delete();
  EXPECT_FALSE(commit_undo(request, feed_version));
  EXPECT_TRUE(commit_undo(request, delete_version));
}

TEST_F(UndoCommitTest, NewOwnerRefusesWhatItCannotKnow) {
  const Timestamp feed_version = commit_add();
  ASSERT_TRUE(commit_subtraction(feed_version));
  commit_delete();
  const DiskId former_owner = get_owner();
  cut_power({former_owner});
  ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner && is_activated(); }));
  restart({former_owner});
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_FALSE(commit_subtraction(feed_version));
}

TEST_F(UndoCommitTest, OverwriteCountsAfterTheTrackerHasDroppedIt) {
  const Timestamp feed_version = commit_add();
  ASSERT_TRUE(commit_subtraction(feed_version));
  commit_delete();
  v1::CommitRequest request;
  for (size_t index = 0; index < OverwriteTracker::kMaxKeyCount; ++index)
    add_put(request, fmt::format("north/{}", index), "");
  const Timestamp last_version = commit_request(request).version();
  EXPECT_FALSE(commit_subtraction(feed_version));
  EXPECT_TRUE(commit_subtraction(last_version));
}

}  // namespace
}  // namespace twinstore::sim
