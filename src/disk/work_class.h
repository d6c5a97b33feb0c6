#pragma once

#include <array>
#include <chrono>
#include <utility>

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

using SteadyClock = std::chrono::steady_clock;

// Disk queues serve the earliest deadline first. A higher class therefore overtakes a lower one, but
// cannot starve it, and work never overtakes earlier work of its own or a higher class.
inline SteadyClock::time_point get_scheduling_deadline(WorkClass work_class) {
  constexpr std::array<Duration, kWorkClassCount> kDelays = {0ms, 25ms, 100ms, 200ms, 500ms};
  return SteadyClock::now() + kDelays[static_cast<size_t>(work_class)];
}

// The class of this thread's I/O. WorkQueue sets it, which carries the class through RocksDB.
inline thread_local WorkClass current_work_class = WorkClass::kCounter;

// Changes `current_work_class` for its lifetime.
class ScopedWorkClass {
 public:
  explicit ScopedWorkClass(WorkClass work_class) : previous_(std::exchange(current_work_class, work_class)) {}
  ScopedWorkClass(const ScopedWorkClass&) = delete;
  ScopedWorkClass& operator=(const ScopedWorkClass&) = delete;
  ~ScopedWorkClass() { current_work_class = previous_; }

 private:
  const WorkClass previous_;
};

}  // namespace twinstore
