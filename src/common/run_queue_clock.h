#pragma once

#include <chrono>

namespace twinstore {

// Measures for how long the thread that created it has been runnable without running. A stopped process and
// a hypervisor's steal do not count.
class RunQueueClock {
 public:
  RunQueueClock();
  RunQueueClock(const RunQueueClock&) = delete;
  RunQueueClock& operator=(const RunQueueClock&) = delete;
  ~RunQueueClock();

  // Since the thread started; 0 if the kernel does not tell.
  [[nodiscard]] std::chrono::nanoseconds read_time() const;

 private:
  int descriptor_;
};

}  // namespace twinstore
