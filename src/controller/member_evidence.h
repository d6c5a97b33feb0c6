#pragma once

#include "cluster/cluster_map.h"
#include "cluster/evidence_tally.h"
#include "cluster/placement.h"
#include "controller/cluster_view.h"

namespace twinstore {

// The disk's row, with the reset that the next revision registers.
const wire::DiskInfo& get_next_row(const ClusterMap& map, const ClusterView& view, DiskId disk);

// Predicts from the nodes' reports what a recovery would find for `config`.
EvidenceTally tally_members(const ClusterMap& map, const ClusterView& view, const wire::VolumeConfig& config);

// Whether the current report of `disk` would show an unlisted copy of `volume`.
bool has_reported_copies(const ClusterView& view, const wire::DiskInfo& disk, const wire::VolumeInfo& volume);

// Whether `disk` may hold a usable copy of `volume` that neither the map nor a current report shows.
bool may_hide_copy(const ClusterView& view, const wire::DiskInfo& disk, const wire::VolumeInfo& volume);

// Null unless the current report of `disk` has one.
const wire::DiskInventory::Copy* find_unlisted_copy(const ClusterView& view, const wire::DiskInfo& disk,
                                                    const wire::VolumeInfo& volume);

// The full stale copies and the reported unlisted copies of `volume` that are not declared lost. One that the
// map has recorded stays while its disk is silent, emptied or rolled back.
std::vector<wire::FormerCopy> list_former_copies(const ClusterMap& map, const ClusterView& view,
                                                 const wire::VolumeInfo& volume);

// Excludes outvoted copies.
DiskList list_working_in_sync_disks(const ClusterView& view, const wire::VolumeInfo& volume);

}  // namespace twinstore
