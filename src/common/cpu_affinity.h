#pragma once

#include <sys/types.h>

#include <vector>

#include "common/result.h"

namespace twinstore {

// The CPUs that the calling thread may run on, in ascending order.
std::vector<int> get_cpu_affinity();
// `thread_id` 0 is the calling thread. Threads and processes that it starts later inherit `cpus`.
Result<> set_cpu_affinity(const std::vector<int>& cpus, pid_t thread_id = 0);

}  // namespace twinstore
