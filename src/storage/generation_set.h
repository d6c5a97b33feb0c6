#pragma once

#include "storage/cell_catalog.h"
#include "storage/generation.h"

namespace twinstore {

using Generations = std::vector<std::shared_ptr<Generation>>;

// The generations of one disk, and their catalog. Thread-safe, but calls of create_generation() and
// replace_generations() must not overlap. Methods that return a Result block.
class GenerationSet {
 public:
  explicit GenerationSet(CellContext& context) : context_(context) {}

  // `catalog` is stored, and lists `generations`.
  void reset(CellCatalog catalog, const Generations& generations);

  // Null if `space` has never been written, or was dropped.
  [[nodiscard]] std::shared_ptr<Generation> find_generation(CellSpace space) const;
  // In ascending order of their spaces.
  [[nodiscard]] Generations list_generations(std::optional<VolumeId> volume = std::nullopt) const;
  [[nodiscard]] bool is_dropped(const Generation& generation) const;
  // Of the stored catalog.
  [[nodiscard]] uint64_t get_sequence() const { return sequence_; }
  [[nodiscard]] bool has_shared_database() const { return has_shared_database_; }

  // Only replace_generations() makes it visible.
  std::shared_ptr<Generation> create_generation(CellSpace space);
  // Drops `dropped` and adds `added`, which may be null or present, as one change. That is durable if any
  // generation is dropped, and `added` must then be flushed.
  Result<> replace_generations(const Generations& dropped, const std::shared_ptr<Generation>& added);
  // Call after each change of the generation's files. A crash loses the first one until this has returned.
  Result<> register_directory(const Generation& generation);
  // Records that no generation has BaseRows any more.
  Result<> release_shared_database();
  // Deletes the directories of the dropped generations that no read or snapshot uses.
  Result<> delete_dropped_directories();

 private:
  // Requires `catalog_mutex_`.
  Result<> write_catalog(CellCatalog catalog);

  CellContext& context_;
  uint64_t last_directory_number_ = 0;
  std::atomic<uint64_t> sequence_ = 0;
  std::atomic<bool> has_shared_database_ = false;

  std::mutex catalog_mutex_;
  CellCatalog catalog_;

  mutable std::mutex mutex_;
  std::map<CellSpace, std::shared_ptr<Generation>> generations_;
  Generations dropped_generations_;
};

}  // namespace twinstore
