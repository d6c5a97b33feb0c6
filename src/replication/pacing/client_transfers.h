// How clients' large reads and values use a CongestionWindow.
#pragma once

#include <algorithm>

#include "replication/pacing/congestion_window.h"

namespace twinstore {

inline constexpr size_t kMinTransferFragmentBytes = size_t{16} << 10;
inline constexpr size_t kMaxTransferFragmentBytes = size_t{256} << 10;

// The target is far above that of repairs, which therefore yield. The maximum fills 10 Gb/s at a round trip
// of 13 ms.
inline constexpr CongestionWindow::Options kTransferWindowOptions{.target_delay = 25ms,
                                                                  .probe_share = 0.5,
                                                                  .initial_bytes = kMaxTransferFragmentBytes,
                                                                  .min_bytes = 2 * kMinTransferFragmentBytes,
                                                                  .max_bytes = size_t{16} << 20};

inline size_t get_transfer_fragment_bytes(const CongestionWindow& window) {
  return std::clamp(window.get_bytes() / 2, kMinTransferFragmentBytes, kMaxTransferFragmentBytes);
}

// `loop_delay` is the sum of both event loops' queueing delays. They explain a fragment's `round_trip` only
// as far as the heartbeats do not share it, since those wait in the link's queue but not in the loops.
inline Duration subtract_loop_delay(Duration round_trip, Duration loop_delay, Duration heartbeat_round_trip) {
  // A loop's queueing delay is the mean wait for its next turn, which is half a turn. A fragment waits that
  // long for its turn, and its acknowledgement for the end of the following one.
  constexpr int kLoopDelayFactor = 4;
  return std::max(round_trip - kLoopDelayFactor * loop_delay, std::min(round_trip, heartbeat_round_trip));
}

}  // namespace twinstore
