#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace twinstore {

// A Bloom filter over 64-bit key hashes, with one memory access per operation. Up to its capacity, about
// 1 in 200 absent keys matches; beyond it more do.
class KeyFilter {
 public:
  explicit KeyFilter(size_t capacity) : words_(capacity / kKeysPerWord + 1) {}

  void add_hash(uint64_t hash) {
    words_[get_word_index(hash)] |= get_mask(hash);
    ++key_count_;
  }
  [[nodiscard]] bool may_contain(uint64_t hash) const {
    return (~words_[get_word_index(hash)] & get_mask(hash)) == 0;
  }
  [[nodiscard]] bool is_full() const { return key_count_ > words_.size() * kKeysPerWord; }

 private:
  static constexpr size_t kKeysPerWord = 4;
  static constexpr int kBitsPerKey = 5;

  [[nodiscard]] size_t get_word_index(uint64_t hash) const { return (hash >> 32) * words_.size() >> 32; }
  static uint64_t get_mask(uint64_t hash) {
    uint64_t mask = 0;
    for (int count = 0; count < kBitsPerKey; ++count, hash >>= 6) mask |= uint64_t{1} << (hash & 63);
    return mask;
  }

  std::vector<uint64_t> words_;
  size_t key_count_ = 0;
};

// Has room for as many keys again.
inline KeyFilter create_growing_filter(std::span<const uint64_t> hashes) {
  KeyFilter filter(2 * hashes.size());
  for (const uint64_t hash : hashes) filter.add_hash(hash);
  return filter;
}

// A filter that is rebuilt from a scan of the keys while more are added.
class RebuiltFilter {
 public:
  // Without `initial`, every key matches until the first rebuild.
  explicit RebuiltFilter(std::optional<KeyFilter> initial = std::nullopt) : filter_(std::move(initial)) {}

  void add_hashes(std::span<const uint64_t> hashes) {
    if (added_hashes_) added_hashes_->insert(added_hashes_->end(), hashes.begin(), hashes.end());
    if (!filter_) return;
    for (const uint64_t hash : hashes) filter_->add_hash(hash);
  }
  [[nodiscard]] bool may_contain(uint64_t hash) const { return !filter_ || filter_->may_contain(hash); }
  [[nodiscard]] bool needs_rebuild() const { return !filter_ || filter_->is_full(); }

  // Call before the scan starts.
  void begin_rebuild() { added_hashes_.emplace(); }
  // Does nothing without begin_rebuild().
  void finish_rebuild(KeyFilter scanned) {
    const std::optional<std::vector<uint64_t>> added_hashes = std::exchange(added_hashes_, std::nullopt);
    if (!added_hashes) return;
    filter_ = std::move(scanned);
    add_hashes(*added_hashes);
  }

 private:
  std::optional<KeyFilter> filter_;
  std::optional<std::vector<uint64_t>> added_hashes_;
};

}  // namespace twinstore
