// Rebuilds, returns and drains on disks of a finite size.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// Disks 1 to 4 are in the north and 5 to 8 in the south.
class RebuildSpaceTest : public ScenarioTest {
 protected:
  static constexpr DiskId kDiskCount = 8;
  static constexpr size_t kRecordsPerVolume = 20;
  static constexpr size_t kValueBytes = 20'000;

  void start_filled_cluster(uint32_t copies_per_site, uint64_t used_percent) {
    start_cluster({.nodes_per_site = 4,
                   .groups_per_site = 4,
                   .copies_per_site = copies_per_site,
                   .keyspaces = {{"north", kNorth, volume_count_}},
                   .scrub_interval = 1h,
                   .disk = {.trim_probability = 1, .max_page_bytes = 1}});
    for (size_t index = 0; index < kRecordsPerVolume; ++index) write_volumes(index, kValueBytes);
    trim_logs();
    capacity_bytes_ = get_max_used_bytes() * 100 / used_percent;
    for (DiskId disk = 1; disk <= kDiskCount; ++disk)
      get_cluster().get_disk(disk).set_capacity(capacity_bytes_);
    run_for(2s);
  }

  // Puts record number `record_index` of every volume.
  void write_volumes(size_t record_index, size_t value_bytes) {
    std::set<VolumeId> volumes;
    for (int tag = 0; volumes.size() < volume_count_; ++tag) {
      const std::string key = fmt::format("north/{{{}}}/{}", tag, record_index);
      if (!volumes.insert(get_cluster().get_map().find_key_volume(key)).second) continue;
      const auto response = get_scenario().put(key, fmt::format("{:x<{}}", ++write_count_, value_bytes));
      ASSERT_TRUE(is_committed(response)) << (response ? "" : response.error().message);
    }
  }

  // A simulated disk trims a random part of its logs at each flush, which needs a write.
  void trim_logs() {
    for (int round = 0; round < 5; ++round) {
      write_volumes(kRecordsPerVolume, 1);
      run_for(4s);
    }
  }

  // Without an active controller meanwhile, one revision handles both failures.
  void fail_two_groups() {
    get_cluster().get_metadata().set_timeout_probability(1);
    run_for(6s);
    for (const DiskId disk : {1, 2}) get_cluster().get_disk(disk).fail();
    run_for(200ms);
    get_cluster().get_metadata().set_timeout_probability(0);
  }

  uint64_t get_max_used_bytes() {
    uint64_t bytes = 0;
    for (DiskId id = 1; id <= kDiskCount; ++id) {
      if (const Disk& disk = get_cluster().get_disk(id); disk.is_open())
        bytes = std::max(bytes, disk.measure_usage().used_bytes);
    }
    return bytes;
  }

  void expect_no_full_disk(Duration duration) {
    uint64_t peak_bytes = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms) {
      run_for(5ms);
      peak_bytes = std::max(peak_bytes, get_max_used_bytes());
    }
    EXPECT_LT(100 * peak_bytes / capacity_bytes_, 95);
    write_volumes(kRecordsPerVolume, 1);
  }

  size_t count_volumes_without_copy(SiteId site) {
    const ClusterMap& map = get_cluster().get_map();
    return std::ranges::count_if(map.get_volumes(), [&](const auto& entry) {
      return std::ranges::none_of(entry.second.config().members(), [&](const wire::Member& member) {
        return member.is_in_sync() && map.get_disk_site(member.disk()) == site;
      });
    });
  }

  bool is_lack_of_room_reported() {
    const v1::GetStatusResponse status = get_scenario().get_status().value();
    return std::ranges::count(status.findings(), "COPIES_LACK_ROOM", &v1::HealthFinding::code) > 0;
  }

  uint32_t volume_count_ = 24;
  uint64_t capacity_bytes_ = 0;
  int write_count_ = 0;
};

TEST_F(RebuildSpaceTest, FailedGroupsAreRebuiltOnlyAsFarAsTheyFit) {
  start_filled_cluster(2, 60);
  fail_two_groups();
  expect_no_full_disk(10s);
  EXPECT_EQ(count_volumes_without_copy(kNorth), 0);
  EXPECT_TRUE(is_lack_of_room_reported());
  trim_logs();
  run_for(10s);
  const std::vector<Epoch> epochs = list_epochs();
  run_for(20s);
  EXPECT_EQ(list_epochs(), epochs);

  get_scenario().require_recovery();
  EXPECT_FALSE(is_lack_of_room_reported());
}

TEST_F(RebuildSpaceTest, RebuiltDisksShedSecondCopiesWhenTheRecordsGrow) {
  start_filled_cluster(2, 60);
  fail_two_groups();
  run_for(10s);
  for (size_t step = 1; step <= 40; ++step) {
    write_volumes(kRecordsPerVolume + step, kValueBytes / 8);
    run_for(4s);
  }
  expect_no_full_disk(1s);
  EXPECT_EQ(count_volumes_without_copy(kNorth), 0);
}

TEST_F(RebuildSpaceTest, SurvivorWithoutRoomLogsWritesInASecondGroup) {
  start_filled_cluster(1, 60);
  cut_power({1, 2, 3, 4});
  expect_no_full_disk(10s);
  EXPECT_TRUE(is_lack_of_room_reported());
  cut_power({5, 6, 7, 8});
  restart({5, 6, 7, 8});
  expect_no_full_disk(20s);
}

TEST_F(RebuildSpaceTest, StaleCopiesAreReplacedAlthoughNoSnapshotFitsBesideThem) {
  start_filled_cluster(2, 60);
  cut_power({1, 2, 3, 4});
  run_for(2s);
  write_volumes(0, kValueBytes);
  trim_logs();
  // Disk 1 returns 92% full, after the logs that it needs were trimmed.
  Disk& disk = get_cluster().get_disk(1);
  disk.set_capacity(capacity_bytes_ * 60 / 92);
  const uint64_t open_count = disk.get_open_count();
  restart({1, 2, 3, 4});
  get_scenario().require_recovery();
  EXPECT_EQ(disk.get_open_count(), open_count + 1);
}

TEST_F(RebuildSpaceTest, SiteCatchesUpAlthoughNoSnapshotFitsOnAnyOfItsDisks) {
  volume_count_ = 12;
  start_filled_cluster(2, 83);
  cut_power({1, 2, 3, 4});
  run_for(2s);
  write_volumes(0, kValueBytes);
  trim_logs();
  restart({1, 2, 3, 4});
  get_scenario().require_recovery();
  EXPECT_EQ(count_volumes_without_copy(kNorth), 0);
}

}  // namespace
}  // namespace twinstore::sim
