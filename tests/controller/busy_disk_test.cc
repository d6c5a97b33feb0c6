// Disks that take longer than their peers only because they have more work.
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

class BusyDiskTest : public ControllerTest {
 protected:
  // Every disk's log writes have 8 KiB, and take `latency`.
  void start_equal_disks(Duration latency) {
    start_cluster();
    for (auto& [id, disk] : cluster->disks) {
      disk.set_sync_latency_us(latency / 1us);
      disk.set_sync_bytes(8 << 10);
    }
  }

  Duration wait_for_eviction() {
    return cluster->wait_until([&] { return count_disk_members(1) == 0; });
  }
};

TEST_F(BusyDiskTest, LargeWriteIsNoHangAtTheThroughputOfSmallOnes) {
  // 12 MB/s.
  start_equal_disks(900us);
  cluster->disks[1].set_stalled_bytes(8 << 20);
  cluster->hung_disks = {1};
  expect_no_eviction_for(1400ms);
  EXPECT_LT(wait_for_eviction(), 3s);
}

TEST_F(BusyDiskTest, LargeWriteIsNoHangAmongIdleDisks) {
  // 3 MB/s.
  start_equal_disks(2900us);
  for (const auto& [id, disk] : cluster->disks) cluster->idle_disks.insert(id);
  cluster->runtime.run_for(2s);
  cluster->disks[1].set_stalled_bytes(8 << 20);
  cluster->hung_disks = {1};
  expect_no_eviction_for(5500ms);
  EXPECT_LT(wait_for_eviction(), 4s);
}

TEST_F(BusyDiskTest, HungSmallWriteIsEvictedAsSoonAsEver) {
  start_equal_disks(900us);
  cluster->disks[1].set_stalled_bytes(16 << 10);
  cluster->hung_disks = {1};
  EXPECT_LT(wait_for_eviction(), 250ms);
}

TEST_F(BusyDiskTest, StallsThatSeveralDisksFinishRaiseTheLimitForAWhile) {
  start_equal_disks(900us);
  const auto stall_disk = [&](DiskId disk, Duration duration) {
    cluster->hung_disks = {disk};
    cluster->runtime.run_for(duration);
    cluster->hung_disks.clear();
    cluster->runtime.run_for(200ms);
  };
  for (const Duration duration : {100ms, 250ms, 600ms}) {
    for (const DiskId disk : {3, 5, 1}) stall_disk(disk, duration);
  }
  for (const auto& [id, volume] : get_map().get_volumes()) ASSERT_EQ(volume.config().epoch(), 1);
  cluster->hung_disks = {1};
  EXPECT_LT(wait_for_eviction(), 1200ms);
  heal_and_settle();
  cluster->runtime.run_for(10s);
  cluster->hung_disks = {1};
  EXPECT_LT(wait_for_eviction(), 250ms);
}

TEST_F(BusyDiskTest, LargerWritesAreSlowOnlyAtLowerThroughput) {
  start_equal_disks(2900us);
  cluster->disks[1].set_sync_latency_us(90'000);
  cluster->disks[1].set_sync_bytes(256 << 10);
  expect_no_eviction_for(5s);
  cluster->disks[1].set_sync_latency_us(900'000);
  EXPECT_LT(wait_for_eviction(), 700ms);
}

TEST_F(BusyDiskTest, QueuedReadsExplainOnlyTheirShareOfTheLatency) {
  start_equal_disks(8ms);
  cluster->disks[1].set_sync_latency_us(72'000);
  cluster->disks[1].set_sync_queue_length(8);
  expect_no_eviction_for(5s);
  cluster->disks[1].set_sync_latency_us(720'000);
  EXPECT_LT(wait_for_eviction(), 700ms);
}

TEST_F(BusyDiskTest, BacklogOfHundredTimesSlowerDiskDoesNotExcuseIt) {
  start_equal_disks(200us);
  cluster->disks[1].set_sync_latency_us(30'000);
  cluster->disks[1].set_sync_bytes(64 << 10);
  cluster->disks[1].set_sync_queue_length(11);
  EXPECT_LT(wait_for_eviction(), 700ms);
}

}  // namespace
}  // namespace twinstore
