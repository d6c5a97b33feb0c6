#include "node/node_memory.h"

#include <algorithm>

#include "common/machine_names.h"

namespace twinstore {
namespace {

// The rest serves requests, commit logs and the page cache. docs/sizing.md has the arithmetic.
constexpr uint64_t kMemoryBytesPerCacheByte = 4;
constexpr uint64_t kMemoryBytesPerWriteBufferByte = 16;
// More would only lengthen the replay of the log after a crash.
constexpr uint64_t kMaxWriteBufferBytesPerDisk = uint64_t{256} << 20;

}  // namespace

NodeMemory size_node_memory(const Topology& topology, const NodeSpec& node, uint64_t machine_bytes) {
  const std::vector<std::string> machines = topology.list_machine_names();
  const std::string& machine = machines.at(&node - topology.nodes.data());
  size_t machine_disk_count = 0;
  size_t origin_disk_count = 0;
  for (size_t index = 0; index < topology.nodes.size(); ++index) {
    const NodeSpec& other = topology.nodes[index];
    // Nodes that only stand for separate machines share the memory too.
    if (machines[index] == machine ||
        get_remote_host(other.peer_address) == get_remote_host(node.peer_address))
      machine_disk_count += other.disks.size();
    if (other.origin == node.origin) origin_disk_count += other.disks.size();
  }
  const uint64_t node_bytes = machine_bytes * node.disks.size() / machine_disk_count;
  NodeMemory memory{topology.storage.cache_bytes * node.disks.size() / origin_disk_count,
                    topology.storage.write_buffer_bytes * node.disks.size() / origin_disk_count};
  if (memory.cache_bytes == 0) memory.cache_bytes = node_bytes / kMemoryBytesPerCacheByte;
  if (memory.write_buffer_bytes == 0) {
    memory.write_buffer_bytes = std::min(node_bytes / kMemoryBytesPerWriteBufferByte,
                                         kMaxWriteBufferBytesPerDisk * node.disks.size());
  }
  return memory;
}

}  // namespace twinstore
