// The behaviour of the installed RocksDB on which right answers depend.

#include "storage/cell_database.h"

#include <gtest/gtest.h>
#include <rocksdb/cache.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <future>
#include <thread>

#include "storage/cell_ingester.h"
#include "storage/cell_recovery.h"
#include "storage/cell_verification.h"
#include "storage/space_reclaimer.h"
#include "tests/storage/store_fixture.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

class CellDatabaseTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(database_.open(CellOpenMode::kCreate)); }

  static std::string make_key(int index) { return fmt::format("r{:06}", index); }

  void write_mutation(const CellMutation& mutation) { ASSERT_TRUE(database_.write({&mutation, 1})); }

  void write_cells(int first_index, int count, size_t value_bytes) {
    auto cells = std::make_shared<CellMap>();
    for (int index = first_index; index < first_index + count; ++index)
      (*cells)[make_key(index)] = expected_[make_key(index)] = generate_bytes(++seed_, value_bytes);
    write_mutation(StoreBatch{.space = kSpace, .cells = cells});
  }

  void remove_volume() {
    write_mutation(VolumeRemoval{kSpace.volume});
    expected_.clear();
  }

  void write_two_tables_in_one_level() {
    for (int index = 0; index < 10'000; index += 500) write_cells(index, 500, 4000);
    ASSERT_TRUE(database_.flush());
    ASSERT_TRUE(database_.compact_range(get_space_range(kCellKeyTag, kSpace)));
    // The third holds the header.
    ASSERT_EQ(list_cell_files(database_).size(), 3);
  }

  // Tables that are opened while the result exists load their index partitions on demand.
  std::shared_ptr<void> fill_pinned_share() {
    rocksdb::Cache::Handle* handle = nullptr;
    const auto cache = options_.block_cache;
    EXPECT_TRUE(cache->Insert("filler", nullptr, cache->GetCapacity() / 2, nullptr, &handle).ok());
    return {handle, [cache](auto* entry) { cache->Release(entry, true); }};
  }

  // Closes the database.
  void damage_first_block_of_second_table() {
    const std::string path = list_cell_files(database_).at(1).path;
    database_.close();
    flip_bit(path, 100);
  }

  Result<CellPage> scan_cells(const rocksdb::Snapshot* snapshot = nullptr) {
    return database_.scan({.space = kSpace, .max_bytes = SIZE_MAX}, snapshot);
  }

  void expect_cells(const std::map<std::string, std::string>& expected, const rocksdb::Snapshot* snapshot) {
    const CellPage page = scan_cells(snapshot).value();
    EXPECT_EQ(page.cells.size(), expected.size());
    EXPECT_TRUE(std::map(page.cells.begin(), page.cells.end()) == expected);
  }

  static constexpr CellSpace kSpace{1, 1};
  TemporaryDirectory directory_;
  Disk disk_{directory_.get_path(), DiskMode::kModelledSsd, false};
  const CellDatabaseOptions options_{.pool = std::make_shared<ThreadPool>(),
                                     .block_cache = create_block_cache(1 << 20),
                                     .write_buffer_bytes = 256 << 20,
                                     .on_background_error = [](const Error& error) {
                                       EXPECT_EQ(error.code, ErrorCode::kDataLoss) << error.message;
                                     }};
  CellDatabase database_{disk_, directory_.get_path() / "cells", options_};
  std::map<std::string, std::string> expected_;
  uint64_t seed_ = 0;
};

TEST_F(CellDatabaseTest, CacheOnlyReadDoesNotWaitForAnUncachedIndex) {
  constexpr int kKeyCount = 60'000;
  const std::string key = make_key(kKeyCount / 2);
  const auto filler = fill_pinned_share();
  write_cells(0, kKeyCount, 100);
  ASSERT_TRUE(database_.flush());
  ASSERT_TRUE(database_.compact_range(get_space_range(kCellKeyTag, kSpace)));
  options_.block_cache->EraseUnRefEntries();
  // This opens the table, and caches the filter partition of `key` without its index partition.
  ASSERT_EQ(database_.read(kSpace, key + "-absent").value(), std::nullopt);
  disk_.set_faults({.is_hung = true});
  CellValue value;
  auto is_cached = std::async(std::launch::async, [&] { return database_.try_read(kSpace, key, value); });
  EXPECT_EQ(is_cached.wait_for(20s), std::future_status::ready);
  disk_.set_faults({});
  EXPECT_FALSE(is_cached.get());
  EXPECT_EQ(database_.read(kSpace, key).value(), expected_[key]);
}

TEST_F(CellDatabaseTest, ManifestOfSeveralBlocksPassesVerification) {
  for (int index = 0; database_.find_manifest().value().size < 100'000; ++index) {
    const auto cells =
        std::make_shared<CellMap>(CellMap{{make_key(index) + std::string(1000, 'k'), "value"}});
    write_mutation(StoreBatch{.space = kSpace, .cells = cells});
    ASSERT_TRUE(database_.flush());
    ASSERT_TRUE(verify_cell_manifest(database_));
  }
}

TEST_F(CellDatabaseTest, ReclaimerDropsExpiredCellsThatNoWriteOverlaps) {
  const auto cells = std::make_shared<CellMap>();
  for (int index = 0; index < 100; ++index)
    (*cells)[kExpiringKeyPrefix + make_key(index)] =
        encode_integer<uint64_t>(index) + generate_bytes(index, 500);
  write_mutation(StoreBatch{.space = kSpace, .cells = cells});
  ASSERT_TRUE(database_.flush());
  ASSERT_TRUE(database_.compact_range(get_space_range(kCellKeyTag, kSpace)));
  database_.set_expiry_timestamp(60);
  ASSERT_TRUE(SpaceReclaimer(database_).reclaim_space(0));
  EXPECT_EQ(scan_cells().value().cells.size(), 40);
}

TEST_F(CellDatabaseTest, ReclaimerFreesDeletedRecordsBesideManySmallCells) {
  const auto small_cells = std::make_shared<CellMap>();
  for (int index = 0; index < 10'000; ++index)
    (*small_cells)[kExpiringKeyPrefix + make_key(index)] = generate_bytes(index, 40);
  write_mutation(StoreBatch{.space = kSpace, .cells = small_cells});
  write_cells(0, 500, 7000);
  ASSERT_TRUE(database_.flush());
  const auto deletions = std::make_shared<CellMap>();
  for (const auto& [key, value] : expected_) (*deletions)[key] = std::nullopt;
  write_mutation(StoreBatch{.space = kSpace, .cells = deletions});
  ASSERT_TRUE(SpaceReclaimer(database_).reclaim_space(0));
  EXPECT_LT(database_.estimate_volume_bytes(kSpace.volume), 1'000'000);
  EXPECT_EQ(scan_cells().value().cells.size(), small_cells->size());
}

class ReclaimerPinTest : public CellDatabaseTest {
 protected:
  void write_large_value(CellSpace space) {
    const auto cells = std::make_shared<CellMap>(CellMap{{make_key(0), generate_bytes(++seed_, 100'000)}});
    write_mutation(StoreBatch{.space = space, .cells = cells});
  }

  void drop_generation(CellSpace space) {
    write_mutation(StoreBatch{.space = {space.volume, 9}, .dropped_generation = space.generation});
  }

  // Returns the spaces that still have value files.
  std::set<CellSpace> run_reclaimer() {
    EXPECT_TRUE(reclaimer_.reclaim_space(0));
    std::set<CellSpace> spaces;
    for (const auto& [space, files] : database_.get_values().list_files()) spaces.insert(space);
    return spaces;
  }

  SpaceReclaimer reclaimer_{database_};
};

TEST_F(ReclaimerPinTest, SnapshotKeepsOnlyTheValuesOfItsGeneration) {
  constexpr CellSpace kOtherGeneration{kSpace.volume, 0};
  constexpr CellSpace kOtherVolume{2, kSpace.generation};
  write_cells(0, 10, 100'000);
  write_large_value(kOtherGeneration);
  write_large_value(kOtherVolume);
  const rocksdb::Snapshot* snapshot = database_.create_snapshot({kSpace});
  drop_generation(kSpace);
  drop_generation(kOtherGeneration);
  EXPECT_EQ(run_reclaimer(), (std::set{kSpace, kOtherVolume}));
  // The pinned garbage does not stop the search for later garbage.
  drop_generation(kOtherVolume);
  EXPECT_EQ(run_reclaimer(), std::set{kSpace});
  expect_cells(expected_, snapshot);
  database_.release_snapshot(snapshot);
  EXPECT_TRUE(run_reclaimer().empty());
}

TEST_F(ReclaimerPinTest, PinWithoutASpaceKeepsAllValues) {
  write_large_value(kSpace);
  std::optional<ReadPins::Pin> pin(std::in_place, database_.get_read_pins());
  drop_generation(kSpace);
  EXPECT_EQ(run_reclaimer(), std::set{kSpace});
  pin.reset();
  EXPECT_TRUE(run_reclaimer().empty());
}

TEST_F(ReclaimerPinTest, OverlappingSnapshotsKeepTheirOwnValues) {
  write_cells(0, 10, 100'000);
  const rocksdb::Snapshot* earlier_snapshot = database_.create_snapshot({kSpace});
  for (int round = 0; round < 4; ++round) {
    const auto earlier_cells = expected_;
    write_cells(0, 10, 100'000);
    run_reclaimer();
    const rocksdb::Snapshot* later_snapshot = database_.create_snapshot({kSpace});
    run_reclaimer();
    expect_cells(earlier_cells, earlier_snapshot);
    database_.release_snapshot(std::exchange(earlier_snapshot, later_snapshot));
  }
  database_.release_snapshot(earlier_snapshot);
}

TEST_F(ReclaimerPinTest, TablesAreCompactedAfterASnapshotOfAnotherSpaceEnds) {
  write_cells(0, 500, 7000);
  ASSERT_TRUE(database_.flush());
  const rocksdb::Snapshot* snapshot = database_.create_snapshot({{2, 0}});
  drop_generation(kSpace);
  run_reclaimer();
  database_.release_snapshot(snapshot);
  run_reclaimer();
  EXPECT_LT(database_.estimate_volume_bytes(kSpace.volume), 1'000'000);
}

TEST_F(CellDatabaseTest, ScanReportsDamageAtStartOfTable) {
  write_two_tables_in_one_level();
  damage_first_block_of_second_table();
  ASSERT_TRUE(database_.open(CellOpenMode::kExisting));
  const Result<CellPage> page = scan_cells();
  ASSERT_FALSE(page) << "the scan returned " << page->cells.size() << " of " << expected_.size() << " cells";
  EXPECT_EQ(page.error().code, ErrorCode::kDataLoss);
}

TEST_F(CellDatabaseTest, ScanReportsTruncationOfAnOpenTable) {
  write_cells(0, 10'000, 400);
  ASSERT_TRUE(database_.flush());
  ASSERT_TRUE(scan_cells());
  const CellFile file = list_cell_files(database_).at(0);
  std::filesystem::resize_file(file.path, file.size / 3 | 1);
  const Result<CellPage> page = scan_cells();
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kDataLoss);
}

TEST_F(CellDatabaseTest, CopyReportsDamageAtStartOfTable) {
  write_two_tables_in_one_level();
  // Moves the header out of the damaged table.
  write_cells(0, 1, 10);
  ASSERT_TRUE(database_.flush());
  damage_first_block_of_second_table();
  ASSERT_TRUE(database_.open(CellOpenMode::kReadOnly));
  CellDatabase target(disk_, directory_.get_path() / "target", options_);
  ASSERT_TRUE(target.open(CellOpenMode::kCreate));
  const Result<> result = copy_volume(database_, kSpace.volume, target);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kDataLoss);
}

TEST_F(CellDatabaseTest, CopyThatDoesNotFitTakesNoSpaceAndOneThatFitsNeedsNoMoreThanItsSize) {
  write_cells(0, 3000, 2000);
  write_cells(3000, 200, 25'000);
  ASSERT_TRUE(database_.flush());
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, true);
  disk.set_faults({.capacity_bytes = 11'000'000});
  CellDatabase target(disk, directory.get_path() / "cells", options_);
  ASSERT_TRUE(target.open(CellOpenMode::kCreate));

  const Result<> result = copy_volume(database_, kSpace.volume, target);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kResourceExhausted) << result.error().message;
  EXPECT_EQ(target.get_sequence(), 0);
  EXPECT_LT(disk.get_used_bytes(), 100'000);

  disk.set_faults({.capacity_bytes = 12'800'000});
  ASSERT_TRUE(copy_volume(database_, kSpace.volume, target));
  ASSERT_TRUE(open_cells(target, CellOpenMode::kExisting, {.verify_checksums = true}));
  const CellPage page = target.scan({.space = kSpace, .max_bytes = SIZE_MAX}, nullptr).value();
  EXPECT_TRUE(std::map(page.cells.begin(), page.cells.end()) == expected_);
}

// The offsets reach the first and the last data block, the index and the footer.
TEST_F(CellDatabaseTest, TransientReadFaultDuringAnIngestionIsAnErrorOrHarmless) {
  constexpr int kCellCount = 40;
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, true);
  for (const bool is_bit_flip : {false, true}) {
    for (uint64_t offset = 100, table_bytes = UINT64_MAX; offset < table_bytes; offset += 1000) {
      SCOPED_TRACE(fmt::format("is_bit_flip {}, offset {}", is_bit_flip, offset));
      CellDatabase target(disk, directory.get_path() / fmt::format("{}-{}", is_bit_flip, offset), options_);
      ASSERT_TRUE(target.open(CellOpenMode::kCreate));
      CellIngester ingester(target, kSpace);
      ChunkWriter chunk(false, 0);
      for (int index = 0; index < kCellCount; ++index)
        chunk.add_cell(make_key(index), generate_bytes(index + 1, 400));
      ASSERT_EQ(ingester.add_chunk(chunk.finish({.is_last = true})).value(),
                CellIngester::Outcome::kFirstFilesReady);
      const std::filesystem::path path = find_files(target.get_directory(), ".tmp").at(0);
      struct stat attributes{};
      ASSERT_EQ(::stat(path.c_str(), &attributes), 0);
      table_bytes = attributes.st_size;
      const std::filesystem::path link_path = target.get_directory() + ".link";
      std::filesystem::create_hard_link(path, link_path);

      if (is_bit_flip) flip_bit(link_path, offset);
      disk.set_faults({.unreadable_inode = is_bit_flip ? 0 : attributes.st_ino, .unreadable_offset = offset});
      const bool is_ingested = ingester.ingest_files().has_value();
      disk.set_faults({});
      if (is_bit_flip) flip_bit(link_path, offset);
      if (is_ingested) EXPECT_EQ(target.scan({.space = kSpace}, nullptr).value().cells.size(), kCellCount);
    }
  }
}

TEST_F(CellDatabaseTest, CompactionReportsDamageAtStartOfTable) {
  write_two_tables_in_one_level();
  damage_first_block_of_second_table();
  ASSERT_TRUE(database_.open(CellOpenMode::kExisting));
  const Result<bool> result = database_.compact_range(get_space_range(kCellKeyTag, kSpace));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kDataLoss);
}

// The offsets reach data, index, filter, tombstone and property blocks, and the large value.
TEST_F(CellDatabaseTest, DamageAnywhereIsAnErrorOrHarmless) {
  write_cells(0, 60, 100);
  ASSERT_TRUE(database_.flush());
  remove_volume();
  write_cells(20, 60, 100);
  ASSERT_TRUE(database_.flush());
  write_cells(30, 10, 100);
  write_cells(50, 1, 8192);
  ASSERT_TRUE(database_.flush());
  int failed_scan_count = 0;
  for (const CellFile& file : list_cell_files(database_)) {
    for (uint64_t offset = 0; offset < file.size; offset += offset + 1800 < file.size ? 2003 : 3) {
      SCOPED_TRACE(fmt::format("{} at offset {} of {}", file.path, offset, file.size));
      database_.close();
      flip_bit(file.path, offset);
      options_.block_cache->EraseUnRefEntries();
      if (database_.open(CellOpenMode::kReadOnly)) {
        const Result<CellPage> page = scan_cells();
        failed_scan_count += page ? 0 : 1;
        EXPECT_TRUE(!page || std::map(page->cells.begin(), page->cells.end()) == expected_);
        for (const int index : {0, 20, 35, 50, 79}) {
          const std::string key = make_key(index);
          const CellValue expected = expected_.contains(key) ? CellValue(expected_[key]) : std::nullopt;
          EXPECT_TRUE(database_.read(kSpace, key).value_or(expected) == expected) << key;
        }
      }
      flip_bit(file.path, offset);
    }
  }
  EXPECT_GT(failed_scan_count, 10);
}

TEST_F(CellDatabaseTest, DamagedIndexPartitionFailsScanAndCompaction) {
  write_cells(0, 1000, 4000);
  ASSERT_TRUE(database_.flush());
  ASSERT_TRUE(database_.compact_range(get_space_range(kCellKeyTag, kSpace)));
  const CellFile file = list_cell_files(database_).at(0);
  database_.close();
  // The index partitions precede the few small blocks that end the table.
  flip_bit(file.path, file.size - 2000);
  options_.block_cache->EraseUnRefEntries();
  const Result<> opened = database_.open(CellOpenMode::kExisting);
  EXPECT_TRUE(!opened && opened.error().code == ErrorCode::kDataLoss);
  database_.close();
  const auto filler = fill_pinned_share();
  ASSERT_TRUE(database_.open(CellOpenMode::kExisting));
  EXPECT_FALSE(scan_cells());
  EXPECT_FALSE(database_.compact_range(get_space_range(kCellKeyTag, kSpace)));
}

TEST_F(CellDatabaseTest, ScanOmitsCellsOfRemovedVolume) {
  write_two_tables_in_one_level();
  const auto earlier_cells = expected_;
  const rocksdb::Snapshot* earlier_snapshot = database_.create_snapshot({kSpace});
  write_cells(20'000, 10, 10);
  remove_volume();
  write_cells(9000, 10, 10);
  expect_cells(expected_, nullptr);
  ASSERT_TRUE(database_.flush());
  expect_cells(expected_, nullptr);
  // The snapshot keeps the removed cells in the last level, beside the range tombstone.
  ASSERT_TRUE(database_.compact_range(get_space_range(kCellKeyTag, kSpace)));
  expect_cells(expected_, nullptr);
  expect_cells(earlier_cells, earlier_snapshot);
  for (const CellOpenMode mode : {CellOpenMode::kExisting, CellOpenMode::kReadOnly}) {
    ASSERT_TRUE(database_.open(mode));
    expect_cells(expected_, nullptr);
  }
}

TEST_F(CellDatabaseTest, ScanOmitsCellsOfDroppedGenerationBesideOtherTombstones) {
  write_cells(0, 100, 10);
  ASSERT_TRUE(database_.flush());
  write_mutation(VolumeRemoval{0});
  write_mutation(StoreBatch{.space = {kSpace.volume, 0}, .dropped_generation = kSpace.generation});
  write_mutation(VolumeRemoval{2});
  expected_.clear();
  write_cells(50, 10, 10);
  expect_cells(expected_, nullptr);
  ASSERT_TRUE(database_.flush());
  expect_cells(expected_, nullptr);
}

TEST_F(CellDatabaseTest, CacheOnlyReadIsNeverStaleOrWronglyAbsent) {
  constexpr int kKeyCount = 60'000;
  write_cells(0, kKeyCount, 100);
  ASSERT_TRUE(database_.flush());
  ASSERT_TRUE(database_.compact_range(get_space_range(kCellKeyTag, kSpace)));
  write_cells(kKeyCount / 4, kKeyCount / 2, 100);
  write_cells(0, 100, 10'000);
  ASSERT_TRUE(database_.flush());
  ASSERT_TRUE(database_.open(CellOpenMode::kExisting));
  std::map<bool, int> counts;
  for (int step = 0; step < 5000; ++step) {
    const std::string key = make_key(static_cast<int>(XXH3_64bits(&step, sizeof(step)) % kKeyCount));
    CellValue value;
    const bool is_cached = database_.try_read(kSpace, key, value);
    ++counts[is_cached];
    ASSERT_TRUE((is_cached ? value : database_.read(kSpace, key).value()) == expected_[key]) << key;
  }
  EXPECT_GT(counts[true], 100);
  EXPECT_GT(counts[false], 100);
}

TEST_F(CellDatabaseTest, ExpiringCellIsFoundWhileItsFilterIsRebuilt) {
  const auto get_key = [](int index) { return kExpiringKeyPrefix + std::to_string(index); };
  std::atomic<bool> is_finished = false;
  const std::jthread rebuilder([&] {
    while (!is_finished) EXPECT_TRUE(database_.rebuild_expiring_filters());
  });
  constexpr int kKeyCount = 30'000;
  for (int index = 0; index < kKeyCount; ++index) {
    EXPECT_EQ(database_.read(kSpace, get_key(index)).value(), std::nullopt);
    write_mutation(StoreBatch{.space = kSpace,
                              .cells = std::make_shared<CellMap>(CellMap{{get_key(index), "outcome"}})});
    EXPECT_EQ(database_.read(kSpace, get_key(index / 2)).value(), "outcome");
  }
  is_finished = true;
  for (int index = 0; index < kKeyCount; ++index)
    EXPECT_EQ(database_.read(kSpace, get_key(index)).value(), "outcome");
}

TEST_F(CellDatabaseTest, ReopenKeepsFlushedSequenceAndDropsLaterBatches) {
  write_cells(0, 100, 100);
  const uint64_t sequence = database_.flush().value();
  const auto flushed_cells = expected_;
  write_cells(50, 100, 100);
  ASSERT_TRUE(database_.open(CellOpenMode::kExisting));
  EXPECT_EQ(database_.get_sequence(), sequence);
  expect_cells(flushed_cells, nullptr);
}

}  // namespace
}  // namespace twinstore
