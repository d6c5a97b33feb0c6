// Every fault of list_faults() after every step of each change of the voters, on production supervisors.

#include <gtest/gtest.h>

#include <csignal>

#include "tests/supervisor/supervised_cluster.h"

namespace twinstore {
namespace {

const Indexes kNorth = {kNorth1, kNorth2};
const Indexes kSouth = {kSouth1, kSouth2};
const Indexes kFive = {kNorth1, kNorth2, kSouth1, kSouth2, kWitness1};
const Indexes kSeven = {kNorth1, kNorth2, kSouth1, kSouth2, kWitness1, kWitness2, kWitness3};
const Indexes kPinnedToSouth = {kNorth1, kSouth1, kSouth2};

struct Change {
  const char* name;
  Indexes before;
  Indexes after;
};

enum class FaultKind : uint8_t {
  kSiteLoss,
  kLinkCut,
  kBlackout,
  kCrash,
  kEmptyDisk,
  kRollback,
  kMemberCrash
};

struct Fault {
  FaultKind kind;
  Indexes targets;
  // When the change begins.
  ControllerIndex leader = kSouth1;
};

std::ostream& operator<<(std::ostream& stream, const Change& change) { return stream << change.name; }

std::vector<Fault> list_faults(const Change& change, FaultKind kind) {
  std::vector<Fault> faults;
  const bool is_pinned = change.before == kPinnedToSouth || change.after == kPinnedToSouth;
  for (const ControllerIndex leader : {kNorth1, kSouth1, kWitness1}) {
    if (kind == FaultKind::kLinkCut || kind == FaultKind::kBlackout) faults.push_back({kind, kSeven, leader});
    if (kind == FaultKind::kSiteLoss) faults.push_back({kind, kNorth, leader});
    if (kind == FaultKind::kSiteLoss && !is_pinned) faults.push_back({kind, kSouth, leader});
  }
  if (!faults.empty()) return faults;
  for (const ControllerIndex index : kSeven) {
    if (std::ranges::count(change.before, index) + std::ranges::count(change.after, index) > 0)
      faults.push_back({kind, {index}});
  }
  return faults;
}

// Returns false if the change has fewer steps.
bool run_steps(SupervisedCluster& cluster, int step_count) {
  for (int step = 0; step < step_count; ++step) {
    if (cluster.has_requested_voters()) return false;
    const std::string membership = cluster.describe_membership();
    EXPECT_TRUE(cluster.wait_until(
        [&] { return cluster.describe_membership() != membership || cluster.has_requested_voters(); }));
  }
  return true;
}

void inject_fault(SupervisedCluster& cluster, const Fault& fault) {
  if (fault.kind == FaultKind::kMemberCrash) return cluster.signal_member(fault.targets[0], SIGKILL);
  fault.kind == FaultKind::kLinkCut ? cluster.cut_network(kNorth, kSouth)
                                    : cluster.kill_controllers(fault.targets);
  if (fault.kind == FaultKind::kEmptyDisk || fault.kind == FaultKind::kRollback)
    cluster.restore_image(fault.targets[0]);
}

// Within the 30 s that a failover may take.
bool can_commit(SupervisedCluster& cluster) {
  const Revision revision = cluster.get_committed_revision();
  for (int attempt = 0; attempt < 30 && cluster.get_committed_revision() == revision; ++attempt) {
    for (const ControllerIndex index : kSeven) {
      if (cluster.is_running(index) && cluster.get_supervisor(index).is_leader()) cluster.start_commit(index);
    }
    cluster.run_for(1s);
  }
  return cluster.get_committed_revision() > revision;
}

class InterruptedChangeTest : public testing::TestWithParam<std::tuple<Change, FaultKind>> {};

TEST_P(InterruptedChangeTest, QuorumSurvivesASiteAndTheChangeCompletesWithoutAnOperator) {
  const auto& [change, kind] = GetParam();
  for (const Fault& fault : list_faults(change, kind)) {
    for (int step_count = 1;; ++step_count) {
      SCOPED_TRACE(fmt::format("controller {}, leader {}, after {} steps", int{fault.targets[0]},
                               int{fault.leader}, step_count));
      SupervisedCluster cluster(change.before == kSeven ? 3 : 1);
      if (change.before == kPinnedToSouth) cluster.request_voters(change.before);
      ASSERT_TRUE(cluster.wait_until([&] { return cluster.has_requested_voters(); }));
      if (std::ranges::count(change.before, fault.leader) > 0)
        ASSERT_TRUE(cluster.move_leadership(fault.leader));
      cluster.start_controllers(change.after);
      if (kind == FaultKind::kRollback) cluster.save_image(fault.targets[0]);
      cluster.request_voters(change.after);
      if (!run_steps(cluster, step_count)) break;

      inject_fault(cluster, fault);
      cluster.run_for(2s);
      if (kind == FaultKind::kSiteLoss || kind == FaultKind::kLinkCut)
        EXPECT_TRUE(can_commit(cluster)) << cluster.describe_members();
      cluster.heal_network();
      cluster.start_controllers(change.before);
      cluster.start_controllers(change.after);
      EXPECT_TRUE(cluster.wait_until([&] { return cluster.has_requested_voters(); }))
          << cluster.describe_members();
      EXPECT_EQ(cluster.get_violation(), "");
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Changes, InterruptedChangeTest,
    testing::Combine(
        testing::Values(Change{"pin", kFive, kPinnedToSouth}, Change{"unpin", kPinnedToSouth, kFive},
                        Change{"add witnesses", kFive, kSeven}, Change{"remove witnesses", kSeven, kFive},
                        Change{"move the witness", kFive, {kNorth1, kNorth2, kSouth1, kSouth2, kWitness2}}),
        testing::Values(FaultKind::kSiteLoss, FaultKind::kLinkCut, FaultKind::kBlackout, FaultKind::kCrash,
                        FaultKind::kEmptyDisk, FaultKind::kRollback, FaultKind::kMemberCrash)));

}  // namespace
}  // namespace twinstore
