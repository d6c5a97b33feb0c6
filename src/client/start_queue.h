#pragma once

#include <deque>

#include "common/runtime.h"

namespace twinstore {

// Starts new work with the event loop time that the work in progress leaves.
//
// Timers run before sockets are read. A saturated loop that started calls from a timer would read each reply
// after its timeout, and the retries would keep it saturated. journal/decisions/generator-collapse.md has the
// measurements.
class StartQueue {
 public:
  explicit StartQueue(Runtime& runtime) : runtime_(runtime) {}

  // Runs `start` exactly once, and never inline. After `expiry` it runs first, and should fail its work.
  void push_task(Time arrival_time, Time expiry, Task start);
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Time arrival_time;
    Time expiry;
    Task start;
  };

  void post_next_start();
  Task take_next_task();

  Runtime& runtime_;
  std::deque<Entry> entries_;
  bool is_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
