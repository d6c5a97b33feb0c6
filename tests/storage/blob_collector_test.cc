#include "storage/blob_collector.h"

#include <gtest/gtest.h>

#include "storage/cell_database.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

size_t count_files_with_garbage(const std::vector<uint64_t>& garbage_percentages) {
  std::vector<rocksdb::BlobMetaData> files(garbage_percentages.size());
  for (size_t index = 0; index < files.size(); ++index) {
    files[index].total_blob_bytes = 100;
    files[index].garbage_blob_bytes = garbage_percentages[index];
  }
  return count_collectable_files(files);
}

TEST(BlobCollectorTest, CollectsOnlyAsFarAsGarbageJustifies) {
  EXPECT_EQ(count_files_with_garbage({}), 0);
  EXPECT_EQ(count_files_with_garbage({0, 24, 0}), 0);
  EXPECT_EQ(count_files_with_garbage({25, 0}), 1);
  EXPECT_EQ(count_files_with_garbage({99, 0, 0}), 1);
  EXPECT_EQ(count_files_with_garbage({0, 0, 80, 0}), 3);
  EXPECT_EQ(count_files_with_garbage({0, 0, 0, 80}), 0);
}

class BlobDatabaseTest : public testing::Test {
 protected:
  static constexpr int kKeyCount = 400;
  static constexpr int kBatchKeyCount = 10;
  static constexpr size_t kValueBytes = 10'000;

  void SetUp() override { ASSERT_TRUE(database_.open(CellOpenMode::kCreate)); }

  // Writes one table file and one blob file.
  void write_values(const std::function<int()>& get_next_key) {
    auto cells = std::make_shared<CellMap>();
    while (cells->size() < kBatchKeyCount) {
      const std::string key = fmt::format("r{}", get_next_key());
      (*cells)[key] = values_[key] = std::string(kValueBytes, static_cast<char>(++write_count_));
    }
    const CellMutation mutation = StoreBatch{.space = kSpace, .cells = cells};
    ASSERT_TRUE(database_.write({&mutation, 1}));
    ASSERT_TRUE(database_.flush());
  }

  void write_all_keys() {
    for (int key = 0; key < kKeyCount;) write_values([&] { return key++; });
  }

  void compact_all() { ASSERT_TRUE(database_.compact_range({kSpace.volume, std::nullopt})); }

  std::map<uint64_t, uint64_t> get_blob_file_sizes() {
    std::map<uint64_t, uint64_t> sizes;
    for (const CellFile& file : database_.list_files()) {
      if (file.path.ends_with(".blob")) sizes[file.number] = file.size;
    }
    return sizes;
  }

  static constexpr CellSpace kSpace{1, 1};
  TemporaryDirectory directory_;
  Disk disk_{directory_.get_path(), DiskMode::kModelledSsd, false};
  CellDatabase database_{disk_,
                         directory_.get_path() / "cells",
                         {.pool = std::make_shared<ThreadPool>(),
                          .block_cache = create_block_cache(1 << 20),
                          .write_buffer_bytes = 1 << 20,
                          .on_background_error = [](const Error& error) { ADD_FAILURE() << error.message; }}};
  std::map<std::string, std::string> values_;
  int write_count_ = 0;
};

TEST_F(BlobDatabaseTest, CompactionDoesNotRewriteLiveBlobs) {
  write_all_keys();
  const auto sizes = get_blob_file_sizes();
  EXPECT_EQ(sizes.size(), kKeyCount / kBatchKeyCount);
  compact_all();
  EXPECT_EQ(get_blob_file_sizes(), sizes);
}

TEST_F(BlobDatabaseTest, OverwrittenBlobsAreFreed) {
  write_all_keys();
  // Each of the first files keeps one live blob, so only relocation can free it.
  for (int key = 0; key < kKeyCount - 2 * kBatchKeyCount;)
    write_values([&] { return ++key % kBatchKeyCount == 0 ? ++key : key; });
  // The first finds the garbage, and the second collects it.
  compact_all();
  compact_all();
  uint64_t total_bytes = 0;
  for (const auto& [number, size] : get_blob_file_sizes()) total_bytes += size;
  EXPECT_LT(total_bytes, values_.size() * kValueBytes * 14 / 10);
  for (const auto& [key, value] : values_) EXPECT_EQ(database_.read(kSpace, key).value(), value) << key;
}

}  // namespace
}  // namespace twinstore
