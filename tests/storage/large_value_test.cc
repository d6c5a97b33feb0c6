// Reads of large values and of their heads, and the return of deleted cells' space.

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "common/files.h"
#include "storage/key_filter.h"
#include "storage/log_format.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr size_t kPhotoBytes = 100'000;

class LargeValueTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.reclaim_interval = 50ms;
    restart_process();
  }

  static CellMap create_cells(int count, size_t value_bytes, int seed = 0) {
    CellMap cells;
    for (int index = 0; index < count; ++index)
      cells[std::to_string(index)] = generate_bytes(seed + index, value_bytes);
    return cells;
  }

  // Does not flush. Returns the cells that remain.
  CellMap replace_cells(VolumeId volume, CellMap cells, const CellValue& value,
                        const std::function<bool(int)>& is_replaced) {
    auto changes = std::make_shared<CellMap>();
    for (const auto& [key, old_value] : cells) {
      if (is_replaced(std::stoi(key))) (*changes)[key] = value;
    }
    for (const auto& [key, new_value] : *changes) cells[key] = new_value;
    absl::erase_if(cells, [](const auto& cell) { return !cell.second; });
    wait_for_task([&](Task done) {
      get_store().write({.space = {volume, 0}, .cells = make_cell_list(*changes), .header = "header"},
                        std::move(done));
    });
    return cells;
  }

  // As the file system counts them.
  uint64_t measure_cell_bytes() const {
    uint64_t bytes = 0;
    std::error_code error;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_disk_path("cells"), error)) {
      struct stat attributes{};
      if (::stat(entry.path().c_str(), &attributes) == 0) bytes += attributes.st_blocks * S_BLKSIZE;
    }
    return bytes;
  }

  void wait_until_cells_fit(uint64_t bytes) {
    wait_until([&] { return measure_cell_bytes() < bytes; });
  }
};

TEST_F(LargeValueTest, HeadReadsNoValue) {
  const std::string value = generate_bytes(1, 8 << 20);
  write_cells(1, {{"large", value}, {"short", "abc"}});
  options_.scrub_interval = 24h;
  wait_until([this] { return get_store().get_health().last_verification_micros != 0; });
  restart_process();
  // Any read of the value now makes its repair due.
  flip_bit(find_files(get_disk_path("cells"), ".values").at(0), 0);
  EXPECT_EQ(read_head({1, 0}, "large"), make_cell_head(value));
  EXPECT_EQ(read_head({1, 0}, "short")->get_bytes(), "abc");
  EXPECT_EQ(read_head({1, 0}, "absent"), std::nullopt);
  set_faults({.is_hung = true});
  std::optional<CellHead> head;
  ASSERT_TRUE(get_store().try_read_head({1, 0}, "large", head));
  EXPECT_EQ(head->get_bytes(), value.substr(0, CellHead::kMaxBytes));
  EXPECT_EQ(head->cell_size, value.size());
  EXPECT_TRUE(get_store().take_due_repairs(1).empty());
  set_faults({});
}

TEST_F(LargeValueTest, ValueThatResemblesReferenceIsKept) {
  const CellMap cells{{"short", std::string(8, '\xff')}, {"long", std::string(100, '\xff')}};
  EXPECT_EQ(read_cell({1, 0}, "short"), std::nullopt);
  write_cells(1, cells);
  for (const auto& [key, value] : cells) {
    EXPECT_EQ(read_cell({1, 0}, key), value);
    EXPECT_EQ(read_head({1, 0}, key), find_cell_head(value));
  }
}

TEST_F(LargeValueTest, FullDiskFreesDeletedPhotosBetweenLiveOnes) {
  const CellMap cells = create_cells(200, kPhotoBytes);
  write_cells(1, cells);
  const uint64_t used_bytes = get_store().get_health().used_bytes;
  set_faults({.capacity_bytes = used_bytes + (used_bytes / 50)});
  const CellMap kept = replace_cells(1, cells, std::nullopt, [](int index) { return index % 2 == 0; });
  wait_until_cells_fit(110 * kPhotoBytes);
  wait_until([&] { return get_store().get_health().used_bytes < used_bytes - (90 * kPhotoBytes); });
  EXPECT_TRUE(scan_cells({.space = {1, 0}}) == kept);
  opener_->discard_unsynced_writes();
  restart_process();
  EXPECT_TRUE(scan_cells({.space = {1, 0}}) == kept);
  EXPECT_LT(get_store().get_health().used_bytes, used_bytes - (90 * kPhotoBytes));
}

TEST_F(LargeValueTest, OverwrittenPhotosAreFreed) {
  write_cells(1, create_cells(100, kPhotoBytes));
  restart_process();
  const CellMap cells = create_cells(100, kPhotoBytes, 1000);
  write_cells(1, cells);
  wait_until_cells_fit(110 * kPhotoBytes);
  const CellMap kept = replace_cells(1, cells, "short", [](int index) { return index >= 10; });
  wait_until_cells_fit(15 * kPhotoBytes);
  EXPECT_TRUE(scan_cells({.space = {1, 0}}) == kept);
}

TEST_F(LargeValueTest, OverwritesEndTheReclaimersPauseAfterASlowSearch) {
  set_faults({.capacity_bytes = 40'000'000});
  const CellMap cells = create_cells(50, kPhotoBytes);
  write_cells(1, cells);
  options_.reclaim_interval = 500ms;
  restart_process();
  // The first search reads the value index. It takes 1.5 s, which causes the longest pause.
  set_faults({.is_hung = true, .capacity_bytes = 40'000'000});
  run_loop_for(2s);
  set_faults({.capacity_bytes = 40'000'000});
  run_loop_for(200ms);
  for (int round = 0; round < 8; ++round) {
    ASSERT_LT(get_store().get_health().used_bytes, 34'000'000) << "round " << round;
    write_cells(1, cells);
    // All rounds together wait less than that pause.
    for (int poll_count = 0; poll_count < 100 && get_store().get_health().used_bytes > 8'000'000;
         ++poll_count)
      run_loop_for(50ms);
  }
}

TEST_F(LargeValueTest, FullDiskFreesDeletedRecords) {
  const CellMap cells = create_cells(20'000, 300);
  for (const VolumeId volume : {1, 2}) write_cells(volume, cells);
  const uint64_t used_bytes = get_store().get_health().used_bytes;
  set_faults({.capacity_bytes = used_bytes + (used_bytes / 20)});
  for (const VolumeId volume : {1, 2})
    replace_cells(volume, cells, std::nullopt, [](int /*index*/) { return true; });
  wait_until_cells_fit(200'000);
}

TEST_F(LargeValueTest, DeletedRecordsAreFreedBetweenLiveOnes) {
  const CellMap cells = create_cells(20'000, 300);
  write_cells(1, cells);
  const CellMap kept = replace_cells(1, cells, std::nullopt, [](int index) { return index % 4 == 0; });
  wait_until_cells_fit(5'200'000);
  EXPECT_TRUE(scan_cells({.space = {1, 0}}) == kept);
}

TEST_F(LargeValueTest, DeletionsBeforeRestartAreFreedAfterIt) {
  options_.reclaim_interval = 24h;
  restart_process();
  const CellMap records = create_cells(10'000, 300);
  write_cells(1, records);
  write_cells(2, create_cells(30, kPhotoBytes));
  restart_process();
  replace_cells(1, records, std::nullopt, [](int /*index*/) { return true; });
  get_store().remove_volume(2);
  write_cells(1, {});
  ASSERT_GT(measure_cell_bytes(), 6'000'000);
  options_.reclaim_interval = 50ms;
  restart_process();
  wait_until_cells_fit(200'000);
}

TEST_F(LargeValueTest, RemovedVolumeFreesOnlyItsOwnPhotos) {
  const CellMap cells = create_cells(50, kPhotoBytes);
  for (const VolumeId volume : {1, 2})
    replace_cells(volume, cells, generate_bytes(1, kPhotoBytes), [](int) { return true; });
  get_store().remove_volume(1);
  wait_until_cells_fit(55 * kPhotoBytes);
  EXPECT_EQ(find_files(get_disk_path("cells"), ".values").size(), 1);
  EXPECT_EQ(scan_cells({.space = {2, 0}}).size(), 50);
}

TEST_F(LargeValueTest, HealthNamesVolumesThatTakeMuchOfTheDisk) {
  set_faults({.capacity_bytes = 20'000'000});
  write_cells(1, create_cells(10, kPhotoBytes));
  write_cells(2, create_cells(50, kPhotoBytes));
  write_cells(3, create_cells(20'000, 300));
  const auto is_near = [](uint64_t bytes) {
    return testing::AllOf(testing::Ge(bytes), testing::Lt(bytes / 10 * 11));
  };
  wait_until([&] {
    return testing::Value(
        get_store().get_health().large_volumes,
        testing::ElementsAre(testing::Pair(2, is_near(5'000'000)), testing::Pair(3, is_near(6'000'000))));
  });
  get_store().remove_volume(2);
  wait_until([this] { return get_store().get_health().large_volumes.size() == 1; });
}

TEST_F(LargeValueTest, SnapshotKeepsDeletedPhotosUntilItIsReleased) {
  const CellMap cells = create_cells(50, kPhotoBytes);
  write_cells(1, cells);
  auto snapshot = wait_for_value<std::shared_ptr<const StoreSnapshot>>(
      [this](auto done) { get_store().create_snapshot({1, 0}, done); });
  const size_t table_count = find_files(get_disk_path("cells"), ".sst").size();
  replace_cells(1, cells, std::nullopt, [](int /*index*/) { return true; });
  // The reclaimer has found the garbage and flushed the deletions.
  wait_until([&] { return find_files(get_disk_path("cells"), ".sst").size() > table_count; });
  run_loop_for(10 * options_.reclaim_interval);
  EXPECT_TRUE(scan_cells({.space = {1, 0}, .snapshot = snapshot}) == cells);
  snapshot.reset();
  wait_until_cells_fit(2 * kPhotoBytes);
}

TEST_F(LargeValueTest, SharedSnapshotKeepsOnlyThePhotosOfItsVolumes) {
  const CellMap cells = create_cells(50, kPhotoBytes);
  for (const VolumeId volume : {1, 2, 3}) write_cells(volume, cells);
  std::map<VolumeId, std::shared_ptr<const StoreSnapshot>> snapshots;
  for (const VolumeId volume : {1, 2})
    get_store().create_snapshot({volume, 0}, [&, volume](auto snapshot) { snapshots[volume] = snapshot; });
  for (const VolumeId volume : {1, 2, 3})
    replace_cells(volume, cells, std::nullopt, [](int /*index*/) { return true; });
  ASSERT_EQ(snapshots.at(1), snapshots.at(2));
  wait_until_cells_fit(105 * kPhotoBytes);
  for (const auto& [volume, snapshot] : snapshots)
    EXPECT_TRUE(scan_cells({.space = {volume, 0}, .snapshot = snapshot}) == cells);
  snapshots.clear();
  wait_until_cells_fit(2 * kPhotoBytes);
}

TEST(KeyFilterTest, MatchesAllAddedKeysAndFewOthers) {
  constexpr int kKeyCount = 10'000;
  const auto get_hash = [](int index) { return compute_checksum(std::to_string(index)); };
  KeyFilter filter(kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) filter.add_hash(get_hash(index));
  EXPECT_FALSE(filter.is_full());
  int match_count = 0;
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_TRUE(filter.may_contain(get_hash(index)));
    match_count += filter.may_contain(get_hash(kKeyCount + index)) ? 1 : 0;
  }
  EXPECT_LT(match_count, kKeyCount / 100);
}

}  // namespace
}  // namespace twinstore
