// Disks that have no room for a second copy of their cells.

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "common/files.h"
#include "storage/cell_database.h"
#include "storage/cell_iterator.h"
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
      get_store().write(
          {.space = {volume, 0}, .cells = std::make_shared<CellMap>(std::move(cells)), .header = "header"},
          [] {});
    }
    const auto is_flushed = std::make_shared<bool>(false);
    get_store().flush([is_flushed] { *is_flushed = true; });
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

TEST(FullDiskDatabaseTest, WriterWaitsForTheDeletionOfObsoleteTables) {
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, true);
  disk.set_faults({.capacity_bytes = kCapacityBytes / 2});
  CellDatabase database(disk, directory.get_path() / "cells",
                        {.pool = std::make_shared<ThreadPool>(),
                         .block_cache = create_block_cache(1 << 20),
                         .write_buffer_bytes = 64 << 20,
                         .on_background_error = [](const Error& error) { ADD_FAILURE() << error.message; }});
  ASSERT_TRUE(database.open(CellOpenMode::kCreate));
  std::mutex mutex;
  // Each one delays the deletion of the tables that were live at its creation.
  std::vector<std::unique_ptr<CellIterator>> iterators;
  auto writer = std::async(std::launch::async, [&]() -> Result<> {
    constexpr size_t kValueBytes = 2000;
    for (uint64_t seed = 0; seed * kValueBytes < kCapacityBytes;) {
      const auto cells = std::make_shared<CellMap>();
      for (int index = 0; index < 150; ++index)
        (*cells)[fmt::format("r{}", index)] = generate_bytes(++seed, kValueBytes);
      const CellMutation mutation = StoreBatch{.space = {1, 0}, .cells = cells};
      TWINSTORE_TRY_IO(database.write({&mutation, 1}));
      TWINSTORE_TRY_IO(database.flush());
      std::unique_ptr<CellIterator> iterator(
          new CellIterator(database.create_iterator(get_prefix_range({kCellKeyTag}))));
      const std::lock_guard lock(mutex);
      iterators.push_back(std::move(iterator));
    }
    return {};
  });
  // Releases the tables whenever the writer stalls.
  for (size_t previous_count = 0; writer.wait_for(300ms) == std::future_status::timeout;) {
    const std::lock_guard lock(mutex);
    if (std::exchange(previous_count, iterators.size()) == iterators.size()) iterators.clear();
  }
  EXPECT_TRUE(writer.get());
}

// On a small disk, a write requests a flush. RocksDB refuses that if another flush has just stopped writes.
TEST(FullDiskDatabaseTest, WriteStopDoesNotFailAWrite) {
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, true);
  disk.set_faults({.capacity_bytes = kCapacityBytes});
  CellDatabase database(disk, directory.get_path() / "cells",
                        {.pool = std::make_shared<ThreadPool>(),
                         .block_cache = create_block_cache(1 << 20),
                         .write_buffer_bytes = 8 << 20,
                         .on_background_error = [](const Error& error) { ADD_FAILURE() << error.message; }});
  ASSERT_TRUE(database.open(CellOpenMode::kCreate));
  const auto cells = std::make_shared<CellMap>();
  for (int index = 0; index < 300; ++index) (*cells)[fmt::format("r{}", index)] = std::string(2000, 'x');
  const CellMutation mutation = StoreBatch{.space = {1, 0}, .cells = cells};
  std::array<std::jthread, 8> flushers;
  for (std::jthread& flusher : flushers) {
    flusher = std::jthread([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        EXPECT_TRUE(database.flush());
        std::this_thread::sleep_for(100us);
      }
    });
  }
  for (int index = 0; index < 200; ++index) {
    const Result<> written = database.write({&mutation, 1});
    ASSERT_TRUE(written) << written.error().message;
  }
}

// The parameter is the number of tables in level 0. RocksDB compacts 4 automatically.
class FreeSpaceLossTest : public testing::TestWithParam<int> {};

TEST_P(FreeSpaceLossTest, CompactionIsPostponedBeforeTheNextPeriodicMeasurement) {
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, true);
  CellDatabase database(disk, directory.get_path() / "cells",
                        {.pool = std::make_shared<ThreadPool>(),
                         .block_cache = create_block_cache(1 << 20),
                         .write_buffer_bytes = 64 << 20,
                         .on_background_error = [](const Error& error) { ADD_FAILURE() << error.message; }});
  ASSERT_TRUE(database.open(CellOpenMode::kCreate));
  constexpr CellSpace kSpace{1, 0};
  constexpr int kCellsPerTable = 100;
  constexpr size_t kValueBytes = 2000;
  for (int table_index = 0; table_index < GetParam(); ++table_index) {
    const auto cells = std::make_shared<CellMap>();
    for (int index = 0; index < kCellsPerTable; ++index) {
      (*cells)[fmt::format("r{}-{}", index, table_index)] =
          generate_bytes((table_index * kCellsPerTable) + index, kValueBytes);
    }
    if (table_index + 1 == GetParam())
      disk.set_faults({.capacity_bytes = disk.get_used_bytes() + (2 * kCellsPerTable * kValueBytes)});
    const CellMutation mutation = StoreBatch{.space = kSpace, .cells = cells};
    ASSERT_TRUE(database.write({&mutation, 1}));
    ASSERT_TRUE(database.flush());
  }
  const EncodedKeyRange range = get_space_range(kCellKeyTag, kSpace);
  const Result<bool> is_compacted = database.compact_range(range);
  ASSERT_TRUE(is_compacted) << is_compacted.error().message;
  EXPECT_FALSE(*is_compacted);

  disk.set_faults({});
  EXPECT_TRUE(database.compact_range(range).value());
  EXPECT_EQ(database.scan({.space = kSpace, .max_bytes = SIZE_MAX}, nullptr).value().cells.size(),
            GetParam() * kCellsPerTable);
}

INSTANTIATE_TEST_SUITE_P(TableCount, FreeSpaceLossTest, testing::Values(3, 4));

class DamagedFullDiskTest : public FullDiskTest, public testing::WithParamInterface<size_t> {
 protected:
  // Damages volume 4, in a value file or in a table that holds no other volume.
  void SetUp() override {
    FullDiskTest::SetUp();
    ASSERT_NO_FATAL_FAILURE(fill_disk(kCapacityBytes * 65 / 100, GetParam()));
    stop_process();
    // The oldest cell is in the last level.
    const std::string value = generate_bytes(1 + (3 * (50'000 / GetParam())), GetParam());
    for (const fs::path& path : find_files(get_disk_path("cells"), GetParam() < 8192 ? ".sst" : ".values")) {
      const size_t offset = read_file(path).value().find(value.substr(100, 100));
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

// Known issue U7: the repair copies a whole volume before it deletes the volume's old files.
TEST_P(DamagedFullDiskTest, VolumeLargerThanTheFreeSpaceIsExpectedToStayInTheQuarantine) {
  // Each volume takes 8% of kCapacityBytes, and all take 65%.
  restart_with_capacity(kCapacityBytes * 72 / 100);
  ASSERT_LT(list_intact_volumes().size(), kVolumeCount - 1)
      << "the bug is fixed: require every undamaged volume";
  ASSERT_GT(get_store().get_health().quarantined_bytes, 2 * kCapacityBytes * 65 / 100 / kVolumeCount);
  GTEST_SKIP() << "expected failure: undamaged volumes are only in the quarantine";
}

TEST_P(DamagedFullDiskTest, PowerLossDuringTheReplacementLosesNoOtherVolume) {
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

TEST_P(DamagedFullDiskTest, ResumedReplacementDeletesTheFilesOfAnInterruptedCopy) {
  Disk disk(get_disk_path(""), DiskMode::kModelledSsd, false);
  {
    CellDatabase replacement(
        disk, get_disk_path("cells.new"),
        {.pool = std::make_shared<ThreadPool>(), .block_cache = create_block_cache(1 << 20)});
    ASSERT_TRUE(replacement.open(CellOpenMode::kCreate));
    ValueCatalog& values = replacement.get_values();
    const std::string contents(kCapacityBytes * 7 / 100, 'x');
    ASSERT_TRUE(write_file_atomically(values.reserve_temporary_path(), contents));
    ASSERT_TRUE(write_file_atomically(values.get_directory().get_file_path({1, 0}, values.reserve_number()),
                                      contents));
  }
  ASSERT_TRUE(write_file_atomically(get_disk_path("cells/INCOMPLETE"), ""));
  // A volume takes 8% of kCapacityBytes, so with the margin it fits only after both files are deleted.
  restart_with_capacity(disk.measure_directory(disk.get_directory()).value() + (kCapacityBytes * 2 / 100));
  EXPECT_THAT(list_intact_volumes(), testing::Contains(1));
}

TEST_P(DamagedFullDiskTest, VolumeWithDeletedFilesIsNeverCopiedInPart) {
  restart_with_capacity(kCapacityBytes);
  const fs::path quarantine = get_disk_path("quarantine") / disk_.uuid;
  stop_process();
  fs::remove_all(get_disk_path("cells"));
  fs::rename(quarantine / "cells", get_disk_path("cells"));
  restart_with_capacity(kCapacityBytes);
  EXPECT_LT(list_intact_volumes().size(), kVolumeCount - 1);
}

INSTANTIATE_TEST_SUITE_P(ValueBytes, DamagedFullDiskTest, testing::Values(2000, 25'000));

}  // namespace
}  // namespace twinstore
