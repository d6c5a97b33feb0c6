#pragma once

#include <unistd.h>

#include <thread>

#include "disk/work_class.h"

// On a shared core, flushes and compactions would take half of the event loop's time
// (journal/decisions/admission-control.md).

namespace twinstore {

// With `is_space_low`, both have the writers' priority: a starved job would retain space that the disk lacks.
constexpr int get_flush_niceness(bool is_space_low) { return is_space_low ? 0 : 10; }

// A compaction uses mostly idle time, unless writes are close to a stall. See DiskHealth::compaction_debt.
constexpr int get_compaction_niceness(bool is_space_low, double compaction_debt) {
  return is_space_low || compaction_debt >= 0.75 ? get_flush_niceness(is_space_low) : 16;
}

// Blocks until `job` has run on a thread of its own, because a thread cannot regain its priority.
template <typename Job>
auto run_with_niceness(int increment, const Job& job) {
  decltype(job()) result;
  std::thread([&, work_class = current_work_class] {
    current_work_class = work_class;
    // On Linux it applies to the calling thread only. An increase cannot fail.
    std::ignore = nice(increment);
    result = job();
  }).join();
  return result;
}

}  // namespace twinstore
