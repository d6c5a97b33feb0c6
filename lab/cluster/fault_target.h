#pragma once

#include <string_view>
#include <vector>

#include "common/topology.h"

namespace twinstore {

// What a target such as "group:north-g3" covers. The pointers point into the topology.
struct FaultTarget {
  struct NodeDisks {
    const NodeSpec* node = nullptr;
    std::vector<const DiskSpec*> disks;
  };

  // For a group or a disk, the nodes that hold its disks.
  std::vector<NodeDisks> nodes;
  std::vector<const ControllerSpec*> controllers;
  // The source sites of the link's directions. A site covers both.
  std::vector<SiteId> link_directions;
  // The target is a group or a disk, so it does not cover the state that a node keeps outside its disks.
  bool is_disks_only = false;

  [[nodiscard]] std::vector<const ProcessSpec*> list_processes() const;
};

// Accepts all, site:NAME, node:NAME, group:NAME, disk:NAME, controller:NAME, link and link:FROM-TO.
Result<FaultTarget> parse_fault_target(const Topology& topology, std::string_view text);

}  // namespace twinstore
