#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/status.h"

namespace twinstore {

// Records as events the incidents that cause no decision, and so would leave no trace in the map: outages of
// controllers and of the link, and gaps in the counters' service.
class IncidentRecorder {
 public:
  // Call on every tick of the controller.
  void observe_leadership(bool is_active, bool is_peer_active, bool has_map, Time now);

  [[nodiscard]] bool is_sample_due(Time now) const { return now >= next_sample_time_; }
  // Appends the start or the end of each lasting finding of `status` that `map` does not record yet.
  void add_events(const ClusterMap& map, const v1::GetStatusResponse& status, Time now,
                  wire::MapUpdate& update);

 private:
  Time next_sample_time_ = Time::min();
  std::optional<Time> first_tick_time_;
  // When this process last knew of an active controller.
  std::optional<Time> leader_time_;
  // Not yet in the map. `outage_revision_` is the revision that was last planned with it.
  std::string outage_message_;
  Revision outage_revision_ = 0;
  // By code, since when the status has differed from the map's latest event.
  std::map<std::string_view, Time> change_times_;
};

}  // namespace twinstore
