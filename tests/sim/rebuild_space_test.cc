// Rebuilds, returns and drains on disks of a finite size.
#include <gmock/gmock.h>

#include "common/keys.h"
#include "tests/sim/scenario_test.h"
#include "transaction/outcome_location.h"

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

  std::string find_volume_key(VolumeId volume) {
    for (int tag = 0;; ++tag) {
      std::string key = fmt::format("north/{{{}}}/counter", tag);
      if (get_cluster().get_map().find_key_volume(key) == volume) return key;
    }
  }

  // Each disk has two volumes, so the copies of disk 1 fit on no other. Returns one of its volumes.
  VolumeId fail_disk_without_replacement() {
    volume_count_ = 8;
    start_filled_cluster(1, 76);
    get_cluster().get_disk(1).fail();
    run_for(5s);
    VolumeId volume = 1;
    while (!get_volume(volume).lacks_room()) ++volume;
    return volume;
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

  bool has_finding(const std::string& code) {
    const v1::GetStatusResponse status = get_scenario().get_status().value();
    return std::ranges::count(status.findings(), code, &v1::HealthFinding::code) > 0;
  }

  bool is_lack_of_room_reported() { return has_finding("COPIES_LACK_ROOM"); }

  // North returns with `used_percent` of its disks used, and needs every record again. South has ample space.
  void return_north_after_overwrites(uint64_t used_percent, int64_t link_bytes_per_second) {
    capacity_bytes_ = get_max_used_bytes() * 100 / used_percent;
    cut_power({1, 2, 3, 4});
    run_for(2s);
    for (size_t index = 0; index < kRecordsPerVolume; ++index) write_volumes(index, kValueBytes);
    trim_logs();
    for (DiskId disk = 1; disk <= 4; ++disk) get_cluster().get_disk(disk).set_capacity(capacity_bytes_);
    get_network().set_link_rate(link_bytes_per_second);
    restart({1, 2, 3, 4});
  }

  // The stale copies on disks that are up.
  size_t count_postponed_copies() {
    const ClusterMap& map = get_cluster().get_map();
    size_t copy_count = 0;
    for (const auto& [id, volume] : map.get_volumes()) {
      for (const wire::StaleCopy& stale : volume.stale()) {
        EXPECT_FALSE(stale.is_out_of_space())
            << "volume " << id << " gives up its copy on disk " << stale.disk();
        copy_count += map.get_disk(stale.disk()).state() == wire::DISK_STATE_UP ? 1 : 0;
      }
    }
    return copy_count;
  }

  // The writes take about a third of a link of 400 KB/s, and go on until the last copy is in sync.
  void write_until_fully_redundant() {
    for (int round = 0; !get_cluster().is_fully_redundant(); ++round) {
      ASSERT_LT(round, 150);
      ASSERT_NO_FATAL_FAILURE(write_volumes(kRecordsPerVolume, 3000));
      count_postponed_copies();
      run_for(250ms);
    }
    get_network().set_link_rate(NetworkOptions().link_bytes_per_second);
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

TEST_F(RebuildSpaceTest, LogOnlyMemberKeepsWritesInTwoSites) {
  fail_disk_without_replacement();
  EXPECT_TRUE(is_lack_of_room_reported());
  for (VolumeId volume = 1; volume <= volume_count_; ++volume) {
    const auto response = get_scenario().put(find_volume_key(volume), std::to_string(++write_count_));
    ASSERT_TRUE(is_committed(response));
    EXPECT_EQ(response->durability(), v1::DURABILITY_TWO_SITES) << volume;
  }
}

TEST_F(RebuildSpaceTest, LogWithoutRoomStopsOnlyItsOwnVolume) {
  const VolumeId log_volume = fail_disk_without_replacement();
  constexpr size_t kOverwriteBytes = 4000;
  const auto overwrite_record = [&](VolumeId volume) {
    run_for(1s);
    return get_scenario().put(find_volume_key(volume),
                              fmt::format("{:x<{}}", ++write_count_, kOverwriteBytes));
  };
  uint64_t written_bytes = 0;
  int unreported_refusal_count = 0;
  while (true) {
    if (const auto response = overwrite_record(log_volume); !is_committed(response)) {
      ASSERT_FALSE(response);
      ASSERT_TRUE(response.error().is_disk_full) << response.error().message;
      ASSERT_THAT(response.error().message, testing::HasSubstr("no disk has room for more of its log"));
      if (has_finding("VOLUME_LOGS_FULL")) break;
      // The disk may just have trimmed its other logs, which ends both the refusals and the finding.
      ASSERT_LE(++unreported_refusal_count, 1);
      ASSERT_TRUE(is_committed(overwrite_record(log_volume)));
    }
    written_bytes += kOverwriteBytes;
    ASSERT_LT(100 * get_max_used_bytes() / capacity_bytes_, 95);
  }
  // That is the free space of more than two disks.
  EXPECT_GT(written_bytes, capacity_bytes_ / 2);
  for (VolumeId volume = 1; volume <= volume_count_; ++volume)
    EXPECT_TRUE(get_volume(volume).lacks_room() || is_committed(overwrite_record(volume))) << volume;

  get_scenario().require_recovery();
  EXPECT_TRUE(is_committed(overwrite_record(log_volume)));
}

// N7: a volume that refuses puts still logs the outcomes of its keyspace's other commits.
TEST_F(RebuildSpaceTest, LogWithoutRoomRefusesOutcomesBeforeTheyFillItsDisk) {
  const VolumeId log_volume = fail_disk_without_replacement();
  while (
      is_committed(get_scenario().put(find_volume_key(log_volume), fmt::format("{:x<4000}", ++write_count_))))
    run_for(1s);
  ASSERT_TRUE(has_finding("VOLUME_LOGS_FULL"));
  const auto get_max_used_percent = [&] { return 100 * get_max_used_bytes() / capacity_bytes_; };
  ASSERT_LT(get_max_used_percent(), 95);
  VolumeId other_volume = 1;
  while (get_volume(other_volume).lacks_room()) ++other_volume;
  const std::string key = find_volume_key(other_volume);
  int id_count = 0;
  const auto make_id = [&](bool is_in_log_volume) {
    while (true) {
      std::string id = fmt::format("{:x<100}", ++id_count);
      const OutcomeCellId cell{std::string(get_keyspace_name(key)), id};
      if ((find_outcome_volume(get_cluster().get_map(), cell) == log_volume) == is_in_log_volume) return id;
    }
  };
  const auto put_record = [&](bool has_outcome_in_log_volume) {
    return get_scenario().commit(
        make_put(make_id(has_outcome_in_log_volume), key, std::to_string(++write_count_)));
  };
  int outcome_count = 0;
  int refusal_count = 0;
  while (id_count < 10'000 && refusal_count < 100) {
    const Result<v1::CommitResponse> response = put_record(true);
    if (!response)
      ASSERT_THAT(response.error().message, testing::HasSubstr("no disk has room for more of its log"));
    ++(is_committed(response) ? outcome_count : refusal_count);
    run_for(500ms);
    ASSERT_LT(get_max_used_percent(), 95);
  }
  EXPECT_GT(outcome_count, 0);
  EXPECT_GT(refusal_count, 0);
  EXPECT_TRUE(has_finding("VOLUME_LOGS_FULL"));
  EXPECT_TRUE(is_committed(put_record(false)));
  v1::CommitRequest deletion = make_put(make_id(true), key, "");
  deletion.mutable_mutations(0)->mutable_delete_();
  EXPECT_TRUE(is_committed(get_scenario().commit(deletion)));

  get_scenario().require_recovery();
  EXPECT_TRUE(is_committed(put_record(true)));
}

TEST_F(RebuildSpaceTest, LogThatMovedBetweenDisksSurvivesTheLossOfTheFullCopy) {
  const VolumeId log_volume = fail_disk_without_replacement();
  const std::string key = find_volume_key(log_volume);
  std::string text;
  // The stale copies are disk 1 and two former log-only members.
  while (get_volume(log_volume).stale_size() < 3) {
    text = fmt::format("{:x<4000}", ++write_count_);
    ASSERT_TRUE(is_committed(get_scenario().put(key, text)));
    run_for(1s);
  }
  const DiskId owner = get_owner(log_volume);
  cut_power({owner});
  get_cluster().get_disk(owner).wipe();
  for (DiskId disk = 1; disk <= kDiskCount; ++disk)
    get_cluster().get_disk(disk).set_capacity(2 * capacity_bytes_);
  get_scenario().require_recovery();
  EXPECT_EQ(read_value(key).text(), text);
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

// Some volumes of the failed disk have their other copy on the only disk with room.
TEST_F(RebuildSpaceTest, OtherCopiesMoveToMakeRoomForAVolume) {
  volume_count_ = 12;
  start_filled_cluster(2, 83);
  std::vector<DiskId> disks;
  for (const wire::Member& member : get_volume().config().members()) {
    if (get_cluster().get_map().get_disk_site(member.disk()) == kNorth) disks.push_back(member.disk());
  }
  get_cluster().get_disk(disks.at(0)).set_capacity(capacity_bytes_ * 5 / 2);
  get_cluster().get_disk(disks.at(1)).fail();
  ASSERT_TRUE(wait_until([&] { return get_volume().lacks_room(); }));
  EXPECT_TRUE(wait_for_full_redundancy());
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

TEST_F(RebuildSpaceTest, Q2_SiteThatReturnsOverASlowLinkNeitherStopsWritesNorDeletesCopies) {
  start_filled_cluster(2, 10);
  return_north_after_overwrites(74, 400'000);
  write_until_fully_redundant();
}

// South's replacements are unfinished, so each volume has one full copy.
TEST_F(RebuildSpaceTest, Q2_ReturningSecondCopiesNeitherStopWritesNorAreDeleted) {
  start_filled_cluster(1, 10);
  const FaultId replacements = hold_selected_messages([](const Message& message) {
    return message.has_fetch() && !is_commit_log(message.fetch().volume()) &&
           message.fetch().target_disk() > 4;
  });
  return_north_after_overwrites(81, 400'000);
  write_until_fully_redundant();
  get_network().remove_fault(replacements);
}

TEST_F(RebuildSpaceTest, Q2_PostponedCopiesCatchUpThroughPowerLosses) {
  start_filled_cluster(2, 10);
  return_north_after_overwrites(81, 400'000);
  run_for(5s);
  for (const PeerId node : {1, 5, 2, 6}) {
    ASSERT_GT(count_postponed_copies(), 0);
    ASSERT_NO_FATAL_FAILURE(write_volumes(kRecordsPerVolume, 100));
    cut_power({node});
    run_for(1s);
    restart({node});
    run_for(4s);
  }
  get_network().set_link_rate(NetworkOptions().link_bytes_per_second);
  EXPECT_TRUE(wait_for_full_redundancy());
}

}  // namespace
}  // namespace twinstore::sim
