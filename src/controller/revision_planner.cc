#include "controller/revision_planner.h"

#include <algorithm>

#include "cluster/diverged_disk.h"
#include "cluster/health_findings.h"
#include "cluster/outvoted_copy.h"
#include "cluster/site_condition.h"
#include "cluster/status.h"
#include "common/utc_time.h"
#include "controller/member_evidence.h"
#include "controller/volume_creation.h"
#include "controller/volume_planner.h"

namespace twinstore {
namespace {

// One batch moves this share of all volumes, so failback takes about as long at any size.
constexpr size_t kMoveBatchDivisor = 32;
constexpr size_t kMinMoveBatchCount = 4;
// A joining member stalls its volume until it has synced the first entry of the epoch.
constexpr size_t kNodeJoinBatchCount = 32;
// A site on trial takes its load in this many batches, so a limit shows before much work waits behind it.
constexpr size_t kTrialStepCount = 20;

// Collects the rows that an event concerns, so that a revision has one event of each kind.
class EventBatch {
 public:
  void add_name(const char* code, std::string description, std::string name) {
    names_[{code, std::move(description)}].push_back(std::move(name));
  }
  void add_lost_period(const wire::LostPeriod& period, VolumeId volume) {
    Loss& loss = is_commit_log(volume) ? log_loss_ : volume_loss_;
    loss.start_micros = std::min(loss.start_micros, period.start_micros());
    loss.end_micros = std::max(loss.end_micros, period.end_micros());
    loss.volumes.insert(volume);
  }
  void add_events(wire::MapUpdate& update) const {
    volume_loss_.add_event_to(update, "VOLUMES_SALVAGED", "Volumes that may lack writes");
    log_loss_.add_event_to(
        update, "COMMIT_LOGS_SALVAGED",
        "Commit logs that may have left transactions missing or half applied in any volume");
    for (const auto& [kind, names] : names_) {
      add_event(update, kind.first,
                fmt::format("{} ({}): {}", kind.second, names.size(), summarize_names(names)));
    }
  }

 private:
  struct Loss {
    void add_event_to(wire::MapUpdate& update, std::string_view code, std::string_view description) const {
      if (volumes.empty()) return;
      add_event(update, code,
                fmt::format("{} {} ({}): {}", description, format_period(start_micros, end_micros),
                            volumes.size(), summarize_volumes(volumes)));
    }

    std::set<VolumeId> volumes;
    uint64_t start_micros = UINT64_MAX;
    uint64_t end_micros = 0;
  };

  std::map<std::pair<std::string_view, std::string>, std::vector<std::string>> names_;
  Loss volume_loss_;
  Loss log_loss_;
};

void plan_disk(const ClusterMap& map, const wire::DiskInfo& disk, const DiskView& view,
               bool should_checkpoint, wire::MapUpdate& update, EventBatch& events) {
  const wire::DiskState state = get_disk_state(view.condition);
  const bool is_reopened = view.incarnation != disk.incarnation();
  const bool has_counter =
      view.report != nullptr && view.incarnation != 0 && view.report->incarnation() == view.incarnation;
  const uint64_t counter =
      has_counter ? std::max(view.report->write_counter(), view.report->write_counter_at_open()) : 0;
  const bool is_changed = state != disk.state() || view.is_full != disk.is_full() ||
                          (view.reason != disk.state_reason() && view.incarnation != 0);
  if (!is_reopened && !is_changed && !(should_checkpoint && counter > disk.write_checkpoint())) return;

  wire::DiskInfo& row = *update.add_disks() = view.reset_row ? *view.reset_row : disk;
  row.set_state(state);
  row.set_state_reason(view.reason);
  row.set_is_full(view.is_full);
  row.set_write_checkpoint(std::max(counter, row.write_checkpoint()));
  if (is_reopened) {
    row.set_incarnation(view.incarnation);
    row.set_incarnation_revision(map.get_revision() + 1);
    row.set_uuid(view.report->uuid());
  }
  if (view.reset_row && std::ranges::count(row.earlier_periods(), row.uuid(), &wire::DiskPeriod::uuid) > 0) {
    TWINSTORE_PROBE("controller.register_returned_disk");
    events.add_name("DISKS_RETURNED", "Disks that returned with their earlier data", disk.name());
  } else if (view.reset_row) {
    TWINSTORE_PROBE("controller.register_reset_disk");
    events.add_name("DISKS_RESET", "Disks that returned empty or rolled back", disk.name());
  }
  if (view.is_full && !disk.is_full())
    events.add_name("DISKS_FULL", "Disks that take no more data", disk.name());
  if (is_diverged_disk(row) && !is_diverged_disk(disk)) {
    events.add_name(
        "DISKS_DIVERGED",
        "Disks that are kept closed, because they hold acknowledged writes that a recovery has lost",
        disk.name());
  }
  if (state == disk.state()) return;
  if (state == wire::DISK_STATE_UP) {
    events.add_name("DISKS_UP", "Disks up", disk.name());
  } else if (state == wire::DISK_STATE_FAILED) {
    events.add_name("DISKS_FAILED", "Disks failed", disk.name());
  } else {
    events.add_name("DISKS_DOWN", "Disks down, " + view.reason, disk.name());
  }
}

void plan_nodes(const ClusterMap& map, const ClusterView& view, wire::MapUpdate& update, EventBatch& events) {
  for (const auto& [id, node] : map.get_nodes()) {
    const bool is_slow = view.slow_nodes.contains(id);
    const bool is_slow_on_commit_path = view.slow_nodes_on_commit_path.contains(id);
    const bool has_same_speed =
        is_slow == node.is_slow() && is_slow_on_commit_path == node.is_slow_on_commit_path();
    const auto stated = view.stated_machines.find(id);
    const std::string& machine = stated == view.stated_machines.end() ? node.machine() : stated->second;
    if (has_same_speed && machine == node.machine()) continue;
    wire::NodeInfo& row = *update.add_nodes() = node;
    row.set_machine(machine);
    if (machine != node.machine())
      events.add_name("MACHINES_CHANGED", "Nodes whose topology files state another machine", node.name());
    if (has_same_speed) continue;
    row.set_is_slow(is_slow);
    row.set_is_slow_on_commit_path(is_slow_on_commit_path);
    if (is_slow) {
      events.add_name("NODES_SLOW", "Slow nodes, taken off the commit path", node.name());
    } else if (is_slow_on_commit_path) {
      events.add_name("NODES_SLOW", "Slow nodes, whose peers cannot take their work", node.name());
    } else {
      events.add_name("NODES_RECOVERED", "Nodes that are no longer slow", node.name());
    }
  }
}

// The number of volumes with an in-sync copy on a disk of `site` that is up.
size_t count_current_volumes(const ClusterMap& map, const ClusterView& view, SiteId site) {
  return std::ranges::count_if(map.get_all_volumes(), [&](const auto& entry) {
    return std::ranges::any_of(entry.second.config().members(), [&](const wire::Member& member) {
      const DiskView& disk = view.disks[member.disk()];
      return is_usable_copy(entry.second, member) && disk.condition == DiskCondition::kUp &&
             disk.incarnation == member.incarnation() && map.get_disk_site(member.disk()) == site;
    });
  });
}

wire::ClusterSettings& edit_settings(const ClusterMap& map, wire::MapUpdate& update) {
  return update.has_settings() ? *update.mutable_settings() : *update.mutable_settings() = map.get_settings();
}

void plan_suspension(const ClusterMap& map, const ClusterView& view, wire::MapUpdate& update) {
  const wire::ClusterSettings& settings = map.get_settings();
  const wire::MirroringSuspension& current = settings.mirroring_suspension();
  if (!view.suspension) {
    if (!settings.has_mirroring_suspension()) return;
    edit_settings(map, update).clear_mirroring_suspension();
    add_event(update, "MIRRORING_RESUMED",
              fmt::format("Mirroring to site {} is resumed", get_site_name(map, current.site())));
  } else if (view.suspension->SerializeAsString() != current.SerializeAsString()) {
    *edit_settings(map, update).mutable_mirroring_suspension() = *view.suspension;
    add_event(update, view.suspension->is_on_trial() ? "MIRRORING_TRIAL" : "MIRRORING_SUSPENDED",
              format_suspension(get_site_name(map, view.suspension->site()),
                                describe_suspension(*view.suspension)));
  }
}

// Records the winner in the revision that evicts the other site, until that site has caught up (C5).
void plan_winner(const ClusterMap& map, const ClusterView& view, wire::MapUpdate& update) {
  const wire::ClusterSettings& settings = map.get_settings();
  const size_t volume_count = map.get_volumes().size() + map.get_commit_logs().size();
  if (volume_count == 0) return;
  if (view.is_site_lost[0] != view.is_site_lost[1]) {
    const SiteId survivor = view.is_site_lost[0] ? 1 : 0;
    // After a blackout, a site that has yet to be reported lost may have no power either.
    const auto is_reporting = [&](DiskId disk) {
      return map.get_disk_site(disk) == survivor && view.disks[disk].report != nullptr;
    };
    if (std::ranges::none_of(map.get_disks() | std::views::keys, is_reporting)) return;
    // The former loser takes over from a lost winner only if it holds most of the current data.
    if (settings.has_winner_site() && (settings.winner_site() == survivor ||
                                       2 * count_current_volumes(map, view, survivor) <= volume_count)) {
      return;
    }
    edit_settings(map, update).set_winner_site(survivor);
    add_event(update, "WINNER_SET",
              fmt::format("Site {} is {}; site {} takes over", get_site_name(map, 1 - survivor),
                          view.suspension ? "suspended" : "down or cut off", get_site_name(map, survivor)));
  } else if (settings.has_winner_site() &&
             count_current_volumes(map, view, 1 - settings.winner_site()) == volume_count) {
    edit_settings(map, update).clear_winner_site();
    add_event(update, "WINNER_CLEARED",
              fmt::format("Site {} has caught up", get_site_name(map, 1 - settings.winner_site())));
  }
}

// A transaction on a keyspace whose owners are split between the sites crosses the link several times. So
// none of a keyspace's volumes fails back while the returned site is copying over a quarter of those whose
// home it is. With fewer at home, the extra crossings also cancel the relief for the link's busy direction.
std::vector<VolumeId> list_deferred_failbacks(const ClusterMap& map, const ClusterView& view) {
  const wire::ClusterSettings& settings = map.get_settings();
  std::vector<VolumeId> volumes;
  if (!settings.has_winner_site() || settings.has_drained_site()) return volumes;
  const auto is_copying = [&](VolumeId id) {
    const wire::VolumeInfo* volume = map.find_volume(id);
    if (volume == nullptr) return false;
    bool has_syncing_member = false;
    for (const wire::Member& member : volume->config().members()) {
      if (map.get_disk_site(member.disk()) == settings.winner_site()) continue;
      if (member.is_in_sync()) return false;
      has_syncing_member = true;
    }
    return has_syncing_member || std::ranges::any_of(volume->stale(), [&](const wire::StaleCopy& copy) {
             return map.get_disk_site(copy.disk()) != settings.winner_site() &&
                    view.disks[copy.disk()].condition == DiskCondition::kUp;
           });
  };
  for (const wire::KeyspaceInfo& keyspace : settings.keyspaces()) {
    std::vector<VolumeId> ids = map.list_keyspace_volumes(keyspace);
    std::erase_if(ids, [&](VolumeId id) { return map.get_home_site(id) == settings.winner_site(); });
    if (4 * std::ranges::count_if(ids, is_copying) > std::ssize(ids))
      volumes.insert(volumes.end(), ids.begin(), ids.end());
  }
  std::ranges::sort(volumes);
  return volumes;
}

// Moves for balance would take disk and CPU time from such a repair.
bool is_restoring_redundancy(const ClusterMap& map) {
  return std::ranges::any_of(map.get_volumes() | std::views::values, [](const wire::VolumeInfo& volume) {
    return volume.degraded_since_seconds() != 0 &&
           std::ranges::any_of(volume.config().members(), [](const wire::Member& member) {
             return !member.is_in_sync() && !member.is_log_only();
           });
  });
}

// Commit logs come first, since the choice of owners depends on them. Of the copies that wait for a disk's
// slot (Q2), the one with the largest unfinished snapshot needs the least room and frees the most. A
// volume's second full copy comes next.
std::vector<VolumeId> list_planning_order(const PlanContext& context) {
  std::vector<std::tuple<int64_t, bool, VolumeId>> ranks;
  for (const auto& [id, volume] : context.map.get_all_volumes()) {
    int64_t staged_bytes = is_commit_log(id) ? INT64_MAX : 0;
    bool is_urgent = false;
    for (const wire::StaleCopy& stale : volume.stale()) {
      if (context.space.has_room(stale.disk(), id, kFillingFraction)) continue;
      staged_bytes = std::max(staged_bytes, context.space.get_staged_bytes(stale.disk(), id));
      is_urgent = !is_commit_log(id) && list_working_in_sync_disks(context.view, volume).size() < 2;
    }
    ranks.emplace_back(-staged_bytes, !is_urgent, id);
  }
  std::ranges::sort(ranks);
  std::vector<VolumeId> ids(ranks.size());
  std::ranges::transform(ranks, ids.begin(), [](const auto& rank) { return std::get<2>(rank); });
  return ids;
}

void add_volume_events(const ClusterView& view, const wire::VolumeInfo& before, const wire::VolumeInfo& after,
                       const wire::VolumeReport* report, EventBatch& events) {
  const std::string name = std::to_string(after.id());
  const wire::VolumeConfig& config = after.config();
  if (!is_same_scrub(before.last_scrub(), after.last_scrub()) &&
      !after.last_scrub().mismatched_disks().empty())
    events.add_name("REPLICA_MISMATCH", "Volumes whose copies differ", name);
  if (after.last_scrub().are_all_misforked() && !before.last_scrub().are_all_misforked())
    events.add_name("VOLUMES_MISFORKED", "Volumes that lack records, because all copies were forked wrongly",
                    name);
  if (after.size() == wire::VOLUME_SIZE_FULL && before.size() != after.size())
    events.add_name("VOLUMES_FULL", "Volumes that are too large to take more data", name);
  if (config.epoch() != before.config().epoch() && config.owner_since_epoch() == config.epoch()) {
    if (!find_member(config, config.owner())->is_in_sync()) {
      events.add_name("RECOVERY_STARTED", "Volumes that recover without an in-sync member", name);
    } else if (view.disks[before.config().owner()].condition != DiskCondition::kUp) {
      events.add_name("OWNERS_FAILED_OVER", "Volumes with a new owner after a failure", name);
    }
  }
  if (report != nullptr && report->used_single_survivor() &&
      after.activated_epoch() > before.activated_epoch()) {
    events.add_name("SINGLE_SURVIVOR_RECOVERY", "Volumes recovered from one reopened disk", name);
  }
  if (after.has_lost_period() && !before.has_lost_period())
    events.add_lost_period(after.lost_period(), after.id());
}

}  // namespace

wire::Event& add_event(wire::MapUpdate& update, std::string_view code, std::string message) {
  wire::Event& event = *update.add_events();
  event.set_code(std::string(code));
  event.set_message(std::move(message));
  return event;
}

wire::MapUpdate plan_revision(const ClusterMap& map, const ClusterView& view, const VolumeReports& reports,
                              const PlanOptions& options) {
  wire::MapUpdate update;
  EventBatch events;
  for (const auto& [id, disk] : map.get_disks())
    plan_disk(map, disk, view.disks[id], options.should_checkpoint, update, events);
  plan_nodes(map, view, update, events);
  plan_suspension(map, view, update);
  plan_winner(map, view, update);

  const size_t budget =
      options.may_move ? std::max(kMinMoveBatchCount, map.get_volumes().size() / kMoveBatchDivisor) : 0;
  PlanContext context{map, view, make_placement(map, view), options.wall_micros, budget, budget};
  if (options.may_rebalance && !is_restoring_redundancy(map))
    context.balancer.emplace(map, view, context.placement);
  if (options.may_move) {
    context.node_join_budget = kNodeJoinBatchCount;
    context.trial_join_budget = view.is_trial_paused ? 0 : 1 + map.get_volumes().size() / kTrialStepCount;
    context.deferred_failbacks = list_deferred_failbacks(map, view);
  }
  bool was_degraded = false;
  bool is_degraded = false;
  for (const VolumeId id : list_planning_order(context)) {
    const wire::VolumeInfo& volume = map.get_volume(id);
    const auto entry = reports.find(id);
    const wire::VolumeReport* report = entry == reports.end() ? nullptr : entry->second;
    std::optional<wire::VolumeInfo> row = plan_volume(context, volume, report);
    was_degraded |= volume.degraded_since_seconds() != 0;
    is_degraded |= (row ? *row : volume).degraded_since_seconds() != 0;
    if (!row) continue;
    add_volume_events(view, volume, *row, report, events);
    *update.add_volumes() = std::move(*row);
  }
  create_volumes(context, options.may_create_without_all_disks, update);
  events.add_events(update);
  if (was_degraded && !is_degraded)
    add_event(update, "REDUNDANCY_RESTORED", "Every volume has its target of copies");
  return update;
}

}  // namespace twinstore
