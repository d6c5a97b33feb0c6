#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_map.h"
#include "controller/backoff.h"
#include "controller/cluster_view.h"
#include "controller/evidence_timer.h"
#include "controller/report_table.h"

namespace twinstore {

// Finds the nodes whose round trips stay far above those of the other nodes in their site, whether the
// network, the event loop or a lack of CPU time delays them. A slow link and a uniform overload delay all
// nodes alike.
class SlowNodeDetector {
 public:
  // Sets `view.slow_nodes` and `view.slow_nodes_on_commit_path`. Call at least once per heartbeat interval.
  void update_slow_nodes(const ClusterMap& map, const ReportTable& reports, Time now, ClusterView& view);

 private:
  struct NodeHistory {
    bool is_slow = false;
    // It is slow, and its peers have taken its work.
    bool is_bypassed = false;
    // The run of samples that contradict `is_slow`, and of those that allow the bypass.
    ConditionTimer change_timer{};
    ConditionTimer bypass_timer{};
    Backoff backoff{kFirstSlowNodeBackoff};
  };

  void assess_site(const MachineTable& machines, const std::vector<const wire::NodeReport*>& reports,
                   Time now);

  std::map<NodeId, NodeHistory> nodes_;
};

}  // namespace twinstore
