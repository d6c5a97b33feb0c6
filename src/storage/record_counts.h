#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <optional>

#include "storage/disk_store.h"

// RocksDB counts only all entries of a table, which may hold several volumes and their expiring cells.

namespace twinstore {

// Lists in each table's properties how many cells that do not expire it holds of each generation.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_record_count_collector_factory();
// Empty for a table of disk format 3 or earlier.
std::optional<uint64_t> find_record_count(const rocksdb::TableProperties& table, CellSpace space);

}  // namespace twinstore
