#pragma once

#include "cluster/cluster_map.h"
#include "cluster/evidence_tally.h"
#include "controller/cluster_view.h"

namespace twinstore {

// The disk's row, with the reset that the next revision registers.
const wire::DiskInfo& get_next_row(const ClusterMap& map, const ClusterView& view, DiskId disk);

// Predicts from the nodes' reports what a recovery would find for `config`.
EvidenceTally tally_members(const ClusterMap& map, const ClusterView& view, const wire::VolumeConfig& config);

}  // namespace twinstore
