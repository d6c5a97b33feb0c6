#pragma once

#include "common/topology.h"
#include "net/cluster_directory.h"

namespace twinstore {

// Both functions return only the additions that `topology` lacks, so an interrupted command can be repeated.

// Divides `whole`, whose `machine` is new, into nodes with consecutive ports. If `node_count` is 0,
// choose_node_count() decides.
Result<std::vector<Addition>> plan_new_machine(const Topology& topology, const Addition& whole,
                                               size_t node_count, size_t core_count);

struct MachineSplit {
  std::string machine;
  // In the end.
  size_t node_count = 0;
  // The new nodes take the unused ports from these on; if 0, from those of the machine's first node.
  uint16_t peer_port = 0;
  uint16_t client_port = 0;
};

// The new nodes that take over disks of a running machine. `status` tells which nodes and disks it has.
Result<std::vector<Addition>> plan_machine_split(const Topology& topology,
                                                 const v1::GetStatusResponse& status,
                                                 const MachineSplit& split);

}  // namespace twinstore
