#include <gmock/gmock.h>

#include <csignal>

#include "common/child_process.h"
#include "common/files.h"
#include "lab/cluster/faults.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr Duration kTimeout = 180s;

// Drives the twinstore-lab program as a user does.
class LabCommandTest : public testing::Test {
 protected:
  void TearDown() override { run_command({"down", "--destroy"}); }

  std::unique_ptr<ChildProcess> start_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), get_program_path("twinstore-lab"));
    arguments.insert(arguments.end(), {"--dir", lab_directory_});
    fs::remove(log_path_);
    return ChildProcess::start({.arguments = arguments, .log_path = log_path_}).value();
  }

  int run_command(std::vector<std::string> arguments) {
    return start_command(std::move(arguments))->wait_for_exit();
  }
  [[nodiscard]] std::string get_output() const { return read_file(log_path_).value(); }

  TemporaryDirectory directory_;
  fs::path lab_directory_ = directory_.get_path() / "lab";
  fs::path log_path_ = directory_.get_path() / "output";
};

size_t count_running_processes(const LabCluster& cluster) {
  return std::ranges::count_if(cluster.get_topology().list_processes(), [&](const ProcessSpec* process) {
    return cluster.find_process(process->name).has_value();
  });
}

TEST_F(LabCommandTest, DownKeepsTheDataAndUpRestartsIt) {
  ASSERT_EQ(run_command({"up", "--nodes-per-site", "2", "--disk-mode", "modelled"}), 0) << get_output();
  const auto cluster = LabCluster::open(lab_directory_).value();
  v1::CommitRequest commit;
  commit.set_transaction_id("first");
  commit.add_mutations()->set_key("north/key");
  commit.mutable_mutations(0)->mutable_put()->set_text("kept");
  ASSERT_TRUE(cluster->get_client().commit(commit, {.timeout = kTimeout}));

  ASSERT_EQ(run_command({"fault", "pause", "node:north-01"}), 0) << get_output();
  ASSERT_EQ(run_command({"fault", "cut", "link"}), 0) << get_output();
  ASSERT_EQ(run_command({"down"}), 0) << get_output();
  EXPECT_EQ(count_running_processes(*cluster), 0U);
  EXPECT_EQ(run_command({"up", "--nodes-per-site", "3"}), 1);
  EXPECT_THAT(get_output(), HasSubstr("created with 2"));
  ASSERT_EQ(run_command({"up"}), 0) << get_output();

  v1::GetRequest get;
  get.add_keys("north/key");
  EXPECT_EQ(cluster->get_client().get(get, {.timeout = kTimeout}).value().records(0).value().text(), "kept");
  ASSERT_EQ(run_command({"down", "--destroy"}), 0) << get_output();
  EXPECT_FALSE(fs::exists(lab_directory_));
  EXPECT_FALSE(fs::exists(cluster->get_layout().get_storage_directory()));
}

TEST_F(LabCommandTest, KilledDrillLeavesNoProcess) {
  const auto drill = start_command({"drill", "chaos", "--nodes-per-site", "2", "--disk-mode", "modelled"});
  Result<std::unique_ptr<LabCluster>> cluster;
  ASSERT_TRUE(wait_until(
      [&] {
        cluster = LabCluster::open(lab_directory_ / "chaos");
        return cluster && count_running_processes(**cluster) == 9;
      },
      kTimeout));
  drill->send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return !(*cluster)->find_process(kLinkProcessName); }, kTimeout));
  EXPECT_EQ(count_running_processes(**cluster), 0U);
  EXPECT_FALSE(fs::exists((*cluster)->get_layout().get_storage_directory()));
}

TEST_F(LabCommandTest, FaultOnAMissingLabIsAnError) {
  EXPECT_EQ(run_command({"fault", "kill", "site:north"}), 1);
  EXPECT_THAT(get_output(), HasSubstr("holds no lab"));
}

class FaultTest : public testing::Test {
 protected:
  void SetUp() override {
    auto cluster = LabCluster::start_temporary({.nodes_per_site = 3, .disk_groups = 3, .volume_count = 2});
    ASSERT_TRUE(cluster) << cluster.error().message;
    cluster_ = *std::move(cluster);
  }

  // The error message, or "" on success.
  std::string inject(std::string_view action, std::string_view target) {
    const Result<> result = inject_fault(*cluster_, action, target);
    return result ? "" : result.error().message;
  }

  std::unique_ptr<LabCluster> cluster_;
};

TEST_F(FaultTest, DiskFaultsShowInTheStatusUntilHealed) {
  for (const char* action : {"fail", "hang"}) {
    ASSERT_EQ(inject(action, "disk:north-01-d01"), "");
    const auto is_disk_out = [](const v1::GetStatusResponse& status) {
      const auto disk = std::ranges::find(status.disks(), "north-01-d01", &v1::DiskStatus::name);
      return disk != status.disks().end() &&
             (disk->state() == v1::COMPONENT_STATE_FAILED || disk->state() == v1::COMPONENT_STATE_DOWN);
    };
    EXPECT_TRUE(cluster_->wait_for_status("the disk's failure", is_disk_out, kTimeout)) << action;
    ASSERT_EQ(inject("heal", "disk:north-01-d01"), "");
    EXPECT_TRUE(cluster_->wait_until_healthy(kTimeout)) << action;
  }
}

TEST_F(FaultTest, RollbackAndWipeReplaceALiveDisk) {
  const fs::path marker = cluster_->get_topology().nodes[0].disks[0].directory / "marker";
  EXPECT_THAT(inject("rollback", "disk:north-01-d01"), HasSubstr("has no snapshot"));
  ASSERT_TRUE(write_file_atomically(marker, "old"));
  ASSERT_EQ(inject("snapshot", "disk:north-01-d01"), "");
  ASSERT_TRUE(write_file_atomically(marker, "new"));
  ASSERT_EQ(inject("rollback", "disk:north-01-d01"), "");
  EXPECT_EQ(read_file(marker).value(), "old");
  ASSERT_EQ(inject("wipe", "disk:north-01-d01"), "");
  EXPECT_FALSE(fs::exists(marker));
  EXPECT_TRUE(cluster_->wait_until_healthy(kTimeout));
}

TEST_F(FaultTest, ACrashIsReportedButAKillIsNot) {
  ASSERT_EQ(inject("kill", "node:north-01"), "");
  EXPECT_TRUE(cluster_->check_processes());
  const ProcessGroup node = *cluster_->find_process("south-01");
  node.signal_all(SIGKILL);
  ASSERT_TRUE(node.wait_for_exit(kTimeout));
  EXPECT_THAT(cluster_->check_processes().error().message, HasSubstr("south-01 exited unexpectedly"));
  EXPECT_THAT(inject("cut", "node:north-01"), HasSubstr("does not apply"));
  EXPECT_THAT(inject("explode", "link"), HasSubstr("power-loss"));
}

}  // namespace
}  // namespace twinstore
