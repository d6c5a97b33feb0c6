#include "storage/cell_cache.h"

#include <gtest/gtest.h>
#include <rocksdb/cache.h>

#include "storage/cell_database.h"

namespace twinstore {
namespace {

class CellCacheTest : public testing::Test {
 protected:
  void write_cell(const std::string& key, CellValue value, CellSpace space = kSpace) {
    cache_.apply_batch({.space = space, .cells = make_cell_list({{key, std::move(value)}})});
  }

  CellValue find_cell(const std::string& key, CellSpace space = kSpace) {
    return cache_.find_cell(cache_.begin_read(space), key);
  }

  static constexpr CellSpace kSpace{1, 1};
  std::shared_ptr<rocksdb::Cache> block_cache_ = create_block_cache(1 << 20);
  CellCache cache_{block_cache_};
};

TEST_F(CellCacheTest, KeepsWritesOnlyAfterFirstRead) {
  write_cell("key", "first");
  EXPECT_EQ(block_cache_->GetUsage(), 0);
  EXPECT_EQ(find_cell("key"), std::nullopt);
  write_cell("key", "second");
  EXPECT_EQ(find_cell("key"), "second");
}

TEST_F(CellCacheTest, KeepsReadResultUnlessWriteFollowedRead) {
  const CellCache::SpaceVersion version = cache_.begin_read(kSpace);
  cache_.insert_read_result(kSpace, version, "key", "old");
  EXPECT_EQ(find_cell("key"), "old");
  write_cell("key", std::nullopt);
  cache_.insert_read_result(kSpace, version, "key", "old");
  EXPECT_EQ(find_cell("key"), std::nullopt);
}

TEST_F(CellCacheTest, LargeValueRemovesItsPredecessor) {
  cache_.insert_read_result(kSpace, cache_.begin_read(kSpace), "key", "small");
  write_cell("key", std::string(100'000, 'x'));
  EXPECT_EQ(find_cell("key"), std::nullopt);
}

TEST_F(CellCacheTest, OmitsExpiringCells) {
  const std::string key = {kExpiringKeyPrefix, 'a'};
  cache_.insert_read_result(kSpace, cache_.begin_read(kSpace), key, "value");
  write_cell(key, "value");
  EXPECT_EQ(block_cache_->GetUsage(), 0);
}

TEST_F(CellCacheTest, DropsOnlyTheDeletedGenerationOrVolume) {
  const std::vector<CellSpace> spaces = {{1, 1}, {1, 2}, {2, 1}};
  for (const CellSpace space : spaces)
    cache_.insert_read_result(space, cache_.begin_read(space), "key", "value");
  const CellCache::SpaceVersion old_version = cache_.begin_read(spaces[0]);
  cache_.apply_batch({.space = spaces[1], .dropped_generation = 1});
  EXPECT_EQ(find_cell("key", spaces[0]), std::nullopt);
  cache_.insert_read_result(spaces[0], old_version, "key", "value");
  EXPECT_EQ(find_cell("key", spaces[0]), std::nullopt);
  EXPECT_EQ(find_cell("key", spaces[1]), "value");
  cache_.remove_volume(1);
  EXPECT_EQ(find_cell("key", spaces[1]), std::nullopt);
  EXPECT_EQ(find_cell("key", spaces[2]), "value");
}

TEST_F(CellCacheTest, DatabasesDoNotShareCells) {
  cache_.insert_read_result(kSpace, cache_.begin_read(kSpace), "key", "value");
  CellCache other(block_cache_);
  EXPECT_EQ(other.find_cell(other.begin_read(kSpace), "key"), std::nullopt);
}

}  // namespace
}  // namespace twinstore
