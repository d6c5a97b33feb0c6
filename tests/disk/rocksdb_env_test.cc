#include "disk/rocksdb_env.h"

#include <gtest/gtest.h>
#include <rocksdb/env.h>
#include <unistd.h>

#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

int get_job_niceness(rocksdb::Env::Priority priority, double compaction_debt, bool may_lack_room = false) {
  const TemporaryDirectory directory;
  Disk disk(directory.get_path(), DiskMode::kReal, false);
  const auto pool = std::make_shared<ThreadPool>();
  int niceness = 0;
  // The environment's destructor waits for the job.
  create_rocksdb_env(disk, pool,
                     {.get_compaction_debt = [=] { return compaction_debt; },
                      .may_lack_room = [=] { return may_lack_room; }})
      ->Schedule([](void* result) { *static_cast<int*>(result) = nice(0); }, &niceness, priority);
  EXPECT_TRUE(pool->shut_down(60s));
  return niceness;
}

TEST(RocksDbEnvTest, CompactionRanksBelowFlushUntilWritesAreCloseToStall) {
  const int flush_niceness = get_job_niceness(rocksdb::Env::HIGH, 0);
  if (nice(0) > 3) GTEST_SKIP() << "the niceness of the jobs would reach its maximum";
  EXPECT_GT(flush_niceness, nice(0));
  EXPECT_GT(get_job_niceness(rocksdb::Env::LOW, 0.5), flush_niceness);
  EXPECT_EQ(get_job_niceness(rocksdb::Env::LOW, 0.8), flush_niceness);
}

// S8: on a busy machine, nicer jobs fall behind the writers.
TEST(RocksDbEnvTest, JobsKeepTheWritersPriorityIfTheDiskMayLackRoom) {
  EXPECT_EQ(get_job_niceness(rocksdb::Env::HIGH, 0, true), nice(0));
  EXPECT_EQ(get_job_niceness(rocksdb::Env::LOW, 0, true), nice(0));
}

}  // namespace
}  // namespace twinstore
