#include <gtest/gtest.h>

#include <csignal>
#include <fstream>

#include "lab/cluster/lab_cluster.h"
#include "lab/cluster/ports.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

TEST(ProcessGroupTest, SignalsTheLeaderAndItsChildren) {
  const TemporaryDirectory directory;
  const std::filesystem::path pid_file = directory.get_path() / "pid";
  ASSERT_TRUE(
      ProcessGroup::start({"sh", "-c", "sleep 120 & wait"}, {}, directory.get_path() / "log", pid_file));
  ASSERT_TRUE(wait_until([&] { return ProcessGroup::find(pid_file)->get_pids().size() == 2; }, 60s));
  const ProcessGroup group = *ProcessGroup::find(pid_file);
  EXPECT_FALSE(group.is_stopped());
  group.signal_all(SIGSTOP);
  EXPECT_TRUE(wait_until([&] { return group.is_stopped(); }, 60s));
  EXPECT_FALSE(group.wait_for_exit(0s));
  group.signal_all(SIGKILL);
  EXPECT_TRUE(group.wait_for_exit(60s));
  EXPECT_FALSE(ProcessGroup::is_running(pid_file));
}

TEST(ProcessGroupTest, IgnoresAReusedPid) {
  const TemporaryDirectory directory;
  const std::filesystem::path pid_file = directory.get_path() / "pid";
  std::ofstream(pid_file) << getpid() << " 1@another-boot\n";
  EXPECT_FALSE(ProcessGroup::find(pid_file));
}

TEST(PortsTest, ConcurrentLabsGetDisjointPortsBelowTheEphemeralRange) {
  constexpr uint32_t kPortCount = 100;
  const TemporaryDirectory directory;
  std::vector<std::future<Result<uint16_t>>> reservations(16);
  for (auto& reservation : reservations) {
    reservation = std::async(std::launch::async, reserve_ports, kPortCount, directory.get_path());
  }
  std::vector<uint32_t> bounds(1);
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> bounds[0];
  for (auto& reservation : reservations) bounds.push_back(reservation.get().value());
  std::ranges::sort(bounds);
  for (size_t index = 1; index < bounds.size(); ++index)
    EXPECT_GE(bounds[index], bounds[index - 1] + kPortCount);
}

}  // namespace
}  // namespace twinstore
