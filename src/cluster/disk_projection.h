#pragma once

#include <map>
#include <optional>

#include "cluster/cluster_map.h"
#include "twinstore/wire/disk_load.pb.h"

namespace twinstore {

// The fraction of its time that each disk of `site` would need for the present counters if the other site
// failed. `loads` has the working disks of both sites, and `counter_share` is the counters' fraction of the
// writes. Returns nothing if a disk of unknown speed would take over reads.
std::optional<std::map<DiskId, double>> project_disk_utilizations(
    const ClusterMap& map, SiteId site, const std::map<DiskId, wire::DiskLoad>& loads, double counter_share);

}  // namespace twinstore
