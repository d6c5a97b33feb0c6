#pragma once

#include <deque>
#include <map>
#include <optional>

#include "admission/admission_controller.h"
#include "node/volume_host.h"

namespace twinstore {

// Measures what clients get from this node: the volumes that it fails to serve, the recent replies to
// counters, and the latency before an incident.
class ServiceMonitor {
 public:
  using Histogram = decltype(LatencyCounts::counts);

  ServiceMonitor(const NodeContext& context, VolumeHost& volumes, const AdmissionController& admission)
      : context_(context), volumes_(volumes), admission_(admission) {}

  // Call at least once per heartbeat interval.
  void fill_report(wire::NodeReport& report);
  // See wire::NodeLoad.
  [[nodiscard]] const std::vector<VolumeId>& get_stalled_volumes() const { return stalled_volumes_; }
  // See v1::PriorityStatistics::baseline_latency_counts.
  [[nodiscard]] const std::optional<Histogram>& get_baseline(WorkClass priority) const {
    return baselines_.at(static_cast<size_t>(priority)).latest;
  }

 private:
  struct ReplySample {
    Time time{};
    uint64_t succeeded_count = 0;
    uint64_t refused_count = 0;
    uint64_t failed_count = 0;
    uint64_t short_timeout_failed_count = 0;
    uint64_t long_timeout_commit_count = 0;

    [[nodiscard]] uint64_t count_unserved() const {
      return refused_count + failed_count - short_timeout_failed_count;
    }
  };
  struct Baseline {
    Histogram period_start_counts{};
    std::optional<Histogram> latest;
  };

  void sample_volumes(Time now);
  void sample_replies(Time now);
  void extend_failure_period(uint64_t request_count);
  void finish_baseline_period(Time now);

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
  Time baseline_period_start_{};
  bool is_baseline_period_healthy_ = false;
  std::array<Baseline, 3> baselines_;
};

}  // namespace twinstore
