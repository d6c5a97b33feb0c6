#include <csignal>

#include "controller/etcd/voter_record.h"
#include "tests/etcd/etcd_cluster.h"

namespace twinstore {
namespace {

const std::vector kAll(kAllControllers.begin(), kAllControllers.end());
const std::vector kPinned = {kNorth1, kNorth2, kSouth1};

class MembershipTest : public EtcdClusterTest {
 protected:
  void SetUp() override { start_cluster(); }

  // As the controllers beside these supervisors would, from their maps.
  void set_pinned(const std::vector<ControllerIndex>& indexes, bool is_pinned) {
    wire::ClusterSettings settings = make_initial_map(get_config(kNorth1)).settings();
    if (is_pinned) settings.mutable_quorum_pin()->add_other_voters(kFirstControllerId + kSouth1);
    for (const ControllerIndex index : indexes) get_supervisor(index).set_controllers(settings);
  }

  wire::SupervisorState get_state(ControllerIndex index) {
    return get_supervisor(index).make_status().state();
  }

  [[nodiscard]] bool wait_for_voters(const std::vector<ControllerIndex>& voters) {
    VoterSet expected;
    for (const ControllerIndex index : voters) expected.insert(kFirstControllerId + index);
    const auto has_record = [&](ControllerIndex index) {
      return list_configurations(get_state(index)) == std::vector{expected};
    };
    return wait_until([&] { return std::ranges::all_of(voters, has_record); }) && wait_for_quorum(voters);
  }

  [[nodiscard]] bool wait_for_record(ControllerIndex index, const std::vector<size_t>& voter_counts) {
    return wait_until([&] {
      return std::ranges::equal(list_configurations(get_state(index)), voter_counts, {}, &VoterSet::size);
    });
  }

  // `leader` fails last, and logs an entry that the others lack.
  void restart_after_blackout(ControllerIndex leader) {
    std::vector others = kAll;
    std::erase(others, leader);
    kill_controllers(others);
    EXPECT_FALSE(commit_update(leader, make_next_update()));
    kill_controllers({leader});
    start_controllers(kAll);
    set_pinned(kAll, true);
  }
};

// Each blackout comes when a record has reached `stored_count` supervisors: its writer alone, or all of them,
// which is when etcd gets the change.
TEST_F(MembershipTest, ChangesCompleteWithoutAnOperatorAfterABlackoutAtEachAnnouncement) {
  for (const bool is_pinned : {true, false}) {
    set_pinned(kAll, is_pinned);
    std::set<PeerId> interrupted;
    for (const size_t stored_count : {size_t{1}, kAll.size()}) {
      PeerId changing = 0;
      const auto has_new_announcement = [&](ControllerIndex index) {
        const PeerId voter = get_changing_voter(get_state(index));
        if (voter == 0 || interrupted.contains(voter)) return false;
        changing = voter;
        return true;
      };
      ASSERT_TRUE(wait_until([&] {
        return std::cmp_greater_equal(std::ranges::count_if(kAll, has_new_announcement), stored_count);
      }));
      interrupted.insert(changing);
      kill_controllers(kAll);
      start_controllers(kAll);
      set_pinned(kAll, is_pinned);
    }
    ASSERT_TRUE(wait_for_voters(is_pinned ? kPinned : kAll));
    commit_next(kNorth1);
  }
}

TEST_F(MembershipTest, BlackoutEndsIfOnlyTheLeavingVoterHasTheLastEntry) {
  ASSERT_NO_FATAL_FAILURE(move_leadership(kWitness));
  set_pinned(kAll, true);
  ASSERT_TRUE(wait_for_record(kNorth1, {3, 4}));
  restart_after_blackout(kWitness);
  ASSERT_TRUE(wait_for_voters(kPinned));
}

// etcd lets a member vote whichever configuration it knows.
TEST_F(MembershipTest, BlackoutEndsWithTheVoteOfAMemberThatMissedItsAnnouncement) {
  ASSERT_NO_FATAL_FAILURE(move_leadership(kNorth1));
  set_pinned(kAll, true);
  ASSERT_TRUE(wait_for_record(kNorth1, {4}));
  const bool has_witness = list_possible_voters(get_state(kNorth1)).contains(kFirstControllerId + kWitness);
  const pid_t pid = get_supervisor(has_witness ? kWitness : kSouth2).get_member_pid();
  ASSERT_GT(pid, 0);
  kill(pid, SIGSTOP);
  ASSERT_TRUE(wait_for_record(kNorth1, {3, 4}));
  restart_after_blackout(kNorth1);
  ASSERT_TRUE(wait_for_voters(kPinned));
}

}  // namespace
}  // namespace twinstore
