#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>

#include "disk/disk_mode.h"
#include "disk/fault_plan.h"
#include "storage/disk_store.h"

namespace twinstore {

struct StorageOptions {
  // A missing directory is created.
  std::map<DiskId, std::filesystem::path> directories;
  DiskMode mode = DiskMode::kReal;
  // The disks that have another mode.
  std::map<DiskId, DiskMode> disk_modes;
  // Permits set_fault_plan() and discard_unsynced_writes(). Off by default: it is for tests, and lets
  // whoever can signal the process fail its disks (journal/decisions/storage-log.md).
  bool enable_fault_injection = false;
  // Shared by all disks of the node.
  uint64_t block_cache_bytes = uint64_t{256} << 20;
  uint64_t write_buffer_bytes = uint64_t{256} << 20;
  // Per disk: the descriptors that stay open, and about as many tables whose index stays loaded.
  size_t open_table_count = 8192;
  // Per disk. 0 means the size of the directory's file system.
  uint64_t capacity_bytes = 0;
  // Per disk: log bytes kept for resynchronization. 0 means a tenth of the capacity.
  uint64_t log_retention_bytes = 0;
  // Every file is read from the device and its checksums are verified at least this often.
  Duration scrub_interval = std::chrono::days(7);
  // The shortest time between two searches for the space of deleted cells.
  Duration reclaim_interval = 2s;
};

// Opens the disks of one node, each a directory with a log and the files of its volumes.
//
// Destroy it after the stores that it opened, and before `runtime`. The destructor waits a few seconds
// for the disks to close; a hung disk is abandoned.
class DirectoryOpener : public DiskOpener {
 public:
  // Replaces the faults of all disks, open or not. Fails if fault injection is off or the plan names an
  // unknown disk. Thread-safe.
  virtual Result<> set_fault_plan(const FaultPlan& plan) = 0;

  // Simulates power loss: stops all I/O for good, and leaves a random prefix of each file's unsynced
  // bytes. The caller then kills the process. Works on hung disks too. Blocks briefly; thread-safe, but
  // not async-signal-safe. Does nothing if fault injection is off.
  virtual void discard_unsynced_writes() = 0;
};

std::unique_ptr<DirectoryOpener> create_directory_opener(Runtime& runtime, StorageOptions options);

}  // namespace twinstore
