#pragma once

#include <cstdint>

namespace twinstore {

// What this process has used so far. Each system call counts as a device operation, as without a page cache.
struct ProcessUsage {
  ProcessUsage operator-(const ProcessUsage& earlier) const;

  double read_count = 0;
  double read_bytes = 0;
  double written_bytes = 0;
  // Of the calling thread, and of all others.
  double own_cpu_seconds = 0;
  double other_cpu_seconds = 0;
  double wall_seconds = 0;
};

ProcessUsage measure_process_usage();
double measure_anonymous_bytes();
int64_t count_descriptors();

}  // namespace twinstore
