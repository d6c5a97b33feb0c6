#include "admission/delay_pacer.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// Disks that fetch from another in their site. A fetch takes 5 ms, so one unpaced stream has 52 MB/s.
class DelayPacerTest : public testing::Test {
 protected:
  DelayPacerTest() {
    wire::MapUpdate update = make_test_map({});
    update.mutable_disks(0)->set_state(wire::DISK_STATE_UP);
    map.stamp_update(update);
    EXPECT_TRUE(map.apply(update));
  }

  void fetch_forever(DiskId target = 1) {
    pacer.request_permit(
        {.volume = 1, .source = source, .target = target, .crosses_link = crosses_link, .full_copy_count = 3},
        [this, target](std::shared_ptr<ResyncPermit> permit) {
          active_permits[target] = std::move(permit);
          runtime.schedule(fetch_duration, [this, target] { finish_fetch(target); });
        });
  }

  void finish_fetch(DiskId target) {
    active_permits[target]->record_reply(active_permits[target]->get_max_bytes(), source_cpu_delay);
    active_permits.erase(target);
    ++finished_count;
    fetch_forever(target);
  }

  // Returns the MB/s fetched in the last 5 of 10 seconds.
  double measure_rate(Duration queueing_delay) {
    runtime.load.queueing_delay = queueing_delay;
    uint64_t start_bytes = 0;
    for (int index = 0; index < 200; ++index) {
      if (index == 100) start_bytes = pacer.get_fetched_bytes();
      runtime.run_for(50ms);
      load.record_counter_request();
      if (is_batch_work_refused) load.record_batch_refusal();
      load.sample(
          {{1, {.sync_latency = 1ms, .queue_delay = disk_delay + 1ms, .compaction_debt = compaction_debt}}});
      pacer.adjust();
    }
    return static_cast<double>(pacer.get_fetched_bytes() - start_bytes) / 5e6;
  }

  LoadedRuntime runtime;
  CallbackTransport transport;
  ClusterMap map;
  LeaseTable leases{1, {}, runtime, transport, map};
  LoadMonitor load{1, runtime, map, leases};
  DelayPacer pacer{1, {}, runtime, transport, map, load};
  std::map<DiskId, std::shared_ptr<ResyncPermit>> active_permits;
  Duration fetch_duration = 5ms;
  Duration source_cpu_delay{};
  Duration disk_delay{};
  double compaction_debt = 0;
  bool crosses_link = false;
  DiskId source = 3;
  int finished_count = 0;
  bool is_batch_work_refused = false;
};

TEST_F(DelayPacerTest, YieldsToDiskDelayButKeepsMinimumShareAndRecovers) {
  fetch_forever();
  EXPECT_GT(measure_rate(0ms), 50);
  disk_delay = 3ms;
  EXPECT_NEAR(measure_rate(0ms), 22, 5);
  disk_delay = 100ms;
  EXPECT_NEAR(measure_rate(0ms), 10.5, 1.5);
  fetch_forever(2);
  EXPECT_NEAR(measure_rate(0ms), 21, 3) << "each disk has a minimum share";
  disk_delay = 0ms;
  EXPECT_GT(measure_rate(0ms), 100);
}

TEST_F(DelayPacerTest, DisksShareOneMinimumUnderCpuDelayAtTargetOrSource) {
  fetch_forever(1);
  fetch_forever(2);
  EXPECT_NEAR(measure_rate(2ms), 10.5, 1.5);
  EXPECT_GT(measure_rate(0ms), 100);
  source_cpu_delay = 2ms;
  EXPECT_NEAR(measure_rate(0ms), 10.5, 1.5);
  crosses_link = true;
  is_batch_work_refused = true;
  EXPECT_NEAR(measure_rate(0ms), 3.2, 0.5) << "most intervals have no reply from the source";
}

TEST_F(DelayPacerTest, QueueingDoesNotLengthenPauseWithinSite) {
  is_batch_work_refused = true;
  fetch_forever();
  measure_rate(10ms);
  fetch_duration = 50ms;
  // 256 KiB in each 50 ms plus 4 times 5 ms.
  EXPECT_NEAR(measure_rate(10ms), 3.7, 0.4);
}

TEST_F(DelayPacerTest, OneFetchKeepsCrossingLinkUnderCpuDelay) {
  crosses_link = true;
  source_cpu_delay = 2ms;
  fetch_forever(1);
  fetch_forever(2);
  EXPECT_NEAR(measure_rate(0ms), 52, 2);
  is_batch_work_refused = true;
  EXPECT_NEAR(measure_rate(0ms), 3.2, 0.5);
}

TEST_F(DelayPacerTest, OneReplayKeepsRunningUnderCpuDelay) {
  source = 1;
  fetch_forever(1);
  measure_rate(2ms);
  const int start_count = finished_count;
  measure_rate(2ms);
  EXPECT_NEAR(finished_count - start_count, 2000, 100);
  EXPECT_EQ(pacer.get_fetched_bytes(), 0);
}

TEST_F(DelayPacerTest, WaitingFetchesDoNotBlockRiskierVolume) {
  std::vector<std::unique_ptr<ResyncPermit>> permits;
  for (const auto& [copy_count, permit_count] : {std::pair(2, 3U), {1, 6}}) {
    for (int index = 0; index < 5; ++index) {
      pacer.request_permit(
          {.source = 9, .target = 1, .crosses_link = true, .full_copy_count = copy_count},
          [&](std::unique_ptr<ResyncPermit> permit) { permits.push_back(std::move(permit)); });
    }
    runtime.run_for(1s);
    EXPECT_EQ(permits.size(), permit_count);
  }
}

TEST_F(DelayPacerTest, YieldsFurtherAcrossLinkWhileBatchWorkIsRefused) {
  crosses_link = true;
  fetch_forever();
  is_batch_work_refused = true;
  EXPECT_NEAR(measure_rate(3ms), 3.2, 0.5);
  EXPECT_GT(measure_rate(0ms), 50);
}

TEST_F(DelayPacerTest, YieldsToCompactionDebtOfTarget) {
  fetch_forever();
  compaction_debt = 0.5;
  EXPECT_NEAR(measure_rate(0ms), 0.26, 0.06);
  compaction_debt = 0.2;
  EXPECT_GT(measure_rate(0ms), 50);
}

TEST_F(DelayPacerTest, YieldsToLastCopyRepairOnOtherDisks) {
  const auto set_volume = [this](wire::DiskState source_state, bool is_repaired) {
    wire::MapUpdate update;
    (*update.add_disks() = map.get_disk(5)).set_state(source_state);
    (*update.add_disks() = map.get_disk(7)).set_state(wire::DISK_STATE_UP);
    wire::VolumeInfo& volume = *update.add_volumes();
    volume.set_id(2);
    for (const DiskId disk : {5, 7}) {
      wire::Member& member = *volume.mutable_config()->add_members();
      member.set_disk(disk);
      member.set_is_in_sync(disk == 5 || is_repaired);
    }
    map.stamp_update(update);
    ASSERT_TRUE(map.apply(update));
  };
  fetch_forever();
  set_volume(wire::DISK_STATE_UP, false);
  EXPECT_NEAR(measure_rate(0ms), 0.26, 0.06);
  set_volume(wire::DISK_STATE_DOWN, false);
  EXPECT_GT(measure_rate(0ms), 50) << "a repair without a source delays no other";
  set_volume(wire::DISK_STATE_UP, true);
  EXPECT_GT(measure_rate(0ms), 50);
}

TEST_F(DelayPacerTest, GrantsByRiskAndThenByGapLength) {
  std::vector<VolumeId> volumes;
  for (ResyncDemand demand : std::initializer_list<ResyncDemand>{
           {.volume = 1, .full_copy_count = 2, .full_site_count = 2, .missing_entry_count = 1},
           {.volume = 2, .full_copy_count = 2, .full_site_count = 1},
           {.volume = 3, .full_copy_count = 2, .full_site_count = 1, .missing_entry_count = 900},
           {.volume = 4, .full_copy_count = 2, .full_site_count = 1, .missing_entry_count = 5},
           {.volume = 6, .full_copy_count = 2, .full_site_count = 1, .is_home_copy = true},
           {.volume = 7, .full_copy_count = 3, .full_site_count = 2, .missing_entry_count = 0},
           {.volume = 5, .full_copy_count = 1, .full_site_count = 1}}) {
    demand.target = 1;
    pacer.request_permit(demand, [&volumes, demand](auto) { volumes.push_back(demand.volume); });
  }
  runtime.run_for(1s);
  EXPECT_EQ(volumes, (std::vector<VolumeId>{7, 5, 4, 3, 6, 2, 1}));
}

TEST_F(DelayPacerTest, EstimateIncludesVolumesAheadOnSameDisk) {
  fetch_forever();
  const double rate = measure_rate(0ms) * 1e6;
  for (const auto& [volume, target] : {std::pair(2U, 1U), {3, 1}, {4, 2}}) {
    pacer.request_permit({.volume = volume,
                          .target = target,
                          .full_copy_count = 3,
                          .remaining_bytes = static_cast<uint64_t>(100 * rate)},
                         [](auto) {});
  }
  const wire::RepairReport report = pacer.make_report();
  ASSERT_EQ(report.copies_size(), 4);
  EXPECT_NEAR(report.copies(1).remaining_seconds(), 100, 10);
  EXPECT_NEAR(report.copies(2).remaining_seconds(), 200, 20);
  // Disk 2 has fetched nothing yet.
  EXPECT_EQ(report.copies(3).remaining_seconds(), 0);
}

}  // namespace
}  // namespace twinstore
