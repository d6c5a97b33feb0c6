#include "controller/incident_recorder.h"

#include <algorithm>
#include <ranges>

#include "common/utc_time.h"
#include "controller/revision_planner.h"

namespace twinstore {
namespace {

constexpr Duration kSampleInterval = 1s;
// An election, and a finding that a failover causes, are shorter.
constexpr Duration kMinIncidentDuration = 2s;
// An intermittent fault is one incident, so that it does not displace the map's other events.
constexpr Duration kMinRecoveryDuration = 10s;
constexpr std::string_view kOutageCode = "CONTROLLER_QUORUM_RESTORED";
constexpr std::string_view kNotServedCode = "COUNTERS_NOT_SERVED";
constexpr std::string_view kWinnerDownCode = "WINNER_DOWN";

struct IncidentKind {
  std::string_view code;
  std::string_view end_code;
  const char* end_message;
  // A change of the finding's message is a new event.
  bool is_message_stable = false;
};

constexpr std::array kIncidentKinds{
    IncidentKind{"CONTROLLERS_DOWN", "CONTROLLERS_UP", "Every controller has voted", true},
    IncidentKind{"LINK_DOWN", "LINK_DOWN_ENDED", "The link between the sites has not been reported down"},
    IncidentKind{kWinnerDownCode, "WINNER_DOWN_ENDED", "No site has been down before the other caught up"},
    IncidentKind{kNotServedCode, "COUNTERS_SERVED", "No volume has been stopped or has refused writes"},
    IncidentKind{"COUNTERS_REFUSED", "COUNTERS_ACCEPTED",
                 "Counter requests have not been refused or failing"},
};

// Null unless the latest event of `kind` in `map` is a start.
const wire::Event* find_open_incident(const ClusterMap& map, const IncidentKind& kind) {
  for (const wire::Event& event : std::views::reverse(map.get_events())) {
    if (event.code() == kind.code) return &event;
    if (event.code() == kind.end_code) break;
  }
  return nullptr;
}

// The message of the incident `code`, if `status` shows it.
std::optional<std::string> describe_incident(const v1::GetStatusResponse& status, std::string_view code) {
  const auto finding = std::ranges::find(status.findings(), code, &v1::HealthFinding::code);
  if (finding != status.findings().end()) return finding->message();
  if (code == kNotServedCode && !status.volumes().empty() && status.counters().reporting_node_count() == 0)
    return "No node reports, so no counter is served, unless the nodes are only cut off from the controllers";
  if (code != kWinnerDownCode) return std::nullopt;
  const auto winner = std::ranges::find(status.sites(), status.winner_site(), &v1::SiteStatus::name);
  if (winner == status.sites().end() || winner->state() != v1::COMPONENT_STATE_DOWN) return std::nullopt;
  return fmt::format("Site {} is down or cut off, and the other site has not caught up with it",
                     winner->name());
}

// The sum of the nodes' failure periods that ended after `start_micros`.
wire::ServiceReport::FailurePeriod sum_failures(const ReportTable& reports, uint64_t start_micros) {
  wire::ServiceReport::FailurePeriod total;
  total.set_start_micros(UINT64_MAX);
  for (const auto& [node, record] : reports.get_records()) {
    for (const auto& period : std::views::values(record.failure_periods)) {
      if (period.end_micros() <= start_micros) continue;
      total.set_start_micros(std::min(total.start_micros(), period.start_micros()));
      total.set_end_micros(std::max(total.end_micros(), period.end_micros()));
      total.set_request_count(total.request_count() + period.request_count());
    }
  }
  return total;
}

uint64_t find_last_activity_micros(const ClusterMap& map) {
  uint64_t micros = map.get_events().empty() ? 0 : map.get_events().back().wall_micros();
  for (const auto& [id, disk] : map.get_disks()) micros = std::max(micros, disk.last_up_micros());
  return micros;
}

// When the map last saw most disks of `site` up. The first disks to return do not end a site's outage.
uint64_t find_site_up_micros(const ClusterMap& map, SiteId site) {
  std::vector<uint64_t> times;
  for (const auto& [id, disk] : map.get_disks()) {
    if (map.get_disk_site(id) == site) times.push_back(disk.last_up_micros());
  }
  std::ranges::sort(times);
  return times.empty() ? 0 : times[(times.size() - 1) / 2];
}

// Records that `site` was silent after `start_micros`, if most nodes of the other site say so.
void add_site_silence(const ClusterMap& map, const ReportTable& reports, SiteId site, uint64_t start_micros,
                      wire::MapUpdate& update) {
  // The nodes that saw the silence, minus the others.
  int margin = 0;
  // The period on which they agree.
  uint64_t silence_start_micros = 0;
  uint64_t silence_end_micros = UINT64_MAX;
  for (const auto& [id, node] : map.get_nodes()) {
    if (node.site() == site) continue;
    const auto record = reports.get_records().find(id);
    if (record == reports.get_records().end() ||
        record->second.report.service().site_silence_end_micros() <= start_micros) {
      --margin;
      continue;
    }
    ++margin;
    const wire::ServiceReport& service = record->second.report.service();
    silence_start_micros = std::max(silence_start_micros, service.site_silence_start_micros());
    silence_end_micros = std::min(silence_end_micros, service.site_silence_end_micros());
  }
  if (margin <= 0 || silence_end_micros < silence_start_micros + kMinIncidentDuration / 1us) return;
  add_event(
      update, "SITE_UNREACHABLE",
      fmt::format("Site {} was down or cut off from site {} at least {}", get_site_name(map, site),
                  get_site_name(map, 1 - site), format_period(silence_start_micros, silence_end_micros)));
}

}  // namespace

void IncidentRecorder::observe_leadership(bool is_active, bool is_peer_active, const ClusterMap& map,
                                          Time now) {
  drop_recorded_outage(map);
  if (!is_active) {
    change_times_.clear();
    if (is_peer_active) outage_.reset();
  } else if (leader_time_ ? now - *leader_time_ >= kMinIncidentDuration : map.get_revision() > 0) {
    outage_ = Outage{
        .start_time = outage_ ? outage_->start_time : leader_time_,
        .end_time = now,
        .last_activity_micros = outage_ ? outage_->last_activity_micros : find_last_activity_micros(map)};
  }
  if (is_active || is_peer_active) leader_time_ = now;
}

void IncidentRecorder::drop_recorded_outage(const ClusterMap& map) {
  const auto is_planned_outage = [&](const wire::Event& event) {
    return event.revision() == outage_->revision && event.code() == kOutageCode;
  };
  if (outage_ && std::ranges::any_of(map.get_events(), is_planned_outage)) outage_.reset();
}

void IncidentRecorder::add_outage_events(const ClusterMap& map, const ReportTable& reports, Time now,
                                         uint64_t wall_micros, wire::MapUpdate& update) {
  drop_recorded_outage(map);
  if (!outage_) return;
  outage_->revision = map.get_revision() + 1;
  const auto get_wall_micros = [&](Time time) { return wall_micros - (now - time) / 1us; };
  // A lower bound if the start is unknown.
  uint64_t start_micros = outage_->last_activity_micros;
  if (const std::optional<Time> start_time = outage_->start_time) {
    start_micros = get_wall_micros(*start_time);
    add_event(update, kOutageCode,
              fmt::format("The controllers had no quorum {}, and have one again",
                          format_period(start_micros, get_wall_micros(outage_->end_time))));
  } else {
    add_event(
        update, kOutageCode,
        fmt::format("The controllers lost their quorum, and have one again. The active one has restarted, "
                    "so the outage's start is unknown. Nothing is recorded {}",
                    format_period(start_micros, get_wall_micros(outage_->end_time))));
  }
  for (const SiteId site : {0, 1}) add_site_silence(map, reports, site, start_micros, update);
  if (const auto failures = sum_failures(reports, start_micros); failures.request_count() > 0) {
    add_event(update, "COUNTERS_FAILED",
              fmt::format("At least {} counter requests were refused or failed {}", failures.request_count(),
                          format_period(failures.start_micros(), failures.end_micros())));
  }
}

void IncidentRecorder::add_events(const ClusterMap& map, const v1::GetStatusResponse& status,
                                  const ReportTable& reports, Time now, uint64_t wall_micros,
                                  wire::MapUpdate& update) {
  next_sample_time_ = now + kSampleInterval;
  for (int site = 0; site < status.sites_size(); ++site) {
    if (status.sites(site).state() == v1::COMPONENT_STATE_UP) site_up_micros_.at(site) = wall_micros;
  }
  add_outage_events(map, reports, now, wall_micros, update);
  for (const IncidentKind& kind : kIncidentKinds) {
    const std::optional<std::string> message = describe_incident(status, kind.code);
    const bool is_present = message.has_value();
    const wire::Event* start = find_open_incident(map, kind);
    const bool is_recorded =
        is_present ? start != nullptr && (!kind.is_message_stable || start->message() == message)
                   : start == nullptr;
    if (is_recorded) {
      change_times_.erase(kind.code);
      continue;
    }
    const Duration duration = now - change_times_.try_emplace(kind.code, now).first->second;
    if (duration < (is_present ? kMinIncidentDuration : kMinRecoveryDuration)) continue;
    add_event(update, is_present ? kind.code : kind.end_code,
              message ? *message : fmt::format("{} for {} s", kind.end_message, duration / 1s));
    change_times_.erase(kind.code);
  }
}

void IncidentRecorder::add_time_evidence(const ClusterMap& map, uint64_t wall_micros,
                                         wire::MapUpdate& update) const {
  for (wire::DiskInfo& disk : *update.mutable_disks()) {
    if (disk.state() == wire::DISK_STATE_UP) disk.set_last_up_micros(wall_micros);
  }
  const SiteId winner = (update.has_settings() ? update.settings() : map.get_settings()).winner_site();
  for (wire::Event& event : *update.mutable_events()) {
    // An event from a map outline has its revision, and keeps its times.
    if (event.revision() != 0 || (event.code() != "WINNER_SET" && event.code() != kWinnerDownCode)) continue;
    const SiteId site = event.code() == kWinnerDownCode ? winner : 1 - winner;
    event.set_earliest_start_micros(std::max(site_up_micros_.at(site), find_site_up_micros(map, site)));
    const auto is_later_outage = [&](const wire::Event& other) {
      return other.code() == kOutageCode &&
             (other.revision() == 0 || other.wall_micros() > event.earliest_start_micros());
    };
    if (event.code() == "WINNER_SET" && !map.get_settings().has_mirroring_suspension() &&
        !update.settings().has_mirroring_suspension() &&
        (std::ranges::any_of(map.get_events(), is_later_outage) ||
         std::ranges::any_of(update.events(), is_later_outage))) {
      *event.mutable_message() +=
          ". The controllers had no quorum before, so its volumes served no counter from its loss until now";
    }
  }
}

}  // namespace twinstore
