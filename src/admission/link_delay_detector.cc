#include "admission/link_delay_detector.h"

#include <algorithm>
#include <utility>

namespace twinstore {

void LinkDelayDetector::handle_heartbeat(NodeId sender, std::optional<Duration> round_trip_time) {
  if (!map_.are_in_different_sites(node_, sender)) return;
  heartbeat_time_ = runtime_.now();
  if (round_trip_time)
    round_trip_time_ = std::min(*round_trip_time, round_trip_time_.value_or(Duration::max()));
}

bool LinkDelayDetector::detect_delay() {
  bool has_received_data = false;
  for (const auto& [id, info] : map_.get_nodes()) {
    if (!map_.are_in_different_sites(node_, id)) continue;
    const uint64_t bytes = transport_.get_received_data_bytes(id);
    has_received_data |= std::exchange(received_bytes_[id], bytes) < bytes;
  }
  if (const auto round_trip_time = std::exchange(round_trip_time_, std::nullopt))
    return *round_trip_time > timing_.suspicion_timeout / 2;
  // The data then arrived at least one interval after the latest heartbeat.
  return has_received_data && heartbeat_time_ < runtime_.now() - 2 * timing_.heartbeat_interval;
}

}  // namespace twinstore
