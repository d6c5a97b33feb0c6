#pragma once

#include "disk/disk.h"
#include "storage/disk_session.h"

// Opening a disk and removing a volume both write files. The reserve is a file of random bytes whose
// deletion provides that space on a full file system.

namespace twinstore {

// Deletes the reserve if the free space is smaller than it. Blocks.
Result<> release_reserve_if_full(Disk& disk);
// Extends the reserve by a bounded step, and leaves at least as much space free as it holds. Blocks.
Result<> grow_reserve(Disk& disk);

// Keeps an open disk's reserve in proportion to its data, and measures the space that the disk can use.
class SpaceMonitor {
 public:
  SpaceMonitor(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk);

  // The disk's files plus the free space, so files of other programs reduce it. Unlimited until measured.
  [[nodiscard]] uint64_t get_usable_bytes() const { return usable_bytes_; }
  [[nodiscard]] Task create_close_task() const;

 private:
  void update_space();

  AsyncExecutor& executor_;
  Disk& disk_;
  WorkQueue queue_;
  uint64_t usable_bytes_ = UINT64_MAX;
};

}  // namespace twinstore
