#include "replication/lineage.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace twinstore
