#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

#include "common/check.h"

namespace twinstore {

// The alignment of the addresses, offsets and sizes of direct I/O.
inline constexpr uint64_t kBlockBytes = 4096;

constexpr uint64_t align_down(uint64_t offset) { return offset / kBlockBytes * kBlockBytes; }
constexpr uint64_t align_up(uint64_t offset) { return align_down(offset + kBlockBytes - 1); }

// Uninitialized memory for direct I/O: at least one block, and at least `min_size` bytes.
class AlignedBuffer {
 public:
  explicit AlignedBuffer(size_t min_size = 0)
      : size_(std::max(kBlockBytes, align_up(min_size))),
        data_(static_cast<char*>(std::aligned_alloc(kBlockBytes, size_)), &std::free) {
    TWINSTORE_CHECK(data_ != nullptr);
  }

  [[nodiscard]] char* data() const { return data_.get(); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] std::span<char> get_span() const { return {data(), size_}; }

 private:
  size_t size_;
  std::unique_ptr<char, void (*)(void*)> data_;
};

}  // namespace twinstore
