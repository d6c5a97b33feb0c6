// `controller recover` continues from South's map, although North has served under later revisions.
#include "cluster/disk_history.h"
#include "cluster/generation.h"
#include "cluster/map_outline.h"
#include "controller/etcd/recovered_map.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// The parameter is the seed. It also selects whether South was cut off or had no power.
class ForcedRecoveryTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static bool does_south_keep_running() { return GetParam() % 2 == 0; }

  void SetUp() override {
    start_cluster({.seed = GetParam(), .nodes_per_site = 4, .groups_per_site = 4, .copies_per_site = 1});
    ASSERT_TRUE(put_text("valid"));
    for (const wire::Member& member : get_volume().config().members()) {
      if (member.disk() != get_south_member()) north_member = member.disk();
    }
  }

  // Runs `change` while South is evicted. Then powers off North, and recovers from South's map.
  void lose_revisions(const std::function<void()>& change) {
    base = get_cluster().get_map().make_complete_update();
    std::vector<PeerId> others = get_cluster().list_peers(kNorth);
    others.push_back(kWitness);
    const FaultId link_cut = cut(get_cluster().list_peers(kSouth), others);
    if (!does_south_keep_running()) cut_power(get_cluster().list_peers(kSouth));
    run_for(10s);
    change();
    run_for(3s);
    for (const wire::Member& member : get_volume().config().members()) rebuilt_disks.push_back(member.disk());
    cut_power(others);
    run_for(2s);
    get_network().remove_fault(link_cut);
    recover_controllers(does_south_keep_running() ? get_cluster().list_nodes(kSouth) : std::vector<NodeId>());
  }

  // North moves volume 1 off its only copy that South knows, and acknowledges a write.
  void write_to_rebuilt_copies() {
    lose_revisions([&] {
      cut_power({north_member});
      run_for(10s);
      ASSERT_TRUE(put_text("revoked"));
    });
  }

  // North's disks are replaced by empty ones and rebuilt in turn, and then acknowledge a write.
  void write_to_replaced_disks() {
    lose_revisions([&] {
      for (const DiskId disk : get_cluster().list_nodes(kNorth)) swap_images({{disk, {}}});
      ASSERT_TRUE(put_text("revoked"));
    });
  }

  // Of North's nodes, the third and fourth get `disk replace`, and their empty disks acknowledge a write. The
  // first stops before those are registered, so its map outline has only the fences.
  void write_to_disks_in_fenced_slots() {
    const std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
    lose_revisions([&] {
      for (const DiskId disk : {nodes[2], nodes[3]}) {
        cut_power({disk});
        run_for(15s);
        v1::ReplaceDiskRequest request;
        request.set_disk(get_cluster().get_map().get_disk(disk).name());
        ASSERT_TRUE(call_admin("ReplaceDisk", request, kNorth));
      }
      run_for(3s);
      cut_power({nodes[0]});
      swap_images({{nodes[2], {}}, {nodes[3], {}}});
      cut_power({nodes[1]});
      run_for(15s);
      ASSERT_TRUE(put_text("revoked"));
    });
  }

  // Restarts the disks' nodes on `images`, and returns the previous images.
  std::map<DiskId, DiskImage> swap_images(const std::map<DiskId, DiskImage>& images) {
    std::map<DiskId, DiskImage> previous_images;
    for (const auto& [disk, image] : images) cut_power({disk});
    run_for(2s);
    for (const auto& [disk, image] : images) {
      previous_images[disk] = get_cluster().get_disk(disk).get_image();
      get_cluster().get_disk(disk).restore_image(image);
      start_peers({disk});
    }
    run_for(10s);
    return previous_images;
  }

  void recover_controllers(const std::vector<NodeId>& unchanged_nodes, uint64_t generation = 3) {
    ClusterMap map;
    ASSERT_TRUE(map.apply(base));
    std::map<DiskId, Incarnation> incarnations;
    for (const NodeId node : unchanged_nodes) incarnations[node] = map.get_disk(node).incarnation();
    std::vector<PeerId> controllers = get_cluster().list_peers();
    std::erase_if(controllers, [](PeerId peer) { return !is_controller(peer); });
    cut_power(controllers);
    get_cluster().get_metadata().replace_map(make_recovered_map(map, incarnations, generation, 0));
    start_peers(controllers);
    start_peers(get_cluster().list_nodes(kSouth));
  }

  void start_peers(const std::vector<PeerId>& peers) {
    for (const PeerId peer : peers) get_cluster().start(peer);
  }

  void expect_volume_waits() {
    run_for(10s);
    const Result<v1::Record> record = get_scenario().get(kKey);
    EXPECT_FALSE(record) << record->value().text();
    const v1::GetStatusResponse status = get_scenario().get_status().value();
    EXPECT_EQ(std::ranges::count(status.findings(), "RECOVERY_WAITING", &v1::HealthFinding::code), 1);
  }

  Result<v1::ChangeResponse> call_admin(const std::string& method, const google::protobuf::Message& request,
                                        SiteId site = kSouth) {
    std::vector<NodeId> nodes = get_cluster().list_nodes(site);
    std::erase_if(nodes, [&](NodeId node) { return !get_cluster().get_machine(node).is_up(); });
    Client& client = get_cluster().add_client(site, nodes);
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>(method, request, {}, done); });
  }

  void declare_lost_in_north(const std::string& name) {
    v1::DeclareLostRequest request;
    request.add_names(name);
    request.set_is_dry_run(true);
    request.set_confirmation_code(call_admin("DeclareLost", request, kNorth).value().confirmation_code());
    request.set_is_dry_run(false);
    ASSERT_TRUE(call_admin("DeclareLost", request, kNorth));
  }

  void write_after_south_is_declared_lost() {
    lose_revisions([&] {
      declare_lost_in_north(get_cluster().get_map().get_settings().site_names(kSouth));
      ASSERT_TRUE(put_text("revoked"));
    });
  }

  void expect_south_disk_state(wire::DiskState state) {
    for (const DiskId disk : get_cluster().list_nodes(kSouth))
      EXPECT_EQ(get_cluster().get_map().get_disk(disk).state(), state) << "disk " << disk;
  }

  // The controllers restart too, so that their next revision sees North's disks down.
  void expect_south_is_fenced_after_north_outage() {
    std::vector<PeerId> controllers = get_cluster().list_peers();
    std::erase_if(controllers, [](PeerId peer) { return !is_controller(peer); });
    cut_power(controllers);
    cut_power(get_cluster().list_nodes(kNorth));
    run_for(3s);
    start_peers(controllers);
    run_for(10s);
    start_peers(get_cluster().list_nodes(kNorth));
    EXPECT_EQ(read_value().text(), "revoked");
    run_for(10s);
    expect_south_disk_state(wire::DISK_STATE_FAILED);
    for (const DiskId disk : get_cluster().list_nodes(kSouth)) swap_images({{disk, {}}});
  }

  void expect_loss_needs_acceptance(const std::vector<DiskId>& lost_disks) {
    for (const DiskId disk : lost_disks) ASSERT_TRUE(declare_disk_lost(disk));
    run_for(10s);
    EXPECT_FALSE(get_scenario().get(kKey));
    v1::AcceptLossRequest request;
    request.add_volumes(1);
    request.set_is_dry_run(true);
    EXPECT_TRUE(call_admin("AcceptLoss", request));
    end_without_recovery();
  }

  wire::MapUpdate base;
  DiskId north_member = 0;
  std::vector<DiskId> rebuilt_disks;
};

TEST_P(ForcedRecoveryTest, KeepsTheWritesOfRebuiltCopiesUnderLoad) {
  start_workload();
  write_to_rebuilt_copies();
  expect_volume_waits();
  start_peers({north_member});
  expect_volume_waits();
  start_peers(get_cluster().list_nodes(kNorth));
  EXPECT_EQ(read_value().text(), "revoked");
}

TEST_P(ForcedRecoveryTest, WaitsForRebuiltCopiesWhoseDisksAreNotMounted) {
  write_to_rebuilt_copies();
  std::map<DiskId, DiskImage> images;
  for (const DiskId disk : rebuilt_disks) {
    images[disk] = get_cluster().get_disk(disk).get_image();
    get_cluster().get_disk(disk).restore_image({});
  }
  start_peers(get_cluster().list_nodes(kNorth));
  expect_volume_waits();
  cut_power(rebuilt_disks);
  run_for(2s);
  for (const auto& [disk, image] : images) get_cluster().get_disk(disk).restore_image(image);
  start_peers(rebuilt_disks);
  EXPECT_EQ(read_value().text(), "revoked");
}

TEST_P(ForcedRecoveryTest, RefusesToRemoveANodeThatMayHoldCopies) {
  write_to_rebuilt_copies();
  expect_volume_waits();
  v1::RemoveDisksRequest request;
  request.set_node(get_cluster().get_map().get_node(rebuilt_disks.front()).name());
  const Result<v1::ChangeResponse> response = call_admin("RemoveDisks", request);
  ASSERT_FALSE(response);
  EXPECT_TRUE(response.error().message.find("3 volumes and 8 commit logs") != std::string::npos)
      << response.error().message;
}

TEST_P(ForcedRecoveryTest, LossOfCopiesThatWereFoundNeedsAcceptLoss) {
  write_to_rebuilt_copies();
  start_peers(rebuilt_disks);
  expect_volume_waits();
  cut_power(rebuilt_disks);
  run_for(3s);
  expect_loss_needs_acceptance(get_cluster().list_nodes(kNorth));
}

// As after the deletion of the nodes' state files, both sites have followed the lost revisions.
TEST_P(ForcedRecoveryTest, DeletedCopyProvesThatTheOtherMembersAreOutdated) {
  base = get_cluster().get_map().make_complete_update();
  const DiskId south_member = get_south_member();
  for (const DiskId disk : {south_member, north_member}) {
    cut_power({disk});
    run_for(10s);
  }
  ASSERT_TRUE(put_text("revoked"));
  start_peers({north_member});
  run_for(10s);
  for (const wire::Member& member : get_volume().config().members()) rebuilt_disks.push_back(member.disk());
  std::vector<NodeId> nodes = get_cluster().list_nodes();
  cut_power(nodes);
  recover_controllers({});
  start_peers(nodes);
  cut_power(rebuilt_disks);
  expect_volume_waits();
  expect_loss_needs_acceptance(rebuilt_disks);
}

TEST_P(ForcedRecoveryTest, ContinuesOnDisksThatTheLostRevisionsReplaced) {
  write_to_replaced_disks();
  start_peers(get_cluster().list_nodes(kNorth));
  EXPECT_EQ(read_value().text(), "revoked");
}

TEST_P(ForcedRecoveryTest, ReadsTheMapOutlineFromTheDisksOfNodesWithoutStateFiles) {
  write_to_replaced_disks();
  for (const NodeId node : get_cluster().list_nodes(kNorth))
    get_cluster().get_machine(node).erase_state_file();
  start_peers(get_cluster().list_nodes(kNorth));
  EXPECT_EQ(read_value().text(), "revoked");
}

TEST_P(ForcedRecoveryTest, WaitsForDisksThatTheLostRevisionsWereWaitingFor) {
  std::map<DiskId, DiskImage> images;
  lose_revisions([&] {
    swap_images({{north_member, {}}});
    ASSERT_TRUE(put_text("revoked"));
    run_for(3s);
    for (const wire::Member& member : get_volume().config().members()) images[member.disk()] = {};
    images = swap_images(images);
  });
  start_peers(get_cluster().list_nodes(kNorth));
  expect_volume_waits();
  swap_images(images);
  EXPECT_EQ(read_value().text(), "revoked");
}

// The repair of a damaged disk renews its UUID.
TEST_P(ForcedRecoveryTest, CopiesOnRepairedDisksCountAsCurrent) {
  write_to_rebuilt_copies();
  for (const DiskId disk : get_cluster().list_nodes(kNorth)) {
    DiskImage image = get_cluster().get_disk(disk).get_image();
    image.uuid += "-repaired";
    get_cluster().get_disk(disk).restore_image(image);
  }
  start_peers(get_cluster().list_nodes(kNorth));
  expect_volume_waits();
  for (const DiskId disk : rebuilt_disks) {
    EXPECT_EQ(get_last_full_epoch(get_cluster().get_map().get_disk(disk), get_volume()),
              get_volume().activated_epoch());
  }
  for (const DiskId disk : get_cluster().list_nodes(kNorth)) ASSERT_TRUE(declare_disk_lost(disk));
  EXPECT_EQ(read_value().text(), "revoked");
}

TEST_P(ForcedRecoveryTest, PartialCopiesOnRepairedDisksLeaveTheMapUnchanged) {
  write_to_rebuilt_copies();
  for (const DiskId disk : rebuilt_disks) {
    DiskImage image = get_cluster().get_disk(disk).get_image();
    image.uuid += "-repaired";
    image.cells = {};
    auto& entries = image.logs.at(1).entries;
    entries.erase(entries.begin(), std::prev(entries.end()));
    get_cluster().get_disk(disk).restore_image(image);
  }
  start_peers(get_cluster().list_nodes(kNorth));
  expect_volume_waits();
  const Epoch epoch = get_volume().config().epoch();
  run_for(5s);
  EXPECT_EQ(get_volume().config().epoch(), epoch);
  for (const DiskId disk : rebuilt_disks) EXPECT_TRUE(declare_disk_lost(disk));
  end_without_recovery();
}

TEST_P(ForcedRecoveryTest, RecoversFromCurrentCopiesIfAllKnownMembersAreLost) {
  const DiskId south_member = get_south_member();
  write_to_rebuilt_copies();
  cut_power({south_member});
  std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
  std::erase(nodes, north_member);
  start_peers(nodes);
  expect_volume_waits();
  for (const DiskId disk : {south_member, north_member}) {
    ASSERT_TRUE(declare_disk_lost(disk));
    get_cluster().get_disk(disk).restore_image({});
  }
  EXPECT_EQ(read_value().text(), "revoked");
}

TEST_P(ForcedRecoveryTest, DataThatTheLostRevisionsDeclaredLostStaysFenced) {
  lose_revisions([&] {
    cut_power({north_member});
    run_for(10s);
    declare_lost_in_north(get_cluster().get_map().get_disk(north_member).name());
    ASSERT_TRUE(put_text("revoked"));
  });
  start_peers({north_member});
  expect_volume_waits();
  start_peers(get_cluster().list_nodes(kNorth));
  EXPECT_EQ(read_value().text(), "revoked");
  EXPECT_EQ(get_cluster().get_map().get_disk(north_member).state(), wire::DISK_STATE_FAILED);
  swap_images({{north_member, {}}});
}

TEST_P(ForcedRecoveryTest, SiteThatWasDeclaredLostIsFencedOnceTheOtherHasReturned) {
  start_workload();
  write_after_south_is_declared_lost();
  start_peers({north_member});
  expect_volume_waits();
  start_peers(get_cluster().list_nodes(kNorth));
  EXPECT_EQ(read_value().text(), "revoked");
  expect_south_disk_state(wire::DISK_STATE_FAILED);
  for (const DiskId disk : get_cluster().list_nodes(kSouth)) swap_images({{disk, {}}});
}

TEST_P(ForcedRecoveryTest, SiteThatWasDeclaredLostIsFencedAlthoughTheOtherRestartsDuringTheWait) {
  start_workload();
  write_after_south_is_declared_lost();
  std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
  std::erase(nodes, north_member);
  start_peers(nodes);
  expect_volume_waits();
  cut_power(nodes);
  run_for(3s);
  start_peers({north_member});
  run_for(10s);
  start_peers(nodes);
  EXPECT_EQ(read_value().text(), "revoked");
  run_for(10s);
  expect_south_disk_state(wire::DISK_STATE_FAILED);
  for (const DiskId disk : get_cluster().list_nodes(kSouth)) swap_images({{disk, {}}});
}

TEST_P(ForcedRecoveryTest, SiteThatWasDeclaredLostIsFencedAlthoughTheOtherStopsAsTheWaitEnds) {
  write_after_south_is_declared_lost();
  std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
  std::erase(nodes, north_member);
  start_peers(nodes);
  expect_volume_waits();
  start_peers({north_member});
  ASSERT_TRUE(wait_until([&] { return find_disk_without_inventory(get_cluster().get_map()) == nullptr; }));
  expect_south_is_fenced_after_north_outage();
}

TEST_P(ForcedRecoveryTest, SiteThatWasDeclaredLostIsFencedInTheRevisionOfTheLastDeclareLost) {
  write_after_south_is_declared_lost();
  std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
  const DiskId lost_disk = nodes.back();
  nodes.pop_back();
  start_peers(nodes);
  expect_volume_waits();
  declare_lost(get_cluster().add_client(kNorth, nodes), {get_cluster().get_map().get_disk(lost_disk).name()},
               [](const auto&) {});
  ASSERT_TRUE(wait_until([&] { return find_disk_without_inventory(get_cluster().get_map()) == nullptr; }));
  get_cluster().get_disk(lost_disk).restore_image({});
  expect_south_is_fenced_after_north_outage();
}

TEST_P(ForcedRecoveryTest, SiteThatWasDeclaredLostStaysInUseIfItHasTheOnlyCopies) {
  write_after_south_is_declared_lost();
  start_peers({north_member});
  expect_volume_waits();
  cut_power({north_member});
  run_for(3s);
  expect_loss_needs_acceptance(get_cluster().list_nodes(kNorth));
  expect_south_disk_state(wire::DISK_STATE_UP);
  for (const auto& [id, disk] : get_cluster().get_map().get_disks())
    EXPECT_EQ(disk.deferred_fence_uuid(), "");
}

TEST_P(ForcedRecoveryTest, MergedFenceDoesNotEndTheWaitForTheReplacement) {
  const std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
  write_to_disks_in_fenced_slots();
  start_peers({nodes[0]});
  expect_volume_waits();
  ASSERT_TRUE(declare_disk_lost(nodes[1]));
  get_cluster().get_disk(nodes[1]).restore_image({});
  expect_volume_waits();
  // Nor do empty mount points in the fenced slots.
  for (const NodeId node : {nodes[2], nodes[3]}) get_cluster().get_machine(node).erase_state_file();
  const std::map<DiskId, DiskImage> images = swap_images({{nodes[2], {}}, {nodes[3], {}}});
  expect_volume_waits();
  swap_images(images);
  EXPECT_EQ(read_value().text(), "revoked");
}

// The original disks report their inventories before an outline shows that they were replaced.
TEST_P(ForcedRecoveryTest, NodeKeepsUnlistedCopiesUntilItsOutlineIsMerged) {
  const std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
  std::map<DiskId, DiskImage> images;
  for (const DiskId disk : {nodes[2], nodes[3]}) images[disk] = get_cluster().get_disk(disk).get_image();
  write_to_disks_in_fenced_slots();
  for (const NodeId node : {nodes[2], nodes[3]}) get_cluster().get_machine(node).erase_state_file();
  swap_images(swap_images(images));
  start_peers({nodes[0], nodes[1]});
  EXPECT_EQ(read_value().text(), "revoked");
}

TEST_P(ForcedRecoveryTest, DeclareLostCoversAReplacementThatAnOutlineNamesLater) {
  write_to_replaced_disks();
  expect_volume_waits();
  ASSERT_TRUE(declare_disk_lost(north_member));
  start_peers(list_other_nodes(north_member));
  EXPECT_EQ(read_value().text(), "revoked");
  EXPECT_TRUE(is_fenced(get_cluster().get_map().get_disk(north_member),
                        get_cluster().get_disk(north_member).get_image().uuid));
  swap_images({{north_member, {}}});
}

TEST_P(ForcedRecoveryTest, DeclareLostCoversAReplacementThatNoOutlineNames) {
  write_to_replaced_disks();
  expect_volume_waits();
  ASSERT_TRUE(declare_disk_lost(north_member));
  get_cluster().get_machine(north_member).erase_state_file();
  start_peers({north_member});
  run_for(10s);
  EXPECT_EQ(get_cluster().get_map().get_disk(north_member).state(), wire::DISK_STATE_FAILED);
  std::map<DiskId, DiskImage> images = {{north_member, {}}};
  for (const wire::DiskState state : {wire::DISK_STATE_UP, wire::DISK_STATE_FAILED, wire::DISK_STATE_UP}) {
    images = swap_images(images);
    EXPECT_EQ(get_cluster().get_map().get_disk(north_member).state(), state);
  }
  start_peers(list_other_nodes(north_member));
  EXPECT_EQ(read_value().text(), "revoked");
}

// Together with nodes that only the lost revisions have, the member may have committed entries.
TEST_P(ForcedRecoveryTest, WaitsForASingleDiskGroupThatHasAMember) {
  base = get_cluster().get_map().make_complete_update();
  cut_power({north_member});
  recover_controllers(list_other_nodes(north_member));
  expect_volume_waits();
  start_peers({north_member});
  EXPECT_TRUE(put_text("renewed"));
}

TEST_P(ForcedRecoveryTest, ServesIfOnlyOneEvictedDiskGroupIsMissing) {
  cut_power({north_member});
  run_for(10s);
  base = get_cluster().get_map().make_complete_update();
  recover_controllers(list_other_nodes(north_member));
  EXPECT_TRUE(put_text("renewed"));
}

TEST_P(ForcedRecoveryTest, IgnoresAnOutlineThatPrecedesARecoveryWithoutDeclareLost) {
  cut_power({north_member});
  run_for(10s);
  base = get_cluster().get_map().make_complete_update();
  // Only the evicted node would have this outline, in which a member of volume 1 is declared lost.
  wire::MapUpdate outline = make_map_outline(get_cluster().get_map());
  outline.set_revision(base.revision() + 1);
  for (wire::DiskInfo& disk : *outline.mutable_disks()) {
    if (disk.id() == get_south_member()) disk.add_fenced_uuids(disk.uuid());
  }
  recover_controllers(list_other_nodes(north_member));
  ASSERT_TRUE(put_text("renewed"));

  ClusterMap second_recovery;
  ASSERT_TRUE(second_recovery.apply(make_recovered_map(get_cluster().get_map(), {}, 4, 0)));
  ASSERT_NE(find_disk_without_inventory(second_recovery), nullptr);
  EXPECT_EQ(find_recovery_lacking_outline(second_recovery, outline), 0);
}

TEST_P(ForcedRecoveryTest, SecondRecoveryNeedsNoEvidenceFromTheConfigsOfTheFirst) {
  const DiskId south_member = get_south_member();
  write_to_rebuilt_copies();
  expect_volume_waits();
  base = get_cluster().get_map().make_complete_update();
  recover_controllers(get_cluster().list_nodes(kSouth));
  cut_power({south_member});
  std::vector<NodeId> returning_nodes = get_cluster().list_nodes(kNorth);
  std::erase(returning_nodes, north_member);
  start_peers(returning_nodes);
  run_for(10s);
  for (const DiskId disk : {north_member, south_member}) ASSERT_TRUE(declare_disk_lost(disk));
  EXPECT_EQ(read_value().text(), "revoked");
  swap_images({{north_member, {}}, {south_member, {}}});
}

// Two recoveries start from one map. The lower one moves volume 1 off its copy in North and acknowledges a
// write, on nodes that have therefore promised nothing to the higher one.
TEST_P(ForcedRecoveryTest, HigherGenerationKeepsTheWritesOfAConcurrentOne) {
  base = get_cluster().get_map().make_complete_update();
  const DiskId south_member = get_south_member();
  recover_controllers(get_cluster().list_nodes(),
                      choose_generation(kFirstControllerId, 1, base.revision(), 0));
  cut({north_member}, get_cluster().list_peers());
  run_for(15s);
  cut({south_member}, get_cluster().list_peers());
  run_for(15s);
  ASSERT_TRUE(put_text("revoked"));
  recover_controllers({north_member}, choose_generation(kFirstControllerId + 1, 1, base.revision(), 0));
  get_network().remove_all_faults();
  EXPECT_EQ(read_value().text(), "revoked");
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForcedRecoveryTest, testing::Range<uint64_t>(1, 5));

// Each of four disks has every volume and commit log, and for a time only `kSurvivor` works.
class SingleDomainRecoveryTest : public ForcedRecoveryTest {
 protected:
  static constexpr DiskId kSurvivor = 3;
  static constexpr NodeId kCoordinator = 4;

  void SetUp() override {
    start_cluster({.seed = GetParam(),
                   .nodes_per_site = 2,
                   .groups_per_site = 2,
                   .copies_per_site = 2,
                   .commit_limits = {.max_partner_bytes = 0}});
    ASSERT_TRUE(put_text("valid"));
    run_for(2s);
  }

  void fail_other_disks() {
    for (const DiskId disk : list_other_nodes(kSurvivor)) get_cluster().get_disk(disk).fail();
    run_for(5s);
    ASSERT_NE(get_volume(get_commit_log(kCoordinator)).config().first_absent_version(), 0);
  }

  void heal_other_disks() {
    for (const DiskId disk : list_other_nodes(kSurvivor)) get_cluster().get_disk(disk).heal();
  }

  // Removes `fault` during a blackout, and recovers from `base`.
  void recover_after_blackout(FaultId fault) {
    cut_power(get_cluster().list_peers());
    run_for(2s);
    get_network().remove_fault(fault);
    heal_other_disks();
    recover_controllers({});
    start_peers(get_cluster().list_nodes(kNorth));
  }
};

TEST_P(SingleDomainRecoveryTest, DiscardsARecordThatTheLastCopyLackedInLostRevisions) {
  base = get_cluster().get_map().make_complete_update();
  const FaultId fault = hold_selected_messages([log = get_commit_log(kCoordinator)](const Message& message) {
    return message.append().volume() == log && message.append().disk() == kSurvivor;
  });
  const PendingCommit unacknowledged =
      start_commit(make_put("unacknowledged", kKey, "revoked"), kCoordinator);
  run_for(1500ms);
  fail_other_disks();
  ASSERT_FALSE(wait_for_commit(unacknowledged));
  get_cluster().get_disk(kSurvivor).fail();
  recover_after_blackout(fault);
  run_for(10s);
  ASSERT_TRUE(declare_disk_lost(kSurvivor));
  EXPECT_EQ(read_value().text(), "valid");
  get_cluster().get_disk(kSurvivor).heal();
  swap_images({{kSurvivor, {}}});
}

TEST_P(SingleDomainRecoveryTest, SecondRecoveryKeepsARecordThatALostEpochCommitted) {
  fail_other_disks();
  // No disk with a lost epoch reports to the first recovery.
  base = make_recovered_map(get_cluster().get_map(), {}, 2, 0);
  heal_other_disks();
  run_for(60s);
  ASSERT_TRUE(wait_for_full_redundancy());
  // The volume's owner gets no decision, so only the commit log has the write.
  const FaultId fault = drop_messages(Message::kDecision);
  ASSERT_TRUE(
      is_committed(wait_for_commit(start_commit(make_put("acknowledged", kKey, "revoked"), kCoordinator))));
  recover_after_blackout(fault);
  EXPECT_EQ(read_value().text(), "revoked");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SingleDomainRecoveryTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace twinstore::sim
