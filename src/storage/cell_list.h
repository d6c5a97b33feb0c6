#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace twinstore {

// A missing value is an absent cell in a read, and a deletion in a write.
using CellValue = std::optional<std::string>;
using CellMap = absl::flat_hash_map<std::string, CellValue>;

// Writes of cells, in their order: a later write of a key replaces an earlier one. Every copy collects every
// write in one, so it allocates in blocks and keeps no index. Its views stay valid until it is destroyed.
class CellList {
 public:
  struct Write {
    std::string_view key;
    std::optional<std::string_view> value;
  };

  void add_write(std::string_view key, std::optional<std::string_view> value) {
    value ? add_put(key, *value, {}) : writes_.push_back({store_bytes(key, {}), std::nullopt});
  }
  // The value is `head` followed by `tail`.
  void add_put(std::string_view key, std::string_view head, std::string_view tail) {
    writes_.push_back({store_bytes(key, {}), store_bytes(head, tail)});
  }
  void reserve(size_t write_count) { writes_.reserve(write_count); }

  [[nodiscard]] auto begin() const { return writes_.begin(); }
  [[nodiscard]] auto end() const { return writes_.end(); }
  [[nodiscard]] size_t size() const { return writes_.size(); }
  [[nodiscard]] bool empty() const { return writes_.empty(); }
  // Of all keys and values.
  [[nodiscard]] size_t get_bytes() const { return bytes_; }

  // The latest write of each key, in the order of the keys.
  [[nodiscard]] std::vector<const Write*> sort_latest_writes() const {
    std::vector<const Write*> sorted;
    sorted.reserve(writes_.size());
    for (const Write& write : writes_) sorted.push_back(&write);
    std::ranges::sort(sorted, [](const Write* left, const Write* right) {
      const int order = left->key.compare(right->key);
      return order != 0 ? order < 0 : left > right;
    });
    sorted.erase(std::ranges::unique(sorted, {}, &Write::key).begin(), sorted.end());
    return sorted;
  }

 private:
  static constexpr size_t kMinBlockBytes = 1 << 10;
  // The largest size that the allocator serves from a thread's cache.
  static constexpr size_t kMaxBlockBytes = 32 << 10;

  std::string_view store_bytes(std::string_view head, std::string_view tail) {
    const size_t size = head.size() + tail.size();
    if (size > free_bytes_) {
      free_bytes_ = std::max(size, std::clamp(bytes_, kMinBlockBytes, kMaxBlockBytes));
      next_byte_ = blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(free_bytes_)).get();
    }
    char* const start = next_byte_;
    next_byte_ = std::ranges::copy(tail, std::ranges::copy(head, start).out).out;
    free_bytes_ -= size;
    bytes_ += size;
    return {start, size};
  }

  std::vector<Write> writes_;
  std::vector<std::unique_ptr<char[]>> blocks_;
  char* next_byte_ = nullptr;
  size_t free_bytes_ = 0;
  size_t bytes_ = 0;
};

inline std::shared_ptr<const CellList> make_cell_list(const CellMap& cells) {
  const auto list = std::make_shared<CellList>();
  for (const auto& [key, value] : cells) list->add_write(key, value);
  return list;
}

}  // namespace twinstore
