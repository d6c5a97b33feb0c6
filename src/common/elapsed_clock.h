#pragma once

#include <algorithm>

#include "common/timing.h"

namespace twinstore {

// The time for which the cluster has been running, on which heartbeats make the nodes agree. It follows the
// fastest monotonic clock, so one node can measure an age from another's reading, whatever the wall clocks
// do. It starts again if all nodes stop.
class ElapsedClock {
 public:
  explicit ElapsedClock(const Runtime& runtime) : runtime_(runtime), start_time_(runtime.now()) {}

  [[nodiscard]] int64_t get_micros() const { return (runtime_.now() - start_time_) / 1us + offset_micros_; }
  void add_peer_clock(int64_t micros) {
    offset_micros_ += std::max<int64_t>(0, micros - get_micros());
    has_peer_clock_ = true;
  }
  // False while a new process waits for its first heartbeat.
  [[nodiscard]] bool is_synchronized(const Timing& timing) const {
    return has_peer_clock_ || runtime_.now() >= start_time_ + timing.cover_heartbeats(kFirstHeartbeatTimeout);
  }

 private:
  static constexpr Duration kFirstHeartbeatTimeout = 1s;

  const Runtime& runtime_;
  const Time start_time_;
  int64_t offset_micros_ = 0;
  bool has_peer_clock_ = false;
};

}  // namespace twinstore
