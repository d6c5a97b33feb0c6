#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/status.h"

namespace twinstore {

// Why the copies and disks of `site` could not serve every volume alone; empty if they could. `up_disks` are
// known to work in their registered incarnations.
std::vector<std::string> list_storage_obstacles(const ClusterMap& map, SiteId site,
                                                const std::set<DiskId>& up_disks);

// Sets `is_failover_ready` and each site's `takeover_obstacles`. The sites and controllers of `status` are
// complete.
void add_failover_readiness(const ClusterMap& map, const StatusEvidence& evidence,
                            const std::set<DiskId>& up_disks, v1::GetStatusResponse& status);

// See v1::GetStatusResponse::link_state.
v1::ComponentState get_link_state(const ClusterMap& map, const StatusEvidence& evidence);

}  // namespace twinstore
