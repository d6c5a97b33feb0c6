#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/status.h"

namespace twinstore {

// Sets the findings, the disks' actions and the overall health of `status`, whose other fields are complete.
void add_health_findings(const ClusterMap& map, const StatusEvidence& evidence,
                         v1::GetStatusResponse& status);

// The first few of `names` and the number of others, such as "a, b, c and 7 more".
std::string summarize_names(const std::vector<std::string>& names);
// Such as "3 volumes and 2 commit logs".
std::string format_volume_count(const std::set<VolumeId>& ids);
// summarize_names() of the volumes, and of the commit logs.
std::string summarize_volumes(const std::set<VolumeId>& ids);

}  // namespace twinstore
