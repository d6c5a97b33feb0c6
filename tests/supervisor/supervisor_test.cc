// The supervisor's rules in virtual time. tests/etcd/ has what depends on etcd itself.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "controller/etcd/voter_record.h"
#include "tests/supervisor/supervised_cluster.h"

namespace twinstore {
namespace {

using testing::HasSubstr;
using Request = wire::ControlRequest;

const Indexes kNorth = {kNorth1, kNorth2};
const Indexes kSouth = {kSouth1, kSouth2};
const Indexes kFive = {kNorth1, kNorth2, kSouth1, kSouth2, kWitness1};
const Indexes kSeven = {kNorth1, kNorth2, kSouth1, kSouth2, kWitness1, kWitness2, kWitness3};
const Indexes kPinned = {kNorth1, kNorth2, kSouth1};

// The machines fail in turn, so `survivors` log an entry of the leader that the others lack.
void restart_after_blackout(SupervisedCluster& cluster, const Indexes& controllers,
                            const Indexes& survivors) {
  for (const ControllerIndex index : controllers) {
    if (std::ranges::count(survivors, index) == 0) cluster.kill_controllers({index});
  }
  for (const ControllerIndex index : survivors) cluster.start_commit(index);
  cluster.run_for(20ms);
  cluster.kill_controllers(controllers);
  cluster.start_controllers(controllers);
}

template <size_t kWitnessCount>
class SupervisorTest : public testing::Test, protected SupervisedCluster {
 protected:
  SupervisorTest() : SupervisedCluster(kWitnessCount) {}
  void TearDown() override { EXPECT_EQ(get_violation(), ""); }

  // With the model's check of every committed entry, no revision is lost then.
  void expect_map_survives(const Indexes& indexes) {
    ASSERT_TRUE(wait_for_quorum(indexes) && commit_revision(indexes.back())) << describe_members();
  }

  void expect_stopped(const Indexes& indexes, const std::string& reason) {
    const auto has_member = [&](ControllerIndex index) {
      return get_supervisor(index).get_member_pid() != 0;
    };
    EXPECT_FALSE(wait_until([&] { return std::ranges::any_of(indexes, has_member); }, 60s));
    EXPECT_THAT(get_status(indexes[0]).reason(), HasSubstr(reason));
  }

  void restart_controllers(const Indexes& indexes) {
    kill_controllers(indexes);
    start_controllers(indexes);
  }

  [[nodiscard]] bool wait_for_new_member(ControllerIndex index, pid_t former_pid = 0) {
    return wait_until([&] {
      const pid_t pid = get_supervisor(index).get_member_pid();
      return pid != 0 && pid != former_pid;
    });
  }

  // The leading witness proposes an entry that does not reach `unreached`, and is killed as soon as it has
  // committed it, or before it steps down. Afterwards only the link is cut.
  void commit_with_cut_link(const Indexes& unreached) {
    const Revision revision = get_committed_revision();
    cut_network(kNorth, kSouth);
    cut_network({kWitness1}, unreached);
    start_commit(kWitness1);
    std::ignore = wait_until([&] { return get_committed_revision() > revision; }, kEtcdElectionTimeout / 2);
    kill_controllers({kWitness1});
    heal_network();
    cut_network(kNorth, kSouth);
  }

  [[nodiscard]] bool wait_for_record(ControllerIndex index, const std::vector<size_t>& voter_counts) {
    return wait_until([&] {
      return std::ranges::equal(list_configurations(get_status(index).state()), voter_counts, {},
                                &VoterSet::size);
    });
  }
};

using OneWitnessTest = SupervisorTest<1>;
using ThreeWitnessTest = SupervisorTest<3>;

TEST_F(OneWitnessTest, InterruptedRestartsOfTwoMembersNeedNoConfirmation) {
  for (const ControllerIndex index : kNorth) {
    restart_controllers({index});
    ASSERT_TRUE(wait_for_new_member(index));
    kill_controllers({index});
  }
  restart_controllers(kFive);
  expect_map_survives(kFive);
}

TEST_F(OneWitnessTest, OutdatedStatusOfARestartedMemberCausesNoReplacement) {
  ASSERT_TRUE(move_leadership(kWitness1));
  const uint64_t member_id = get_status(kNorth1).member_id();
  restart_controllers({kNorth1});
  wire::PeerMessage outdated;
  ASSERT_TRUE(wait_until([&] { return get_status(kNorth1).is_join_requested(); }));
  *outdated.mutable_supervisor_status() = get_status(kNorth1);
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kFive));
  const pid_t pid = get_supervisor(kNorth1).get_member_pid();
  silent_controller = kNorth1;
  EXPECT_FALSE(wait_until(
      [&] {
        get_supervisor(kWitness1).handle_message(kFirstControllerId + kNorth1, outdated);
        return get_supervisor(kNorth1).get_member_pid() != pid;
      },
      10s));
  silent_controller.reset();
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kFive));
  EXPECT_EQ(get_status(kNorth1).member_id(), member_id);
}

TEST_F(OneWitnessTest, MemberResumesWithASiteDownIfItsControllerDidNotRestart) {
  kill_controllers(kNorth);
  ASSERT_TRUE(commit_revision(kWitness1));
  const pid_t pid = get_supervisor(kWitness1).get_member_pid();
  signal_member(kWitness1, SIGKILL);
  ASSERT_TRUE(wait_for_new_member(kWitness1, pid));
  ASSERT_NO_FATAL_FAILURE(expect_map_survives({kSouth1, kSouth2, kWitness1}));
  start_controllers(kNorth);
  expect_map_survives(kFive);
}

// South's members missed what North and the witness committed.
TEST_F(OneWitnessTest, RolledBackWitnessDoesNotResumeWithASiteThatMissedItsCommits) {
  save_image(kWitness1);
  kill_controllers(kSouth);
  ASSERT_TRUE(commit_revision(kWitness1));
  kill_controllers(kFive);
  restore_image(kWitness1);
  start_controllers({kSouth1, kSouth2, kWitness1});
  expect_stopped({kSouth1, kSouth2, kWitness1}, "confirm-restart");
  start_controllers({kNorth1});
  expect_map_survives({kNorth1, kSouth1, kSouth2, kWitness1});
}

TEST_F(OneWitnessTest, RolledBackMemberDoesNotResumeWithAWitnessThatMissedItsCommits) {
  ASSERT_TRUE(move_leadership(kNorth1));
  save_image(kSouth1);
  kill_controllers({kSouth2});
  signal_member(kWitness1, SIGSTOP);
  ASSERT_TRUE(commit_revision(kNorth1));
  kill_controllers({kNorth1, kNorth2, kSouth1});
  signal_member(kWitness1, SIGCONT);
  restore_image(kSouth1);
  start_controllers(kSouth);
  expect_stopped(kSouth, "confirm-restart");
  start_controllers({kNorth1});
  expect_map_survives({kNorth1, kSouth1, kSouth2, kWitness1});
}

TEST_F(OneWitnessTest, RestartedMajorityResumesAfterConfirmation) {
  kill_controllers(kFive);
  start_controllers(kPinned);
  expect_stopped(kPinned, "confirm-restart");
  Request request;
  request.set_action(Request::ACTION_CONFIRM_RESTART);
  request.set_evidence_code("00000000");
  EXPECT_THAT(get_supervisor(kNorth1).handle_control_request(request).refusal(), HasSubstr("does not match"));
  EXPECT_THAT(confirm_action(kNorth1, Request::ACTION_RECOVER), HasSubstr("confirm-restart"));
  ASSERT_EQ(confirm_action(kNorth1, Request::ACTION_CONFIRM_RESTART), "");
  expect_map_survives(kPinned);
}

// Only the witness, which has no vote, hears that North has a quorum.
TEST_F(OneWitnessTest, RecoveryIsRefusedInTheSiteThatALinkCutSeparatesFromThePin) {
  request_voters(kPinned);
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
  cut_network(kNorth, kSouth);
  run_for(5s);
  EXPECT_THAT(confirm_action(kSouth1, Request::ACTION_RECOVER), HasSubstr("only cut off"));
  kill_controllers(kNorth);
  run_for(5s);
  EXPECT_EQ(confirm_action(kSouth1, Request::ACTION_RECOVER), "");
}

// Two controllers in each site and no witness survive the loss of neither.
TEST_F(OneWitnessTest, UnpinningWaitsForTheWitness) {
  kill_controllers({kWitness1});
  request_voters(kPinned);
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
  request_voters(kFive);
  run_for(5s);
  expect_stopped({kSouth2}, "waits for a witness");
  start_controllers({kWitness1});
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
}

TEST_F(OneWitnessTest, UnpinnedMajorityInOneSiteReplacesMembersEndsABlackoutAndGrows) {
  request_voters(kPinned);
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
  remove_pin();
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
  for (const ControllerIndex index : kPinned) {
    ASSERT_TRUE(move_leadership(index) && commit_revision(index));
    kill_controllers({index});
    restore_image(index);
    start_controllers({index});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kPinned));
  }
  restart_after_blackout(*this, kFive, kNorth);
  ASSERT_NO_FATAL_FAILURE(expect_map_survives(kPinned));
  request_voters(kFive);
  EXPECT_TRUE(wait_until([&] { return has_requested_voters(); })) << describe_members();
}

TEST_F(OneWitnessTest, OneVoterInEachLocationGrowsOnceBothSitesHaveAnother) {
  kill_controllers({kNorth2, kSouth2});
  request_voters({kNorth1, kSouth1, kWitness1});
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
  request_voters(kFive);
  start_controllers({kNorth2});
  run_for(5s);
  expect_stopped({kNorth2}, "waits for a witness");
  start_controllers({kSouth2});
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
}

// The check that the other tests rely on can fail.
TEST(EtcdModel, ReportsTheForkAfterAWrongConfirmation) {
  SupervisedCluster cluster(1);
  cluster.save_image(kWitness1);
  cluster.kill_controllers(kSouth);
  ASSERT_TRUE(cluster.commit_revision(kWitness1));
  cluster.kill_controllers(kFive);
  cluster.restore_image(kWitness1);
  cluster.start_controllers({kSouth1, kSouth2, kWitness1});
  cluster.run_for(2s);
  ASSERT_EQ(cluster.confirm_action(kSouth1, Request::ACTION_CONFIRM_RESTART), "");
  ASSERT_TRUE(cluster.wait_for_quorum(kSouth));
  EXPECT_THAT(cluster.get_violation(), HasSubstr("another entry"));
}

TEST_F(OneWitnessTest, QuorumReturnsDuringALinkCutAfterTheWitnessAndOthersRestart) {
  for (const Indexes& indexes : {Indexes{kWitness1, kSouth1}, {kWitness1, kNorth1, kSouth1}, kFive}) {
    ASSERT_TRUE(move_leadership(kWitness1));
    cut_network(kNorth, kSouth);
    ASSERT_TRUE(commit_revision(kWitness1) && wait_for_quorum(kFive));
    restart_controllers(indexes);
    ASSERT_NO_FATAL_FAILURE(expect_map_survives({kWitness1}));
    heal_network();
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kFive));
  }
}

// The witness leads during a link cut, and stops before the others have applied its last entry.
TEST_F(OneWitnessTest, LeaderResumesDuringALinkCutWithAnEntryThatNoOtherMemberApplied) {
  for (const Indexes& unreached : {kNorth, kFive}) {
    ASSERT_TRUE(move_leadership(kWitness1) && commit_revision(kWitness1));
    commit_with_cut_link(unreached);
    start_controllers({kWitness1});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives({kWitness1}));
    heal_network();
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(kFive));
  }
}

// Only the logs of South's running members show that the witness has lost an entry.
TEST_F(OneWitnessTest, RolledBackLeaderDoesNotResumeWithoutAnEntryThatNoOtherMemberApplied) {
  ASSERT_TRUE(move_leadership(kWitness1) && commit_revision(kWitness1));
  const Revision revision = get_committed_revision();
  save_image(kWitness1);
  commit_with_cut_link(kNorth);
  ASSERT_GT(get_committed_revision(), revision);
  restore_image(kWitness1);
  start_controllers({kWitness1});
  expect_stopped({kWitness1}, "a majority lacks log entries");
  heal_network();
  expect_map_survives(kFive);
}

// North's leader still runs, so the entry that it has not applied is not committed.
TEST_F(OneWitnessTest, WitnessReturnsDuringALinkCutWithoutTheLastEntryOfARunningLeader) {
  ASSERT_TRUE(move_leadership(kNorth1));
  kill_controllers({kWitness1});
  ASSERT_TRUE(commit_revision(kNorth1));
  cut_network(kNorth, kSouth);
  start_commit(kNorth1);
  run_for(5s);
  start_controllers({kWitness1});
  expect_map_survives({kWitness1});
}

// The statuses of the killed controllers still say that they vote.
TEST_F(OneWitnessTest, RemovalRightAfterTwoFailuresWaitsForThem) {
  ASSERT_TRUE(move_leadership(kNorth1));
  kill_controllers({kNorth2, kSouth1});
  request_voters(kPinned);
  EXPECT_FALSE(wait_until([&] { return get_status(kNorth1).state().voter_record_index() > 0; }, 10s));
  ASSERT_TRUE(commit_revision(kNorth1));
  start_controllers(kFive);
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
}

// By the earlier voters, South's members and the witness are a quorum, and one of them has been rolled back.
TEST_F(OneWitnessTest, FormerVotersDoNotResumeOnTheirOldData) {
  save_image(kSouth1);
  kill_controllers({kSouth2, kWitness1});
  request_voters(kPinned);
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }));
  kill_controllers(kFive);
  restore_image(kSouth1);
  start_controllers({kNorth2, kSouth1, kSouth2, kWitness1});
  expect_stopped({kNorth2, kSouth1, kSouth2, kWitness1}, "1 reachable members hold data and a quorum is 2");
  start_controllers({kNorth1});
  expect_map_survives(kPinned);
}

// Two removed members still run with the earlier voters, among which the rolled-back one completes a quorum.
TEST_F(OneWitnessTest, RolledBackVoterDoesNotResumeBesideRunningFormerVoters) {
  const Indexes removed = {kSouth2, kWitness1};
  ASSERT_TRUE(move_leadership(kSouth1));
  save_image(kSouth1);
  cut_network(removed, kPinned);
  request_voters(kPinned);
  ASSERT_TRUE(wait_for_record(kNorth2, {3}) && commit_revision(kNorth1));
  run_for(1s);
  kill_controllers({kSouth1});
  restore_image(kSouth1);
  heal_network();
  cut_network(removed, kNorth);
  cut_network({kNorth1}, {kNorth2});
  start_controllers({kSouth1});
  expect_stopped({kSouth1}, "a majority lacks log entries");
  heal_network();
  expect_map_survives(kPinned);
}

// A running voter has missed the end of the pin, and it and the rolled-back one are two of the earlier three.
TEST_F(OneWitnessTest, RolledBackVoterDoesNotResumeBesideARunningVoterThatMissedAChange) {
  ASSERT_TRUE(move_leadership(kSouth1));
  request_voters(kPinned);
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); }) && commit_revision(kSouth1));
  save_image(kSouth1);
  ASSERT_TRUE(commit_revision(kSouth1));
  run_for(1s);
  cut_network({kNorth2}, kFive);
  request_voters(kFive);
  ASSERT_TRUE(wait_for_record(kNorth1, {5}) && commit_revision(kSouth1));
  run_for(1s);
  kill_controllers({kSouth1});
  restore_image(kSouth1);
  heal_network();
  const Indexes others = {kNorth1, kNorth2, kSouth2, kWitness1};
  cut_network(others, others);
  start_controllers({kSouth1});
  expect_stopped({kSouth1}, "a majority lacks log entries");
  heal_network();
  expect_map_survives(kFive);
}

// The witness cannot know that the absent member lags too, and would complete a quorum without the entry.
TEST_F(OneWitnessTest, RolledBackMemberDoesNotResumeBesideALaggingMemberAndAnAbsentOne) {
  ASSERT_TRUE(move_leadership(kNorth1) && commit_revision(kNorth1));
  run_for(1s);
  save_image(kWitness1);
  cut_network(kNorth, kSouth);
  ASSERT_TRUE(commit_revision(kNorth1));
  run_for(1s);
  kill_controllers({kWitness1});
  restore_image(kWitness1);
  cut_network({kNorth1}, {kNorth2});
  cut_network({kSouth2}, kFive);
  start_controllers({kWitness1});
  EXPECT_FALSE(wait_until([&] { return get_supervisor(kWitness1).get_member_pid() != 0; }, 60s));
  heal_network();
  cut_network(kNorth, {kSouth1, kSouth2, kWitness1});
  run_for(10s);
  heal_network();
  expect_map_survives(kFive);
}

// A member with a trusted log resumes with any trusted quorum, which need not see the rolled-back witness.
TEST_F(OneWitnessTest, RolledBackMemberDoesNotResumeBesideAStoppedLaggingMemberWithATrustedLog) {
  ASSERT_TRUE(move_leadership(kNorth1) && commit_revision(kNorth1));
  cut_network(kNorth, kSouth);
  ASSERT_TRUE(commit_revision(kNorth1));
  save_image(kWitness1);
  ASSERT_TRUE(commit_revision(kNorth1));
  run_for(1s);
  kill_controllers({kWitness1});
  restore_image(kWitness1);
  cut_network({kNorth1}, {kNorth2});
  cut_network({kSouth2}, kFive);
  const pid_t pid = get_supervisor(kSouth1).get_member_pid();
  signal_member(kSouth1, SIGKILL);
  start_controllers({kWitness1});
  EXPECT_FALSE(wait_until([&] { return get_supervisor(kWitness1).get_member_pid() != 0; }, 5s));

  heal_network();
  cut_network({kNorth2, kWitness1}, kFive);
  cut_network({kNorth1}, {kSouth2});
  ASSERT_TRUE(wait_for_new_member(kSouth1, pid));
  heal_network();
  cut_network(kNorth, kFive);
  run_for(10s);
  heal_network();
  expect_map_survives(kFive);
}

// Two of the three remaining voters lack the witness's last entry, which no quorum can have committed.
TEST_F(OneWitnessTest, BlackoutEndsIfOnlyTheLeavingVoterHasTheLastEntry) {
  ASSERT_TRUE(move_leadership(kWitness1));
  request_voters(kPinned);
  ASSERT_TRUE(wait_for_record(kNorth1, {3, 4}));
  run_for(50ms);
  restart_after_blackout(*this, kFive, {kWitness1});
  for (const ControllerIndex index : kPinned)
    ASSERT_LT(get_status(index).log_index(), get_status(kWitness1).log_index());
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); })) << describe_members();
}

// etcd needs three of four votes, and the two that lack the leader's last entry must not both run.
TEST_F(OneWitnessTest, BlackoutEndsIfTheLeavingVoterMissedItsAnnouncement) {
  ASSERT_TRUE(move_leadership(kNorth1));
  request_voters(kPinned);
  ASSERT_TRUE(wait_for_record(kNorth1, {4}));
  signal_member(kWitness1, SIGSTOP);
  ASSERT_TRUE(wait_for_record(kNorth2, {3, 4}));
  restart_after_blackout(*this, kFive, {kNorth1});
  ASSERT_LT(get_status(kWitness1).log_commit_index(), get_status(kNorth1).state().voter_record_index());
  for (const ControllerIndex index : {kNorth2, kSouth1})
    ASSERT_LT(get_status(index).log_index(), get_status(kNorth1).log_index());
  ASSERT_TRUE(wait_until([&] { return has_requested_voters(); })) << describe_members();
}

// etcd needs three of four votes, and one of the three reachable voters is outdated.
TEST_F(OneWitnessTest, ConfirmationResumesALeavingVoterThatMissedItsAnnouncement) {
  ASSERT_TRUE(move_leadership(kNorth1));
  request_voters(kPinned);
  ASSERT_TRUE(wait_for_record(kNorth1, {4}));
  signal_member(kWitness1, SIGSTOP);
  ASSERT_TRUE(wait_for_record(kNorth2, {3, 4}));
  restart_after_blackout(*this, kFive, {kNorth1});
  kill_controllers({kSouth1});
  ASSERT_LT(get_status(kWitness1).log_commit_index(), get_status(kNorth1).state().voter_record_index());
  expect_stopped({kWitness1, kNorth1, kNorth2}, "confirm-restart");
  ASSERT_EQ(confirm_action(kNorth1, Request::ACTION_CONFIRM_RESTART), "");
  expect_map_survives(kNorth);
}

TEST_F(ThreeWitnessTest, AnyControllerReturnsEmptyOrRolledBackWhileASiteIsDown) {
  const Indexes survivors = {kSouth1, kSouth2, kWitness1, kWitness2, kWitness3};
  for (const ControllerIndex index : {kSouth1, kWitness2}) save_image(index);
  kill_controllers(kNorth);
  for (const ControllerIndex index : survivors) {
    ASSERT_TRUE(move_leadership(index) && commit_revision(index));
    kill_controllers({index});
    restore_image(index);
    start_controllers({index});
    ASSERT_NO_FATAL_FAILURE(expect_map_survives(survivors));
  }
}

TEST_F(ThreeWitnessTest, FiveEndABlackoutAndFourNeedAConfirmation) {
  save_image(kWitness1);
  kill_controllers({kSouth1, kSouth2, kWitness2});
  ASSERT_TRUE(commit_revision(kWitness1));
  kill_controllers(kSeven);
  restore_image(kWitness1);
  start_controllers({kSouth1, kSouth2, kWitness1, kWitness2});
  expect_stopped({kSouth1, kSouth2, kWitness1, kWitness2}, "confirm-restart");
  start_controllers({kWitness3});
  expect_map_survives({kSouth1, kSouth2, kWitness1, kWitness2, kWitness3});
}

class RandomBlackoutTest : public testing::TestWithParam<uint64_t> {};

// Blackouts at or soon after the records of a change, while one member may hang. Odd seeds roll one back.
TEST_P(RandomBlackoutTest, MapNeverForksAndChangesCompleteWithoutAnOperator) {
  const uint64_t seed = GetParam();
  SupervisedCluster cluster(seed % 4 < 2 ? 1 : 3, seed);
  sim::Random& random = cluster.get_random();
  const Indexes& controllers = cluster.get_first_controllers();
  const ControllerIndex damaged = random.choose(controllers);
  ASSERT_TRUE(cluster.move_leadership(random.choose(controllers)));
  for (const Indexes& voters : {kPinned, controllers}) {
    cluster.request_voters(voters);
    for (int step = 0; step < 40 && !cluster.has_requested_voters(); ++step) {
      const ControllerIndex observer = random.choose(controllers);
      const uint64_t record_index = cluster.get_status(observer).state().voter_record_index();
      const bool has_progressed = cluster.wait_until([&] {
        return cluster.get_status(observer).state().voter_record_index() > record_index ||
               cluster.has_requested_voters();
      });
      ASSERT_EQ(cluster.get_violation(), "") << cluster.describe_members();
      if (!has_progressed && seed % 2 == 1) return;
      if (!has_progressed) {
        ASSERT_TRUE(cluster.does_manual_require_confirmation()) << cluster.describe_members();
        ASSERT_THAT(cluster.describe_members(), HasSubstr("confirm-restart"));
        fmt::print("seed {} needs a confirmation\n", seed);
        ASSERT_EQ(cluster.confirm_action(kNorth1, Request::ACTION_CONFIRM_RESTART), "");
        ASSERT_TRUE(cluster.wait_until([&] { return cluster.has_requested_voters(); }))
            << cluster.describe_members();
        break;
      }
      if (random.draw_chance(0.3)) cluster.save_image(damaged);
      if (random.draw_chance(0.3)) cluster.signal_member(random.choose(controllers), SIGSTOP);
      if (random.draw_chance(0.4)) continue;
      cluster.run_for(random.draw_logarithmic_duration(1ms, 400ms));
      restart_after_blackout(cluster, controllers, {random.choose(controllers), random.choose(controllers)});
      if (seed % 2 == 0 || random.draw_chance(0.5)) continue;
      cluster.kill_controllers({damaged});
      cluster.restore_image(damaged);
      cluster.start_controllers({damaged});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBlackoutTest, testing::Range<uint64_t>(0, 32));

class RandomFaultTest : public testing::TestWithParam<uint64_t> {};

Indexes draw_controllers(sim::Random& random) {
  const std::vector<Indexes> groups = {
      kNorth, kSouth, kSeven, {random.choose(kSeven), random.choose(kSeven)}};
  return random.draw_chance(0.4) ? Indexes{random.choose(kSeven)} : random.choose(groups);
}

// Crashes, cuts and changes of the voters at random moments. Odd seeds also roll one member back or empty it.
TEST_P(RandomFaultTest, MapNeverForksAndChangesCompleteAfterCrashes) {
  const uint64_t seed = GetParam();
  SupervisedCluster cluster(seed % 4 < 2 ? 1 : 3, seed);
  sim::Random& random = cluster.get_random();
  const std::vector<Indexes> voter_sets = {
      kFive, kSeven, kPinned, {kSouth1, kSouth2, kWitness1}, {kNorth1, kNorth2, kSouth1, kSouth2, kWitness3}};
  const ControllerIndex damaged = random.choose(kSeven);
  cluster.start_controllers(kSeven);
  for (int step = 0; step < 40; ++step) {
    const int64_t kind = random.draw_integer(0, 11);
    const Indexes indexes = draw_controllers(random);
    spdlog::info("step {}: kind {} on {}", step, kind,
                 fmt::join(std::vector<int>(indexes.begin(), indexes.end()), " "));
    if (kind <= 1) cluster.request_voters(random.choose(voter_sets));
    if (kind == 2 || kind == 3) cluster.kill_controllers(indexes);
    if (kind >= 3 && kind <= 6) cluster.start_controllers(kind == 3 ? indexes : kSeven);
    if (kind == 5 || kind == 6) cluster.heal_network();
    if (kind == 7) cluster.cut_network(indexes, draw_controllers(random));
    if (kind == 8) cluster.signal_member(indexes[0], SIGKILL);
    if (kind == 9) cluster.save_image(damaged);
    if (kind >= 10 && seed % 2 == 1) {
      cluster.kill_controllers({damaged});
      cluster.restore_image(damaged);
      cluster.start_controllers({damaged});
    }
    if (cluster.is_running(indexes[0])) cluster.start_commit(indexes[0]);
    cluster.run_for(random.draw_logarithmic_duration(20ms, 4s));
    ASSERT_EQ(cluster.get_violation(), "") << cluster.describe_members();
  }
  cluster.heal_network();
  cluster.start_controllers(kSeven);
  const auto wait_for_voters = [&] {
    return cluster.wait_until([&] { return cluster.has_requested_voters(); }, 180s);
  };
  if (!wait_for_voters() && seed % 2 == 0) {
    ASSERT_TRUE(cluster.does_manual_require_confirmation()) << cluster.describe_members();
    ASSERT_THAT(cluster.describe_members(), HasSubstr("confirm-restart"));
    fmt::print("seed {} needs a confirmation\n", seed);
    ASSERT_EQ(cluster.confirm_action(kNorth1, Request::ACTION_CONFIRM_RESTART), "");
    ASSERT_TRUE(wait_for_voters()) << cluster.describe_members();
  }
  EXPECT_EQ(cluster.get_violation(), "") << cluster.describe_members();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(0, 80));
// Each of these has left a change without a quorum.
INSTANTIATE_TEST_SUITE_P(FailedSeeds, RandomFaultTest,
                         testing::Values(724, 1440, 1502, 1514, 1658, 10100642, 10100790));

}  // namespace
}  // namespace twinstore
