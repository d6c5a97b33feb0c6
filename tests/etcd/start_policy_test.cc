#include "controller/etcd/start_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace twinstore {
namespace {

// Controllers 0 and 1 are in site 0, 2 and 3 in site 1, and 4 is the witness.
constexpr PeerId kControllerCount = 5;
constexpr PeerId kWitnessId = 4;

enum Condition : uint8_t {
  kAbsent,
  kEmpty,
  kRestartedBehind,
  kRestarted,
  kRunningBehind,
  kRunning,
  kConditionCount
};
using Conditions = std::array<Condition, kControllerCount>;

StartEvidence make_evidence(const Conditions& conditions, std::optional<SiteId> winner = {}) {
  StartEvidence evidence{.node_count = 4, .reporting_node_count = 4};
  for (PeerId id = 0; id < kControllerCount; ++id) {
    evidence.controller_sites[id] = id / 2;
    if (conditions[id] == kAbsent) continue;
    wire::SupervisorStatus& status = evidence.present[id];
    status.set_controller(id);
    status.set_attempt_id(id + 100);
    if (conditions[id] == kEmpty) continue;
    status.mutable_state()->set_generation(1);
    for (PeerId admitted = 0; admitted < kControllerCount; ++admitted) {
      status.mutable_state()->add_voters(admitted);
    }
    if (winner) status.mutable_state()->set_winner_site(*winner);
    const uint64_t index = conditions[id] == kRestarted || conditions[id] == kRunning ? 20 : 10;
    if (conditions[id] >= kRunningBehind) {
      status.set_phase(wire::MEMBER_PHASE_VERIFIED);
      status.set_applied_index(index);
      status.set_is_log_trusted(true);
    } else {
      status.set_log_index(index);
    }
  }
  return evidence;
}

StartAction decide_action(StartEvidence evidence, PeerId self) {
  evidence.self = self;
  return decide_start(evidence).action;
}

// C10 as docs/controllers.md states it.
bool is_resumption_allowed(const Conditions& conditions) {
  return std::ranges::count_if(conditions, [](Condition condition) { return condition > kEmpty; }) >= 4;
}

void check_conditions(const Conditions& conditions, std::optional<SiteId> winner) {
  StartEvidence evidence = make_evidence(conditions, winner);
  evidence.highest_node_revision = 1;
  int running_count = 0;
  int resumed_count = 0;
  int behind_count = 0;
  for (const auto& [id, status] : evidence.present) {
    const bool is_running = conditions[id] >= kRunningBehind;
    const StartAction action = is_running ? StartAction::kWait : decide_action(evidence, id);
    ASSERT_TRUE(action == StartAction::kWait || (action == StartAction::kResume && conditions[id] != kEmpty));
    running_count += is_running ? 1 : 0;
    resumed_count += action == StartAction::kResume ? 1 : 0;
    if (is_running || action == StartAction::kResume) {
      behind_count += conditions[id] == kRestartedBehind || conditions[id] == kRunningBehind ? 1 : 0;
    }
  }
  if (!is_resumption_allowed(conditions)) {
    ASSERT_EQ(resumed_count, 0);
  } else if (running_count < 3) {
    ASSERT_EQ(running_count + resumed_count, 3);
  }
  const bool has_latest_log =
      std::ranges::count(conditions, kRestarted) + std::ranges::count(conditions, kRunning) > 0;
  if (resumed_count > 0 && has_latest_log)
    ASSERT_LT(behind_count, 3) << "members that are behind form a quorum";

  // With a live quorum, no stopped member ever starts on its own data.
  if (running_count == 0) return;
  for (auto& [id, status] : evidence.present) status.set_has_quorum(conditions[id] >= kRunningBehind);
  for (const auto& [id, status] : evidence.present)
    ASSERT_EQ(decide_action(evidence, id), StartAction::kJoin);
}

TEST(StartPolicyTest, EmptyReplacementCountsAsAVoterThatIsBehind) {
  StartEvidence evidence = make_evidence({kEmpty, kRestartedBehind, kRunningBehind, kAbsent, kRunning});
  evidence.present[1].set_is_log_trusted(true);
  EXPECT_EQ(decide_action(evidence, 1), StartAction::kResume);
  evidence.present[0].set_phase(wire::MEMBER_PHASE_JOINING);
  *evidence.present[0].mutable_state() = evidence.present[kWitnessId].state();
  EXPECT_EQ(decide_action(evidence, 1), StartAction::kWait);
}

TEST(StartPolicyTest, RestartedMemberHoldsNoDataUntilItIsVerifiedOrStopped) {
  StartEvidence evidence = make_evidence({kRestarted, kRestarted, kRestarted, kRestarted, kAbsent});
  EXPECT_EQ(decide_action(evidence, 0), StartAction::kResume);
  evidence.present[3].set_phase(wire::MEMBER_PHASE_JOINING);
  EXPECT_EQ(decide_action(evidence, 0), StartAction::kWait);
}

TEST(StartPolicyTest, MemberRestartsOnlyWithEveryEntryThatItAcknowledgedToTheLeader) {
  StartEvidence evidence = make_evidence({kRunning, kRunning, kRunning, kRunning, kRestarted});
  wire::SupervisorStatus& status = evidence.present[kWitnessId];
  status.set_log_member_id(7);
  status.set_log_term(3);
  status.set_log_commit_index(18);
  const auto can_restart_at = [&](uint64_t term, uint64_t match_index) {
    return can_restart(evidence, status, {.term = term, .match_indexes = {{7, match_index}}});
  };
  EXPECT_TRUE(can_restart_at(3, 20));
  EXPECT_FALSE(can_restart_at(3, 21));
  // The uncommitted entries of an earlier term may differ from the leader's.
  EXPECT_TRUE(can_restart_at(4, 18));
  EXPECT_FALSE(can_restart_at(4, 19));
  EXPECT_FALSE(can_restart(evidence, status, {.term = 3, .match_indexes = {{8, 0}}}));

  evidence.present[0].mutable_state()->set_voter_record_index(19);
  EXPECT_FALSE(can_restart_at(4, 0));
  evidence.present[0].mutable_state()->set_voter_record_index(18);
  EXPECT_TRUE(can_restart_at(4, 0));
  status.mutable_state()->set_is_fenced(true);
  EXPECT_FALSE(can_restart_at(4, 0));
}

TEST(StartPolicyTest, FollowsTheRestartRulesInEveryCombination) {
  for (int combination = 0; combination < 6 * 6 * 6 * 6 * 6; ++combination) {
    Conditions conditions{};
    int digits = combination;
    for (Condition& condition : conditions) {
      condition = static_cast<Condition>(digits % kConditionCount);
      digits /= kConditionCount;
    }
    for (const std::optional<SiteId> winner : {std::optional<SiteId>(), {0}, {1}}) {
      ASSERT_NO_FATAL_FAILURE(check_conditions(conditions, winner))
          << testing::PrintToString(conditions) << " winner " << testing::PrintToString(winner);
    }
  }
}

TEST(StartPolicyTest, BootstrapsOnlyWithEveryControllerAndAMajorityOfNodesWithoutAMap) {
  StartEvidence evidence = make_evidence({kEmpty, kEmpty, kEmpty, kEmpty, kEmpty});
  EXPECT_EQ(decide_action(evidence, 0), StartAction::kBootstrap);
  evidence.reporting_node_count = 2;
  EXPECT_EQ(decide_action(evidence, 0), StartAction::kWait);
  EXPECT_EQ(decide_action(make_evidence({kEmpty, kEmpty, kEmpty, kEmpty, kAbsent}), 0), StartAction::kWait);
  EXPECT_EQ(decide_action(make_evidence({kEmpty, kEmpty, kEmpty, kEmpty, kRestarted}), 0),
            StartAction::kWait);
}

TEST(StartPolicyTest, BareMajorityResumesOnlyIfEveryLogIsTrusted) {
  StartEvidence evidence = make_evidence({kRestarted, kRestarted, kAbsent, kAbsent, kRestarted}, 0);
  for (const PeerId id : {0, 1, 4}) {
    EXPECT_EQ(decide_action(evidence, 0), StartAction::kWait);
    evidence.present[id].set_is_log_trusted(true);
  }
  EXPECT_EQ(decide_action(evidence, 0), StartAction::kResume);
}

// The link is cut, and no running member has applied the latest entry.
TEST(StartPolicyTest, RestartBesideThreeLaggingMembersDependsOnTheirLogs) {
  StartEvidence evidence =
      make_evidence({kRunningBehind, kRunningBehind, kRunningBehind, kRestarted, kRestarted}, 1);
  for (const PeerId id : {3, 4}) EXPECT_EQ(decide_action(evidence, id), StartAction::kWait);
  StartEvidence confirmed = evidence;
  confirmed.present[3].add_confirmed_attempts(confirmed.present[3].attempt_id());
  EXPECT_EQ(decide_action(confirmed, 3), StartAction::kResume);

  for (const PeerId id : {0, 1}) evidence.present[id].set_log_index(10);
  for (const uint64_t log_index : {10, 20}) {
    evidence.present[2].set_log_index(log_index);
    EXPECT_EQ(decide_action(evidence, 3), StartAction::kResume);
  }
  // Member 3 may have committed entry 21 with member 2 and the absent one, before a rollback.
  evidence.present[2].set_log_index(21);
  evidence.present.erase(kWitnessId);
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kWait);
}

TEST(StartPolicyTest, ConfirmationAppliesOnlyToTheNamedAttempts) {
  StartEvidence evidence = make_evidence({kRestarted, kRestarted, kRestarted, kAbsent, kAbsent});
  evidence.present[0].add_confirmed_attempts(101);
  EXPECT_EQ(decide_action(evidence, 1), StartAction::kResume);
  EXPECT_EQ(decide_action(evidence, 2), StartAction::kWait);
}

TEST(StartPolicyTest, MembersOfAnEarlierGenerationNeverResume) {
  StartEvidence evidence = make_evidence({kRestarted, kRestarted, kRestarted, kRestarted, kRestarted});
  evidence.present[2].mutable_state()->set_generation(7);
  for (const PeerId id : {0, 1, 3, 4}) EXPECT_EQ(decide_action(evidence, id), StartAction::kWait);
}

// The running members have applied the removal of member 2, whose etcd therefore exits at once.
TEST(StartPolicy, StalledMemberYieldsWhenNotAllMayResume) {
  StartEvidence evidence =
      make_evidence({kRunning, kRunning, kRestartedBehind, kRestartedBehind, kRestartedBehind});
  EXPECT_EQ(decide_action(evidence, 2), StartAction::kResume);
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kWait);
  evidence.present[2].set_resume_duration_ms(kResumeStallMillis);
  EXPECT_EQ(decide_action(evidence, 2), StartAction::kWait);
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kResume);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);

  // A third running member that is behind could complete a stale quorum.
  evidence.present[3].set_resume_duration_ms(kResumeStallMillis);
  evidence.present[2].set_phase(wire::MEMBER_PHASE_RESUMING);
  evidence.present[3].set_phase(wire::MEMBER_PHASE_RESUMING);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);
  evidence.present[2].set_phase(wire::MEMBER_PHASE_STOPPED);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kResume);
}

TEST(StartPolicy, UncommittedEntriesOfAnEarlierTermDoNotMatchThoseOfARunningMember) {
  StartEvidence evidence = make_evidence({kRunningBehind, kRunningBehind, kRunning, kRunning, kRestarted});
  for (auto& [id, status] : evidence.present) status.set_term(3);
  wire::SupervisorStatus& witness = evidence.present[kWitnessId];
  witness.set_log_commit_index(10);
  witness.set_log_term(3);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kResume);
  witness.set_log_term(2);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);
  witness.set_log_commit_index(20);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kResume);
}

// Member 3 has logged its own removal, and its etcd exits.
TEST(StartPolicy, FourMembersResumeWithoutOneThatCannotRun) {
  StartEvidence evidence =
      make_evidence({kRestartedBehind, kRestartedBehind, kRunning, kRestarted, kRestartedBehind});
  evidence.present[3].set_resume_duration_ms(kResumeStallMillis);
  evidence.present[3].set_needs_replacement(true);
  for (const PeerId id : {0, 1}) EXPECT_EQ(decide_action(evidence, id), StartAction::kResume);
  for (const PeerId id : {3, 4}) EXPECT_EQ(decide_action(evidence, id), StartAction::kWait);

  // Three others do not suffice, so it still counts, and tries again.
  evidence.present.erase(kWitnessId);
  for (const PeerId id : {0, 3}) EXPECT_EQ(decide_action(evidence, id), StartAction::kResume);
}

TEST(StartPolicy, StalledMemberWithEntriesThatMayBeCommittedNeverYields) {
  StartEvidence evidence =
      make_evidence({kRestarted, kRestartedBehind, kRestartedBehind, kRestartedBehind, kRestartedBehind});
  evidence.present[0].set_resume_duration_ms(kResumeStallMillis);
  // It and one rolled-back member are no quorum.
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kResume);

  StartEvidence committed = evidence;
  committed.present[0].set_log_commit_index(11);
  StartEvidence with_absent_member = evidence;
  with_absent_member.present.erase(kWitnessId);
  StartEvidence with_empty_member = evidence;
  with_empty_member.present[kWitnessId].clear_log_index();
  for (const StartEvidence& variant : {committed, with_absent_member, with_empty_member}) {
    EXPECT_EQ(decide_action(variant, 0), StartAction::kResume);
    EXPECT_EQ(decide_action(variant, 3), StartAction::kWait);
  }
}

// Member 0 cannot start. The witness may be absent because it was rolled back, has
// resumed and has become unreachable since.
TEST(StartPolicy, SecondLaggingMemberDoesNotReplaceAStalledOneWhileAVoterIsAbsent) {
  StartEvidence evidence =
      make_evidence({kRestarted, kRestarted, kRestartedBehind, kRestartedBehind, kAbsent});
  evidence.present[0].set_resume_duration_ms(kResumeStallMillis);
  EXPECT_EQ(decide_action(evidence, 2), StartAction::kResume);
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kWait);
  evidence.present[3].add_confirmed_attempts(evidence.present[3].attempt_id());
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kResume);
}

// Member 3 lags, and may start without seeing the witness.
TEST(StartPolicy, UntrustedMemberCountsEveryVoterThatMayRunWithoutSeeingIt) {
  StartEvidence evidence =
      make_evidence({kRunning, kRunning, kRunningBehind, kRestartedBehind, kRestartedBehind});
  evidence.present[kWitnessId].set_log_index(15);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kResume);
  evidence.present[3].set_is_log_trusted(true);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);
  evidence.present[2].set_log_index(10);
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kResume);

  // The second holder of the entry cannot run, or has lost its data.
  evidence.present[1].set_phase(wire::MEMBER_PHASE_STOPPED);
  evidence.present[1].set_needs_replacement(true);
  for (const uint64_t log_index : {20, 0}) {
    evidence.present[1].set_log_index(log_index);
    EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);
    EXPECT_EQ(decide_action(evidence, 3), StartAction::kResume);
  }
}

// Two of seven voters are absent. The witness may have committed entry 20 with members 0, 1 and 2, although
// entry 30 can be committed only if both absent voters hold it.
TEST(StartPolicy, UntrustedMemberIsCheckedForEachEntryThatItLacks) {
  StartEvidence evidence =
      make_evidence({kRestarted, kRestarted, kRestarted, kRunningBehind, kRestartedBehind});
  for (const PeerId absent : {5, 6}) {
    evidence.controller_sites[absent] = kWitnessSite;
    for (auto& [id, status] : evidence.present) status.mutable_state()->add_voters(absent);
  }
  evidence.present[0].set_log_index(30);
  evidence.present[2].set_resume_duration_ms(kResumeStallMillis);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);
  for (const PeerId id : {0, 1, 2}) EXPECT_EQ(decide_action(evidence, id), StartAction::kResume);
}

// Member 3 is leaving, so etcd needs either two of the first three, or three of four.
TEST(StartPolicy, OutdatedVoterResumesOnlyIfItCannotBeElected) {
  StartEvidence evidence =
      make_evidence({kRestarted, kRestartedBehind, kRestartedBehind, kRestartedBehind, kRestartedBehind});
  for (auto& [id, status] : evidence.present) {
    status.mutable_state()->mutable_voters()->Truncate(3);
    status.mutable_state()->set_leaving_voter(3);
    status.mutable_state()->set_voter_record_index(9);
    status.set_log_commit_index(id == 3 ? 8 : 9);
  }
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kWait);
  evidence.present[3].set_log_index(9);
  for (const PeerId id : {0, 1, 3}) EXPECT_EQ(decide_action(evidence, id), StartAction::kResume);
  EXPECT_EQ(decide_action(evidence, 2), StartAction::kWait);

  // An absent former voter may still run, and ask for its vote.
  StartEvidence with_absent_member = evidence;
  with_absent_member.present.erase(kWitnessId);
  EXPECT_EQ(decide_action(with_absent_member, 3), StartAction::kWait);

  // Its log may be from when it was the only voter.
  for (auto& [id, status] : evidence.present) status.mutable_state()->set_generation(2);
  EXPECT_EQ(decide_action(evidence, 3), StartAction::kWait);
}

// South won a link cut. North's former leader has a longer log of an earlier term, and the witness was rolled
// back, so those two and North's other member would fork the map.
TEST(StartPolicy, StalledMemberDoesNotYieldToALongerLogOfAnEarlierTerm) {
  StartEvidence evidence =
      make_evidence({kRestarted, kRestartedBehind, kRestartedBehind, kRestartedBehind, kRestartedBehind});
  for (const PeerId id : {2, 3}) {
    evidence.present[id].set_log_term(1);
    evidence.present[id].set_log_index(15);
  }
  for (const PeerId id : {0, 2, 3}) evidence.present[id].set_resume_duration_ms(kResumeStallMillis);
  for (const PeerId id : {2, 3}) EXPECT_EQ(decide_action(evidence, id), StartAction::kResume);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);
}

TEST(StartPolicy, LogsOfEqualLengthAndDifferentTermsDoNotAllResume) {
  StartEvidence evidence = make_evidence({kRestarted, kRestarted, kRestarted, kRestarted, kRestartedBehind});
  for (const PeerId id : {2, 3}) evidence.present[id].set_log_term(1);
  evidence.present[2].set_resume_duration_ms(kResumeStallMillis);
  EXPECT_EQ(decide_action(evidence, kWitnessId), StartAction::kWait);
}

TEST(StartPolicy, ForcedRecoveryStartsFromTheLatestTerm) {
  StartEvidence evidence = make_evidence({kRestarted, kAbsent, kRestartedBehind, kAbsent, kAbsent});
  evidence.present[2].set_log_term(1);
  evidence.self = 0;
  EXPECT_FALSE(check_forced_recovery(evidence));
  evidence.self = 2;
  EXPECT_TRUE(check_forced_recovery(evidence));
}

}  // namespace
}  // namespace twinstore
