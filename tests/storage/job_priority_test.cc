#include "storage/job_priority.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

int measure_niceness(int increment) {
  return run_with_niceness(increment, [] { return nice(0); });
}

TEST(JobPriorityTest, CompactionRanksBelowFlushUntilWritesAreCloseToStall) {
  const int flush_niceness = measure_niceness(get_flush_niceness(false));
  if (nice(0) > 3) GTEST_SKIP() << "the niceness of the jobs would reach its maximum";
  EXPECT_GT(flush_niceness, nice(0));
  EXPECT_GT(measure_niceness(get_compaction_niceness(false, 0.5)), flush_niceness);
  EXPECT_EQ(measure_niceness(get_compaction_niceness(false, 0.8)), flush_niceness);
}

// S8: on a busy machine, nicer jobs fall behind the writers.
TEST(JobPriorityTest, JobsKeepTheWritersPriorityIfSpaceIsLow) {
  EXPECT_EQ(measure_niceness(get_flush_niceness(true)), nice(0));
  EXPECT_EQ(measure_niceness(get_compaction_niceness(true, 0)), nice(0));
}

}  // namespace
}  // namespace twinstore
