#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/cluster_map.h"
#include "controller/report_table.h"

namespace twinstore {

// Finds the nodes whose heartbeat round trips stay far above those of the other nodes in their site, whether
// the network or the event loop delays them. A slow link and a uniform overload delay all nodes alike.
class SlowNodeDetector {
 public:
  // Call at least once per heartbeat interval. Returns the slow nodes.
  std::set<NodeId> update_slow_nodes(const ClusterMap& map, const ReportTable& reports, Time now);
  // As of that call, the nodes that are as slow, but whose work their peers cannot take.
  [[nodiscard]] std::set<NodeId> list_slow_nodes_on_commit_path() const;

 private:
  struct NodeHistory {
    bool is_slow = false;
    // The start of the run of samples that contradict `is_slow`.
    std::optional<Time> contradiction_time;
    // Each recent verdict doubles the time for which the node must be fast before it returns.
    int verdict_count = 0;
    Time return_time{};
  };

  void assess_site(const std::vector<const wire::NodeReport*>& reports, size_t slow_count, Time now);
  static void update_verdict(NodeHistory& node, bool is_contradicted, Time now);

  std::map<NodeId, NodeHistory> nodes_;
  // Verdicts that are only reported, for the nodes that `nodes_` does not call slow.
  std::map<NodeId, NodeHistory> commit_path_verdicts_;
};

}  // namespace twinstore
