#pragma once

#include "common/topology.h"

namespace twinstore {

struct NodeMemory {
  bool operator==(const NodeMemory&) const = default;

  uint64_t cache_bytes = 0;
  uint64_t write_buffer_bytes = 0;
};

// The sizes that `topology` states, or else shares of `machine_bytes`, which the nodes on the host of `node`
// divide equally.
NodeMemory size_node_memory(const Topology& topology, const NodeSpec& node, uint64_t machine_bytes);

}  // namespace twinstore
