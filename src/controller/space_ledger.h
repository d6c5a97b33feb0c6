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
  // Whether a copy of `volume` may sync on `disk` although space is short: it is the only one there, has the
  // largest unfinished snapshot, or all are small together. With `is_syncing`, it is already counted among
  // them.
  [[nodiscard]] bool has_sync_slot(DiskId disk, VolumeId volume, bool is_syncing) const;
  // The bytes that `disk` holds of `volume` beyond one complete copy: those of an unfinished snapshot.
  [[nodiscard]] int64_t get_staged_bytes(DiskId disk, VolumeId volume) const;
  // The fraction of `disk` that the volumes of which it is a member take, without logs and garbage.
  [[nodiscard]] double get_member_fraction(DiskId disk) const;

 private:
  struct DiskBytes {
    // What its members still had to fetch when its usage was measured.
    int64_t pending_bytes = 0;
    int64_t member_bytes = 0;
    // The size of the volumes whose members on the disk are fetching, or are queued to fetch.
    int64_t syncing_bytes = 0;
    // Its maximum during this revision. A slot is thus free only from the start of a revision, and goes to
    // the volume that is planned first.
    int64_t slot_bytes = 0;
    // The staged bytes and the id of the one of those volumes that has staged the most.
    std::pair<int64_t, VolumeId> most_staged{-1, 0};
  };

  // Whether `member` is not in sync, and `config` has a working source for it.
  [[nodiscard]] bool is_fetching(const wire::VolumeConfig& config, const wire::Member& member) const;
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
