#include "transaction/overwrite_tracker.h"

#include <xxhash.h>

#include "transaction/record_operation.h"

namespace twinstore {
namespace {

uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

}  // namespace

bool OverwriteTracker::may_have_overwrite(std::string_view key, Timestamp version) {
  last_query_time_ = runtime_.get_task_time();
  if (!floor_) floor_ = max_logged_timestamp_;
  const auto overwrite = timestamps_.find(hash_key(key));
  return *floor_ > version || (overwrite != timestamps_.end() && overwrite->second > version);
}

void OverwriteTracker::record_overwrites(std::string_view mutations, Timestamp timestamp) {
  if (runtime_.get_task_time() >= last_query_time_ + kIdleTimeout) {
    floor_.reset();
    timestamps_ = decltype(timestamps_)();
    return;
  }
  for (const RecordOperation& mutation : decode_operations(mutations)) {
    if (mutation.kind == RecordOperation::Kind::kAdd) continue;
    if (timestamps_.size() == kMaxKeyCount) {
      floor_ = max_logged_timestamp_;
      timestamps_.clear();
    }
    Timestamp& latest = timestamps_[hash_key(mutation.key)];
    latest = std::max(latest, timestamp);
  }
}

}  // namespace twinstore
