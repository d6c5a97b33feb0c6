#include "admission/delay_pacer.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// One disk that fetches from another in its site. A fetch takes 5 ms, so one unpaced stream has 52 MB/s.
class DelayPacerTest : public testing::Test {
 protected:
  DelayPacerTest() { EXPECT_TRUE(map.apply(make_test_map({}))); }

  void fetch_forever() {
    pacer.request_permit({.volume = 1, .source = 3, .target = 1, .full_copy_count = 3},
                         [this](std::shared_ptr<ResyncPermit> permit) {
                           active_permit = std::move(permit);
                           runtime.schedule(5ms, [this] {
                             active_permit->record_reply(active_permit->get_max_bytes());
                             active_permit.reset();
                             fetch_forever();
                           });
                         });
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
      load.sample({});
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
  std::shared_ptr<ResyncPermit> active_permit;
  bool is_batch_work_refused = false;
};

TEST_F(DelayPacerTest, YieldsToDelayButKeepsMinimumShareAndRecovers) {
  fetch_forever();
  EXPECT_GT(measure_rate(0ms), 50);
  EXPECT_NEAR(measure_rate(3ms), 22, 5);
  EXPECT_NEAR(measure_rate(100ms), 10.5, 1.5);
  EXPECT_GT(measure_rate(0ms), 50);
}

TEST_F(DelayPacerTest, YieldsFurtherWhileBatchWorkIsRefused) {
  fetch_forever();
  is_batch_work_refused = true;
  EXPECT_NEAR(measure_rate(3ms), 3.2, 0.5);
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
           {.volume = 6, .full_copy_count = 2, .full_site_count = 1, .awaits_failback = true},
           {.volume = 5, .full_copy_count = 1, .full_site_count = 1}}) {
    demand.target = 1;
    pacer.request_permit(demand, [&volumes, demand](auto) { volumes.push_back(demand.volume); });
  }
  runtime.run_for(1s);
  EXPECT_EQ(volumes, (std::vector<VolumeId>{5, 4, 3, 6, 2, 1}));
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
