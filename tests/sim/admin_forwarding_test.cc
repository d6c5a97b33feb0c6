// Which controller answers a node's administrative calls.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class AdminForwardingTest : public ScenarioTest {
 protected:
  template <typename Response>
  Result<Response> call_admin(Client& client, const char* method, const google::protobuf::Message& request) {
    return get_scenario().wait_for_call<Response>(
        [&](auto done) { client.call_admin<Response>(method, request, {}, done); });
  }
};

TEST_F(AdminForwardingTest, ControllerThatMissesTheActiveOneBlocksNeitherStatusNorChanges) {
  start_cluster({});
  const NodeId node = get_cluster().list_nodes().front();
  Client& client = get_cluster().add_client(kNorth, {node});
  const PeerId leader = get_cluster().get_metadata().get_leader();
  std::vector<PeerId> others;
  std::ranges::copy(get_cluster().get_metadata().get_voters(), std::back_inserter(others));
  const PeerId follower = others[others[0] == leader ? 1 : 0];
  std::erase(others, follower);
  v1::AuditTransferRequest change;
  change.set_kind(v1::AuditTransferRequest::KIND_EXPORT);
  const auto get_status = [&] {
    return call_admin<v1::GetStatusResponse>(client, "GetStatus", v1::GetStatusRequest()).value();
  };
  for (const bool is_change : {false, true}) {
    // The node then prefers the follower.
    const FaultId node_cut = cut({node}, others);
    ASSERT_FALSE(get_status().is_map_unconfirmed());
    get_network().remove_fault(node_cut);
    const FaultId follower_cut = cut({follower}, {leader});
    run_for(5s);
    if (is_change) {
      EXPECT_TRUE(call_admin<v1::ChangeResponse>(client, "AuditTransfer", change));
    } else {
      EXPECT_FALSE(get_status().is_map_unconfirmed());
    }
    get_network().remove_fault(follower_cut);
    run_for(5s);
  }
}

}  // namespace
}  // namespace twinstore::sim
