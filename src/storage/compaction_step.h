#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "storage/cell_keys.h"

// Chooses a generation's next compaction. RocksDB's own choice knows neither the disk's other generations nor
// its free space, and frees deleted rows only after further writes.

namespace twinstore {

struct TableInfo {
  uint64_t number = 0;
  uint64_t size = 0;
  std::string checksum;
  std::string first_key;
  std::string last_key;
  // 0 once the last level has dropped the older versions of all its rows.
  uint64_t max_sequence = 0;
  // These are 0 until they are known.
  uint64_t row_count = 0;
  uint64_t deletion_count = 0;
  // With the filter.
  uint64_t index_bytes = 0;
};

inline constexpr int kLevelCount = 7;
// Flushes land above the base level, each as a sorted run. This many are merged into it.
inline constexpr size_t kMergedRunCount = 4;
// Level 0 is ordered from the newest table to the oldest, and the others by key.
using TableLevels = std::array<std::vector<TableInfo>, kLevelCount>;

struct CompactionLimits {
  // The usual size of a flushed table.
  uint64_t flush_bytes = 0;
  // The size of the output tables.
  uint64_t table_bytes = 0;
  // The most that a compaction may write.
  uint64_t room_bytes = 0;
  // A compaction keeps what the snapshots from this sequence number on can read.
  uint64_t oldest_snapshot = UINT64_MAX;
  // See SpaceBudget::is_low().
  bool is_space_low = false;
};

struct CompactionStep {
  // RocksDB adds the tables that these overlap, down to the output level.
  std::vector<uint64_t> table_numbers;
  int output_level = 0;
  // Ascending. Each starts an output table, so that none overlaps too much of the levels below.
  std::vector<std::string> cut_keys;
  // At least 1. The step with the highest value on the disk runs first.
  double urgency = 1;
};

// Empty if none is needed, or none fits.
std::optional<CompactionStep> select_compaction(const TableLevels& levels, const CompactionLimits& limits);

// Moves the deletions of a key range down one level at a time, until they are dropped. Tables that are
// flushed meanwhile stay, so it ends however many deletions follow.
struct RangePurge {
  [[nodiscard]] bool is_finished() const { return level == kLevelCount; }

  EncodedKeyRange range;
  int level = 0;
};

// Advances `purge` to its next step. Empty if it is finished, or waits for a snapshot to end.
std::optional<CompactionStep> select_purge_step(const TableLevels& levels, const CompactionLimits& limits,
                                                RangePurge& purge);

uint64_t sum_table_bytes(const TableLevels& levels);

}  // namespace twinstore
