#pragma once

#include <algorithm>

#include "replication/mirror.h"

namespace twinstore {

// The weaker of two durabilities. Unspecified stands for nothing written.
inline v1::Durability combine_durabilities(v1::Durability first, v1::Durability second) {
  return first == v1::DURABILITY_UNSPECIFIED || second == v1::DURABILITY_TWO_DISK_GROUPS ? second : first;
}

// Tells an owner which of its log's committed transactions both sites hold. It may understate.
class DurabilityTracker {
 public:
  // Earlier owners committed nothing above `max_timestamp`.
  DurabilityTracker(const Mirror& mirror, Timestamp max_timestamp)
      : mirror_(mirror), single_site_timestamp_(has_caught_up() ? 0 : max_timestamp) {}

  void record_commit(Timestamp timestamp) {
    if (mirror_.get_durability() != v1::DURABILITY_TWO_SITES)
      single_site_timestamp_ = std::max(single_site_timestamp_, timestamp);
  }

  [[nodiscard]] v1::Durability get_durability(Timestamp timestamp) const {
    return has_caught_up() || timestamp > single_site_timestamp_ ? v1::DURABILITY_TWO_SITES
                                                                 : v1::DURABILITY_TWO_DISK_GROUPS;
  }

 private:
  [[nodiscard]] bool has_caught_up() const {
    return !mirror_.get_config().has_single_site_writes() &&
           mirror_.get_durability() == v1::DURABILITY_TWO_SITES;
  }

  const Mirror& mirror_;
  // Every transaction with a higher timestamp was committed in both sites.
  Timestamp single_site_timestamp_;
};

// Fills in the durability that disk format 2 left out of a single-volume transaction's outcome.
inline void settle_durability(wire::StoredOutcome& outcome, const DurabilityTracker& tracker) {
  const v1::CommitResponse& response = outcome.response();
  if (response.outcome() == v1::OUTCOME_COMMITTED && response.durability() == v1::DURABILITY_UNSPECIFIED)
    outcome.mutable_response()->set_durability(tracker.get_durability(response.version()));
}

}  // namespace twinstore
