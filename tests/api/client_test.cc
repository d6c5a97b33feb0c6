#include "client/client.h"

#include <gmock/gmock.h>

#include "client/transaction.h"
#include "tests/api/manual_runtime.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

struct FakeNode {
  // Accepts requests and never answers, like a paused process or a cut network.
  bool is_silent = false;
  bool is_refusing_connections = false;
  // Of record and admin calls; routes and health checks take 1 ms.
  Duration latency = 1ms;
  std::optional<Error> error;
  bool is_overloaded = false;
  bool is_slow = false;
};

// Two sites of 24 nodes. North's third node owns every key.
class ClientTest : public testing::Test, public HttpClient {
 protected:
  static constexpr const char* kOwner = "https://north-2";

  ClientTest() {
    for (const char* site : {"north", "south"}) {
      for (int index = 0; index < 24; ++index) {
        auto* node = routes.add_nodes();
        node->set_site(site);
        node->set_url(fmt::format("https://{}-{}", site, index));
        config.sites[site].push_back(node->url());
      }
    }
    routes.set_revision(1);
    routes.add_keyspaces()->set_name("north");
    routes.mutable_keyspaces(0)->add_owners(2);
    request.set_transaction_id("id");
    request.add_mutations()->set_key("north/key");
    connect_client();
  }

  void connect_client() {
    client = std::make_unique<Client>(runtime, *this, config);
    EXPECT_TRUE(commit());
    calls.clear();
  }

  void send(const std::string& origin, HttpRequest http_request, Duration timeout,
            Completion<HttpResponse> done) override {
    const FakeNode& node = nodes[origin];
    const bool is_routes = http_request.target.ends_with("GetRoutes");
    const bool is_call = !is_routes && http_request.target != kHealthPath;
    if (is_call) calls.emplace_back(origin, http_request);
    Duration latency = is_call ? node.latency : 1ms;
    Result<HttpResponse> response = HttpResponse{.body = is_routes ? routes.SerializeAsString() : ""};
    if (is_call)
      response =
          node.error ? make_error_response(*node.error) : HttpResponse{.body = build_body(http_request)};
    if (is_call && node.is_overloaded) response->headers.emplace_back(kOverloadedHeader, "true");
    if (node.is_slow) response->headers.emplace_back(kSlowNodeHeader, "true");
    if (node.is_slow && http_request.target == kHealthPath) response->status = 503;
    if (node.is_refusing_connections) {
      response = make_error(ErrorCode::kUnavailable, "connection refused");
    } else if (node.is_silent || latency > timeout) {
      latency = timeout;
      response = make_error(ErrorCode::kDeadlineExceeded, "timeout");
    }
    runtime.schedule(latency, [done, response] { done(response); });
  }

  void set_site(const std::string& site, const FakeNode& behavior) {
    for (int index = 0; index < 24; ++index) nodes[fmt::format("https://{}-{}", site, index)] = behavior;
  }

  void set_both_sites(const FakeNode& behavior) {
    for (const char* site : {"north", "south"}) set_site(site, behavior);
  }

  template <typename Response>
  Completion<Response> store_result(Result<Response>& result) {
    return [&, start = runtime.now()](Result<Response> value) {
      result = std::move(value);
      last_latency = runtime.now() - start;
      ++completion_count;
    };
  }

  Result<v1::CommitResponse> commit() {
    Result<v1::CommitResponse> result;
    const int expected_count = completion_count + 1;
    client->commit(request, {}, store_result(result));
    runtime.advance_time(3001ms);
    EXPECT_EQ(completion_count, expected_count);
    return result;
  }

  // Starts one commit per millisecond. Returns the longest latency; a failure counts as infinite.
  Duration run_load(int call_count) {
    Duration longest{};
    for (int index = 0; index < call_count; ++index) {
      client->commit(request, {}, [&, start = runtime.now()](const auto& result) {
        longest = std::max(longest, result ? runtime.now() - start : Duration::max());
      });
      runtime.advance_time(1ms);
    }
    runtime.advance_time(4s);
    return longest;
  }

  ManualRuntime runtime;
  ClientConfig config{.token = "secret", .home_site = "north", .office = "office17"};
  v1::GetRoutesResponse routes;
  v1::CommitRequest request;
  std::map<std::string, FakeNode> nodes;
  std::function<std::string(const HttpRequest&)> build_body = [](const HttpRequest&) { return ""; };
  std::vector<std::pair<std::string, HttpRequest>> calls;
  std::unique_ptr<Client> client;
  Duration last_latency{};
  int completion_count = 0;
};

TEST_F(ClientTest, SendsLargeValueToItsOwner) {
  routes.add_keyspaces()->set_name("south");
  routes.mutable_keyspaces(1)->add_owners(30);
  connect_client();
  v1::Mutation& second = *request.add_mutations();
  second.set_key("south/photo");
  for (const auto& [value_bytes, expected_url] : {std::pair(1000, kOwner), {100'000, "https://south-6"}}) {
    second.mutable_put()->set_data(std::string(value_bytes, 'x'));
    ASSERT_TRUE(commit());
    EXPECT_EQ(calls.back().first, expected_url);
  }
}

TEST_F(ClientTest, SendsOneAttemptToTheOwner) {
  ASSERT_TRUE(commit());
  ASSERT_EQ(calls.size(), 1);
  EXPECT_EQ(calls[0].first, kOwner);
  EXPECT_EQ(find_header(calls[0].second.headers, "authorization"), "Bearer secret");
  EXPECT_EQ(find_header(calls[0].second.headers, "connect-timeout-ms"), "3000");
  EXPECT_EQ(find_header(calls[0].second.headers, "twinstore-office"), "office17");
}

TEST_F(ClientTest, ContactsOnlyConfiguredSites) {
  config.sites.erase("north");
  connect_client();
  ASSERT_TRUE(commit());
  EXPECT_THAT(calls[0].first, testing::StartsWith("https://south"));
}

TEST_F(ClientTest, FailsOverFromASilentSiteWithAnEmptyBudget) {
  client = std::make_unique<Client>(runtime, *this, config, ClientOptions{.max_retry_tokens = 0});
  ASSERT_TRUE(commit());
  set_site("north", {.is_silent = true});
  calls.clear();
  EXPECT_LT(run_load(3000), 350ms);
  EXPECT_LT(calls.size(), 3000 + 350);
  for (const auto& call : calls) ASSERT_EQ(call.second.body, request.SerializeAsString());
}

TEST_F(ClientTest, ConcurrentFirstCallsFindTheOnlyReachableNodeWithAnEmptyBudget) {
  set_both_sites({.is_silent = true});
  for (const auto& node : routes.nodes()) {
    nodes[node.url()].is_silent = false;
    client = std::make_unique<Client>(runtime, *this, config, ClientOptions{.max_retry_tokens = 0});
    EXPECT_LT(run_load(60), 1s) << node.url();
    nodes[node.url()].is_silent = true;
  }
}

TEST_F(ClientTest, NewClientFindsTheOnlyReachableNode) {
  set_both_sites({.is_silent = true});
  for (const auto& node : routes.nodes()) {
    nodes[node.url()].is_silent = false;
    client = std::make_unique<Client>(runtime, *this, config);
    ASSERT_TRUE(commit()) << node.url();
    EXPECT_LT(last_latency, 1s);
    nodes[node.url()].is_silent = true;
  }
}

TEST_F(ClientTest, FailoverSkipsRemovedNodesThatOnceReplied) {
  for (uint32_t affinity = 0; affinity < 24; ++affinity)
    client->commit(request, {.node_affinity = affinity}, [](const auto& result) { EXPECT_TRUE(result); });
  runtime.advance_time(3s);
  routes.set_revision(2);
  routes.mutable_nodes()->DeleteSubrange(1, 23);
  routes.mutable_nodes(0)->set_url("https://north-replacement");
  ASSERT_TRUE(commit());
  set_both_sites({.is_silent = true});
  EXPECT_TRUE(commit());
  EXPECT_LT(last_latency, 1s);
}

TEST_F(ClientTest, AffineCallsAvoidASlowNodeAndAHomeSiteWithoutVolumes) {
  const auto find_affine_node = [&] {
    client->commit(request, {.node_affinity = 5}, [](const auto& result) { EXPECT_TRUE(result); });
    runtime.advance_time(3s);
    return calls.back().first;
  };
  nodes["https://north-5"].is_slow = true;
  EXPECT_EQ(find_affine_node(), "https://north-5");
  EXPECT_EQ(find_affine_node(), "https://north-6");
  nodes["https://north-5"].is_slow = false;
  find_affine_node();
  EXPECT_EQ(find_affine_node(), "https://north-5");
  routes.set_revision(2);
  routes.mutable_keyspaces(0)->set_owners(0, 30);
  find_affine_node();
  EXPECT_EQ(find_affine_node(), "https://south-5");
}

TEST_F(ClientTest, ReturnsToAnOwnerThatRecovers) {
  nodes[kOwner].is_silent = true;
  ASSERT_TRUE(commit());
  nodes[kOwner].is_silent = false;
  run_load(100);
  EXPECT_EQ(calls.back().first, kOwner);
}

TEST_F(ClientTest, CallsWithoutAnOwnerStaySpreadThroughARollingRestart) {
  request.mutable_mutations(0)->set_key("unrouted/key");
  for (const std::string& url : config.sites["north"]) {
    nodes[url].is_refusing_connections = true;
    run_load(100);
    nodes[url].is_refusing_connections = false;
  }
  calls.clear();
  run_load(1000);
  std::set<std::string> urls;
  for (const auto& call : calls) urls.insert(call.first);
  EXPECT_THAT(urls, testing::UnorderedElementsAreArray(config.sites["north"]));
}

TEST_F(ClientTest, HedgesAwayFromALiveSiteThatCannotCommit) {
  set_site("north", {.latency = 1h});
  EXPECT_LT(run_load(1000), 400ms);
}

TEST_F(ClientTest, TransferInProgressIsNotResent) {
  // Probes wait behind the transfer.
  nodes[kOwner].is_silent = true;
  Result<v1::CommitResponse> result;
  client->commit(request, {}, store_result(result));
  for (int step = 0; step < 30; ++step) {
    runtime.advance_time(50ms);
    *calls.front().second.progress_time = runtime.now();
  }
  EXPECT_EQ(calls.size(), 1);
  runtime.advance_time(1s);
  EXPECT_EQ(calls.size(), 2);
}

TEST_F(ClientTest, LongestTimeoutDoesNotOverflow) {
  nodes[kOwner].error = Error{.code = ErrorCode::kUnavailable};
  Result<v1::CommitResponse> result = make_error(ErrorCode::kInternal, "unfinished");
  client->commit(request, {.timeout = Duration::max()}, store_result(result));
  runtime.advance_time(1s);
  EXPECT_TRUE(result);
  EXPECT_EQ(find_header(calls[0].second.headers, "connect-timeout-ms"), "8640000000");
}

TEST_F(ClientTest, FollowsOwnershipAfterUnavailable) {
  set_site("north", {.error = Error{.code = ErrorCode::kUnavailable}});
  routes.set_revision(2);
  routes.mutable_keyspaces(0)->set_owners(0, 30);
  EXPECT_LT(run_load(500), 10ms);
  EXPECT_EQ(calls.back().first, "https://south-6");
}

TEST_F(ClientTest, AdaptsToASlowClusterWithoutDoublingItsLoad) {
  set_both_sites({.latency = 800ms});
  EXPECT_EQ(run_load(10000), 800ms);
  EXPECT_LT(calls.size(), 10000 * 1.07);
}

TEST_F(ClientTest, BudgetLimitsRetriesAfterBusyReplies) {
  set_both_sites({.error = Error{ErrorCode::kResourceExhausted, "busy", 20}});
  run_load(5000);
  EXPECT_GT(calls.size(), 5000);
  EXPECT_LE(calls.size(), 5000 * 1.1 + 20);
  EXPECT_EQ(commit().error().code, ErrorCode::kResourceExhausted);
}

const FakeNode kOverloadedNode{.error = Error{ErrorCode::kResourceExhausted, "busy", 100},
                               .is_overloaded = true};

TEST_F(ClientTest, OverloadedNodeGetsOneAttemptPerRetryDelay) {
  nodes[kOwner] = kOverloadedNode;
  run_load(5000);
  EXPECT_LE(calls.size(), 80);
  const Result<v1::CommitResponse> result = commit();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kResourceExhausted);
}

TEST_F(ClientTest, CallsWaitThroughAShortOverloadWithAnEmptyBudget) {
  client = std::make_unique<Client>(runtime, *this, config, ClientOptions{.max_retry_tokens = 0});
  ASSERT_TRUE(commit());
  nodes[kOwner] = kOverloadedNode;
  runtime.schedule(1s, [&] { nodes[kOwner] = {.latency = 10ms}; });
  EXPECT_LT(run_load(3000), 1500ms);
}

TEST_F(ClientTest, ThrottledCallsFailOverFromANodeThatGoesSilent) {
  nodes[kOwner] = kOverloadedNode;
  runtime.schedule(300ms, [&] { nodes[kOwner] = {.is_silent = true}; });
  EXPECT_LT(run_load(1000), 1s);
}

TEST_F(ClientTest, RepliesOfAnOverloadedNodeStopHedges) {
  set_both_sites({.latency = 100ms, .is_overloaded = true});
  runtime.schedule(500ms, [&] { set_both_sites({.latency = 600ms, .is_overloaded = true}); });
  EXPECT_EQ(run_load(2000), 600ms);
  EXPECT_EQ(calls.size(), 2000);
}

TEST_F(ClientTest, WriteWithAnUnknownOutcomeIsResentOutsideTheBudget) {
  client = std::make_unique<Client>(runtime, *this, config, ClientOptions{.max_retry_tokens = 0});
  ASSERT_TRUE(commit());
  set_both_sites({.error = Error{ErrorCode::kResourceExhausted, "busy", 200}});
  nodes[kOwner].error = Error{.code = ErrorCode::kUnknown};
  runtime.schedule(2s, [&] { set_both_sites({}); });
  calls.clear();
  EXPECT_TRUE(commit());
  EXPECT_LE(calls.size(), 13);
}

TEST_F(ClientTest, SlowBusyRepliesDoNotEndInAnUnknownOutcome) {
  for (Duration latency = 300ms; latency <= 900ms; latency += 100ms) {
    set_both_sites({});
    connect_client();
    set_both_sites({.latency = latency, .error = Error{ErrorCode::kResourceExhausted, "busy", 20}});
    EXPECT_EQ(commit().error().code, ErrorCode::kResourceExhausted) << latency / 1ms;
    EXPECT_NE(calls.back().second.get_max_send_time(), Time::max());
  }
}

TEST_F(ClientTest, HonoursRetryAfter) {
  nodes[kOwner].error = Error{ErrorCode::kResourceExhausted, "busy", 700};
  runtime.schedule(10ms, [&] { nodes[kOwner].error.reset(); });
  ASSERT_TRUE(commit());
  EXPECT_GT(last_latency, 700ms);
  EXPECT_EQ(calls.size(), 2);

  nodes[kOwner].error = Error{ErrorCode::kResourceExhausted, "busy", 5000};
  EXPECT_EQ(commit().error().retry_after_ms, 5000);
  EXPECT_EQ(last_latency, 1ms);
}

TEST_F(ClientTest, RefusalOfAShortLastAttemptNamesTheEarlierCause) {
  set_both_sites({.error = Error{ErrorCode::kUnavailable, "cannot write its read log"}});
  runtime.schedule(2s, [&] { set_both_sites({.error = Error{ErrorCode::kUnavailable, "no time is left"}}); });
  EXPECT_THAT(commit().error().message, testing::HasSubstr("cannot write its read log"));
}

TEST_F(ClientTest, BusyReadWhoseRetryTimesOutFailsAsBusy) {
  set_both_sites({.error = Error{ErrorCode::kResourceExhausted, "busy", 1500}});
  runtime.schedule(10ms, [&] { set_both_sites({.latency = 2s}); });
  Result<v1::ScanResponse> page;
  client->scan({}, {}, store_result(page));
  runtime.advance_time(4s);
  EXPECT_EQ(calls.size(), 2);
  ASSERT_FALSE(page);
  EXPECT_EQ(page.error().code, ErrorCode::kResourceExhausted);
}

TEST_F(ClientTest, UnknownOutcomeOfATransactionNamesItsGeneratedId) {
  std::string generated_id;
  const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& built) -> Result<> {
    generated_id = built.transaction_id();
    *built.mutable_mutations() = request.mutations();
    set_both_sites({.is_silent = true});
    return {};
  };
  Result<v1::CommitResponse> result;
  const std::string key = "north/" + std::string(1000, 'k');
  run_transaction(*client, {"", {key}, build_mutations}, {}, store_result(result));
  runtime.advance_time(4s);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::EndsWith("key \"" + key + "\" and the id " + generated_id));
}

TEST_F(ClientTest, RefusedConnectionsApplyNothing) {
  set_both_sites({.is_refusing_connections = true});
  EXPECT_EQ(commit().error().code, ErrorCode::kUnavailable);
  EXPECT_LT(calls.size(), 30);
}

TEST_F(ClientTest, AnyAmbiguousAttemptMakesTheOutcomeUnknown) {
  for (const ErrorCode later :
       {ErrorCode::kUnavailable, ErrorCode::kResourceExhausted, ErrorCode::kUnauthenticated}) {
    for (const FakeNode& owner :
         {FakeNode{.is_silent = true}, FakeNode{.error = Error{.code = ErrorCode::kUnknown}}}) {
      nodes.clear();
      connect_client();
      set_both_sites({.error = Error{.code = later}});
      nodes[kOwner] = owner;
      EXPECT_TRUE(is_outcome_unknown(commit().error())) << get_error_code_name(later);
    }
  }
}

TEST_F(ClientTest, RefusalAfterAnUnansweredAbortIsAnUnknownOutcome) {
  set_both_sites({.error = Error{.code = ErrorCode::kUnavailable}});
  nodes[kOwner].error = Error{.code = ErrorCode::kUnknown};
  v1::GetTransactionRequest abort;
  abort.set_outcome_key("north/key");
  abort.set_abort_if_absent(true);
  Result<v1::CommitResponse> result;
  client->get_transaction(abort, {}, store_result(result));
  runtime.advance_time(1ms);
  nodes[kOwner].error->code = ErrorCode::kUnavailable;
  runtime.advance_time(4s);
  EXPECT_EQ(calls.front().first, kOwner);
  EXPECT_TRUE(is_outcome_unknown(result.error()));
}

TEST_F(ClientTest, DoesNotRetryARefusal) {
  nodes[kOwner].error = Error{ErrorCode::kInvalidArgument, "bad key"};
  EXPECT_EQ(commit().error().message, "bad key");
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(ClientTest, ResendsOnlyReadOnlyAdminCalls) {
  set_site("north", {.error = Error{.code = ErrorCode::kUnknown}});
  Result<v1::GetStatusResponse> result;
  client->call_admin("DrainDisk", v1::GetStatusRequest(), {}, store_result(result));
  runtime.advance_time(4s);
  EXPECT_TRUE(is_outcome_unknown(result.error()));
  EXPECT_EQ(calls.size(), 1);
  client->call_admin("GetStatus", v1::GetStatusRequest(), {}, store_result(result));
  runtime.advance_time(4s);
  EXPECT_TRUE(result);
}

TEST_F(ClientTest, MutatingAdminCallAvoidsASilentSite) {
  Result<v1::GetStatusResponse> result;
  const auto call_admin = [&] {
    client->call_admin("DrainDisk", v1::GetStatusRequest(), {}, store_result(result));
    runtime.advance_time(4s);
  };
  set_site("north", {.is_silent = true});
  call_admin();
  EXPECT_TRUE(result);
  set_site("south", {.is_silent = true});
  call_admin();
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(ClientTest, TransactionRereadsAndSendsTheNextAttemptAfterAConflict) {
  uint64_t version = 0;
  std::vector<std::string> commits;
  build_body = [&](const HttpRequest& http_request) {
    if (http_request.target.ends_with("/Get")) {
      v1::GetResponse response;
      response.add_records()->set_version(++version);
      return response.SerializeAsString();
    }
    EXPECT_TRUE(request.ParseFromString(http_request.body));
    commits.push_back(fmt::format("{} {} {} at {}", request.transaction_id(), request.outcome_key(),
                                  request.attempt(), request.conditions(0).version()));
    v1::CommitResponse response;
    response.set_outcome(version < 2 ? v1::OUTCOME_CONDITION_FAILED : v1::OUTCOME_COMMITTED);
    response.set_next_attempt(7);
    return response.SerializeAsString();
  };
  Result<v1::CommitResponse> result;
  run_transaction(*client,
                  {"renewal",
                   {"north/key"},
                   [](const auto&, v1::CommitRequest& built) {
                     built.add_mutations()->set_key("north/key");
                     return Result<>();
                   }},
                  {}, store_result(result));
  runtime.advance_time(4s);
  EXPECT_EQ(result->outcome(), v1::OUTCOME_COMMITTED);
  EXPECT_THAT(commits, ElementsAre("renewal north/key 1 at 1", "renewal north/key 7 at 2"));
}

}  // namespace
}  // namespace twinstore
