#include "node/delay_meter.h"

#include <algorithm>

#include "admission/backlog_monitor.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// A peer acknowledges a few messages late if it has no reply to send.
constexpr size_t kMinBacklogBytes = size_t{8} << 10;
// A longer backlog is reported as this many samples long.
constexpr size_t kMaxSampleCount = 200;

}  // namespace

Completion<v1::CommitResponse> DelayMeter::track_commit(Completion<v1::CommitResponse> done) {
  const uint64_t id = next_commit_id_++;
  commit_start_times_.emplace_hint(commit_start_times_.end(), id, context_.runtime.now());
  return [this, id, done = std::move(done)](Result<v1::CommitResponse> result) {
    timely_counts_.advance_to(context_.runtime.now()) += commit_start_times_.erase(id);
    done(std::move(result));
  };
}

Duration DelayMeter::measure_backlog(NodeId peer, Time now) {
  std::deque<SendSample>& samples = send_samples_[peer];
  const uint64_t accepted_bytes = context_.transport.get_accepted_bytes(peer, Lane::kData);
  const size_t backlog_bytes = context_.transport.get_unacknowledged_bytes(peer, Lane::kData);
  samples.push_back({now, accepted_bytes});
  while (!samples.empty() && (samples.size() > kMaxSampleCount ||
                              samples.front().accepted_bytes + backlog_bytes <= accepted_bytes)) {
    samples.pop_front();
  }
  return samples.empty() || backlog_bytes < kMinBacklogBytes ? 0ns : now - samples.front().time;
}

void DelayMeter::fill_report(wire::NodeReport& report) {
  const Time now = context_.runtime.now();
  timely_counts_.advance_to(now);
  uint32_t& late_count = late_counts_.advance_to(now);
  for (; !commit_start_times_.empty() && now - commit_start_times_.begin()->second > kLateCommitLatency;
       ++late_count) {
    commit_start_times_.erase(commit_start_times_.begin());
  }
  wire::DelayReport& delays = *report.mutable_delays();
  delays.set_timely_commit_count(timely_counts_.get_sum());
  delays.set_late_commit_count(late_counts_.get_sum());
  delays.set_is_refusing_counters(load_.get_own_load().is_refusing_counters());
  const LoopLoad loop = context_.runtime.get_load();
  update_average(cpu_wait_seconds_,
                 loop.busy_fraction > kBusyLoopFraction ? 0 : divide_durations(loop.queueing_delay, 1s),
                 now - std::exchange(report_time_, now), kFastTimeConstant);
  delays.set_cpu_wait_us(static_cast<uint32_t>(cpu_wait_seconds_ * 1e6));

  Duration site_backlog{};
  Duration link_backlog{};
  for (const auto& [id, node] : context_.map.get_nodes()) {
    if (id == context_.node) continue;
    const Duration backlog = measure_backlog(id, now);
    // A cut is no backlog.
    if (backlog == 0ns || std::ranges::binary_search(report.silent_nodes(), id)) continue;
    // Distance is no backlog either. A round trip that leases cannot survive is a queue in the network.
    const Duration round_trip =
        std::min(context_.leases.get_round_trip_time(id), timing_.get_max_round_trip());
    Duration& longest = context_.map.are_in_different_sites(context_.node, id) ? link_backlog : site_backlog;
    longest = std::max(longest, backlog - round_trip);
  }
  delays.set_site_backlog_us(std::min<int64_t>(site_backlog / 1us, UINT32_MAX));
  delays.set_link_backlog_us(std::min<int64_t>(link_backlog / 1us, UINT32_MAX));
}

}  // namespace twinstore
