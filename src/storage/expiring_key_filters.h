#pragma once

#include <map>
#include <mutex>

#include "storage/disk_store.h"
#include "storage/key_filter.h"

namespace twinstore {

// Tells that an expiring cell is absent, as nearly every one is that a commit asks for. A lookup would ask
// the filter of each run and outcome file. Only generations that serve such reads get a filter, of 2 to 4
// bytes a key. Thread-safe.
class ExpiringKeyFilters {
 public:
  // False if the generation certainly lacks the expiring cell `key`.
  bool may_contain(CellSpace space, std::string_view key);

  // These must not overlap each other or a write of the database.
  // Call after the database has applied `batch`, and before its write is reported as visible.
  void apply_batch(const StoreBatch& batch);
  // Call when cells of `generation` of `volume`, or of all generations, change in any other way.
  void remove_filters(VolumeId volume, std::optional<uint32_t> generation);
  void begin_rebuild(CellSpace space);

  [[nodiscard]] std::vector<CellSpace> list_outdated_spaces() const;
  // `key_hashes` covers the expiring keys that were read after begin_rebuild().
  void finish_rebuild(CellSpace space, std::span<const uint64_t> key_hashes);

 private:
  mutable std::mutex mutex_;
  std::map<CellSpace, RebuiltFilter> filters_;
};

}  // namespace twinstore
