#pragma once

#include <map>

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"
#include "controller/disk_monitor.h"
#include "controller/overload_detector.h"
#include "controller/reachability.h"
#include "controller/report_table.h"
#include "controller/site_monitor.h"
#include "controller/slow_node_detector.h"

namespace twinstore {

// How long the copies on an unreachable disk are expected back before they are rebuilt (C13).
inline constexpr Duration kRebuildDelay = 10min;

// Turns the nodes' reports into a verdict on every disk. Standby controllers run it too, so that its
// timers are current at a takeover.
class FailureDetector {
 public:
  FailureDetector(PeerId controller, const Timing& timing)
      : controller_(controller), timing_(timing), monitor_(timing), overload_(timing) {}

  // Call at least once per heartbeat interval.
  ClusterView assess_cluster(const ClusterMap& map, const ReportTable& reports, Time now) {
    return assess_cluster(map, reports, now, false);
  }
  // When the site that has been silent for longer will count as failed, if this controller can tell.
  [[nodiscard]] std::optional<Time> find_site_failure_time(const ClusterMap& map,
                                                           const ReportTable& reports) const;
  // The view at that time, if the site stays silent and nothing else changes.
  [[nodiscard]] ClusterView predict_site_failure(const ClusterMap& map, const ReportTable& reports,
                                                 Time now) const {
    return FailureDetector(*this).assess_cluster(map, reports, now, true);
  }
  [[nodiscard]] const SiteMonitor& get_site_monitor() const { return sites_; }

 private:
  // What this controller has observed of a disk.
  struct DiskHistory {
    bool is_up = false;
    Time change_time{};
    // It must keep up with the volumes' writes before it is on the commit path again.
    bool needs_trial = false;
    Backoff backoff{kFirstFlapBackoff};
    ConditionTimer backoff_timer{};
    ConditionTimer trial_timer{};
    // The last counter reported in the registered incarnation; more recent than the map's checkpoint.
    uint64_t write_counter = 0;
    Incarnation counter_incarnation = 0;
  };

  ClusterView assess_cluster(const ClusterMap& map, const ReportTable& reports, Time now,
                             bool presumes_site_failure);
  void assess_disk(const wire::DiskInfo& disk, const Reachability& reachability, DiskView& view) const;
  void detect_reset(const ClusterMap& map, const wire::DiskInfo& disk, Revision next_revision,
                    DiskView& view);
  // Keeps an evicted disk out for its backoff, and then off the commit path for its trial.
  void delay_return(const wire::DiskInfo& disk, Time now, DiskView& view);
  void apply_suspension(const ClusterMap& map, const wire::DiskInfo& disk, Time now,
                        ClusterView& cluster) const;

  PeerId controller_;
  const Timing& timing_;
  DiskMonitor monitor_;
  OverloadDetector overload_;
  SlowNodeDetector slow_nodes_;
  SiteMonitor sites_;
  std::map<DiskId, DiskHistory> histories_;
  // Of the first assessment.
  std::optional<Time> start_time_;
};

}  // namespace twinstore
