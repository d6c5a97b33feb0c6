#pragma once

#include <rocksdb/metadata.h>
#include <rocksdb/sst_file_manager.h>

#include <atomic>
#include <mutex>

#include "disk/disk.h"

namespace twinstore {

// Makes RocksDB postpone a compaction whose input is larger than the disk's free space. A manual one then
// fails with CompactionTooLarge. Thread-safe.
class CompactionLimiter {
 public:
  CompactionLimiter(rocksdb::Env& env, Disk& disk);

  [[nodiscard]] const std::shared_ptr<rocksdb::SstFileManager>& get_file_manager() const { return manager_; }
  // Call before each compaction. Returns the bytes that a compaction may write now. Blocks.
  Result<uint64_t> update_limit();
  // For a compaction whose output is known to fit, because much of its input is deleted. Blocks.
  Result<> run_without_limit(absl::FunctionRef<void()> compact);
  // The size of the table files that are not in `metadata`.
  uint64_t measure_obsolete_tables(const rocksdb::ColumnFamilyMetaData& metadata);
  // Whether tables that are not in `metadata` still take space. An iterator can retain them indefinitely, so
  // this returns false once their size has not changed within a timeout.
  bool has_pending_deletions(const rocksdb::ColumnFamilyMetaData& metadata);

 private:
  Disk& disk_;
  const std::shared_ptr<rocksdb::SstFileManager> manager_;
  std::atomic<uint64_t> measurement_count_ = 0;
  std::mutex mutex_;
  // Keeps a delayed thread from replacing the limit of a later measurement.
  uint64_t applied_measurement_number_ = 0;
  int unlimited_count_ = 0;
  uint64_t obsolete_bytes_ = 0;
  SteadyClock::time_point deletion_deadline_;
};

}  // namespace twinstore
