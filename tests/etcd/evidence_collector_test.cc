#include "controller/etcd/evidence_collector.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

wire::SupervisorStatus make_status(PeerId controller, uint64_t leader_id) {
  wire::SupervisorStatus status;
  status.set_controller(controller);
  status.set_member_id(controller);
  status.set_leader_id(leader_id);
  return status;
}

TEST(EvidenceCollector, LeaderIsSettledOnlyWhileItsControllerConfirmsIt) {
  const Topology topology;
  EvidenceCollector collector(topology);
  EXPECT_FALSE(collector.is_leader_settled(10s, 2, 1));
  EXPECT_TRUE(collector.is_leader_settled(10s, 1, 1));
  collector.record_status(10s, make_status(2, 2));
  EXPECT_TRUE(collector.is_leader_settled(10s + 100ms, 2, 1));
  EXPECT_FALSE(collector.is_leader_settled(10s + 300ms, 2, 1));
  collector.record_status(10s, make_status(3, 1));
  EXPECT_FALSE(collector.is_leader_settled(10s + 100ms, 2, 1));
}

}  // namespace
}  // namespace twinstore
