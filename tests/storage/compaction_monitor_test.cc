#include "storage/compaction_monitor.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

TEST(CompactionMonitorTest, ReportsFractionOfStallTriggerUntilCompaction) {
  const TemporaryDirectory directory;
  const auto monitor = std::make_shared<CompactionMonitor>();
  rocksdb::Options options;
  options.create_if_missing = true;
  options.disable_auto_compactions = true;
  options.level0_slowdown_writes_trigger = 6;
  options.listeners.push_back(monitor);
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.get_path(), &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  // A job may call its listeners after its waiter has resumed.
  const auto wait_for_jobs = [&] {
    return database->PauseBackgroundWork().ok() && database->ContinueBackgroundWork().ok();
  };
  for (int file_count = 1; file_count <= 3; ++file_count) {
    ASSERT_TRUE(database->Put({}, "key", "value").ok() && database->Flush({}).ok() && wait_for_jobs());
    EXPECT_DOUBLE_EQ(monitor->get_debt(), file_count / 6.0);
  }
  ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok() && wait_for_jobs());
  EXPECT_EQ(monitor->get_debt(), 0);
}

}  // namespace
}  // namespace twinstore
