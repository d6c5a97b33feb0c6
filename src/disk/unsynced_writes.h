#pragma once

#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "disk/io_scheduler.h"

namespace twinstore {

// Tracks the file contents that a power loss may destroy. Directory changes are not tracked: they
// always survive. Thread-safe.
class UnsyncedWrites {
 public:
  // Call before appending to a file of `file_size` bytes.
  void add_append(const std::string& path, uint64_t file_size);
  // Call before overwriting in place. `data` must stay valid until remove_file().
  void add_overwrite(const std::string& path, uint64_t offset, std::string_view data);
  void rename_file(const std::string& source, const std::string& target);
  // Call once the file is synced or deleted, or its overwrite has ended. Fails after discard(), which
  // may have undone the sync.
  Result<> remove_file(const std::string& path);

  // Powers the disk off, truncates each appended file at a random point of its unsynced bytes, and
  // writes a random subset of the sectors of each unfinished overwrite.
  void discard(IoScheduler& scheduler);

 private:
  std::mutex mutex_;
  std::map<std::string, uint64_t> synced_sizes_;
  std::map<std::string, std::pair<uint64_t, std::string_view>> overwrites_;
  bool is_discarded_ = false;
};

}  // namespace twinstore
