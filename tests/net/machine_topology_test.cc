#include <absl/strings/str_replace.h>

#include <ranges>
#include <set>

#include "common/machine_names.h"
#include "net/machine_additions.h"
#include "tests/net/cluster_fixture.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

// Eight machines of 8 cores and 12 disks.
std::string read_example() { return read_file(get_example_path("eight-machines.toml")).value(); }

Result<Topology> parse_after_edit(const std::string& from, const std::string& to) {
  std::string text = read_example();
  return parse_topology(text.replace(text.find(from), from.size(), to), "t.toml");
}

TEST(MachineTopology, MachinesDivideTheirDisksAndPortsAmongNodesOfOneGroup) {
  const Topology topology = parse_after_edit("disk_group = \"north-g1\"\n", "").value();
  ASSERT_EQ(topology.nodes.size(), 48);
  const NodeSpec& node = *topology.find_node("north-01-n6");
  EXPECT_EQ(node.machine, "north-01");
  EXPECT_EQ(node.peer_address, "10.1.0.1:7405");
  EXPECT_EQ(node.client_address, "10.1.0.1:7448");
  ASSERT_EQ(node.disks.size(), 2);
  EXPECT_EQ(node.disks[1].name, "north-01-n6-d02");
  EXPECT_EQ(node.disks[1].directory, "/srv/twinstore/d12");
  for (size_t index = 0; index < 6; ++index) EXPECT_EQ(topology.nodes[index].disks[1].group, "north-g1");
}

TEST(MachineTopology, CoresAndDisksLimitTheNodes) {
  EXPECT_EQ(parse_after_edit("cores = 8", "cores = 1")->nodes.size(), 43);
  EXPECT_EQ(parse_after_edit("cores = 8", "cores = 4")->nodes.size(), 45);
  EXPECT_EQ(parse_after_edit("cores = 8", "cores = 64")->nodes.size(), 48);
  EXPECT_EQ(parse_after_edit("cores = 8", "node_count = 12")->nodes.size(), 54);
}

TEST(MachineTopology, EachNodeGetsADirectoryOnTheCommitLogDisk) {
  const Topology topology =
      parse_after_edit("\"/srv/twinstore/d01\"", "{directory = \"/ssd\", holds = \"commit-logs\"}").value();
  size_t volume_disk_count = 0;
  for (size_t index = 0; index < 6; ++index) {
    const NodeSpec& node = topology.nodes[index];
    EXPECT_TRUE(node.disks.back().is_commit_log_disk);
    EXPECT_EQ(node.disks.back().directory, "/ssd/" + node.name);
    volume_disk_count += node.disks.size() - 1;
  }
  EXPECT_EQ(volume_disk_count, 11);
}

TEST(MachineTopology, ErrorsNameTheField) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"cores = 8\n", "", "machines[0].cores: the field is required"},
      {"cores = 8", "node_count = 13", "machines[0].node_count: 13 is outside the range 1 to 12"},
      {"10.1.0.1:7443", "10.1.0.1:7403", "address 10.1.0.1:7403 is already used"},
      {"10.1.0.1:7443", "10.1.0.1:65533",
       "machines[0].client_address: 10.1.0.1:65533 leaves no port for node 4"},
      {"\"north-02\"", "\"north-01\"", "machines[1].name: machine name \"north-01\" is already used"},
      {"\"north-01\"", '"' + std::string(46, 'n') + '"', "machines[0].name: "},
      {"\"/srv/twinstore/d12\"", "\"/srv/twinstore/d01\"", "directory /srv/twinstore/d01/ on 10.1.0.1"},
  };
  for (const auto& [from, to, expected] : cases) {
    const Result<Topology> topology = parse_after_edit(from, to);
    EXPECT_THAT(topology ? "accepted" : topology.error().message, HasSubstr(expected));
  }
  const std::string text =
      absl::StrReplaceAll(read_file(get_example_path()).value(),
                          {{"site = \"north\", peer_address = \"127.0.0.1:70",
                            "machine = \"m\", site = \"north\", peer_address = \"127.0.0.1:70"}});
  EXPECT_THAT(parse_topology(text, "t").error().message, HasSubstr("site north has 1 machines"));
}

TEST(MachineNames, NodesOfOneHostShareAMachineUnlessItIsTheOnlyOneOfTheirSite) {
  EXPECT_THAT(name_machines({{"a", 0, "h1:1", ""}, {"b", 0, "h1:2", ""}, {"c", 0, "h2:1", ""}}),
              ElementsAre("a", "a", "c"));
  EXPECT_THAT(name_machines(
                  {{"a", 0, "h1:1", ""}, {"b", 0, "h1:2", "m"}, {"c", 0, "h2:1", "m"}, {"d", 0, "h3:1", ""}}),
              ElementsAre("m", "m", "m", "d"));
  EXPECT_THAT(name_machines(
                  {{"a", 0, "h1:1", ""}, {"b", 0, "h1:2", ""}, {"a2", 0, "h1:3", "a"}, {"c", 1, "h2:1", ""}}),
              ElementsAre("a", "b", "a", "c"));
  EXPECT_THAT(
      name_machines({{"a", 0, "127.0.0.1:1", ""}, {"b", 0, "127.0.0.1:2", ""}, {"c", 0, "127.0.0.2:1", ""}}),
      ElementsAre("a", "b", "c"));
}

// WA8
TEST(MachineSplit, MachinesBehindOneHostStayApart) {
  EXPECT_THAT(name_machines({{"a", 0, "h1:1", ""},
                             {"b", 0, "h1:2", ""},
                             {"c", 0, "h1:3", ""},
                             {"a2", 0, "h1:4", "a"},
                             {"b2", 0, "h1:5", "b"}}),
              ElementsAre("a", "b", "c", "a", "b"));
}

TEST(MachineSplit, DisksAreDividedEvenlyAmongAnyNumberOfNodes) {
  for (const size_t first_count : {1U, 2U, 5U}) {
    const Topology topology =
        parse_after_edit("cores = 8", fmt::format("node_count = {}", first_count)).value();
    v1::GetStatusResponse status;
    std::map<std::string, size_t> first_sizes;
    for (const NodeSpec& node : topology.nodes) {
      v1::NodeStatus& row = *status.add_nodes();
      row.set_name(node.name);
      row.set_machine(node.machine);
      for (const DiskSpec& disk : node.disks) status.add_disks()->set_name(disk.name);
      if (node.machine == "north-01") first_sizes[node.name] = node.disks.size();
    }
    for (size_t node_count = first_count + 1; node_count <= 12; ++node_count) {
      std::map<std::string, size_t> sizes = first_sizes;
      std::set<std::string> addresses;
      const auto additions = plan_machine_split(topology, status, {"north-01", node_count}).value();
      for (const Addition& addition : additions) {
        sizes[addition.source_node] -= sizes[addition.node_name] = addition.disks.size();
        EXPECT_TRUE(addresses.insert(addition.peer_address).second);
      }
      ASSERT_EQ(sizes.size(), node_count);
      const auto [least, most] = std::ranges::minmax(std::views::values(sizes));
      EXPECT_GE(least, 1);
      EXPECT_LE(most - least, first_count == 1 ? 1 : 3) << first_count << " to " << node_count;
    }
    EXPECT_THAT(plan_machine_split(topology, status, {"north-01", 13}).error().message,
                HasSubstr("limit of 12"));
    EXPECT_THAT(plan_machine_split(topology, status, {"north-01", 1}).error().message, HasSubstr("already"));
  }
}

}  // namespace
}  // namespace twinstore
