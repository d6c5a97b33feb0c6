#pragma once

#include <random>
#include <string>
#include <vector>

#include "common/topology.h"

namespace twinstore {

struct ChaosStep {
  std::string action;
  std::string target;
  // The time until the next step.
  Duration delay{};

  bool operator==(const ChaosStep&) const = default;
};

// Faults followed by the steps that undo them.
struct ChaosEpisode {
  std::vector<ChaosStep> steps;
  // It destroys data, within one site or on one controller. It may start only when the cluster is fully
  // redundant, and no other fault may follow until the cluster is so again. Other episodes destroy nothing,
  // so they may overlap the recovery from earlier ones.
  bool is_destructive = false;

  bool operator==(const ChaosEpisode&) const = default;
};

// An endless sequence of episodes that depends only on the seed and the topology, and never exceeds what
// the design survives.
class ChaosPlan {
 public:
  // The first this many episodes include a blackout, and an etcd member restarted, emptied and rolled back.
  static constexpr size_t kRequiredEpisodeCount = 8;

  // `topology` must outlive the plan.
  ChaosPlan(const Topology& topology, uint64_t seed);

  ChaosEpisode generate_episode();

 private:
  struct FaultKind;

  // Modulo, because the standard distributions differ between standard libraries.
  size_t pick_index(size_t count) { return random_() % count; }
  Duration pick_duration(Duration minimum, Duration maximum);
  std::string pick_target(std::string_view kind);
  ChaosEpisode make_episode(const FaultKind& kind);

  const Topology& topology_;
  std::mt19937_64 random_;
  std::vector<ChaosEpisode> required_episodes_;
};

}  // namespace twinstore
