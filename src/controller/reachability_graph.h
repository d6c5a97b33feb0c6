#pragma once

#include "cluster/cluster_map.h"
#include "controller/reachability.h"
#include "controller/report_table.h"

namespace twinstore {

// Turns the nodes' reports into cuts, and decides which have lasted long enough to evict a node.
// `eviction_delay` is the extra time that OverloadDetector requires.
ReachabilityGraph build_reachability_graph(const ClusterMap& map, const ReportTable& reports,
                                           const Timing& timing, Duration eviction_delay, Time now);

// The site that should win a link cut: one that can commit alone, then current copies, then the pinned
// quorum, then capacity, then the configured preference.
SiteId choose_favoured_site(const ClusterMap& map);

// The site from which no node has reported for longer than from the other.
struct SiteSilence {
  SiteId site = 0;
  Time start_time{};
};

// Empty if that site has so few machines that they may pause together by chance.
std::optional<SiteSilence> find_site_silence(const ClusterMap& map, const ReportTable& reports);

// Confirms the cuts to a silent `site`, if `is_presumed` or if most nodes of the other site hear none of its
// nodes either. No pause of a process explains that, so it needs no longer timeout.
void add_site_failure(ReachabilityGraph& graph, const ReportTable& reports, SiteId site, bool is_presumed);

}  // namespace twinstore
