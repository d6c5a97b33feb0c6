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
    backlog.push_task(source_hash, [is_served] { *is_served = true; });
  }

  void run_tasks(int task_count) {
    for (int index = 0; index < task_count; ++index) backlog.run_next_task();
  }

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

TEST_F(AcceptBacklogTest, ServesOldConnectionsLastAndExpiresThem) {
  backlog.record_close(0);
  for (const uint32_t label : {1, 2, 3}) {
    push_connection(0, label);
    runtime.advance_time(2 * AcceptBacklog::kMaxRecentWait);
  }
  run_tasks(2);
  runtime.advance_time(AcceptBacklog::kMaxWait);
  run_tasks(1);
  EXPECT_THAT(served_labels, ElementsAre(3, 2));
  EXPECT_THAT(expired_labels, ElementsAre(1));
  EXPECT_TRUE(backlog.is_empty());
}

class BlockedSourcesTest : public AcceptBacklogTest {
 protected:
  static constexpr uint32_t kStormSourceCount = 60;
  static constexpr Duration kInterval = 250ms;

  // In each interval every source that is not blocked connects once, and `capacity` connections are served.
  void run_storm(Duration duration, int capacity) {
    for (const Time end = runtime.now() + duration; runtime.now() < end;) {
      for (uint32_t index = 0; index < kStormSourceCount; ++index) {
        if (!is_blocked(get_storm_hash(index))) push_connection(get_storm_hash(index), index);
      }
      const size_t first_index = served_labels.size();
      run_tasks(capacity);
      for (size_t index = first_index; index < served_labels.size(); ++index)
        backlog.record_close(get_storm_hash(served_labels[index]));
      runtime.advance_time(kInterval);
      blocked_hashes = backlog.update_blocked_sources();
    }
  }

  static uint32_t get_storm_hash(uint32_t index) { return index * (UINT32_MAX / kStormSourceCount); }
  [[nodiscard]] bool is_blocked(uint32_t hash) const { return std::ranges::count(blocked_hashes, hash) > 0; }

  std::vector<uint32_t> blocked_hashes;
};

TEST_F(BlockedSourcesTest, BlocksMostUnservedSourcesAndServesAllEqually) {
  run_storm(10s, 10);
  served_labels.clear();
  for (const Time end = runtime.now() + AcceptBacklog::kRotationPeriod; runtime.now() < end;) {
    run_storm(kInterval, 10);
    EXPECT_NEAR(blocked_hashes.size(), kStormSourceCount - 10 - AcceptBacklog::kStandbySourceCount, 4);
  }
  for (uint32_t index = 0; index < kStormSourceCount; ++index)
    EXPECT_NEAR(std::ranges::count(served_labels, index), 80, 2) << index;
}

TEST_F(BlockedSourcesTest, NeverBlocksSourceThatKeepsItsConnections) {
  run_storm(10s, 10);
  const uint32_t hash = blocked_hashes.front() - 1;
  for (int index = 0; index < 100; ++index) push_connection(hash, 0);
  run_storm(2s, 0);
  EXPECT_FALSE(blocked_hashes.empty());
  EXPECT_FALSE(is_blocked(hash));
}

TEST_F(BlockedSourcesTest, NeverBlocksHealthCheckThatConnectsOnceASecond) {
  run_storm(10s, 10);
  const uint32_t hash = blocked_hashes.front() - UINT32_MAX / 4 - 1;
  backlog.record_close(hash);
  for (int second = 0; second < 10; ++second) {
    push_connection(hash, 0);
    run_storm(1s, 10);
    ASSERT_FALSE(blocked_hashes.empty());
    ASSERT_FALSE(is_blocked(hash)) << second;
  }
}

TEST_F(BlockedSourcesTest, UnblocksAllSourcesSoonAfterLoadFalls) {
  run_storm(10s, 10);
  ASSERT_FALSE(blocked_hashes.empty());
  runtime.advance_time(1s);
  EXPECT_THAT(backlog.update_blocked_sources(), testing::IsEmpty());
}

TEST_F(AcceptBacklogTest, FullBacklogDropsOldestConnectionOfReconnectingSource) {
  push_connection(UINT32_MAX, 100);
  push_storm(AcceptBacklog::kMaxTaskCount / kSourceCount);
  EXPECT_THAT(expired_labels, ElementsAre(0));
  run_tasks(1);
  EXPECT_THAT(served_labels, ElementsAre(100));
}

}  // namespace
}  // namespace twinstore
