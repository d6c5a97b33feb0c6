#include "node/service_monitor.h"

#include "cluster/counter_service.h"

namespace twinstore {
namespace {

constexpr Duration kSampleInterval = 250ms;
// Requests wait out a shorter gap, such as a change of owner.
constexpr Duration kMinStopDuration = 1s;
constexpr Duration kBaselinePeriod = 10s;
// A failure after a longer pause starts a new wire::ServiceReport::FailurePeriod.
constexpr Duration kMaxFailurePause = 60s;

}  // namespace

void ServiceMonitor::fill_report(wire::NodeReport& report) {
  const Time now = context_.runtime.now();
  if (now >= next_sample_time_ || !has_sampled_map_) {
    next_sample_time_ = now + kSampleInterval;
    sample_volumes(now);
    sample_replies(now);
    if (now - baseline_period_start_ >= kBaselinePeriod) finish_baseline_period(now);
  }
  wire::ServiceReport& service = *report.mutable_service();
  for (const auto& [volume, time] : unserved_times_) {
    if (now - time >= kMinStopDuration) service.add_stopped_volumes(volume);
  }
  service.set_succeeded_count(replies_.back().succeeded_count - replies_.front().succeeded_count);
  service.set_refused_count(replies_.back().refused_count - replies_.front().refused_count);
  service.set_failed_count(replies_.back().failed_count - replies_.front().failed_count);
  service.set_short_timeout_failed_count(replies_.back().short_timeout_failed_count -
                                         replies_.front().short_timeout_failed_count);
  service.set_long_timeout_commit_count(replies_.back().long_timeout_commit_count -
                                        replies_.front().long_timeout_commit_count);
  if (latest_failures_.request_count() > 0) *service.mutable_latest_failures() = latest_failures_;
  if (service.refused_count() + service.failed_count() > 0) is_baseline_period_healthy_ = false;
}

void ServiceMonitor::sample_volumes(Time now) {
  // The volumes of this process's first map have been unserved since the former process ended.
  const Time start_time = has_sampled_map_ ? now : now - kMinStopDuration;
  has_sampled_map_ = context_.map.get_revision() > 0;
  std::map<VolumeId, Time> unserved_times;
  stalled_volumes_.clear();
  for (const auto& [id, volume] : context_.map.get_all_volumes()) {
    if (volume.degraded_since_seconds() != 0) is_baseline_period_healthy_ = false;
    if (context_.map.find_owner_node(id) != context_.node) continue;
    const HostedVolume* owner = volumes_.find_owner(id);
    if (owner != nullptr && owner->is_stalled()) stalled_volumes_.push_back(id);
    if (owner != nullptr && owner->is_serving() && context_.leases.has_leases(volume.config())) continue;
    unserved_times[id] = unserved_times_.try_emplace(id, start_time).first->second;
  }
  unserved_times_ = std::move(unserved_times);
}

void ServiceMonitor::sample_replies(Time now) {
  const AdmissionController::ClassCounts& counts = admission_.get_counts(WorkClass::kCounter);
  const uint64_t previous_count = replies_.empty() ? 0 : replies_.back().count_unserved();
  replies_.push_back({now, counts.succeeded_count, counts.refused_count, counts.failed_count,
                      counts.short_timeout_failed_count, counts.long_timeout_commit_count});
  extend_failure_period(replies_.back().count_unserved() - previous_count);
  while (replies_.size() > 2 && now - replies_[1].time >= kCounterWindow) replies_.pop_front();
}

void ServiceMonitor::extend_failure_period(uint64_t request_count) {
  if (request_count == 0) return;
  const uint64_t wall_micros = context_.runtime.get_wall_micros();
  if (wall_micros < latest_failures_.end_micros() || latest_failures_.request_count() == 0 ||
      std::cmp_greater(wall_micros - latest_failures_.end_micros(), kMaxFailurePause / 1us)) {
    latest_failures_.set_start_micros(wall_micros);
    latest_failures_.set_request_count(0);
  }
  latest_failures_.set_end_micros(wall_micros);
  latest_failures_.set_request_count(latest_failures_.request_count() + request_count);
}

void ServiceMonitor::finish_baseline_period(Time now) {
  for (const WorkClass priority : {WorkClass::kCounter, WorkClass::kBatch, WorkClass::kReport}) {
    Baseline& baseline = baselines_.at(static_cast<size_t>(priority));
    const Histogram& totals = admission_.get_counts(priority).latencies.counts;
    if (is_baseline_period_healthy_ && totals != baseline.period_start_counts) {
      std::ranges::transform(totals, baseline.period_start_counts, baseline.latest.emplace().begin(),
                             std::minus());
    }
    baseline.period_start_counts = totals;
  }
  baseline_period_start_ = now;
  is_baseline_period_healthy_ = true;
}

}  // namespace twinstore
