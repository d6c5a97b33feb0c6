#include "admission/repair_impact.h"

#include <algorithm>
#include <array>

#include "common/admission_times.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// By SheddableWork. journal/decisions/repair-yielding.md has the measurements.
constexpr std::array<Duration, 3> kToleratedRises = {30ms, 40ms, 50ms};
// One sample may show only a pause of one node.
constexpr Duration kLatencyTimeConstant = 2 * kLoadSampleInterval;
// The baseline rises by at most the first tolerated rise in this time, so the backlog of a failover does not
// count.
constexpr Duration kBaselineRiseTime = 5s;

bool is_last_copy_in_repair(const ClusterMap& map, const wire::VolumeInfo& volume) {
  int source_count = 0;
  bool has_target = false;
  for (const wire::Member& member : volume.config().members()) {
    if (map.get_disk(member.disk()).state() != wire::DISK_STATE_UP) continue;
    source_count += member.is_in_sync() ? 1 : 0;
    has_target |= !member.is_in_sync() && !member.is_log_only();
  }
  return source_count == 1 && has_target;
}

}  // namespace

void RepairImpact::add_sample(const ClusterMap& map, Duration counter_latency, bool is_repairing,
                              Duration elapsed) {
  if (std::exchange(checked_revision_, map.get_revision()) != map.get_revision()) {
    has_last_copy_repair_ = std::ranges::any_of(
        map.get_volumes(), [&](const auto& entry) { return is_last_copy_in_repair(map, entry.second); });
  }
  update_average(latency_, divide_durations(counter_latency, 1s), elapsed, kLatencyTimeConstant);
  if (is_repairing && latency_ > baseline_latency_) return;
  update_average(baseline_latency_,
                 std::min(latency_, baseline_latency_ + divide_durations(kToleratedRises.front(), 1s)),
                 elapsed, kBaselineRiseTime);
}

double RepairImpact::get_pressure(SheddableWork work) const {
  return std::max(latency_ - baseline_latency_, 0.0) /
         divide_durations(kToleratedRises.at(static_cast<size_t>(work)), 1s);
}

}  // namespace twinstore
