#include "storage/cell_cache.h"

#include <absl/container/inlined_vector.h>
#include <rocksdb/cache.h>

#include <algorithm>
#include <cstring>

#include "storage/encoding.h"
#include "storage/value_reference.h"

namespace twinstore {
namespace {

// Longer than 16 bytes, which is the size of the keys of RocksDB's blocks.
class CacheKey {
 public:
  CacheKey(uint64_t space_id, std::string_view key) : bytes_(kPrefixBytes + key.size()) {
    store_integer(bytes_.data(), space_id);
    std::ranges::copy(key, bytes_.data() + kPrefixBytes);
  }

  [[nodiscard]] rocksdb::Slice get_slice() const { return {bytes_.data(), bytes_.size()}; }

 private:
  static constexpr size_t kPrefixBytes = 17;

  absl::InlinedVector<char, 128> bytes_;
};

// Compaction drops an expiring cell without a write, and hardly any is ever read.
bool is_cacheable_key(std::string_view key) { return !key.starts_with(kExpiringKeyPrefix); }

// An entry is one allocation: the value's size, then its bytes.
void insert_entry(rocksdb::Cache& cache, const CacheKey& key, std::string_view value) {
  const size_t size = value.size();
  auto* entry = new char[sizeof(size) + size];
  std::memcpy(entry, &size, sizeof(size));
  std::ranges::copy(value, entry + sizeof(size));
  const auto delete_entry = [](const rocksdb::Slice&, void* bytes) { delete[] static_cast<char*>(bytes); };
  // An entry that exceeds the capacity is dropped without replacing its predecessor.
  cache.Erase(key.get_slice());
  cache.Insert(key.get_slice(), entry, sizeof(size) + size, delete_entry).PermitUncheckedError();
}

}  // namespace

CellCache::SpaceVersion CellCache::begin_read(CellSpace space) {
  const std::lock_guard lock(mutex_);
  const auto [item, is_new] = versions_.try_emplace({space.volume, space.generation});
  if (is_new) item->second.id = cache_->NewId();
  return item->second;
}

std::optional<std::string> CellCache::find_cell(SpaceVersion version, std::string_view key) const {
  if (!is_cacheable_key(key)) return std::nullopt;
  rocksdb::Cache::Handle* handle = cache_->Lookup(CacheKey(version.id, key).get_slice());
  if (handle == nullptr) return std::nullopt;
  const auto* entry = static_cast<const char*>(cache_->Value(handle));
  size_t size = 0;
  std::memcpy(&size, entry, sizeof(size));
  std::string value(entry + sizeof(size), size);
  cache_->Release(handle);
  return value;
}

void CellCache::insert_read_result(CellSpace space, SpaceVersion version, std::string_view key,
                                   std::string_view value) {
  if (!is_cacheable_key(key) || value.size() >= kMinLargeValueBytes) return;
  const std::lock_guard lock(mutex_);
  const auto current = versions_.find({space.volume, space.generation});
  if (current != versions_.end() && current->second == version)
    insert_entry(*cache_, {version.id, key}, value);
}

void CellCache::apply_batch(const StoreBatch& batch) {
  std::unique_lock lock(mutex_);
  if (batch.dropped_generation) versions_.erase({batch.space.volume, *batch.dropped_generation});
  const auto version = versions_.find({batch.space.volume, batch.space.generation});
  if (version == versions_.end() || !batch.cells) return;
  // A read that missed this batch has inserted its result by now, or never will.
  ++version->second.write_count;
  const uint64_t space_id = version->second.id;
  lock.unlock();
  for (const auto& [key, value] : *batch.cells) {
    if (!is_cacheable_key(key)) continue;
    if (value && !is_large_value(key, *value)) {
      insert_entry(*cache_, {space_id, key}, *value);
    } else {
      cache_->Erase(CacheKey(space_id, key).get_slice());
    }
  }
}

void CellCache::remove_volume(VolumeId volume) {
  const std::lock_guard lock(mutex_);
  versions_.erase(versions_.lower_bound({volume, 0}), versions_.upper_bound({volume, UINT32_MAX}));
}

}  // namespace twinstore
