#include "node/node_memory.h"

#include <algorithm>

#include "common/address.h"

namespace twinstore {
namespace {

// The rest serves requests, commit logs and the page cache. docs/sizing.md has the arithmetic.
constexpr uint64_t kMemoryBytesPerCacheByte = 4;
constexpr uint64_t kMemoryBytesPerWriteBufferByte = 16;
// More would only lengthen the replay of the log after a crash.
constexpr uint64_t kMaxWriteBufferBytesPerDisk = uint64_t{256} << 20;

// All loopback addresses lead to one machine.
std::string get_machine_name(const NodeSpec& node) {
  const std::string host = parse_address(node.peer_address)->host;
  return is_loopback_address(host) ? "localhost" : host;
}

}  // namespace

NodeMemory size_node_memory(const Topology& topology, const NodeSpec& node, uint64_t machine_bytes) {
  const uint64_t node_bytes =
      machine_bytes / std::ranges::count(topology.nodes, get_machine_name(node), get_machine_name);
  NodeMemory memory{topology.storage.cache_bytes, topology.storage.write_buffer_bytes};
  if (memory.cache_bytes == 0) memory.cache_bytes = node_bytes / kMemoryBytesPerCacheByte;
  if (memory.write_buffer_bytes == 0) {
    memory.write_buffer_bytes = std::min(node_bytes / kMemoryBytesPerWriteBufferByte,
                                         kMaxWriteBufferBytesPerDisk * node.disks.size());
  }
  return memory;
}

}  // namespace twinstore
