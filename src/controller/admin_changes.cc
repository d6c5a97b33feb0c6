#include "controller/admin_changes.h"

#include <algorithm>
#include <set>

#include "cluster/controller_votes.h"
#include "cluster/health_findings.h"
#include "cluster/map_outline.h"
#include "cluster/outvoted_copy.h"
#include "cluster/placement.h"
#include "cluster/status.h"
#include "common/text.h"
#include "controller/admin_checks.h"
#include "controller/backup_changes.h"
#include "controller/hardware_changes.h"
#include "controller/loss_changes.h"
#include "controller/restore_changes.h"
#include "controller/space_ledger.h"
#include "controller/split_planner.h"
#include "controller/token_changes.h"
#include "controller/volume_creation.h"

namespace twinstore {
namespace {

constexpr int kMaxKeyspaceCount = 256;

Result<AdminChange> plan_site_drain(const ClusterMap& map, const ClusterView& view,
                                    const v1::SetDrainingRequest& request) {
  const Result<SiteId> site = find_site(map, request.site());
  if (!site) return tl::unexpected(site.error());
  const SiteId other = 1 - *site;
  AdminChange change{.event_code = request.is_draining() ? "SITE_DRAINED" : "SITE_UNDRAINED"};
  wire::ClusterSettings& settings = *change.update.mutable_settings() = map.get_settings();
  const bool is_other_drained = settings.has_drained_site() && settings.drained_site() == other;
  if (!request.is_draining()) {
    if (!is_other_drained) settings.clear_drained_site();
    change.description = fmt::format("Return site {} to service", request.site());
    return change;
  }
  if (is_other_drained || view.is_site_impaired[other]) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: site {} is {}, so it cannot take over every volume",
                      get_site_name(map, other), is_other_drained ? "drained" : "impaired");
  }
  if (get_pinned_site(settings) == *site) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: the controllers' quorum is pinned to site {}, whose shutdown would stop both "
                      "sites; run `site pin-quorum {}` first",
                      request.site(), get_site_name(map, other));
  }
  const Result<> checked =
      check_volumes(map, "have no in-sync copy at the other site", [&](const wire::VolumeInfo& volume) {
        return std::ranges::none_of(volume.config().members(), [&](const wire::Member& member) {
          return is_usable_copy(volume, member) && map.get_disk_site(member.disk()) == other &&
                 view.disks[member.disk()].condition == DiskCondition::kUp;
        });
      });
  if (!checked) return tl::unexpected(checked.error());
  settings.set_drained_site(*site);
  change.description = fmt::format("Drain site {}: site {} takes ownership of every volume", request.site(),
                                   get_site_name(map, other));
  return change;
}

// Checks that every copy on `draining` has a disk to move to.
Result<> check_drain_targets(const ClusterMap& map, const ClusterView& view,
                             const std::set<DiskId>& draining) {
  const Placement placement = make_placement(map, view);
  SpaceLedger space(map, view);
  const auto is_staying = [&](DiskId disk) {
    return !draining.contains(disk) && !map.get_disk(disk).is_draining();
  };
  return check_volumes(map, "would have no independent disk with room for a copy",
                       [&](const wire::VolumeInfo& volume) {
                         std::array<DiskList, 2> site_copies;
                         std::set<SiteId> affected_sites;
                         for (const wire::Member& member : volume.config().members()) {
                           const SiteId site = map.get_disk_site(member.disk());
                           if (is_staying(member.disk())) site_copies[site].push_back(member.disk());
                           // The copies of earlier drains in the site need room too.
                           if (!is_staying(member.disk()) && site == map.get_disk_site(*draining.begin()))
                             affected_sites.insert(site);
                         }
                         for (const SiteId site : affected_sites) {
                           while (site_copies[site].size() < map.get_settings().copies_per_site()) {
                             const DiskId target = placement.choose_disk(site, volume.id(), [&](DiskId disk) {
                               if (view.disks[disk].condition != DiskCondition::kUp || !is_staying(disk) ||
                                   !placement.is_independent(disk, site_copies[site]) ||
                                   !space.has_room(disk, volume.id(), kFillingFraction)) {
                                 return -1;
                               }
                               return space.has_room(disk, volume.id(), kRoomFraction) ? 0 : 1;
                             });
                             if (target == 0) return true;
                             space.assign_copy(volume.id(), target);
                             site_copies[site].push_back(target);
                           }
                         }
                         return false;
                       });
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::SetDrainingRequest& request) {
  if (request.has_site()) return plan_site_drain(map, view, request);
  if (request.target_case() == v1::SetDrainingRequest::TARGET_NOT_SET)
    return make_error(ErrorCode::kInvalidArgument, "one of disk, node, machine and site is required");
  const auto [kind, name] = get_hardware_target(request);
  AdminChange change{.event_code = request.is_draining() ? "DRAIN_STARTED" : "DRAIN_ENDED"};
  const Result<std::set<DiskId>> selected = select_disks(map, kind, name);
  if (!selected) return tl::unexpected(selected.error());
  const std::set<DiskId>& disks = *selected;
  for (const DiskId disk : disks)
    (*change.update.add_disks() = map.get_disk(disk)).set_is_draining(request.is_draining());
  if (!request.is_draining()) {
    change.description = fmt::format("Return {} {} to service", kind, name);
    return change;
  }
  if (auto checked = check_drain_targets(map, view, disks); !checked) return tl::unexpected(checked.error());
  const Placement placement(map);
  int copy_count = 0;
  for (const DiskId disk : disks) {
    const DiskSlot& slot = placement.get_slot(disk);
    copy_count += slot.replica_count + slot.leaving_count + slot.log_count;
  }
  change.description = fmt::format("Drain {} {}: {} copies move", kind, name, copy_count);
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::AddKeyspaceRequest& request) {
  if (auto valid = validate_name("name", request.name()); !valid) return tl::unexpected(valid.error());
  if (map.find_keyspace(request.name()) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "keyspace {} exists", request.name());
  }
  if (map.get_settings().keyspaces_size() >= kMaxKeyspaceCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has {} keyspaces, its limit",
                      kMaxKeyspaceCount);
  }
  const uint32_t available_count = count_available_volume_ids(map.get_settings());
  if (request.volume_count() == 0 || request.volume_count() > available_count) {
    return make_error(ErrorCode::kInvalidArgument, "volume_count is {}; expected 1 to {}",
                      request.volume_count(), available_count);
  }
  AdminChange change{
      .event_code = "KEYSPACE_ADDED",
      .description = fmt::format("Add keyspace {} with {} volumes", request.name(), request.volume_count())};
  wire::KeyspaceInfo& row = *(*change.update.mutable_settings() = map.get_settings()).add_keyspaces();
  row.set_name(request.name());
  row.set_first_volume(map.get_next_volume_id());
  row.set_volume_count(request.volume_count());
  if (!request.home_site().empty()) {
    const Result<SiteId> site = find_site(map, request.home_site());
    if (!site) return tl::unexpected(site.error());
    row.set_home_site(*site);
    change.description += " at site " + request.home_site();
  }
  // A new cluster creates its first volumes together.
  if (map.get_volumes().empty()) return change;
  // A keyspace without volumes stops every feed and scan that includes it, so one revision adds both.
  wire::MapUpdate rows = map.make_complete_update();
  *rows.mutable_settings() = change.update.settings();
  ClusterMap next_map;
  if (const Result<> applied = next_map.apply(rows); !applied) return tl::unexpected(applied.error());
  PlanContext context{next_map, view, make_placement(next_map, view)};
  if (create_keyspace_volumes(context, change.update)) return change;
  return make_error(ErrorCode::kFailedPrecondition,
                    "refused: the volumes of keyspace {} need two disks that are up and not draining, and "
                    "share neither a machine nor a disk group",
                    request.name());
}

using twinstore::plan_change;

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& /*view*/,
                                const v1::SetRepairPriorityRequest& request) {
  if (request.priority() == v1::REPAIR_PRIORITY_UNSPECIFIED ||
      !v1::RepairPriority_IsValid(request.priority())) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "priority is {}; expected REPAIR_PRIORITY_LOW, REPAIR_PRIORITY_NORMAL or REPAIR_PRIORITY_HIGH",
        static_cast<int>(request.priority()));
  }
  AdminChange change{.event_code = "REPAIR_PRIORITY_SET"};
  auto& keyspaces = *(*change.update.mutable_settings() = map.get_settings()).mutable_keyspaces();
  const auto row = std::ranges::find(keyspaces, request.keyspace(), &wire::KeyspaceInfo::name);
  if (row == keyspaces.end())
    return make_error(ErrorCode::kNotFound, "no keyspace is named {}", quote_text(request.keyspace()));
  row->set_repair_priority(request.priority() - v1::REPAIR_PRIORITY_NORMAL);
  constexpr std::array kNames = {"low", "normal", "high"};
  change.description = fmt::format("Set the repair priority of keyspace {} to {}", row->name(),
                                   kNames.at(request.priority() - v1::REPAIR_PRIORITY_LOW));
  return change;
}

template <typename Request>
Result<AdminChange> plan_call(const ClusterMap& map, const ClusterView& view, const wire::AdminCall& call) {
  const Result<Request> request = parse_admin_request<Request>(call);
  if (!request) return tl::unexpected(request.error());
  Result<AdminChange> change = plan_change(map, view, *request);
  if (change) change->is_dry_run = request->is_dry_run();
  return change;
}

}  // namespace

Result<AdminChange> plan_admin_change(const ClusterMap& map, const ClusterView& view,
                                      const wire::AdminCall& call) {
  if (const wire::DiskInfo* disk = find_disk_without_inventory(map);
      disk != nullptr &&
      (call.method() == "AddKeyspace" || call.method() == "SplitKeyspace" || call.method() == "AddDisks")) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "refused: disk {} has not reported since `controller recover`, and its node may know of "
        "earlier additions; bring it back or declare it lost",
        disk->name());
  }
  if (call.method() == "SetDraining") return plan_call<v1::SetDrainingRequest>(map, view, call);
  if (call.method() == "CreateToken") return plan_call<v1::CreateTokenRequest>(map, view, call);
  if (call.method() == "RevokeToken") return plan_call<v1::RevokeTokenRequest>(map, view, call);
  if (call.method() == "BeginRestore") return plan_call<v1::BeginRestoreRequest>(map, view, call);
  if (call.method() == "FinishRestore") return plan_call<v1::FinishRestoreRequest>(map, view, call);
  if (call.method() == "ReportBackup") return plan_call<v1::ReportBackupRequest>(map, view, call);
  if (call.method() == "ForgetBackup") return plan_call<v1::ForgetBackupRequest>(map, view, call);
  if (call.method() == "AuditTransfer") return plan_call<v1::AuditTransferRequest>(map, view, call);
  if (call.method() == "AddKeyspace") return plan_call<v1::AddKeyspaceRequest>(map, view, call);
  if (call.method() == "SetRepairPriority") return plan_call<v1::SetRepairPriorityRequest>(map, view, call);
  if (call.method() == "SplitKeyspace") return plan_call<v1::SplitKeyspaceRequest>(map, view, call);
  if (call.method() == "AddDisks") return plan_call<v1::AddDisksRequest>(map, view, call);
  if (call.method() == "RemoveDisks") return plan_call<v1::RemoveDisksRequest>(map, view, call);
  if (call.method() == "ReplaceDisk") return plan_call<v1::ReplaceDiskRequest>(map, view, call);
  if (call.method() == "SetSuspended") return plan_call<v1::SetSuspendedRequest>(map, view, call);
  if (call.method() == "DeclareLost") return plan_call<v1::DeclareLostRequest>(map, view, call);
  if (call.method() == "AcceptLoss") return plan_call<v1::AcceptLossRequest>(map, view, call);
  return make_error(ErrorCode::kUnimplemented, "AdminService has no method {}", quote_text(call.method()));
}

}  // namespace twinstore
