#include "backup/change_index.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "common/token.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

TEST(ChangeIndexTest, FilesHoldNoPlainKeyOrValue) {
  // More than RocksDB's two memtables hold, so at least one is flushed.
  constexpr int kChangeCount = 150;
  const TemporaryDirectory directory;
  const auto index = ChangeIndex::create(directory.get_path()).value();
  const std::string secret = generate_random_hex(16);
  v1::Change change;
  change.mutable_record()->set_key("north/" + secret);
  std::string& data = *change.mutable_record()->mutable_value()->mutable_data() = secret;
  while (data.size() < size_t{1} << 20) data += generate_random_hex(32);
  for (int version = 1; version <= kChangeCount; ++version) {
    change.set_commit_version(version);
    ASSERT_TRUE(index->add_change(change));
  }

  size_t byte_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
    const std::string contents = read_file(entry.path(), SIZE_MAX).value_or("");
    byte_count += contents.size();
    EXPECT_EQ(contents.find(secret), std::string::npos) << entry.path();
  }
  EXPECT_GT(byte_count, size_t{16} << 20);
  int read_count = 0;
  ASSERT_TRUE(index->read_changes(KeyRange::from_prefix("north/"), [&](const v1::Change& stored) {
    read_count += stored.record().value().data() == data ? 1 : 0;
    return Result<>();
  }));
  EXPECT_EQ(read_count, kChangeCount);
}

TEST(ChangeIndexTest, KeepsAddsThatShareATransactionIdAndAVersion) {
  const TemporaryDirectory directory;
  const auto index = ChangeIndex::create(directory.get_path()).value();
  v1::Change change;
  change.mutable_record()->set_key("state/total");
  change.set_transaction_id("payment-17");
  change.set_commit_version(100);
  change.set_delta(5);
  ASSERT_TRUE(index->add_change(change));
  ASSERT_TRUE(index->add_change(change));

  v1::Record record;
  ASSERT_TRUE(index->read_changes(KeyRange::from_prefix("state/"), [&](const v1::Change& stored) {
    apply_change(stored, record);
    return Result<>();
  }));
  EXPECT_EQ(record.value().integer(), 10);
}

}  // namespace
}  // namespace twinstore
