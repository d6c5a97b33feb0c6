#pragma once

#include <deque>
#include <map>

#include "admission/admission_controller.h"
#include "node/latency_baseline.h"
#include "node/volume_host.h"

namespace twinstore {

// Measures what clients get from this node: the volumes that it fails to serve, the recent replies to
// counters, and its lowest latency. It also notes when the other site was silent, because the controllers may
// be down then.
class ServiceMonitor {
 public:
  ServiceMonitor(const NodeContext& context, VolumeHost& volumes, const AdmissionController& admission)
      : context_(context), volumes_(volumes), admission_(admission) {}

  // Call at least once per heartbeat interval.
  void fill_report(wire::NodeReport& report);
  // See wire::NodeLoad.
  [[nodiscard]] const std::vector<VolumeId>& get_stalled_volumes() const { return stalled_volumes_; }
  // See v1::PriorityStatistics::baseline_latency_counts.
  [[nodiscard]] const LatencyCounts* find_baseline(WorkClass priority) const {
    return baselines_.at(static_cast<size_t>(priority)).find_best_period();
  }

 private:
  struct ReplySample {
    Time time{};
    uint64_t succeeded_count = 0;
    uint64_t refused_count = 0;
    // Without `short_timeout_failed_count`.
    uint64_t failed_count = 0;
    uint64_t short_timeout_failed_count = 0;

    [[nodiscard]] uint64_t count_unserved() const { return refused_count + failed_count; }
  };

  void sample_volumes(Time now);
  void sample_replies(Time now);
  void extend_failure_period(uint64_t request_count);
  void sample_other_site();
  void sample_latencies(Time now);

  const NodeContext& context_;
  VolumeHost& volumes_;
  const AdmissionController& admission_;
  Time next_sample_time_ = Time::min();
  bool has_sampled_map_ = false;
  // Since when each owned volume has been unserved in every sample.
  std::map<VolumeId, Time> unserved_times_;
  std::vector<VolumeId> stalled_volumes_;
  // Totals, oldest first.
  std::deque<ReplySample> replies_;
  wire::ServiceReport::FailurePeriod latest_failures_;
  bool has_reached_other_site_ = false;
  bool is_other_site_silent_ = false;
  uint64_t site_silence_start_micros_ = 0;
  uint64_t site_silence_end_micros_ = 0;
  std::array<LatencyBaseline, 3> baselines_;
};

}  // namespace twinstore
