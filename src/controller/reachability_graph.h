#pragma once

#include "cluster/cluster_map.h"
#include "controller/reachability.h"
#include "controller/report_table.h"

namespace twinstore {

// Turns the nodes' reports into cuts, and decides which have lasted long enough to evict a node.
// `eviction_delay` is the extra time that OverloadDetector requires.
ReachabilityGraph build_reachability_graph(const ClusterMap& map, const ReportTable& reports,
                                           const Timing& timing, Duration eviction_delay, Time now);

}  // namespace twinstore
