#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "common/commit_limits.h"
#include "common/ids.h"
#include "common/keys.h"

namespace twinstore {

// The bytes that a commit log has given to attempts and records. A record stays until its last volume has it,
// so each volume is charged the whole record, and one that stalls cannot fill the log (L11).
class CommitLogSpace {
 public:
  struct Charge {
    size_t bytes = 0;
    bool is_deferrable = false;
  };

  explicit CommitLogSpace(const CommitLimits& limits) : limits_(limits) {}

  [[nodiscard]] bool has_room(Charge charge) const {
    const size_t used_bytes = bytes_ - std::min(retained_bytes_, kRetentionReserveBytes);
    if (used_bytes == 0) return true;
    const size_t max_bytes = limits_.counter.log_bytes;
    if (used_bytes + charge.bytes > max_bytes) return false;
    // Retained records stay for a whole outage, so each class gets its share of the room that they leave.
    const size_t active_bytes = bytes_ - retained_bytes_;
    const size_t room_bytes = max_bytes - (used_bytes - active_bytes);
    // With its results a record can exceed the deferrable budget, and must not need an empty log.
    return active_bytes + std::min(charge.bytes, kMaxRequestBytes) <=
           limits_.get_budget(charge.is_deferrable).log_bytes * room_bytes / max_bytes;
  }
  [[nodiscard]] bool has_volume_room(VolumeId volume, Charge charge) const {
    const auto entry = volume_bytes_.find(volume);
    return entry == volume_bytes_.end() ||
           entry->second[charge.is_deferrable] < limits_.get_budget(charge.is_deferrable).volume_bytes;
  }

  void add_bytes(size_t bytes) { bytes_ += bytes; }
  void remove_bytes(size_t bytes) { bytes_ -= bytes; }
  // Retained bytes are the part of the added ones that waits for a volume's second site (L10).
  void add_retained_bytes(size_t bytes) { retained_bytes_ += bytes; }
  void remove_retained_bytes(size_t bytes) { retained_bytes_ -= bytes; }
  void charge_volume(VolumeId volume, Charge charge) {
    volume_bytes_[volume][charge.is_deferrable] += charge.bytes;
  }
  void refund_volume(VolumeId volume, Charge charge) {
    volume_bytes_[volume][charge.is_deferrable] -= charge.bytes;
  }

 private:
  // Retained bytes take room from new transactions only beyond this.
  static constexpr size_t kRetentionReserveBytes = 12 << 20;

  const CommitLimits& limits_;
  size_t bytes_ = 0;
  size_t retained_bytes_ = 0;
  // By `is_deferrable`, so that counters never wait for a volume's bulk writes here.
  absl::flat_hash_map<VolumeId, std::array<size_t, 2>> volume_bytes_;
};

}  // namespace twinstore
