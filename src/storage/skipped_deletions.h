#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "storage/cell_keys.h"

namespace twinstore {

// The deletions that this thread's cursors have skipped so far. RocksDB counts them only from the first call
// until disable_perf_counters().
uint64_t count_skipped_deletions();

// The key ranges of one generation in which scans are slowed by deleted rows, as at the head of a work queue.
// Too few of a volume's rows may be deleted for their space to matter, so no other rule compacts them.
// Thread-safe.
class SkippedDeletions {
 public:
  // Skipping this many takes about a millisecond. A scan that skips fewer is ignored.
  static constexpr uint64_t kMinDeletionCount = 4000;

  // A scan has skipped `deletion_count` deletions in `range`.
  void record_scan(EncodedKeyRange range, uint64_t deletion_count);
  // Removes the oldest range.
  std::optional<EncodedKeyRange> take_range();

 private:
  std::mutex mutex_;
  std::vector<EncodedKeyRange> ranges_;
};

}  // namespace twinstore
