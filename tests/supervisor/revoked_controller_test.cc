// For every leader, every controller or site whose supervisors the others refuse while etcd keeps its
// connections.

#include <gtest/gtest.h>

#include <csignal>

#include "tests/supervisor/supervised_cluster.h"

namespace twinstore {
namespace {

struct Revocation {
  size_t witness_count;
  ControllerIndex leader;
  std::set<ControllerIndex> revoked;
};

std::ostream& operator<<(std::ostream& stream, const Revocation& revocation) {
  return stream << fmt::format(
             "{} witnesses, leader {}, revoked {}", revocation.witness_count, int{revocation.leader},
             fmt::join(std::vector<int>(revocation.revoked.begin(), revocation.revoked.end()), " "));
}

// One controller of each role stands for the others.
std::vector<Revocation> list_revocations() {
  std::vector<Revocation> revocations;
  for (const size_t witness_count : {1, 3}) {
    for (const ControllerIndex leader : {kNorth1, kSouth2, kWitness1}) {
      for (const auto& revoked :
           std::vector<std::set<ControllerIndex>>{{kNorth1}, {kSouth2}, {kWitness1}, {kNorth1, kNorth2}})
        revocations.push_back({witness_count, leader, revoked});
    }
  }
  return revocations;
}

class RevokedControllerTest : public testing::TestWithParam<Revocation>, protected SupervisedCluster {
 protected:
  RevokedControllerTest() : SupervisedCluster(GetParam().witness_count) {
    EXPECT_TRUE(move_leadership(GetParam().leader));
    revoked_controllers = GetParam().revoked;
    std::erase_if(others, [&](ControllerIndex index) { return revoked_controllers.contains(index); });
  }
  void TearDown() override { EXPECT_EQ(get_violation(), ""); }

  Indexes list_active_controllers() {
    Indexes active = get_first_controllers();
    std::erase_if(active, [&](ControllerIndex index) { return !get_supervisor(index).is_leader(); });
    return active;
  }

  bool has_one_accepted_active_controller() {
    const Indexes active = list_active_controllers();
    return active.size() == 1 && !revoked_controllers.contains(active[0]);
  }

  Indexes others = get_first_controllers();
};

TEST_P(RevokedControllerTest, OneOfTheOthersIsActiveAndRestartsMembers) {
  EXPECT_FALSE(wait_until([&] { return list_active_controllers().size() > 1; }, 6s));
  EXPECT_FALSE(wait_until([&] { return !has_one_accepted_active_controller(); }, 10s)) << describe_members();
  if (others.size() == 3) return;
  const ControllerIndex restarted = others[0] == list_active_controllers().at(0) ? others[1] : others[0];
  kill_controllers({restarted});
  start_controllers({restarted});
  EXPECT_TRUE(wait_for_quorum(others)) << describe_members();
}

// A controller of an earlier release commits whomever it hears, and keeps the leadership.
TEST_P(RevokedControllerTest, OneThatKeepsCommittingLosesItsMember) {
  for (const ControllerIndex index : revoked_controllers) get_machine(index).can_transfer_leadership = false;
  const ControllerIndex rival = *revoked_controllers.begin();
  for (int round = 0; round < 20; ++round) {
    start_commit(rival);
    run_for(500ms);
    for (const ControllerIndex index : list_active_controllers()) start_commit(index);
    run_for(500ms);
  }
  EXPECT_FALSE(get_status(rival).has_quorum()) << describe_members();
  EXPECT_TRUE(has_one_accepted_active_controller()) << describe_members();
  for (const ControllerIndex index : revoked_controllers) get_machine(index).can_transfer_leadership = true;
  revoked_controllers.clear();
  EXPECT_TRUE(wait_until([&] { return has_requested_voters(); })) << describe_members();
}

// A leader announces the commit of its own removal one tick later, so only this member knows of it.
TEST_P(RevokedControllerTest, MemberCrashesAsSoonAsItsRemovalIsCommitted) {
  for (const ControllerIndex index : revoked_controllers) get_machine(index).can_transfer_leadership = false;
  const ControllerIndex rival = *revoked_controllers.begin();
  const std::string member_line = fmt::format("member {}:", get_status(rival).member_id());
  const auto is_removed = [&] { return describe_membership().find(member_line) == std::string::npos; };
  for (int round = 0; round < 40 && !wait_until(is_removed, 500ms); ++round) {
    for (const ControllerIndex index : round % 2 == 0 ? Indexes{rival} : list_active_controllers())
      start_commit(index);
  }
  ASSERT_TRUE(is_removed()) << describe_members();
  signal_member(rival, SIGKILL);
  for (const ControllerIndex index : revoked_controllers) get_machine(index).can_transfer_leadership = true;
  EXPECT_TRUE(wait_until([&] { return has_one_accepted_active_controller(); })) << describe_members();
  revoked_controllers.clear();
  EXPECT_TRUE(wait_until([&] { return has_requested_voters(); })) << describe_members();
}

INSTANTIATE_TEST_SUITE_P(Revocations, RevokedControllerTest, testing::ValuesIn(list_revocations()));

}  // namespace
}  // namespace twinstore
