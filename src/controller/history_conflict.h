#pragma once

#include "cluster/cluster_map.h"
#include "controller/report_table.h"

namespace twinstore {

// Whether reopened disks must stay out of service, because they could start a second history.
//
// If each site was recovered alone and declared the other lost, nothing tells which recovery is the later
// one. So a map under which no disk is running resumes only once no node with fenced data keeps a map from
// before its generation. Such a node applies the map at once, unless it belongs to the other recovery.
// `start_time` is when `reports` began to be collected.
bool must_await_fenced_nodes(const ClusterMap& map, const ReportTable& reports, Time start_time, Time now);

}  // namespace twinstore
