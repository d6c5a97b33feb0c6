#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "node/hosted_volume.h"

namespace twinstore {

// The copies that need every tick. For the others, which are in-sync members and idle owners, a sweep at
// every tenth tick is enough.
class TickSchedule {
 public:
  // Advances by one tick.
  [[nodiscard]] bool is_sweep_due() { return ++tick_count_ % kSweepPeriod == 0; }

  // `copy` gets every tick for at least kActivePeriod.
  void activate(HostedVolume& copy, Time now) {
    if (expiry_times_.insert_or_assign(&copy, now + kActivePeriod).second) active_copies_.push_back(&copy);
  }
  void remove(HostedVolume& copy) {
    if (expiry_times_.erase(&copy) > 0) std::erase(active_copies_, &copy);
  }
  void remove_expired(Time now) {
    std::erase_if(active_copies_, [&](HostedVolume* copy) {
      return now >= expiry_times_.at(copy) && expiry_times_.erase(copy) > 0;
    });
  }

  [[nodiscard]] const std::vector<HostedVolume*>& get_active_copies() const { return active_copies_; }

 private:
  static constexpr uint64_t kSweepPeriod = 10;
  // Covers the short timers that an event starts.
  static constexpr Duration kActivePeriod = 1s;

  uint64_t tick_count_ = 0;
  std::vector<HostedVolume*> active_copies_;
  absl::flat_hash_map<HostedVolume*, Time> expiry_times_;
};

}  // namespace twinstore
