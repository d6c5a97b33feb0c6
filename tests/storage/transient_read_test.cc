// One read returns wrong bytes while cells are opened.

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "common/files.h"
#include "tests/storage/database_fixture.h"
#include "tests/storage/read_hook.h"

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
  if (twinstore::read_hook) twinstore::read_hook();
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

class TransientReadTest : public DatabaseFixture {
 protected:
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

  void write_volumes(VolumeId count) {
    for (VolumeId volume = 1; volume <= count; ++volume) {
      write_cells({volume, 0}, create_cells(volume));
      flush_cells(volume);
    }
  }

  static std::set<VolumeId> list_intact_volumes(CellDatabase& database) {
    std::set<VolumeId> volumes;
    for (const auto& [volume, header] : database.get_headers()) {
      const CellPage page = database.scan({.space = {volume, 0}}, nullptr).value();
      if (header->header == "header" && CellMap(page.cells.begin(), page.cells.end()) == create_cells(volume))
        volumes.insert(volume);
    }
    return volumes;
  }

  // Opens a copy of the disk with a bit flip in each read in turn, and again after an error. Returns the
  // number of reads. `partial_volume_count` further volumes must stay, with a damaged value.
  int expect_intact_despite_bit_flips(const std::set<VolumeId>& expected_volumes, CellChecks checks,
                                      size_t partial_volume_count = 0) {
    database_.close();
    int read_index = 0;
    for (bool is_flipped = true; is_flipped; ++read_index) {
      SCOPED_TRACE(fmt::format("read_index {}", read_index));
      const TemporaryDirectory directory;
      fs::copy(directory_.get_path(), directory.get_path(), fs::copy_options::recursive);
      Disk disk(directory.get_path(), DiskMode::kModelledSsd, false);
      CellDatabase database(disk, directory.get_path() / "cells",
                            {.pool = options_.pool, .block_cache = create_block_cache(0)});
      remaining_read_count = read_index;
      const bool is_open = open_database(database, checks).has_value();
      is_flipped = remaining_read_count.exchange(-1) < 0;
      EXPECT_TRUE(is_open || open_database(database, checks));
      EXPECT_EQ(list_intact_volumes(database), expected_volumes);
      EXPECT_EQ(database.get_headers().size(), expected_volumes.size() + partial_volume_count);
    }
    return read_index;
  }
};

TEST_F(TransientReadTest, BitFlipInAnyOneReadLeavesNoIntactVolumeInTheQuarantine) {
  write_volumes(3);
  flip_bit(find_files(directory_.get_path(), ".sst").at(1), 0);
  EXPECT_GT(expect_intact_despite_bit_flips({1, 3}, {.verify_checksums = true}), 20);
}

TEST_F(TransientReadTest, BitFlipInAnyOneReadLeavesNoVolumeWithADamagedValueInTheQuarantine) {
  write_volumes(3);
  flip_bit(find_files(directory_.get_path(), ".values").at(1), 0);
  EXPECT_GT(expect_intact_despite_bit_flips({1, 3}, {.verify_checksums = true}, 1), 20);
}

class TransientManifestReadTest : public TransientReadTest {
 protected:
  // Flushes until the MANIFEST has `min_manifest_size` bytes. Then flips a bit in each read in turn, at
  // `header_offset` in the record of the second flush.
  void expect_flushes_survive_bit_flips(ssize_t header_offset, uint64_t min_manifest_size) {
    write_cells({1, 0}, {{"0", "replaced"}});
    flush_cells(1);
    TableSet& tables = *database_.get_generations().find_generation({1, 0})->get_view()->tables;
    flipped_offset = static_cast<ssize_t>(tables.find_manifest().value().size) + header_offset;
    write_volumes(1);
    while (tables.find_manifest().value().size < min_manifest_size) {
      write_cells({1, 0}, {{std::string(10'000, 'k'), std::nullopt}});
      flush_cells(1);
    }
    EXPECT_GT(expect_intact_despite_bit_flips({1}, {}), 4);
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
    TransientReadTest::SetUp();
    write_volumes(2);
    ASSERT_EQ(stat(find_files(directory_.get_path(), ".sst").at(1).c_str(), &table_), 0);
  }

  // Returns the damaged volumes of an open while that range of volume 2's table is unstable.
  Result<std::set<VolumeId>> open_unstable_cells(off_t offset, off_t size) {
    unstable_offset = offset;
    unstable_end = offset + size;
    unstable_inode = table_.st_ino;
    return open_database(database_, {.verify_checksums = true});
  }

  struct stat table_{};
};

TEST_F(UnstableBlockTest, BlockWithOtherWrongBytesInEachReadIsDamage) {
  EXPECT_THAT(open_unstable_cells(12000, 1).value(), testing::ElementsAre(2));
  EXPECT_THAT(list_intact_volumes(database_), testing::ElementsAre(1));
}

TEST_F(UnstableBlockTest, SectorWithABlocksTrailerIsDamage) {
  EXPECT_THAT(open_unstable_cells(5000, 4096).value(), testing::ElementsAre(2));
}

TEST_F(UnstableBlockTest, UnstableFooterIsDamage) {
  constexpr off_t kVersionAndMagicBytes = 12;
  EXPECT_THAT(open_unstable_cells(table_.st_size - kVersionAndMagicBytes, 4).value(),
              testing::ElementsAre(2));
}

}  // namespace
}  // namespace twinstore
