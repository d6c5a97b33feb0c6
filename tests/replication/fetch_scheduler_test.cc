#include "replication/pacing/fetch_scheduler.h"

#include <gmock/gmock.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

class FetchSchedulerTest : public testing::Test {
 protected:
  void request_permit(const ResyncDemand& demand) {
    scheduler.request_permit(demand, [this, volume = demand.volume](std::unique_ptr<ResyncPermit> permit) {
      granted_volumes.push_back(volume);
      permits[volume] = std::move(permit);
    });
  }

  // Requests the chunks of volumes `first` to `last`, each on the disk of the same number unless `disk` is
  // set.
  void request_chunks(VolumeId first, VolumeId last, ResyncPath path, DiskId disk = 0) {
    for (VolumeId volume = first; volume <= last; ++volume)
      request_permit(
          {.volume = volume, .target = disk != 0 ? disk : volume, .path = path, .full_copy_count = 2});
    runtime.run_for(1ms);
  }

  void run_with_traffic(const LiveTraffic& live, Duration duration) {
    for (const Time end_time = runtime.now() + duration; runtime.now() < end_time; runtime.run_for(50ms))
      scheduler.adjust(live);
  }

  ManualRuntime runtime;
  FetchScheduler scheduler{runtime};
  std::vector<VolumeId> granted_volumes;
  std::map<VolumeId, std::unique_ptr<ResyncPermit>> permits;
};

TEST_F(FetchSchedulerTest, GrantsStatesFirstThenByRiskAndGapLength) {
  request_permit({.volume = 1, .target = 1, .full_copy_count = 3, .full_site_count = 2});
  request_permit({.volume = 2, .target = 2, .full_copy_count = 2, .full_site_count = 2});
  request_permit({.volume = 3, .target = 3, .full_copy_count = 2, .full_site_count = 1});
  request_permit(
      {.volume = 4, .target = 4, .full_copy_count = 2, .full_site_count = 1, .awaits_failback = true});
  request_permit(
      {.volume = 5, .target = 5, .full_copy_count = 2, .full_site_count = 1, .missing_entry_count = 9});
  request_permit({.volume = 6, .target = 6, .full_copy_count = 1, .full_site_count = 1});
  request_permit({.volume = 7, .target = 7, .full_copy_count = 3, .missing_entry_count = 0});
  runtime.run_for(1ms);
  EXPECT_THAT(granted_volumes, ElementsAre(7, 6, 5, 4, 3, 2, 1));
}

TEST_F(FetchSchedulerTest, SlowDiskOrPathHoldsUpOnlyItsOwnCopies) {
  request_chunks(1, 20, ResyncPath::kLink, 1);
  EXPECT_EQ(permits.size(), FetchScheduler::kMaxDiskFetchCount);
  request_chunks(21, 60, ResyncPath::kLink);
  EXPECT_EQ(permits.size(), FetchScheduler::kMaxNodeFetchCount);
  request_chunks(61, 99, ResyncPath::kSite);
  EXPECT_EQ(permits.size(), 2 * FetchScheduler::kMaxNodeFetchCount);
  permits.erase(1);
  runtime.run_for(1ms);
  EXPECT_EQ(granted_volumes.back(), FetchScheduler::kMaxDiskFetchCount + 1);
}

TEST_F(FetchSchedulerTest, WaitingFetchesDoNotBlockALastCopy) {
  request_chunks(1, 5, ResyncPath::kLink, 1);
  request_permit({.volume = 9, .target = 1, .path = ResyncPath::kLink, .full_copy_count = 1});
  runtime.run_for(1ms);
  EXPECT_TRUE(permits.contains(9));
}

TEST_F(FetchSchedulerTest, NearlyFullDiskReportsARedundantWaitingCopyWithoutDelay) {
  request_chunks(1, 2, ResyncPath::kLink);
  request_permit({.volume = 3, .target = 3, .full_copy_count = 1});
  runtime.run_for(1ms);
  EXPECT_FALSE(permits.at(1)->check_space(935, 1000));
  EXPECT_FALSE(permits.at(2)->check_space(945, 1000));
  EXPECT_FALSE(permits.at(3)->check_space(945, 1000));
  EXPECT_THAT(scheduler.make_report().out_of_space_copies(),
              ElementsAre(testing::Property(&wire::RepairReport::Copy::volume, 2)));
}

// On a disk of 200 MiB, each snapshot is estimated at 6%, unless a test lowers that.
class SnapshotSpaceTest : public FetchSchedulerTest {
 protected:
  static constexpr uint64_t kPercentBytes = 2 << 20;

  bool try_fetch_chunk(VolumeId volume, uint64_t used_percent, uint64_t remaining_percent = 6) {
    request_permit({.volume = volume,
                    .target = 1,
                    .full_copy_count = full_copy_count_,
                    .remaining_bytes = remaining_percent * kPercentBytes});
    runtime.run_for(250ms);
    return permits.extract(volume).mapped()->check_space(used_percent * kPercentBytes, 100 * kPercentBytes);
  }

  // The number of chunks in 20 s, which is longer than the wait that is reported.
  int count_fetched_chunks(uint64_t used_percent) {
    int chunk_count = 0;
    for (int attempt = 0; attempt < 80; ++attempt) chunk_count += try_fetch_chunk(1, used_percent) ? 1 : 0;
    return chunk_count;
  }

  bool is_out_of_space() { return !scheduler.make_report().out_of_space_copies().empty(); }

  int full_copy_count_ = 2;
};

TEST_F(SnapshotSpaceTest, CopyIsGivenUpForItsMeasuredSpaceAndNotForItsEstimate) {
  EXPECT_GT(count_fetched_chunks(89), 70);
  EXPECT_FALSE(is_out_of_space());
  EXPECT_FALSE(try_fetch_chunk(1, 92));
  EXPECT_FALSE(is_out_of_space());
  EXPECT_EQ(count_fetched_chunks(92), 0);
  EXPECT_TRUE(is_out_of_space());
}

TEST_F(SnapshotSpaceTest, SnapshotThatMayNotFitTakesNoSpaceFromOneThatFits) {
  for (int round = 0; round < 40; ++round) {
    EXPECT_FALSE(try_fetch_chunk(1, 89));
    EXPECT_TRUE(try_fetch_chunk(2, 89, 3));
  }
}

TEST_F(SnapshotSpaceTest, OnlyOneSnapshotThatMayNotFitContinues) {
  EXPECT_GT(count_fetched_chunks(89), 0);
  for (int round = 0; round < 40; ++round) {
    EXPECT_FALSE(try_fetch_chunk(2, 89));
    EXPECT_TRUE(try_fetch_chunk(1, 89));
  }
}

TEST_F(SnapshotSpaceTest, SnapshotThatMayNotFitLeavesTheSpaceToTheLogsOfALastCopy) {
  full_copy_count_ = 1;
  EXPECT_EQ(count_fetched_chunks(89), 0);
  EXPECT_TRUE(is_out_of_space());
}

TEST_F(FetchSchedulerTest, LastCopiesAndSaferVolumesDoNotHoldEachOtherBack) {
  request_chunks(1, 5, ResyncPath::kLink);
  request_chunks(6, 10, ResyncPath::kSite);
  for (const VolumeId volume : {11, 12})
    request_permit({.volume = volume, .target = 1, .full_copy_count = 1});
  run_with_traffic({}, 1s);
  EXPECT_EQ(permits.size(), 12);
}

class FetchShareTest : public FetchSchedulerTest, public testing::WithParamInterface<Duration> {
 protected:
  // Each fetch takes the parameter's time, and the next follows it.
  void repeat_fetches(const ResyncDemand& demand) {
    scheduler.request_permit(demand, [=, this](std::unique_ptr<ResyncPermit> permit) {
      permits[demand.volume] = std::move(permit);
      runtime.schedule(GetParam(), [=, this] {
        permits.erase(demand.volume);
        fetch_times[demand.full_copy_count] += GetParam();
        repeat_fetches(demand);
      });
    });
  }

  // The mean numbers of fetches in progress, by ResyncDemand::full_copy_count.
  std::array<double, 3> measure_concurrency(const LiveTraffic& live) {
    run_with_traffic(live, 5s);
    fetch_times = {};
    run_with_traffic(live, 60s);
    return {fetch_times[0] * 1.0 / 60s, fetch_times[1] * 1.0 / 60s, fetch_times[2] * 1.0 / 60s};
  }

  std::array<Duration, 3> fetch_times{};
};

TEST_P(FetchShareTest, PressureLeavesEachRepairItsMinimumShare) {
  for (VolumeId volume = 0; volume < 9; ++volume)
    repeat_fetches({.volume = volume, .target = volume, .full_copy_count = static_cast<int>(volume % 3)});
  const auto is_near = [](double count) { return testing::DoubleNear(count, count / 10); };
  EXPECT_THAT(measure_concurrency({.repair_pressure = 1.5, .last_copy_repair_pressure = 0.5}),
              ElementsAre(is_near(3), is_near(3), is_near(FetchScheduler::kMinShare)));
  EXPECT_THAT(measure_concurrency({.repair_pressure = 100, .last_copy_repair_pressure = 100}),
              ElementsAre(is_near(3), is_near(FetchScheduler::kMinLastCopyShare),
                          is_near(FetchScheduler::kMinShare)));
  EXPECT_TRUE(scheduler.is_holding_back() && scheduler.is_fetching());
  EXPECT_THAT(measure_concurrency({}), testing::Each(is_near(3)));
}

INSTANTIATE_TEST_SUITE_P(FetchDurations, FetchShareTest, testing::Values(2ms, 200ms),
                         [](const auto& info) { return fmt::format("{}Milliseconds", info.param / 1ms); });

TEST_F(FetchSchedulerTest, SmallReplyGivesNoEstimateForALargeCopy) {
  request_permit({.volume = 1, .target = 1, .remaining_bytes = 100'000'000});
  runtime.run_for(1s);
  permits.at(1)->record_progress(200, 200);
  EXPECT_EQ(scheduler.make_report().copies(0).remaining_seconds(), 0);
  permits.at(1)->record_progress(1'000'000, 1'000'000);
  EXPECT_EQ(scheduler.make_report().copies(0).remaining_seconds(), 100);
}

TEST_F(FetchSchedulerTest, IdlePeriodDoesNotLengthenTheNextEstimate) {
  request_permit({.volume = 1, .target = 1, .remaining_bytes = 1'000'000});
  runtime.run_for(1s);
  permits.at(1)->record_progress(1'000'000, 1'000'000);
  permits.clear();
  runtime.run_for(10min);
  request_permit({.volume = 2, .target = 1, .remaining_bytes = 100'000'000});
  runtime.run_for(1s);
  EXPECT_EQ(scheduler.make_report().copies(0).remaining_seconds(), 0);
}

TEST_F(FetchSchedulerTest, EstimateIncludesTheVolumesAhead) {
  for (const VolumeId volume : {1, 2})
    request_permit({.volume = volume, .target = 1, .remaining_bytes = 50'000});
  runtime.run_for(1s);
  permits.at(1)->record_progress(100, 10'000);
  const wire::RepairReport report = scheduler.make_report();
  ASSERT_EQ(report.copies_size(), 2);
  EXPECT_EQ(report.copies(0).remaining_seconds(), 6);
  EXPECT_EQ(report.copies(1).remaining_seconds(), 11);
  EXPECT_EQ(scheduler.get_fetched_bytes(), 100);
}

}  // namespace
}  // namespace twinstore
