// Loads that fill disks, some faster than the controller's reports can protect them.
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

TEST_P(SpaceReservationTest, Q1RandomMixFillsDisksWithoutFailingThemAndDeletionsMakeRoom) {
  Random& random = get_scenario().get_world().get_random();
  Client& client = get_cluster().add_client(kSouth);
  std::vector<std::string> keys;
  std::map<std::string, int> counts;
  const auto put_value = [&](const std::string& key, uint64_t size, const char* action) {
    const auto response = get_scenario().put(key, fmt::format("{:x<{}}", ++commit_count_, size));
    ++counts[is_committed(response) ? action
                                    : (!response && response.error().is_disk_full ? "full" : "other")];
  };
  const auto count_opens = [&] {
    uint64_t count = 0;
    for (const Disk& disk : get_cluster().get_disks()) count += disk.get_open_count();
    return count;
  };
  const uint64_t first_open_count = count_opens();
  const auto chunk_count = count_messages([](const Message& message) {
    return message.fetch().has_snapshot() && !message.fetch().snapshot().needs_state();
  });
  // The node whose disk is missing writes, or 0.
  NodeId stopped_node = 0;
  for (int step = 0; counts["full"] < 20; ++step) {
    ASSERT_LT(step, 2000);
    const uint64_t choice = random.draw_integer(0, 99);
    if (choice < 50 || keys.empty()) {
      put_value(keys.emplace_back(fmt::format("north/{}", step)), random.draw_integer(20'000, 150'000),
                "upload");
    } else if (choice < 85) {
      put_value(keys[random.draw_integer(0, keys.size() - 1)], random.draw_integer(20'000, 150'000),
                "overwrite");
    } else if (choice < 95) {
      // Its snapshot stays open.
      v1::ScanRequest request;
      request.set_prefix("north/");
      request.set_limit(1);
      counts["scan"] +=
          get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) { client.scan(request, {}, done); })
              ? 1
              : 0;
    } else if (stopped_node != 0) {
      get_cluster().start(std::exchange(stopped_node, 0));
      ++counts["restart"];
      run_for(1s);
    } else if (get_cluster().is_fully_redundant()) {
      cut_power({stopped_node = random.draw_integer(1, 4)});
      if (random.draw_chance(0.5)) get_cluster().get_disk(stopped_node).wipe();
    }
    run_for(200ms);
  }
  if (stopped_node != 0) {
    get_cluster().start(stopped_node);
    ++counts["restart"];
  }
  for (const char* action : {"upload", "overwrite", "scan", "restart"})
    EXPECT_GT(counts[action], 0) << action;
  EXPECT_GT(*chunk_count, 0) << "no copy was rebuilt";

  for (const std::string& key : keys) {
    v1::CommitRequest deletion = make_put("delete-" + key, key, "");
    deletion.mutable_mutations(0)->mutable_delete_();
    ASSERT_TRUE(is_committed(get_scenario().commit(deletion)));
  }
  EXPECT_TRUE(put_text(std::string(300'000, 'x'), "north/last"));
  EXPECT_TRUE(wait_for_full_redundancy());
  EXPECT_EQ(count_opens() - first_open_count, counts["restart"]) << "a disk failed";
  for (const Disk& disk : get_cluster().get_disks())
    EXPECT_TRUE(wait_until([&] { return disk.measure_usage().used_bytes < kCapacityBytes / 2; }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpaceReservationTest, testing::Values(1, 2));

}  // namespace
}  // namespace twinstore::sim
