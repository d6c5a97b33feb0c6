#include "storage/compaction_step.h"

#include <algorithm>
#include <utility>

namespace twinstore {
namespace {

// Twice the count at which RocksDB starts a compaction.
constexpr size_t kMaxLevel0TableCount = 8;
// A table ends only at a block boundary.
constexpr uint64_t kMinSplitBytes = uint64_t{12} << 10;
constexpr uint64_t kSplitCount = 4;
// Splitting a table does not help if it overlaps only a few large ones.
constexpr size_t kMinSplitOverlapCount = 4;

struct Overlap {
  size_t table_count = 0;
  uint64_t bytes = 0;
};

Overlap measure_overlap(const rocksdb::SstFileMetaData& table, const rocksdb::LevelMetaData& level) {
  Overlap overlap;
  for (auto next = std::ranges::lower_bound(level.files, table.smallestkey, {},
                                            &rocksdb::SstFileMetaData::largestkey);
       next != level.files.end() && next->smallestkey <= table.largestkey; ++next) {
    ++overlap.table_count;
    overlap.bytes += next->size;
  }
  return overlap;
}

}  // namespace

std::optional<CompactionStep> select_level0_step(const rocksdb::ColumnFamilyMetaData& metadata,
                                                 int base_level, uint64_t limit_bytes, uint64_t flush_bytes) {
  const rocksdb::LevelMetaData& level0 = metadata.levels.at(0);
  const rocksdb::LevelMetaData& base = metadata.levels.at(base_level);
  if (level0.files.empty() ||
      (level0.files.size() < kMaxLevel0TableCount && level0.size + base.size <= limit_bytes))
    return std::nullopt;
  CompactionStep step{.output_level = base_level};
  uint64_t input_bytes = base.size;
  for (auto table = level0.files.rbegin(); table != level0.files.rend(); ++table) {
    input_bytes += table->size;
    if (input_bytes <= limit_bytes) step.table_names.push_back(table->name);
  }
  const bool is_base_large = step.table_names.empty() || base.size > kMaxLevel0TableCount * flush_bytes;
  if (is_base_large && !base.files.empty() && std::cmp_less(base_level + 1, metadata.levels.size())) {
    const auto cheapest =
        std::ranges::min_element(base.files, {}, [&](const rocksdb::SstFileMetaData& table) {
          return measure_overlap(table, metadata.levels[base_level + 1]).bytes;
        });
    return CompactionStep{{cheapest->name}, base_level + 1};
  }
  return step;
}

CompactionStep select_split_step(const rocksdb::ColumnFamilyMetaData& metadata, uint64_t limit_bytes) {
  for (int level = 1; std::cmp_less(level + 1, metadata.levels.size()); ++level) {
    for (const rocksdb::SstFileMetaData& table : metadata.levels[level].files) {
      const Overlap overlap = measure_overlap(table, metadata.levels[level + 1]);
      if (overlap.bytes > limit_bytes / 2 && overlap.table_count >= kMinSplitOverlapCount &&
          table.size >= kMinSplitBytes)
        return {{table.name}, level, table.size / kSplitCount};
    }
  }
  return {};
}

uint64_t measure_running_compactions(const rocksdb::ColumnFamilyMetaData& metadata) {
  uint64_t bytes = 0;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) bytes += table.being_compacted ? table.size : 0;
  }
  return bytes;
}

}  // namespace twinstore
