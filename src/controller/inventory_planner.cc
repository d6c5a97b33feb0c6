#include "controller/inventory_planner.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/generation.h"
#include "cluster/health_findings.h"
#include "cluster/map_outline.h"
#include "controller/revision_planner.h"
#include "controller/volume_planner.h"

namespace twinstore {
namespace {

// Whether a configuration that a forced recovery lost had `epoch`.
bool is_lost_epoch(const wire::VolumeInfo& volume, Epoch epoch) {
  // A configuration from a map outline has neither its members nor `owner_since_epoch`.
  const auto is_known = [&](const wire::VolumeConfig& config) {
    return config.epoch() == epoch && config.owner_since_epoch() != 0;
  };
  return is_of_earlier_generation(volume, epoch) && epoch > volume.history(0).epoch() &&
         std::ranges::none_of(volume.history(), is_known);
}

// Whether the reported inventory is not that of the data which the disk had at the forced recovery.
bool is_inventory_awaited(const wire::DiskInfo& disk) {
  return locate_data(disk, disk.inventory_revision()) == DataLocation::kAbsent;
}

// An entry of a lost epoch follows all that earlier configurations committed, and those of later generations
// commit nothing while an inventory is awaited. So recovery needs the evidence of neither. This makes their
// members stale copies, and starts a configuration with only `disk`, to which the planner adds members.
void supersede_configs(const ClusterMap& map, const wire::DiskInfo& disk,
                       const wire::DiskInventory::Copy& copy, wire::VolumeInfo& row) {
  const Epoch lost_epoch = copy.last_epoch();
  const auto is_superseded = [&](const wire::VolumeConfig& config) {
    const bool has_awaited_disk = config.revision() >= disk.inventory_revision() &&
                                  is_of_earlier_generation(map.get_volume(row.id()), config.epoch());
    return (config.epoch() < lost_epoch || has_awaited_disk) && !config.members().empty();
  };
  // An awaited inventory is recorded in every revision. Partial copies count as outdated, so two of them
  // would replace each other's configuration without end.
  const bool may_replace_members = copy.is_full() || !is_inventory_awaited(disk);
  // The planner creates such a configuration while the disks with lost epochs are down.
  const auto has_only_outdated_members = [&](const wire::VolumeConfig& config) {
    return may_replace_members && !is_of_earlier_generation(row, config.epoch()) &&
           std::ranges::none_of(config.members(), [&](const wire::Member& member) {
             return member.disk() == disk.id() || member.last_full_epoch() >= lost_epoch;
           });
  };
  // A row describes the data that its disks have at the revision of its configuration.
  if (std::ranges::none_of(row.history(), is_superseded) && holds_data(disk, row.config()) &&
      std::ranges::none_of(row.history(), has_only_outdated_members) &&
      !has_only_outdated_members(row.config())) {
    return;
  }
  const wire::VolumeInfo previous = row;
  row.clear_stale();
  for (const DiskId id : get_copy_disks(previous)) {
    if (id == disk.id()) continue;
    wire::StaleCopy& stale = *row.add_stale();
    stale.set_disk(id);
    stale.set_last_full_epoch(get_last_full_epoch(map.get_disk(id), previous));
  }
  row.clear_history();
  for (const wire::VolumeConfig& config : previous.history()) {
    if (!is_of_earlier_generation(previous, config.epoch())) break;
    wire::VolumeConfig& kept = *row.add_history() = config;
    if (!is_superseded(config)) continue;
    kept.clear_members();
    kept.clear_owner();
  }
  *row.mutable_config() = make_single_member_config(map, disk, map.get_volume(row.id()).config().epoch() + 1);
}

void record_copy(DiskId disk, const wire::DiskInventory::Copy& copy, wire::VolumeInfo& row) {
  // The epoch may have committed entries, so no earlier history is served without `accept-loss`.
  row.set_activated_epoch(std::max(row.activated_epoch(), copy.last_epoch()));
  const auto update_entry = [&](auto& entry) {
    entry.set_disk(disk);
    entry.set_last_full_epoch(copy.is_full() ? copy.last_epoch() : 0);
    entry.set_copy_start_epoch(copy.is_full() ? 0 : copy.last_epoch());
  };
  auto& members = *row.mutable_config()->mutable_members();
  if (const auto member = std::ranges::find(members, disk, &wire::Member::disk); member != members.end())
    return update_entry(*member);
  const auto stale = std::ranges::find(*row.mutable_stale(), disk, &wire::StaleCopy::disk);
  update_entry(stale != row.mutable_stale()->end() ? *stale : *row.add_stale());
}

// Returns the volumes of `inventory` that the map lacks.
std::set<VolumeId> record_inventory(const ClusterMap& map, const wire::DiskInfo& disk,
                                    const wire::DiskInventory& inventory,
                                    std::map<VolumeId, wire::VolumeInfo>& rows) {
  std::set<VolumeId> unknown_volumes;
  for (const wire::DiskInventory::Copy& copy : inventory.copies()) {
    const wire::VolumeInfo* volume = map.find_volume(copy.volume());
    if (volume == nullptr) unknown_volumes.insert(copy.volume());
    if (volume == nullptr || volume->forced_recovery_revision() == 0) continue;
    wire::VolumeInfo& row = rows.try_emplace(copy.volume(), *volume).first->second;
    if (is_lost_epoch(row, copy.last_epoch())) {
      supersede_configs(map, disk, copy, row);
      record_copy(disk.id(), copy, row);
    } else if (copy.last_epoch() == 0 && row.activated_epoch() != 0) {
      // A full copy is deleted only after a later epoch is activated.
      row.set_activated_epoch(std::max(row.activated_epoch(), get_last_full_epoch(disk, row) + 1));
    }
  }
  return unknown_volumes;
}

// Whether `disk` is out of service but may return, so that plan_deferred_fences() would cancel fences too
// early.
bool is_needed_for_deferred_fences(const ClusterMap& map, const ClusterView& view,
                                   const wire::DiskInfo& disk) {
  const auto has_deferred_fence = [](const wire::DiskInfo& row) {
    return !row.deferred_fence_uuid().empty();
  };
  return view.disks[disk.id()].condition < DiskCondition::kSuspect && disk.incarnation() != 0 &&
         !is_fenced(disk, disk.uuid()) && !has_deferred_fence(disk) &&
         std::ranges::any_of(
             map.get_disks(), [&](const auto& entry) { return has_deferred_fence(entry.second); });
}

}  // namespace

std::optional<wire::MapUpdate> plan_inventories(const ClusterMap& map, const ClusterView& view) {
  wire::MapUpdate update;
  std::map<VolumeId, wire::VolumeInfo> rows;
  std::set<VolumeId> unknown_volumes;
  const wire::DiskInfo* awaited_disk = find_disk_without_inventory(map);
  if (awaited_disk == nullptr) return std::nullopt;
  for (const auto& [id, disk] : map.get_disks()) {
    if (is_needed_for_deferred_fences(map, view, disk)) {
      if (disk.inventory_revision() == 0)
        (*update.add_disks() = disk).set_inventory_revision(awaited_disk->inventory_revision());
      continue;
    }
    const wire::DiskReport* report = view.disks[id].report;
    // Only a registered incarnation has been compared with the disk's UUID and write checkpoint.
    if (disk.inventory_revision() == 0 || report == nullptr || !report->has_inventory() ||
        report->incarnation() != disk.incarnation()) {
      continue;
    }
    std::set<VolumeId> unknown_on_disk = record_inventory(map, disk, report->inventory(), rows);
    if (is_inventory_awaited(disk)) continue;
    (*update.add_disks() = disk).clear_inventory_revision();
    unknown_volumes.merge(unknown_on_disk);
  }
  if (!unknown_volumes.empty()) {
    add_event(
        update, "VOLUMES_NOT_RECOVERED",
        fmt::format(
            "Volumes that only lost map revisions describe; restore their records from a backup ({}): {}",
            unknown_volumes.size(), summarize_volumes(unknown_volumes)));
  }
  for (auto& [id, row] : rows) {
    if (row.SerializeAsString() != map.get_volume(id).SerializeAsString())
      *update.add_volumes() = std::move(row);
  }
  return update.ByteSizeLong() == 0 ? std::nullopt : std::optional(std::move(update));
}

}  // namespace twinstore
