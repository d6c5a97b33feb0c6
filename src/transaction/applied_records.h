#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/ids.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// The commit log records that a volume has applied, so that none is applied twice (L7).
class AppliedRecords {
 public:
  [[nodiscard]] bool contains(VolumeId log, Timestamp timestamp) const {
    const auto entry = logs_.find(log);
    return entry != logs_.end() && (timestamp < entry->second.floor ||
                                    std::ranges::binary_search(entry->second.timestamps, timestamp));
  }

  void add_commit(const wire::Commit& commit) {
    LogRecords& records = logs_[commit.log()];
    auto& timestamps = records.timestamps;
    timestamps.push_back(commit.timestamp());
    // A log's records rarely overtake each other.
    for (auto* entry = &timestamps.back(); entry != timestamps.data() && entry[-1] > *entry; --entry)
      std::swap(entry[-1], *entry);
    if (commit.floor() <= records.floor) return;
    records.floor = commit.floor();
    timestamps.erase(timestamps.begin(), std::ranges::lower_bound(timestamps, records.floor));
  }

  void save(wire::VolumeCheckpoint& checkpoint) const {
    for (const auto& [log, records] : logs_) {
      wire::VolumeCheckpoint::AppliedRecords& saved = *checkpoint.add_applied();
      saved.set_log(log);
      saved.set_floor(records.floor);
      saved.mutable_timestamps()->Add(records.timestamps.begin(), records.timestamps.end());
    }
  }

  void restore(const wire::VolumeCheckpoint& checkpoint) {
    logs_.clear();
    for (const wire::VolumeCheckpoint::AppliedRecords& saved : checkpoint.applied())
      logs_[saved.log()] = {saved.floor(), {saved.timestamps().begin(), saved.timestamps().end()}};
  }

 private:
  struct LogRecords {
    Timestamp floor = 0;
    // Sorted, and not below the floor.
    absl::InlinedVector<Timestamp, 2> timestamps;
  };

  absl::btree_map<VolumeId, LogRecords> logs_;
};

}  // namespace twinstore
