#pragma once

#include "common/topology.h"

namespace twinstore {

struct NodeMemory {
  bool operator==(const NodeMemory&) const = default;

  uint64_t cache_bytes = 0;
  uint64_t write_buffer_bytes = 0;
};

// The share of `node`, an element of `topology.nodes`, in the sizes that `topology` states, or else in
// `machine_bytes`. Shares follow the numbers of disks, so a split changes those of no other node.
NodeMemory size_node_memory(const Topology& topology, const NodeSpec& node, uint64_t machine_bytes);

}  // namespace twinstore
