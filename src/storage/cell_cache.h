#pragma once

#include <map>
#include <mutex>

#include "storage/disk_store.h"

namespace rocksdb {
class Cache;
}

namespace twinstore {

// Single cells of one database, kept in the node's block cache. A hit costs one hash look-up, where a
// read of the generation searches every run and level. Writes fill it only for generations that serve reads,
// so a copy that is not an owner pays nothing. Of a large value it holds at most the reference. Thread-safe.
class CellCache {
 public:
  // Identifies the contents of one generation between two writes.
  struct SpaceVersion {
    // Prefixes the cache keys, so that a new id invalidates all of them.
    uint64_t id = 0;
    uint64_t write_count = 0;

    bool operator==(const SpaceVersion&) const = default;
  };

  explicit CellCache(std::shared_ptr<rocksdb::Cache> cache) : cache_(std::move(cache)) {}

  // Call before find_cell(), and before the database read whose result goes to insert_read_result().
  SpaceVersion begin_read(CellSpace space);
  [[nodiscard]] std::optional<std::string> find_cell(SpaceVersion version, std::string_view key) const;
  // Does nothing if `space` was written since `version`, because `value` may then be outdated.
  void insert_read_result(CellSpace space, SpaceVersion version, std::string_view key,
                          std::string_view value);

  // Call these two after the database has applied the change, in the same order, and not concurrently.
  void apply_batch(const StoreBatch& batch);
  void remove_volume(VolumeId volume);

 private:
  using SpaceKey = std::pair<VolumeId, uint32_t>;

  std::shared_ptr<rocksdb::Cache> cache_;
  std::mutex mutex_;
  // The generations that have been read.
  std::map<SpaceKey, SpaceVersion> versions_;
};

}  // namespace twinstore
