#include "transaction/hybrid_clock.h"

#include <vector>

namespace twinstore {
namespace {

// The median trails by the delay of heartbeats, so a wall clock this near it is the better estimate.
constexpr Duration kMaxClockDeviation = 250ms;
// The clock of a peer that has been silent for this long, while others were not, no longer counts.
constexpr Duration kPeerClockLifetime = 60s;

}  // namespace

void HybridClock::add_peer_clock(NodeId peer, uint64_t wall_micros) {
  const Time now = runtime_.now();
  const auto compute_offset = [&](uint64_t micros) { return static_cast<int64_t>(micros) - now / 1us; };
  peer_clocks_[peer] = {now, compute_offset(wall_micros)};
  std::erase_if(peer_clocks_,
                [&](const auto& entry) { return now - entry.second.arrival_time > kPeerClockLifetime; });
  std::vector<int64_t> offsets;
  offsets.reserve(peer_clocks_.size() + 1);
  offsets.push_back(compute_offset(runtime_.get_wall_micros()));
  for (const auto& [id, clock] : peer_clocks_) offsets.push_back(clock.offset_micros);
  std::ranges::sort(offsets);
  // When half of the clocks step, as those of one site may, the previous median decides. Without one the
  // earlier clock does, because a timestamp that is too low can still rise.
  median_offset_micros_ = std::clamp(median_offset_micros_.value_or(INT64_MIN),
                                     offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]);
}

uint64_t HybridClock::get_agreed_micros() const {
  if (!median_offset_micros_) return 0;
  const auto own_micros = static_cast<int64_t>(runtime_.get_wall_micros());
  const int64_t median_micros = runtime_.now() / 1us + *median_offset_micros_;
  return std::abs(own_micros - median_micros) <= kMaxClockDeviation / 1us ? own_micros : median_micros;
}

}  // namespace twinstore
