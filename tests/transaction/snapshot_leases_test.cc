#include "transaction/snapshot/snapshot_leases.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

TEST(SnapshotLeasesTest, RevisionChangesOnlyWithAUse) {
  ManualRuntime runtime;
  SnapshotLeases leases(runtime);
  const auto advance_time = [&](Duration duration) {
    runtime.run_for(duration);
    leases.remove_expired();
  };
  wire::SnapshotLease lease;
  lease.set_snapshot_id(7);
  lease.set_duration_ms(kSnapshotLease / 1ms);
  for (uint64_t scan = 1; scan <= 256; ++scan) {
    lease.set_scan_id(scan);
    leases.set_lease(lease);
    advance_time(100ms);
  }
  const uint64_t revision = leases.get_revision();
  advance_time(kSnapshotLease - 200ms);
  EXPECT_EQ(leases.get_use(7), SnapshotUse::kActive);
  EXPECT_EQ(leases.get_revision(), revision);
  advance_time(100ms);
  EXPECT_EQ(leases.get_use(7), SnapshotUse::kNone);
  EXPECT_GT(leases.get_revision(), revision);
  EXPECT_FALSE(leases.is_empty());
  advance_time(kInitialSnapshotLease);
  EXPECT_TRUE(leases.is_empty());
}

}  // namespace
}  // namespace twinstore
