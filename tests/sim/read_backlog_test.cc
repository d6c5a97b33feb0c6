// A disk that serves 100 reads a second, like a hard disk.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class ReadBacklogTest : public ScenarioTest {
 protected:
  static constexpr Duration kServiceTime = 10ms;
  static constexpr Duration kDuration = 20s;

  void SetUp() override {
    start_cluster(
        {.scrub_interval = 24h, .disk = {.read_service_time = kServiceTime, .cache_miss_probability = 1}});
    ASSERT_TRUE(put_text("text"));
    client = &get_scenario().add_client();
  }

  void start_read() {
    client->get({kKey}, {WorkClass::kCounter, 2s}, [this](const auto& result) {
      if (result) {
        EXPECT_EQ(result->records(0).value().text(), "text");
        ++succeeded_count;
      } else if (result.error().code != ErrorCode::kResourceExhausted) {
        other_errors.push_back(result.error().message);
      }
    });
  }

  // Each reads its conditions' records and its outcome, and writes one of 100 records.
  void start_commit(int condition_count = 2) {
    const std::string id = std::to_string(++commit_count);
    v1::CommitRequest request = make_put(id, fmt::format("north/{}", commit_count % 100), "text");
    for (int index = 0; index < condition_count; ++index)
      request.add_conditions()->set_key(fmt::format("north/{}/{}", id, index));
    client->commit(request, {WorkClass::kCounter, 2s}, [this](const auto& result) {
      succeeded_count += is_committed(result) ? 1 : 0;
      if (!result && result.error().code != ErrorCode::kResourceExhausted)
        other_errors.push_back(result.error().message);
    });
  }

  void offer_load(int percent, bool is_commit = false) {
    const Duration interval = kServiceTime * (is_commit ? 300 : 100) / percent;
    for (Duration time{}; time < kDuration; time += interval) {
      is_commit ? start_commit() : start_read();
      run_for(interval);
    }
    run_for(3s);
  }

  RecordingClient* client = nullptr;
  int commit_count = 0;
  int succeeded_count = 0;
  std::vector<std::string> other_errors;
};

TEST_F(ReadBacklogTest, LoadBelowTheCapacityIsNeverRefused) {
  offer_load(80);
  EXPECT_EQ(succeeded_count, kDuration / kServiceTime * 80 / 100);
  EXPECT_EQ(client->get_client().get_statistics().busy_reply_count, 0U);
}

TEST_F(ReadBacklogTest, OverloadGetsBusyRepliesAndTheDiskStaysInUse) {
  offer_load(170);
  EXPECT_THAT(other_errors, testing::IsEmpty());
  EXPECT_GE(succeeded_count, kDuration / kServiceTime * 95 / 100);
}

TEST_F(ReadBacklogTest, OverloadByConditionsGetsBusyReplies) {
  offer_load(300, true);
  EXPECT_THAT(other_errors, testing::IsEmpty());
  EXPECT_GE(succeeded_count, kDuration / kServiceTime / 3 * 90 / 100);
}

TEST_F(ReadBacklogTest, BurstGetsBusyReplies) {
  offer_load(50);
  for (int count = 0; count < 1000; ++count) start_read();
  run_for(3s);
  EXPECT_THAT(other_errors, testing::IsEmpty());
}

// Admission control counts requests, not their reads, so only the owner can refuse these in time.
TEST_F(ReadBacklogTest, CommitsWithManyConditionsGetBusyReplies) {
  offer_load(50, true);
  for (int count = 0; count < 100; ++count) {
    start_commit(20);
    run_for(20ms);
  }
  run_for(3s);
  EXPECT_THAT(other_errors, testing::IsEmpty());
}

}  // namespace
}  // namespace twinstore::sim
