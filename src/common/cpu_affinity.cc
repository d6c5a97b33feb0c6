#include "common/cpu_affinity.h"

#include <fmt/ranges.h>
#include <sched.h>

#include "common/files.h"

namespace twinstore {

std::vector<int> get_cpu_affinity() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

Result<> set_cpu_affinity(const std::vector<int>& cpus, pid_t thread_id) {
  cpu_set_t allowed{};
  for (const int cpu : cpus) CPU_SET(cpu, &allowed);
  if (sched_setaffinity(thread_id, sizeof(allowed), &allowed) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot pin a thread to CPUs {}: {}", fmt::join(cpus, ","),
                    get_errno_message());
}

}  // namespace twinstore
