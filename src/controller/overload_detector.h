#pragma once

#include <map>

#include "cluster/cluster_map.h"
#include "controller/report_table.h"

namespace twinstore {

// Recognizes a cluster whose nodes miss heartbeats from overload, where evictions would only add load
// (C13). The sign is several disjoint pairs of live machines in one site that lose contact. A dead or
// isolated machine, a dead site and a link cut produce no such pairs.
class OverloadDetector {
 public:
  explicit OverloadDetector(const Timing& timing) : timing_(timing) {}

  // Returns how much longer than usual a cut or a stall must last before it evicts anything.
  Duration update_eviction_delay(const ClusterMap& map, const ReportTable& reports, Time now);

 private:
  const Timing& timing_;
  // When each reporter last listed a live node of its own site as unreachable.
  std::map<std::pair<NodeId, NodeId>, Time> false_suspicions_;
};

}  // namespace twinstore
