// Disks that have no room for a second copy of their cells.

#include <gmock/gmock.h>

#include "common/files.h"
#include "disk/disk.h"
#include "storage/value_reference.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCapacityBytes = 64'000'000;
constexpr VolumeId kVolumeCount = 8;

class FullDiskTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.mode = DiskMode::kModelledSsd;
    options_.reclaim_interval = 20ms;
    restart_with_capacity(kCapacityBytes);
  }

  void restart_with_capacity(uint64_t capacity_bytes) {
    stop_process();
    set_faults({.capacity_bytes = capacity_bytes});
    reopen_disk();
  }

  // Writes to every volume, at keys that overlap all earlier ones, and flushes.
  void write_round(size_t value_bytes) {
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
      CellMap cells;
      for (size_t bytes = 0; bytes < 50'000; bytes += value_bytes) {
        ++seed_;
        const std::string key = fmt::format("{:08x}", seed_ * 2654435761U);
        cells[key] = expected_[volume][key] = generate_bytes(seed_, value_bytes);
      }
      get_store().write({.space = {volume, 0}, .cells = make_cell_list(cells), .header = "header"}, [] {});
    }
    const auto is_flushed = std::make_shared<bool>(false);
    // Their callbacks run in order.
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume)
      get_store().flush(volume, [is_flushed, volume] { *is_flushed = volume == kVolumeCount; });
    wait_until([&] { return *is_flushed || get_store().get_health().error; });
    ASSERT_EQ(get_store().get_health().error, std::nullopt);
  }

  void fill_disk(uint64_t stored_bytes, size_t value_bytes) {
    while (seed_ * value_bytes < stored_bytes) ASSERT_NO_FATAL_FAILURE(write_round(value_bytes));
  }

  std::set<VolumeId> list_intact_volumes() {
    std::set<VolumeId> volumes;
    for (const auto& [volume, cells] : expected_) {
      const CellMap actual = scan_cells({.space = {volume, 0}});
      if (actual == cells) volumes.insert(volume);
      EXPECT_TRUE(actual == cells || actual.empty()) << volume;
    }
    return volumes;
  }

  std::map<VolumeId, CellMap> expected_;
  uint32_t seed_ = 0;
};

TEST_F(FullDiskTest, SmallRecordsFillTheDiskAndTheirDeletionFreesIt) {
  ASSERT_NO_FATAL_FAILURE(fill_disk(kCapacityBytes * 88 / 100, 2000));
  EXPECT_EQ(list_intact_volumes().size(), kVolumeCount);
  CellMap deletions = expected_.at(3);
  for (auto& [key, value] : deletions) value.reset();
  write_cells(3, deletions);
  wait_until([this] { return get_store().get_health().used_bytes < kCapacityBytes * 87 / 100; });
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
}

TEST_F(FullDiskTest, CompactionThatDoesNotFitNeitherFailsTheDiskNorStopsWrites) {
  restart_with_capacity(0);
  ASSERT_NO_FATAL_FAILURE(fill_disk(kCapacityBytes * 60 / 100, 2000));
  restart_with_capacity(kCapacityBytes);
  // More flushes than level 0 may usually hold.
  for (int count = 0; count < 40; ++count) ASSERT_NO_FATAL_FAILURE(write_round(2000));
  EXPECT_EQ(list_intact_volumes().size(), kVolumeCount);
}

class DamagedFullDiskTest : public FullDiskTest, public testing::WithParamInterface<size_t> {
 protected:
  // Damages a table of volume 4, which has a small value or the head of a large one.
  void SetUp() override {
    FullDiskTest::SetUp();
    ASSERT_NO_FATAL_FAILURE(fill_disk(kCapacityBytes * 65 / 100, GetParam()));
    stop_process();
    // The oldest cell is in the last level.
    const std::string value = generate_bytes(1 + (3 * (50'000 / GetParam())), GetParam());
    for (const fs::path& path : find_files(get_disk_path("cells"), ".sst")) {
      const size_t offset = read_file(path).value().find(value.substr(0, CellHead::kMaxBytes));
      if (offset != std::string::npos) flip_bit(path, offset);
    }
    ASSERT_TRUE(write_file_atomically(get_disk_path("cells.suspect"), ""));
  }
};

TEST_P(DamagedFullDiskTest, OnlyTheDamagedVolumeIsLost) {
  restart_with_capacity(kCapacityBytes);
  EXPECT_THAT(list_intact_volumes(), testing::ElementsAre(1, 2, 3, 5, 6, 7, 8));
  EXPECT_GT(get_store().get_health().quarantined_bytes, kCapacityBytes * 65 / 100 / kVolumeCount);
}

// U7: the repair copies nothing.
TEST_P(DamagedFullDiskTest, RepairNeedsNoFreeSpace) {
  restart_with_capacity(
      Disk(get_disk_path(""), DiskMode::kReal, false).measure_directory(get_disk_path("")).value());
  EXPECT_THAT(list_intact_volumes(), testing::ElementsAre(1, 2, 3, 5, 6, 7, 8));
}

TEST_P(DamagedFullDiskTest, PowerLossDuringTheRepairLosesNoOtherVolume) {
  for (Duration delay = 20ms; fs::exists(get_disk_path("cells.suspect")); delay = delay * 3 / 2) {
    ASSERT_LT(delay, 60s);
    stop_process();
    set_faults({.capacity_bytes = kCapacityBytes});
    opener_->open_disk({.label = {"test", 1}}, [](const Result<OpenedDisk>&) {});
    run_loop_for(delay);
    opener_->discard_unsynced_writes();
  }
  restart_with_capacity(kCapacityBytes);
  EXPECT_THAT(list_intact_volumes(), testing::ElementsAre(1, 2, 3, 5, 6, 7, 8));
}

INSTANTIATE_TEST_SUITE_P(ValueBytes, DamagedFullDiskTest, testing::Values(2000, 25'000));

TEST_F(FullDiskTest, DamagedValueCostsOneCellWithoutFreeSpace) {
  constexpr size_t kValueBytes = 25'000;
  constexpr CellSpace kSpace{4, 0};
  ASSERT_NO_FATAL_FAILURE(fill_disk(kCapacityBytes * 65 / 100, kValueBytes));
  const std::string uuid = disk_.uuid;
  stop_process();
  const auto [key, cell] = *expected_.at(kSpace.volume).begin();
  for (const fs::path& path : find_files(get_disk_path("cells"), ".values")) {
    const size_t offset = read_file(path).value().find(cell.value().substr(100, 100));
    if (offset != std::string::npos) flip_bit(path, offset);
  }
  ASSERT_TRUE(write_file_atomically(get_disk_path("cells.suspect"), ""));
  restart_with_capacity(
      Disk(get_disk_path(""), DiskMode::kReal, false).measure_directory(get_disk_path("")).value());
  CellValue& expected_cell = expected_.at(kSpace.volume).at(key);
  expected_cell = read_cell(kSpace, key);
  ASSERT_TRUE(find_placeholder(expected_cell.value()));
  EXPECT_EQ(list_intact_volumes().size(), kVolumeCount);

  const auto repair_value = [&] {
    get_store().repair_value(kSpace.volume, key, cell.value());
    // The write queue creates it after the repair.
    wait_for_value<std::shared_ptr<const StoreSnapshot>>(
        [&](auto done) { get_store().create_snapshot(kSpace, done); });
  };
  repair_value();
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
  restart_with_capacity(kCapacityBytes);
  read_cell(kSpace, key);
  repair_value();
  expected_cell = cell;
  EXPECT_EQ(list_intact_volumes().size(), kVolumeCount);
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
  EXPECT_EQ(disk_.uuid, uuid);
}

}  // namespace
}  // namespace twinstore
