#include "cluster/evidence_tally.h"

#include "cluster/failure_domains.h"

namespace twinstore {

EvidenceTally tally_evidence(const ClusterMap& map, const wire::VolumeConfig& config,
                             const std::function<MemberObservation(const wire::Member&)>& observe_member) {
  absl::InlinedVector<DiskId, 8> reopened_disks;
  bool is_any_awaited = false;
  for (const wire::Member& member : config.members()) {
    const auto [location, incarnation] = observe_member(member);
    if (incarnation != 0 && incarnation == member.incarnation()) return {Evidence::kSufficient, true};
    if (incarnation != 0 && location == DataLocation::kPresent) {
      reopened_disks.push_back(member.disk());
    } else if (location != DataLocation::kLost) {
      is_any_awaited = true;
    }
  }
  if (reopened_disks.empty()) return {};
  if (count_failure_domains(map, reopened_disks) >= 2) return {Evidence::kSufficient, true};
  return {is_any_awaited ? Evidence::kMissing : Evidence::kSingleSurvivor, true};
}

}  // namespace twinstore
