#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace twinstore {

// Sizes the parts of long transfers from a disk's measured writes. A part takes about twice as long as a
// small synced write: a larger one would delay the log, and a smaller one would waste seeks or operations.
class TransferSizer {
 public:
  static constexpr size_t kMinBytes = size_t{16} << 10;
  static constexpr size_t kMaxBytes = size_t{256} << 10;

  void record_write(size_t byte_count, bool is_synced, Duration duration) {
    if (is_synced && byte_count > 0 && byte_count < kMinBytes) {
      small_write_time_ += (duration - small_write_time_) / 8;
    } else if (!is_synced && byte_count >= kMinBytes) {
      // Capped, so that one stall does not shrink the parts for long.
      const Duration sample =
          std::min(duration * int64_t{kMinBytes} / static_cast<int64_t>(byte_count), get_target());
      min_part_time_ += (sample - min_part_time_) / 8;
    }
  }

  // A power of two, which keeps direct I/O aligned.
  [[nodiscard]] size_t get_max_bytes() const {
    size_t byte_count = kMinBytes;
    for (Duration time = 2 * min_part_time_; byte_count < kMaxBytes && time <= get_target(); time *= 2)
      byte_count *= 2;
    return byte_count;
  }

 private:
  [[nodiscard]] Duration get_target() const { return std::max<Duration>(1ms, 2 * small_write_time_); }

  Duration small_write_time_{};
  // For kMinBytes, at the rate of recent parts.
  Duration min_part_time_{};
};

}  // namespace twinstore
