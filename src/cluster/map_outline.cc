#include "cluster/map_outline.h"

#include <xxhash.h>

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/generation.h"

namespace twinstore {
namespace {

bool is_action(const wire::Event& event) { return !event.token_name().empty(); }

const wire::Event& get_latest_action(const auto& events, Revision end_revision = UINT64_MAX) {
  const wire::Event* latest = &wire::Event::default_instance();
  for (const wire::Event& event : events) {
    if (is_action(event) && event.revision() > latest->revision() && event.revision() < end_revision)
      latest = &event;
  }
  return *latest;
}

auto count_volumes(const ClusterMap& map) {
  return std::ssize(map.get_volumes()) + std::ssize(map.get_commit_logs());
}

bool has_mismatch(const wire::VolumeInfo& volume) { return !volume.last_scrub().mismatched_disks().empty(); }

// The configurations with a `first_absent_version` that a recovery or salvage of `volume` would apply.
std::vector<const wire::VolumeConfig*> list_discarding_configs(const wire::VolumeInfo& volume) {
  std::vector<const wire::VolumeConfig*> configs;
  const auto add_config = [&](const wire::VolumeConfig& config) {
    if (config.first_absent_version() != 0) configs.push_back(&config);
  };
  if (volume.salvage_epoch() > volume.activated_epoch())
    std::ranges::for_each(volume.presalvage_configs(), add_config);
  std::ranges::for_each(volume.history(), add_config);
  add_config(volume.config());
  return configs;
}

bool has_discarding_config(const wire::VolumeInfo& volume) {
  return !list_discarding_configs(volume).empty();
}

}  // namespace

wire::MapUpdate make_map_outline(const ClusterMap& map) {
  wire::MapUpdate outline;
  outline.set_revision(map.get_revision());
  *outline.mutable_settings() = map.get_settings();
  for (const auto* nodes : {&map.get_nodes(), &map.get_removed_nodes()}) {
    for (const auto& [id, node] : *nodes) *outline.add_nodes() = node;
  }
  for (const auto* disks : {&map.get_disks(), &map.get_removed_disks()}) {
    for (const auto& [id, disk] : *disks) *outline.add_disks() = disk;
  }
  const std::map<DiskId, Revision> awaited_revisions = list_awaited_revisions(map);
  for (wire::DiskInfo& disk : *outline.mutable_disks()) {
    if (awaited_revisions.contains(disk.id())) rewind_disk(disk, awaited_revisions.at(disk.id()));
  }
  for (const auto& [id, volume] : map.get_all_volumes()) {
    wire::VolumeInfo& row = *outline.add_volumes();
    row.set_id(id);
    row.set_home_node(volume.home_node());
    row.set_activated_epoch(volume.activated_epoch());
    if (volume.has_origin()) *row.mutable_origin() = volume.origin();
    if (volume.has_lost_period()) *row.mutable_lost_period() = volume.lost_period();
    for (const wire::VolumeConfig* config : list_discarding_configs(volume)) {
      wire::VolumeConfig& summary = *row.add_history();
      summary.set_epoch(config->epoch());
      summary.set_first_absent_version(config->first_absent_version());
    }
    if (!volume.has_last_scrub()) continue;
    wire::ScrubResult& scrub = *row.mutable_last_scrub() = volume.last_scrub();
    if (scrub.epoch() > volume.salvage_epoch()) continue;
    // A salvage ends the verdict.
    scrub.set_epoch(volume.salvage_epoch());
    scrub.clear_mismatched_disks();
  }
  if (const wire::Event& action = get_latest_action(map.get_events()); is_action(action))
    *outline.add_events() = action;
  return outline;
}

bool is_outline_outdated(const wire::MapUpdate& outline, const ClusterMap& map,
                         const wire::MapUpdate& update) {
  const auto has_other_registration = [&](const wire::DiskInfo& disk) {
    const wire::DiskInfo* row = map.find_disk(disk.id());
    return row != nullptr && row->incarnation_revision() != disk.incarnation_revision();
  };
  return update.is_complete() || update.has_settings() || outline.volumes_size() != count_volumes(map) ||
         std::ranges::any_of(update.events(), is_action) ||
         std::ranges::count(update.disks(), update.revision(), &wire::DiskInfo::incarnation_revision) > 0 ||
         std::ranges::any_of(outline.disks(), has_other_registration) ||
         std::ranges::any_of(update.volumes(), &wire::VolumeInfo::has_lost_period) ||
         std::ranges::any_of(update.volumes(), has_discarding_config) ||
         std::ranges::any_of(update.volumes(), has_mismatch) ||
         std::ranges::any_of(outline.volumes(), has_mismatch);
}

uint64_t compute_outline_digest(const wire::MapUpdate& outline) {
  wire::MapUpdate summary;
  *summary.mutable_settings()->mutable_keyspaces() = outline.settings().keyspaces();
  *summary.mutable_settings()->mutable_tokens() = outline.settings().tokens();
  *summary.mutable_settings()->mutable_values() = outline.settings().values();
  *summary.mutable_settings()->mutable_restores() = outline.settings().restores();
  *summary.mutable_settings()->mutable_generations() = outline.settings().generations();
  summary.mutable_settings()->set_feature_level(outline.settings().feature_level());
  for (const wire::DiskInfo& disk : outline.disks()) {
    wire::DiskInfo& row = *summary.add_disks();
    row.set_incarnation_revision(disk.incarnation_revision());
    *row.mutable_fenced_uuids() = disk.fenced_uuids();
  }
  for (const wire::VolumeInfo& volume : outline.volumes()) {
    wire::VolumeInfo& row = *summary.add_volumes();
    if (volume.has_lost_period()) *row.mutable_lost_period() = volume.lost_period();
    *row.mutable_history() = volume.history();
    if (has_mismatch(volume)) *row.mutable_last_scrub() = volume.last_scrub();
  }
  const std::string bytes = summary.SerializeAsString();
  return XXH64(bytes.data(), bytes.size(), 0);
}

Revision get_registration_revision(const wire::DiskInfo& lost_row) {
  return lost_row.inventory_revision() != 0 ? lost_row.recovered_incarnation_revision()
                                            : lost_row.incarnation_revision();
}

std::vector<const wire::DiskInfo*> list_disks_ahead(const ClusterMap& map, const wire::MapUpdate& outline) {
  std::vector<const wire::DiskInfo*> disks;
  std::set<SiteId> unfenced_sites;
  for (const wire::DiskInfo& disk : outline.disks()) {
    const wire::DiskInfo* row = map.find_disk(disk.id());
    if (row == nullptr || disk.is_removed()) continue;
    if (disk.incarnation() != 0 && !is_fenced(disk, disk.uuid()))
      unfenced_sites.insert(map.get_disk_site(disk.id()));
    const auto is_missing = [&](const std::string& uuid) { return !is_fenced(*row, uuid); };
    if (get_registration_revision(disk) > row->recovered_incarnation_revision() ||
        std::ranges::any_of(disk.fenced_uuids(), is_missing)) {
      disks.push_back(&disk);
    }
  }
  // A site that was declared lost as a whole may be the one that has recovered, and hold the only copies.
  std::erase_if(disks, [&](const wire::DiskInfo* disk) {
    return !unfenced_sites.contains(map.get_disk_site(disk->id()));
  });
  return disks;
}

bool is_scrub_ahead(const ClusterMap& map, const wire::VolumeInfo& lost_row) {
  const wire::VolumeInfo* row = map.find_volume(lost_row.id());
  const auto get_order = [](const wire::ScrubResult& scrub) {
    return std::tuple(scrub.epoch(), scrub.sequence(), scrub.time_seconds());
  };
  return row != nullptr && (has_mismatch(lost_row) || has_mismatch(*row)) &&
         get_order(lost_row.last_scrub()) > get_order(row->last_scrub());
}

bool is_lost_period_ahead(const ClusterMap& map, const wire::VolumeInfo& lost_row) {
  const wire::VolumeInfo* row = map.find_volume(lost_row.id());
  return row != nullptr && lost_row.activated_epoch() > row->salvage_epoch() &&
         lost_row.lost_period().end_micros() > row->lost_period().end_micros();
}

std::vector<const wire::VolumeConfig*> list_configs_ahead(const ClusterMap& map,
                                                          const wire::VolumeInfo& lost_row) {
  const wire::VolumeInfo* row = map.find_volume(lost_row.id());
  if (row == nullptr || row->history().empty()) return {};
  std::vector<const wire::VolumeConfig*> configs = list_discarding_configs(lost_row);
  std::erase_if(configs, [&](const wire::VolumeConfig* config) {
    const auto known = std::ranges::find(row->history(), config->epoch(), &wire::VolumeConfig::epoch);
    return config->epoch() < row->history(0).epoch() ||
           (known != row->history().end() && known->first_absent_version() >= config->first_absent_version());
  });
  return configs;
}

bool are_actions_ahead(const ClusterMap& map, const wire::MapUpdate& outline, Revision recovery_revision) {
  const Revision map_action = get_latest_action(map.get_events(), recovery_revision).revision();
  const Revision outline_action = get_latest_action(outline.events()).revision();
  // Volumes are created some revisions after the action that asks for them.
  return outline_action > map_action ||
         (outline_action == map_action && outline.volumes_size() > count_volumes(map));
}

Revision find_recovery_lacking_outline(const ClusterMap& map, const wire::MapUpdate& outline) {
  Revision recovery_revision = UINT64_MAX;
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.inventory_revision() > outline.revision())
      recovery_revision = std::min(recovery_revision, disk.inventory_revision());
  }
  if (recovery_revision == UINT64_MAX ||
      outline.settings().creation_micros() != map.get_settings().creation_micros()) {
    return 0;
  }
  // An earlier recovery has finished without this outline, so its fences may concern data written since.
  const auto is_lost_in_finished_recovery = [&](const auto& entry) {
    return get_wildcard_revision(entry.second, recovery_revision) > outline.revision();
  };
  // Each recovery gives every volume a configuration, and a waiting volume's history has the preceding ones.
  const auto has_config_of_finished_recovery = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.history(), [&](const wire::VolumeConfig& config) {
      return config.revision() >= outline.revision() + kMinGenerationGap &&
             config.revision() < recovery_revision;
    });
  };
  if (std::ranges::any_of(map.get_all_volumes(), has_config_of_finished_recovery) ||
      std::ranges::any_of(map.get_disks(), is_lost_in_finished_recovery) ||
      std::ranges::any_of(map.get_removed_disks(), is_lost_in_finished_recovery))
    return 0;
  const bool is_outline_ahead = are_actions_ahead(map, outline, recovery_revision) ||
                                !list_disks_ahead(map, outline).empty() ||
                                std::ranges::any_of(outline.volumes(), [&](const wire::VolumeInfo& row) {
                                  return is_scrub_ahead(map, row) || is_lost_period_ahead(map, row) ||
                                         !list_configs_ahead(map, row).empty();
                                });
  return is_outline_ahead ? recovery_revision : 0;
}

const wire::DiskInfo* find_disk_without_inventory(const ClusterMap& map) {
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.inventory_revision() != 0) return &disk;
  }
  return nullptr;
}

}  // namespace twinstore
