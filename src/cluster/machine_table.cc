#include "cluster/machine_table.h"

#include "common/machine_names.h"

namespace twinstore {

MachineTable::MachineTable(const std::map<NodeId, wire::NodeInfo>& nodes)
    : rows_(nodes.empty() ? 0 : nodes.rbegin()->first + 1) {
  std::vector<NodeLocation> locations;
  locations.reserve(nodes.size());
  for (const auto& [id, node] : nodes)
    locations.push_back({node.name(), node.site(), node.peer_address(), node.machine()});
  const std::vector<std::string> names = name_machines(locations);
  std::map<std::pair<SiteId, std::string_view>, MachineId> machines;
  auto name = names.begin();
  for (const auto& [id, node] : nodes) {
    const MachineId machine = machines.try_emplace({node.site(), *name}, id).first->second;
    rows_[id] = {machine, *name++};
    if (rows_[machine].node_count++ == 0) ++site_counts_.at(node.site());
  }
}

}  // namespace twinstore
