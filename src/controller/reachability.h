#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/machine_table.h"
#include "common/ids.h"

namespace twinstore {

// How long a node has reported another one unreachable.
enum class CutAge : uint8_t {
  // The other reports of the same failure may not have arrived yet.
  kNew,
  kConfirmed,
  // Not a connection that is still being re-established.
  kPersistent
};

struct Cut {
  NodeId reporter = 0;
  NodeId target = 0;
  CutAge age = CutAge::kNew;
};

struct ReachabilityGraph {
  struct Node {
    SiteId site = 0;
    bool is_reporting = false;
    // The map has one of its disks up.
    bool is_in_service = false;
    // No other node has an in-sync copy of one of its volumes.
    bool has_last_copy = false;
    // See MachineTable. Every comparison of two sets of nodes is by weight.
    size_t weight = kMachineWeight;
  };
  using Holders = absl::InlinedVector<NodeId, 6>;

  std::map<NodeId, Node> nodes;
  std::vector<Cut> cuts;
  // A cut has recently begun or ended, so more may follow.
  bool is_changing = false;
  // The nodes with an in-sync copy, for each volume and commit log. Empty if no cut can evict a node.
  std::vector<Holders> copy_holders;
  // The site that keeps serving if the sites cannot reach each other.
  SiteId favoured_site = 0;
  // The map records `favoured_site` as the winner (C5).
  bool has_winner = false;
};

struct Reachability {
  // Nodes that can all reach each other.
  std::set<NodeId> connected;
  // Nodes of the other site that reach each other but are cut off from `connected`.
  std::set<NodeId> cut_off;
};

// Resolves the reported cuts by excluding few machines. A node that only the controller cannot reach stays.
// A node returns to service only when it reaches every node in service.
Reachability resolve_cuts(const ReachabilityGraph& graph);

}  // namespace twinstore
