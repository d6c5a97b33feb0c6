#include "tests/storage/store_fixture.h"
#include "twinstore/wire/disk_load.pb.h"

namespace twinstore {
namespace {

// A modelled disk reports its model's service times, whatever the host's load.
class DiskLoadTest : public StoreFixture {
 protected:
  DiskLoadTest() {
    options_.mode = DiskMode::kModelledHdd;
    restart_process();
  }

  wire::DiskLoad get_load() { return *get_store().get_health().load; }
};

TEST_F(DiskLoadTest, IdleDiskMeasuresItsAccessTimeAndThroughput) {
  wait_until([this] { return get_load().has_speed(); });
  EXPECT_NEAR(get_load().speed().seconds_per_read(), 8e-3, 1e-6);
  EXPECT_NEAR(1 / get_load().speed().seconds_per_byte(), 180e6, 1e6);
  EXPECT_EQ(get_load().volumes_size(), 0);
}

TEST_F(DiskLoadTest, HealthReportsTheLatencyOfReadProbes) {
  wait_until([this] { return get_load().has_speed(); });
  set_faults({.latency_ms = 100});
  wait_until([this] { return get_store().get_health().max_read_latency > 100ms; });
  wait_until([this] { return get_store().get_health().min_read_latency > 30ms; });
}

TEST_F(DiskLoadTest, OnlyCounterReadsAreAttributedToTheirVolume) {
  for (const VolumeId volume : {1, 2}) write_cells(volume, {{"photo", generate_bytes(volume, 200'000)}});
  wait_for_value<CellValue>(
      [this](auto done) { get_store().read({1, 0}, "photo", WorkClass::kReport, done); });
  wait_for_value<CellValue>(
      [this](auto done) { get_store().read({2, 0}, "photo", WorkClass::kCounter, done); });
  wait_until([this] { return get_load().volumes_size() > 0; });
  ASSERT_EQ(get_load().volumes_size(), 1);
  EXPECT_EQ(get_load().volumes(0).volume(), 2);
  EXPECT_GT(get_load().volumes(0).bytes_per_second(), 0);
}

}  // namespace
}  // namespace twinstore
