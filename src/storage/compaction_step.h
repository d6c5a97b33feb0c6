#pragma once

#include <rocksdb/metadata.h>

#include <optional>

// RocksDB compacts all of level 0 at once, and nothing else while that is its most urgent task. On a full
// disk that may never fit, although smaller steps do.

namespace twinstore {

struct CompactionStep {
  // Empty if nothing fits.
  std::vector<std::string> table_names;
  int output_level = 0;
  uint64_t max_table_bytes = UINT64_MAX;
};

// Empty if level 0 has few tables, and their compaction reads at most `limit_bytes`. `flush_bytes` is the
// usual size of such a table.
std::optional<CompactionStep> select_level0_step(const rocksdb::ColumnFamilyMetaData& metadata,
                                                 int base_level, uint64_t limit_bytes, uint64_t flush_bytes);

// Splits a table that overlaps so much of the next level that its compaction may not fit, as one of deletions
// can.
CompactionStep select_split_step(const rocksdb::ColumnFamilyMetaData& metadata, uint64_t limit_bytes);

// The bytes of the tables that are being compacted.
uint64_t measure_running_compactions(const rocksdb::ColumnFamilyMetaData& metadata);

}  // namespace twinstore
