#include "controller/failure_detector.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/site_condition.h"
#include "cluster/status.h"
#include "common/check.h"
#include "controller/history_conflict.h"
#include "controller/reachability_graph.h"
#include "controller/volume_size.h"

namespace twinstore {
namespace {

constexpr std::string_view kHungDiskReason = "hung";
constexpr std::string_view kFlappingDiskReason = "flapping";
constexpr Duration kStablePeriod = 2s;
constexpr double kStillFullFraction = 0.9;

bool is_witness(const ClusterMap& map, PeerId controller) {
  return std::ranges::any_of(map.get_settings().controllers(), [&](const wire::NodeInfo& info) {
    return info.id() == controller && info.site() == kWitnessSite;
  });
}

// Without room in the site, evicting a full disk would only fill the others. So would evicting a large
// volume.
void suspect_full_disks(const ClusterMap& map, ClusterView& view) {
  std::array<bool, 2> has_room{};
  for (const auto& [id, disk] : map.get_disks()) {
    const DiskView& candidate = view.disks[id];
    if (candidate.condition == DiskCondition::kUp && candidate.report != nullptr && candidate.has_room &&
        !disk.is_draining())
      has_room[map.get_disk_site(id)] = true;
  }
  for (const auto& [id, disk] : map.get_disks()) {
    DiskView& candidate = view.disks[id];
    if (!candidate.is_full || candidate.condition != DiskCondition::kUp || !has_room[map.get_disk_site(id)])
      continue;
    if (candidate.report != nullptr && has_large_volume(map, *candidate.report)) continue;
    candidate.condition = DiskCondition::kSuspect;
    candidate.reason = "full";
  }
}

void assess_sites(const ClusterMap& map, const Reachability& reachability, ClusterView& view) {
  for (const SiteId site : {0U, 1U}) {
    std::map<MachineId, bool> machines;
    for (const auto& [id, disk] : map.get_disks()) {
      // Hardware that was added to the map and has never started is not a failure.
      if (map.get_disk_site(id) != site || view.disks[id].incarnation == 0) continue;
      machines[map.get_machines().get_machine(disk.node())] |=
          reachability.connected.contains(disk.node()) && view.disks[id].condition != DiskCondition::kFailed;
    }
    const size_t working_count =
        std::ranges::count_if(machines, [](const auto& entry) { return entry.second; });
    const bool is_suspended = view.suspension && view.suspension->site() == site;
    view.is_site_lost[site] =
        machines.empty() || 2 * working_count < machines.size() || (is_suspended && !view.is_on_trial(site));
    view.is_site_impaired[site] = is_suspended || is_site_impaired(map, site, [&](DiskId disk) {
                                    return view.disks[disk].condition == DiskCondition::kUp;
                                  });
  }
}

void mark_commit_log_disks(const ClusterMap& map, ClusterView& view) {
  std::set<NodeId> nodes;
  for (const auto& [id, disk] : map.get_disks()) {
    DiskView& state = view.disks[id];
    state.is_commit_log_disk = state.report != nullptr && state.report->is_commit_log_disk();
    if (state.is_commit_log_disk && state.is_stable && !state.is_slow && !state.is_filling &&
        !disk.is_draining())
      nodes.insert(disk.node());
  }
  for (const auto& [id, disk] : map.get_disks())
    view.disks[id].defers_to_commit_log_disk =
        !view.disks[id].is_commit_log_disk && nodes.contains(disk.node());
}

}  // namespace

void FailureDetector::assess_disk(const wire::DiskInfo& disk, const Reachability& reachability,
                                  DiskView& view) const {
  const auto set_condition = [&](DiskCondition condition, std::string_view reason) {
    view.condition = condition;
    view.reason = reason;
  };
  const wire::DiskReport* report = view.report;
  const bool is_open = report != nullptr && !report->is_failed() && report->incarnation() != 0;
  view.incarnation = is_open ? report->incarnation() : disk.incarnation();

  view.is_full = is_open ? is_filled_above(*report, disk.is_full() ? kStillFullFraction : kFullFraction)
                         : disk.is_full();
  if (is_open) {
    view.is_filling = is_filled_above(*report, kFillingFraction);
    view.has_room = !is_filled_above(*report, kRoomFraction);
  }
  const bool is_connected = reachability.connected.contains(disk.node());
  constexpr size_t kMaxReasonBytes = 200;
  if (report != nullptr && report->is_failed()) {
    // Keeps the first error, so that reopen attempts do not change the map.
    std::string error = report->error().substr(0, kMaxReasonBytes);
    std::erase_if(error, [](char character) { return character < ' ' || character > '~'; });
    const bool keeps_reason = disk.state() == wire::DISK_STATE_FAILED && !report->is_refused();
    set_condition(DiskCondition::kFailed, keeps_reason ? disk.state_reason() : error);
  } else if (!is_open && disk.state() == wire::DISK_STATE_FAILED) {
    set_condition(DiskCondition::kFailed, disk.state_reason());
  } else if (!is_connected && !reachability.cut_off.contains(disk.node())) {
    set_condition(DiskCondition::kDown, "its node is unreachable");
  } else if (report == nullptr) {
    // Only this controller misses the node.
    set_condition(disk.state() == wire::DISK_STATE_UP ? DiskCondition::kUp : DiskCondition::kDown,
                  disk.state_reason());
  } else if (!is_open) {
    set_condition(DiskCondition::kDown, "not open");
  } else if (monitor_.is_hung(disk.id())) {
    set_condition(DiskCondition::kDown, kHungDiskReason);
    view.is_evicted_for_delay = true;
  } else if (!is_connected) {
    set_condition(DiskCondition::kCutOff, "its site is cut off");
  } else if (disk.is_suspended()) {
    set_condition(DiskCondition::kSuspect, "suspended");
  } else if (monitor_.is_slow(disk.id())) {
    set_condition(DiskCondition::kSuspect, kSlowDiskReason);
    view.is_slow = view.is_evicted_for_delay = true;
  } else {
    set_condition(DiskCondition::kUp, "");
  }
}

void FailureDetector::detect_reset(const ClusterMap& map, const wire::DiskInfo& disk, Revision next_revision,
                                   DiskView& view) {
  if (view.report == nullptr || disk.incarnation() == 0) return;
  DiskHistory& observed = histories_.at(disk.id());
  if (view.report->incarnation() == disk.incarnation()) {
    observed.counter_incarnation = disk.incarnation();
    observed.write_counter = view.report->write_counter();
  } else if (view.incarnation != disk.incarnation()) {
    const uint64_t counter =
        std::max(disk.write_checkpoint(),
                 observed.counter_incarnation == disk.incarnation() ? observed.write_counter : 0);
    const bool is_rolled_back = view.report->write_counter_at_open() < counter;
    if (is_rolled_back || view.report->has_missed_incarnation() || view.report->uuid() != disk.uuid())
      reset_disk(map, view.reset_row.emplace(disk), counter, *view.report, next_revision);
  }
}

void FailureDetector::delay_return(const wire::DiskInfo& disk, Time now, DiskView& view) {
  const bool is_up = disk.state() == wire::DISK_STATE_UP;
  DiskHistory& history =
      histories_.try_emplace(disk.id(), DiskHistory{.is_up = is_up, .change_time = now}).first->second;
  if (std::exchange(history.is_up, is_up) != is_up) {
    history.change_time = now;
    if (is_up) {
      history.backoff.record_return(now);
    } else if (disk.state_reason() != kSuspendedSiteReason) {
      history.backoff.record_eviction(now);
    }
  }
  const bool is_working = view.condition == DiskCondition::kUp;
  const Duration delay = history.backoff.is_repeated() ? history.backoff.get_delay() : 0ns;
  if (!history.backoff_timer.add_sample(is_working, now, delay) && is_working && !is_up) {
    TWINSTORE_PROBE("controller.damp_flapping_disk");
    view.condition = DiskCondition::kSuspect;
    view.reason = disk.state_reason() == kSlowDiskReason ? kSlowDiskReason : kFlappingDiskReason;
  }

  const bool keeps_up = is_up && is_working && view.report != nullptr && !monitor_.is_suspected(disk.id());
  if (history.trial_timer.add_sample(keeps_up, now, kDiskTrialPeriod)) history.needs_trial = false;
  history.needs_trial |= std::ranges::count(std::array{kHungDiskReason, kSlowDiskReason, kFlappingDiskReason},
                                            disk.state_reason()) > 0;
  view.is_slow |= history.needs_trial;
}

void FailureDetector::apply_suspension(const ClusterMap& map, const wire::DiskInfo& disk, Time now,
                                       ClusterView& cluster) const {
  DiskView& view = cluster.disks[disk.id()];
  const SiteId site = map.get_disk_site(disk.id());
  if (cluster.suspension && cluster.suspension->site() == site && !cluster.is_on_trial(site) &&
      view.condition >= DiskCondition::kSuspect) {
    view.condition = DiskCondition::kSuspect;
    view.reason = kSuspendedSiteReason;
  }
  const DiskHistory& history = histories_.at(disk.id());
  const bool is_up = history.is_up;
  const bool is_out = view.condition != DiskCondition::kUp;
  view.is_stable = is_up && !is_out && now - history.change_time >= kStablePeriod;
  view.is_expected_back = is_out && view.condition != DiskCondition::kFailed && !disk.is_draining() &&
                          !view.is_full && (is_up || now - history.change_time < kRebuildDelay);
}

std::optional<Time> FailureDetector::find_site_failure_time(const ClusterMap& map,
                                                            const ReportTable& reports) const {
  // To a controller in a site, a short outage of the link looks the same.
  const std::optional<SiteSilence> silence =
      is_witness(map, controller_) ? find_site_silence(map, reports) : std::nullopt;
  return silence ? std::optional(silence->start_time + timing_.get_site_timeout()) : std::nullopt;
}

ClusterView FailureDetector::assess_cluster(const ClusterMap& map, const ReportTable& reports, Time now,
                                            bool presumes_site_failure) {
  ClusterView view;
  view.disks.resize(map.get_disks().empty() ? 0 : map.get_disks().rbegin()->first + 1);
  std::vector<DiskSample> samples;
  if (!start_time_) start_time_ = now;
  const bool awaits_fenced_nodes = must_await_fenced_nodes(map, reports, *start_time_, now);
  for (const auto& [id, node] : map.get_nodes()) {
    const NodeRecord* record = reports.find_current_record(id, now);
    if (record == nullptr) continue;
    view.timestamp = std::max(view.timestamp, record->report.timestamp());
    if (record->report.has_machine()) view.stated_machines[id] = record->report.machine();
    for (const wire::DiskReport& report : record->report.disks()) {
      const wire::DiskInfo* disk = map.find_disk(report.id());
      if (disk == nullptr || disk->node() != id || is_fenced(*disk, report.uuid())) continue;
      // A report from before the registration may be a delayed one about an earlier incarnation. Its lower
      // write counter is no rollback, and its failure is not this incarnation's.
      if (report.incarnation() != disk->incarnation() &&
          record->report.map_revision() < disk->incarnation_revision()) {
        TWINSTORE_PROBE("controller.ignore_outdated_disk_report");
        view.disks[report.id()].report = &wire::DiskReport::default_instance();
        continue;
      }
      if (awaits_fenced_nodes && !report.is_failed()) {
        view.disks[report.id()].report = &wire::DiskReport::default_instance();
        continue;
      }
      view.disks[report.id()].report = &report;
      view.disks[report.id()].repairs = &record->report.repairs();
      view.disks[report.id()].report_revision = record->report.map_revision();
      for (const wire::RepairReport::Copy& copy : record->report.repairs().out_of_space_copies()) {
        if (copy.disk() == report.id()) view.disks[report.id()].out_of_space_volume = copy.volume();
      }
      if (!report.is_failed() && report.incarnation() != 0)
        samples.push_back({&report, node.site(), record->receive_time, id, record->get_max_pause(),
                           map.get_machines().get_machine(id)});
    }
  }
  const Duration eviction_delay = overload_.update_eviction_delay(map, reports, now);
  monitor_.add_samples(samples, eviction_delay);
  ReachabilityGraph graph = build_reachability_graph(map, reports, timing_, eviction_delay, now);
  if (const auto time = find_site_failure_time(map, reports); time && (presumes_site_failure || now >= *time))
    add_site_failure(graph, reports, find_site_silence(map, reports)->site, presumes_site_failure);
  const Reachability reachability = resolve_cuts(graph);
  for (const auto& [id, disk] : map.get_disks()) assess_disk(disk, reachability, view.disks[id]);
  suspect_full_disks(map, view);
  slow_nodes_.update_slow_nodes(map, reports, now, view);
  for (const auto& [id, disk] : map.get_disks()) {
    view.disks[id].is_slow |= view.slow_nodes.contains(disk.node());
    delay_return(disk, now, view.disks[id]);
    detect_reset(map, disk, map.get_revision() + 1, view.disks[id]);
  }
  sites_.update_suspension(map, reports, now, view);
  for (const auto& [id, disk] : map.get_disks()) {
    apply_suspension(map, disk, now, view);
    view.has_lost_disk[map.get_disk_site(id)] |= view.disks[id].condition <= DiskCondition::kFailed &&
                                                 !view.disks[id].is_expected_back && disk.incarnation() != 0;
  }
  mark_commit_log_disks(map, view);
  assess_sites(map, reachability, view);
  return view;
}

}  // namespace twinstore
