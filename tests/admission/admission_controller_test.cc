#include "admission/admission_controller.h"

#include <gmock/gmock.h>

#include <deque>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

constexpr Duration kInterval = 50ms;

enum class Outcome : uint8_t { kWaiting, kStarted, kRefused };
using enum Outcome;

// One node that finishes 1,000 counter requests a second, in order.
class AdmissionTest : public testing::TestWithParam<AdmissionLaw> {
 protected:
  static constexpr size_t kCapacity = 50;

  // Offers `request_count` counter requests per interval, and returns how many were refused.
  size_t run_counters(Duration duration, size_t request_count, Duration delay, size_t capacity = kCapacity) {
    size_t refused_count = 0;
    runtime.load.queueing_delay = delay;
    for (const Time end = runtime.now() + duration; runtime.now() < end;) {
      for (size_t index = 0; index < capacity && !tickets.empty(); ++index) tickets.pop_front();
      for (size_t index = 0; index < request_count; ++index) {
        if (auto ticket = admission.admit({.office = "large"})) {
          tickets.push_back(*ticket);
        } else {
          EXPECT_GT(ticket.error().retry_after_ms, 0);
          ++refused_count;
        }
      }
      runtime.run_for(kInterval);
      load.sample(disks);
      admission.adjust();
    }
    return refused_count;
  }

  // Returns the index of the request's outcome. A request that starts keeps its ticket in `started_tickets`.
  size_t offer_request(const AdmissionRequest& request, size_t operation_count = 1000) {
    const size_t index = outcomes.size();
    const auto ticket = admission.admit(request);
    outcomes.push_back(ticket ? Outcome::kWaiting : Outcome::kRefused);
    if (!ticket) return index;
    (*ticket)->wait_for_start([this, index, operation_count, ticket = *ticket](const Result<>& started) {
      outcomes[index] = started ? Outcome::kStarted : Outcome::kRefused;
      if (!started) return;
      ticket->charge(operation_count, 0);
      started_tickets.push_back(ticket);
    });
    return index;
  }

  // Offers a request of 1,000 operations per interval beside light counter load. Returns how many ran.
  size_t run_deferrable(WorkClass priority, Duration duration, Duration delay) {
    size_t started_count = 0;
    for (const Time end = runtime.now() + duration; runtime.now() < end; run_counters(kInterval, 1, delay)) {
      offer_request({.priority = priority});
      started_count += std::exchange(started_tickets, {}).size();
    }
    return started_count;
  }

  // Volume 1 has an in-sync member on the map's last disk, and a member on disk 1, which is in the other
  // site.
  void set_volume(bool is_disk_in_sync) {
    wire::MapUpdate update = map.get_revision() == 0 ? make_test_map({}) : map.make_complete_update();
    update.mutable_disks(0)->set_state(wire::DISK_STATE_UP);
    update.clear_volumes();
    wire::VolumeInfo& volume = *update.add_volumes();
    volume.set_id(1);
    volume.set_degraded_since_seconds(is_disk_in_sync ? 0 : 1);
    for (const DiskId disk : {DiskId{1}, update.disks().rbegin()->id()}) {
      wire::Member& member = *volume.mutable_config()->add_members();
      member.set_disk(disk);
      member.set_is_in_sync(disk != 1 || is_disk_in_sync);
    }
    update.set_is_complete(map.get_revision() == 0);
    map.stamp_update(update);
    ASSERT_TRUE(map.apply(update));
  }

  LoadedRuntime runtime;
  CallbackTransport transport;
  ClusterMap map;
  std::map<DiskId, DiskHealth> disks;
  LeaseTable leases{1, {}, runtime, transport, map};
  LoadMonitor load{1, runtime, map, leases};
  AdmissionController admission{GetParam(), runtime, load};
  std::deque<std::shared_ptr<AdmissionController::Ticket>> tickets;
  std::vector<std::shared_ptr<AdmissionController::Ticket>> started_tickets;
  std::vector<Outcome> outcomes;
};

TEST_P(AdmissionTest, AdmitsCountersThroughLongDelayBelowCapacity) {
  EXPECT_EQ(run_counters(30s, kCapacity - 5, 200ms), 0);
}

TEST_P(AdmissionTest, AdmitsCountersThatWaitForFailover) {
  EXPECT_EQ(run_counters(2s, 30, 0ms, 0), 0);
  EXPECT_EQ(run_counters(500ms, 30, 100ms), 0);
  EXPECT_EQ(run_counters(5s, 30, 0ms), 0);
}

TEST_P(AdmissionTest, StopsBacklogFromGrowingSoonAfterSurgeBegins) {
  run_counters(5s, 25, 0ms);
  EXPECT_FALSE(admission.is_congested());
  EXPECT_GT(run_counters(700ms, 3 * kCapacity, 100ms), 0);
  EXPECT_TRUE(admission.is_congested());
  EXPECT_LE(tickets.size(), 10 * kCapacity);
}

TEST_P(AdmissionTest, StartsOneLargeRequestAtATimeBesideCountersAndCommitsFirst) {
  run_counters(kInterval, 1, 0ms);
  for (const bool is_commit : {false, false, true})
    offer_request({.priority = WorkClass::kBatch, .is_commit = is_commit});
  run_counters(200ms, 1, 0ms);
  EXPECT_THAT(outcomes, ElementsAre(kStarted, kWaiting, kWaiting));
  started_tickets.clear();
  runtime.run_for(1ms);
  EXPECT_THAT(outcomes, ElementsAre(kStarted, kWaiting, kStarted));
  run_counters(DeferrableQueue::kMaxWait, 1, 0ms);
  EXPECT_THAT(outcomes, ElementsAre(kStarted, kRefused, kStarted));
}

TEST_P(AdmissionTest, ServesConsecutivePagesBesideLightLoadWithoutRefusal) {
  run_counters(kInterval, 1, 0ms);
  for (int page = 0; page < 4; ++page) {
    const size_t index = offer_request({.priority = WorkClass::kReport});
    while (outcomes[index] == kWaiting) run_counters(kInterval, 1, 0ms);
    started_tickets.clear();
  }
  EXPECT_THAT(outcomes, testing::Each(kStarted));
}

TEST_P(AdmissionTest, RefusesWaitingRequestWellBeforeItsDeadline) {
  run_counters(kInterval, 1, 0ms);
  offer_request({.priority = WorkClass::kBatch});
  offer_request({.priority = WorkClass::kBatch, .deadline = runtime.now() + 600ms});
  run_counters(400ms, 1, 0ms);
  EXPECT_THAT(outcomes, ElementsAre(kStarted, kRefused));
}

TEST_P(AdmissionTest, StartsNoDeferrableWorkWhileCountersQueue) {
  run_counters(200ms, 30, 1200us, 0);
  offer_request({.priority = WorkClass::kBatch});
  EXPECT_THAT(outcomes, ElementsAre(kWaiting));
  run_counters(300ms, 1, 1200us);
  EXPECT_THAT(outcomes, ElementsAre(kStarted));
}

TEST_P(AdmissionTest, DefersBatchWorkBesideCountersWhileCompactionsAreBehindOnAnyNode) {
  wire::MapUpdate update = make_test_map({});
  update.mutable_disks(0)->set_state(wire::DISK_STATE_UP);
  ClusterMap().stamp_update(update);
  ASSERT_TRUE(map.apply(update));
  disks[1] = {.sync_latency = 1ms, .compaction_debt = 0.5};
  run_counters(kInterval, 1, 0ms);
  offer_request({.priority = WorkClass::kBatch});
  wire::Heartbeat heartbeat;
  load.fill_heartbeat(heartbeat);
  load.handle_heartbeat(2, heartbeat);
  EXPECT_THAT(outcomes, ElementsAre(kWaiting));
  disks.clear();
  run_counters(200ms, 1, 0ms);
  EXPECT_THAT(outcomes, ElementsAre(kWaiting));
  run_counters(400ms, 1, 0ms);
  EXPECT_THAT(outcomes, ElementsAre(kStarted));
}

TEST_P(AdmissionTest, StartsBatchWorkDespiteCompactionDebtOfResyncTarget) {
  set_volume(false);
  disks[1] = {.sync_latency = 1ms, .compaction_debt = 1};
  EXPECT_GT(run_deferrable(WorkClass::kBatch, 1s, 0ms), 0);
  set_volume(true);
  run_counters(50s, 1, 0ms);
  EXPECT_GT(run_deferrable(WorkClass::kBatch, 1s, 0ms), 0);
  run_counters(20s, 1, 0ms);
  started_tickets.clear();
  EXPECT_EQ(run_deferrable(WorkClass::kBatch, 1s, 0ms), 0);
}

TEST_P(AdmissionTest, DefersBatchWorkAtShorterCpuDelayWhileBusyWithoutOtherSite) {
  set_volume(false);
  EXPECT_GE(run_deferrable(WorkClass::kBatch, 20s, 1ms), 280);
  runtime.load.busy_fraction = 0.6;
  EXPECT_LE(run_deferrable(WorkClass::kBatch, 20s, 1ms), 40);
  set_volume(true);
  EXPECT_GE(run_deferrable(WorkClass::kBatch, 20s, 1ms), 280);
}

TEST_P(AdmissionTest, WeighsCpuDelayOfPeerAboveItsDiskDelay) {
  ASSERT_TRUE(map.apply(make_test_map({})));
  wire::Heartbeat heartbeat;
  heartbeat.set_queueing_delay_us(3000);
  for (const auto& [cpu_delay_us, expected] : {std::pair(0, 3ms), {3000, 6ms}}) {
    heartbeat.set_cpu_delay_us(cpu_delay_us);
    load.handle_heartbeat(2, heartbeat);
    run_counters(200ms, 1, 0ms);
    EXPECT_EQ(load.get_weighted_delay(), expected);
  }
  run_counters(1s, 1, 0ms);
  EXPECT_EQ(load.get_weighted_delay(), 0ms);
}

TEST_P(AdmissionTest, BoundsQueueAndKeepsGoodputAtThreeTimesCapacity) {
  run_counters(5s, 3 * kCapacity, 100ms);
  EXPECT_NEAR(run_counters(5s, 3 * kCapacity, 100ms), 100 * 2 * kCapacity, 200);
  EXPECT_LE(tickets.size(), 6 * kCapacity);
  run_counters(1s, 20, 0ms);
  EXPECT_EQ(run_counters(5s, 20, 0ms), 0);
}

TEST_P(AdmissionTest, PrefersSmallOfficesAndCommitsAndShedsLowerClassesUnderOverload) {
  run_counters(5s, 3 * kCapacity, 100ms);
  while (auto ticket = admission.admit({.office = "large"})) tickets.push_back(*ticket);
  EXPECT_TRUE(admission.admit({.office = "small"}));
  EXPECT_TRUE(admission.admit({.office = "large", .is_commit = true}));
  EXPECT_FALSE(admission.admit({.priority = WorkClass::kBatch, .is_commit = true}));
  EXPECT_FALSE(admission.admit({.priority = WorkClass::kReport}));
  wire::Heartbeat heartbeat;
  load.fill_heartbeat(heartbeat);
  EXPECT_TRUE(heartbeat.is_refusing_counters());
}

TEST_P(AdmissionTest, DefersBatchWorkUnderDelayAndResumesIt) {
  run_deferrable(WorkClass::kBatch, 2s, 15ms);
  EXPECT_LE(run_deferrable(WorkClass::kBatch, 10s, 15ms), 3);
  run_deferrable(WorkClass::kBatch, 10s, 0ms);
  EXPECT_GE(run_deferrable(WorkClass::kBatch, 10s, 0ms), 180);
}

TEST_P(AdmissionTest, RestoresBudgetSoonAfterStall) {
  run_deferrable(WorkClass::kReport, 500ms, 100ms);
  run_deferrable(WorkClass::kReport, 2s, 200us);
  EXPECT_GE(run_deferrable(WorkClass::kReport, 1s, 200us), 10);
}

TEST_P(AdmissionTest, RaisesWorkInProgressGraduallyAfterCountersStop) {
  run_counters(kInterval, 1, 0ms);
  run_counters(3s, 0, 0ms);
  for (int index = 0; index < 30; ++index) offer_request({.priority = WorkClass::kBatch});
  for (const size_t expected_count : {1, 2, 4, 8}) {
    EXPECT_EQ(std::exchange(started_tickets, {}).size(), expected_count);
    runtime.run_for(1ms);
  }
}

TEST_P(AdmissionTest, DoesNotGrowBudgetBetweenRareRequests) {
  run_deferrable(WorkClass::kBatch, kInterval, 0ms);
  run_counters(10s, 1, 0ms);
  offer_request({.priority = WorkClass::kBatch}, 20'000);
  started_tickets.clear();
  // The threshold law has no budget.
  EXPECT_EQ(admission.admit({.priority = WorkClass::kBatch}).has_value(),
            GetParam() == AdmissionLaw::kThreshold);
}

TEST_P(AdmissionTest, ShedsReportsBeforeBatchWork) {
  EXPECT_LE(run_deferrable(WorkClass::kReport, 20s, 1750us), 40);
  EXPECT_GE(run_deferrable(WorkClass::kBatch, 20s, 1750us), 360);
}

TEST_P(AdmissionTest, StartsDeferrableWorkOfAnySizeAtOnceWithoutCounters) {
  run_counters(1s, 0, 50ms);
  for (int index = 0; index < 100; ++index) {
    offer_request({.priority = WorkClass::kReport}, 100'000);
    started_tickets.clear();
  }
  EXPECT_THAT(outcomes, testing::Each(kStarted));
}

TEST_P(AdmissionTest, RefusesDeferrableWorkThatWouldMissItsDeadline) {
  offer_request({.priority = WorkClass::kBatch});
  runtime.run_for(200ms);
  started_tickets.clear();
  for (const Duration timeout : {100ms, 1000ms})
    offer_request({.priority = WorkClass::kBatch, .deadline = runtime.now() + timeout});
  EXPECT_THAT(outcomes, ElementsAre(kStarted, kRefused, kStarted));
}

INSTANTIATE_TEST_SUITE_P(Laws, AdmissionTest, testing::Values(AdmissionLaw::kRate, AdmissionLaw::kThreshold));

}  // namespace
}  // namespace twinstore
