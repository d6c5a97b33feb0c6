#pragma once

#include "storage/cell_database.h"
#include "storage/disk_session.h"

// Opening a disk and removing a volume both write files. The reserve is a file of random bytes whose
// deletion provides that space on a full file system.

namespace twinstore {

// Deletes the reserve if the free space is smaller than it. Blocks.
Result<> release_reserve_if_full(Disk& disk);
// Extends the reserve by a bounded step, and leaves at least as much space free as it holds. Blocks.
Result<> grow_reserve(Disk& disk, uint64_t max_step_bytes = UINT64_MAX);

// Keeps an open disk's reserve in proportion to its data, releases it when not even deletions fit, and
// measures the space that the disk can use.
class SpaceMonitor {
 public:
  SpaceMonitor(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk,
               std::shared_ptr<CellDatabase> database);

  [[nodiscard]] Task create_close_task() const;

 private:
  void update_space();

  AsyncExecutor& executor_;
  Disk& disk_;
  const std::shared_ptr<CellDatabase> database_;
  WorkQueue queue_;
};

}  // namespace twinstore
