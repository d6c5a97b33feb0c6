#pragma once

// The next change of etcd's membership, and of the voter record that must precede or follow it.

#include <vector>

#include "controller/etcd/start_policy.h"

namespace twinstore {

// A member in etcd's configuration.
struct ConfiguredMember {
  uint64_t id = 0;
  // 0 if no known controller has its name or address.
  PeerId controller = 0;
  bool is_learner = false;
  // It has acknowledged a recent entry. Its controller's status outlasts it by a second.
  bool is_acknowledging = true;
};

// The learner that this process has added, while its controller is in the attempt for which it was added.
struct KnownLearner {
  uint64_t member_id = 0;
  bool is_caught_up = false;
};

enum class MembershipAction : uint8_t {
  kWait,
  kWriteRecord,
  kAddLearner,
  kPromoteLearner,
  kRemoveMember,
  // These two keep the size of the quorum, so they need no record. An empty member with a new identity may
  // vote, and as a learner it would leave an even number of voters, which do not survive the loss of a site.
  kAddVoter,
  kReplaceVoter,
  // The leader is the next to leave, is outside the pinned site, or its controller does not hear the others.
  kTransferLeadership,
};

struct MembershipStep {
  MembershipAction action = MembershipAction::kWait;
  PeerId controller = 0;
  // The member to promote, remove, replace or make the leader.
  uint64_t member_id = 0;
  // For kWriteRecord. The caller sets `voter_record_index`.
  wire::SupervisorState record{};
};

// Whether the controllers in `evidence` are a quorum of the recorded voters, whatever their members do.
bool is_quorum_heard(const StartEvidence& evidence);

// Whether a follower may remove the leader from `member_count` members. It cannot write a record, so the size
// of the quorum must stay.
bool can_remove_unheard_leader(const StartEvidence& evidence, size_t member_count);

// Whether `evidence.self` is no voter, and judge_vote_change() forbids its addition.
bool is_addition_postponed(const StartEvidence& evidence);

// Whether plan_membership_step() may have anything to do. It needs no call to etcd.
bool has_membership_work(const StartEvidence& evidence);

// `evidence.self` leads, and has read `members` after a commit that began after `evidence` was collected.
// Every step can be repeated or taken over by another leader.
MembershipStep plan_membership_step(const StartEvidence& evidence,
                                    const std::vector<ConfiguredMember>& members,
                                    const KnownLearner& learner);

}  // namespace twinstore
