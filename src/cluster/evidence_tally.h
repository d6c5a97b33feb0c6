#pragma once

#include <functional>

#include "cluster/disk_history.h"

namespace twinstore {

enum class Evidence { kMissing, kSingleSurvivor, kSufficient };

// What is known of one member of a configuration.
struct MemberObservation {
  DataLocation location = DataLocation::kPresent;
  // The incarnation in which its copy answers, or 0 if it does not.
  Incarnation incarnation = 0;
};

struct EvidenceTally {
  Evidence evidence = Evidence::kMissing;
  bool has_available_member = false;
};

// Whether the members of `config` vouch for every entry that it committed (C1). A member does so alone while
// it is in the incarnation that `config` names. Reopened members may have been rolled back unnoticed, so they
// must span two failure domains, as a write does, unless all other members were declared lost.
//
// Recovery observes the members by their replies; the controller by their reports, to predict that result.
EvidenceTally tally_evidence(const ClusterMap& map, const wire::VolumeConfig& config,
                             const std::function<MemberObservation(const wire::Member&)>& observe_member);

}  // namespace twinstore
