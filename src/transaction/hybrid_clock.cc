#include "transaction/hybrid_clock.h"

#include <vector>

namespace twinstore {
namespace {

// The clock of a peer that has been silent for this long, while others were not, no longer counts.
constexpr Duration kPeerClockLifetime = 60s;
// A larger correction is a jump. Clocks whose rates differ by 10% drift this far in two heartbeats.
constexpr int64_t kMaxDriftMicros = 10ms / 1us;

}  // namespace

Timestamp HybridClock::get_current_micros() const {
  const Timestamp slow_micros = slow_offset_micros_ ? get_slow_micros() + *slow_offset_micros_ : 0;
  return std::max({latest_ + 1, get_agreed_micros(), slow_micros});
}

Timestamp HybridClock::generate_timestamp() {
  observe(get_current_micros());
  return latest_;
}

Timestamp HybridClock::estimate_past_timestamp(Duration age) const {
  const Timestamp current = get_current_micros();
  const bool is_slow = current > get_agreed_micros() + kMaxDriftMicros;
  return current - std::min<Timestamp>(current, age / (is_slow ? kSlowTickDuration : 1us));
}

void HybridClock::observe(Timestamp timestamp) {
  if (timestamp > latest_ + kMaxDriftMicros && timestamp > get_current_micros() + kMaxDriftMicros)
    jump_time_ = runtime_.now();
  latest_ = std::max(latest_, timestamp);
  slow_offset_micros_ =
      std::max(slow_offset_micros_.value_or(INT64_MIN), static_cast<int64_t>(timestamp) - get_slow_micros());
}

void HybridClock::add_peer_clock(NodeId peer, uint64_t wall_micros, Timestamp timestamp,
                                 std::optional<Duration> round_trip_time) {
  const Time now = runtime_.now();
  const auto compute_offset = [&](uint64_t micros) { return static_cast<int64_t>(micros) - now / 1us; };
  const int64_t own_offset = compute_offset(runtime_.get_wall_micros());
  const int64_t min_offset = compute_offset(wall_micros);
  peer_clocks_[peer] = {now, min_offset, min_offset + round_trip_time.value_or(0ns) / 1us};
  std::erase_if(peer_clocks_,
                [&](const auto& entry) { return now - entry.second.arrival_time > kPeerClockLifetime; });
  std::vector<int64_t> min_offsets = {own_offset};
  std::vector<int64_t> max_offsets = {own_offset};
  for (const auto& [id, clock] : peer_clocks_) {
    min_offsets.push_back(clock.min_offset_micros);
    max_offsets.push_back(clock.max_offset_micros);
  }
  std::ranges::sort(min_offsets);
  std::ranges::sort(max_offsets);
  const size_t unknown_count =
      std::ranges::count_if(expected_peers_, [&](NodeId id) { return !peer_clocks_.contains(id); });
  const size_t upper_index = (min_offsets.size() + unknown_count) / 2;
  // Heartbeats only bound the median. Within the bounds, the latest time that a node already uses decides, so
  // two nodes differ by no more than the delay between them. A timestamp that is too low can still rise.
  int64_t offset = std::max(median_offset_micros_.value_or(INT64_MIN), compute_offset(timestamp));
  if (upper_index < min_offsets.size()) {
    const size_t lower_index = min_offsets.size() - 1 - upper_index;
    if (own_offset <= max_offsets[lower_index]) offset = std::max(offset, own_offset);
    offset = std::clamp(offset, min_offsets[lower_index], max_offsets[upper_index]);
  }
  const int64_t previous_offset = median_offset_micros_.value_or(offset);
  // Far below the timestamps, the median has no effect on them, and it varies with the round trip times.
  if (std::abs(offset - previous_offset) > kMaxDriftMicros &&
      std::max(offset, previous_offset) + kMaxDriftMicros > compute_offset(get_current_micros()))
    jump_time_ = now;
  median_offset_micros_ = offset;
}

uint64_t HybridClock::get_jump_age_ms() const {
  return jump_time_ ? (runtime_.now() - *jump_time_) / 1ms + 1 : 0;
}

uint64_t HybridClock::get_agreed_micros() const {
  return median_offset_micros_ ? runtime_.now() / 1us + *median_offset_micros_ : 0;
}

}  // namespace twinstore
