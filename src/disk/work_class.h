#pragma once

#include <chrono>
#include <utility>

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

using SteadyClock = std::chrono::steady_clock;

inline SteadyClock::time_point get_scheduling_deadline(WorkClass work_class) {
  return SteadyClock::now() + get_scheduling_delay(work_class);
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
