#include "storage/mutex_monitor.h"

#include <gtest/gtest.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>

#include "disk/rocksdb_env.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

bool may_be_held(MutexMonitor& monitor) {
  return !monitor.try_run_as_reader([] {});
}

// Records what the monitor says while a job installs its result, and while it merges cells.
class JobObserver final : public rocksdb::EventListener, public rocksdb::CompactionFilter {
 public:
  explicit JobObserver(MutexMonitor& monitor) : monitor_(monitor) {}

  [[nodiscard]] const char* Name() const override { return "JobObserver"; }
  // It follows the monitor's listener, and precedes the installation.
  void OnSubcompactionCompleted(const rocksdb::SubcompactionJobInfo&) override {
    was_held_after_compaction = may_be_held(monitor_);
  }
  bool Filter(int, const rocksdb::Slice&, const rocksdb::Slice&, std::string*, bool*) const override {
    if (!may_be_held(monitor_)) was_free_during_merge = true;
    return false;
  }

  std::atomic<bool> was_held_after_compaction = false;
  mutable std::atomic<bool> was_free_during_merge = false;

 private:
  MutexMonitor& monitor_;
};

TEST(MutexMonitorTest, JobThatStartsDuringAReadWaitsForIt) {
  MutexMonitor monitor;
  std::atomic<bool> has_job_run = false;
  std::jthread job;
  EXPECT_TRUE(monitor.try_run_as_reader([&] {
    job = std::jthread([&] { monitor.run_as_holder([&] { has_job_run = true; }); });
    while (!has_job_run && !may_be_held(monitor)) std::this_thread::yield();
    std::this_thread::sleep_for(20ms);
    EXPECT_FALSE(has_job_run);
  }));
  job.join();
  EXPECT_TRUE(has_job_run);
}

TEST(MutexMonitorTest, CoversTheInstallationOfResultsButNotTheMerge) {
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kModelledSsd, false);
  const auto monitor = std::make_shared<MutexMonitor>();
  const auto observer = std::make_shared<JobObserver>(*monitor);
  {
    const auto env = create_rocksdb_env(disk, std::make_shared<ThreadPool>());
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
    ASSERT_TRUE(database->Flush({}).ok());
    std::vector<rocksdb::LiveFileMetaData> tables;
    database->GetLiveFilesMetaData(&tables);
    monitor->run_as_holder([&] { EXPECT_TRUE(database->CompactFiles({}, {tables.at(0).name}, 1).ok()); });
  }
  EXPECT_TRUE(observer->was_held_after_compaction);
  EXPECT_TRUE(observer->was_free_during_merge);
  EXPECT_FALSE(may_be_held(*monitor));
}

}  // namespace
}  // namespace twinstore
