#include "controller/disk_handover.h"

#include <algorithm>

#include "cluster/health_findings.h"
#include "cluster/status.h"
#include "common/text.h"
#include "controller/admin_checks.h"

namespace twinstore {
namespace {

// Leases are held and granted by nodes, and are found through the disks of the current and the earlier
// configurations. The new node would count as having released those of the old one (M2).
bool has_configuration_with(const wire::VolumeInfo& volume, const std::set<DiskId>& disks) {
  const auto has_member = [&](const wire::VolumeConfig& config) {
    return std::ranges::any_of(config.members(),
                               [&](const wire::Member& member) { return disks.contains(member.disk()); });
  };
  return has_member(volume.config()) || std::ranges::any_of(volume.history(), has_member);
}

Result<> check_handover(const ClusterMap& map, const v1::AddDisksRequest& request, const wire::NodeInfo& node,
                        const std::set<DiskId>& disks) {
  const Result<std::set<DiskId>> source_disks = select_disks(map, "node", request.source_node());
  if (!source_disks) return tl::unexpected(source_disks.error());
  const wire::NodeInfo& source = map.get_node(map.get_disk(*source_disks->begin()).node());
  const std::string machine = map.get_machines().get_name(source.id());
  if (node.machine() != machine || node.site() != source.site()) {
    return make_error(ErrorCode::kInvalidArgument, "machine is {}, but node {} runs on machine {} in site {}",
                      quote_text(node.machine()), source.name(), machine, get_site_name(map, source.site()));
  }
  if (!std::ranges::includes(*source_disks, disks) || source_disks->size() == disks.size()) {
    return make_error(ErrorCode::kInvalidArgument, "disks must be some, and not all, of those of node {}",
                      source.name());
  }
  return check_volumes(map,
                       fmt::format("still use those disks; suspend or drain machine {}, and wait until its "
                                   "disks show 0 copies",
                                   machine),
                       [&](const wire::VolumeInfo& volume) { return has_configuration_with(volume, disks); });
}

}  // namespace

Result<AdminChange> plan_disk_handover(const ClusterMap& map, const v1::AddDisksRequest& request,
                                       const wire::NodeInfo& node) {
  std::set<DiskId> disks;
  std::vector<std::string> names;
  for (const v1::AddDisksRequest::Disk& disk : request.disks()) {
    Result<std::set<DiskId>> selected = select_disks(map, "disk", disk.name());
    if (!selected) return tl::unexpected(selected.error());
    disks.merge(*selected);
    names.push_back(disk.name());
  }
  AdminChange change{
      .event_code = "NODE_ADDED",
      .description = fmt::format("Hand {} over to the new node {}", summarize_names(names), node.name())};
  change.response.set_node_id(node.id());
  if (map.find_node(node.id()) != nullptr) {
    if (select_disks(map, "node", node.name()).value_or(std::set<DiskId>()) == disks) return change;
    return make_error(ErrorCode::kAlreadyExists, "node {} exists with other disks", node.name());
  }
  if (Result<> checked = check_handover(map, request, node, disks); !checked)
    return tl::unexpected(checked.error());
  *change.update.add_nodes() = node;
  for (const DiskId disk : disks) {
    wire::DiskInfo& row = *change.update.add_disks() = map.get_disk(disk);
    row.set_node(node.id());
    // Otherwise the node would count as being in service before it has started.
    if (row.state() == wire::DISK_STATE_UP) row.set_state(wire::DISK_STATE_DOWN);
  }
  return change;
}

// A disk only ever goes to a new node, so the higher id is the later one.
void merge_disk_handovers(const ClusterMap& map, const wire::MapUpdate& outline, wire::MapUpdate& update) {
  for (const wire::DiskInfo& lost_row : outline.disks()) {
    const wire::DiskInfo* row = map.find_disk(lost_row.id());
    if (row == nullptr || lost_row.is_removed() || lost_row.node() <= row->node() ||
        map.get_removed_nodes().contains(lost_row.node()))
      continue;
    const auto planned = std::ranges::find(*update.mutable_disks(), row->id(), &wire::DiskInfo::id);
    (planned != update.mutable_disks()->end() ? *planned : *update.add_disks() = *row)
        .set_node(lost_row.node());
  }
}

}  // namespace twinstore
