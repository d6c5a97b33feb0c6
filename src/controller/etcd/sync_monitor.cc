#include "controller/etcd/sync_monitor.h"

#include <spdlog/spdlog.h>

#include "controller/etcd/etcd_command.h"

namespace twinstore {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kProbeInterval = 5s;

}  // namespace

void SyncMonitor::sample_syncs(uint64_t applied_index) {
  if (is_busy_ || runtime_.now() < next_sample_at_) return;
  // etcd takes 5 ms of CPU to format its metrics, and without a new entry they have no new sync.
  if (std::exchange(sampled_index_, applied_index) == applied_index && slow_sample_count_ == 0) return;
  is_busy_ = true;
  next_sample_at_ = runtime_.now() + kSampleInterval;
  client_.get_sync_totals(lifetime_.bind([this](const Result<EtcdSyncTotals>& totals) {
    is_busy_ = false;
    if (totals) handle_totals(*totals);
  }));
}

void SyncMonitor::handle_totals(const EtcdSyncTotals& totals) {
  const EtcdSyncTotals previous = std::exchange(totals_, totals);
  // The totals fall when etcd restarts.
  if (totals.count > previous.count && totals.seconds >= previous.seconds) {
    const std::chrono::duration<double> mean((totals.seconds - previous.seconds) /
                                             (totals.count - previous.count));
    const bool was_slow = is_slow();
    slow_sample_count_ =
        mean >= kEtcdElectionTimeout ? std::min(slow_sample_count_ + 1, kRequiredSampleCount) : 0;
    if (is_slow() != was_slow)
      spdlog::warn("the etcd member's disk is {}: a sync takes {:.3f} s",
                   was_slow ? "no longer slow" : "too slow for an election", mean.count());
  }
  // An idle cluster has no sync that would confirm or end the suspicion.
  if (slow_sample_count_ == 0 || runtime_.now() < next_probe_at_) return;
  next_probe_at_ = runtime_.now() + kProbeInterval;
  client_.commit_barrier(kProbeInterval, [](const Result<>&) {});
}

}  // namespace twinstore
