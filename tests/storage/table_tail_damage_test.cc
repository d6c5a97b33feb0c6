// Damage in the blocks that RocksDB parses when it opens a table.

#include <gtest/gtest.h>

#include <fstream>

#include "common/files.h"
#include "storage/cell_recovery.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

// The parameter is the number of deleted volumes. Their range tombstones are a property of the table, so with
// many the properties block begins before the first read of RocksDB's.
class TableTailDamageTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(database_.open(CellOpenMode::kCreate));
    std::vector<CellMutation> mutations = {StoreBatch{
        .space = {1, 0}, .cells = std::make_shared<CellMap>(CellMap{{"key", "value"}}), .header = "header"}};
    for (int index = 0; index < GetParam(); ++index)
      mutations.emplace_back(VolumeRemoval{VolumeId(2 + index)});
    ASSERT_TRUE(database_.write(mutations));
    ASSERT_TRUE(database_.flush());
    database_.close();
    path_ = find_files(database_.get_directory(), ".sst").at(0);
    table_ = read_file(path_).value();
  }

  Result<> open_damaged_table(size_t offset, int bit) {
    std::string damaged = table_;
    damaged[offset] ^= static_cast<char>(1 << bit);
    std::ofstream(path_) << damaged;
    Result<> result = database_.open(CellOpenMode::kReadOnly);
    if (result) result = check_cells(database_, {.verify_checksums = true});
    database_.close();
    return result;
  }

  TemporaryDirectory directory_;
  Disk disk_{directory_.get_path(), DiskMode::kModelledSsd, false};
  CellDatabase database_{disk_,
                         directory_.get_path() / "cells",
                         {.pool = std::make_shared<ThreadPool>(),
                          .block_cache = create_block_cache(0),
                          .on_background_error = [](const Error&) {}}};
  std::filesystem::path path_;
  std::string table_;
};

// These bytes hold the end of the properties block, the metaindex and the footer.
TEST_P(TableTailDamageTest, EveryBitFlipIsReportedAsAnError) {
  for (size_t offset = table_.size() - 256; offset < table_.size(); ++offset) {
    for (int bit = 0; bit < 8; ++bit) {
      const Result<> result = open_damaged_table(offset, bit);
      ASSERT_FALSE(result) << "offset " << offset << ", bit " << bit;
      EXPECT_EQ(result.error().code, ErrorCode::kDataLoss) << result.error().message;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(RemovedVolumeCount, TableTailDamageTest, testing::Values(0, 200));

}  // namespace
}  // namespace twinstore
