#include "net/accept_backlog.h"

#include <gmock/gmock.h>

#include "tests/api/manual_runtime.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

constexpr uint32_t kSourceCount = 8;

class AcceptBacklogTest : public testing::Test {
 protected:
  // The hashes are evenly spaced.
  static uint32_t get_hash(uint32_t source_index) { return source_index * (UINT32_MAX / kSourceCount); }

  // Each source opens `connection_count` connections, and has closed as many.
  void push_storm(int connection_count) {
    for (int round = 0; round < connection_count; ++round) {
      for (uint32_t index = 0; index < kSourceCount; ++index) {
        backlog.record_close(get_hash(index));
        push_connection(get_hash(index), index);
      }
    }
  }

  void push_connection(uint32_t source_hash, uint32_t label) {
    const auto is_served = std::shared_ptr<bool>(new bool(false), [this, label](const bool* value) {
      (*value ? served_labels : expired_labels).push_back(label);
      delete value;
    });
    backlog.push_task(
        source_hash, [is_served] { *is_served = true; }, [this, label] { return label == abandoned_label; });
  }

  void run_tasks(int task_count) {
    for (int index = 0; index < task_count; ++index) backlog.run_next_task();
  }

  std::optional<uint32_t> abandoned_label;
  ManualRuntime runtime;
  std::vector<uint32_t> served_labels;
  std::vector<uint32_t> expired_labels;
  AcceptBacklog backlog{runtime};
};

TEST_F(AcceptBacklogTest, ServesWholeSourcesInsteadOfPartOfEach) {
  push_storm(3);
  run_tasks(6);
  EXPECT_THAT(served_labels, ElementsAre(0, 0, 0, 1, 1, 1));
}

TEST_F(AcceptBacklogTest, RotationGivesEverySourceAnEqualShare) {
  constexpr int kStepCount = 10 * kSourceCount;
  for (int step = 0; step < kStepCount; ++step) {
    push_storm(1);
    run_tasks(2);
    runtime.advance_time(AcceptBacklog::kRotationPeriod / kStepCount);
  }
  for (uint32_t index = 0; index < kSourceCount; ++index)
    EXPECT_NEAR(std::ranges::count(served_labels, index), 20, 2) << index;
}

TEST_F(AcceptBacklogTest, SourceThatKeepsItsConnectionsGoesFirst) {
  push_storm(3);
  push_connection(UINT32_MAX, 100);
  push_connection(UINT32_MAX, 101);
  runtime.advance_time(1s);
  push_storm(1);
  run_tasks(2);
  EXPECT_THAT(served_labels, ElementsAre(100, 101));
}

TEST_F(AcceptBacklogTest, WaitingConnectionsLosePrecedenceWhenTheirSourceReconnects) {
  push_connection(0, 1);
  push_connection(1, 2);
  backlog.record_close(0);
  run_tasks(2);
  EXPECT_THAT(served_labels, ElementsAre(2, 1));
}

TEST_F(AcceptBacklogTest, FirstCloseRanksSourceThatOpensMoreThanItsShare) {
  for (int index = 0; index < 100; ++index) push_connection(UINT32_MAX, 100);
  run_tasks(100);
  for (int index = 0; index < 100; ++index) push_connection(0, 0);
  run_tasks(1);
  backlog.record_close(0);
  push_connection(UINT32_MAX, 101);
  run_tasks(1);
  EXPECT_EQ(served_labels.back(), 101);
}

TEST_F(AcceptBacklogTest, SourceThatReconnectsRarelyGoesFirst) {
  push_storm(20);
  run_tasks(100);
  backlog.record_close(UINT32_MAX);
  push_connection(UINT32_MAX, 100);
  run_tasks(1);
  EXPECT_EQ(served_labels.back(), 100);
}

TEST_F(AcceptBacklogTest, SourceStaysRankedWhileItsConnectionsWait) {
  push_storm(1);
  for (int round = 0; round < 50; ++round) {
    push_connection(get_hash(0), 0);
    run_tasks(1);
    backlog.record_close(get_hash(0));
    push_connection(get_hash(kSourceCount - 1), kSourceCount - 1);
    EXPECT_FALSE(backlog.has_light_task());
  }
}

TEST_F(AcceptBacklogTest, ServesOldConnectionsLastAndDropsOnlyAbandonedOnes) {
  backlog.record_close(0);
  for (const uint32_t label : {1, 2, 3, 4}) {
    push_connection(0, label);
    runtime.advance_time(1min);
  }
  abandoned_label = 2;
  backlog.drop_abandoned_tasks();
  EXPECT_THAT(expired_labels, ElementsAre(2));
  abandoned_label = 3;
  run_tasks(3);
  EXPECT_THAT(served_labels, ElementsAre(4, 1));
  EXPECT_THAT(expired_labels, ElementsAre(2, 3));
  EXPECT_TRUE(backlog.is_empty());
}

TEST_F(AcceptBacklogTest, MakesRoomOnlyAtTheExpenseOfASourceThatAbandonsConnections) {
  backlog.record_close(0);
  for (const uint32_t label : {1, 2, 3}) push_connection(0, label);
  backlog.drop_ranked_task();
  EXPECT_EQ(backlog.get_size(), 3);
  abandoned_label = 2;
  backlog.drop_abandoned_tasks();
  backlog.drop_ranked_task();
  EXPECT_THAT(expired_labels, ElementsAre(2, 1));
}

}  // namespace
}  // namespace twinstore
