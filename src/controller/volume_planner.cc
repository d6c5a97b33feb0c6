#include "controller/volume_planner.h"

#include <algorithm>
#include <tuple>

#include "cluster/disk_history.h"
#include "cluster/failure_domains.h"
#include "cluster/generation.h"
#include "cluster/outvoted_copy.h"
#include "cluster/status.h"
#include "controller/feed_retention.h"
#include "controller/lagging_copies.h"
#include "controller/member_evidence.h"
#include "controller/member_selection.h"
#include "controller/volume_size.h"

namespace twinstore {
namespace {

// A waiting volume with this many configurations changes only when all of them have evidence.
constexpr int kMaxWaitingHistoryCount = 32;

bool is_reachable(const PlanContext& context, DiskId disk) {
  return context.view.disks[disk].condition >= DiskCondition::kSuspect;
}

// Whether `disk` may lack a large value of `volume` that another copy has. Reports name no volume.
bool has_unverified_values(const PlanContext& context, VolumeId volume, DiskId disk) {
  const wire::DiskReport* report = context.view.disks[disk].report;
  return !is_commit_log(volume) && report != nullptr && report->has_unverified_values();
}

// Whether such a value has waited for its repair for longer than a read does.
bool has_overdue_repair(const PlanContext& context, VolumeId volume, DiskId disk) {
  return has_unverified_values(context, volume, disk) &&
         context.view.disks[disk].report->unrepaired_value_count() != 0;
}

// Whether the syncing member `copy` must stop.
bool is_out_of_space(const PlanContext& context, const wire::VolumeInfo& volume, const Copy& copy) {
  const DiskView& view = context.view.disks[copy.disk];
  if (view.out_of_space_volume == volume.id()) return true;
  if (is_commit_log(volume.id()) || copy.last_full_epoch != 0) return false;
  // A large volume is placed up to kMaxCopyFraction, so any growth would restart its copy.
  return get_large_volume_bytes(context.view, volume) == 0 ? context.space.is_overcommitted(copy.disk)
                                                           : view.is_full;
}

// The members and stale copies of `volume`, with the promotions in `report` applied.
CopyList list_copies(const PlanContext& context, const wire::VolumeInfo& volume,
                     const wire::VolumeReport* report) {
  const wire::VolumeConfig& config = volume.config();
  CopyList copies;
  for (const wire::Member& member : config.members()) {
    Copy copy{.disk = member.disk()};
    const bool is_full = member.is_in_sync() ||
                         (report != nullptr && std::ranges::count(report->caught_up_disks(), copy.disk) > 0);
    const wire::DiskInfo& disk = get_next_row(context.map, context.view, copy.disk);
    copy.last_full_epoch = get_last_full_epoch(disk, volume);
    if (holds_data(disk, config)) {
      if (is_full) copy.last_full_epoch = config.epoch();
      copy.copy_start_epoch = is_full && !is_outvoted(volume, copy.disk) ? 0 : member.copy_start_epoch();
    }
    if (member.incarnation() == context.view.disks[copy.disk].incarnation) {
      copy.is_member = true;
      copy.is_in_sync = is_full;
      copy.is_log_only = member.is_log_only() && !is_full;
      copy.is_leaving = member.is_leaving();
      copy.is_out_of_space = !is_full && is_out_of_space(context, volume, copy);
    }
    copies.push_back(copy);
  }
  for (const wire::StaleCopy& stale : volume.stale()) {
    const wire::DiskInfo& disk = get_next_row(context.map, context.view, stale.disk());
    copies.push_back({.disk = stale.disk(),
                      .last_full_epoch = get_last_full_epoch(disk, volume),
                      .copy_start_epoch = holds_data(disk, config) ? stale.copy_start_epoch() : 0,
                      .is_out_of_space = stale.is_out_of_space()});
  }
  return copies;
}

// An outvoted copy is in sync only beside another in-sync copy whose disk is in no worse a condition.
// Otherwise the volume continues on that copy, or recovers on one that is not outvoted.
void demote_outvoted_copies(const PlanContext& context, const wire::VolumeInfo& volume, CopyList& copies) {
  DiskCondition best_condition = DiskCondition::kDown;
  for (const Copy& copy : copies) {
    if (copy.is_in_sync && !is_outvoted(volume, copy.disk))
      best_condition = std::max(best_condition, context.view.disks[copy.disk].condition);
  }
  for (Copy& copy : copies) {
    if (is_outvoted(volume, copy.disk) && context.view.disks[copy.disk].condition > best_condition)
      copy.is_in_sync = false;
  }
}

// A misforked member starts over as a new copy. Its node keeps the cells until a snapshot has replaced them.
void restart_misforked_copies(const wire::VolumeInfo& volume, CopyList& copies) {
  for (Copy& copy : copies) {
    const wire::Member* member = find_member(volume.config(), copy.disk);
    if (!is_misforked(volume, copy.disk) || member == nullptr || !member->is_in_sync() ||
        member->copy_start_epoch() > volume.last_scrub().epoch())
      continue;
    copy.is_in_sync = false;
    copy.last_full_epoch = copy.copy_start_epoch = 0;
  }
}

// Whether the node of `member` can answer a recovery of `log` from memory, although the disk cannot (L18).
bool is_log_in_memory(const PlanContext& context, VolumeId log, const wire::Member& member) {
  const DiskView& view = context.view.disks[member.disk()];
  if (!is_commit_log(log) || view.report == nullptr || view.incarnation != member.incarnation()) return false;
  return view.is_evicted_for_delay ? member.is_in_sync()
                                   : std::ranges::count(view.report->retained_logs(), log) > 0;
}

// Whether a recovery could find enough evidence. If not, a new configuration would only add to the
// history, and would evict members that may return in sync. The recovering owner applies the exact rule.
bool is_recovery_possible(const PlanContext& context, const wire::VolumeInfo& volume) {
  const bool is_history_full = volume.history_size() >= kMaxWaitingHistoryCount;
  for (int index = volume.history_size(); index >= 0; --index) {
    const wire::VolumeConfig& config =
        index == volume.history_size() ? volume.config() : volume.history(index);
    EvidenceTally tally = tally_members(context.map, context.view, config);
    if (std::ranges::any_of(config.members(),
                            std::bind_front(is_log_in_memory, std::cref(context), volume.id())))
      tally = {Evidence::kSufficient, true};
    // A configuration in one disk group committed nothing (C11), but its members may hold all earlier
    // entries.
    if (!can_commit(context.map, config)) {
      if (tally.has_available_member && !is_history_full) return true;
      continue;
    }
    if (tally.evidence == Evidence::kMissing) return false;
    if (!is_history_full) return true;
  }
  return true;
}

// The site that should own the volume now.
SiteId get_owner_site(const PlanContext& context, VolumeId volume) {
  const wire::ClusterSettings& settings = context.map.get_settings();
  const auto rank = [&](SiteId site) {
    const bool is_drained = settings.has_drained_site() && settings.drained_site() == site;
    return std::tuple(!is_drained, !context.view.is_site_impaired[site],
                      context.map.get_home_site(volume) == site);
  };
  return rank(1) > rank(0) ? 1 : 0;
}

// Whether a new owner of `volume` would wait for one of `logs` (L13).
bool awaits_any_log(const PlanContext& context, const wire::VolumeInfo& volume,
                    const std::vector<VolumeId>& logs) {
  const wire::DiskReport* report = context.view.disks[volume.config().owner()].report;
  return !is_commit_log(volume.id()) &&
         !std::ranges::all_of(logs, std::bind_front(has_excluded_log, report, volume.id()));
}

void record_log_service(PlanContext& context, const wire::VolumeInfo& log) {
  const wire::VolumeConfig& config = log.config();
  if (config.owner() != 0 && log.activated_epoch() >= config.owner_since_epoch() &&
      is_reachable(context, config.owner()))
    return;
  context.unserved_logs.push_back(log.id());
  if (list_working_in_sync_disks(context.view, log).empty()) context.dead_logs.push_back(log.id());
}

DiskId choose_owner(PlanContext& context, const wire::VolumeInfo& volume, const CopyList& members) {
  const auto current = std::ranges::find_if(
      members, [&](const Copy& copy) { return copy.is_member && copy.disk == volume.config().owner(); });
  const auto get_slot = [&](const Copy& copy) { return context.placement.get_slot(copy.disk); };
  const SiteId site = get_owner_site(context, volume.id());
  const auto is_slow = [&](const Copy& copy) { return context.view.disks[copy.disk].is_slow; };
  const auto lacks_value = [&](const Copy& copy) {
    return has_overdue_repair(context, volume.id(), copy.disk);
  };
  // A drained site is about to stop, so it does not relieve a slow node.
  const bool may_change_site = !context.map.get_settings().has_drained_site();
  const Copy& best = *std::ranges::min_element(members, {}, [&](const Copy& copy) {
    const bool is_suspect = context.view.disks[copy.disk].condition == DiskCondition::kSuspect;
    const Epoch staleness = copy.is_in_sync ? 0 : ~copy.last_full_epoch;
    return std::tuple(is_outvoted(volume, copy.disk), !copy.is_in_sync, staleness,
                      is_mismatched(volume, copy.disk), is_suspect, may_change_site && is_slow(copy),
                      may_change_site && lacks_value(copy), get_slot(copy).site != site, is_slow(copy),
                      get_slot(copy).node != volume.home_node(),
                      copy.is_leaving || context.map.get_disk(copy.disk).is_draining(),
                      context.placement.get_owner_load(volume.id(), copy.disk));
  });
  if (current == members.end() || is_outvoted(volume, current->disk) ||
      (best.is_in_sync && !current->is_in_sync))
    return best.disk;
  if (!best.is_in_sync) {
    // The volume serves nothing until its owner has closed its gap, so a more recent copy takes over.
    const bool is_recovered = volume.activated_epoch() >= volume.config().owner_since_epoch();
    return !is_recovered && best.last_full_epoch > current->last_full_epoch ? best.disk : current->disk;
  }
  if (is_mismatched(volume, current->disk) && !is_mismatched(volume, best.disk)) return best.disk;
  // A slow owner, or one in an impaired site, serves better than one that cannot open.
  if (awaits_any_log(context, volume, context.dead_logs)) return current->disk;
  if (best.disk == current->disk || (is_slow(*current) && !is_slow(best))) return best.disk;
  if (lacks_value(*current) && !lacks_value(best)) return best.disk;

  const SiteId current_site = get_slot(*current).site;
  const bool is_toward_site = current_site != site && get_slot(best).site == site;
  if (is_toward_site && context.view.is_site_impaired[current_site] && !context.view.is_site_impaired[site]) {
    return best.disk;
  }
  if (is_toward_site && std::ranges::binary_search(context.deferred_failbacks, volume.id()))
    return current->disk;
  const bool is_misplaced = is_commit_log(volume.id()) ? get_slot(best).node == volume.home_node()
                                                       : context.placement.is_owner_move_useful(
                                                             volume.id(), current->disk, best.disk);
  const bool is_settled =
      volume.activated_epoch() == volume.config().epoch() && context.view.disks[best.disk].is_stable;
  if (context.owner_move_budget == 0 || !is_settled || !(is_toward_site || is_misplaced) ||
      awaits_any_log(context, volume, context.unserved_logs))
    return current->disk;
  --context.owner_move_budget;
  return best.disk;
}

bool is_same_config(const wire::VolumeConfig& config, const CopyList& members, DiskId owner) {
  return owner == config.owner() && std::ssize(members) == config.members_size() &&
         std::ranges::all_of(members, [&](const Copy& copy) {
           const wire::Member* member = find_member(config, copy.disk);
           return copy.is_member && member->is_in_sync() == copy.is_in_sync &&
                  member->is_log_only() == copy.is_log_only && member->is_leaving() == copy.is_leaving;
         });
}

bool has_target_copies(const PlanContext& context, const wire::VolumeInfo& volume) {
  const DiskList disks = list_working_in_sync_disks(context.view, volume);
  return std::ranges::min(context.placement.count_site_machines(disks)) >=
         context.map.get_settings().copies_per_site();
}

bool has_both_sites(const ClusterMap& map, const wire::VolumeConfig& config, bool needs_in_sync) {
  std::array<bool, 2> has_site{};
  for (const wire::Member& member : config.members())
    has_site[map.get_disk_site(member.disk())] |= member.is_in_sync() || !needs_in_sync;
  return has_site[0] && has_site[1];
}

// Replaces the configuration in `row`. Every other disk in `copies` becomes a stale copy (C12).
void start_epoch(PlanContext& context, wire::VolumeInfo& row, const CopyList& copies, CopyList members,
                 DiskId owner) {
  wire::VolumeConfig& previous = *row.add_history();
  previous.Swap(row.mutable_config());
  wire::VolumeConfig& config = *row.mutable_config();
  config.set_epoch(previous.epoch() + 1);
  config.set_revision(context.map.get_revision() + 1);
  config.set_owner(owner);
  config.set_owner_since_epoch(config.epoch());
  std::ranges::sort(members, {}, &Copy::disk);
  for (const Copy& copy : members) {
    wire::Member& member = *config.add_members();
    member.set_disk(copy.disk);
    member.set_incarnation(context.view.disks[copy.disk].incarnation);
    member.set_is_in_sync(copy.is_in_sync);
    member.set_is_log_only(copy.is_log_only);
    member.set_is_leaving(copy.is_leaving);
    member.set_join_seconds(
        get_join_seconds(context, previous, copy.disk, copy.is_member || copy.last_full_epoch != 0));
    if (!copy.is_in_sync) member.set_last_full_epoch(copy.last_full_epoch);
    if (copy.is_in_sync ? copy.copy_start_epoch != 0 : !copy.is_log_only)
      member.set_copy_start_epoch(copy.has_data() ? copy.copy_start_epoch : config.epoch());
    if (copy.is_member && copy.disk == owner && owner == previous.owner()) {
      config.set_owner_since_epoch(previous.owner_since_epoch());
    }
  }
  config.set_has_single_site_writes(
      (previous.has_single_site_writes() || !has_both_sites(context.map, previous, false)) &&
      !has_both_sites(context.map, config, true));
  row.clear_stale();
  for (const Copy& copy : copies) {
    if (find_member(config, copy.disk) != nullptr) continue;
    wire::StaleCopy& stale = *row.add_stale();
    stale.set_disk(copy.disk);
    stale.set_last_full_epoch(copy.last_full_epoch);
    stale.set_copy_start_epoch(copy.copy_start_epoch);
    stale.set_is_out_of_space(copy.is_out_of_space);
  }
  context.placement.count_config(row.id(), previous, -1);
  context.placement.count_config(row.id(), config, 1);
  context.space.count_config(row.id(), previous, -1);
  context.space.count_config(row.id(), config, 1);
}

// Holds a copy of the row only once it changes.
class RowEditor {
 public:
  explicit RowEditor(const wire::VolumeInfo& original) : original_(original) {}
  [[nodiscard]] const wire::VolumeInfo& get() const { return changed_ ? *changed_ : original_; }
  wire::VolumeInfo& edit() { return changed_ ? *changed_ : changed_.emplace(original_); }
  std::optional<wire::VolumeInfo> take_change() { return std::move(changed_); }

 private:
  const wire::VolumeInfo& original_;
  std::optional<wire::VolumeInfo> changed_;
};

// The changes that need no new epoch.
void record_progress(const PlanContext& context, RowEditor& row, const wire::VolumeReport* report) {
  if (report != nullptr && report->is_activated() && report->epoch() > row.get().activated_epoch() &&
      report->epoch() <= row.get().config().epoch() &&
      !is_of_earlier_generation(row.get(), report->epoch())) {
    if (report->has_lost_period() && row.get().salvage_epoch() > row.get().activated_epoch()) {
      wire::LostPeriod& period = *row.edit().mutable_lost_period() = report->lost_period();
      if (period.end_micros() == 0)
        period.set_end_micros(std::max(context.view.timestamp, period.start_micros() + 1));
    }
    row.edit().set_activated_epoch(report->epoch());
    row.edit().clear_forced_recovery_revision();
    auto& history = *row.edit().mutable_history();
    history.erase(history.begin(), std::ranges::find_if(history, [&](const auto& config) {
                    return config.epoch() >= report->epoch();
                  }));
  }
  if (row.get().stale().empty() || !row.get().history().empty()) return;
  const bool has_target = has_target_copies(context, row.get());
  const bool may_lack_values = std::ranges::any_of(row.get().config().members(), [&](const auto& member) {
    return has_unverified_values(context, row.get().id(), member.disk());
  });
  const auto is_unneeded = [&](const wire::StaleCopy& stale) {
    if (may_lack_values && stale.last_full_epoch() != 0) {
      const wire::DiskInfo& disk = context.map.get_disk(stale.disk());
      if (!is_fenced(disk, disk.uuid())) return false;
    }
    if (has_target) return !is_needed_by_feeds(context, row.get(), stale);
    // Such a copy may take the space without which the volume never reaches its target.
    return stale.is_out_of_space() ||
           (stale.last_full_epoch() == 0 && context.view.disks[stale.disk()].is_filling);
  };
  if (std::ranges::any_of(row.get().stale(), is_unneeded) &&
      count_failure_domains(context.map, list_working_in_sync_disks(context.view, row.get())) >= 2) {
    std::vector<wire::StaleCopy> kept;
    std::ranges::remove_copy_if(row.get().stale(), std::back_inserter(kept), is_unneeded);
    row.edit().mutable_stale()->Assign(kept.begin(), kept.end());
  }
}

void record_scrub(RowEditor& row, const wire::VolumeReport* report) {
  if (report != nullptr && report->has_scrub() && !is_same_scrub(report->scrub(), row.get().last_scrub()))
    *row.edit().mutable_last_scrub() = report->scrub();
}

// A copy that was rebuilt from nothing is as good as a new one on any other disk.
void end_verdicts_of_emptied_copies(const PlanContext& context, RowEditor& row) {
  const auto is_emptied = [&](DiskId disk) {
    const DiskView& view = context.view.disks[disk];
    return is_rebuilt(row.get(), disk) && view.report != nullptr &&
           find_member(row.get().config(), disk)->incarnation() == view.report->incarnation() &&
           std::ranges::count(view.report->emptied_volumes(), row.get().id()) > 0;
  };
  std::vector<DiskId> disks;
  std::ranges::copy_if(row.get().last_scrub().mismatched_disks(), std::back_inserter(disks), is_emptied);
  for (const DiskId disk : disks) {
    wire::ScrubResult& scrub = *row.edit().mutable_last_scrub();
    for (auto* marked : {scrub.mutable_mismatched_disks(), scrub.mutable_misforked_disks()})
      marked->erase(std::remove(marked->begin(), marked->end(), disk), marked->end());
    // This makes a scrub due, which would find a source that had been copied from it before the verdict.
    scrub.add_absent_disks(disk);
  }
}

// `volume` is the row before this revision, whose new epoch may forget the full copy of an emptied disk.
void record_former_copies(const PlanContext& context, const wire::VolumeInfo& volume, RowEditor& row,
                          bool is_degraded) {
  std::vector<wire::FormerCopy> copies;
  if (is_degraded && list_working_in_sync_disks(context.view, row.get()).empty())
    copies = list_former_copies(context.map, context.view, volume);
  const auto get_fields = [](const wire::FormerCopy& copy) {
    return std::pair(copy.disk(), copy.revision());
  };
  if (!std::ranges::equal(copies, row.get().former_copies(), {}, get_fields, get_fields))
    row.edit().mutable_former_copies()->Assign(copies.begin(), copies.end());
}

void reconfigure(PlanContext& context, RowEditor& row, const wire::VolumeReport* report) {
  const wire::VolumeInfo& volume = row.get();
  CopyList copies = list_copies(context, volume, report);
  restart_misforked_copies(volume, copies);
  demote_outvoted_copies(context, volume, copies);
  DiskCondition best_condition = DiskCondition::kDown;
  Epoch best_full_epoch = 0;
  const Copy* owner_copy = nullptr;
  for (const Copy& copy : copies) {
    if (copy.is_in_sync) best_condition = std::max(best_condition, context.view.disks[copy.disk].condition);
    if (!is_reachable(context, copy.disk) || is_outvoted(volume, copy.disk)) continue;
    best_full_epoch = std::max(best_full_epoch, copy.last_full_epoch);
    if (copy.is_member && copy.disk == volume.config().owner()) owner_copy = &copy;
  }
  if (best_condition < DiskCondition::kCutOff) {
    const bool is_owner_waiting = owner_copy != nullptr && owner_copy->last_full_epoch == best_full_epoch &&
                                  report != nullptr && !report->awaited_disks().empty();
    if (is_owner_waiting || !is_recovery_possible(context, volume))
      return TWINSTORE_PROBE("controller.volume_waits");
  }
  // After a blackout, disks are up in the map until someone reports otherwise. A configuration that rests
  // on them alone would need their evidence even if they never return.
  const bool has_reporting_copy = std::ranges::any_of(copies, [&](const Copy& copy) {
    const DiskView& view = context.view.disks[copy.disk];
    return copy.is_in_sync && view.condition == DiskCondition::kUp && view.report != nullptr;
  });
  if (best_condition == DiskCondition::kUp && !has_reporting_copy)
    return TWINSTORE_PROBE("controller.wait_for_report");
  const DiskCondition service =
      best_condition == DiskCondition::kCutOff ? best_condition : DiskCondition::kUp;
  auto [members, lacks_room, shed_disk] = select_members(context, volume, copies, service);
  if (members.empty()) return;
  move_lagging_copy(context, volume, copies, members);
  // Recovery would need the evidence of such a configuration, which would cancel the deferred fences.
  const bool are_all_fences_deferred = std::ranges::none_of(members, [&](const Copy& copy) {
    return context.map.get_disk(copy.disk).deferred_fence_uuid().empty();
  });
  if (are_all_fences_deferred) return;
  for (Copy& copy : copies) copy.is_out_of_space |= copy.disk == shed_disk;
  const DiskId owner = choose_owner(context, volume, members);
  if (is_outvoted(volume, owner)) return;
  if (!is_same_config(volume.config(), members, owner) || (report != nullptr && report->needs_new_epoch()))
    start_epoch(context, row.edit(), copies, members, owner);
  if (lacks_room != row.get().lacks_room()) row.edit().set_lacks_room(lacks_room);
}

}  // namespace

Placement make_placement(const ClusterMap& map, const ClusterView& view) {
  std::vector<uint64_t> capacities;
  capacities.reserve(view.disks.size());
  for (const DiskView& disk : view.disks)
    capacities.push_back(disk.report == nullptr || disk.is_commit_log_disk ? 0
                                                                           : disk.report->capacity_bytes());
  return Placement(map, capacities);
}

std::array<VolumeWithoutRoom, 2> find_volumes_without_room(const ClusterMap& map) {
  std::array<VolumeWithoutRoom, 2> found;
  for (const auto& [id, volume] : map.get_volumes()) {
    if (!volume.lacks_room()) continue;
    std::array<DiskList, 2> disks;
    for (const wire::Member& member : volume.config().members()) {
      if (!member.is_log_only()) disks[map.get_disk_site(member.disk())].push_back(member.disk());
    }
    for (const SiteId site : {0U, 1U}) {
      if (found[site].volume == 0 && !disks[site].empty() &&
          disks[site].size() < map.get_settings().copies_per_site())
        found[site] = {id, disks[site]};
    }
  }
  return found;
}

wire::VolumeConfig make_single_member_config(const ClusterMap& map, const wire::DiskInfo& disk, Epoch epoch) {
  wire::VolumeConfig config;
  config.set_epoch(epoch);
  config.set_revision(map.get_revision() + 1);
  config.set_owner(disk.id());
  config.set_owner_since_epoch(epoch);
  config.set_has_single_site_writes(true);
  wire::Member& member = *config.add_members();
  member.set_disk(disk.id());
  member.set_incarnation(disk.incarnation());
  return config;
}

std::optional<wire::VolumeInfo> plan_volume(PlanContext& context, const wire::VolumeInfo& volume,
                                            const wire::VolumeReport* report) {
  RowEditor row(volume);
  record_progress(context, row, report);
  if (const wire::VolumeSize size = assess_volume_size(context.view, volume); size != volume.size())
    row.edit().set_size(size);
  // A report of an earlier epoch may come from a former owner, and be older than the recorded scrub.
  const wire::VolumeReport* current_report =
      report != nullptr && report->epoch() == volume.config().epoch() ? report : nullptr;
  // The revision that marks the owner's copy also replaces the owner.
  record_scrub(row, current_report);
  if (current_report != nullptr &&
      current_report->first_absent_version() > volume.config().first_absent_version())
    row.edit().mutable_config()->set_first_absent_version(current_report->first_absent_version());
  reconfigure(context, row, current_report);
  end_verdicts_of_emptied_copies(context, row);
  const bool is_degraded = !has_target_copies(context, row.get());
  if (is_degraded != (row.get().degraded_since_seconds() != 0)) {
    row.edit().set_degraded_since_seconds(is_degraded ? std::max<uint64_t>(1, context.wall_micros / 1'000'000)
                                                      : 0);
    row.edit().set_degraded_since_timestamp(is_degraded ? std::max<Timestamp>(1, context.view.timestamp) : 0);
  }
  record_former_copies(context, volume, row, is_degraded);
  if (is_commit_log(volume.id())) record_log_service(context, row.get());
  return row.take_change();
}

}  // namespace twinstore
