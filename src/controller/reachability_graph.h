#pragma once

#include "cluster/cluster_map.h"
#include "controller/reachability.h"
#include "controller/report_table.h"

namespace twinstore {

// Turns the nodes' reports into cuts, and decides which have lasted long enough to evict a node.
// `eviction_delay` is the extra time that OverloadDetector requires.
ReachabilityGraph build_reachability_graph(const ClusterMap& map, const ReportTable& reports,
                                           const Timing& timing, Duration eviction_delay, Time now);

// Confirms the cuts to a site whose nodes have all sent no report since `silence_start`, if most nodes of the
// other site hear none of them either. No pause of a process explains that, so it needs no longer timeout.
void add_site_failure(ReachabilityGraph& graph, const ReportTable& reports, Time silence_start);

}  // namespace twinstore
