#pragma once

#include <optional>
#include <string>

#include "sim/world.h"

namespace twinstore::sim {

// This seed and the higher ones run the ExactlyOnceWorkload.
inline constexpr uint64_t kFirstExactlyOnceSeed = 1'000'000;
// From this seed, a third have three witnesses, and another third run the ControllerOperator.
inline constexpr uint64_t kFirstWitnessSeed = 4'000'000;
// From this seed, the odd ones also run the TransactionWorkload.
inline constexpr uint64_t kFirstTransactionSeed = 8'000'000;
// From this seed, 3 in 11 have several nodes on a machine, and run the MachineOperator.
inline constexpr uint64_t kFirstMachineSeed = 8'500'000;
// From this seed, half run the SplitOperator.
inline constexpr uint64_t kFirstSplitSeed = 8'000'000;
// From this seed, each of the Mechanisms is chosen independently of the others.
inline constexpr uint64_t kFirstIndependentSeed = 20'000'000;
// Of ClusterOptions::seed, which a random seed draws and a scripted test sets.
inline constexpr uint64_t kFirstBulkLoadSeed = 9'000'000;

// In two of three clusters from kFirstBulkLoadSeed on, half of the requests are bulk loads. A resend may
// differ.
inline bool draw_bulk_load(uint64_t seed, Random& random) {
  return seed >= kFirstBulkLoadSeed && seed % 3 != 0 && random.draw_chance(0.5);
}

struct SeedResult {
  std::optional<std::string> violation;
  uint64_t digest = 0;
  uint64_t event_count = 0;
  uint64_t commit_count = 0;
  Duration simulated_time{};
};

// Derives a topology, a workload and a fault mix from `seed`, runs them, heals, and checks the outcome.
// A failed TWINSTORE_CHECK aborts the process.
SeedResult run_seed(uint64_t seed, TraceLevel trace_level = TraceLevel::kOff);

}  // namespace twinstore::sim
