#include "node/node_memory.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "common/memory_limit.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

Topology make_topology(const std::vector<std::string>& addresses, size_t disk_count = 12) {
  Topology topology;
  for (const std::string& address : addresses) {
    NodeSpec& node = topology.nodes.emplace_back();
    node.name = node.origin = node.peer_address = address;
    node.disks.resize(disk_count);
  }
  return topology;
}

NodeMemory size_first_node(const Topology& topology) {
  return size_node_memory(topology, topology.nodes[0], 32 * kGibibyte);
}

TEST(NodeMemoryTest, NodesOfOneMachineDivideIt) {
  EXPECT_EQ(size_first_node(make_topology({"a:1", "b:1"})), NodeMemory(8 * kGibibyte, 2 * kGibibyte));
  EXPECT_EQ(size_first_node(make_topology({"a:1", "a:2", "b:1"})), NodeMemory(4 * kGibibyte, kGibibyte));
  EXPECT_EQ(size_first_node(make_topology({"127.0.0.1:1", "127.0.0.2:1"})),
            NodeMemory(4 * kGibibyte, kGibibyte));
  EXPECT_EQ(size_first_node(make_topology({"a:1"}, 1)), NodeMemory(8 * kGibibyte, kGibibyte / 4));
}

TEST(NodeMemoryTest, StatedSizeIsKept) {
  Topology topology = make_topology({"a:1"});
  topology.storage.cache_bytes = 5;
  EXPECT_EQ(size_first_node(topology), NodeMemory(5, 2 * kGibibyte));
}

TEST(NodeMemoryTest, NodesOfANamedMachineDivideEitherSizeByTheirDisks) {
  Topology topology = make_topology({"a:1", "b:1", "c:1"}, 9);
  topology.nodes[0].disks.resize(3);
  for (const size_t index : {0, 1}) topology.nodes[index].machine = topology.nodes[index].origin = "m";
  topology.storage.write_buffer_bytes = 400;
  EXPECT_EQ(size_first_node(topology), NodeMemory(2 * kGibibyte, 100));
}

class MemoryLimitTest : public testing::Test {
 protected:
  void write_file(const std::string& name, std::string_view contents) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    ASSERT_TRUE(write_file_atomically(root.get_path() / name, contents));
  }

  TemporaryDirectory root;
};

TEST_F(MemoryLimitTest, LowestLimitOfAnyAncestorApplies) {
  const uint64_t machine_bytes = read_memory_limit(root.get_path());
  write_file("proc/self/cgroup", "0::/system.slice/twinstore.service\n");
  write_file("sys/fs/cgroup/system.slice/twinstore.service/memory.max", "max\n");
  EXPECT_EQ(read_memory_limit(root.get_path()), machine_bytes);
  write_file("sys/fs/cgroup/system.slice/memory.max", "3000000\n");
  EXPECT_EQ(read_memory_limit(root.get_path()), 3'000'000);
  write_file("sys/fs/cgroup/system.slice/twinstore.service/memory.high", "2000000\n");
  EXPECT_EQ(read_memory_limit(root.get_path()), 2'000'000);
}

TEST_F(MemoryLimitTest, ContainerOfVersion1SeesItsGroupAtTheMountPoint) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/docker/1\n4:memory:/docker/1\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000000\n");
  EXPECT_EQ(read_memory_limit(root.get_path()), 4'000'000);
}

}  // namespace
}  // namespace twinstore
