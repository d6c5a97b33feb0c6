#include <gtest/gtest.h>

#include <future>

#include "disk/disk.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

class DescriptorCacheTest : public testing::Test {
 protected:
  static constexpr size_t kCapacity = 2;

  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  // The file contains its name.
  std::unique_ptr<DiskFile> create_file(const std::string& name) {
    EXPECT_TRUE(disk_.replace_file(get_path(name), name));
    return disk_.open_file(get_path(name), FileAccess::kRead).value();
  }

  static Result<std::string> read_contents(const DiskFile& file) {
    std::string contents(file.get_size(), '\0');
    return file.read(0, contents).map([&](size_t) { return contents; });
  }

  void displace_descriptors() {
    std::vector<std::unique_ptr<DiskFile>> files(kCapacity);
    for (auto& file : files) file = disk_.open_file(directory_.get_path(), FileAccess::kDirectory).value();
  }

  [[nodiscard]] size_t count_descriptors() const {
    size_t count = 0;
    std::error_code error;
    for (const auto& entry : fs::directory_iterator("/proc/self/fd"))
      count += fs::read_symlink(entry, error).string().starts_with(directory_.get_path().string()) ? 1 : 0;
    return count;
  }

  TemporaryDirectory directory_;
  Disk disk_{directory_.get_path(), DiskMode::kModelledSsd, false, kCapacity};
};

TEST_F(DescriptorCacheTest, ConcurrentReadsOfManyFilesStayWithinTheCapacity) {
  std::map<std::string, std::unique_ptr<DiskFile>> files;
  for (int index = 0; index < 20; ++index) files[std::to_string(index)] = create_file(std::to_string(index));
  EXPECT_LE(count_descriptors(), kCapacity);
  std::vector<std::future<void>> threads(4);
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (int round = 0; round < 50; ++round) {
        for (const auto& [name, file] : files) ASSERT_EQ(read_contents(*file), name);
      }
    });
  }
  threads.clear();
  EXPECT_LE(count_descriptors(), kCapacity + 4);
}

TEST_F(DescriptorCacheTest, OpenFileOutlivesItsName) {
  ASSERT_TRUE(disk_.create_directory(get_path("moved")));
  ASSERT_TRUE(disk_.create_directory(get_path("deleted")));
  std::map<std::string, std::unique_ptr<DiskFile>> files;
  for (const char* name : {"removed", "source", "target", "moved/file", "deleted/file"})
    files[name] = create_file(name);
  displace_descriptors();
  ASSERT_TRUE(disk_.remove_file(get_path("./removed")));
  ASSERT_TRUE(disk_.rename_file(get_path("source"), get_path("target")));
  ASSERT_TRUE(disk_.rename_file(get_path("moved"), get_path("quarantine")));
  ASSERT_TRUE(disk_.remove_directory(get_path("deleted")));
  displace_descriptors();
  for (const auto& [name, file] : files) EXPECT_EQ(read_contents(*file), name);
  files.clear();
  EXPECT_EQ(count_descriptors(), 0);
}

TEST_F(DescriptorCacheTest, FileThatAnotherProgramReplacedIsNotRead) {
  const auto file = create_file("first");
  create_file("other");
  displace_descriptors();
  fs::rename(get_path("other"), get_path("first"));
  EXPECT_EQ(read_contents(*file).error().code, ErrorCode::kUnavailable);
}

TEST_F(DescriptorCacheTest, WriterKeepsItsDescriptorUntilItSyncs) {
  const auto file = disk_.open_file(get_path("file"), FileAccess::kCreate).value();
  ASSERT_TRUE(file->append("first"));
  displace_descriptors();
  EXPECT_EQ(count_descriptors(), 1);
  ASSERT_TRUE(file->sync());
  displace_descriptors();
  EXPECT_EQ(count_descriptors(), 0);
  ASSERT_TRUE(file->append(" second"));
  EXPECT_EQ(read_contents(*disk_.open_file(get_path("file"), FileAccess::kRead).value()), "first second");
}

TEST_F(DescriptorCacheTest, LockIsKept) {
  const auto first = create_file("file");
  ASSERT_TRUE(first->lock_exclusively());
  displace_descriptors();
  EXPECT_FALSE(disk_.open_file(get_path("file"), FileAccess::kRead).value()->lock_exclusively());
}

}  // namespace
}  // namespace twinstore
