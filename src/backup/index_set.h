#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace twinstore {

// The indexes of the stored objects of one sequence, from `first` on. It has a gap only if objects were lost.
class IndexSet {
 public:
  IndexSet(uint64_t first, std::vector<uint64_t> indexes) : first_(first), indexes_(std::move(indexes)) {
    std::ranges::sort(indexes_);
  }

  // The index after the last one.
  [[nodiscard]] uint64_t get_end() const { return indexes_.empty() ? first_ : indexes_.back() + 1; }

  // The lowest missing index from `index` on.
  [[nodiscard]] uint64_t find_missing_index(uint64_t index) const {
    while (std::ranges::binary_search(indexes_, index)) ++index;
    return index;
  }

  // The index after the last gap, or `first` if there is none.
  [[nodiscard]] uint64_t find_last_run_start() const {
    uint64_t index = get_end();
    while (std::ranges::binary_search(indexes_, index - 1)) --index;
    return index;
  }

 private:
  uint64_t first_;
  std::vector<uint64_t> indexes_;
};

}  // namespace twinstore
