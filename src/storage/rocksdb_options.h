#pragma once

#include <rocksdb/compaction_filter.h>
#include <rocksdb/options.h>

#include <atomic>
#include <unordered_map>

#include "storage/cell_database.h"

namespace twinstore {

// A checksum mismatch and a missing file are kDataLoss.
Result<> convert_status(const rocksdb::Status& status);

// For a compaction that rewrites every level of a range, and stops once `is_cancelled` is set.
rocksdb::CompactRangeOptions create_compaction_options(std::atomic<bool>& is_cancelled);

// Drops expiring cells whose timestamp is below `expiry_timestamp`, which must outlive the filter.
std::unique_ptr<rocksdb::CompactionFilter> create_expiry_filter(
    const std::atomic<uint64_t>& expiry_timestamp);

inline constexpr int kUnlimitedTableCount = 1 << 20;

// The mutable options for `scale`. No size exceeds its value in `options`.
std::unordered_map<std::string, std::string> scale_compaction_options(const rocksdb::Options& options,
                                                                      CompactionScale scale);

rocksdb::Options create_rocksdb_options(const std::string& directory, const CellDatabaseOptions& options,
                                        std::function<void(const rocksdb::Status&)> on_background_error);

}  // namespace twinstore
