#include "storage/generation_set.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {

void GenerationSet::reset(CellCatalog catalog, const Generations& generations) {
  catalog_ = std::move(catalog);
  sequence_ = catalog_.sequence;
  has_shared_database_ = catalog_.shared_sequence.has_value();
  generations_.clear();
  dropped_generations_.clear();
  for (const std::shared_ptr<Generation>& generation : generations) {
    generations_[generation->get_id().space] = generation;
    // A header must not seem to drop a later directory.
    const std::shared_ptr<const VolumeHeader> header = generation->get_view()->header;
    last_directory_number_ = std::max({last_directory_number_, generation->get_id().directory_number,
                                       header ? header->dropped_directory : 0});
  }
}

std::shared_ptr<Generation> GenerationSet::find_generation(CellSpace space) const {
  const std::lock_guard lock(mutex_);
  const auto found = generations_.find(space);
  return found == generations_.end() ? nullptr : found->second;
}

Generations GenerationSet::list_generations(std::optional<VolumeId> volume) const {
  const std::lock_guard lock(mutex_);
  Generations generations;
  for (auto item = generations_.lower_bound({volume.value_or(0), 0});
       item != generations_.end() && item->first.volume <= volume.value_or(UINT32_MAX); ++item)
    generations.push_back(item->second);
  return generations;
}

bool GenerationSet::is_dropped(const Generation& generation) const {
  return find_generation(generation.get_id().space).get() != &generation;
}

std::shared_ptr<Generation> GenerationSet::create_generation(CellSpace space) {
  return std::make_shared<Generation>(context_, GenerationId{space, ++last_directory_number_});
}

Result<> GenerationSet::replace_generations(const Generations& dropped,
                                            const std::shared_ptr<Generation>& added) {
  // Held until the end, so that a flush in progress does not register a dropped directory.
  std::unique_lock catalog_lock(catalog_mutex_, std::defer_lock);
  if (!dropped.empty()) {
    catalog_lock.lock();
    CellCatalog catalog = catalog_;
    for (const auto& generation : dropped) catalog.generations.erase(generation->get_id().space);
    if (added) catalog.generations[added->get_id().space] = {added->get_id().directory_number, true};
    if (catalog.generations != catalog_.generations) TWINSTORE_TRY_IO(write_catalog(std::move(catalog)));
  }
  const std::lock_guard lock(mutex_);
  for (const auto& generation : dropped) {
    generations_.erase(generation->get_id().space);
    dropped_generations_.push_back(generation);
  }
  if (added) generations_[added->get_id().space] = added;
  return {};
}

Result<> GenerationSet::register_directory(const Generation& generation) {
  const CellCatalog::Entry entry{generation.get_id().directory_number, true};
  const std::lock_guard catalog_lock(catalog_mutex_);
  const auto listed = catalog_.generations.find(generation.get_id().space);
  if (!generation.is_stored() || is_dropped(generation) ||
      (listed != catalog_.generations.end() && listed->second == entry))
    return {};
  CellCatalog catalog = catalog_;
  catalog.generations[generation.get_id().space] = entry;
  return write_catalog(std::move(catalog));
}

Result<> GenerationSet::release_shared_database() {
  const std::lock_guard catalog_lock(catalog_mutex_);
  CellCatalog catalog = catalog_;
  TWINSTORE_CHECK(
      std::ranges::all_of(catalog.generations, [](const auto& item) { return item.second.has_directory; }));
  catalog.shared_sequence.reset();
  return write_catalog(std::move(catalog));
}

Result<> GenerationSet::write_catalog(CellCatalog catalog) {
  ++catalog.sequence;
  TWINSTORE_TRY_IO(write_cell_catalog(context_.disk, context_.directory, catalog));
  catalog_ = std::move(catalog);
  sequence_ = catalog_.sequence;
  has_shared_database_ = catalog_.shared_sequence.has_value();
  return {};
}

Result<> GenerationSet::delete_dropped_directories() {
  Generations unused;
  {
    const std::lock_guard lock(mutex_);
    for (std::shared_ptr<Generation>& generation : dropped_generations_) {
      if (generation.use_count() == 1) unused.push_back(std::move(generation));
    }
    std::erase(dropped_generations_, nullptr);
  }
  for (std::shared_ptr<Generation>& generation : unused) {
    const std::string directory = generation->get_directory();
    // Closes its RocksDB.
    generation.reset();
    TWINSTORE_TRY_IO(context_.disk.remove_directory(directory));
  }
  return {};
}

}  // namespace twinstore
