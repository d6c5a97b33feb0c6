// Each generation has its own files: what a drop, a snapshot and a compaction cost the others.

#include <gmock/gmock.h>

#include "storage/space_reclaimer.h"
#include "tests/storage/database_fixture.h"

namespace twinstore {
namespace {

constexpr CellSpace kOtherSpace{2, 0};

class VolumeFilesTest : public DatabaseFixture {
 protected:
  // Records of 1,000 bytes, or their deletions.
  void write_records(CellSpace space, int count, int key_interval = 1, bool is_deletion = false) {
    CellMap cells;
    for (int index = 0; index < count; index += key_interval)
      cells[make_key(index)] = is_deletion ? CellValue() : generate_bytes(++seed_, 1000);
    write_cells(space, std::move(cells));
    flush_cells(space.volume);
  }

  void limit_free_space(uint64_t free_bytes) {
    disk_.set_faults({.capacity_bytes = disk_.get_used_bytes() + free_bytes});
  }
};

TEST_F(VolumeFilesTest, DropReadsNothingAndNeedsNoFreeSpaceForTables) {
  write_cells(0, 5000, 1000);
  flush_cells();
  write_records(kOtherSpace, 5000);
  reopen_database();
  run_background_work();
  limit_free_space(4096);
  const auto [read_bytes, written_bytes] = measure_transferred_bytes();
  write_mutation(VolumeRemoval{kOtherSpace.volume});
  run_background_work();
  EXPECT_LT(measure_transferred_bytes().first - read_bytes, 1000);
  EXPECT_LT(measure_transferred_bytes().second - written_bytes, 1000);
  EXPECT_LT(disk_.get_used_bytes(), 5'300'000);
  EXPECT_TRUE(scan_cells().value() == expected_);
}

TEST_F(VolumeFilesTest, AscendingLoadIsWrittenOnce) {
  constexpr int kFlushCount = 24;
  const uint64_t written_bytes = measure_transferred_bytes().second;
  for (int flush = 0; flush < kFlushCount; ++flush) {
    write_cells(flush * 1000, 1000, 1000);
    flush_cells();
    run_background_work();
  }
  EXPECT_LT(measure_transferred_bytes().second - written_bytes, kFlushCount * 1'100'000);
  // These overlap the load.
  write_cells(500, 1000, 1000);
  flush_cells();
  write_cells(kFlushCount * 1000, 1000, 1000);
  flush_cells();
  reopen_database();
  EXPECT_TRUE(scan_cells().value() == expected_);
}

// S28 and S34.
TEST_F(VolumeFilesTest, SnapshotRetainsNoRecordOfAnotherVolume) {
  write_cells(0, 100, 1000);
  write_records(kOtherSpace, 5000);
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  for (int round = 0; round < 4; ++round) write_records(kOtherSpace, 5000);
  run_background_work();
  EXPECT_LT(disk_.get_used_bytes(), 5'400'000);
  write_records(kOtherSpace, 5000, 1, true);
  run_background_work();
  EXPECT_LT(disk_.get_used_bytes(), 200'000);
  EXPECT_TRUE(scan_cells(kSpace, snapshot).value() == expected_);
}

TEST_F(VolumeFilesTest, DeletedRecordsAreFreedOnceTheirSnapshotEnds) {
  write_cells(0, 3000, 1000);
  flush_cells();
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  write_records(kSpace, 3000, 1, true);
  ASSERT_TRUE(compact_all_tables().value());
  run_background_work();
  EXPECT_TRUE(scan_cells(kSpace, snapshot).value() == expected_);
  database_.release_snapshot(snapshot);
  run_background_work();
  EXPECT_LT(disk_.get_used_bytes(), 100'000);
}

TEST_F(VolumeFilesTest, FullDiskFreesTheVersionsThatAFormerSnapshotRetained) {
  write_records(kSpace, 3000);
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  write_records(kSpace, 3000);
  disk_.set_faults({.capacity_bytes = 30'000'000});
  for (int round = 0; round < 3; ++round) write_records(kSpace, 1);
  run_background_work();
  database_.release_snapshot(snapshot);
  ASSERT_GT(disk_.get_used_bytes(), 6'000'000);
  limit_free_space(500'000);
  ASSERT_TRUE(database_.get_budget().is_low());
  run_background_work();
  EXPECT_FALSE(database_.get_budget().is_low());
}

TEST_F(VolumeFilesTest, SnapshotOutlastsTheRemovalAndReturnOfItsVolume) {
  write_cells(0, 3000, 1000);
  flush_cells();
  write_cells(3000, 10, 10);
  const OrderedCells earlier_cells = std::exchange(expected_, {});
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  write_mutation(VolumeRemoval{kSpace.volume});
  write_cells(2000, 10, 10);
  flush_cells();
  run_background_work();
  EXPECT_TRUE(scan_cells().value() == expected_);
  EXPECT_TRUE(scan_cells(kSpace, snapshot).value() == earlier_cells);
  // A crash leaves both directories.
  reopen_database();
  EXPECT_TRUE(scan_cells().value() == expected_);
  EXPECT_LT(disk_.get_used_bytes(), 100'000);
}

TEST_F(VolumeFilesTest, CrashBetweenAHeaderAndItsCatalogStillDropsTheGeneration) {
  write_records({kSpace.volume, 0}, 10);
  write_cells(0, 10, 10);
  flush_cells();
  const std::filesystem::path cells = directory_.get_path() / "cells";
  for (const char* name : {"catalog-1", "catalog-2"}) copy_file(cells / name, directory_.get_path() / name);
  write_mutation(StoreBatch{.space = kSpace, .dropped_generation = 0, .header = "new"});
  for (const char* name : {"catalog-1", "catalog-2"}) rename(directory_.get_path() / name, cells / name);
  reopen_database();
  EXPECT_EQ(database_.get_headers().at(kSpace.volume)->header, "new");
  EXPECT_THAT(scan_cells({kSpace.volume, 0}).value(), testing::IsEmpty());
  EXPECT_TRUE(scan_cells().value() == expected_);
}

TEST_F(VolumeFilesTest, VolumeWithOnlyAHeaderTakesOneFileOfItsSize) {
  for (int round = 0; round < 10; ++round) {
    write_mutation(StoreBatch{.space = kSpace, .header = generate_bytes(round, 1'000'000)});
    flush_cells();
  }
  EXPECT_LT(disk_.get_used_bytes(), 1'010'000);
  reopen_database();
  EXPECT_TRUE(database_.get_headers().at(kSpace.volume)->header == generate_bytes(9, 1'000'000));
}

TEST_F(VolumeFilesTest, SnapshotsRetainBoundedMemory) {
  // The buffer is then 512 KiB.
  disk_.set_faults({.capacity_bytes = 60'000'000});
  for (int round = 0; round < 60; ++round) {
    write_cells(0, 100, 1000);
    ASSERT_TRUE(database_.create_snapshot({kSpace}));
  }
  EXPECT_LT(database_.get_context().run_bytes, 2'000'000);
}

// S38: the compaction's input is larger than the free space, but its output is not.
TEST_F(VolumeFilesTest, DeletionsFreeATableThatIsLargerThanTheFreeSpace) {
  write_records(kSpace, 10'000);
  limit_free_space(6'000'000);
  write_records(kSpace, 10'000, 2, true);
  run_background_work();
  EXPECT_LT(disk_.get_used_bytes(), 5'500'000);
  EXPECT_EQ(scan_cells().value().size(), 5000);
}

TEST_F(VolumeFilesTest, CompactionThatRunsOutOfRoomIsAbandonedWithoutHarm) {
  // The deletions name no record, so the output is larger than estimated.
  write_cells(0, 10'000, 1000);
  flush_cells();
  CellMap deletions;
  for (int index = 0; index < 9000; ++index) deletions[make_key(index) + "-absent"] = std::nullopt;
  write_cells(kSpace, deletions);
  flush_cells();
  limit_free_space(4'000'000);
  const uint64_t used_bytes = disk_.get_used_bytes();
  const uint64_t written_bytes = measure_transferred_bytes().second;
  run_background_work();
  EXPECT_GT(measure_transferred_bytes().second - written_bytes, 2'000'000) << "no compaction started";
  EXPECT_LT(disk_.get_used_bytes(), used_bytes + 100'000);
  write_cells(0, 10, 1000);
  flush_cells();
  disk_.set_faults({});
  ASSERT_TRUE(database_.get_budget().measure_capacity());
  EXPECT_TRUE(compact_all_tables().value());
  EXPECT_TRUE(scan_cells().value() == expected_);
}

TEST_F(VolumeFilesTest, ReclaimerFreesDeletedRecordsBesideManyOutcomes) {
  CellMap outcomes;
  for (int index = 0; index < 10'000; ++index)
    outcomes[kExpiringKeyPrefix + make_key(index)] = generate_bytes(index, 40);
  write_cells(kSpace, outcomes);
  write_cells(0, 500, 7000);
  flush_cells();
  run_background_work();
  CellMap deletions;
  for (const auto& [key, value] : expected_) deletions[key] = std::nullopt;
  write_cells(kSpace, deletions);
  ASSERT_TRUE(SpaceReclaimer(database_).reclaim_space(0));
  run_background_work();
  EXPECT_LT(database_.estimate_volume_bytes(kSpace.volume), 1'000'000);
  EXPECT_EQ(scan_cells().value().size(), outcomes.size());
}

TEST_F(VolumeFilesTest, DebtIsTheFractionOfTheTablesThatStallWrites) {
  // The first flushes fill the other levels.
  for (int round = 0; round < kLevelCount - 1 + 5; ++round) write_records(kSpace, 10);
  EXPECT_DOUBLE_EQ(database_.get_compaction_debt(), 0.25);
  run_background_work();
  EXPECT_EQ(database_.get_compaction_debt(), 0);
}

}  // namespace
}  // namespace twinstore
