#include "replication/lineage.h"

#include <gtest/gtest.h>

#include "upgrade/replication/lineage_reconstruction.h"

namespace twinstore {
namespace {

// Epoch 1 wrote entries 1 to 10, epoch 3 wrote 11 to 20, and epoch 4 continues from 21.
wire::Lineage make_lineage() {
  return extend_lineage(extend_lineage(extend_lineage({}, 0, 1), 10, 3), 20, 4);
}

TEST(Lineage, NamesTheEpochOfEachIndex) {
  const wire::Lineage lineage = make_lineage();
  EXPECT_EQ(get_epoch_at(lineage, 0), 0);
  EXPECT_EQ(get_epoch_at(lineage, 10), 1);
  EXPECT_EQ(get_epoch_at(lineage, 11), 3);
  EXPECT_EQ(get_epoch_at(lineage, 1000), 4);
}

TEST(Lineage, ExcludesEntriesOfOtherHistories) {
  const wire::Lineage lineage = make_lineage();
  EXPECT_EQ(clip_run(lineage, {1, 5, 14})->last, 10);
  EXPECT_FALSE(clip_run(lineage, {1, 11, 14}));
  EXPECT_FALSE(clip_run(lineage, {2, 11, 12}));
}

TEST(Lineage, ExtendingDropsEpochsAfterTheLastIndex) {
  const wire::Lineage lineage = extend_lineage(make_lineage(), 10, 5);
  EXPECT_EQ(lineage.epochs_size(), 2);
  EXPECT_EQ(get_epoch_at(lineage, 11), 5);
}

TEST(Lineage, PruningKeepsUncommittedAndRecentEpochs) {
  wire::Lineage lineage;
  for (Epoch epoch = 1; epoch <= 300; ++epoch) lineage = extend_lineage(lineage, epoch - 1, epoch);
  prune_lineage(lineage, 100);
  EXPECT_EQ(lineage.epochs_size(), 300);
  prune_lineage(lineage, 200);
  EXPECT_EQ(get_epoch_at(lineage, 72), 0);
  EXPECT_EQ(get_epoch_at(lineage, 73), 73);
  EXPECT_EQ(get_epoch_at(lineage, 300), 300);
}

TEST(Lineage, KeepsEachNonceWithItsRow) {
  wire::Lineage complete = extend_lineage({}, 0, 1);
  // As release 0.2.0 stored it.
  complete.clear_nonces();
  EXPECT_EQ(get_nonce_at(complete, 1), 0);
  complete = extend_lineage(complete, 1, 2, 999);
  for (uint32_t index = 2; index <= 300; ++index)
    complete = extend_lineage(complete, index - 1, index + 1, index);
  wire::Lineage lineage = complete;
  prune_lineage(lineage, 200);
  EXPECT_EQ(get_nonce_at(lineage, 73), 73);
  prepend_ancestors(lineage, complete, 0);
  EXPECT_EQ(get_nonce_at(lineage, 1), 0);
  for (uint32_t index = 2; index <= 300; ++index) EXPECT_EQ(get_nonce_at(lineage, index), index);
}

TEST(Lineage, TakesAncestorsOnlyFromAHistoryThatHasItsFirstEpoch) {
  wire::Lineage lineage = extend_lineage({}, 20, 4);
  prepend_ancestors(lineage, extend_lineage(make_lineage(), 15, 5), 0);
  EXPECT_EQ(get_epoch_at(lineage, 20), 0);
  prepend_ancestors(lineage, make_lineage(), 12);
  EXPECT_EQ(get_epoch_at(lineage, 10), 0);
  EXPECT_EQ(get_epoch_at(lineage, 12), 3);
  EXPECT_EQ(get_epoch_at(lineage, 21), 4);
}

// The pruned lineage begins with epoch 7 at index 11, and has one entry per epoch.
class LineageReconstructionTest : public testing::Test {
 protected:
  LineageReconstructionTest() {
    for (int row = 0; row < kMinLineageRowCount; ++row) pruned_ = extend_lineage(pruned_, 10 + row, 7 + row);
  }

  // The copy's base is entry 5/3. After `runs`, its log has `row_count` rows of the pruned lineage.
  void add_copy(std::vector<LogRun> runs, int row_count = kMinLineageRowCount) {
    wire::SealReply& reply = replies_[replies_.size()];
    reply.set_applied_epoch(5);
    reply.set_applied_index(3);
    for (int row = 0; row < row_count; ++row)
      runs.push_back({pruned_.epochs(row), pruned_.first_indexes(row), pruned_.first_indexes(row)});
    for (const LogRun& run : runs) {
      wire::EntryRun& stored = *reply.add_runs();
      stored.set_epoch(run.epoch);
      stored.set_first(run.first);
      stored.set_last(run.last);
    }
  }

  Epoch reconstruct_epoch_at(LogIndex index) {
    return get_epoch_at(reconstruct_pruned_rows(pruned_, replies_), index);
  }

  wire::Lineage pruned_;
  std::map<DiskId, wire::SealReply> replies_;
};

TEST_F(LineageReconstructionTest, PrefersAnEpochWhoseOwnerServed) {
  add_copy({{5, 4, 10}, {6, 9, 10}});
  EXPECT_EQ(reconstruct_epoch_at(9), 6);
  EXPECT_EQ(reconstruct_epoch_at(8), 5);
  EXPECT_EQ(reconstruct_epoch_at(3), 5);
}

TEST_F(LineageReconstructionTest, LeavesAnAmbiguousIndexToAnotherCopy) {
  add_copy({{5, 4, 10}, {6, 10, 10}});
  EXPECT_EQ(reconstruct_epoch_at(10), 0);
  add_copy({{5, 4, 10}});
  EXPECT_EQ(reconstruct_epoch_at(10), 5);
}

TEST_F(LineageReconstructionTest, IgnoresACopyThatWasNotInSyncAtThePruning) {
  add_copy({{5, 4, 10}}, 3);
  EXPECT_EQ(reconstruct_epoch_at(10), 0);
  add_copy({{5, 4, 9}, {6, 10, 10}});
  EXPECT_EQ(reconstruct_epoch_at(10), 6);
}

}  // namespace
}  // namespace twinstore
