#include "disk/file_holes.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>

namespace twinstore {

int64_t estimate_hole_bytes(const struct stat& attributes) {
  return std::max<int64_t>(0, attributes.st_size - (attributes.st_blocks * S_BLKSIZE));
}

int64_t count_hole_bytes(int descriptor, const struct stat& attributes) {
  int64_t hole_bytes = 0;
  // Another thread may be appending to the file.
  for (off_t offset = 0; offset < attributes.st_size;) {
    const off_t hole_start = ::lseek(descriptor, offset, SEEK_HOLE);
    if (hole_start < 0) return estimate_hole_bytes(attributes);
    if (hole_start >= attributes.st_size) break;
    offset = ::lseek(descriptor, hole_start, SEEK_DATA);
    if (offset < 0 && errno != ENXIO) return estimate_hole_bytes(attributes);
    if (offset < 0 || offset > attributes.st_size) offset = attributes.st_size;
    hole_bytes += offset - hole_start;
  }
  return hole_bytes;
}

int64_t count_hole_bytes(const std::string& path, const struct stat& attributes) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return estimate_hole_bytes(attributes);
  const absl::Cleanup close_file = [&] { ::close(descriptor); };
  return count_hole_bytes(descriptor, attributes);
}

bool may_have_preallocation(const struct stat& attributes) {
  // XFS frees it after fs.xfs.speculative_prealloc_lifetime, by default 5 minutes.
  constexpr std::chrono::hours kMaxAge{1};
  using Clock = std::chrono::system_clock;
  return Clock::now() - Clock::from_time_t(attributes.st_mtime) < kMaxAge;
}

}  // namespace twinstore
