// Answers that depend on whether a node's map is current.

#include "common/token.h"
#include "node/node.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// The parameter is the step of all wall clocks before the test.
class MapConfirmationTest : public ScenarioTest, public testing::WithParamInterface<Duration> {
 protected:
  static constexpr const char* kNewToken = "new-token";

  void SetUp() override {
    start_cluster({.copies_per_site = 1, .scrub_interval = 24h});
    ASSERT_TRUE(put_text("text"));
    for (const PeerId peer : get_cluster().list_peers())
      get_cluster().get_machine(peer).set_wall_clock_skew(GetParam());
    run_for(2s);
  }

  void create_token() {
    v1::CreateTokenRequest request;
    request.mutable_token()->set_name("office");
    request.mutable_token()->set_role("reader");
    request.mutable_token()->set_highest_priority("counter");
    request.set_hash(hash_token(kNewToken));
    Client& client = get_cluster().add_client(kNorth, {1}, {.route_to_owners = false});
    ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>("CreateToken", request, {}, done); }));
  }

  // Sends one Scan without retries, and returns its HTTP status.
  int send_scan(NodeId node, std::string_view token) {
    const HttpRequest head{.target = "/twinstore.v1.RecordService/Scan",
                           .headers = {{"authorization", fmt::format("Bearer {}", token)},
                                       {"content-type", "application/json"},
                                       {"connect-timeout-ms", "8000"},
                                       {"twinstore-priority", "batch"}}};
    const auto handler = get_cluster().get_node(node).get_http_handler().accept_request(head);
    if (!handler) return handler.error().status;
    int status = 0;
    (*handler)("{}", [&](const HttpResponse& response) { status = response.status; });
    TWINSTORE_CHECK(wait_until([&] { return status != 0; }));
    return status;
  }
};

TEST_P(MapConfirmationTest, NodeWithACurrentMapRefusesAnUnknownToken) {
  EXPECT_EQ(send_scan(6, kNewToken), 401);
}

TEST_P(MapConfirmationTest, NodeWithAnOldMapAnswersUnavailableToANewToken) {
  const FaultId hold = hold_messages(Message::kMapUpdate, {6});
  create_token();
  const Time start_time = get_scenario().get_world().now();
  EXPECT_EQ(send_scan(6, kNewToken), 503);
  EXPECT_LT(get_scenario().get_world().now() - start_time, 500ms);
  get_network().remove_fault(hold);
  run_for(1s);
  EXPECT_EQ(send_scan(6, kNewToken), 200);
}

TEST_P(MapConfirmationTest, NodesDoNotConfirmEachOthersOldMapAfterCreateToken) {
  const FaultId hold = hold_messages(Message::kMapUpdate, {1, 2, 3, 4, 5, 6});
  get_cluster().add_client(kNorth).get_runtime().schedule(600ms,
                                                          [this, hold] { get_network().remove_fault(hold); });
  create_token();
  EXPECT_NE(send_scan(6, kNewToken), 401);
  run_for(1s);
}

// No member of any commit log receives the new map, so they confirm the old one.
TEST_P(MapConfirmationTest, NodeCutOffWithACommitLogAnswersUnavailableToANewToken) {
  hold_messages(Message::kMapUpdate, get_cluster().list_nodes());
  ASSERT_NO_FATAL_FAILURE(create_token());
  EXPECT_EQ(send_scan(6, kNewToken), 503);
}

TEST_P(MapConfirmationTest, NodesCutOffFromTheControllersAnswerUnavailableToANewToken) {
  std::vector<PeerId> controllers = get_cluster().list_peers();
  std::erase_if(controllers, std::not_fn(is_controller));
  hold_messages(Message::kMapUpdate, get_cluster().list_nodes());
  ASSERT_NO_FATAL_FAILURE(create_token());
  cut(get_cluster().list_nodes(), controllers);
  EXPECT_EQ(send_scan(6, kNewToken), 503);
  EXPECT_EQ(send_scan(6, kAdminToken), 200);
}

TEST_P(MapConfirmationTest, IsolatedNodeEndsAScanInTimeForFailover) {
  isolate(6);
  const Time start_time = get_scenario().get_world().now();
  EXPECT_EQ(send_scan(6, kAdminToken), 503);
  EXPECT_LT(get_scenario().get_world().now() - start_time, 1500ms);
}

INSTANTIATE_TEST_SUITE_P(Steps, MapConfirmationTest, testing::Values<Duration>(0s, -60s));

}  // namespace
}  // namespace twinstore::sim
