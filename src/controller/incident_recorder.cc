#include "controller/incident_recorder.h"

#include <algorithm>
#include <ranges>

#include "controller/revision_planner.h"

namespace twinstore {
namespace {

constexpr Duration kSampleInterval = 1s;
// An election, and a finding that a failover causes, are shorter.
constexpr Duration kMinIncidentDuration = 2s;
// An intermittent fault is one incident, so that it does not displace the map's other events.
constexpr Duration kMinRecoveryDuration = 10s;
constexpr std::string_view kOutageCode = "CONTROLLER_QUORUM_RESTORED";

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
    IncidentKind{"COUNTERS_NOT_SERVED", "COUNTERS_SERVED",
                 "No volume has been stopped or has refused writes"},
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

}  // namespace

void IncidentRecorder::observe_leadership(bool is_active, bool is_peer_active, bool has_map, Time now) {
  if (!first_tick_time_) first_tick_time_ = now;
  if (!is_active) {
    change_times_.clear();
    if (is_peer_active) outage_message_.clear();
  } else if (!leader_time_ && has_map) {
    outage_message_ = fmt::format(
        "The controllers have a quorum again. The active one restarted {} s ago, and knows of none since "
        "then",
        (now - *first_tick_time_) / 1s);
  } else if (leader_time_ && now - *leader_time_ >= kMinIncidentDuration) {
    outage_message_ = fmt::format("The controllers have a quorum again. The active one knew of none for {} s",
                                  (now - *leader_time_) / 1s);
  }
  if (is_active || is_peer_active) leader_time_ = now;
}

void IncidentRecorder::add_events(const ClusterMap& map, const v1::GetStatusResponse& status, Time now,
                                  wire::MapUpdate& update) {
  next_sample_time_ = now + kSampleInterval;
  const auto is_planned_outage = [&](const wire::Event& event) {
    return event.revision() == outage_revision_ && event.code() == kOutageCode;
  };
  if (std::ranges::any_of(map.get_events(), is_planned_outage)) outage_message_.clear();
  outage_revision_ = outage_message_.empty() ? 0 : map.get_revision() + 1;
  if (!outage_message_.empty()) add_event(update, kOutageCode, outage_message_);

  for (const IncidentKind& kind : kIncidentKinds) {
    const auto finding = std::ranges::find(status.findings(), kind.code, &v1::HealthFinding::code);
    const bool is_present = finding != status.findings().end();
    const wire::Event* start = find_open_incident(map, kind);
    const bool is_recorded =
        is_present ? start != nullptr && (!kind.is_message_stable || start->message() == finding->message())
                   : start == nullptr;
    if (is_recorded) {
      change_times_.erase(kind.code);
      continue;
    }
    const Duration duration = now - change_times_.try_emplace(kind.code, now).first->second;
    if (duration < (is_present ? kMinIncidentDuration : kMinRecoveryDuration)) continue;
    add_event(update, is_present ? kind.code : kind.end_code,
              is_present ? finding->message() : fmt::format("{} for {} s", kind.end_message, duration / 1s));
    change_times_.erase(kind.code);
  }
}

}  // namespace twinstore
