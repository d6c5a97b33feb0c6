// Opens disks with the envelopes and the one shared RocksDB of disk formats 2 to 4. tests/upgrade/ has disks
// that the releases wrote.

#include <gmock/gmock.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rocksdb/table_properties.h>

#include <fstream>
#include <random>

#include "common/check.h"
#include "common/files.h"
#include "storage/disk_inspection.h"
#include "storage/log_format.h"
#include "tests/storage/database_fixture.h"
#include "upgrade/storage/cell_migration.h"
#include "upgrade/storage/shared_database.h"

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

std::unique_ptr<rocksdb::DB> create_old_database(const fs::path& directory, uint32_t format,
                                                 rocksdb::Options options = {}) {
  fs::remove_all(directory);
  fs::create_directories(directory / "values");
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
  TWINSTORE_CHECK(rocksdb::DB::Open(options, directory, &opened).ok());
  return std::unique_ptr<rocksdb::DB>(opened);
}

// Writes volumes 1 to kVolumeCount with create_cells(), in tables of 128 KiB. Each also has deleted cells and
// a dropped generation, and one more volume is removed.
void write_old_cells(const fs::path& directory, uint32_t format) {
  const auto database = create_old_database(directory, format);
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

TEST_P(MigrationStepTest, OpenSnapshotDoesNotMakeItFillTheDisk) {
  const uint64_t old_bytes = disk_.get_used_bytes();
  const uint64_t capacity_bytes = old_bytes * 5 / 3;
  disk_.set_faults({.capacity_bytes = capacity_bytes});
  reopen_database();
  const CellSnapshot* snapshot =
      database_.create_snapshot({{1, kGeneration}, {2, kGeneration}, {3, kGeneration}}).value();
  CellMigration migration(database_);
  const auto run_steps = [&] {
    CellMigration::Progress progress{};
    while ((progress = migration.advance_migration().value()) == CellMigration::Progress::kAdvanced)
      run_background_work();
    return progress;
  };
  EXPECT_EQ(run_steps(), CellMigration::Progress::kWaiting);
  EXPECT_LT(disk_.get_used_bytes(), capacity_bytes * 85 / 100);
  database_.release_snapshot(snapshot);
  run_background_work();
  EXPECT_EQ(run_steps(), CellMigration::Progress::kFinished);
}

INSTANTIATE_TEST_SUITE_P(Formats, MigrationStepTest, testing::Values(2, 4));

// Stores a table's range tombstones in its properties block, as disk format 4 did.
class TombstoneCollector final : public rocksdb::TablePropertiesCollector {
 public:
  class Factory final : public rocksdb::TablePropertiesCollectorFactory {
   public:
    rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
      return new TombstoneCollector();
    }
    [[nodiscard]] const char* Name() const override { return "TwinstoreTombstoneCollectorFactory"; }
  };

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value, rocksdb::EntryType type,
                             rocksdb::SequenceNumber, uint64_t) override {
    if (type != rocksdb::kEntryRangeDeletion) return rocksdb::Status::OK();
    append_sized_bytes(ranges_, key.ToStringView());
    append_sized_bytes(ranges_, value.ToStringView());
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace("twinstore.range_tombstones", ranges_);
    return rocksdb::Status::OK();
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  [[nodiscard]] const char* Name() const override { return "TwinstoreTombstoneCollector"; }

 private:
  std::string ranges_;
};

// Each test writes its own old cells.
class OldCellsTest : public DatabaseFixture {
 protected:
  void SetUp() override {}

  static void put_volume(rocksdb::DB& database, VolumeId volume, int cell_count, size_t value_bytes) {
    for (int index = 0; index < cell_count; ++index) {
      const std::string key = encode_old_key('c', {volume, kGeneration}, make_key(index));
      ASSERT_TRUE(database.Put({}, key, generate_bytes(index, value_bytes)).ok());
    }
    ASSERT_TRUE(database.Put({}, 'h' + encode_integer(volume), encode_integer<uint64_t>(0) + "header").ok());
  }

  // Volume 1 has 3 MB in blobs. Volume 2 has 300 KB, which is nearly all of the table.
  void open_volumes_of_format_2() {
    {
      const auto database = create_old_database(cell_directory_, 2);
      put_volume(*database, 1, 30, 100'000);
      put_volume(*database, 2, 1000, 300);
      ASSERT_TRUE(database->Flush({}).ok());
    }
    ASSERT_FALSE(find_files(cell_directory_, ".blob").empty());
    reopen_database();
  }

  const fs::path cell_directory_ = directory_.get_path() / "cells";
};

// S39. With the tombstones of 200 removed volumes, the properties block begins before RocksDB's first read.
TEST_F(OldCellsTest, BitFlipsAfterALargePropertiesBlockAreReportedExceptInThePadding) {
  {
    rocksdb::Options options;
    options.table_properties_collector_factories = {std::make_shared<TombstoneCollector::Factory>()};
    const auto database = create_old_database(cell_directory_, 4, options);
    put_volume(*database, 1, 1, 5);
    for (VolumeId volume = 2; volume < 202; ++volume) {
      ASSERT_TRUE(database
                      ->DeleteRange({}, database->DefaultColumnFamily(), encode_old_key('c', {volume, 0}),
                                    encode_old_key('c', {volume + 1, 0}))
                      .ok());
    }
    ASSERT_TRUE(database->Flush({}).ok());
    rocksdb::TablePropertiesCollection tables;
    ASSERT_TRUE(database->GetPropertiesOfAllTables(&tables).ok());
    ASSERT_GT(tables.begin()->second->user_collected_properties.at("twinstore.range_tombstones").size(),
              4096);
  }
  // A cached index would hide damage to its handle in the footer.
  CellDatabaseOptions uncached_options = options_;
  uncached_options.block_cache = create_block_cache(0);
  CellDatabase database(disk_, cell_directory_, uncached_options);
  ASSERT_THAT(survey_cells(database, {.verify_checksums = true}).value().damage, testing::IsEmpty());
  const fs::path path = find_files(cell_directory_, ".sst").at(0);
  const std::string table = read_file(path).value();
  // The footer has two block handles, padded with zeros to 40 bytes, and then 12 bytes of version and magic.
  const size_t padding_end = table.size() - 12;
  const size_t last_handle_offset = table.find_last_not_of('\0', padding_end - 1);
  for (size_t offset = table.size() - 256; offset < table.size(); ++offset) {
    for (int bit = 0; bit < 8; ++bit) {
      SCOPED_TRACE(fmt::format("offset {}, bit {}", offset, bit));
      std::string damaged = table;
      damaged[offset] ^= static_cast<char>(1 << bit);
      std::ofstream(path) << damaged;
      const Result<CellSurvey> survey = survey_cells(database, {.verify_checksums = true});
      ASSERT_TRUE(survey) << survey.error().message;
      if (!survey->damage.empty()) continue;
      // An old table is verified by reading its rows, which ignores the padding, also as a varint's last
      // byte.
      ASSERT_TRUE(std::pair(offset, bit) >= std::pair(last_handle_offset, 7) && offset < padding_end);
      const auto shared = SharedDatabase::open(database.get_context(), CellOpenMode::kReadOnly, 0).value();
      ASSERT_EQ(shared->create_base({1, kGeneration}, "")->find_row('c' + make_key(0)).value(),
                generate_bytes(0, 5));
    }
  }
}

TEST_F(OldCellsTest, BlobsCountOnlyForTheirOwnVolumes) {
  ASSERT_NO_FATAL_FAILURE(open_volumes_of_format_2());
  EXPECT_NEAR(database_.estimate_volume_bytes(2), 300'000, 100'000);
  CellMigration migration(database_);
  for (int step_count = 0; migration.advance_migration().value() != CellMigration::Progress::kFinished;
       ++step_count) {
    ASSERT_LT(step_count, 200);
    run_background_work();
  }
  EXPECT_NEAR(database_.estimate_volume_bytes(1), 3'000'000, 100'000);
  EXPECT_NEAR(database_.estimate_volume_bytes(2), 300'000, 100'000);
}

// Known issue U6. The migration waits while the disk lacks room, and the size is too low for that long.
TEST_F(OldCellsTest, SizeOfAVolumeIsExpectedToOmitItsBlobsBeforeTheirMigration) {
  ASSERT_NO_FATAL_FAILURE(open_volumes_of_format_2());
  ASSERT_LT(database_.estimate_volume_bytes(1), 2'900'000) << "the bug is fixed: require 3,000,000 bytes";
  GTEST_SKIP() << "expected failure: the size of a volume omits the blobs of disk format 2";
}

}  // namespace
}  // namespace twinstore
