#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "common/result.h"

namespace twinstore::sim {

struct RunOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = 1;
  // No further seed starts after this many failures.
  uint64_t max_failure_count = 20;
};

struct RunSummary {
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  uint64_t event_count = 0;
  uint64_t commit_count = 0;
  uint64_t simulated_seconds = 0;
  // For every TWINSTORE_PROBE in the simulated code, the number of seeds that reached it.
  std::map<std::string, uint64_t> probe_seed_counts;
};

// Runs each seed in a forked process, so that an abort or an endless loop fails only that seed.
// `report_failure` receives the seed and its error output. The caller must have no other threads.
Result<RunSummary> run_seeds(const RunOptions& options,
                             const std::function<void(uint64_t, const std::string&)>& report_failure);

}  // namespace twinstore::sim
