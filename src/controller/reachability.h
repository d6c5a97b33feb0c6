#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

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
  };
  std::map<NodeId, Node> nodes;
  std::vector<Cut> cuts;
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

// Resolves the reported cuts by excluding few nodes. A node that only the controller cannot reach stays.
// A node returns to service only when it reaches every node in service.
Reachability resolve_cuts(const ReachabilityGraph& graph);

}  // namespace twinstore
