// Opens a disk with the envelopes, keys and blob files of disk format 2.

#include <gmock/gmock.h>
#include <rocksdb/db.h>

#include <fstream>

#include "common/files.h"
#include "storage/cell_file.h"
#include "storage/cell_keys.h"
#include "storage/disk_inspection.h"
#include "storage/log_format.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr VolumeId kVolumeCount = 3;
constexpr size_t kMagicBytes = 8;

void set_envelope_version(const std::filesystem::path& path, uint32_t version) {
  const std::string contents = read_file(path).value();
  const std::string_view magic = std::string_view(contents).substr(0, kMagicBytes);
  std::string envelope = encode_envelope(magic, decode_envelope(magic, contents).value());
  store_integer(&envelope[kMagicBytes], version);
  envelope.resize(envelope.size() - sizeof(uint64_t));
  append_integer(envelope, compute_checksum(envelope));
  std::fstream(path) << envelope;
}

class MigrationTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.reclaim_interval = 20ms;
    options_.scrub_interval = 1s;
    restart_process();
    uuid_ = disk_.uuid;
    append_entries(0, 1, 3);
    stop_process();
    set_envelope_version(get_disk_path("manifest"), 2);
    for (const auto& path : find_files(get_disk_path("log"), ".segment")) set_envelope_version(path, 2);
    for (int index = 0; index < 60; ++index)
      cells_[std::to_string(index)] = generate_bytes(index, index % 2 == 0 ? 100'000 : 300);
    cells_[kExpiringKeyPrefix + std::string("outcome")] = generate_bytes(0, 20'000);
    write_old_cells();
  }

  void write_old_cells() {
    std::filesystem::remove_all(get_disk_path("cells"));
    rocksdb::Options options;
    options.create_if_missing = true;
    options.enable_blob_files = true;
    options.min_blob_size = 8192;
    options.file_checksum_gen_factory = create_file_checksum_factory();
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, get_disk_path("cells"), &opened).ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    for (VolumeId volume = 0; volume < kVolumeCount; ++volume) {
      for (const auto& [key, value] : cells_)
        ASSERT_TRUE(database->Put({}, encode_space_key('c', {volume, 0}, key), value.value_or("")).ok());
      ASSERT_TRUE(database->Put({}, encode_volume_key('h', volume), std::string(8, '\0') + "header").ok());
    }
    for (const auto& [key, value] : small_volume_cells_)
      ASSERT_TRUE(database->Put({}, encode_space_key('c', {kVolumeCount, 0}, key), value.value_or("")).ok());
    ASSERT_TRUE(database->Flush({}).ok());
  }

  bool has_blob_files() const { return !find_files(get_disk_path("cells"), ".blob").empty(); }

  void expect_all_data() {
    EXPECT_EQ(disk_.uuid, uuid_);
    ASSERT_EQ(disk_.volumes.size(), kVolumeCount);
    EXPECT_EQ(read_run(0, {1, 1, 3}).size(), 3);
    for (const StoredVolume& volume : disk_.volumes) {
      EXPECT_EQ(volume.header, "header");
      EXPECT_TRUE(scan_cells({.space = {volume.id, 0}}) == cells_);
      EXPECT_EQ(read_head({volume.id, 0}, "2"), find_cell_head(cells_.at("2")));
    }
  }

  // An earlier build refuses a disk if its manifest or any of its segments has a later version.
  void expect_current_version() const {
    EXPECT_EQ(get_envelope_version(read_file(get_disk_path("manifest")).value()), 5);
    EXPECT_EQ(get_envelope_version(read_file(find_files(get_disk_path("log"), ".segment").back()).value()),
              5);
  }

  std::string uuid_;
  CellMap cells_;
  // Of the volume after the others, which has no header.
  CellMap small_volume_cells_;
};

TEST_F(MigrationTest, ServesAtOnceAndReplacesBlobFiles) {
  EXPECT_EQ(inspect_disk(get_disk_path("")).value().format_version, 2);
  restart_process();
  expect_all_data();
  expect_current_version();
  wait_until([this] { return !has_blob_files(); });
  expect_all_data();
  // A file's name disappears before its removal returns and is counted.
  wait_until([this] { return get_store().get_health().used_bytes < 11'000'000; });
  stop_process();
  EXPECT_THAT(inspect_disk(get_disk_path("")).value().damage, testing::IsEmpty());
  restart_process();
  expect_all_data();
}

TEST_F(MigrationTest, OpeningRaisesVersion3) {
  set_envelope_version(get_disk_path("manifest"), 3);
  for (const auto& path : find_files(get_disk_path("log"), ".segment")) set_envelope_version(path, 3);
  restart_process();
  expect_all_data();
  expect_current_version();
}

TEST_F(MigrationTest, SurvivesPowerLossAndKeepsConcurrentWrites) {
  for (int round = 0; has_blob_files(); ++round) {
    restart_process();
    expect_all_data();
    run_loop_for(options_.reclaim_interval);
    const std::string key = std::to_string(58 - (round % 20 * 2));
    cells_[key] = generate_bytes(1000 + round, round % 2 == 0 ? 50'000 : 10);
    for (VolumeId volume = 0; volume < kVolumeCount; ++volume) write_cells(volume, {{key, cells_[key]}});
    run_loop_for(round * round * 2ms);
    opener_->discard_unsynced_writes();
    stop_process();
  }
  restart_process();
  expect_all_data();
}

TEST_F(MigrationTest, BlobsCountOnlyForTheirOwnVolumes) {
  for (int index = 0; index < 1000; ++index)
    small_volume_cells_[std::to_string(index)] = generate_bytes(index, 300);
  write_old_cells();
  options_.capacity_bytes = 12'000'000;
  restart_process();
  write_cells(kVolumeCount, {});
  wait_until([this] { return !get_store().get_health().large_volumes.empty(); });
  ASSERT_FALSE(get_store().get_health().large_volumes.contains(kVolumeCount));
  wait_until([this] { return get_store().get_health().large_volumes.size() == kVolumeCount; });
  for (const auto& [volume, bytes] : get_store().get_health().large_volumes)
    EXPECT_NEAR(bytes, 3'030'000, 100'000) << volume;
  EXPECT_TRUE(has_blob_files());
}

TEST_F(MigrationTest, WaitsForSpaceAndFreesDeletedBlobsMeanwhile) {
  options_.capacity_bytes = 12'000'000;
  restart_process();
  run_loop_for(20 * options_.reclaim_interval);
  EXPECT_TRUE(has_blob_files());
  EXPECT_THAT(find_files(get_disk_path("cells"), ".values"), testing::IsEmpty());
  expect_all_data();
  CellMap deletions;
  for (int index = 4; index < 60; ++index) {
    deletions[std::to_string(index)] = std::nullopt;
    cells_.erase(std::to_string(index));
  }
  for (VolumeId volume = 0; volume < kVolumeCount; ++volume) write_cells(volume, deletions);
  wait_until([this] { return !has_blob_files(); });
  expect_all_data();
}

}  // namespace
}  // namespace twinstore
