#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "common/files.h"
#include "storage/disk_inspection.h"
#include "storage/encoding.h"
#include "storage/log_format.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// The directory of volume 1.
constexpr const char* kFirstGeneration = "cells/1-0-1";
constexpr const char* kFirstSegment = "log/000000000001.segment";

std::map<fs::path, std::string> read_directory(const fs::path& directory) {
  std::map<fs::path, std::string> files;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    files[entry.path()] = entry.is_directory() ? "" : read_file(entry.path()).value();
  }
  return files;
}

class CorruptionTest : public StoreFixture {
 protected:
  // Volumes 1 to 3 each get one log entry, and a table file and a value file of their own.
  void SetUp() override {
    options_.scrub_interval = 1s;
    restart_process();
    uuid_ = disk_.uuid;
    for (VolumeId volume = 1; volume <= 3; ++volume) {
      get_store().write_metadata(volume, "metadata");
      append_entries(volume, 1, 1);
      write_cells(volume, create_cells(volume), 1);
    }
  }

  static CellMap create_cells(VolumeId volume) {
    CellMap cells{{"large", generate_bytes(volume, 50000)}};
    for (int index = 100; index < 200; ++index)
      cells[std::to_string(index)] = generate_bytes(index + volume, 500);
    return cells;
  }

  fs::path get_cell_file(VolumeId volume, std::string_view extension) {
    return find_files(get_disk_path("cells"), extension).at(volume - 1);
  }

  void expect_intact_volumes(const std::set<VolumeId>& intact_volumes) {
    ASSERT_EQ(disk_.volumes.size(), 3);
    for (const StoredVolume& volume : disk_.volumes) {
      const bool is_intact = intact_volumes.contains(volume.id);
      EXPECT_EQ(volume.header, is_intact ? "header" : "") << volume.id;
      EXPECT_TRUE(scan_cells({.space = {volume.id, 0}}) == (is_intact ? create_cells(volume.id) : CellMap()));
      EXPECT_EQ(volume.metadata, "metadata");
      EXPECT_EQ(read_run(volume.id, {1, 1, 1}).size(), 1);
    }
  }

  void wait_for_verification() {
    // The first pass to finish may have begun earlier.
    for (int count = 0; count < 2; ++count) {
      wait_until([this, now = loop_.get_wall_micros()] {
        return get_store().get_health().last_verification_micros > now;
      });
    }
  }

  void make_sector_unreadable(const fs::path& path, uint64_t offset) {
    // The link prevents the reuse of the inode number.
    fs::create_hard_link(path, root_.get_path() / "unreadable");
    struct stat attributes{};
    ASSERT_EQ(::stat(path.c_str(), &attributes), 0);
    set_faults({.unreadable_inode = attributes.st_ino, .unreadable_offset = offset});
  }

  std::string uuid_;
};

TEST_F(CorruptionTest, VerifierFindsDamageBehindCachesAndOnlyItsVolumeIsLost) {
  ASSERT_TRUE(scan_cells({.space = {2, 0}}) == create_cells(2));
  const fs::path path = get_cell_file(2, ".sst");
  flip_bit(path, 25000);
  const std::string damaged_contents = read_file(path).value();
  EXPECT_THAT(wait_for_failure(), HasSubstr(path.string()));

  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({1, 3});
  EXPECT_TRUE(read_file(get_disk_path("quarantine") / disk_.uuid /
                        path.lexically_relative(get_disk_path(""))) == damaged_contents);
  EXPECT_GT(get_store().get_health().quarantined_bytes, 100000);
  wait_for_verification();
}

TEST_F(CorruptionTest, ReadFailsDiskInsteadOfReturningDamagedValue) {
  options_.scrub_interval = 24h;
  wait_for_verification();
  restart_process();
  flip_bit(get_cell_file(2, ".sst"), 25000);
  get_store().scan({.space = {2, 0}}, WorkClass::kCounter, [](const CellPage&) { ADD_FAILURE(); });
  EXPECT_THAT(wait_for_failure(), HasSubstr("corrupt data"));
  restart_process();
  expect_intact_volumes({1, 3});
}

TEST_F(CorruptionTest, MissingFileIsDamage) {
  fs::remove(get_cell_file(1, ".sst"));
  EXPECT_THAT(wait_for_failure(), HasSubstr("No such file"));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({2, 3});
  EXPECT_EQ(find_files(get_disk_path("quarantine"), ".sst").size() +
                find_files(get_disk_path("quarantine"), ".values").size(),
            1);
}

TEST_F(CorruptionTest, UnreadableSectorLosesOnlyItsVolumeAndFailsDiskOnce) {
  make_sector_unreadable(get_cell_file(2, ".sst"), 25000);
  EXPECT_THAT(wait_for_failure(), HasSubstr("Input/output error"));
  reopen_disk();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({1, 3});
  wait_for_verification();
}

TEST_F(CorruptionTest, SecondDamageKeepsFirstQuarantine) {
  flip_bit(get_cell_file(2, ".sst"), 25000);
  wait_for_failure();
  restart_process();
  const fs::path first_quarantine = get_disk_path("quarantine") / disk_.uuid;
  stop_process();
  for (const char* name : {"cells/catalog-1", "cells/catalog-2"}) fs::remove(get_disk_path(name));
  restart_process();
  expect_intact_volumes({});
  EXPECT_EQ(find_files(first_quarantine, ".values").size(), 1);
  EXPECT_EQ(find_files(get_disk_path("quarantine") / disk_.uuid, ".values").size(), 2);
}

TEST_F(CorruptionTest, PowerLossDuringQuarantineLosesNoReadableVolume) {
  flip_bit(get_cell_file(2, ".sst"), 25000);
  const std::string damaged_contents = read_file(get_cell_file(2, ".sst")).value();
  wait_for_failure();
  for (Duration delay = 1ms; fs::exists(get_disk_path("cells.suspect")); delay = delay * 11 / 10) {
    stop_process();
    set_faults({});
    opener_->open_disk({.label = {"test", 1}}, [](const Result<OpenedDisk>&) {});
    run_loop_for(delay);
    opener_->discard_unsynced_writes();
  }
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({1, 3});
  EXPECT_THAT(read_directory(get_disk_path("quarantine")),
              testing::Contains(testing::Pair(testing::_, damaged_contents)));
}

TEST_F(CorruptionTest, SuspectCellsWithoutDamageAreKept) {
  stop_process();
  ASSERT_TRUE(write_file_atomically(get_disk_path("cells.suspect"), ""));
  restart_process();
  EXPECT_EQ(disk_.uuid, uuid_);
  expect_intact_volumes({1, 2, 3});
}

// RocksDB takes a short MANIFEST for a torn write, and would delete the tables that it no longer lists.
TEST_F(CorruptionTest, TruncatedRocksdbManifestIsDamage) {
  stop_process();
  const std::string current = read_file(get_disk_path(kFirstGeneration) / "CURRENT").value();
  const fs::path manifest = get_disk_path(kFirstGeneration) / current.substr(0, current.size() - 1);
  // Removes the flush, but not the database's creation.
  fs::resize_file(manifest, read_file(manifest).value().find("XXH3"));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({2, 3});
  EXPECT_EQ(find_files(get_disk_path("quarantine"), ".sst").size(), 1);
  const std::string new_uuid = disk_.uuid;
  restart_process();
  EXPECT_EQ(disk_.uuid, new_uuid);
}

TEST_F(CorruptionTest, InspectionReportsStateAndDamageAndChangesNothing) {
  const fs::path directory = options_.directories.at(1);
  EXPECT_THAT(inspect_disk(directory).error().message, HasSubstr("in use"));
  EXPECT_THAT(inspect_disk(root_.get_path()).error().message, HasSubstr("not a Twinstore disk"));
  const uint64_t write_counter = get_store().get_health().write_counter;
  stop_process();
  const DiskInspection intact = inspect_disk(directory).value();
  EXPECT_EQ(intact.uuid, uuid_);
  EXPECT_EQ(intact.write_counter, write_counter);
  EXPECT_EQ(intact.volumes.at(2).header, "header");
  EXPECT_EQ(intact.volumes.at(2).runs.size(), 1);
  EXPECT_TRUE(intact.damage.empty());

  flip_bit(get_cell_file(2, ".values"), 25000);
  flip_bit(get_disk_path(kFirstSegment), 10000);
  const auto files = read_directory(directory);
  EXPECT_THAT(inspect_disk(directory).value().damage,
              testing::ElementsAre(HasSubstr("log frames"), HasSubstr(".values")));
  EXPECT_TRUE(read_directory(directory) == files);
}

TEST_F(CorruptionTest, MissingDirectoryIsDamage) {
  stop_process();
  fs::remove_all(get_disk_path(kFirstGeneration));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({2, 3});
}

TEST_F(CorruptionTest, VerifierFindsDamagedStateAndOnlyItsVolumeIsLost) {
  flip_bit(get_disk_path(kFirstGeneration) / "state", 20);
  EXPECT_THAT(wait_for_failure(), HasSubstr("state"));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({2, 3});
}

TEST_F(CorruptionTest, VerifierFindsDamagedOutcomeFile) {
  write_cells(1, {{std::string(1, kExpiringKeyPrefix), generate_bytes(1, 1000)}}, 1);
  const fs::path path = find_files(get_disk_path(kFirstGeneration), ".sst").at(1);
  flip_bit(path, 500);
  EXPECT_THAT(wait_for_failure(), HasSubstr("outcomes-"));
  restart_process();
  expect_intact_volumes({2, 3});
}

TEST_F(CorruptionTest, DamagedCopyOfTheCatalogLosesNothing) {
  for (const char* name : {"cells/catalog-1", "cells/catalog-2"}) {
    flip_bit(get_disk_path(name), 20);
    EXPECT_THAT(wait_for_failure(), HasSubstr(name));
    restart_process();
    EXPECT_EQ(disk_.uuid, uuid_);
    expect_intact_volumes({1, 2, 3});
  }
}

TEST_F(CorruptionTest, TransientBitFlipsFailDiskButDiscardNothing) {
  set_faults({.bit_flip_probability = 1});
  wait_for_failure();
  disk_ = {};
  EXPECT_FALSE(try_open_disk());
  restart_process();
  EXPECT_EQ(disk_.uuid, uuid_);
  expect_intact_volumes({1, 2, 3});
}

TEST_F(CorruptionTest, VerifierFindsDamagedLogEntryAndOtherEntriesSurvive) {
  append_entries(1, 2, 30);
  flip_bit(get_disk_path(kFirstSegment), 100000);
  EXPECT_THAT(wait_for_failure(), HasSubstr(kFirstSegment));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  const std::vector<LogRun> runs = get_store().get_runs(1);
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(std::tuple(runs[0].last, runs[1].first, runs[1].last), std::tuple(2, 4, 30));
  // Damage that recovery has accounted for does not fail the disk again.
  wait_for_verification();
}

TEST_F(CorruptionTest, UnreadableLogSectorLosesOnlyItsEntryAndFailsDiskOnce) {
  append_entries(1, 2, 30);
  make_sector_unreadable(get_disk_path(kFirstSegment), 100000);
  EXPECT_THAT(wait_for_failure(), HasSubstr(kFirstSegment));
  reopen_disk();
  EXPECT_NE(disk_.uuid, uuid_);
  const std::vector<LogRun> runs = get_store().get_runs(1);
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(std::tuple(runs[0].last, runs[1].first, runs[1].last), std::tuple(2, 4, 30));
  EXPECT_EQ(*read_run(1, runs[1]).at(0).payload, *create_payload(4));
  wait_for_verification();
  const std::string new_uuid = disk_.uuid;
  reopen_disk();
  EXPECT_EQ(disk_.uuid, new_uuid);
}

TEST_F(CorruptionTest, UnreadableLastFrameWithoutSyncMarkIsNotTakenForTornTail) {
  stop_process();
  // Inverts a bit of the sync mark.
  flip_bit(get_disk_path(kFirstSegment), 4096);
  make_sector_unreadable(get_disk_path(kFirstSegment), 60000);
  reopen_disk();
  EXPECT_NE(disk_.uuid, uuid_);
  EXPECT_TRUE(get_store().get_runs(3).empty());
}

class UnreadableHeaderTest : public CorruptionTest, public testing::WithParamInterface<const char*> {};

TEST_P(UnreadableHeaderTest, DiskOpensWithNewUuidAndStaysOpen) {
  stop_process();
  make_sector_unreadable(get_disk_path(GetParam()), 0);
  reopen_disk();
  EXPECT_NE(disk_.uuid, uuid_);
  append_entries(1, 2, 2);
  wait_for_verification();
}

INSTANTIATE_TEST_SUITE_P(Files, UnreadableHeaderTest,
                         testing::Values("manifest", "cells/1-0-1/CURRENT", "cells/1-0-1/state",
                                         kFirstSegment));

TEST_F(CorruptionTest, UnreadableVerificationProgressIsNoDamage) {
  wait_for_verification();
  stop_process();
  make_sector_unreadable(get_disk_path("verification"), 0);
  reopen_disk();
  EXPECT_EQ(disk_.uuid, uuid_);
  wait_for_verification();
}

TEST_F(CorruptionTest, UnreadableRocksdbIdentityIsNoDamage) {
  stop_process();
  make_sector_unreadable(get_disk_path(kFirstGeneration) / "IDENTITY", 0);
  reopen_disk();
  EXPECT_EQ(disk_.uuid, uuid_);
  expect_intact_volumes({1, 2, 3});
}

TEST_F(CorruptionTest, VerifierFindsDamagedRocksdbManifest) {
  wait_for_verification();
  for (const fs::directory_entry& entry : fs::directory_iterator(get_disk_path(kFirstGeneration))) {
    if (entry.path().filename().string().starts_with("MANIFEST-")) flip_bit(entry.path(), 20);
  }
  EXPECT_THAT(wait_for_failure(), HasSubstr("MANIFEST-"));
}

TEST_F(CorruptionTest, VerifierFindsDamagedCurrentFile) {
  flip_bit(get_disk_path(kFirstGeneration) / "CURRENT", 2);
  EXPECT_THAT(wait_for_failure(), HasSubstr("CURRENT"));
}

TEST_F(CorruptionTest, OneReopenFindsDamageInLogAndCells) {
  append_entries(1, 2, 30);
  flip_bit(get_disk_path(kFirstSegment), 100000);
  flip_bit(get_cell_file(2, ".sst"), 25000);
  wait_for_failure();
  restart_process();
  EXPECT_EQ(get_store().get_runs(1).size(), 2);
  expect_intact_volumes({1, 3});
  wait_for_verification();
}

TEST_F(CorruptionTest, DamagedLastFrameIsNotTakenForTornTail) {
  stop_process();
  flip_bit(get_disk_path(kFirstSegment), 60000);
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  EXPECT_TRUE(get_store().get_runs(3).empty());
}

TEST_F(CorruptionTest, SegmentWithDamagedHeaderIsQuarantined) {
  flip_bit(get_disk_path(kFirstSegment), 20);
  EXPECT_THAT(wait_for_failure(), HasSubstr(kFirstSegment));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  const std::string contents = read_file(find_files(get_disk_path("quarantine"), ".segment").at(0)).value();
  EXPECT_NE(contents.find(*create_payload(1)), std::string::npos);
}

TEST_F(CorruptionTest, DamagedManifestIsRebuiltFromSegments) {
  flip_bit(get_disk_path("manifest"), 30);
  EXPECT_THAT(wait_for_failure(), HasSubstr("manifest"));
  restart_process();
  EXPECT_NE(disk_.uuid, uuid_);
  expect_intact_volumes({1, 2, 3});
}

// Version 1 held log entries as protobuf messages, which would be misread.
TEST_F(CorruptionTest, DiskOfFormatVersion1IsRefusedAndUnchanged) {
  stop_process();
  constexpr size_t kMagicBytes = 8;
  std::string manifest = read_file(get_disk_path("manifest")).value();
  store_integer<uint32_t>(&manifest[kMagicBytes], 1);
  manifest.resize(manifest.size() - sizeof(uint64_t));
  append_integer(manifest, compute_checksum(manifest));
  ASSERT_TRUE(write_file_atomically(get_disk_path("manifest"), manifest));
  const auto files = read_directory(get_disk_path(""));
  const Result<OpenedDisk> opened = try_open_disk();
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, HasSubstr("disk format version is 1"));
  EXPECT_TRUE(read_directory(get_disk_path("")) == files);
}

TEST_F(CorruptionTest, LossOfManifestAndCatalogDeletesNoTable) {
  stop_process();
  fs::remove(get_disk_path("manifest"));
  for (const char* name : {"cells/catalog-1", "cells/catalog-2"}) fs::remove(get_disk_path(name));
  restart_process();
  EXPECT_EQ(find_files(get_disk_path("quarantine"), ".sst").size(), 3);
}

TEST_F(CorruptionTest, VerificationResumesAfterRestart) {
  stop_process();
  fs::remove(get_disk_path("verification"));
  options_.scrub_interval = 16s;
  restart_process();
  // The pass takes 4 s, and saves its progress each second.
  wait_until([this] { return fs::exists(get_disk_path("verification")); });
  stop_process();
  const fs::path verified_file = get_cell_file(1, ".sst");
  flip_bit(verified_file, 25000);
  options_.scrub_interval = 4s;
  restart_process();
  wait_until([this] { return get_store().get_health().last_verification_micros != 0; });
  const uint64_t finish_micros = get_store().get_health().last_verification_micros;
  EXPECT_THAT(wait_for_failure(), HasSubstr(verified_file.string()));
  EXPECT_EQ(get_store().get_health().last_verification_micros, finish_micros);
}

TEST_F(CorruptionTest, VerificationTimeSurvivesRestart) {
  wait_for_verification();
  restart_process();
  EXPECT_NE(get_store().get_health().last_verification_micros, 0);
}

}  // namespace
}  // namespace twinstore
