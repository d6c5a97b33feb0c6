// The commands that fence or abandon data act only on evidence that is newer than the command (LD7), and have
// one effect however often they run.
#include <gmock/gmock.h>

#include "controller/controller.h"
#include "sim/machine_operator.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using PendingChange = std::shared_ptr<std::optional<Result<v1::ChangeResponse>>>;
using testing::HasSubstr;

class DestructiveCommandTest : public ScenarioTest {
 protected:
  const ClusterMap& get_map() { return get_cluster().get_map(); }
  std::string get_name(DiskId disk) { return get_map().get_disk(disk).name(); }

  PendingChange start_change(const std::string& method, const google::protobuf::Message& request,
                             NodeId node) {
    const auto pending = std::make_shared<PendingChange::element_type>();
    get_cluster()
        .add_client(kNorth, {node})
        .call_admin<v1::ChangeResponse>(
            method, request, {.timeout = 10s},
            [pending](Result<v1::ChangeResponse> result) { *pending = std::move(result); });
    return pending;
  }

  Result<v1::ChangeResponse> wait_for_change(const PendingChange& pending) {
    EXPECT_TRUE(wait_until([&] { return pending->has_value(); }));
    return pending->value();
  }

  void expect_refusal(const PendingChange& pending, const std::string& message) {
    const Result<v1::ChangeResponse> response = wait_for_change(pending);
    ASSERT_FALSE(response) << response->description();
    EXPECT_THAT(response.error().message, HasSubstr(message));
  }

  PendingChange start_replacement(DiskId disk, NodeId node) {
    v1::ReplaceDiskRequest request;
    request.set_disk(get_name(disk));
    return start_change("ReplaceDisk", request, node);
  }

  std::vector<DiskId> list_members() {
    std::vector<DiskId> disks;
    for (const wire::Member& member : get_volume().config().members()) disks.push_back(member.disk());
    return disks;
  }

  // Returns a disk that has an unlisted copy of volume 1, and whose node is off.
  DiskId stop_former_member() {
    start_cluster({.copies_per_site = 1, .scrub_interval = 24h});
    EXPECT_TRUE(put_text("saved"));
    run_for(3s);
    const DiskId disk = get_south_member();
    cut_power({disk});
    EXPECT_TRUE(get_scenario().get_world().run_until(
        [&] {
          return std::ranges::none_of(get_map().get_all_volumes(), [&](const auto& entry) {
            return get_copy_disks(entry.second).contains(disk);
          });
        },
        kRecoveryTimeout));
    run_for(5s);
    return disk;
  }

  NodeId find_node_without_copy(DiskId excluded) {
    return *std::ranges::find_if(nodes_ = get_cluster().list_nodes(),
                                 [&](NodeId node) { return node != excluded && !is_member(node); });
  }

 private:
  std::vector<NodeId> nodes_;
};

enum class Failure : uint8_t { kPowerLoss, kHang, kPowerLossBehindDelayedReports };

// The failure precedes the command, and the controllers have yet to detect it.
class UndetectedFailureTest : public DestructiveCommandTest, public testing::WithParamInterface<Failure> {
 protected:
  void inject_failure(const std::vector<DiskId>& disks) {
    if (GetParam() == Failure::kHang) {
      for (const DiskId disk : disks) get_cluster().get_disk(disk).hang();
      return;
    }
    if (GetParam() == Failure::kPowerLossBehindDelayedReports) {
      std::vector<PeerId> controllers = get_cluster().list_peers();
      std::erase_if(controllers, std::not_fn(is_controller));
      get_network().add_fault(
          {.sources = disks, .targets = controllers, .is_symmetric = false, .extra_latency = 300ms});
      run_for(2s);
    }
    cut_power(disks);
  }
};

TEST_P(UndetectedFailureTest, ReplaceKeepsTheLastCopy) {
  start_cluster(2);
  ASSERT_TRUE(put_text("saved"));
  std::vector<DiskId> others = list_members();
  const DiskId last_disk = others.front();
  std::erase(others, last_disk);
  inject_failure(others);
  expect_refusal(start_replacement(last_disk, last_disk), "fewer than two disk groups");
  EXPECT_TRUE(get_map().get_disk(last_disk).fenced_uuids().empty());
}

TEST_P(UndetectedFailureTest, ReplaceAndRemoveKeepAFormerCopy) {
  const DiskId former_member = stop_former_member();
  const NodeId node = find_node_without_copy(former_member);
  inject_failure(list_members());
  v1::RemoveDisksRequest request;
  request.set_node(get_map().get_node(former_member).name());
  for (const PendingChange& pending :
       {start_replacement(former_member, node), start_change("RemoveDisks", request, node)})
    expect_refusal(pending, "may have their last copy on disk " + get_name(former_member));
}

TEST_P(UndetectedFailureTest, DeclareLostNamesTheVolumeThatMayNeedAFormerCopy) {
  const DiskId former_member = stop_former_member();
  const NodeId node = find_node_without_copy(former_member);
  inject_failure(list_members());
  v1::DeclareLostRequest request;
  request.add_names(get_name(former_member));
  request.set_is_dry_run(true);
  EXPECT_THAT(wait_for_change(start_change("DeclareLost", request, node)).value().evidence(),
              testing::Contains("  " + get_name(former_member) + ": lost, may have held a former copy"));
}

INSTANTIATE_TEST_SUITE_P(Failures, UndetectedFailureTest,
                         testing::Values(Failure::kPowerLoss, Failure::kHang,
                                         Failure::kPowerLossBehindDelayedReports));

TEST_F(DestructiveCommandTest, AcceptLossWaitsForAFormerMemberThatNeverReported) {
  const DiskId former_member = stop_former_member();
  const std::vector<DiskId> members = list_members();
  for (const DiskId disk : members) get_cluster().get_disk(disk).fail();
  run_for(3s);
  for (const DiskId disk : members) ASSERT_TRUE(declare_disk_lost(disk));
  // The invariants do not allow for a salvage.
  ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
  get_scenario().get_world().ignore_violations();
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_FALSE(response) << response->evidence(0);
  EXPECT_THAT(response.error().message, testing::EndsWith("declare them lost: " + get_name(former_member)));
  restart({former_member});
  run_for(5s);
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(read_value().text(), "saved");
  for (const DiskId disk : members) get_cluster().get_disk(disk).wipe();
}

TEST_F(DestructiveCommandTest, DeclareLostSelectsASplitMachineUnlessAnotherOfItsNodesWorks) {
  start_cluster({.disks_per_node = 2});
  const std::string name = get_map().get_node(1).name();
  ASSERT_EQ(get_map().get_machines().get_name(1), name);
  v1::SetSuspendedRequest suspension;
  suspension.set_machine(name);
  suspension.set_is_suspended(true);
  ASSERT_TRUE(wait_for_change(start_change("SetSuspended", suspension, 2)));
  run_for(1s);
  const NodeId new_node =
      wait_for_change(start_change("AddDisks", make_disk_handover(get_map(), 2), 2)).value().node_id();
  run_for(2s);
  suspension.set_is_suspended(false);
  ASSERT_TRUE(wait_for_change(start_change("SetSuspended", suspension, 2)));
  v1::DeclareLostRequest request;
  request.add_names(name);
  request.set_is_dry_run(true);
  for (const auto& [node, ending] : {std::pair<NodeId, const char*>{1, ": d1"}, {new_node, ": d1, d2"}}) {
    cut_power({node});
    run_for(3s);
    EXPECT_THAT(wait_for_change(start_change("DeclareLost", request, 2)).value().description(),
                testing::EndsWith(ending));
  }
}

enum class Command : uint8_t {
  kReplace,
  kRemoveDisk,
  kRemoveNode,
  kRemoveMachine,
  kDeclareLost,
  kAcceptLoss
};

class RepeatedCommandTest : public DestructiveCommandTest, public testing::WithParamInterface<Command> {
 protected:
  // The calls go through the last node.
  static constexpr NodeId kEntryNode = 12;

  void SetUp() override {
    start_cluster({.nodes_per_site = 6,
                   .nodes_per_machine = 2,
                   .disks_per_node = 2,
                   .copies_per_site = 1,
                   .scrub_interval = 24h});
    ASSERT_TRUE(put_text("saved"));
    run_for(1s);
    switch (GetParam()) {
      case Command::kReplace:
        set_request<v1::ReplaceDiskRequest>("ReplaceDisk").set_disk(get_name(1));
        return drain_first_machine();
      case Command::kRemoveDisk:
        set_request<v1::RemoveDisksRequest>("RemoveDisks").set_disk(get_name(1));
        return drain_first_machine();
      case Command::kRemoveNode:
        set_request<v1::RemoveDisksRequest>("RemoveDisks").set_node(get_map().get_node(1).name());
        return drain_first_machine();
      case Command::kRemoveMachine:
        set_request<v1::RemoveDisksRequest>("RemoveDisks").set_machine(get_map().get_machines().get_name(1));
        return drain_first_machine();
      case Command::kDeclareLost: {
        auto& request = set_request<v1::DeclareLostRequest>("DeclareLost");
        for (const DiskId disk : fail_members()) request.add_names(get_name(disk));
        return add_confirmation(request);
      }
      case Command::kAcceptLoss: {
        for (const DiskId disk : fail_members()) ASSERT_TRUE(declare_disk_lost(disk));
        get_scenario().get_world().ignore_violations();
        auto& request = set_request<v1::AcceptLossRequest>("AcceptLoss");
        request.add_volumes(1);
        return add_confirmation(request);
      }
    }
  }

  // The hardware or the data is gone for good.
  void TearDown() override { EXPECT_EQ(get_scenario().get_world().get_violation(), std::nullopt); }

  // The fences, removals and salvages in the map.
  std::string describe_effects() {
    std::string text = fmt::format("{} removed disks, {} removed nodes", get_map().get_removed_disks().size(),
                                   get_map().get_removed_nodes().size());
    for (const auto& [id, disk] : get_map().get_disks()) {
      for (const std::string& uuid : disk.fenced_uuids()) text += fmt::format("; {} of disk {}", uuid, id);
    }
    for (const auto& [id, volume] : get_map().get_all_volumes()) {
      if (volume.salvage_epoch() != 0) text += fmt::format("; salvage {} of {}", volume.salvage_epoch(), id);
    }
    return text;
  }

  PendingChange start_command() {
    record_effects();
    return start_change(method_, *request_, kEntryNode);
  }

  // Runs the simulation, and records each change of describe_effects().
  void run_until(const std::function<bool()>& condition) {
    EXPECT_TRUE(wait_until([&] {
      record_effects();
      return condition();
    }));
  }

  // Requires that a success has had the effect.
  bool finish_command(const PendingChange& pending) {
    run_until([&] { return pending->has_value(); });
    if (pending->value()) EXPECT_GT(effects_.size(), 1);
    return pending->value().has_value();
  }

  void expect_one_effect() {
    run_for(5s);
    record_effects();
    EXPECT_THAT(effects_, testing::SizeIs(2));
    if (GetParam() < Command::kDeclareLost) EXPECT_EQ(read_value().text(), "saved");
  }

  // Cuts the power of the active controller once `condition` holds, and then repeats the command.
  void interrupt_command(const std::function<bool()>& condition) {
    const PendingChange pending = start_command();
    run_until(condition);
    for (const PeerId peer : get_cluster().list_peers()) {
      if (is_controller(peer) && get_cluster().get_controller(peer).is_active()) restart({peer});
    }
    finish_command(pending);
    run_for(10s);
    finish_command(start_command());
    expect_one_effect();
  }

  std::vector<std::string> effects_;

 private:
  template <typename Request>
  Request& set_request(std::string method) {
    method_ = std::move(method);
    request_ = std::make_unique<Request>();
    return static_cast<Request&>(*request_);
  }

  void add_confirmation(auto& request) {
    request.set_is_dry_run(true);
    const Result<v1::ChangeResponse> evidence = wait_for_change(start_change(method_, request, kEntryNode));
    ASSERT_TRUE(evidence) << evidence.error().message;
    request.set_confirmation_code(evidence->confirmation_code());
    request.set_is_dry_run(false);
  }

  void drain_first_machine() {
    v1::SetDrainingRequest request;
    request.set_machine(get_map().get_machines().get_name(1));
    request.set_is_draining(true);
    ASSERT_TRUE(wait_for_change(start_change("SetDraining", request, kEntryNode)));
    run_for(20s);
  }

  std::vector<DiskId> fail_members() {
    const std::vector<DiskId> members = list_members();
    for (const DiskId disk : members) get_cluster().get_disk(disk).fail();
    run_for(5s);
    return members;
  }

  void record_effects() {
    if (std::exchange(recorded_revision_, get_map().get_revision()) == get_map().get_revision()) return;
    if (std::string text = describe_effects(); effects_.empty() || effects_.back() != text)
      effects_.push_back(std::move(text));
  }

  std::string method_;
  std::unique_ptr<google::protobuf::Message> request_;
  Revision recorded_revision_ = 0;
};

TEST_P(RepeatedCommandTest, RunsInSequence) {
  ASSERT_TRUE(finish_command(start_command()));
  for (const Duration pause : {0s, 5s}) {
    run_for(pause);
    finish_command(start_command());
  }
  expect_one_effect();
}

TEST_P(RepeatedCommandTest, RunsAtOnce) {
  for (const PendingChange& pending : {start_command(), start_command()}) finish_command(pending);
  expect_one_effect();
}

TEST_P(RepeatedCommandTest, IsInterruptedWhileItWaitsForReports) {
  const std::shared_ptr<const int> call_count =
      count_messages([](const Message& message) { return message.admin_call().has_ticket(); });
  Revision revision = 0;
  interrupt_command([&] {
    if (*call_count == 0) revision = get_map().get_revision();
    return get_map().get_revision() > revision;
  });
}

TEST_P(RepeatedCommandTest, IsInterruptedBeforeItsReply) {
  interrupt_command([&] { return effects_.size() > 1; });
}

INSTANTIATE_TEST_SUITE_P(Commands, RepeatedCommandTest,
                         testing::Values(Command::kReplace, Command::kRemoveDisk, Command::kRemoveNode,
                                         Command::kRemoveMachine, Command::kDeclareLost,
                                         Command::kAcceptLoss));

}  // namespace
}  // namespace twinstore::sim
