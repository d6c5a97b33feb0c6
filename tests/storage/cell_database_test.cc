// The behaviour of the installed RocksDB on which right answers depend.

#include <rocksdb/cache.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <future>

#include "storage/cell_ingester.h"
#include "storage/cell_verification.h"
#include "storage/log_format.h"
#include "storage/space_reclaimer.h"
#include "tests/storage/database_fixture.h"

namespace twinstore {
namespace {

class CellDatabaseTest : public DatabaseFixture {
 protected:
  // The damage is in the first block of the second table of a level.
  void write_damaged_level() {
    for (int index = 0; index < 10'000; index += 500) write_cells(index, 500, 4000);
    ASSERT_TRUE(compact_all_tables());
    ASSERT_EQ(list_cell_files(database_).size(), 2);
    // The open reads only this later table.
    write_cells(0, 1, 10);
    flush_cells();
    flip_bit(list_cell_files(database_).at(1).path, 100);
    reopen_database();
  }

  // Tables that are opened while the result exists load their index partitions on demand.
  std::shared_ptr<void> fill_pinned_share() {
    rocksdb::Cache::Handle* handle = nullptr;
    const auto cache = options_.block_cache;
    EXPECT_TRUE(cache->Insert("filler", nullptr, cache->GetCapacity() / 2, nullptr, &handle).ok());
    return {handle, [cache](auto* entry) { cache->Release(entry, true); }};
  }

  void expect_cells(const OrderedCells& expected, const CellSnapshot* snapshot) {
    EXPECT_TRUE(scan_cells(kSpace, snapshot).value() == expected);
  }
};

TEST_F(CellDatabaseTest, CacheOnlyReadDoesNotWaitForAnUncachedIndex) {
  constexpr int kKeyCount = 60'000;
  const std::string key = make_key(kKeyCount / 2);
  const auto filler = fill_pinned_share();
  write_cells(0, kKeyCount, 100);
  ASSERT_TRUE(compact_all_tables());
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
  write_cells(0, 1, 1);
  flush_cells();
  TableSet& tables = *database_.get_generations().find_generation(kSpace)->get_view()->tables;
  for (int index = 0; tables.find_manifest().value().size < 100'000; ++index) {
    const auto cells = make_cell_list({{make_key(index) + std::string(1000, 'k'), "value"}});
    write_mutation(StoreBatch{.space = kSpace, .cells = cells});
    flush_cells();
    ASSERT_TRUE(verify_cell_manifest(database_));
  }
}

class ReclaimerPinTest : public CellDatabaseTest {
 protected:
  void write_large_value(CellSpace space) {
    const auto cells = make_cell_list({{make_key(0), generate_bytes(++seed_, 100'000)}});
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
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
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

TEST_F(ReclaimerPinTest, PinKeepsTheValuesOfItsSpace) {
  write_large_value(kSpace);
  std::optional<ReadPins::Pin> pin(std::in_place, database_.get_read_pins(), kSpace);
  drop_generation(kSpace);
  EXPECT_EQ(run_reclaimer(), std::set{kSpace});
  pin.reset();
  EXPECT_TRUE(run_reclaimer().empty());
}

TEST_F(ReclaimerPinTest, OverlappingSnapshotsKeepTheirOwnValues) {
  write_cells(0, 10, 100'000);
  const CellSnapshot* earlier_snapshot = database_.create_snapshot({kSpace}).value();
  for (int round = 0; round < 4; ++round) {
    const auto earlier_cells = expected_;
    write_cells(0, 10, 100'000);
    run_reclaimer();
    const CellSnapshot* later_snapshot = database_.create_snapshot({kSpace}).value();
    run_reclaimer();
    expect_cells(earlier_cells, earlier_snapshot);
    database_.release_snapshot(std::exchange(earlier_snapshot, later_snapshot));
  }
  database_.release_snapshot(earlier_snapshot);
}

TEST_F(CellDatabaseTest, ScanReportsDamageAtStartOfTable) {
  write_damaged_level();
  const Result<OrderedCells> page = scan_cells();
  ASSERT_FALSE(page) << "the scan returned " << page->size() << " of " << expected_.size() << " cells";
  EXPECT_EQ(page.error().code, ErrorCode::kDataLoss);
}

TEST_F(CellDatabaseTest, ScanReportsTruncationOfAnOpenTable) {
  write_cells(0, 10'000, 400);
  flush_cells();
  ASSERT_TRUE(scan_cells());
  const CellFile file = list_cell_files(database_).at(0);
  std::filesystem::resize_file(file.path, file.size / 3 | 1);
  const Result<OrderedCells> page = scan_cells();
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kDataLoss);
}

TEST_F(CellDatabaseTest, VerificationReportsDamageAtStartOfTable) {
  write_damaged_level();
  EXPECT_EQ(open_database(database_, {.verify_checksums = true}).value(), std::set{kSpace.volume});
}

// The offsets reach the first and the last data block, the index and the footer.
TEST_F(CellDatabaseTest, TransientReadFaultDuringAnIngestionIsAnErrorOrHarmless) {
  constexpr int kCellCount = 40;
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, true);
  for (const bool is_bit_flip : {false, true}) {
    for (uint64_t offset = 100, table_bytes = UINT64_MAX; offset < table_bytes; offset += 1000) {
      SCOPED_TRACE(fmt::format("is_bit_flip {}, offset {}", is_bit_flip, offset));
      const std::string cells = directory.get_path() / fmt::format("{}-{}", is_bit_flip, offset);
      CellDatabase target(disk, cells, options_);
      ASSERT_TRUE(open_database(target));
      CellIngester ingester(target, kSpace);
      ChunkWriter chunk(false, 0);
      for (int index = 0; index < kCellCount; ++index)
        chunk.add_cell(make_key(index), generate_bytes(index + 1, 400));
      ASSERT_EQ(ingester.add_chunk(chunk.finish({.is_last = true})).value(),
                CellIngester::Outcome::kFirstFilesReady);
      const std::filesystem::path path = find_files(cells, ".tmp").at(0);
      struct stat attributes{};
      ASSERT_EQ(::stat(path.c_str(), &attributes), 0);
      table_bytes = attributes.st_size;
      const std::filesystem::path link_path = cells + ".link";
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
  write_damaged_level();
  const Result<bool> result = compact_all_tables();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kDataLoss);
}

// The offsets reach data, index, filter and property blocks, an outcome file and the large value.
TEST_F(CellDatabaseTest, DamageAnywhereIsAnErrorOrHarmless) {
  write_cells(0, 60, 100);
  flush_cells();
  CellMap deletions;
  for (const auto& [key, value] : std::exchange(expected_, {})) deletions[key] = std::nullopt;
  write_cells(kSpace, deletions);
  write_cells(20, 60, 100);
  flush_cells();
  write_cells(30, 10, 100);
  write_cells(50, 1, 8192);
  const std::string outcome_key = kExpiringKeyPrefix + make_key(0);
  write_cells(kSpace, {{outcome_key, expected_[outcome_key] = "outcome"}});
  flush_cells();
  const std::string& large = expected_.at(make_key(50));
  const std::string placeholder =
      make_placeholder({{.size = 8192, .checksum = compute_checksum(large)}, make_cell_head(large)});
  int failed_scan_count = 0;
  const GenerationId id = database_.get_generations().find_generation(kSpace)->get_id();
  for (const CellFile& file : list_cell_files(database_)) {
    for (uint64_t offset = 0; offset < file.size; offset += offset + 1800 < file.size ? 2003 : 3) {
      SCOPED_TRACE(fmt::format("{} at offset {} of {}", file.path, offset, file.size));
      database_.close();
      flip_bit(file.path, offset);
      options_.block_cache->EraseUnRefEntries();
      const auto generation = std::make_shared<Generation>(database_.get_context(), id);
      if (generation->load(CellOpenMode::kReadOnly, nullptr)) {
        ASSERT_TRUE(database_.open({}, {generation}, nullptr));
        const Result<OrderedCells> page = scan_cells();
        failed_scan_count += page ? 0 : 1;
        OrderedCells cells = expected_;
        if (file.path.ends_with(".values")) cells[make_key(50)] = placeholder;
        EXPECT_TRUE(!page || *page == cells);
        for (const std::string& key :
             {make_key(0), make_key(20), make_key(35), make_key(50), make_key(79), outcome_key}) {
          const CellValue expected = cells.contains(key) ? CellValue(cells[key]) : std::nullopt;
          EXPECT_TRUE(database_.read(kSpace, key).value_or(expected) == expected) << key;
        }
      }
      flip_bit(file.path, offset);
    }
  }
  EXPECT_GT(failed_scan_count, 10);
}

TEST_F(CellDatabaseTest, DamagedIndexPartitionFailsScanAndCompaction) {
  write_cells(0, 4000, 4000);
  ASSERT_TRUE(compact_all_tables());
  // The open reads only this later table.
  write_cells(0, 1, 10);
  flush_cells();
  const CellFile file = list_cell_files(database_).at(0);
  database_.close();
  // The index partitions precede the few small blocks that end the table.
  flip_bit(file.path, file.size - 3000);
  options_.block_cache->EraseUnRefEntries();
  const auto filler = fill_pinned_share();
  ASSERT_NO_FATAL_FAILURE(reopen_database());
  EXPECT_FALSE(scan_cells());
  EXPECT_FALSE(compact_all_tables());
}

TEST_F(CellDatabaseTest, CacheOnlyReadIsNeverStaleOrWronglyAbsent) {
  constexpr int kKeyCount = 60'000;
  write_cells(0, kKeyCount, 100);
  ASSERT_TRUE(compact_all_tables());
  write_cells(kKeyCount / 4, kKeyCount / 2, 100);
  write_cells(0, 100, 10'000);
  flush_cells();
  reopen_database();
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

TEST_F(CellDatabaseTest, ReopenKeepsFlushedCellsAndDropsLaterBatches) {
  write_cells(0, 100, 100);
  flush_cells();
  const auto flushed_cells = expected_;
  write_cells(50, 100, 100);
  reopen_database();
  expect_cells(flushed_cells, nullptr);
}

}  // namespace
}  // namespace twinstore
