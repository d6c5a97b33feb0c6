#include "storage/expiring_key_filters.h"

#include "storage/log_format.h"

namespace twinstore {

bool ExpiringKeyFilters::may_contain(CellSpace space, std::string_view key) {
  const uint64_t hash = compute_checksum(key);
  const std::lock_guard lock(mutex_);
  return filters_[space].may_contain(hash);
}

void ExpiringKeyFilters::apply_batch(const StoreBatch& batch) {
  if (batch.dropped_generation) remove_filters(batch.space.volume, batch.dropped_generation);
  std::unique_lock lock(mutex_);
  if (!batch.cells || !filters_.contains(batch.space)) return;
  lock.unlock();
  std::vector<uint64_t> hashes;
  for (const auto& [key, value] : *batch.cells) {
    if (key.starts_with(kExpiringKeyPrefix)) hashes.push_back(compute_checksum(key));
  }
  lock.lock();
  filters_.at(batch.space).add_hashes(hashes);
}

void ExpiringKeyFilters::remove_filters(VolumeId volume, std::optional<uint32_t> generation) {
  const std::lock_guard lock(mutex_);
  filters_.erase(filters_.lower_bound({volume, generation.value_or(0)}),
                 filters_.upper_bound({volume, generation.value_or(UINT32_MAX)}));
}

void ExpiringKeyFilters::begin_rebuild(CellSpace space) {
  const std::lock_guard lock(mutex_);
  if (const auto found = filters_.find(space); found != filters_.end()) found->second.begin_rebuild();
}

std::vector<CellSpace> ExpiringKeyFilters::list_outdated_spaces() const {
  const std::lock_guard lock(mutex_);
  std::vector<CellSpace> spaces;
  for (const auto& [space, filter] : filters_) {
    if (filter.needs_rebuild()) spaces.push_back(space);
  }
  return spaces;
}

void ExpiringKeyFilters::finish_rebuild(CellSpace space, std::span<const uint64_t> key_hashes) {
  KeyFilter rebuilt = create_growing_filter(key_hashes);
  const std::lock_guard lock(mutex_);
  if (const auto found = filters_.find(space); found != filters_.end())
    found->second.finish_rebuild(std::move(rebuilt));
}

}  // namespace twinstore
