#pragma once

#include <rocksdb/table.h>

#include <memory>

// A lookup takes one device read only if the index and the filter of every table are in memory. An LRU cache
// would evict those of the copies that serve no reads, and a failover would then find them cold. So open
// tables pin them in the node's cache, and cells and data blocks use the rest (journal/decisions/lookups.md).
namespace twinstore {

// Pinned indexes and filters may fill one of this many parts of the cache.
inline constexpr uint64_t kCacheBytesPerIndexByte = 2;

// The cache in which indexes and filters of `index_bytes` stay pinned. In memory they take an eighth more.
constexpr uint64_t estimate_cache_bytes(uint64_t index_bytes) {
  return (index_bytes + (index_bytes / 8)) * kCacheBytesPerIndexByte;
}

// Tables that it opens while the cache has room pin their indexes and filters. Others load them on demand.
std::shared_ptr<rocksdb::TableFactory> create_pinning_table_factory(rocksdb::BlockBasedTableOptions options);

}  // namespace twinstore
