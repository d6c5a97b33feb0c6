// What lookups, searches and scrubs cost, in device reads and skipped rows.

#include <rocksdb/cache.h>

#include "disk/read_cost.h"
#include "storage/compaction_pacer.h"
#include "storage/resident_indexes.h"
#include "storage/value_reference.h"
#include "tests/storage/database_fixture.h"

namespace twinstore {
namespace {

class LookupCostTest : public DatabaseFixture {
 protected:
  static constexpr int kKeyCount = 100'000;

  // The last level has several tables, and three tables lie above it.
  void write_levels() {
    write_cells(0, kKeyCount, 100);
    flush_cells();
    TableSet& tables = *get_generation().get_view()->tables;
    const CompactionStep step{.table_numbers = {tables.list_tables().at(0).number},
                              .output_level = kLevelCount - 1};
    ASSERT_TRUE(tables.run_compaction(step, 1 << 20));
    for (int index = 0; index < 3; ++index) {
      write_cells(index, 1, 100);
      write_cells(kKeyCount - 1, 1, 100);
      flush_cells();
    }
  }

  void delete_cells(int first_index, int count) {
    CellMap cells;
    for (int index = first_index; index < first_index + count; ++index) {
      cells[make_key(index)] = std::nullopt;
      expected_.erase(make_key(index));
    }
    write_cells(kSpace, std::move(cells));
  }

  Generation& get_generation() { return *database_.get_generations().find_generation(kSpace); }

  static uint64_t count_reads(const Task& work) {
    thread_read_cost = {};
    work();
    return thread_read_cost.read_count;
  }

  // Of 1,000 keys, no two of which share a block.
  uint64_t count_lookup_reads(const std::string& suffix) {
    return count_reads([&] {
      for (int index = 50; index < kKeyCount; index += 100) {
        const std::string key = make_key(index * 7 % kKeyCount) + suffix;
        EXPECT_EQ(database_.read(kSpace, key).value(),
                  suffix.empty() ? CellValue(expected_.at(key)) : CellValue());
      }
    });
  }

  // Searches for the first record.
  uint64_t count_skipped_rows() {
    const uint64_t start_count = count_skipped_deletions();
    const CellPage page = database_.scan({.space = kSpace, .max_count = 1}, nullptr).value();
    EXPECT_EQ(page.cells.at(0).first, expected_.begin()->first);
    return count_skipped_deletions() - start_count;
  }

  CellPage scan_page(const CellSnapshot* snapshot, const std::string& start_key,
                     const std::string& end_key = "") {
    return database_
        .scan({.space = kSpace, .start_key = start_key, .end_key = end_key, .max_bytes = 64 << 10}, snapshot)
        .value();
  }
};

TEST_F(LookupCostTest, FirstLookupsAfterARestartTakeOneReadOrNone) {
  write_levels();
  reopen_database();
  options_.block_cache->EraseUnRefEntries();
  run_background_work();
  EXPECT_GT(compactor_.get_index_bytes(), kKeyCount);
  ASSERT_LT(estimate_cache_bytes(compactor_.get_index_bytes()), options_.block_cache->GetCapacity());
  EXPECT_LE(options_.block_cache->GetPinnedUsage() * kCacheBytesPerIndexByte,
            estimate_cache_bytes(compactor_.get_index_bytes()));
  // The blocks that these read would fill the cache eight times.
  EXPECT_LE(count_lookup_reads(""), 1020);
  EXPECT_LE(count_lookup_reads("-absent"), 30);
}

TEST_F(LookupCostTest, IndexesThatDoNotFitStayWithinTheCache) {
  write_levels();
  database_.close();
  options_.block_cache->SetCapacity(128 << 10);
  reopen_database();
  run_background_work();
  EXPECT_GT(estimate_cache_bytes(compactor_.get_index_bytes()), options_.block_cache->GetCapacity());
  EXPECT_LT(options_.block_cache->GetPinnedUsage(), options_.block_cache->GetCapacity());
  EXPECT_LE(count_lookup_reads(""), 4000);
}

TEST_F(LookupCostTest, SearchCausesThePurgeOfTheDeletionsThatItSkips) {
  write_levels();
  // Too few to be compacted for their space. Half of them are in memory.
  delete_cells(0, 3000);
  flush_cells();
  run_background_work();
  delete_cells(3000, 3000);
  run_background_work();
  ASSERT_GE(count_skipped_rows(), 3000);
  delete_cells(6000, 2000);
  ASSERT_GE(count_skipped_rows(), SkippedDeletions::kMinDeletionCount);
  run_background_work();
  EXPECT_EQ(count_skipped_rows(), 0);
  EXPECT_TRUE(scan_cells().value() == expected_);
}

TEST_F(LookupCostTest, PurgeWaitsForASnapshotThatReadsTheDeletedRecords) {
  write_levels();
  const OrderedCells earlier = expected_;
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  delete_cells(0, 5000);
  ASSERT_GE(count_skipped_rows(), 5000);
  run_background_work();
  EXPECT_TRUE(scan_cells(kSpace, snapshot).value() == earlier);
  database_.release_snapshot(snapshot);
  run_background_work();
  EXPECT_EQ(count_skipped_rows(), 0);
}

TEST_F(LookupCostTest, PagesOfASnapshotAreReadSequentially) {
  write_levels();
  const OrderedCells earlier = expected_;
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  write_cells(0, 1000, 10);
  OrderedCells cells;
  uint64_t page_count = 0;
  thread_read_cost = {};
  for (CellPage page; !page.is_last; ++page_count) {
    page = scan_page(snapshot, cells.empty() ? "" : cells.rbegin()->first + '\0');
    cells.insert(page.cells.begin(), page.cells.end());
  }
  EXPECT_TRUE(cells == earlier);
  EXPECT_LT(thread_read_cost.read_count, 2 * page_count);
}

TEST_F(LookupCostTest, ParkedCursorServesOnlyTheRangeThatItContinues) {
  write_levels();
  const CellSnapshot* snapshot = database_.create_snapshot({kSpace}).value();
  const std::string last_key = scan_page(snapshot, "").cells.back().first;
  const auto next = expected_.upper_bound(last_key);
  EXPECT_EQ(scan_page(snapshot, next->first, std::next(next)->first).cells.size(), 1);
  EXPECT_EQ(scan_page(snapshot, last_key).cells.at(0).first, last_key);
  EXPECT_EQ(scan_page(snapshot, next->first + '\0').cells.at(0).first, std::next(next)->first);
  EXPECT_EQ(scan_page(snapshot, next->first).cells.at(0).first, next->first);
}

TEST_F(LookupCostTest, SummariesOfLargeCellsNeedNoReadAndTellValuesApart) {
  write_cells(0, 2, kMinLargeValueBytes - 1);
  write_cells(2, 2, kMinLargeValueBytes);
  write_cells(4, 2, 100'000);
  CellPage page;
  EXPECT_EQ(count_reads([&] {
              page = database_.scan({.space = kSpace, .summarizes_large_cells = true}, nullptr).value();
            }),
            0);
  std::string changed = expected_.at(make_key(5));
  changed.back() ^= 1;
  summarize_cell(changed);
  EXPECT_NE(changed, page.cells.at(5).second);
  for (auto& [key, cell] : expected_) summarize_cell(cell);
  EXPECT_TRUE(OrderedCells(page.cells.begin(), page.cells.end()) == expected_);
}

TEST(CompactionPacerTest, PausesEndBeforeTheDebtSlowsAnyWrite) {
  EXPECT_EQ(compute_compaction_pause(1ms, 1, 0), 3ms);
  EXPECT_LT(compute_compaction_pause(1ms, 1.5, 0), 3ms);
  EXPECT_EQ(compute_compaction_pause(1ms, kUnpacedUrgency, 0), 0ms);
  EXPECT_EQ(compute_compaction_pause(1ms, 1, 0.4), 0ms);
  EXPECT_LE(compute_compaction_pause(1h, 1, 0), 50ms);
}

// The volume is paused meanwhile. It reads the new table, a neighbour, the MANIFEST, and the child's files.
TEST_F(LookupCostTest, ForkReadsEachTableOnce) {
  write_cells(0, 100, 100);
  flush_cells();
  write_cells(0, 100, 100);
  const CellSpace child{2, 1};
  EXPECT_LE(count_reads([&] { write_mutation(CellFork{kSpace, {.space = child, .header = "child"}}); }), 12);
  EXPECT_EQ(scan_cells(child).value(), expected_);
}

}  // namespace
}  // namespace twinstore
