// Opens disks with the envelopes and the one shared RocksDB of disk formats 2 to 4. tests/upgrade/ has disks
// that the releases wrote.

#include <gmock/gmock.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>

#include <fstream>
#include <random>

#include "common/files.h"
#include "storage/disk_inspection.h"
#include "storage/log_format.h"
#include "tests/storage/database_fixture.h"
#include "upgrade/storage/cell_migration.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr VolumeId kVolumeCount = 3;
constexpr uint32_t kGeneration = 2;
constexpr size_t kMagicBytes = 8;
constexpr int kKeyCount = 3000;

void set_envelope_version(const fs::path& path, uint32_t version) {
  const std::string contents = read_file(path).value();
  const std::string_view magic = std::string_view(contents).substr(0, kMagicBytes);
  std::string envelope = encode_envelope(magic, decode_envelope(magic, contents).value());
  store_integer(&envelope[kMagicBytes], version);
  envelope.resize(envelope.size() - sizeof(uint64_t));
  append_integer(envelope, compute_checksum(envelope));
  std::fstream(path) << envelope;
}

std::string encode_old_key(char tag, CellSpace space, const std::string& key = "") {
  return tag + encode_integer(space.volume) + encode_integer(space.generation) + key;
}

// Every 30th is an outcome.
std::string make_key(int index) {
  return fmt::format("{}{:04}", index % 30 == 1 ? kExpiringKeyPrefix : 'r', index);
}

// About 4 MB, half of it in large values.
CellMap create_cells(VolumeId volume) {
  CellMap cells;
  for (int index = 0; index < kKeyCount; ++index)
    cells[make_key(index)] = generate_bytes((volume * kKeyCount) + index, index % 50 == 0 ? 35'000 : 700);
  return cells;
}

// Writes volumes 1 to kVolumeCount with create_cells(), in tables of 128 KiB. Each also has deleted cells and
// a dropped generation, and one more volume is removed.
void write_old_cells(const fs::path& directory, uint32_t format) {
  fs::remove_all(directory);
  fs::create_directories(directory / "values");
  rocksdb::Options options;
  options.create_if_missing = true;
  options.enable_blob_files = format == 2;
  options.min_blob_size = kMinLargeValueBytes;
  options.target_file_size_base = 128 << 10;
  options.compression = rocksdb::kNoCompression;
  options.file_checksum_gen_factory = create_file_checksum_factory();
  rocksdb::BlockBasedTableOptions table;
  table.checksum = rocksdb::kXXH3;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory, &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  const auto put_row = [&](const std::string& key, const std::string& value) {
    ASSERT_TRUE(database->Put({}, key, value).ok());
  };
  for (VolumeId volume = 1; volume <= kVolumeCount + 1; ++volume) {
    const CellSpace space{volume, kGeneration};
    const CellMap cells = volume <= kVolumeCount ? create_cells(volume) : CellMap{{"removed", "value"}};
    std::string values;
    for (auto [key, value] : std::map(cells.begin(), cells.end())) {
      if (format != 2 && is_large_value(key, value.value())) {
        const ValueExtent extent{volume, values.size(), static_cast<uint32_t>(value->size()),
                                 compute_checksum(*value)};
        values += *value;
        put_row(encode_old_key('v', space, key), encode_extent(extent));
        value = encode_reference(extent, *value);
      }
      put_row(encode_old_key('c', space, key), value.value());
    }
    if (!values.empty())
      std::ofstream(directory / "values" / fmt::format("{0}-{1}-{0:06}.values", volume, kGeneration))
          << values;
    put_row(encode_old_key('c', space, "r1500-deleted"), "value");
    put_row(encode_old_key('c', {volume, kGeneration - 1}, "dropped"), "value");
    put_row('h' + encode_integer(volume), encode_integer<uint64_t>(0) + "header");
  }
  rocksdb::CompactRangeOptions compaction;
  compaction.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  ASSERT_TRUE(database->CompactRange(compaction, nullptr, nullptr).ok());
  const auto delete_range = [&](const std::string& start, const std::string& end) {
    ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), start, end).ok());
  };
  for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
    ASSERT_TRUE(database->Delete({}, encode_old_key('c', {volume, kGeneration}, "r1500-deleted")).ok());
    delete_range(encode_old_key('c', {volume, 0}), encode_old_key('c', {volume, kGeneration}));
  }
  delete_range('c' + encode_integer(kVolumeCount + 1), "d");
  ASSERT_TRUE(database->Delete({}, 'h' + encode_integer(kVolumeCount + 1)).ok());
  ASSERT_TRUE(database->Flush({}).ok());
}

// The parameter is the disk format.
class MigrationTest : public StoreFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    options_.mode = DiskMode::kModelledSsd;
    options_.reclaim_interval = 20ms;
    options_.scrub_interval = 1s;
    restart_process();
    uuid_ = disk_.uuid;
    append_entries(1, 1, 3);
    stop_process();
    set_envelope_version(get_disk_path("manifest"), GetParam());
    for (const auto& path : find_files(get_disk_path("log"), ".segment"))
      set_envelope_version(path, GetParam());
    write_old_cells(get_disk_path("cells"), GetParam());
    for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) cells_[volume] = create_cells(volume);
    old_bytes_ = Disk(get_disk_path(""), DiskMode::kReal, false).measure_directory(get_disk_path("")).value();
  }

  [[nodiscard]] bool is_migrated() const { return !fs::exists(get_disk_path("cells/CURRENT")); }

  void expect_all_data() {
    EXPECT_EQ(disk_.uuid, uuid_);
    ASSERT_EQ(disk_.volumes.size(), kVolumeCount);
    EXPECT_EQ(read_run(1, {1, 1, 3}).size(), 3);
    for (const StoredVolume& volume : disk_.volumes) {
      EXPECT_EQ(volume.header, "header");
      EXPECT_TRUE(scan_cells({.space = {volume.id, kGeneration}}) == cells_[volume.id]);
      EXPECT_THAT(scan_cells({.space = {volume.id, kGeneration - 1}}), testing::IsEmpty());
      EXPECT_EQ(read_head({volume.id, kGeneration}, make_key(50)),
                find_cell_head(cells_[volume.id].at(make_key(50))));
    }
    EXPECT_THAT(scan_cells({.space = {kVolumeCount + 1, kGeneration}}), testing::IsEmpty());
  }

  std::string uuid_;
  std::map<VolumeId, CellMap> cells_;
  uint64_t old_bytes_ = 0;
};

TEST_P(MigrationTest, ServesAtOnceAndReplacesTheOldFiles) {
  const DiskInspection inspection = inspect_disk(get_disk_path("")).value();
  EXPECT_EQ(inspection.format_version, GetParam());
  EXPECT_THAT(inspection.damage, testing::IsEmpty());
  restart_process();
  expect_all_data();
  // An earlier build refuses a disk if its manifest or any of its segments has a later version.
  EXPECT_EQ(get_envelope_version(read_file(get_disk_path("manifest")).value()), 5);
  EXPECT_EQ(get_envelope_version(read_file(find_files(get_disk_path("log"), ".segment").back()).value()), 5);
  wait_until([this] { return is_migrated(); });
  expect_all_data();
  wait_until([this] { return get_store().get_health().used_bytes < old_bytes_ + 600'000; });
  stop_process();
  EXPECT_THAT(inspect_disk(get_disk_path("")).value().damage, testing::IsEmpty());
  restart_process();
  expect_all_data();
}

TEST_P(MigrationTest, FinishesOnAFullDiskThroughPowerLossesAndIoErrors) {
  const uint64_t capacity_bytes = old_bytes_ + 1'800'000;
  std::mt19937_64 random(GetParam());
  int crash_count = 0;
  for (; !is_migrated(); ++crash_count) {
    ASSERT_LT(crash_count, 1000);
    stop_process();
    set_faults({.capacity_bytes = capacity_bytes});
    reopen_disk();
    ASSERT_EQ(disk_.uuid, uuid_) << "a crash was taken for damage";
    const VolumeId volume = 1 + (random() % kVolumeCount);
    const std::string key = make_key(static_cast<int>(51 + (random() % (kKeyCount - 51))));
    const CellValue value = random() % 2 == 0 ? CellValue(generate_bytes(crash_count, 10)) : std::nullopt;
    get_store().write(
        {.space = {volume, kGeneration}, .cells = make_cell_list({{key, value}}), .header = "header"}, [] {});
    wait_for_task([&](Task done) { get_store().flush(volume, std::move(done)); });
    value ? void(cells_[volume][key] = value) : void(cells_[volume].erase(key));
    // The first error ends the process at an arbitrary operation.
    set_faults({.error_probability = 0.004, .capacity_bytes = capacity_bytes});
    const std::string error = wait_for_failure();
    ASSERT_THAT(error, testing::Not(testing::HasSubstr("No space")));
    opener_->discard_unsynced_writes();
  }
  EXPECT_GT(crash_count, 5);
  restart_process();
  expect_all_data();
}

TEST_P(MigrationTest, WaitsForRoomAndGetsItFromARemovedVolume) {
  set_faults({.capacity_bytes = old_bytes_ + 400'000});
  reopen_disk();
  run_loop_for(10 * options_.reclaim_interval);
  expect_all_data();
  EXPECT_FALSE(is_migrated());
  get_store().remove_volume(2);
  wait_until([this] { return is_migrated(); });
  for (const VolumeId volume : {1, 3})
    EXPECT_TRUE(scan_cells({.space = {volume, kGeneration}}) == cells_[volume]);
}

TEST_P(MigrationTest, DamagedTableLosesOnlyItsVolume) {
  const std::string value = cells_[2].at(make_key(1502)).value();
  for (const fs::path& path : find_files(get_disk_path("cells"), ".sst")) {
    if (const size_t offset = read_file(path).value().find(value); offset != std::string::npos)
      flip_bit(path, offset);
  }
  restart_process();
  EXPECT_THAT(wait_for_failure(), testing::HasSubstr("corrupt data"));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  wait_until([this] { return is_migrated(); });
  for (const VolumeId volume : {1, 3})
    EXPECT_TRUE(scan_cells({.space = {volume, kGeneration}}) == cells_[volume]);
  EXPECT_THAT(scan_cells({.space = {2, kGeneration}}), testing::IsEmpty());
  EXPECT_GT(find_files(get_disk_path("quarantine"), ".sst").size(), 5);
}

INSTANTIATE_TEST_SUITE_P(Formats, MigrationTest, testing::Values(2, 3, 4));

class MigrationStepTest : public DatabaseFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    write_old_cells(directory_.get_path() / "cells", GetParam());
    ASSERT_TRUE(disk_.measure_usage());
    // Makes the steps small.
    disk_.set_faults({.capacity_bytes = disk_.get_used_bytes() + 3'500'000});
    reopen_database();
  }
};

// Between all steps: writes, deletions, compactions, and a snapshot or a restart.
TEST_P(MigrationStepTest, ReadsAreRightAtEveryStep) {
  constexpr CellSpace kChecked{2, kGeneration};
  std::mt19937_64 random(GetParam());
  for (const auto& [key, value] : create_cells(kChecked.volume)) expected_[key] = value.value();
  for (auto progress = CellMigration::Progress::kAdvanced; progress != CellMigration::Progress::kFinished;) {
    ASSERT_LT(++seed_, 200);
    const OrderedCells earlier_cells = expected_;
    const CellSnapshot* snapshot = database_.create_snapshot({kChecked}).value();
    CellMap changes;
    for (int count = 0; count < 20; ++count) {
      const std::string key = twinstore::make_key(static_cast<int>(random() % kKeyCount));
      changes[key] =
          random() % 2 == 0 ? CellValue(generate_bytes(random(), count == 0 ? 9000 : 20)) : std::nullopt;
      changes[key] ? void(expected_[key] = *changes[key]) : void(expected_.erase(key));
    }
    write_cells(kChecked, changes);
    flush_cells(kChecked.volume);
    CellMigration migration(database_);
    progress = migration.advance_migration().value();
    run_background_work();
    ASSERT_TRUE(scan_cells(kChecked, snapshot).value() == earlier_cells);
    database_.release_snapshot(snapshot);
    if (progress != CellMigration::Progress::kFinished) progress = migration.advance_migration().value();
    run_background_work();
    if (random() % 3 == 0) reopen_database();
    ASSERT_TRUE(scan_cells(kChecked).value() == expected_);
    for (const auto& [key, value] : changes) ASSERT_TRUE(database_.read(kChecked, key).value() == value);
  }
  EXPECT_GT(seed_, 5);
}

INSTANTIATE_TEST_SUITE_P(Formats, MigrationStepTest, testing::Values(2, 4));

}  // namespace
}  // namespace twinstore
