#include "replication/read_backlog.h"

#include <gtest/gtest.h>

#include <list>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

class ReadBacklogUnitTest : public testing::Test {
 protected:
  void add_reads(int count) {
    for (int index = 0; index < count; ++index) entries.emplace_back(*backlog, runtime);
  }
  void finish_reads(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      runtime.run_for(interval);
      entries.front().record_completion();
      entries.pop_front();
    }
  }

  std::shared_ptr<ReadBacklog> backlog = std::make_shared<ReadBacklog>();
  ManualRuntime runtime;
  std::list<ReadBacklog::Entry> entries;
};

TEST_F(ReadBacklogUnitTest, LimitFollowsTheRemainingTimeUpToAMaximum) {
  add_reads(90);
  finish_reads(40, 10ms);
  EXPECT_TRUE(backlog->is_too_long(1s, 1));
  EXPECT_FALSE(backlog->is_too_long(2s, 1));
  EXPECT_TRUE(backlog->is_too_long(2s, 2));
  add_reads(20);
  EXPECT_TRUE(backlog->is_too_long(1min, 1));
  entries.clear();
  EXPECT_FALSE(backlog->is_too_long(-1s, 1));
}

TEST_F(ReadBacklogUnitTest, NeitherAPauseNorIdleTimeMakesAFastDiskSlow) {
  for (int count = 0; count < 40; ++count) {
    runtime.run_for(1s);
    add_reads(1);
    finish_reads(1, 100us);
  }
  add_reads(2000);
  finish_reads(1, 1s);
  EXPECT_FALSE(backlog->is_too_long(2s, 1));
}

}  // namespace
}  // namespace twinstore
