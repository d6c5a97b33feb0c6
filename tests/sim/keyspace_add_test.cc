// Answers around `keyspace add`, while a node's map may lack the keyspace.
#include <gmock/gmock.h>

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using testing::ElementsAre;

class KeyspaceAddTest : public ScenarioTest {
 protected:
  template <typename Response>
  using PendingCall = std::shared_ptr<std::optional<Result<Response>>>;

  void SetUp() override {
    start_cluster({.copies_per_site = 1, .scrub_interval = 24h});
    for (const char* key : {"north/a", "south/a", "state/a"}) ASSERT_TRUE(put_text("old", key));
  }

  // It sends one attempt to `node`.
  Client& add_client(NodeId node) {
    return get_cluster().add_client(kNorth, {node}, {.route_to_owners = false, .max_retry_tokens = 0});
  }

  // Returns the version of the first write to the keyspace, which also writes `other_key` if it is given.
  Timestamp add_keyspace(const std::string& name, NodeId node, const std::string& other_key = "") {
    v1::AddKeyspaceRequest request;
    request.set_name(name);
    request.set_volume_count(1);
    Client& client = get_cluster().add_client(kNorth, {node}, {.route_to_owners = false});
    EXPECT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>("AddKeyspace", request, {}, done); }));
    v1::CommitRequest commit = make_put(name, name + "/a", "new");
    if (!other_key.empty()) add_put(commit, other_key, "new");
    return get_scenario()
        .wait_for_call<v1::CommitResponse>([&](auto done) { client.commit(commit, {.timeout = 20s}, done); })
        .value()
        .version();
  }

  PendingCall<v1::ScanResponse> start_scan(NodeId node, const v1::ScanRequest& request) {
    auto page = std::make_shared<PendingCall<v1::ScanResponse>::element_type>();
    add_client(node).scan(request, {.priority = WorkClass::kBatch, .timeout = 10s},
                          [page](Result<v1::ScanResponse> response) { *page = std::move(response); });
    return page;
  }

  template <typename Response>
  Result<Response> wait_for_reply(const PendingCall<Response>& call) {
    TWINSTORE_CHECK(wait_until([&] { return call->has_value(); }));
    return call->value();
  }

  // The keys of `page` and of all that its tokens lead to, in order.
  std::vector<std::string> read_keys(NodeId node, v1::ScanRequest request, const v1::ScanResponse& page) {
    std::vector<std::string> keys;
    for (const v1::Record& record : page.records()) keys.push_back(record.key());
    std::vector<std::string> tokens(page.partition_tokens().begin(), page.partition_tokens().end());
    if (!page.next_page_token().empty()) tokens.push_back(page.next_page_token());
    request.clear_partition_count();
    for (const std::string& token : tokens) {
      request.set_page_token(token);
      const Result<v1::ScanResponse> next = wait_for_reply(start_scan(node, request));
      EXPECT_TRUE(next) << next.error().message;
      if (next) std::ranges::move(read_keys(node, request, *next), std::back_inserter(keys));
    }
    std::ranges::sort(keys);
    return keys;
  }

  FaultId hold_all_messages(NodeId node) {
    return get_network().add_fault(
        {.sources = {node}, .targets = get_cluster().list_peers(), .is_buffering = true});
  }
};

class KeyspaceAddScanTest : public KeyspaceAddTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static v1::ScanRequest make_request(uint32_t limit) {
    v1::ScanRequest request;
    request.set_limit(limit);
    request.set_partition_count(GetParam());
    return request;
  }
};

TEST_P(KeyspaceAddScanTest, ScanHoldsBothWritesOfATransactionWithANewKeyspace) {
  const FaultId hold = hold_selected_messages(
      [](const Message& message) { return message.has_owner_scan_request() || message.has_snapshot_step(); });
  const auto page = start_scan(1, make_request(100));
  run_for(50ms);
  add_keyspace("permits", 2, "north/b");
  get_network().remove_fault(hold);
  EXPECT_THAT(read_keys(1, make_request(100), wait_for_reply(page).value()),
              ElementsAre("north/a", "north/b", "permits/a", "south/a", "state/a"));
}

TEST_P(KeyspaceAddScanTest, OpenScanContinuesOnItsSnapshot) {
  const v1::ScanResponse page = wait_for_reply(start_scan(1, make_request(1))).value();
  add_keyspace("permits", 2, "north/b");
  EXPECT_THAT(read_keys(4, make_request(1), page), ElementsAre("north/a", "south/a", "state/a"));
}

INSTANTIATE_TEST_SUITE_P(PartitionCounts, KeyspaceAddScanTest, testing::Values(0, 2));

TEST_F(KeyspaceAddTest, NodeWithAnOldMapDeniesNoCommittedRecord) {
  const FaultId hold = hold_all_messages(6);
  run_for(3s);
  add_keyspace("permits", 1);
  v1::GetRequest get;
  get.add_keys("permits/a");
  auto records = std::make_shared<PendingCall<v1::GetResponse>::element_type>();
  add_client(6).get(get, {.timeout = 10s},
                    [records](Result<v1::GetResponse> response) { *records = std::move(response); });
  std::vector<PendingCall<v1::ScanResponse>> pages;
  for (const char* prefix : {"permits/", "perm"}) {
    v1::ScanRequest scan;
    scan.set_prefix(prefix);
    pages.push_back(start_scan(6, scan));
  }
  run_for(500ms);
  get_network().remove_fault(hold);
  const Result<v1::GetResponse> reply = wait_for_reply(records);
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(reply->records(0).value().text(), "new");
  for (const auto& page : pages)
    EXPECT_EQ(wait_for_reply(page).value_or(v1::ScanResponse()).records_size(), 1);
}

TEST_F(KeyspaceAddTest, UnknownKeyspaceIsInvalidOnlyOnANodeThatConfirmsItsMap) {
  v1::ScanRequest scan;
  scan.set_prefix("permits/");
  EXPECT_EQ(wait_for_reply(start_scan(6, scan)).error().code, ErrorCode::kInvalidArgument);
  isolate(6);
  EXPECT_EQ(wait_for_reply(start_scan(6, scan)).error().code, ErrorCode::kUnavailable);
}

TEST_F(KeyspaceAddTest, SurvivingSiteServesNewKeyspaceWithOneCopyPerSite) {
  cut_power({4, 5, 6});
  ASSERT_TRUE(put_text("outage", "south/a"));
  add_keyspace("permits", 1);
  EXPECT_THAT(read_keys(1, {}, wait_for_reply(start_scan(1, {})).value()),
              ElementsAre("north/a", "permits/a", "south/a", "state/a"));
}

// All wall clocks step forward, and only the owner of the feed's volume learns of it.
TEST_F(KeyspaceAddTest, FirstCommitIsAboveEveryEarlierCompleteVersion) {
  const NodeId owner = get_owner();
  Client& client = add_client(owner);
  v1::ReadChangesRequest request;
  request.set_prefix("no");
  const auto read_complete_version = [&] {
    const v1::ReadChangesResponse page = get_scenario()
                                             .wait_for_call<v1::ReadChangesResponse>(
                                                 [&](auto done) { client.read_changes(request, {}, done); })
                                             .value();
    request.set_token(page.next_token());
    return page.complete_version();
  };
  read_complete_version();
  run_for(3s);
  hold_messages(Message::kHeartbeat, list_other_nodes(owner));
  for (const NodeId node : get_cluster().list_nodes())
    get_cluster().get_machine(node).set_wall_clock_skew(600s);
  run_for(110ms);
  read_complete_version();
  run_for(70ms);
  const Timestamp complete_version = read_complete_version();
  EXPECT_GT(add_keyspace("notes", 4), complete_version);
}

}  // namespace
}  // namespace twinstore::sim
