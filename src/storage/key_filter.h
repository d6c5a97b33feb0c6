#pragma once

#include <cstdint>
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

}  // namespace twinstore
