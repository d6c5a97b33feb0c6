#include "controller/site_monitor.h"

#include <algorithm>

#include "cluster/site_condition.h"
#include "cluster/status.h"
#include "common/check.h"
#include "common/median.h"
#include "controller/reachability_graph.h"
#include "controller/site_suspension.h"

namespace twinstore {
namespace {

using Suspension = wire::MirroringSuspension;

std::vector<const NodeRecord*> list_current_records(const ClusterMap& map, const ReportTable& reports,
                                                    Time now, std::optional<SiteId> site = std::nullopt) {
  std::vector<const NodeRecord*> records;
  for (const auto& [id, node] : map.get_nodes()) {
    const NodeRecord* record = reports.find_current_record(id, now);
    if (record != nullptr && site.value_or(node.site()) == node.site()) records.push_back(record);
  }
  return records;
}

Duration get_median_pause(const std::vector<const NodeRecord*>& records) {
  const auto pauses = std::views::transform(records, &NodeRecord::get_max_pause);
  return select_lower_median(std::vector(pauses.begin(), pauses.end()));
}

bool are_counters_refused(const std::vector<const NodeRecord*>& records) {
  return std::ranges::any_of(
      records, [](const NodeRecord* record) { return record->report.delays().is_refusing_counters(); });
}

bool are_counters_harmed(const std::vector<const NodeRecord*>& records) {
  if (are_counters_refused(records)) return true;
  uint64_t late_count = 0;
  uint64_t timely_count = 0;
  for (const NodeRecord* record : records) {
    const wire::DelayReport& delays = record->report.delays();
    late_count += delays.late_commit_count();
    timely_count += delays.timely_commit_count();
  }
  return late_count > 0 && kCommitsPerLateCommit * late_count >= late_count + timely_count;
}

bool has_working_storage(const ClusterMap& map, const ClusterView& view, SiteId site) {
  return std::ranges::any_of(map.get_disks(), [&](const auto& entry) {
    return map.get_disk_site(entry.first) == site && view.disks[entry.first].condition == DiskCondition::kUp;
  });
}

// False if all its disks have reported their own failure, which no link explains.
bool is_unreachable(const ClusterMap& map, const ClusterView& view, SiteId site) {
  return !has_working_storage(map, view, site) &&
         std::ranges::any_of(map.get_disks(), [&](const auto& entry) {
           return map.get_disk_site(entry.first) == site &&
                  view.disks[entry.first].condition != DiskCondition::kFailed;
         });
}

bool is_catching_up(const ClusterMap& map, SiteId site) {
  return std::ranges::any_of(map.get_volumes(), [&](const auto& entry) {
    return std::ranges::any_of(entry.second.config().members(), [&](const wire::Member& member) {
      return !member.is_in_sync() && !member.is_log_only() && map.get_disk_site(member.disk()) == site;
    });
  });
}

}  // namespace

Duration SiteMonitor::get_delay_limit(Duration peer_delay, Duration excused_delay) const {
  if (stage_ == Stage::kMirroring)
    return (are_counters_refused_ ? kRefusingSiteLimit : kSiteLimit).get_limit(peer_delay, excused_delay);
  return std::min(kSiteLimit.get_limit(peer_delay, excused_delay), kTrialLimit.get_limit(peer_delay, 0ns));
}

// A disk's delay is the age of its oldest operation. Unlike its average latency, that needs no finished
// write, and is current for an evicted disk, which is still probed.
std::array<std::optional<SiteMonitor::Blame>, 2> SiteMonitor::blame_storage(const ClusterMap& map,
                                                                            const ReportTable& reports,
                                                                            const ClusterView& view,
                                                                            Time now) {
  std::array<std::vector<Duration>, 2> delays;
  for (const auto& [id, row] : map.get_disks()) {
    const DiskView& disk = view.disks[id];
    if (disk.report == nullptr || (disk.condition < DiskCondition::kSuspect && !disk.is_evicted_for_delay))
      continue;
    RecentWindow<Duration>& delay = disk_delays_.try_emplace(id, kDelayWindow).first->second;
    delay.add_sample(
        std::max({disk.report->stall_us(), disk.report->io_stall_us(), disk.report->queue_delay_us()}) * 1us,
        now);
    delays[map.get_disk_site(id)].push_back(disk.is_evicted_for_delay ? Duration::max()
                                                                      : delay.get_maximum());
  }
  // DiskMonitor compares each disk with this median, so it finds the slow disks until they are the majority.
  const std::array medians{select_lower_median(delays[0]), select_lower_median(delays[1])};
  std::array<std::optional<Blame>, 2> blames;
  for (const SiteId site : {0U, 1U}) {
    const Duration peer_delay = medians[1 - site];
    const Duration pause = get_median_pause(list_current_records(map, reports, now, site));
    if (delays[1 - site].empty() || peer_delay == Duration::max() ||
        medians[site] <= get_delay_limit(peer_delay, kPauseFactor * pause)) {
      continue;
    }
    const bool are_evicted = medians[site] == Duration::max();
    blames[site] = {Suspension::CAUSE_STORAGE, medians[site],
                    are_evicted
                        ? "most of its disks were hung or slow"
                        : fmt::format("most of its disks took {} ms or more, against {} ms in site {}",
                                      medians[site] / 1ms, peer_delay / 1ms, get_site_name(map, 1 - site)),
                    are_evicted};
  }
  return blames;
}

// A node that waits for a processor, or whose site's network is slow, answers heartbeats late. One that its
// own load keeps busy does not: its event loop pauses for them.
std::optional<SiteMonitor::Blame> SiteMonitor::blame_nodes(const ClusterMap& map, const ReportTable& reports,
                                                           SiteId site, Time now) const {
  const auto find_median_round_trip = [&](SiteId measured_site) -> std::optional<Duration> {
    std::vector<Duration> round_trips;
    for (const NodeRecord* record : list_current_records(map, reports, now, measured_site)) {
      if (record->report.site_round_trip_us() != 0)
        round_trips.push_back(record->report.site_round_trip_us() * 1us);
    }
    return round_trips.empty() ? std::nullopt : std::optional(select_lower_median(round_trips));
  };
  const std::optional<Duration> delay = find_median_round_trip(site);
  const std::optional<Duration> peer_delay = find_median_round_trip(1 - site);
  if (!delay || !peer_delay || *delay <= get_delay_limit(*peer_delay, 0ns)) return std::nullopt;
  return Blame{
      Suspension::CAUSE_NODES, *delay,
      fmt::format("most of its nodes took {} ms or more to answer each other, against {} ms in site {}",
                  *delay / 1ms, *peer_delay / 1ms, get_site_name(map, 1 - site))};
}

// The connections that carry the most data fall behind first, so the longest backlog counts. A node that is
// overloaded or has a slow port falls behind inside its site too.
std::optional<SiteMonitor::Blame> SiteMonitor::blame_link(const ClusterMap& map, const ReportTable& reports,
                                                          Time now) {
  const std::vector<const NodeRecord*> records = list_current_records(map, reports, now);
  for (const NodeRecord* record : records) {
    site_backlog_.add_sample(record->report.delays().site_backlog_us() * 1us, now);
    link_backlog_.add_sample(record->report.delays().link_backlog_us() * 1us, now);
  }
  const Duration delay = link_backlog_.get_maximum();
  const Duration peer_delay = site_backlog_.get_maximum();
  if (delay <= get_delay_limit(peer_delay, kPauseFactor * get_median_pause(records))) return std::nullopt;
  return Blame{Suspension::CAUSE_LINK, delay,
               fmt::format("writes waited {} ms for the link, against {} ms inside the sites", delay / 1ms,
                           peer_delay / 1ms)};
}

void SiteMonitor::follow_map(const ClusterMap& map, Time now) {
  const Suspension& suspension = map.get_settings().mirroring_suspension();
  const Stage suspended_stage = suspension.is_on_trial() ? Stage::kTrial : Stage::kSuspended;
  const Stage stage = map.get_settings().has_mirroring_suspension() ? suspended_stage : Stage::kMirroring;
  if (std::exchange(stage_, stage) == stage) return;
  harm_timers_ = blame_timers_ = {};
  lasting_blames_ = {};
  recovery_timer_ = {};
  if (stage == Stage::kMirroring) return backoffs_[suspended_site_].record_return(now);
  suspended_site_ = suspension.site();
  if (stage == Stage::kSuspended && suspension.cause() != Suspension::CAUSE_OPERATOR)
    backoffs_[suspended_site_].record_eviction(now);
}

bool SiteMonitor::add_harm_sample(SiteId site, bool is_harmful, Time now) {
  const bool is_relapse =
      stage_ == Stage::kTrial || backoffs_[site].has_returned_within(kSiteTrialPeriod, now);
  return harm_timers_[site].add_sample(is_harmful, now, is_relapse ? kRelapsePeriod : kSuspensionPeriod,
                                       is_relapse ? 1 : kHarmMemoryFactor);
}

void SiteMonitor::suspend_site(const ClusterMap& map, SiteId site, const Blame& blame, ClusterView& view) {
  if (!list_suspension_obstacles(map, view, site).empty()) return;
  TWINSTORE_PROBE("controller.suspend_site");
  Suspension& suspension = view.suspension.emplace();
  suspension.set_site(site);
  suspension.set_cause(blame.cause);
  suspension.set_evidence(blame.evidence);
}

const SiteMonitor::Blame* SiteMonitor::find_lasting_blame(SiteId site, Time now) const {
  const std::optional<std::pair<Time, Blame>>& lasting = lasting_blames_[site];
  return lasting && now - lasting->first <= kSuspensionPeriod ? &lasting->second : nullptr;
}

std::map<SiteId, std::string> SiteMonitor::describe_slow_sites(Time now) const {
  std::map<SiteId, std::string> descriptions;
  for (const SiteId site : {0U, 1U}) {
    // Evicted disks delay nothing, and have their own finding.
    if (const Blame* blame = find_lasting_blame(site, now); blame != nullptr && !blame->are_disks_evicted)
      descriptions[site] = blame->evidence;
  }
  return descriptions;
}

void SiteMonitor::update_suspension(const ClusterMap& map, const ReportTable& reports, Time now,
                                    ClusterView& view) {
  follow_map(map, now);
  are_counters_refused_ = are_counters_refused(list_current_records(map, reports, now));
  std::array<std::optional<Blame>, 2> blames = blame_storage(map, reports, view, now);
  for (const SiteId site : {0U, 1U}) {
    if (!blames[site]) blames[site] = blame_nodes(map, reports, site, now);
  }
  if (std::optional<Blame> link = blame_link(map, reports, now); link && !blames[0] && !blames[1])
    blames[stage_ == Stage::kMirroring ? 1 - choose_favoured_site(map) : suspended_site_] = std::move(link);

  if (stage_ == Stage::kMirroring) {
    if (are_counters_harmed(list_current_records(map, reports, now))) harm_time_ = now;
    for (const SiteId site : {0U, 1U}) {
      const std::optional<Blame>& blame = blames[site];
      // Disks that harmed counters until they were evicted would return one by one, and do so again.
      const bool is_harmful =
          blame && harm_time_ >= now - (blame->are_disks_evicted ? kSiteTrialPeriod : 0ns);
      if (add_harm_sample(site, is_harmful, now)) suspend_site(map, site, *blame, view);
      if (blame_timers_[site].add_sample(blame.has_value(), now, kSuspensionPeriod))
        lasting_blames_[site] = {now, *blame};
      // A queue that delays the heartbeats ends as a cut. The idle link would then let the site back in at
      // once.
      const Blame* lasting = find_lasting_blame(site, now);
      if (lasting != nullptr && lasting->cause == Suspension::CAUSE_LINK && is_unreachable(map, view, site))
        suspend_site(map, site, *lasting, view);
    }
    return;
  }

  const SiteId site = suspended_site_;
  const Suspension& current = map.get_settings().mirroring_suspension();
  view.suspension = current;
  if (stage_ == Stage::kSuspended && current.cause() == Suspension::CAUSE_OPERATOR) return;
  // Slow service is better than none.
  if (!can_write_alone(map, view, 1 - site)) return view.suspension.reset();
  const std::optional<Blame>& blame = blames[site];
  const bool keeps_up = !blame && has_working_storage(map, view, site);
  if (stage_ == Stage::kSuspended) {
    view.suspension->set_is_on_trial(recovery_timer_.add_sample(keeps_up, now, backoffs_[site].get_delay()));
  } else if (recovery_timer_.add_sample(keeps_up, now, kSiteTrialPeriod) && !is_catching_up(map, site)) {
    TWINSTORE_PROBE("controller.pass_site_trial");
    view.suspension.reset();
  } else {
    // Catching up may delay the site a little. Only a delay that would make commits late ends the trial.
    view.is_trial_paused = !keeps_up;
    if (add_harm_sample(site, blame && blame->delay > kLateCommitLatency, now))
      suspend_site(map, site, *blame, view);
  }
}

}  // namespace twinstore
