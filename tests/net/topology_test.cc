#include <absl/strings/str_replace.h>

#include <set>

#include "tests/net/cluster_fixture.h"

namespace twinstore {
namespace {

std::string read_example() { return read_file(get_example_path()).value(); }

std::string get_error_after_edit(const std::string& from, const std::string& to) {
  std::string text = read_example();
  text.replace(text.find(from), from.size(), to);
  const Result<Topology> topology = parse_topology(text, "t.toml");
  return topology ? "accepted" : topology.error().message;
}

TEST(Topology, FullRegistryHasExpectedDefaults) {
  const Topology topology = parse_topology(read_file(get_example_path("registry.toml")).value(), "t").value();
  ASSERT_EQ(topology.nodes.size(), 48);
  EXPECT_EQ(topology.nodes.back().disks.back().id, 576);
  EXPECT_EQ(topology.find_node("north-03")->disks[6].name, "north-03-d07");
  EXPECT_EQ(topology.find_controller("witness")->site, kWitnessSite);

  const wire::MapUpdate map = make_initial_map({.topology = topology});
  ASSERT_EQ(map.settings().keyspaces_size(), 3);
  const wire::KeyspaceInfo& last = map.settings().keyspaces(2);
  EXPECT_EQ(last.name(), "state");
  EXPECT_FALSE(last.has_home_site());
  EXPECT_EQ(last.first_volume() + last.volume_count() - 1, 4096);
  EXPECT_EQ(map.disks_size(), 576);
}

TEST(Topology, EachMachineOfASmallSiteIsOneDiskGroup) {
  const Topology topology = parse_topology(read_example(), "t").value();
  std::set<std::string> groups;
  for (const NodeSpec& node : topology.nodes) {
    ASSERT_GT(node.disks.size(), 1);
    EXPECT_TRUE(groups.insert(node.disks.front().group).second) << node.name;
    for (const DiskSpec& disk : node.disks) EXPECT_EQ(disk.group, node.disks.front().group) << disk.name;
  }
}

TEST(Topology, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_TRUE(parse_topology("\xEF\xBB\xBF" + absl::StrReplaceAll(read_example(), {{"\n", "\r\n"}}), "t"));
}

TEST(Topology, ErrorsNameLineAndField) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"version = 1", "version = 2", "t.toml:2: version: 2 is outside"},
      {"version = 1", "version = ", "t.toml:2: "},
      {"version = 1", "version = 1\ncopies = 2", "t.toml:3: copies: unknown field"},
      {"version = 1", "version = 1\ncopies_per_site = \"2\"",
       "t.toml:3: copies_per_site: expected an integer"},
      {"version = 1", "version = 1\ntiming.lease_duration_ms = 60",
       "t.toml:3: timing.lease_duration_ms: 60 is"},
      {"version = 1", "version = 1\ntiming.heartbeat_interval_ms = 900",
       "timing.suspicion_timeout_ms: 400 is"},
      {"version = 1", "version = 1\nstorage.disk_mode = \"fast\"", "t.toml:3: storage.disk_mode: \"fast\""},
      {"north-02", "north-01",
       "t.toml:7: nodes[1].name: process name \"north-01\" is already used by nodes[0]"},
      {"north-02", "../x", "t.toml:7: nodes[1].name: \"../x\" must be"},
      {"north-02", "ca", "reserved"},
      {"127.0.0.1:7052", "127.0.0.1:7001",
       "t.toml:7: nodes[1].peer_address: address 127.0.0.1:7001 is already"},
      {"127.0.0.1:7052", "127.0.0.1:70520", "t.toml:7: nodes[1].peer_address: address"},
      {"127.0.0.1:7052", "0.0.0.0:7052", "cannot dial"},
      {"site = \"north\"", "site = \"east\"",
       "t.toml:6: nodes[0].site: \"east\" is not one of: north, south"},
      {"site = \"north\"", "site = \"south\"", "site north has 1 machines"},
      {"127.0.0.1:7211", "10.0.0.1:7211",
       "controllers[0].etcd_client_address: 10.0.0.1:7211 is not a loopback"},
      {"127.0.0.1:7211", "127.example.com:7211", "is not a loopback"},
      {"version = 1",
       "version = 1\nadditions = [{name = \"north-01\", first_disk_id = 8, disks = [\"d03\"]}]",
       "additions[0].disks: disk id 8 is already used"},
      {"site = \"witness\"", "site = \"south\"", "found 2, 3, 0"},
      {"\"d02\"", "\"./d01/\"", "t.toml:6: nodes[0].disks: directory d01/"},
      {"\"d02\"", "{directory = \"x\", group = \"south-g1\"}", "is in both sites"},
      {"\"d02\"", "{directory = \"x\", holds = \"logs\"}", "t.toml:6: nodes[0].disks[1].holds: "},
      {"\"d02\"", "{directory = \"x\", size = 1}", "t.toml:6: nodes[0].disks[1].size: unknown field"},
  };
  for (const auto& [from, to, expected] : cases)
    EXPECT_THAT(get_error_after_edit(from, to), HasSubstr(expected));
  EXPECT_EQ(get_error_after_edit("127.0.0.1:7052", "[::1]:7052"), "accepted");
  EXPECT_THAT(parse_topology("", "t.toml").error().message, HasSubstr("version: the field is required"));
}

}  // namespace
}  // namespace twinstore
