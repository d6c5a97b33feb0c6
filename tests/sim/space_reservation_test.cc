// Bursts of commits on disks that the controller's reports cannot protect in time.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

constexpr uint64_t kCapacityBytes = 12'000'000;

// The parameter is the seed.
class SpaceReservationTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam(),
                   .nodes_per_site = 2,
                   .groups_per_site = 2,
                   .keyspaces = {{"north", kNorth, 8}},
                   // Unlike a real disk, a simulated one stores a staged value twice.
                   .commit_limits = kLimitsWithoutStaging,
                   .scrub_interval = 1h,
                   .disk = {.flush_interval = 100ms, .trim_probability = 1, .full_trim_probability = 1}});
    for (Disk& disk : get_cluster().get_disks()) {
      disk.set_capacity(kCapacityBytes);
      disk.announce_room();
    }
    run_for(2s);
  }

  // Starts commits of about twice the capacity on all nodes at once.
  void run_burst() {
    Random& random = get_scenario().get_world().get_random();
    const std::vector<NodeId> nodes = get_cluster().list_nodes();
    std::vector<std::pair<std::string, PendingCommit>> commits;
    for (uint64_t bytes = 0; bytes < 2 * kCapacityBytes;) {
      const std::string id = std::to_string(++commit_count_);
      const uint64_t size = random.draw_integer(100'000, 300'000);
      bytes += size;
      commits.emplace_back("north/" + id,
                           start_commit(make_put(id, "north/" + id, fmt::format("{:x<{}}", id, size)),
                                        nodes.at(commit_count_ % nodes.size())));
    }
    for (const auto& [key, commit] : commits) {
      const Result<v1::CommitResponse> response = wait_for_commit(commit);
      if (is_committed(response)) {
        stored_keys_.push_back(key);
      } else {
        ASSERT_EQ(response.error().code, ErrorCode::kResourceExhausted) << response.error().message;
        ++refusal_counts_[response.error().is_disk_full];
      }
    }
  }

  int commit_count_ = 0;
  std::vector<std::string> stored_keys_;
  // By whether the disk was called full.
  std::map<bool, int> refusal_counts_;
};

TEST_P(SpaceReservationTest, Q1BurstsFillDisksWithoutFailingThemAndDeletionsMakeRoom) {
  const std::vector<Epoch> epochs = list_epochs();
  for (int burst_count = 0; refusal_counts_[true] == 0; ++burst_count) {
    ASSERT_LT(burst_count, 40);
    ASSERT_NO_FATAL_FAILURE(run_burst());
    run_for(2s);
  }
  EXPECT_GT(refusal_counts_[false], 0);
  for (Disk& disk : get_cluster().get_disks()) EXPECT_GT(disk.measure_usage().used_bytes, kCapacityBytes / 2);
  EXPECT_EQ(list_epochs(), epochs) << "a disk failed";

  for (const std::string& key : stored_keys_) {
    v1::CommitRequest deletion = make_put("delete-" + key, key, "");
    deletion.mutable_mutations(0)->mutable_delete_();
    ASSERT_TRUE(is_committed(get_scenario().commit(deletion)));
  }
  run_for(5s);
  EXPECT_TRUE(put_text(std::string(300'000, 'x'), "north/last"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpaceReservationTest, testing::Values(1, 2));

}  // namespace
}  // namespace twinstore::sim
