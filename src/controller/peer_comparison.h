#pragma once

#include <algorithm>

#include "common/timing.h"

namespace twinstore {

// The delay above which a disk, a site or the link is slow. What slows its peers too, or what the pauses of
// the process that measured it explain, is not its fault.
constexpr Duration get_delay_limit(Duration peer_delay, Duration min_limit, Duration max_pause) {
  return std::max({kPeerDelayFactor * peer_delay, min_limit, kPauseFactor * max_pause});
}

}  // namespace twinstore
