#include "controller/hardware_changes.h"

#include <algorithm>

#include "cluster/diverged_disk.h"
#include "cluster/failure_domains.h"
#include "cluster/health_findings.h"
#include "cluster/outvoted_copy.h"
#include "cluster/placement.h"
#include "cluster/status.h"
#include "common/address.h"
#include "common/text.h"
#include "common/topology.h"
#include "controller/admin_checks.h"
#include "controller/disk_handover.h"
#include "controller/member_evidence.h"
#include "controller/site_suspension.h"

namespace twinstore {
namespace {

template <typename Row>
const Row* find_named_row(const std::map<uint32_t, Row>& rows, const std::string& name) {
  const auto row = std::ranges::find(rows, name, [](const auto& entry) { return entry.second.name(); });
  return row == rows.end() ? nullptr : &row->second;
}

Result<> validate_addition(const ClusterMap& map, const v1::AddDisksRequest& request, SiteId site) {
  if (request.cluster_id() != map.get_settings().cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument, "cluster_id is {}, but this cluster's is {}",
                      quote_text(request.cluster_id()), map.get_settings().cluster_id());
  }
  if (auto valid = validate_name("node", request.node()); !valid) return valid;
  for (const std::string& address : {request.peer_address(), request.client_address()}) {
    if (const Result<Address> parsed = parse_address(address); !parsed) return tl::unexpected(parsed.error());
  }
  if (request.disks().empty() || std::cmp_greater(request.disks_size(), kMaxDisksPerNode)) {
    return make_error(ErrorCode::kInvalidArgument, "disks has {} elements; expected 1 to {}",
                      request.disks_size(), kMaxDisksPerNode);
  }
  if (!request.machine().empty()) {
    if (auto valid = validate_name("machine", request.machine()); !valid) return valid;
    const auto disks = select_disks(map, "machine", request.machine());
    if (disks && map.get_disk_site(*disks->begin()) != site)
      return make_error(ErrorCode::kInvalidArgument, "machine {} is in the other site", request.machine());
  }
  if (!request.source_node().empty()) return {};
  std::set<std::string_view> names;
  for (const v1::AddDisksRequest::Disk& disk : request.disks()) {
    if (auto valid = validate_name("disks.disk_group", disk.disk_group()); !valid) return valid;
    // The two digits bound the number of disks of one node.
    const std::string number = disk.name().substr(std::max<size_t>(disk.name().size(), 2) - 2);
    if (disk.name() != request.node() + "-d" + number || parse_integer("1" + number).value_or(0) <= 100 ||
        !names.insert(disk.name()).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "disks.name is {}; expected a distinct name such as {}-d01", quote_text(disk.name()),
                        request.node());
    }
    if (find_named_row(map.get_removed_disks(), disk.name()) != nullptr)
      return make_error(ErrorCode::kAlreadyExists, "{} is the name of a removed disk", disk.name());
    for (const auto& [id, other] : map.get_disks()) {
      if (other.group() == disk.disk_group() && map.get_disk_site(id) != site)
        return make_error(ErrorCode::kInvalidArgument, "disk group {} is in the other site", other.group());
    }
  }
  return {};
}

// Returns the node's row, with a new id unless the map has the same node already.
Result<wire::NodeInfo> plan_node_row(const ClusterMap& map, const v1::AddDisksRequest& request, SiteId site) {
  wire::NodeInfo row;
  row.set_name(request.node());
  row.set_site(site);
  row.set_peer_address(request.peer_address());
  row.set_client_url("https://" + request.client_address());
  row.set_machine(request.machine());
  std::vector<wire::NodeInfo> others(map.get_settings().controllers().begin(),
                                     map.get_settings().controllers().end());
  for (const auto& [id, node] : map.get_nodes()) others.push_back(node);
  for (const auto& [id, node] : map.get_removed_nodes()) others.push_back(node);
  for (const wire::NodeInfo& other : others) {
    const std::array matches{other.name() == row.name(), other.peer_address() == row.peer_address(),
                             other.client_url() == row.client_url()};
    if (std::ranges::count(matches, true) == 0) continue;
    if (std::ranges::count(matches, false) == 0 && other.site() == site && !other.is_removed()) return other;
    return make_error(ErrorCode::kAlreadyExists, "{}{} has the same name or address",
                      other.is_removed() ? "the removed node " : "", other.name());
  }
  row.set_id(map.get_nodes().size() + map.get_removed_nodes().size() + 1);
  if (row.id() <= kMaxNodeCount) return row;
  return make_error(ErrorCode::kFailedPrecondition, "the cluster has had {} nodes, its limit", kMaxNodeCount);
}

// The in-sync members of `volume` that are up and not in `excluded`.
DiskList list_other_copies(const wire::VolumeInfo& volume, const ClusterView& view,
                           const std::set<DiskId>& excluded) {
  DiskList copies;
  for (const wire::Member& member : volume.config().members()) {
    const DiskView& disk = view.disks[member.disk()];
    if (is_usable_copy(volume, member) && disk.condition == DiskCondition::kUp &&
        disk.incarnation == member.incarnation() && !excluded.contains(member.disk())) {
      copies.push_back(member.disk());
    }
  }
  return copies;
}

// Fails if a record volume has no working in-sync member, and one of `disks` may hold a former copy of it, or
// if one of `disks` has diverged.
Result<> check_former_copies(const ClusterMap& map, const ClusterView& view, const std::set<DiskId>& disks) {
  for (const DiskId id : disks) {
    const wire::DiskInfo& disk = map.get_disk(id);
    if (is_diverged_disk(disk)) {
      return make_error(ErrorCode::kFailedPrecondition, "refused: disk {}: {}, and then declare it lost",
                        disk.name(), kDivergedDiskReason);
    }
    const auto is_at_risk = [&](const wire::VolumeInfo& volume) {
      return !is_commit_log(volume.id()) && list_working_in_sync_disks(view, volume).empty() &&
             (may_hide_copy(view, disk, volume) ||
              std::ranges::count(list_former_copies(map, view, volume), id, &wire::FormerCopy::disk) > 0);
    };
    const std::string problem = fmt::format(
        "have no working in-sync member, and may have their last copy on disk {}; recover them first, or "
        "declare that disk lost",
        disk.name());
    if (Result<> checked = check_volumes(map, problem, is_at_risk); !checked) return checked;
  }
  return {};
}

// A site that serves alone needs two machines and two disk groups to take writes.
Result<> check_remaining_site(const ClusterMap& map, const std::set<DiskId>& removed) {
  const SiteId site = map.get_disk_site(*removed.begin());
  std::set<MachineId> machines;
  std::set<std::string_view> groups;
  for (const auto& [id, disk] : map.get_disks()) {
    if (map.get_disk_site(id) != site || removed.contains(id) || disk.incarnation() == 0) continue;
    machines.insert(map.get_machines().get_machine(disk.node()));
    groups.insert(disk.group());
  }
  if (machines.size() >= 2 && groups.size() >= 2) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "refused: site {} would have {} machines and {} disk groups; it needs 2 of each to take writes alone",
      get_site_name(map, site), machines.size(), groups.size());
}

}  // namespace

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::AddDisksRequest& request) {
  const Result<wire::NodeInfo> node = find_site(map, request.site()).and_then([&](SiteId site) {
    return validate_addition(map, request, site).and_then([&] { return plan_node_row(map, request, site); });
  });
  if (!node) return tl::unexpected(node.error());
  if (!request.source_node().empty()) return plan_disk_handover(map, request, *node);
  const bool is_new_node = map.find_node(node->id()) == nullptr;
  const wire::DiskInfo* existing = find_named_row(map.get_disks(), request.disks(0).name());
  DiskId id =
      existing != nullptr ? existing->id() : map.get_disks().size() + map.get_removed_disks().size() + 1;

  AdminChange change{.event_code = is_new_node ? "NODE_ADDED" : "DISKS_ADDED"};
  change.response.set_node_id(node->id());
  change.response.set_first_disk_id(id);
  if (is_new_node) *change.update.add_nodes() = *node;
  std::vector<std::string> names;
  for (const v1::AddDisksRequest::Disk& disk : request.disks()) {
    const wire::DiskInfo* row = find_named_row(map.get_disks(), disk.name());
    // A disk that has been opened belongs to an addition that was completed, from another cluster directory.
    const bool is_repeated =
        row != nullptr && row->id() == id && row->group() == disk.disk_group() && row->incarnation() == 0;
    if (existing != nullptr ? !is_repeated : row != nullptr) {
      return make_error(
          ErrorCode::kAlreadyExists,
          "disk {} conflicts with an earlier addition; use the cluster directory that recorded it",
          disk.name());
    }
    if (existing == nullptr) {
      wire::DiskInfo& added = *change.update.add_disks();
      added.set_id(id);
      added.set_name(disk.name());
      added.set_node(node->id());
      added.set_group(disk.disk_group());
    }
    names.push_back(disk.name());
    ++id;
  }
  change.description =
      fmt::format("Add {} to {}node {}", summarize_names(names), is_new_node ? "the new " : "", node->name());
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::RemoveDisksRequest& request) {
  const auto [kind, name] = get_hardware_target(request);
  const Result<std::set<DiskId>> disks = select_disks(map, kind, name);
  if (!disks) return tl::unexpected(disks.error());
  const Result<> checked =
      check_volumes(map, fmt::format("have a copy on {} {}, which must be drained first", kind, name),
                    [&](const wire::VolumeInfo& volume) { return has_copy_on(map, volume, *disks); })
          .and_then([&] { return check_former_copies(map, view, *disks); })
          .and_then([&] { return check_remaining_site(map, *disks); });
  if (!checked) return tl::unexpected(checked.error());

  const wire::NodeInfo& node = map.get_node(map.get_disk(*disks->begin()).node());
  if (request.has_disk() && select_disks(map, "node", node.name())->size() == 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: {} is the last disk of node {}; remove the node", name, node.name());
  }
  AdminChange change{.event_code = request.has_disk() ? "DISK_REMOVED" : "NODE_REMOVED",
                     .description = fmt::format("Remove {} {}", kind, name)};
  std::set<NodeId> nodes;
  for (const DiskId disk : *disks) {
    (*change.update.add_disks() = map.get_disk(disk)).set_is_removed(true);
    if (!request.has_disk()) nodes.insert(map.get_disk(disk).node());
  }
  for (const NodeId id : nodes) (*change.update.add_nodes() = map.get_node(id)).set_is_removed(true);
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::ReplaceDiskRequest& request) {
  const Result<std::set<DiskId>> disks = select_disks(map, "disk", request.disk());
  if (!disks) return tl::unexpected(disks.error());
  const Result<> checked =
      check_volumes(map, "would have in-sync copies in fewer than two disk groups or machines",
                    [&](const wire::VolumeInfo& volume) {
                      return has_copy_on(map, volume, *disks) &&
                             count_failure_domains(map, list_other_copies(volume, view, *disks)) < 2;
                    })
          .and_then([&] { return check_former_copies(map, view, *disks); });
  if (!checked) return tl::unexpected(checked.error());
  AdminChange change{.event_code = "DISK_REPLACED",
                     .description = fmt::format(
                         "Fence the data of disk {}; an empty disk can take its directory", request.disk())};
  wire::DiskInfo& row = *change.update.add_disks() = map.get_disk(*disks->begin());
  fence_disk(row, "awaits its replacement");
  row.set_is_draining(false);
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::SetSuspendedRequest& request) {
  if (!request.machine().empty() && !(request.node().empty() && request.site().empty()))
    return make_error(ErrorCode::kInvalidArgument, "machine excludes node and site");
  if (!request.site().empty()) return plan_site_suspension(map, view, request);
  const std::string_view kind = request.machine().empty() ? "node" : "machine";
  const std::string& name = request.machine().empty() ? request.node() : request.machine();
  const Result<std::set<DiskId>> disks = select_disks(map, kind, name);
  if (!disks) return tl::unexpected(disks.error());
  const Result<> checked =
      check_volumes(map, "would lack an in-sync copy at one site", [&](const wire::VolumeInfo& volume) {
        if (!request.is_suspended() || !has_copy_on(map, volume, *disks)) return false;
        std::set<SiteId> sites;
        for (const DiskId disk : list_other_copies(volume, view, *disks))
          sites.insert(map.get_disk_site(disk));
        return sites.size() < 2;
      });
  if (!checked) return tl::unexpected(checked.error());
  AdminChange change{
      .event_code = request.is_suspended() ? "NODE_SUSPENDED" : "NODE_RESUMED",
      .description = fmt::format("{} {} {}", request.is_suspended() ? "Suspend" : "Resume", kind, name)};
  for (const DiskId disk : *disks)
    (*change.update.add_disks() = map.get_disk(disk)).set_is_suspended(request.is_suspended());
  return change;
}

}  // namespace twinstore
