#include "controller/etcd/leader_selector.h"

#include <algorithm>

#include "controller/etcd/membership_policy.h"

namespace twinstore {
namespace {

constexpr Duration kSubstituteDelay = 500ms;
constexpr Duration kIsolationDelay = 2s;
// Two controllers overlap for less at a change of the leader.
constexpr Duration kMinRivalDuration = 3s;
constexpr Duration kRivalMemory = 15s;

bool is_leader_controller_present(const StartEvidence& evidence) {
  const uint64_t leader_id = evidence.present.at(evidence.self).leader_id();
  return leader_id == 0 || std::ranges::any_of(evidence.present, [&](const auto& controller) {
           return controller.second.member_id() == leader_id;
         });
}

// The controller in the quorum that acts for a silent leader: the witness with the highest id, else any
// other.
PeerId select_substitute(const StartEvidence& evidence) {
  return std::ranges::max_element(evidence.present, {},
                                  [&](const auto& controller) {
                                    const auto& [id, status] = controller;
                                    return std::tuple(status.has_quorum(), is_witness(evidence, id), id);
                                  })
      ->first;
}

}  // namespace

void LeaderSelector::observe_evidence(Time now, const StartEvidence& evidence, bool is_member_leader) {
  const bool has_quorum = evidence.present.at(evidence.self).has_quorum();
  if (!has_quorum || is_leader_controller_present(evidence)) leader_controller_seen_at_ = now;
  is_substitute_ =
      now - leader_controller_seen_at_ > kSubstituteDelay && select_substitute(evidence) == evidence.self;
  isolated_since_ = is_quorum_heard(evidence) ? std::nullopt : std::optional(isolated_since_.value_or(now));
  is_eligible_ = !isolated_since_ && !is_superseded(evidence);
  if (!is_selected(is_member_leader)) writes_ = {};
}

void LeaderSelector::record_commit(Time now, Revision revision) {
  const Revision previous = std::exchange(writes_.own_revision, revision);
  if (previous == 0 || revision <= previous + 1) return;
  if (!writes_.first_rival_time || now - writes_.last_rival_time >= kRivalMemory)
    writes_.first_rival_time = now;
  writes_.last_rival_time = now;
}

bool LeaderSelector::is_isolation_unconfirmed(Time now) const {
  return isolated_since_ && now - *isolated_since_ < kIsolationDelay;
}

bool LeaderSelector::has_rival_writer(Time now) const {
  return writes_.first_rival_time &&
         writes_.last_rival_time - *writes_.first_rival_time >= kMinRivalDuration &&
         now - writes_.last_rival_time < kRivalMemory;
}

}  // namespace twinstore
