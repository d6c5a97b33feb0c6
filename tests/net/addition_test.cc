// Additions to a cluster directory whose topology differs from the cluster map (WA9).
#include "cluster/status.h"
#include "controller/admin_changes.h"
#include "controller/controller_changes.h"
#include "net/machine_additions.h"
#include "tests/net/cluster_fixture.h"

namespace twinstore {
namespace {

class AdditionTest : public ClusterFixture {
 protected:
  AdditionTest() {
    wire::MapUpdate update = make_initial_map(load_process_config(root / "witness/config.toml").value());
    update.set_revision(1);
    update.set_is_complete(true);
    EXPECT_TRUE(map.apply(update));
  }

  // Runs the controller's checks, and commits the change.
  Result<v1::ChangeResponse> call_admin(const std::string& method, const google::protobuf::Message& request) {
    wire::AdminCall call;
    call.set_method(method);
    call.set_request(request.SerializeAsString());
    ControllerStates states;
    for (const wire::NodeInfo& controller : map.get_settings().controllers())
      states.voters.insert(controller.id());
    states.live = states.voting = states.voters;
    Result<AdminChange> change = is_controller_change(call)
                                     ? plan_controller_change(map, states, call)
                                     : plan_admin_change(map, {.disks = std::vector<DiskView>(100)}, call);
    if (!change) return tl::unexpected(change.error());
    if (change->is_dry_run) return change->response;
    change->update.set_revision(map.get_revision() + 1);
    change->update.set_previous_hash(map.get_hash());
    EXPECT_TRUE(map.apply(change->update));
    change->response.set_map_revision(map.get_revision());
    if (std::exchange(loses_next_reply, false)) return make_error(ErrorCode::kUnknown, "the reply is lost");
    return change->response;
  }

  // Returns the error message, or "".
  std::string add_hardware(const std::vector<Addition>& additions, bool is_dry_run = false) {
    const auto responses = extend_cluster_directory(
        root, additions, is_dry_run,
        {.get_status = [&] { return build_status(map, {}, {}); },
         .add_disks = [&](const v1::AddDisksRequest& request) { return call_admin("AddDisks", request); }});
    return responses ? "" : responses.error().message;
  }

  static Addition make_node(const std::string& name, int port) {
    const std::string site = name.substr(0, 5);
    return {name,         site,   fmt::format("127.0.0.1:{}", port), fmt::format("127.0.0.1:{}", port + 100),
            site + "-g4", {"d01"}};
  }

  static Addition make_disk(const std::string& directory) {
    return {.node_name = "north-01", .disks = {directory}};
  }

  // As `controller recover` does with a map from before the addition.
  void lose_addition(const Addition& addition) {
    const wire::MapUpdate earlier = map.make_complete_update();
    ASSERT_EQ(add_hardware({addition}), "");
    ASSERT_TRUE(map.apply(earlier));
  }

  // In the topologies of ca/ and of the node, the node's last disk has `directory`, and the map's name and
  // id.
  void expect_recorded(const std::string& node, const std::string& directory) {
    for (const std::string& name : {std::string("ca"), node}) {
      const std::string text = read_file(root / name / "topology.toml").value();
      // Release 0.3.0 cannot read it (WA17).
      EXPECT_THAT(text, testing::Not(HasSubstr("first_disk_number")));
      const Topology topology = parse_topology(text, name).value();
      const DiskSpec& disk = topology.find_node(node)->disks.back();
      EXPECT_EQ(disk.directory, directory) << name;
      ASSERT_NE(map.find_disk(disk.id), nullptr) << name;
      EXPECT_EQ(map.get_disk(disk.id).name(), disk.name) << name;
      EXPECT_EQ(map.get_disk(disk.id).node(), topology.find_node(node)->id) << name;
    }
  }

  ClusterMap map;
  bool loses_next_reply = false;
};

TEST_F(AdditionTest, NodeGetsTheIdOfALostAddition) {
  lose_addition(make_node("north-03", 7400));
  ASSERT_EQ(add_hardware({make_node("south-03", 7401)}), "");
  expect_recorded("south-03", "d01");
}

TEST_F(AdditionTest, LostAdditionIsRepeatedAlthoughItsReplyIsLost) {
  lose_addition(make_node("north-03", 7400));
  loses_next_reply = true;
  ASSERT_EQ(add_hardware({make_node("north-03", 7400)}), "the reply is lost");
  ASSERT_EQ(add_hardware({make_node("north-03", 7400)}), "");
  expect_recorded("north-03", "d01");
}

TEST_F(AdditionTest, DiskFollowsOrRepeatsALostAddition) {
  for (const auto& [lost, added] : {std::pair{"d03", "d03"}, {"d04", "d05"}}) {
    lose_addition(make_disk(lost));
    ASSERT_EQ(add_hardware({make_disk(added)}), "");
    expect_recorded("north-01", added);
  }
}

TEST_F(AdditionTest, CompletedAdditionIsNeverDropped) {
  ASSERT_EQ(add_hardware({make_disk("d03")}), "");
  EXPECT_THAT(add_hardware({make_disk("d03")}), HasSubstr("already used"));
  expect_recorded("north-01", "d03");
}

TEST_F(AdditionTest, DiskSkipsTheNameOfACancelledAddition) {
  loses_next_reply = true;
  ASSERT_EQ(add_hardware({make_disk("d03")}), "the reply is lost");
  wire::MapUpdate removal = map.make_complete_update();
  removal.mutable_disks()->rbegin()->set_is_removed(true);
  ASSERT_TRUE(map.apply(removal));
  for (const char* directory : {"d03", "d04"}) {
    ASSERT_EQ(add_hardware({make_disk(directory)}), "");
    expect_recorded("north-01", directory);
  }
}

TEST_F(AdditionTest, DirectoryOfARemovedDiskIsRefused) {
  ASSERT_EQ(add_hardware({make_disk("d03")}), "");
  wire::MapUpdate removal = map.make_complete_update();
  removal.mutable_disks()->rbegin()->set_is_removed(true);
  ASSERT_TRUE(map.apply(removal));
  EXPECT_THAT(add_hardware({make_disk("d03")}), HasSubstr("use another directory"));
  EXPECT_EQ(map.get_revision(), removal.revision());
  ASSERT_EQ(add_hardware({make_disk("d04")}), "");
  expect_recorded("north-01", "d04");
}

TEST_F(AdditionTest, MachineIsCheckedWholeBeforeItsFirstNodeIsAdded) {
  const auto add_machine = [&](const char* client_address, bool is_dry_run) {
    const Addition whole{"",       "south", "127.0.0.2:7400", client_address, "south-g4", {"/a", "/b", "/c"},
                         "south-m"};
    return add_hardware(plan_new_machine(read_cluster_topology(root).value(), whole, 3, 0).value(),
                        is_dry_run);
  };
  for (const bool is_dry_run : {true, false})
    EXPECT_THAT(add_machine("127.0.0.2:7402", is_dry_run), HasSubstr("already used"));
  EXPECT_EQ(map.get_revision(), 1);
  ASSERT_EQ(add_machine("127.0.0.2:7443", false), "");
  expect_recorded("south-m-n1", "/a");
  expect_recorded("south-m-n3", "/c");
}

TEST_F(AdditionTest, ControllerSkipsTheIdOfACancelledAddition) {
  wire::MapUpdate removal = map.make_complete_update();
  removal.mutable_settings()->add_removed_controllers(kFirstControllerId + 5);
  ASSERT_TRUE(map.apply(removal));
  const auto add_witness = [&] {
    return add_controller_directory(
        root, {"witness-2", "witness", "127.0.0.1:7260", "127.0.0.1:7261", "127.0.0.1:7262", "", "witness"},
        false, [&](const v1::AddControllerRequest& request) { return call_admin("AddController", request); });
  };
  loses_next_reply = true;
  EXPECT_EQ(add_witness().error().message, "the reply is lost");
  ASSERT_TRUE(add_witness());
  EXPECT_EQ(read_cluster_topology(root)->find_controller("witness-2")->id, kFirstControllerId + 6);
  EXPECT_EQ(map.get_settings().controllers().rbegin()->id(), kFirstControllerId + 6);
}

}  // namespace
}  // namespace twinstore
