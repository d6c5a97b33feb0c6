#include "node/tick_schedule.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

struct FakeCopy {
  int tick_count = 0;
};

// Its clock also advances within a task.
struct BusyRuntime : ManualRuntime {
  [[nodiscard]] Time now() const override { return ManualRuntime::now() + busy_duration; }
  Duration busy_duration{};
};

class TickScheduleTest : public testing::Test {
 protected:
  using Schedule = TickSchedule<FakeCopy>;

  void start_tick() {
    schedule_.start_tick([this] {
      std::deque<FakeCopy*> copies;
      for (FakeCopy& copy : copies_) copies.push_back(&copy);
      return copies;
    });
  }

  void run_ticks(int count) {
    for (int index = 0; index < count; ++index) {
      start_tick();
      runtime_.run_for(20ms);
    }
  }

  void activate_all() {
    for (FakeCopy& copy : copies_) schedule_.activate(copy, runtime_.now());
  }

  // `lasting_copy` asks for the next report too.
  int count_reported_copies(const FakeCopy* lasting_copy = nullptr) {
    int count = 0;
    schedule_.visit_reported_copies([&](FakeCopy& copy) {
      ++count;
      return &copy == lasting_copy;
    });
    return count;
  }

  BusyRuntime runtime_;
  Duration tick_duration_{};
  int total_count_ = 0;
  std::vector<FakeCopy> copies_{600};
  Schedule schedule_{runtime_, [this](FakeCopy& copy, bool /*is_sweep*/) {
                       runtime_.busy_duration += tick_duration_;
                       ++total_count_;
                       ++copy.tick_count;
                     }};
};

TEST_F(TickScheduleTest, OnlySweepsVisitIdleCopies) {
  schedule_.activate(copies_[0], runtime_.now());
  run_ticks(100);
  // The sweep at tick 60 is the first after the active period.
  EXPECT_EQ(copies_[0].tick_count, 64);
  EXPECT_EQ(copies_[1].tick_count, 10);
}

TEST_F(TickScheduleTest, ReportVisitsOnlyCopiesWithAnEventOrLastingWork) {
  activate_all();
  EXPECT_EQ(count_reported_copies(&copies_[5]), 600);
  schedule_.request_report(copies_[6]);
  schedule_.activate(copies_[7], runtime_.now());
  EXPECT_EQ(count_reported_copies(), 3);
  EXPECT_EQ(count_reported_copies(), 0);
  schedule_.request_all_reports();
  EXPECT_EQ(count_reported_copies(), 600);
}

TEST_F(TickScheduleTest, LongTickYieldsAndSkipsRemovedCopies) {
  tick_duration_ = Schedule::kMinSliceDuration / 10;
  activate_all();
  start_tick();
  start_tick();
  EXPECT_EQ(total_count_, 10);
  schedule_.remove(copies_.back());
  runtime_.post([this] { EXPECT_EQ(total_count_, 20); });
  runtime_.run_for(0ns);
  EXPECT_EQ(total_count_, 599);
  EXPECT_EQ(copies_.back().tick_count, 0);
}

TEST_F(TickScheduleTest, SliceGrowsWithThePauseBeforeIt) {
  tick_duration_ = Schedule::kMinSliceDuration / 10;
  activate_all();
  start_tick();
  runtime_.busy_duration += 20 * Schedule::kMinSliceDuration;
  runtime_.post([this] { EXPECT_EQ(total_count_, 60); });
  runtime_.run_for(0ns);
}

}  // namespace
}  // namespace twinstore
