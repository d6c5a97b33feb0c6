#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// The lowest id among the nodes of a machine. It changes when that node is removed, so it is never stored.
using MachineId = NodeId;

// Rules about most nodes of a site add up weights, so that a machine counts once however many nodes it runs.
// Every number of nodes up to 16 divides it.
inline constexpr size_t kMachineWeight = 720'720;

// Which nodes run on one machine, and so fail together. See name_machines().
class MachineTable {
 public:
  MachineTable() = default;
  explicit MachineTable(const std::map<NodeId, wire::NodeInfo>& nodes);

  // A removed or unknown node is alone on a machine without a name.
  [[nodiscard]] MachineId get_machine(NodeId node) const {
    return has_row(node) ? rows_[node].machine : node;
  }
  [[nodiscard]] std::string get_name(NodeId node) const { return has_row(node) ? rows_[node].name : ""; }
  // The node's equal share of kMachineWeight.
  [[nodiscard]] size_t get_weight(NodeId node) const {
    return has_row(node) ? kMachineWeight / rows_[rows_[node].machine].node_count : kMachineWeight;
  }
  [[nodiscard]] size_t count_machines(SiteId site) const { return site_counts_.at(site); }

 private:
  struct Row {
    MachineId machine = 0;
    std::string name;
    // Only in the row of `machine`.
    size_t node_count = 0;
  };

  [[nodiscard]] bool has_row(NodeId node) const { return node < rows_.size() && rows_[node].machine != 0; }

  std::vector<Row> rows_;
  std::array<size_t, 2> site_counts_{};
};

}  // namespace twinstore
