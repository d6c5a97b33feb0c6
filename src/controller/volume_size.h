#pragma once

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"

// Keeps a volume that grows without bound, such as one that holds a single huge tag, from filling disks.

namespace twinstore {

// The most bytes that an in-sync member reports for the volume; 0 unless the volume is large. A syncing
// member does not count, because it may hold two generations.
uint64_t get_large_volume_bytes(const ClusterView& view, const wire::VolumeInfo& volume);

// The same for a volume of any size, from the latest measurements. Empty if no in-sync member has sent one.
std::optional<uint64_t> find_volume_bytes(const ClusterView& view, const wire::VolumeInfo& volume);

// Whether the volume takes so much of a member's disk that it should be split.
bool exceeds_split_size(const ClusterView& view, const wire::VolumeInfo& volume);

// Unchanged while no in-sync member reports, unless the log of a log-only member is full.
wire::VolumeSize assess_volume_size(const ClusterView& view, const wire::VolumeInfo& volume);

// Whether the disk is an in-sync member of a volume that takes much of it.
bool has_large_volume(const ClusterMap& map, const wire::DiskReport& report);

}  // namespace twinstore
