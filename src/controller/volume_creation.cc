#include "controller/volume_creation.h"

#include <algorithm>

#include "cluster/generation.h"
#include "cluster/map_outline.h"
#include "controller/revision_planner.h"
#include "upgrade/controller/keyspace_overlap.h"

namespace twinstore {
namespace {

int get_disk_cost(const PlanContext& context, DiskId disk) {
  const DiskView& view = context.view.disks[disk];
  // After a restart of the cluster, a disk is up in the map until someone reports otherwise.
  if (view.condition != DiskCondition::kUp || view.report == nullptr ||
      context.map.get_disk(disk).is_draining())
    return -1;
  return view.is_filling ? 1 : 0;
}

wire::VolumeInfo& add_volume(const PlanContext& context, VolumeId id, wire::VolumeConfig config,
                             wire::MapUpdate& update) {
  config.set_epoch(get_first_epoch(context.map.get_revision() + 1));
  config.set_owner_since_epoch(config.epoch());
  config.set_revision(context.map.get_revision() + 1);
  for (wire::Member& member : *config.mutable_members()) {
    member.set_incarnation(context.view.disks[member.disk()].incarnation);
    member.set_is_in_sync(true);
  }
  wire::VolumeInfo& volume = *update.add_volumes();
  volume.set_id(id);
  *volume.mutable_config() = std::move(config);
  return volume;
}

// A commit log is never removed. That of a removed node goes to the next new node.
void create_commit_logs(PlanContext& context, wire::MapUpdate& update) {
  const ClusterMap& map = context.map;
  std::set<NodeId> home_nodes;
  std::vector<VolumeId> spare_logs;
  for (const auto& [id, log] : map.get_commit_logs()) {
    home_nodes.insert(log.home_node());
    if (map.find_node(log.home_node()) == nullptr) spare_logs.push_back(id);
  }
  VolumeId next_id = kFirstCommitLogId + map.get_commit_logs().size();
  for (const auto& [node, info] : map.get_nodes()) {
    if (home_nodes.contains(node)) continue;
    if (!spare_logs.empty()) {
      const auto planned =
          std::ranges::find(*update.mutable_volumes(), spare_logs.back(), &wire::VolumeInfo::id);
      (planned != update.mutable_volumes()->end() ? *planned
                                                  : *update.add_volumes() = map.get_volume(spare_logs.back()))
          .set_home_node(node);
      spare_logs.pop_back();
      continue;
    }
    wire::VolumeConfig config = context.placement.place_commit_log(
        next_id, node, [&](DiskId disk) { return get_disk_cost(context, disk); });
    if (config.owner() != 0) add_volume(context, next_id++, std::move(config), update).set_home_node(node);
  }
}

}  // namespace

bool create_keyspace_volumes(PlanContext& context, wire::MapUpdate& update) {
  std::vector<VolumeId> missing;
  for (const wire::KeyspaceInfo& keyspace : context.map.get_settings().keyspaces()) {
    if (context.map.find_volume(keyspace.first_volume()) != nullptr) continue;
    for (uint32_t index = 0; index < keyspace.volume_count(); ++index)
      missing.push_back(keyspace.first_volume() + index);
  }
  if (missing.empty()) return true;
  std::vector<wire::VolumeConfig> configs =
      context.placement.place_volumes(context.map, missing, [&](DiskId disk) {
        return context.view.disks[disk].is_commit_log_disk ? -1 : get_disk_cost(context, disk);
      });
  if (std::ranges::any_of(configs, [](const auto& config) { return config.members_size() < 2; }))
    return false;
  for (size_t index = 0; index < missing.size(); ++index)
    add_volume(context, missing[index], std::move(configs[index]), update);
  add_event(update, "VOLUMES_CREATED", fmt::format("Created {} volumes", missing.size()));
  return true;
}

void create_volumes(PlanContext& context, bool may_omit_disks, wire::MapUpdate& update) {
  const auto is_up = [&](const auto& entry) {
    const DiskView& view = context.view.disks[entry.first];
    return view.condition == DiskCondition::kUp && view.report != nullptr;
  };
  renumber_overlapping_keyspaces(context.map, update);
  if (find_disk_without_inventory(context.map) != nullptr) return;
  if (!may_omit_disks && !std::ranges::all_of(context.map.get_disks(), is_up)) return;
  create_keyspace_volumes(context, update);
  create_commit_logs(context, update);
}

}  // namespace twinstore
