#pragma once

#include "storage/disk_recovery.h"
#include "storage/disk_session.h"

namespace twinstore {

struct DirectoryStoreOptions {
  std::shared_ptr<ThreadPool> pool;
  // Its threads have a low priority.
  std::shared_ptr<ThreadPool> bulk_pool;
  std::shared_ptr<Disk> disk;
  std::shared_ptr<DiskSession> session;
  // As in StorageOptions.
  uint64_t log_retention_bytes = 0;
  Duration scrub_interval{};
  Duration reclaim_interval{};
  // Runs the blocking task that closes the disk, which the store's destructor passes to it.
  WorkQueue close_queue;
};

// Call from the event loop.
OpenedDisk create_directory_store(Runtime& runtime, DirectoryStoreOptions options, RecoveredDisk recovered);

}  // namespace twinstore
