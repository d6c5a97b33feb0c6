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
  const ControllerRoster roster;
  EvidenceCollector collector(roster, 0);
  EXPECT_FALSE(collector.is_leader_settled(10s, 2, 1));
  EXPECT_TRUE(collector.is_leader_settled(10s, 1, 1));
  collector.record_status(10s, make_status(2, 2));
  EXPECT_TRUE(collector.is_leader_settled(10s + 100ms, 2, 1));
  EXPECT_FALSE(collector.is_leader_settled(10s + 300ms, 2, 1));
  collector.record_status(10s, make_status(3, 1));
  EXPECT_FALSE(collector.is_leader_settled(10s + 100ms, 2, 1));
}

std::string make_code_for_generations(const std::vector<uint64_t>& generations) {
  StartEvidence evidence;
  for (PeerId id = 0; id < generations.size(); ++id)
    evidence.present[id].mutable_state()->set_generation(generations[id]);
  return make_evidence_code(evidence);
}

TEST(EvidenceCode, RemainsValidWhenAControllerAdoptsTheHighestGeneration) {
  EXPECT_EQ(make_code_for_generations({1, 1, 0}), make_code_for_generations({1, 1, 1}));
  EXPECT_EQ(make_code_for_generations({7, 1, 0}), make_code_for_generations({7, 7, 7}));
}

TEST(EvidenceCode, ExpiresWhenAGenerationStarts) {
  EXPECT_NE(make_code_for_generations({0, 0, 0}), make_code_for_generations({0, 1, 0}));
  EXPECT_NE(make_code_for_generations({1, 1, 1}), make_code_for_generations({1, 7, 1}));
}

TEST(EvidenceCode, ExpiresWhenAControllerAppearsOrRestarts) {
  StartEvidence evidence;
  evidence.present[1].set_attempt_id(1);
  const std::string code_of_one = make_evidence_code(evidence);
  evidence.present[2].set_attempt_id(2);
  const std::string code_of_two = make_evidence_code(evidence);
  EXPECT_NE(code_of_two, code_of_one);
  evidence.present[2].set_attempt_id(3);
  EXPECT_NE(make_evidence_code(evidence), code_of_two);
}

}  // namespace
}  // namespace twinstore
