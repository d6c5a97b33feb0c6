// One read returns wrong bytes while cells are opened or replaced.

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "common/files.h"
#include "storage/cell_recovery.h"
#include "tests/storage/store_fixture.h"

namespace {

// The read that decrements it from 0 returns an inverted bit.
std::atomic<int64_t> remaining_read_count = -1;
// Of that bit's byte in the read. The middle byte is used if the read is shorter.
std::atomic<ssize_t> flipped_offset = SSIZE_MAX;
std::atomic<char> flipped_mask = 0x40;
// Each read of [unstable_offset, unstable_end) in the file with this inode returns other wrong bytes.
std::atomic<ino_t> unstable_inode = 0;
std::atomic<int> unstable_read_count = 0;
std::atomic<off_t> unstable_offset = 0;
std::atomic<off_t> unstable_end = 0;

}  // namespace

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static const auto read_file = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  const ssize_t count = read_file(descriptor, buffer, size, offset);
  if (count > 0 && remaining_read_count-- == 0)
    static_cast<char*>(buffer)[flipped_offset < count ? flipped_offset.load() : count / 2] ^= flipped_mask;
  struct stat attributes{};
  if (unstable_inode == 0 || fstat(descriptor, &attributes) != 0 || attributes.st_ino != unstable_inode)
    return count;
  const off_t start = std::max<off_t>(offset, unstable_offset);
  const off_t end = std::min<off_t>(offset + count, unstable_end);
  const int mask = start < end ? 1 + (unstable_read_count++ % 255) : 0;
  for (off_t position = start; position < end; ++position)
    static_cast<uint8_t*>(buffer)[position - offset] ^= mask;
  return count;
}

namespace twinstore {
namespace {

namespace fs = std::filesystem;

// The parameter tells whether an earlier replacement was interrupted after it had copied volume 1.
class TransientReadTest : public testing::TestWithParam<bool> {
 protected:
  // Volume 2 has permanent damage.
  void SetUp() override {
    Disk disk(original_.get_path(), DiskMode::kModelledSsd, false);
    CellDatabase database(disk, original_.get_path() / "cells", options_);
    ASSERT_TRUE(database.open(CellOpenMode::kCreate));
    for (const VolumeId volume : {1, 2, 3}) {
      const CellMutation batch = StoreBatch{.space = {volume, 0},
                                            .cells = std::make_shared<CellMap>(create_cells(volume)),
                                            .header = "header",
                                            .applied_index = 1};
      ASSERT_TRUE(database.write({&batch, 1}));
    }
    ASSERT_TRUE(database.flush());
    const std::vector<fs::path> value_paths = find_files(database.get_directory(), ".values");
    flip_bit(value_paths.at(1), 0);
    if (!GetParam()) return;
    CellDatabase replacement(disk, original_.get_path() / "cells.new", options_);
    ASSERT_TRUE(replacement.open(CellOpenMode::kCreate));
    ASSERT_TRUE(copy_volume(database, 1, replacement));
    ASSERT_TRUE(write_file_atomically(original_.get_path() / "cells/INCOMPLETE", ""));
    fs::remove(value_paths.at(0));
  }
  void TearDown() override {
    remaining_read_count = -1;
    flipped_offset = SSIZE_MAX;
    flipped_mask = 0x40;
    unstable_inode = 0;
  }

  static CellMap create_cells(VolumeId volume) {
    CellMap cells{{"large", generate_bytes(volume, 50'000)}};
    for (int index = 0; index < 20; ++index)
      cells[std::to_string(index)] = generate_bytes((100 * volume) + index, 1000);
    return cells;
  }

  // Repeats the replacement after an error, as the next open of the disk does.
  void replace_cells(Disk& disk) {
    // No volume is listed, as after the loss of the log.
    const auto replace = [&] {
      return replace_damaged_cells(disk, options_, {}, disk.get_directory() / "q");
    };
    if (replace()) return;
    ASSERT_TRUE(resolve_cell_replacement(disk));
    const Result<> result = replace();
    ASSERT_TRUE(result) << result.error().message;
  }

  std::set<VolumeId> list_intact_volumes(Disk& disk) {
    CellDatabase database(disk, disk.get_directory() / "cells", options_);
    TWINSTORE_CHECK(database.open(CellOpenMode::kReadOnly).has_value());
    std::set<VolumeId> volumes;
    const VolumeHeaders headers = database.read_headers().value();
    for (const auto& [volume, header] : headers) {
      const CellPage page = database.scan({.space = {volume, 0}, .max_bytes = SIZE_MAX}, nullptr).value();
      if (header.header == "header" && CellMap(page.cells.begin(), page.cells.end()) == create_cells(volume))
        volumes.insert(volume);
    }
    return volumes;
  }

  TemporaryDirectory original_;
  const CellDatabaseOptions options_{.pool = std::make_shared<ThreadPool>(),
                                     .block_cache = create_block_cache(0),
                                     .on_background_error = [](const Error&) {}};
};

TEST_P(TransientReadTest, BitFlipInAnyOneReadLeavesNoIntactVolumeInTheQuarantine) {
  int read_index = 0;
  for (bool is_flipped = true; is_flipped; ++read_index) {
    SCOPED_TRACE(fmt::format("read_index {}", read_index));
    const TemporaryDirectory directory;
    fs::copy(original_.get_path(), directory.get_path(), fs::copy_options::recursive);
    Disk disk(directory.get_path(), DiskMode::kModelledSsd, false);
    remaining_read_count = read_index;
    ASSERT_NO_FATAL_FAILURE(replace_cells(disk));
    is_flipped = remaining_read_count.exchange(-1) < 0;
    EXPECT_THAT(list_intact_volumes(disk), testing::ElementsAre(1, 3));
  }
  EXPECT_GT(read_index, 20);
}

class TransientManifestReadTest : public TransientReadTest {
 protected:
  void SetUp() override {}

  // Flushes until the MANIFEST has `min_manifest_size` bytes. Then flips a bit in each read in turn, at
  // `header_offset` in the record of the first flush.
  void expect_flushes_survive_bit_flips(ssize_t header_offset, uint64_t min_manifest_size) {
    const TemporaryDirectory original;
    CellChecks checks;
    {
      Disk disk(original.get_path(), DiskMode::kModelledSsd, false);
      CellDatabase database(disk, original.get_path() / "cells", options_);
      ASSERT_TRUE(database.open(CellOpenMode::kCreate));
      flipped_offset = static_cast<ssize_t>(database.find_manifest().value().size) + header_offset;
      CellMutation batch = StoreBatch{
          .space = {1, 0}, .cells = std::make_shared<CellMap>(create_cells(1)), .header = "header"};
      do {
        ASSERT_TRUE(database.write({&batch, 1}));
        checks.min_sequence = database.flush().value();
        batch = StoreBatch{.space = {1, 0}, .header = "header"};
      } while (database.find_manifest().value().size < min_manifest_size);
    }
    int read_index = 0;
    for (bool is_flipped = true; is_flipped; ++read_index) {
      SCOPED_TRACE(fmt::format("read_index {}", read_index));
      const TemporaryDirectory directory;
      fs::copy(original.get_path(), directory.get_path(), fs::copy_options::recursive);
      Disk disk(directory.get_path(), DiskMode::kModelledSsd, false);
      CellDatabase database(disk, directory.get_path() / "cells", options_);

      remaining_read_count = read_index;
      const bool is_open = open_cells(database, CellOpenMode::kExisting, checks).has_value();
      is_flipped = remaining_read_count.exchange(-1) < 0;
      if (!is_open) ASSERT_TRUE(open_cells(database, CellOpenMode::kExisting, checks));
      EXPECT_EQ(database.get_sequence(), checks.min_sequence);
      database.close();
      EXPECT_THAT(list_intact_volumes(disk), testing::ElementsAre(1));
    }
    EXPECT_GT(read_index, 4);
  }
};

// RocksDB takes a record that ends beyond the MANIFEST for a torn write.
TEST_F(TransientManifestReadTest, BitFlipInTheLengthOfTheLastRecordLosesNoFlush) {
  constexpr ssize_t kHighLengthByteOffset = 5;
  expect_flushes_survive_bit_flips(kHighLengthByteOffset, 0);
}

// RocksDB stops at a record whose type belongs to a recycled log.
TEST_F(TransientManifestReadTest, BitFlipInTheTypeOfAnEarlierRecordLosesNoFlush) {
  constexpr ssize_t kTypeByteOffset = 6;
  constexpr uint64_t kBlockSize = 32'768;
  flipped_mask = 0x04;
  expect_flushes_survive_bit_flips(kTypeByteOffset, kBlockSize + 1);
}

class UnstableBlockTest : public TransientReadTest {
 protected:
  // Each volume has one table.
  void SetUp() override {
    ASSERT_TRUE(database_.open(CellOpenMode::kCreate));
    for (const VolumeId volume : {1, 2}) {
      const CellMutation batch = StoreBatch{
          .space = {volume, 0}, .cells = std::make_shared<CellMap>(create_cells(volume)), .header = "header"};
      ASSERT_TRUE(database_.write({&batch, 1}));
      ASSERT_TRUE(database_.flush());
    }
    database_.close();
    ASSERT_EQ(stat(find_files(database_.get_directory(), ".sst").at(1).c_str(), &table_), 0);
  }

  // Returns the error of an open while that range of volume 2's table is unstable.
  Error open_unstable_cells(off_t offset, off_t size) {
    unstable_offset = offset;
    unstable_end = offset + size;
    unstable_inode = table_.st_ino;
    const auto opened = open_cells(database_, CellOpenMode::kExisting, {.verify_checksums = true});
    database_.close();
    TWINSTORE_CHECK(!opened);
    return opened.error();
  }

  Disk disk_{original_.get_path(), DiskMode::kModelledSsd, false};
  CellDatabase database_{disk_, original_.get_path() / "cells", options_};
  struct stat table_{};
};

TEST_F(UnstableBlockTest, BlockWithOtherWrongBytesInEachReadIsDamage) {
  const Error error = open_unstable_cells(12000, 1);
  EXPECT_EQ(error.code, ErrorCode::kDataLoss) << error.message;
  ASSERT_NO_FATAL_FAILURE(replace_cells(disk_));
  unstable_inode = 0;
  EXPECT_THAT(list_intact_volumes(disk_), testing::ElementsAre(1));
}

TEST_F(UnstableBlockTest, SectorWithABlocksTrailerIsDamage) {
  const Error error = open_unstable_cells(5000, 4096);
  EXPECT_EQ(error.code, ErrorCode::kDataLoss) << error.message;
}

// Known issue S36: the error names the footer's version as it was read.
TEST_F(UnstableBlockTest, UnstableFooterIsExpectedToPreventTheRepair) {
  constexpr off_t kVersionAndMagicBytes = 12;
  const Error error = open_unstable_cells(table_.st_size - kVersionAndMagicBytes, 4);
  ASSERT_EQ(error.code, ErrorCode::kUnavailable) << "the bug is fixed: require kDataLoss";
  GTEST_SKIP() << "expected failure: " << error.message;
}

INSTANTIATE_TEST_SUITE_P(IsResumed, TransientReadTest, testing::Bool());

}  // namespace
}  // namespace twinstore
