#pragma once

#include <string>
#include <vector>

#include "controller/admin_changes.h"

// The conditions of suspending mirroring to a site, and the operator's command that does so.
namespace twinstore {

// Whether `site` has disks that are up in two failure domains.
bool can_write_alone(const ClusterMap& map, const ClusterView& view, SiteId site);

// Why the other site could not serve every volume without `site`; empty if it could.
std::vector<std::string> list_suspension_obstacles(const ClusterMap& map, const ClusterView& view,
                                                   SiteId site);

Result<AdminChange> plan_site_suspension(const ClusterMap& map, const ClusterView& view,
                                         const v1::SetSuspendedRequest& request);

}  // namespace twinstore
