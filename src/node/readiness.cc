#include "node/readiness.h"

#include <fmt/format.h>

#include <algorithm>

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
  const std::set<VolumeId>& stopped_volumes = stopped_volumes_.list_volumes(map_);
  const size_t reached_count = std::ranges::count_if(map_.get_volumes(), [&](const auto& entry) {
    return !stopped_volumes.contains(entry.first) &&
           std::ranges::all_of(entry.second.config().members(), is_reached);
  });
  obstacle_.reset();
  if (2 * reached_count <= map_.get_volumes().size() - stopped_volumes.size())
    obstacle_ = fmt::format("can serve {} of {} volumes", reached_count, map_.get_volumes().size());
  return obstacle_;
}

}  // namespace twinstore
