#include "storage/skipped_deletions.h"

#include <rocksdb/perf_context.h>
#include <rocksdb/perf_level.h>

#include <algorithm>

#include "storage/row_cursor.h"

namespace twinstore {
namespace {

// A range that is not recorded is found again by a later scan.
constexpr size_t kMaxRangeCount = 8;

}  // namespace

uint64_t count_skipped_deletions() {
  rocksdb::SetPerfLevel(rocksdb::kEnableCount);
  return rocksdb::get_perf_context()->internal_delete_skipped_count + thread_merged_deletion_count;
}

void SkippedDeletions::record_scan(EncodedKeyRange range, uint64_t deletion_count) {
  if (deletion_count < kMinDeletionCount) return;
  const std::lock_guard lock(mutex_);
  const auto known = std::ranges::find_if(ranges_, [&](const auto& other) { return other.overlaps(range); });
  if (known != ranges_.end()) {
    *known = {std::min(known->start, range.start), std::max(known->end, range.end)};
  } else if (ranges_.size() < kMaxRangeCount) {
    ranges_.push_back(std::move(range));
  }
}

std::optional<EncodedKeyRange> SkippedDeletions::take_range() {
  const std::lock_guard lock(mutex_);
  if (ranges_.empty()) return std::nullopt;
  EncodedKeyRange range = std::move(ranges_.front());
  ranges_.erase(ranges_.begin());
  return range;
}

}  // namespace twinstore
