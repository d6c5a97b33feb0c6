#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "cluster/status.h"
#include "controller/report_table.h"

namespace twinstore {

// Records as events the incidents that cause no decision, and so would leave no trace in the map: outages of
// controllers and of the link, and gaps in the counters' service.
class IncidentRecorder {
 public:
  // Call on every tick of the controller.
  void observe_leadership(bool is_active, bool is_peer_active, const ClusterMap& map, Time now);

  [[nodiscard]] bool is_sample_due(Time now) const { return now >= next_sample_time_; }
  // Appends the start or the end of each lasting finding of `status` that `map` does not record yet.
  void add_events(const ClusterMap& map, const v1::GetStatusResponse& status, const ReportTable& reports,
                  Time now, uint64_t wall_micros, wire::MapUpdate& update);
  // Call with every update before its commit. It stores when disks were up, and bounds the start of each loss
  // of a site: a loss is decided only once a quorum exists, which may be hours later.
  void add_time_evidence(const ClusterMap& map, uint64_t wall_micros, wire::MapUpdate& update) const;

 private:
  // A period in which this process knew of no active controller.
  struct Outage {
    // Empty if it began before this process.
    std::optional<Time> start_time;
    Time end_time{};
    // The latest wall time that the map had recorded before it.
    uint64_t last_activity_micros = 0;
    // The revision that was last planned with its event, or 0.
    Revision revision = 0;
  };

  void drop_recorded_outage(const ClusterMap& map);
  void add_outage_events(const ClusterMap& map, const ReportTable& reports, Time now, uint64_t wall_micros,
                         wire::MapUpdate& update);

  Time next_sample_time_ = Time::min();
  // When this process last knew of an active controller.
  std::optional<Time> leader_time_;
  // Not yet in the map.
  std::optional<Outage> outage_;
  // By site, the wall time of the latest sample in which it was up.
  std::array<uint64_t, 2> site_up_micros_{};
  // By code, since when the status has differed from the map's latest event.
  std::map<std::string_view, Time> change_times_;
};

}  // namespace twinstore
