#include "common/run_queue_clock.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>

namespace twinstore {

RunQueueClock::RunQueueClock() : descriptor_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

RunQueueClock::~RunQueueClock() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::chrono::nanoseconds RunQueueClock::read_time() const {
  std::array<char, 64> text{};
  int64_t wait_nanos = 0;
  if (pread(descriptor_, text.data(), text.size(), 0) <= 0) return {};
  // The first field is the CPU time.
  const auto separator = std::ranges::find(text, ' ');
  if (separator != text.end()) std::from_chars(separator + 1, text.end(), wait_nanos);
  return std::chrono::nanoseconds(wait_nanos);
}

}  // namespace twinstore
