#pragma once

#include <algorithm>
#include <optional>

#include "admission/load_monitor.h"

namespace twinstore {

// Lets one node of the cluster at a time run a large write that its window does not cover. Such a write may
// take the whole link for a second, and counters wait behind it. Claims travel in heartbeats, each is
// numbered above those that its node has seen, and the lowest wins. A late heartbeat can give two nodes the
// turn, which costs only time.
class WriteTurn {
 public:
  WriteTurn(const Runtime& runtime, LoadMonitor& load) : runtime_(runtime), load_(load) {}

  // Claims the turn, and takes it if it is free. A claim that is not repeated in each interval is withdrawn.
  bool try_acquire() {
    if (is_held()) return false;
    is_claim_repeated_ = true;
    if (!claim_time_) {
      claim_time_ = runtime_.now();
      load_.get_own_load().set_turn_claim(std::max(load_.find_latest_claim(), kHolderClaim) + 1);
    }
    if (runtime_.now() - *claim_time_ < load_.get_exchange_time() || !load_.has_earliest_claim())
      return false;
    claim_time_.reset();
    release_time_ = Time::max();
    load_.get_own_load().set_turn_claim(kHolderClaim);
    return true;
  }

  void release_after(Duration delay) { release_time_ = runtime_.now() + delay; }

  // Call after each sample of the load monitor.
  void adjust() {
    if (is_held() || std::exchange(is_claim_repeated_, false)) return;
    claim_time_.reset();
    load_.get_own_load().set_turn_claim(0);
  }

 private:
  static constexpr uint64_t kHolderClaim = 1;

  [[nodiscard]] bool is_held() const { return runtime_.now() < release_time_; }

  const Runtime& runtime_;
  LoadMonitor& load_;
  std::optional<Time> claim_time_;
  bool is_claim_repeated_ = false;
  Time release_time_ = Time::min();
};

}  // namespace twinstore
