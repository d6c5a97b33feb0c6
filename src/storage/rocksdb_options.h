#pragma once

#include <rocksdb/compaction_filter.h>
#include <rocksdb/options.h>

#include <atomic>

#include "storage/cell_database.h"

namespace twinstore {

// A cell's RocksDB key is this byte, its volume, its generation and its own key.
inline constexpr char kCellKeyTag = 'c';
inline constexpr size_t kCellKeyPrefixBytes = 9;

// Drops expiring cells whose timestamp is below `expiry_timestamp`, which must outlive the filter.
std::unique_ptr<rocksdb::CompactionFilter> create_expiry_filter(
    const std::atomic<uint64_t>& expiry_timestamp);

rocksdb::Options create_rocksdb_options(const std::string& directory, const CellDatabaseOptions& options,
                                        std::function<void(const rocksdb::Status&)> on_background_error);

}  // namespace twinstore
