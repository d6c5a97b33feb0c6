#include "node/latency_baseline.h"

#include <gtest/gtest.h>

#include <numeric>

namespace twinstore {
namespace {

class LatencyBaselineTest : public testing::Test {
 protected:
  void SetUp() override { baseline_.add_sample(totals_, 0, now_); }

  void run_periods(Duration duration, int request_count, Duration latency, bool is_succeeding = true) {
    for (const Time end_time = now_ + duration; now_ < end_time;) {
      for (int index = 0; index < request_count; ++index) totals_.add_sample(latency);
      if (is_succeeding) succeeded_count_ += request_count;
      now_ += LatencyBaseline::kPeriod;
      baseline_.add_sample(totals_, succeeded_count_, now_);
    }
  }

  // 0 without a baseline.
  [[nodiscard]] double get_mean_ms() const {
    const LatencyCounts* best = baseline_.find_best_period();
    if (best == nullptr) return 0;
    return best->sum_ms / static_cast<double>(std::reduce(best->counts.begin(), best->counts.end()));
  }

 private:
  LatencyBaseline baseline_;
  LatencyCounts totals_;
  uint64_t succeeded_count_ = 0;
  Time now_{};
};

TEST_F(LatencyBaselineTest, SlowdownBecomesTheBaselineOnlyAfterADay) {
  run_periods(1min, 100, 5ms);
  run_periods(23h, 100, 400ms);
  EXPECT_EQ(get_mean_ms(), 5);
  run_periods(2h, 100, 400ms);
  EXPECT_EQ(get_mean_ms(), 400);
}

TEST_F(LatencyBaselineTest, SlowdownThatLowersTheRateKeepsTheBaseline) {
  run_periods(1min, 1000, 5ms);
  run_periods(1min, 10, 400ms);
  EXPECT_EQ(get_mean_ms(), 5);
}

TEST_F(LatencyBaselineTest, LoadThatRisesDuringASlowdownKeepsTheBaseline) {
  run_periods(1min, 100, 5ms);
  run_periods(1min, 1000, 70ms);
  EXPECT_EQ(get_mean_ms(), 5);
}

TEST_F(LatencyBaselineTest, LightLoadIsNoBaselineForAPeak) {
  run_periods(1min, 2, 1ms);
  run_periods(1min, 1000, 8ms);
  EXPECT_EQ(get_mean_ms(), 8);
}

TEST_F(LatencyBaselineTest, FastErrorsAreNoBaseline) {
  run_periods(1min, 100, 1ms, /*is_succeeding=*/false);
  EXPECT_EQ(get_mean_ms(), 0);
  run_periods(1min, 100, 8ms);
  EXPECT_EQ(get_mean_ms(), 8);
}

}  // namespace
}  // namespace twinstore
