#include "node/service_monitor.h"

#include "cluster/counter_service.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr Duration kSampleInterval = 250ms;
// Requests wait out a shorter gap, such as a change of owner.
constexpr Duration kMinStopDuration = 1s;
// A failure after a longer pause starts a new wire::ServiceReport::FailurePeriod.
constexpr Duration kMaxFailurePause = 60s;

}  // namespace

void ServiceMonitor::fill_report(wire::NodeReport& report) {
  const Time now = context_.runtime.now();
  if (now >= next_sample_time_ || !has_sampled_map_) {
    next_sample_time_ = now + kSampleInterval;
    sample_volumes(now);
    sample_replies(now);
    sample_other_site();
    sample_latencies(now);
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
  if (service.short_timeout_failed_count() > 0)
    service.set_short_timeout_office(
        quote_text(admission_.get_counts(WorkClass::kCounter).short_timeout_office));
  if (latest_failures_.request_count() > 0) *service.mutable_latest_failures() = latest_failures_;
  service.set_site_silence_start_micros(site_silence_start_micros_);
  service.set_site_silence_end_micros(site_silence_end_micros_);
}

void ServiceMonitor::sample_volumes(Time now) {
  // The volumes of this process's first map have been unserved since the former process ended.
  const Time start_time = has_sampled_map_ ? now : now - kMinStopDuration;
  has_sampled_map_ = context_.map.get_revision() > 0;
  std::map<VolumeId, Time> unserved_times;
  stalled_volumes_.clear();
  for (const VolumeId id : volumes_.get_owned_volumes()) {
    const wire::VolumeInfo& volume = context_.map.get_volume(id);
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
  replies_.push_back({now, counts.succeeded_count, counts.refused_count,
                      counts.failed_count - counts.short_timeout_failed_count,
                      counts.short_timeout_failed_count});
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

void ServiceMonitor::sample_other_site() {
  const std::vector<NodeId> uncontacted_nodes = context_.leases.get_uncontacted_nodes();
  std::optional<Duration> silence;
  for (const auto& [id, node] : context_.map.get_nodes()) {
    if (!context_.map.are_in_different_sites(id, context_.node) ||
        std::ranges::count(uncontacted_nodes, id) > 0)
      continue;
    silence = std::min(silence.value_or(Duration::max()), context_.leases.get_unreachable_duration(id));
  }
  if (!silence) return;
  has_reached_other_site_ |= silence == 0ns;
  const bool was_silent = std::exchange(is_other_site_silent_, has_reached_other_site_ && silence > 0ns);
  if (!is_other_site_silent_) return;
  site_silence_end_micros_ = context_.runtime.get_wall_micros();
  if (!was_silent) site_silence_start_micros_ = site_silence_end_micros_ - *silence / 1us;
}

void ServiceMonitor::sample_latencies(Time now) {
  for (const WorkClass priority : {WorkClass::kCounter, WorkClass::kBatch, WorkClass::kReport}) {
    const AdmissionController::ClassCounts& counts = admission_.get_counts(priority);
    baselines_.at(static_cast<size_t>(priority)).add_sample(counts.latencies, counts.succeeded_count, now);
  }
}

}  // namespace twinstore
