#pragma once

#include <deque>

#include "common/runtime.h"

namespace twinstore {

// Starts open-loop arrivals with the event loop time that the arrivals in progress leave.
//
// Timers run before sockets are read. A saturated loop that started arrivals from a timer would read each
// reply after its timeout, and its calls' retries would keep it saturated.
// journal/decisions/generator-collapse.md has the measurements.
class ArrivalQueue {
 public:
  // An arrival that has waited for `timeout` leaves the queue at once, so that its task can fail it.
  ArrivalQueue(Runtime& runtime, Duration timeout) : runtime_(runtime), timeout_(timeout) {}

  // Runs `start` exactly once, and never inline.
  void push_arrival(Time scheduled_start, Task start);

 private:
  struct Entry {
    Time scheduled_start;
    Task start;
  };

  void post_next_start();
  void start_next_arrival();

  Runtime& runtime_;
  Duration timeout_;
  std::deque<Entry> entries_;
  bool is_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
