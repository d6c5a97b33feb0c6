// Scans that open their snapshot while the nodes learn, one after another, that most wall clocks have jumped.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// The parameters are the step of the wall clocks and the scan's partition count.
class ClockJumpScanTest : public ScenarioTest,
                          public testing::WithParamInterface<std::tuple<Duration, uint32_t>> {
 protected:
  void commit_at_owner(VolumeId volume, const std::string& key) {
    ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put(key, key, "text"), get_owner(volume)))));
  }

  FaultId hold_messages_to(NodeId node, std::function<bool(const Message&)> selector) {
    return get_network().add_fault({.sources = get_cluster().list_peers(),
                                    .targets = {node},
                                    .is_symmetric = false,
                                    .selector = std::move(selector),
                                    .is_buffering = true});
  }
};

TEST_P(ClockJumpScanTest, ScanWithACommitHoldsEveryEarlierOne) {
  const auto [step, partition_count] = GetParam();
  start_cluster(1);
  run_for(2s);
  // The owner of volume 1 gets ahead of that of volume 2.
  const NodeId uninformed_node = get_owner(step > 0s ? 2 : 1);
  const FaultId heartbeats = hold_messages_to(uninformed_node, &Message::has_heartbeat);
  const FaultId pins = hold_messages_to(get_owner(2), [](const Message& message) {
    return message.has_owner_scan_request() || message.has_snapshot_step();
  });
  for (const PeerId peer : get_cluster().list_peers())
    get_cluster().get_machine(peer).set_wall_clock_skew(step);
  run_for(60ms);
  const FaultId later_heartbeats = hold_messages_to(get_owner(2), &Message::has_heartbeat);
  run_for(100ms);

  Client& client = get_cluster().add_client(kNorth, {get_owner(1)}, {.route_to_owners = false});
  v1::ScanRequest request;
  request.set_partition_count(partition_count);
  std::optional<Result<v1::ScanResponse>> page;
  const auto start_page = [&] {
    page.reset();
    client.scan(request, {.priority = WorkClass::kBatch}, [&](auto response) { page = std::move(response); });
  };
  start_page();
  run_for(15ms);
  commit_at_owner(1, "north/first");
  commit_at_owner(2, "south/second");
  get_network().remove_fault(pins);
  run_for(10ms);
  for (const FaultId fault : {heartbeats, later_heartbeats}) get_network().remove_fault(fault);
  ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  if (partition_count != 0) {
    request.clear_partition_count();
    request.set_page_token(page->value().partition_tokens(0));
    start_page();
    ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  }
  const auto count_records = [&](const std::string& key) {
    return std::ranges::count(page->value().records(), key, &v1::Record::key);
  };
  EXPECT_EQ(count_records("south/second"), 1);
  EXPECT_EQ(count_records("north/first"), 1);
}

INSTANTIATE_TEST_SUITE_P(Steps, ClockJumpScanTest,
                         testing::Combine(testing::Values<Duration>(600s, 100ms, -100ms, -600s),
                                          testing::Values(0, 1)));

// HybridClock takes a step of up to 10 ms for drift, so the scan is not opened again. These tests show the
// two orders that still hold; see "Real-time order in a snapshot" in docs/guarantees.md.
class SmallClockStepScanTest : public ScenarioTest {
 protected:
  // Volume 1 is pinned, then `commit_writes` runs, and then volume 2, whose owner has missed the step.
  v1::ScanResponse scan_during_writes(const std::function<void()>& commit_writes) {
    start_cluster({.keyspaces = {{"north", kNorth, 1}, {"other", kNorth, 1}}, .scrub_interval = 24h});
    // Without the link's round trip, two commits take less time than the step.
    cut_power(get_cluster().list_nodes(kSouth));
    run_for(70s);
    EXPECT_NE(get_owner(1), get_owner(2));
    const FaultId heartbeats = hold_messages(Message::kHeartbeat, {get_owner(2)});
    const FaultId pins = hold_messages(Message::kOwnerScanRequest, {get_owner(2)});
    Client& client = get_cluster().add_client(kNorth, {get_owner(1)}, {.route_to_owners = false});
    for (const PeerId peer : get_cluster().list_peers())
      get_cluster().get_machine(peer).set_wall_clock_skew(9ms);
    run_for(110ms);

    std::optional<v1::ScanResponse> page;
    const auto pin_count = count_messages(&Message::has_owner_scan_request);
    client.scan({}, {.priority = WorkClass::kBatch}, [&](auto response) { page = response.value(); });
    EXPECT_TRUE(wait_until([&] { return *pin_count > 0; }));
    commit_writes();
    get_network().remove_fault(pins);
    EXPECT_TRUE(wait_until([&] { return page.has_value(); }));
    get_network().remove_fault(heartbeats);
    return page.value_or(v1::ScanResponse());
  }

  Timestamp commit_at_owner(VolumeId volume, const v1::CommitRequest& request) {
    return wait_for_commit(start_commit(request, get_owner(volume))).value().version();
  }
};

TEST_F(SmallClockStepScanTest, WritesThatAreTenMillisecondsApartKeepTheirOrder) {
  const v1::ScanResponse page = scan_during_writes([&] {
    commit_at_owner(1, make_put("first", "north/first", "text"));
    run_for(10ms);
    commit_at_owner(2, make_put("second", "other/second", "text"));
  });
  EXPECT_EQ(page.records_size(), 2);
}

TEST_F(SmallClockStepScanTest, WriteWithAConditionOnAnEarlierOneKeepsItsOrder) {
  const v1::ScanResponse page = scan_during_writes([&] {
    v1::CommitRequest second = make_put("second", "other/second", "text");
    add_condition(second, "north/first", commit_at_owner(1, make_put("first", "north/first", "text")));
    commit_at_owner(2, second);
  });
  EXPECT_EQ(page.records_size(), 2);
}

// The parameter is each node's clock drift, in percent.
class DriftingClockScanTest : public ScenarioTest, public testing::WithParamInterface<std::array<int, 4>> {};

// N40
TEST_P(DriftingClockScanTest, ScanDoesNotWaitOutUnequalRates) {
  start_cluster({.nodes_per_site = 2, .groups_per_site = 2, .network = {.link_latency = 10ms}});
  for (const NodeId node : get_cluster().list_nodes())
    get_cluster().get_machine(node).set_clock_drift(GetParam().at(node - 1) / 100.0);
  run_for(3s);
  Client& client = get_cluster().add_client(kNorth);
  const auto time_scan = [&] {
    const Time start_time = get_scenario().get_world().now();
    EXPECT_TRUE(
        get_scenario().wait_for_call<v1::ScanResponse>([&](auto done) { client.scan({}, {}, done); }));
    return get_scenario().get_world().now() - start_time;
  };
  for (int count = 0; count < 20; ++count) {
    ASSERT_LT(time_scan(), 250ms);
    run_for(130ms);
  }
  // A step is still waited out.
  for (const NodeId node : get_cluster().list_nodes())
    get_cluster().get_machine(node).set_wall_clock_skew(100ms);
  run_for(100ms);
  EXPECT_GT(time_scan(), 250ms);
}

INSTANTIATE_TEST_SUITE_P(Rates, DriftingClockScanTest,
                         testing::Values(std::array{-5, 5, 5, -5}, std::array{5, 5, -5, 0},
                                         std::array{0, -5, 5, 0}));

}  // namespace
}  // namespace twinstore::sim
