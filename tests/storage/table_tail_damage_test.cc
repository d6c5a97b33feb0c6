// Damage in the blocks that RocksDB parses when it opens a table.

#include <gtest/gtest.h>

#include <fstream>

#include "common/files.h"
#include "storage/cell_verification.h"
#include "tests/storage/database_fixture.h"

namespace twinstore {
namespace {

// The parameter is the key of the only cell, which is in a table or in an outcome file.
class TableTailDamageTest : public DatabaseFixture, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    DatabaseFixture::SetUp();
    write_cells(kSpace, {{GetParam(), "value"}});
    flush_cells();
    id_ = database_.get_generations().find_generation(kSpace)->get_id();
    database_.close();
    path_ = find_files(directory_.get_path(), ".sst").at(0);
    table_ = read_file(path_).value();
  }

  Result<> open_damaged_table(size_t offset, int bit) {
    std::string damaged = table_;
    damaged[offset] ^= static_cast<char>(1 << bit);
    std::ofstream(path_) << damaged;
    const auto generation = std::make_shared<Generation>(database_.get_context(), id_);
    return generation->load(CellOpenMode::kReadOnly, nullptr).and_then([&] {
      return verify_generation(database_, *generation).map([](const auto&) {});
    });
  }

  GenerationId id_;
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

INSTANTIATE_TEST_SUITE_P(Keys, TableTailDamageTest, testing::Values("key", "\1key"),
                         [](const auto& info) { return info.index == 0 ? "Table" : "OutcomeFile"; });

}  // namespace
}  // namespace twinstore
