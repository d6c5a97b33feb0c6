#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "storage/cell_keys.h"

// Tells which key ranges may hold range tombstones, which RocksDB itself does not.

namespace twinstore {

// The range tombstones that may not be in a table yet. Thread-safe.
class MemtableTombstones {
 public:
  // Call before the write. `sequence` is the first sequence number of its batch.
  void add_range(EncodedKeyRange range, uint64_t sequence);
  void remove_flushed_ranges(uint64_t flushed_sequence);
  [[nodiscard]] bool overlaps(const EncodedKeyRange& range) const;

 private:
  mutable std::mutex mutex_;
  std::vector<std::pair<EncodedKeyRange, uint64_t>> tombstones_;
};

// Lists each table's range tombstones in its properties.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_tombstone_collector_factory();
// True also if the table has range tombstones and no list of them.
bool has_range_tombstone(const rocksdb::TableProperties& table, const EncodedKeyRange& range);

}  // namespace twinstore
