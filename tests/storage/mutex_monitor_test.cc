#include "storage/mutex_monitor.h"

#include <gtest/gtest.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>

#include "disk/rocksdb_env.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

// Records what the monitor says while a job installs its result, and while it merges cells.
class JobObserver final : public rocksdb::EventListener, public rocksdb::CompactionFilter {
 public:
  explicit JobObserver(const MutexMonitor& monitor) : monitor_(monitor) {}

  [[nodiscard]] const char* Name() const override { return "JobObserver"; }
  void OnFlushCompleted(rocksdb::DB*, const rocksdb::FlushJobInfo&) override {
    was_held_after_flush = monitor_.may_be_held();
  }
  void OnCompactionCompleted(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override {
    was_held_after_compaction = monitor_.may_be_held();
  }
  bool Filter(int, const rocksdb::Slice&, const rocksdb::Slice&, std::string*, bool*) const override {
    if (!monitor_.may_be_held()) was_free_during_merge = true;
    return false;
  }

  std::atomic<bool> was_held_after_flush = false;
  std::atomic<bool> was_held_after_compaction = false;
  mutable std::atomic<bool> was_free_during_merge = false;

 private:
  const MutexMonitor& monitor_;
};

TEST(MutexMonitorTest, CoversTheInstallationOfResultsButNotTheMerge) {
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, false);
  const auto monitor = std::make_shared<MutexMonitor>();
  const auto observer = std::make_shared<JobObserver>(*monitor);
  {
    const auto env = create_rocksdb_env(disk, std::make_shared<ThreadPool>(),
                                        {.get_compaction_debt = [] { return 0.0; },
                                         .run_job = [&](const Task& job) { monitor->run_as_holder(job); }});
    rocksdb::Options options;
    options.create_if_missing = true;
    options.env = env.get();
    options.listeners = {monitor, observer};
    options.compaction_filter = observer.get();
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory.get_path(), &opened).ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    for (int index = 0; index < 100'000; ++index)
      ASSERT_TRUE(database->Put({}, std::to_string(index), "").ok());
    ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  }
  EXPECT_TRUE(observer->was_held_after_flush);
  EXPECT_TRUE(observer->was_held_after_compaction);
  EXPECT_TRUE(observer->was_free_during_merge);
  EXPECT_FALSE(monitor->may_be_held());
}

}  // namespace
}  // namespace twinstore
