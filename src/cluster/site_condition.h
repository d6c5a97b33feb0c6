#pragma once

#include <functional>
#include <string>

#include "cluster/cluster_map.h"
#include "twinstore/v1/admin.pb.h"

// The verdicts about a whole site that status, the planner and the nodes share.
namespace twinstore {

inline constexpr std::string_view kSuspendedSiteReason = "mirroring to its site is suspended";

// Whether at most half of the disk groups of `site` have a disk that is up. Disks that were added to the map
// and have never started are no failure, and do not count.
bool is_site_impaired(const ClusterMap& map, SiteId site, const std::function<bool(DiskId)>& is_up);

// Null unless mirroring to `site` is suspended or on trial.
const wire::MirroringSuspension* find_suspension(const ClusterMap& map, SiteId site);

// Whether the clients of `node` must move to the other site, because its site is suspended and it would
// forward their requests over a link that may be slow.
bool must_refuse_clients(const ClusterMap& map, NodeId node);

v1::MirroringSuspension describe_suspension(const wire::MirroringSuspension& suspension);
std::string format_suspension(std::string_view site_name, const v1::MirroringSuspension& suspension);
// `site` has a suspension.
v1::HealthFinding make_suspension_finding(const v1::SiteStatus& site);
v1::HealthFinding make_slow_site_finding(const std::string& site_name, std::string_view evidence);

}  // namespace twinstore
