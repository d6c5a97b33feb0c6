#include "storage/value_log_index.h"

#include <xxhash.h>

#include <random>

namespace twinstore {
namespace {

// Covers the entries that are logged and not yet applied. An older value is written a second time.
constexpr size_t kMaxValueCount = 8192;

uint64_t draw_seed() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

}  // namespace

ValueLogIndex::ValueLogIndex() : seed_(draw_seed()) {}

void ValueLogIndex::add_file(ValueFileNumber number) {
  const std::lock_guard lock(mutex_);
  files_.insert(number);
}

void ValueLogIndex::remove_file(ValueFileNumber number) {
  const std::lock_guard lock(mutex_);
  files_.erase(number);
}

bool ValueLogIndex::has_file(ValueFileNumber number) const {
  const std::lock_guard lock(mutex_);
  return files_.contains(number);
}

ValueLogIndex::Key ValueLogIndex::make_key(VolumeId volume, Timestamp version, std::string_view value) const {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(value.data(), value.size(), seed_);
  return {volume, version, value.size(), {hash.high64, hash.low64}};
}

void ValueLogIndex::add_value(VolumeId volume, const ValueSpan& span) {
  const Key key = make_key(volume, span.cell_version, span.bytes);
  const ValueExtent extent{.file = span.file,
                           .offset = span.file_offset - sizeof(Timestamp),
                           .size = static_cast<uint32_t>(sizeof(Timestamp) + span.bytes.size()),
                           .version = span.cell_version};
  const std::lock_guard lock(mutex_);
  if (extents_.insert_or_assign(key, extent).second) keys_.push_back(key);
  if (keys_.size() <= kMaxValueCount) return;
  extents_.erase(keys_.front());
  keys_.pop_front();
}

std::optional<ValueExtent> ValueLogIndex::find_cell(VolumeId volume, std::string_view cell) const {
  ByteReader reader(cell);
  const auto version = reader.read_integer<Timestamp>();
  const std::string_view value = reader.get_remainder();
  std::unique_lock lock(mutex_);
  // Most cells that were not staged need no hash.
  if (extents_.lower_bound({volume, version, value.size(), {}}) ==
      extents_.lower_bound({volume, version, value.size() + 1, {}}))
    return std::nullopt;
  lock.unlock();
  const Key key = make_key(volume, version, value);
  lock.lock();
  const auto found = extents_.find(key);
  if (found == extents_.end() || !files_.contains(found->second.file)) return std::nullopt;
  return found->second;
}

void ValueLogIndex::remove_cell(VolumeId volume, std::string_view cell) {
  ByteReader reader(cell);
  const auto version = reader.read_integer<Timestamp>();
  const Key key = make_key(volume, version, reader.get_remainder());
  const std::lock_guard lock(mutex_);
  extents_.erase(key);
}

}  // namespace twinstore
