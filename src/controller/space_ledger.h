#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"

namespace twinstore {

// The bytes that each disk will hold once the copies assigned to it are complete. Commit logs count as empty.
class SpaceLedger {
 public:
  // Both arguments outlive the ledger.
  SpaceLedger(const ClusterMap& map, const ClusterView& view);

  // Adds (`sign` 1) or removes (-1) the copies of `config`.
  void count_config(VolumeId volume, const wire::VolumeConfig& config, int sign);
  // Adds a copy of `volume` that no configuration names.
  void assign_copy(VolumeId volume, DiskId disk);

  // Whether `disk` stays at or below `fraction` of its capacity with one more complete copy of `volume`.
  // With `is_resumed`, the bytes that it holds of the volume are part of that copy.
  [[nodiscard]] bool has_room(DiskId disk, VolumeId volume, double fraction, bool is_resumed = false) const;
  // Whether one more copy of `volume` leaves `site` room for the volumes of which it has no copy.
  [[nodiscard]] bool has_spare_room(SiteId site, VolumeId volume) const;
  // Whether `disk` exceeds kMaxCopyFraction with its assigned copies, which were larger than estimated or
  // grew.
  [[nodiscard]] bool is_overcommitted(DiskId disk) const {
    return find_free_bytes(disk, kMaxCopyFraction).value_or(0) < 0;
  }
  // The fraction of `disk` that the volumes of which it is a member take, without logs and garbage.
  [[nodiscard]] double get_member_fraction(DiskId disk) const;

 private:
  struct DiskBytes {
    // What its members still had to fetch when its usage was measured.
    int64_t pending_bytes = 0;
    int64_t member_bytes = 0;
  };

  [[nodiscard]] int64_t get_volume_bytes(VolumeId volume) const;
  [[nodiscard]] int64_t get_missing_bytes(DiskId disk, VolumeId volume) const;
  // The bytes below `fraction` of the capacity that are neither used nor assigned; empty if unknown.
  [[nodiscard]] std::optional<int64_t> find_free_bytes(DiskId disk, double fraction) const;

  const ClusterMap& map_;
  const ClusterView& view_;
  absl::flat_hash_map<VolumeId, int64_t> volume_bytes_;
  std::vector<DiskBytes> disks_;
  // By site, the size of the volumes that have no working copy there.
  std::array<int64_t, 2> unplaced_bytes_{};
};

}  // namespace twinstore
