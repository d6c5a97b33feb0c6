#include "node/readiness.h"

#include <fmt/format.h>

#include <algorithm>

#include "admission/stopped_volumes.h"

namespace twinstore {
namespace {

// Requests wait out a shorter gap, in which a failover removes a dead member.
constexpr Duration kMaxUnreachableDuration = 1s;
// Anyone may ask, and the answer visits every volume.
constexpr Duration kAnswerLifetime = 100ms;

}  // namespace

std::optional<std::string> Readiness::find_obstacle() {
  if (runtime_.now() < expiry_time_) return obstacle_;
  expiry_time_ = runtime_.now() + kAnswerLifetime;

  const auto is_reached = [&](const wire::Member& member) {
    const NodeId node = map_.get_disk(member.disk()).node();
    return leases_.has_contacted(node) && leases_.get_unreachable_duration(node) <=
                                              leases_.get_timing().cover_heartbeats(kMaxUnreachableDuration);
  };
  size_t served_count = 0;
  size_t reached_count = 0;
  for (const auto& [id, volume] : map_.get_volumes()) {
    if (is_volume_stopped(map_, volume)) continue;
    ++served_count;
    if (std::ranges::all_of(volume.config().members(), is_reached)) ++reached_count;
  }
  obstacle_.reset();
  if (2 * reached_count <= served_count)
    obstacle_ = fmt::format("can serve {} of {} volumes", reached_count, map_.get_volumes().size());
  return obstacle_;
}

}  // namespace twinstore
