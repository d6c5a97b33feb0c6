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

  // Exchanges heartbeats for `duration`, while node 2's echoes take `round_trip`.
  void exchange_heartbeats(LeaseTable& table, Duration round_trip, Duration duration) {
    for (const Time end_time = runtime.now() + duration; runtime.now() < end_time;) {
      runtime.run_for(Timing().heartbeat_interval);
      wire::Heartbeat echo;
      echo.set_echoed_process_id(table.get_process_id());
      echo.set_echoed_send_time((runtime.now() - round_trip).count());
      echo.set_lease_duration_ms(timing.lease_duration / 1ms);
      table.handle_heartbeat(2, echo);
      table.send_heartbeats({});
    }
  }

  void set_stalled_peers(std::set<PeerId> peers) { transport_.stalled_peers = std::move(peers); }

 private:
  CallbackTransport transport_;
  ClusterMap map_;

 protected:
  ManualRuntime runtime;
  Timing timing;
  LeaseTable leases{1, timing, runtime, transport_, map_};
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

TEST_F(LeaseTableTest, RoundTripOmitsTheCoalescingDelay) {
  wire::Heartbeat echo;
  echo.set_echoed_process_id(leases.get_process_id());
  echo.set_echoed_send_time((runtime.now() - 30ms).count());
  echo.set_echo_delay_us(20'000);
  echo.set_coalescing_delay_us(7000);
  leases.handle_heartbeat(2, echo);
  EXPECT_EQ(leases.get_round_trip_time(2), 3ms);
}

TEST_F(LeaseTableTest, PeerWhoseLeasesKeepArrivingExpiredIsUnreachable) {
  timing.suspicion_timeout = 1s;
  LeaseTable& table = leases;
  exchange_heartbeats(table, 300ms, 10s);
  exchange_heartbeats(table, 450ms, 2s);
  EXPECT_EQ(table.get_unreachable_duration(2), 0ns);
  exchange_heartbeats(table, 450ms, 3s);
  EXPECT_GT(table.get_unreachable_duration(2), 0ns);
  exchange_heartbeats(table, 10ms, 50ms);
  EXPECT_EQ(table.get_unreachable_duration(2), 0ns);
}

TEST_F(LeaseTableTest, PeerIsUnreachableWhileItsDataLaneIsStalled) {
  set_stalled_peers({2});
  exchange_heartbeats(leases, 10ms, 2s);
  EXPECT_GT(leases.get_unreachable_duration(2), 0ns);
  set_stalled_peers({});
  exchange_heartbeats(leases, 10ms, 100ms);
  EXPECT_EQ(leases.get_unreachable_duration(2), 0ns);
}

}  // namespace
}  // namespace twinstore
