// Forks of a volume's cells, which share its files.

#include <sys/stat.h>

#include <set>

#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr CellSpace kParent{1, 0};
constexpr CellSpace kChild{2, 77};
constexpr int kPhotoCount = 40;
constexpr size_t kPhotoBytes = 100'000;
constexpr uint64_t kAllPhotoBytes = kPhotoCount * kPhotoBytes;

class ForkTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.reclaim_interval = 50ms;
    restart_process();
    for (int index = 0; index < kPhotoCount; ++index)
      cells_[get_photo_key(index)] = generate_bytes(index, kPhotoBytes);
    for (int index = 0; index < 4000; ++index)
      cells_[fmt::format("record{}", index)] = generate_bytes(index, 1000);
    cells_[kExpiringKeyPrefix + std::string("id")] = encode_integer(UINT64_MAX) + "outcome";
    write_cells(kParent.volume, cells_);
    // The fork has to flush this one.
    write_unflushed(kParent, {{"recent", "value"}});
    cells_["recent"] = "value";
  }

  static std::string get_photo_key(int index) { return fmt::format("photo{:02}", index); }

  void write_unflushed(CellSpace space, const CellMap& cells) {
    wait_for_task([&](Task done) {
      get_store().write({.space = space, .cells = make_cell_list(cells), .header = "header"},
                        std::move(done));
    });
  }

  void fork_cells(CellSpace source = kParent, CellSpace target = kChild) {
    wait_for_task([&](Task done) {
      get_store().fork_cells(source, {.space = target, .header = "child", .applied_index = 9},
                             std::move(done));
    });
  }

  // Returns the cells that remain.
  CellMap delete_photos(CellSpace space, CellMap cells, const std::function<bool(int)>& is_deleted) {
    CellMap deletions;
    for (int index = 0; index < kPhotoCount; ++index) {
      if (is_deleted(index) && cells.erase(get_photo_key(index)) > 0) deletions[get_photo_key(index)];
    }
    write_unflushed(space, deletions);
    return cells;
  }

  // As the file system counts them.
  uint64_t measure_file_bytes(std::string_view extension) const {
    std::set<ino_t> inodes;
    uint64_t bytes = 0;
    for (const auto& path :
         find_files(get_disk_path(extension == ".values" ? "cells/values" : "cells"), extension)) {
      struct stat attributes{};
      if (::stat(path.c_str(), &attributes) == 0 && inodes.insert(attributes.st_ino).second)
        bytes += attributes.st_blocks * S_BLKSIZE;
    }
    return bytes;
  }

  CellMap cells_;
};

TEST_F(ForkTest, ChildIsDurableAndTakesNoSpace) {
  const uint64_t used_bytes = get_store().get_health().used_bytes;
  const uint64_t table_bytes = measure_file_bytes(".sst");
  fork_cells();
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_LT(get_store().get_health().used_bytes, used_bytes + (table_bytes / 4));
    EXPECT_LT(measure_file_bytes(".sst"), table_bytes * 5 / 4);
    EXPECT_TRUE(scan_cells({.space = kChild}) == cells_);
    EXPECT_TRUE(scan_cells({.space = kParent}) == cells_);
    restart_process();
  }
  EXPECT_EQ(std::ranges::find(disk_.volumes, kChild.volume, &StoredVolume::id)->header, "child");
}

TEST_F(ForkTest, EachVolumeOutlastsTheOther) {
  constexpr CellSpace kGrandchild{3, 5};
  fork_cells();
  write_unflushed(kChild, {{"recent", "changed"}});
  EXPECT_EQ(read_cell(kParent, "recent"), "value");
  fork_cells(kChild, kGrandchild);
  const uint64_t used_bytes = get_store().get_health().used_bytes;
  for (const CellSpace space : {kParent, kChild}) get_store().remove_volume(space.volume);
  wait_until([&] { return find_files(get_disk_path("cells/values"), ".values").size() == 1; });
  run_loop_for(200ms);
  EXPECT_GT(get_store().get_health().used_bytes, used_bytes * 9 / 10);
  restart_process();
  cells_["recent"] = "changed";
  EXPECT_TRUE(scan_cells({.space = kGrandchild}) == cells_);
}

TEST_F(ForkTest, ValuesAreFreedAfterTheDiskWasCopiedWithoutHardLinks) {
  fork_cells();
  stop_process();
  for (const auto& path : find_files(get_disk_path("cells/values"), ".values")) {
    std::filesystem::copy_file(path, root_.get_path() / "copy");
    std::filesystem::rename(root_.get_path() / "copy", path);
  }
  restart_process();
  ASSERT_GE(measure_file_bytes(".values"), 2 * kAllPhotoBytes);
  const CellMap parent = delete_photos(kParent, cells_, [](int index) { return index % 2 == 0; });
  const CellMap child = delete_photos(kChild, cells_, [](int index) { return index % 2 == 1; });
  wait_until([&] { return measure_file_bytes(".values") < kAllPhotoBytes * 11 / 10; });
  EXPECT_TRUE(scan_cells({.space = kParent}) == parent);
  EXPECT_TRUE(scan_cells({.space = kChild}) == child);
}

TEST_F(ForkTest, ValueIsFreedOnceNeitherVolumeHasIt) {
  fork_cells();
  const auto wait_for_photo_bytes = [&](uint64_t bytes) {
    wait_until([&] { return measure_file_bytes(".values") < bytes + (kAllPhotoBytes / 10); });
  };
  const CellMap parent_cells = delete_photos(kParent, cells_, [](int index) { return index % 2 == 1; });
  CellMap child_cells = delete_photos(kChild, cells_, [](int index) { return index % 2 == 0; });
  child_cells = delete_photos(kChild, child_cells, [](int index) { return index < kPhotoCount / 2; });
  wait_for_photo_bytes(kAllPhotoBytes * 3 / 4);
  restart_process();
  EXPECT_TRUE(scan_cells({.space = kParent}) == parent_cells);
  EXPECT_TRUE(scan_cells({.space = kChild}) == child_cells);
  get_store().remove_volume(kParent.volume);
  wait_for_photo_bytes(kAllPhotoBytes / 4);
  EXPECT_TRUE(scan_cells({.space = kChild}) == child_cells);
}

}  // namespace
}  // namespace twinstore
