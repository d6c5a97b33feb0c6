#include "lab/cluster/fault_target.h"

#include <set>

namespace twinstore {

std::vector<const ProcessSpec*> FaultTarget::list_processes() const {
  std::vector<const ProcessSpec*> processes(controllers.begin(), controllers.end());
  for (const NodeDisks& entry : nodes) processes.push_back(entry.node);
  return processes;
}

Result<FaultTarget> parse_fault_target(const Topology& topology, std::string_view text) {
  const std::string_view kind = text.substr(0, text.find(':'));
  std::set<std::string> targets_of_kind;
  const auto is_named = [&](std::string_view candidate_kind, const std::string& name) {
    if (candidate_kind != kind) return text == "all";
    return *targets_of_kind.insert(fmt::format("{}:{}", kind, name)).first == text;
  };
  const auto is_site_named = [&](SiteId site) {
    return is_named("site", site == kWitnessSite ? std::string(kWitnessSiteName) : topology.site_names[site]);
  };

  FaultTarget target{.is_disks_only = kind == "group" || kind == "disk"};
  for (const NodeSpec& node : topology.nodes) {
    const bool is_whole_node = is_site_named(node.site) || is_named("node", node.name) ||
                               is_named("machine", node.machine.empty() ? node.name : node.machine);
    FaultTarget::NodeDisks entry{.node = &node};
    for (const DiskSpec& disk : node.disks) {
      if (is_whole_node || is_named("group", disk.group) || is_named("disk", disk.name))
        entry.disks.push_back(&disk);
    }
    if (!entry.disks.empty()) target.nodes.push_back(std::move(entry));
  }
  for (const ControllerSpec& controller : topology.controllers) {
    if (is_site_named(controller.site) || is_named("controller", controller.name))
      target.controllers.push_back(&controller);
  }
  for (const SiteId site : {0, 1}) {
    if (text == "link" || is_site_named(0) || is_site_named(1) ||
        is_named("link", topology.site_names[site] + "-" + topology.site_names[1 - site])) {
      target.link_directions.push_back(site);
    }
  }

  if (!target.list_processes().empty() || !target.link_directions.empty()) return target;
  if (targets_of_kind.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "unknown target {:?}; expected all, site:NAME, machine:NAME, node:NAME, group:NAME, disk:NAME, "
        "controller:NAME, link or link:FROM-TO",
        text);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown target {:?}; expected one of the {} from {} to {}",
                    text, targets_of_kind.size(), *targets_of_kind.begin(), *targets_of_kind.rbegin());
}

}  // namespace twinstore
