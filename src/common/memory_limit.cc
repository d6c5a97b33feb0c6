#include "common/memory_limit.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "common/files.h"

namespace twinstore {
namespace {

// A missing file and the text "max" set no limit.
uint64_t read_limit_file(const std::filesystem::path& path) {
  uint64_t bytes = 0;
  return absl::SimpleAtoi(read_file(path).value_or(""), &bytes) ? bytes : UINT64_MAX;
}

// A container may have its own group mounted at `mount_point`, so that `group` does not exist there.
uint64_t read_lowest_limit(std::filesystem::path mount_point, const std::filesystem::path& group,
                           const char* file_name) {
  uint64_t bytes = read_limit_file(mount_point / file_name);
  for (const std::filesystem::path& name : group.relative_path())
    bytes = std::min(bytes, read_limit_file((mount_point /= name) / file_name));
  return bytes;
}

}  // namespace

uint64_t read_memory_limit(const std::filesystem::path& root) {
  auto bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const std::filesystem::path mount_point = root / "sys/fs/cgroup";
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is "hierarchy:controllers:group". That of version 2 lists no controller.
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (fields[1].empty()) {
      // Above memory.high the kernel throttles the process.
      for (const char* file_name : {"memory.max", "memory.high"})
        bytes = std::min(bytes, read_lowest_limit(mount_point, fields[2], file_name));
    } else if (fields[1] == "memory") {
      bytes = std::min(bytes, read_lowest_limit(mount_point / "memory", fields[2], "memory.limit_in_bytes"));
    }
  }
  return bytes;
}

}  // namespace twinstore
