#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "common/runtime.h"

namespace twinstore {

// Ticks a node's copies in slices, between which the event loop serves requests. An active copy gets every
// tick. For the others, which are in-sync members and idle owners, a sweep at every tenth tick is enough.
template <typename Copy>
class TickSchedule {
 public:
  static constexpr Duration kMinSliceDuration = 100us;

  TickSchedule(Runtime& runtime, std::function<void(Copy&, bool is_sweep)> tick_copy)
      : runtime_(runtime), tick_copy_(std::move(tick_copy)) {}

  // `copy` gets every tick for at least kActivePeriod, and is part of the next report.
  void activate(Copy& copy, Time now) {
    if (activities_.insert_or_assign(&copy, Activity{now + kActivePeriod}).second)
      active_copies_.push_back(&copy);
  }
  void remove(Copy& copy) {
    std::erase(queue_, &copy);
    if (activities_.erase(&copy) > 0) std::erase(active_copies_, &copy);
  }

  // Calls `start_sweep` for all copies if a sweep is due. Does nothing while the previous tick has slices
  // left.
  void start_tick(const std::function<std::deque<Copy*>()>& start_sweep) {
    if (is_running_) return;
    is_running_ = true;
    is_sweep_ = ++tick_count_ % kSweepPeriod == 0;
    queue_ = is_sweep_ ? start_sweep() : std::deque(active_copies_.begin(), active_copies_.end());
    run_slice(runtime_.now());
  }

  // Makes `copy` part of the next report, if it is active.
  void request_report(Copy& copy) {
    if (const auto entry = activities_.find(&copy); entry != activities_.end())
      entry->second.needs_report = true;
  }
  void request_all_reports() {
    for (Copy* copy : active_copies_) request_report(*copy);
  }
  // `report_copy` returns whether the copy must be part of the next report too.
  void visit_reported_copies(const std::function<bool(Copy&)>& report_copy) {
    for (Copy* copy : active_copies_) {
      bool& needs_report = activities_.at(copy).needs_report;
      needs_report = needs_report && report_copy(*copy);
    }
  }

 private:
  static constexpr uint64_t kSweepPeriod = 10;
  // Covers the short timers that an event starts.
  static constexpr Duration kActivePeriod = 1s;
  // On a saturated loop, a slice lasts as long as the pause before it divided by this.
  static constexpr int kPauseWeight = 4;

  struct Activity {
    Time expiry_time;
    bool needs_report = true;
  };

  void run_slice(Time pause_start_time) {
    Time now = runtime_.now();
    const Time end_time = now + std::max(kMinSliceDuration, (now - pause_start_time) / kPauseWeight);
    for (; !queue_.empty(); now = runtime_.now()) {
      // The loop polls its sockets before it runs a new timer.
      if (now >= end_time) return runtime_.schedule(0ns, lifetime_.bind([this, now] { run_slice(now); }));
      Copy& copy = *queue_.front();
      queue_.pop_front();
      tick_copy_(copy, is_sweep_);
    }
    is_running_ = false;
    if (!is_sweep_) return;
    std::erase_if(active_copies_, [&](Copy* copy) {
      return now >= activities_.at(copy).expiry_time && activities_.erase(copy) > 0;
    });
  }

  Runtime& runtime_;
  const std::function<void(Copy&, bool)> tick_copy_;
  uint64_t tick_count_ = 0;
  std::vector<Copy*> active_copies_;
  absl::flat_hash_map<Copy*, Activity> activities_;
  // The rest of the running tick.
  std::deque<Copy*> queue_;
  bool is_running_ = false;
  bool is_sweep_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
