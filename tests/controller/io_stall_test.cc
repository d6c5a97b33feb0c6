// Disks whose reads or flushes stall while their log writes complete.
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

class IoStallTest : public ControllerTest {
 protected:
  // From now on, disks 1 to `last_disk` run consecutive reads that each take `latency`.
  void set_read_latency(Duration latency, DiskId last_disk = 1) {
    cluster->edit_report = [=, this, start_time = cluster->runtime.now()](wire::NodeReport& report) {
      for (wire::DiskReport& disk : *report.mutable_disks()) {
        if (disk.id() <= last_disk)
          disk.set_io_stall_us((cluster->runtime.now() - start_time) % latency / 1us);
      }
    };
  }

  void set_probe_latencies(DiskId disk, Duration min_latency, Duration max_latency) {
    cluster->disks[disk].set_min_read_latency_us(min_latency / 1us);
    cluster->disks[disk].set_max_read_latency_us(max_latency / 1us);
  }

  Duration wait_for_disk_state(wire::DiskState state) {
    return cluster->wait_until([&] { return get_map().get_disk(1).state() == state; });
  }
};

TEST_F(IoStallTest, DiskWithHungReadIsEvictedUntilItRecovers) {
  start_cluster();
  set_read_latency(1h);
  ASSERT_LT(cluster->wait_until([&] { return count_disk_members(1) == 0; }), 3s);
  EXPECT_EQ(get_map().get_disk(1).state_reason(), "hung");
  EXPECT_EQ(wait_for_disk_state(wire::DISK_STATE_UP), Duration::max());
  set_read_latency(1ms);
  const Duration retry_delay = wait_for_disk_state(wire::DISK_STATE_UP);
  EXPECT_GT(retry_delay, 14s);
  EXPECT_LT(retry_delay, 20s);
}

TEST_F(IoStallTest, DiskWithConsecutiveSlowReadsIsEvicted) {
  start_cluster();
  set_read_latency(1500ms);
  EXPECT_LT(cluster->wait_until([&] { return count_disk_members(1) == 0; }), 8s);
}

TEST_F(IoStallTest, OccasionalSlowReadIsNoHang) {
  start_cluster();
  for (int count = 0; count < 5; ++count) {
    set_read_latency(2s);
    expect_no_eviction_for(2s);
    set_read_latency(400ms);
    expect_no_eviction_for(2s);
  }
}

TEST_F(IoStallTest, SyncLatencyOfSaturatedDisksRaisesTheLimit) {
  start_cluster();
  for (auto& [id, disk] : cluster->disks) disk.set_sync_latency_us(100'000);
  set_read_latency(1500ms);
  expect_no_eviction_for(15s);
}

TEST_F(IoStallTest, StallOfAllDisksEvictsNoneButLowersHealth) {
  start_cluster();
  set_read_latency(1h, cluster->disks.rbegin()->first);
  expect_no_eviction_for(10s);
  EXPECT_NE(cluster->get_status().health(), v1::HEALTH_OK);
}

TEST_F(IoStallTest, DiskIsSlowFromWhenAllReadProbesAreSlowUntilNoneIs) {
  start_cluster();
  for (const auto& [id, disk] : cluster->disks) set_probe_latencies(id, 100us, 300us);
  set_probe_latencies(1, 100us, 300ms);
  expect_no_eviction_for(5s);
  set_probe_latencies(1, 50ms, 300ms);
  ASSERT_LT(cluster->wait_until([&] { return count_disk_members(1) == 0; }), 1s);
  EXPECT_EQ(get_map().get_disk(1).state_reason(), kSlowDiskReason);
  set_probe_latencies(1, 100us, 300ms);
  EXPECT_EQ(wait_for_disk_state(wire::DISK_STATE_UP), Duration::max());
  set_probe_latencies(1, 100us, 300us);
  EXPECT_LT(wait_for_disk_state(wire::DISK_STATE_UP), 1s);
}

TEST_F(IoStallTest, FirstDiskToMeasureASharedReadSlowdownIsNotSlow) {
  start_cluster();
  set_probe_latencies(1, 300ms, 300ms);
  expect_no_eviction_for(5s);
  for (const auto& [id, disk] : cluster->disks) set_probe_latencies(id, id == 1 ? 300ms : 100us, 300ms);
  expect_no_eviction_for(5s);
}

TEST(DiskMonitorTest, ReadThatSpansProcessPauseIsNoHang) {
  const Timing timing;
  DiskMonitor monitor{timing};
  wire::DiskReport paused_disk;
  wire::DiskReport other_disk;
  paused_disk.set_id(1);
  other_disk.set_id(2);
  for (const Time time : {1s, 61s}) {
    paused_disk.set_io_stall_us((time - 1s) / 1us);
    monitor.add_samples({{&paused_disk, 0, time, 1}, {&other_disk, 0, time, 2}}, 0ns);
  }
  EXPECT_FALSE(monitor.is_hung(1));
  EXPECT_FALSE(monitor.is_slow(1));
}

TEST(DiskMonitorTest, DisksOfOneMachineThatSlowDownTogetherAreRetriedSooner) {
  const Timing timing;
  DiskMonitor monitor{timing};
  // Three machines have three disks each. Disk 0 is slow alone, and disks 3 to 5 together.
  std::array<wire::DiskReport, 9> disks;
  const auto is_stalled = [](DiskId id) { return id == 0 || id / 3 == 1; };
  for (Time now = 1s; now < 8s; now += 50ms) {
    std::vector<DiskSample> samples;
    for (DiskId id = 0; wire::DiskReport& disk : disks) {
      disk.set_id(id);
      disk.set_sync_latency_us(is_stalled(id) ? 50'000 : 500);
      // An evicted disk gets no writes, so its mean stays high.
      if (now < 2500ms || !is_stalled(id)) disk.set_write_counter(disk.write_counter() + 1);
      samples.push_back({&disk, 0, now, id++ / 3});
    }
    monitor.add_samples(samples, 0ns);
    if (now == 3s) EXPECT_TRUE(monitor.is_slow(0) && monitor.is_slow(3));
  }
  EXPECT_TRUE(monitor.is_slow(0));
  EXPECT_FALSE(monitor.is_slow(3));
}

}  // namespace
}  // namespace twinstore
