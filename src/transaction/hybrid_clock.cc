#include "transaction/hybrid_clock.h"

#include <absl/container/inlined_vector.h>

#include <span>

namespace twinstore {
namespace {

// The clock of a peer that has been silent for this long, while others were not, no longer counts.
constexpr Duration kPeerClockLifetime = 60s;
// Among clocks of equal rates, a larger correction is a jump.
constexpr int64_t kMaxDriftMicros = 10ms / 1us;
// Unequal rates act on a correction for this long: while a heartbeat waits for its echo, until the next one
// arrives, and again on its way through another node.
constexpr int64_t kDriftPeriodMicros = 200ms / 1us;

int64_t select_nth(std::span<int64_t> values, size_t index) {
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(index));
  return values[index];
}

}  // namespace

Timestamp HybridClock::get_current_micros(Time now) const {
  const Timestamp slow_micros = slow_offset_micros_ ? now / kSlowTickDuration + *slow_offset_micros_ : 0;
  return std::max({latest_ + 1, get_agreed_micros(now), slow_micros});
}

Timestamp HybridClock::generate_timestamp() {
  const Time now = runtime_.now();
  advance_to(get_current_micros(now), now);
  return latest_;
}

void HybridClock::advance_to(Timestamp timestamp, Time now) {
  latest_ = timestamp;
  slow_offset_micros_ = std::max(slow_offset_micros_.value_or(INT64_MIN),
                                 static_cast<int64_t>(timestamp) - now / kSlowTickDuration);
}

Timestamp HybridClock::estimate_past_timestamp(Duration age) const {
  const Time now = runtime_.now();
  const Timestamp current = get_current_micros(now);
  const bool is_slow = current > get_agreed_micros(now) + kMaxDriftMicros;
  return current - std::min<Timestamp>(current, age / (is_slow ? kSlowTickDuration : 1us));
}

// A scan waits out a jump, because the disagreement ends. That of unequal rates lasts.
int64_t HybridClock::get_drift_limit_micros() const {
  return kMaxDriftMicros + static_cast<int64_t>(rate_spread_ * kDriftPeriodMicros);
}

void HybridClock::observe(Timestamp timestamp) {
  if (timestamp <= latest_) return;
  // The time of the running task would make a long one look like a jump.
  const Time now = runtime_.now();
  if (timestamp > get_current_micros(now) + get_drift_limit_micros()) jump_time_ = now;
  advance_to(timestamp, now);
}

void HybridClock::add_peer_clock(NodeId peer, const wire::Heartbeat& heartbeat,
                                 std::optional<Duration> round_trip_time) {
  const Time now = runtime_.now();
  const auto compute_offset = [&](uint64_t micros) { return static_cast<int64_t>(micros) - now / 1us; };
  const int64_t own_offset = compute_offset(runtime_.get_wall_micros());
  const int64_t min_offset = compute_offset(heartbeat.wall_micros()) + heartbeat.coalescing_delay_us();
  PeerClock& peer_clock = peer_clocks_[peer];
  peer_clock = {now, min_offset, min_offset + round_trip_time.value_or(0ns) / 1us, peer_clock.rate};
  if (round_trip_time) {
    peer_clock.rate.add_sample(heartbeat.process_id(), Time(static_cast<int64_t>(heartbeat.send_time())), now,
                               *round_trip_time + heartbeat.coalescing_delay_us() * 1us);
  }
  absl::erase_if(peer_clocks_,
                 [&](const auto& entry) { return now - entry.second.arrival_time > kPeerClockLifetime; });
  absl::InlinedVector<int64_t, 64> min_offsets = {own_offset};
  absl::InlinedVector<int64_t, 64> max_offsets = {own_offset};
  double min_rate = 0;
  double max_rate = 0;
  for (const auto& [id, clock] : peer_clocks_) {
    min_rate = std::min(min_rate, clock.rate.get_difference(now));
    max_rate = std::max(max_rate, clock.rate.get_difference(now));
    min_offsets.push_back(clock.min_offset_micros);
    max_offsets.push_back(clock.max_offset_micros);
  }
  rate_spread_ = max_rate - min_rate;
  const size_t unknown_count =
      std::ranges::count_if(expected_peers_, [&](NodeId id) { return !peer_clocks_.contains(id); });
  const size_t upper_index = (min_offsets.size() + unknown_count) / 2;
  // Heartbeats only bound the median. Within the bounds, the latest time that a node already uses decides, so
  // two nodes differ by no more than the delay between them. A timestamp that is too low can still rise.
  int64_t offset = std::max(median_offset_micros_.value_or(INT64_MIN),
                            compute_offset(heartbeat.timestamp()) + heartbeat.coalescing_delay_us());
  if (upper_index < min_offsets.size()) {
    const size_t lower_index = min_offsets.size() - 1 - upper_index;
    if (own_offset <= select_nth(max_offsets, lower_index)) offset = std::max(offset, own_offset);
    offset = std::clamp(offset, select_nth(min_offsets, lower_index), select_nth(max_offsets, upper_index));
  }
  const int64_t previous_offset = median_offset_micros_.value_or(offset);
  // Far below the timestamps, the median has no effect on them, and it varies with the round trip times.
  if (std::abs(offset - previous_offset) > get_drift_limit_micros() &&
      std::max(offset, previous_offset) + kMaxDriftMicros > compute_offset(get_current_micros(now)))
    jump_time_ = now;
  median_offset_micros_ = offset;
}

uint64_t HybridClock::get_jump_age_ms() const {
  return jump_time_ ? (runtime_.now() - *jump_time_) / 1ms + 1 : 0;
}

uint64_t HybridClock::get_agreed_micros(Time now) const {
  return median_offset_micros_ ? now / 1us + *median_offset_micros_ : 0;
}

}  // namespace twinstore
