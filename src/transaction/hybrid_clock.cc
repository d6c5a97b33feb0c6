#include "transaction/hybrid_clock.h"

#include <vector>

namespace twinstore {
namespace {

// Assumed for a heartbeat without a round trip time.
constexpr Duration kMaxHeartbeatDelay = 250ms;
// The clock of a peer that has been silent for this long, while others were not, no longer counts.
constexpr Duration kPeerClockLifetime = 60s;

}  // namespace

Timestamp HybridClock::generate_timestamp() {
  const Timestamp slow_micros = slow_offset_micros_ ? get_slow_micros() + *slow_offset_micros_ : 0;
  observe(std::max({latest_ + 1, get_agreed_micros(), slow_micros}));
  return latest_;
}

void HybridClock::observe(Timestamp timestamp) {
  latest_ = std::max(latest_, timestamp);
  slow_offset_micros_ =
      std::max(slow_offset_micros_.value_or(INT64_MIN), static_cast<int64_t>(timestamp) - get_slow_micros());
}

void HybridClock::add_peer_clock(NodeId peer, uint64_t wall_micros, Timestamp timestamp,
                                 std::optional<Duration> round_trip_time) {
  const Time now = runtime_.now();
  const auto compute_offset = [&](uint64_t micros) { return static_cast<int64_t>(micros) - now / 1us; };
  const int64_t own_offset = compute_offset(runtime_.get_wall_micros());
  // The heartbeat's delay is unknown, so the estimate moves only as far as the heartbeat proves it wrong.
  PeerClock& peer_clock = peer_clocks_.try_emplace(peer, PeerClock{now, own_offset}).first->second;
  const int64_t min_offset = compute_offset(wall_micros);
  peer_clock = {now, std::clamp(peer_clock.offset_micros, min_offset,
                                min_offset + round_trip_time.value_or(kMaxHeartbeatDelay) / 1us)};
  std::erase_if(peer_clocks_,
                [&](const auto& entry) { return now - entry.second.arrival_time > kPeerClockLifetime; });
  std::vector<int64_t> offsets;
  offsets.reserve(peer_clocks_.size() + 1);
  offsets.push_back(own_offset);
  for (const auto& [id, clock] : peer_clocks_) offsets.push_back(clock.offset_micros);
  std::ranges::sort(offsets);
  const size_t unknown_count =
      std::ranges::count_if(expected_peers_, [&](NodeId id) { return !peer_clocks_.contains(id); });
  const size_t upper_index = (offsets.size() + unknown_count) / 2;
  const bool has_majority = upper_index < offsets.size();
  const int64_t min_median = has_majority ? offsets[offsets.size() - 1 - upper_index] : INT64_MIN;
  const int64_t max_median = has_majority ? offsets[upper_index] : INT64_MAX;
  // When half of the clocks differ, as those of one site may, the latest time that a node already uses
  // decides. Without one the earlier clock does, because a timestamp that is too low can still rise.
  median_offset_micros_ = std::clamp(
      std::max(median_offset_micros_.value_or(INT64_MIN), compute_offset(timestamp)), min_median, max_median);
}

uint64_t HybridClock::get_agreed_micros() const {
  return median_offset_micros_ ? runtime_.now() / 1us + *median_offset_micros_ : 0;
}

}  // namespace twinstore
