#pragma once

#include "cluster/cluster_map.h"

// A forced recovery of the controllers starts a generation, which reuses no revision or epoch.
namespace twinstore {

// A generation raises the map revision and each volume's epoch by at least this much. Within a generation,
// the epochs in a volume's history span far less.
inline constexpr uint64_t kMinGenerationGap = uint64_t{1} << 24;

// A generation after the first starts at its number times this.
inline constexpr Revision kGenerationRevisionFactor = 1'000'000;

// No map of `generation` has a lower revision.
inline Revision get_first_revision(uint64_t generation) {
  return generation > 1 ? generation * kGenerationRevisionFactor : 0;
}

// 0 if no forced recovery has recorded one.
inline uint64_t get_generation(const wire::ClusterSettings& settings) {
  return settings.generations().empty() ? 0 : *settings.generations().rbegin();
}

// Whether a forced recovery followed `epoch`, so that the volume's history may lack its successors.
inline bool is_of_earlier_generation(const wire::VolumeInfo& volume, Epoch epoch) {
  return epoch + kMinGenerationGap <= volume.config().epoch();
}

// The disks on which the controllers that a forced recovery replaced may have put a copy of `volume`, and
// whose inventory the map lacks. They may hold its latest writes.
inline std::set<DiskId> list_disks_without_inventory(const ClusterMap& map, const wire::VolumeInfo& volume) {
  std::set<DiskId> disks;
  if (volume.forced_recovery_revision() == 0) return disks;
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.inventory_revision() != 0) disks.insert(id);
  }
  return disks;
}

// For a volume created in `revision`. An earlier generation may have created one with the same id.
inline Epoch get_first_epoch(Revision revision) { return revision < kMinGenerationGap ? 1 : revision; }

}  // namespace twinstore
