#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "common/commit_limits.h"
#include "common/ids.h"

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
    return bytes_ == 0 || bytes_ + charge.bytes <= limits_.get_budget(charge.is_deferrable).log_bytes;
  }
  [[nodiscard]] bool has_volume_room(VolumeId volume, Charge charge) const {
    const auto entry = volume_bytes_.find(volume);
    return entry == volume_bytes_.end() ||
           entry->second[charge.is_deferrable] < limits_.get_budget(charge.is_deferrable).volume_bytes;
  }

  void add_bytes(size_t bytes) { bytes_ += bytes; }
  void remove_bytes(size_t bytes) { bytes_ -= bytes; }
  void charge_volume(VolumeId volume, Charge charge) {
    volume_bytes_[volume][charge.is_deferrable] += charge.bytes;
  }
  void refund_volume(VolumeId volume, Charge charge) {
    volume_bytes_[volume][charge.is_deferrable] -= charge.bytes;
  }

 private:
  const CommitLimits& limits_;
  size_t bytes_ = 0;
  // By `is_deferrable`, so that counters never wait for a volume's bulk writes here.
  absl::flat_hash_map<VolumeId, std::array<size_t, 2>> volume_bytes_;
};

}  // namespace twinstore
