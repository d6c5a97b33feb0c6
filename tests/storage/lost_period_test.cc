#include "tests/storage/store_fixture.h"
#include "transaction/command_codec.h"
#include "transaction/volume_state.h"

namespace twinstore {
namespace {

using LostPeriodTest = StoreFixture;

// Disk format 3 has no offsets. A salvage starts the lost period at get_min_later_version() of the state
// before the gap, and ends it at get_max_earlier_version() of a state after it.
TEST_F(LostPeriodTest, EntryWithoutOffsetsBoundsNoLostPeriod) {
  reopen_disk();
  CellBuffer cells(loop_, get_store(), {.volume = 1});
  VolumeState state;
  const auto apply_commit = [&](Timestamp timestamp, uint64_t later_commit_offset) {
    wire::Commit commit;
    commit.set_timestamp(timestamp);
    commit.set_later_commit_offset(later_commit_offset);
    state.apply_commit(commit, cells);
  };
  apply_commit(20, 0);
  EXPECT_EQ(state.get_min_later_version(), 0);
  EXPECT_EQ(state.get_max_earlier_version(), 0);
  apply_commit(30, 5);
  EXPECT_EQ(state.get_min_later_version(), 25);
  EXPECT_EQ(state.get_max_earlier_version(), 30);
}

TEST_F(LostPeriodTest, FirstCommitOfAnEntryEndsTheLostPeriod) {
  reopen_disk();
  CellBuffer cells(loop_, get_store(), {.volume = 1});
  std::string commands;
  for (const Timestamp timestamp : {30, 40}) {
    wire::Commit commit;
    commit.set_timestamp(timestamp);
    commit.set_later_commit_offset(1);
    append_command(commands, CommandKind::kCommit, commit);
  }
  VolumeState state;
  state.apply(commands, cells);
  EXPECT_EQ(state.get_max_version(), 40);
  EXPECT_EQ(state.get_max_earlier_version(), 30);
}

TEST_F(LostPeriodTest, CheckpointWithoutAnOffsetBoundsNoLostPeriod) {
  wire::VolumeCheckpoint checkpoint;
  checkpoint.set_max_timestamp(20);
  VolumeState state;
  state.restore(checkpoint.SerializeAsString());
  EXPECT_EQ(state.get_min_later_version(), 0);
  checkpoint.set_later_commit_offset(0);
  state.restore(checkpoint.SerializeAsString());
  state.restore(state.save());
  EXPECT_EQ(state.get_min_later_version(), 20);
}

}  // namespace
}  // namespace twinstore
