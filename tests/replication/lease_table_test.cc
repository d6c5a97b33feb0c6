#include "replication/lease_table.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// Node 1 has granted a lease to process 7 of node 2, which owned the volume before revision 2.
class LeaseTableTest : public testing::Test {
 protected:
  LeaseTableTest() {
    EXPECT_TRUE(map_.apply(make_test_map({.disks_per_node = 1})));
    volume.mutable_config()->set_revision(2);
    volume.add_history()->set_owner(2);
    leases.enable_grants();
    runtime.run_for(Timing().lease_duration);
    leases.send_heartbeats({});
    receive_heartbeat(7, 1);
    leases.send_heartbeats({});
  }

  void receive_heartbeat(uint64_t process_id, Revision revision) {
    wire::Heartbeat heartbeat;
    heartbeat.set_process_id(process_id);
    heartbeat.set_map_revision(revision);
    leases.handle_heartbeat(2, heartbeat);
  }

 private:
  CallbackTransport transport_;
  ClusterMap map_;

 protected:
  ManualRuntime runtime;
  LeaseTable leases{1, {}, runtime, transport_, map_};
  wire::VolumeInfo volume;
};

TEST_F(LeaseTableTest, HolderReleasesItsLeaseByApplyingTheRevision) {
  EXPECT_FALSE(leases.are_former_leases_released(volume));
  receive_heartbeat(7, 2);
  EXPECT_TRUE(leases.are_former_leases_released(volume));
}

TEST_F(LeaseTableTest, AnotherProcessOfTheNodeDoesNotReleaseIt) {
  receive_heartbeat(8, 2);
  EXPECT_FALSE(leases.are_former_leases_released(volume));
  runtime.run_for(Timing().lease_duration);
  EXPECT_TRUE(leases.are_former_leases_released(volume));
}

}  // namespace
}  // namespace twinstore
