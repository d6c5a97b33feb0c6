#include "common/machine_layout.h"

#include <algorithm>

#include "common/address.h"

namespace twinstore {

// journal/decisions/nodes-per-machine.md has the measurements.
size_t choose_node_count(size_t core_count, size_t disk_count, size_t machine_count) {
  // Disk threads and the kernel need the other cores.
  const size_t loop_core_count = core_count * 3 / 4;
  // Every pair of nodes exchanges heartbeats, and fewer of a transaction's messages share a packet.
  constexpr size_t kMaxClusterNodeCount = 48;
  return std::clamp<size_t>(std::min({loop_core_count, disk_count, kMaxClusterNodeCount / machine_count}), 1,
                            kMaxNodesPerMachine);
}

std::string format_machine_node_name(std::string_view machine, size_t index) {
  return fmt::format("{}-n{}", machine, index + 1);
}

Result<std::string> add_to_port(std::string_view address, size_t increment) {
  const size_t port = parse_address(address)->port + increment;
  if (port > UINT16_MAX)
    return make_error(ErrorCode::kInvalidArgument, "{} leaves no port for node {}", address, increment + 1);
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')), port);
}

}  // namespace twinstore
