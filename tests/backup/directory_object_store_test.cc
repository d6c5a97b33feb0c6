#include <gtest/gtest.h>

#include "backup/object_store.h"
#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

TEST(DirectoryObjectStoreTest, TemporaryFileOfAKilledWriterIsRemovedWithTheLastObjectOfItsDirectory) {
  const TemporaryDirectory root;
  const std::unique_ptr<ObjectStore> store = open_directory_store(root.get_path());
  for (const char* name : {"catalog", "base/0", "base/1"}) ASSERT_TRUE(store->create_object(name, "bytes"));
  const std::filesystem::path temporary = root.get_path() / "base/2.0a1b2c3d.tmp";
  ASSERT_TRUE(write_file_atomically(temporary, "by"));

  ASSERT_TRUE(store->remove_object("base/1"));
  // Its writer may still run.
  EXPECT_TRUE(std::filesystem::exists(temporary));
  ASSERT_TRUE(store->remove_object("base/0"));
  EXPECT_FALSE(std::filesystem::exists(temporary.parent_path()));
}

}  // namespace
}  // namespace twinstore
