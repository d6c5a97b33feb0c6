#include "tests/api/api_service_test.h"

#include <gmock/gmock.h>
#include <google/protobuf/unknown_field_set.h>

#include "cluster/restore_identity.h"
#include "common/keys.h"
#include "feed/change_position.h"
#include "node/request_validation.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

using testing::HasSubstr;

constexpr const char* kGetBody = R"({"keys": ["north/a"]})";
constexpr const char* kPutBody =
    R"({"transactionId": "t", "mutations": [{"key": "north/a", "put": {"text": ""}}]})";

TEST_F(ApiServiceTest, RefusesInvalidRequestsByFieldName) {
  const auto make_commit = [](const std::string& mutations) {
    return R"({"transactionId": "t", "mutations": [)" + mutations + "]}";
  };
  const std::string removal = R"({"key": "north/a", "delete": {}})";
  const std::vector<std::array<std::string, 3>> cases = {
      {"Get", "{}", "has 0 keys"},
      {"Get", R"({"keys": ["north/a"], "keys": ["north/b"]})", "same name"},
      {"Get", R"({"keys": "north/a"})", R"(keys is "north/a"; expected an array)"},
      {"Get", R"({"keys": [null]})", "keys[0] is null; expected a string"},
      {"Get", R"({"keys": ["north/\ud800"]})", "invalid JSON"},
      {"Get", R"({"keys": ["north/\udc00"]})", "invalid JSON"},
      {"Get", "[]", "the request is an array"},
      {"Get", std::string(1000, '['), "invalid JSON"},
      {"Commit", make_commit(R"({"add": {"delta": 9007199254740993.0}})"), "mutations[0].add.delta"},
      {"Commit", make_commit(R"({"put": {"data": "*"}})"), "base64"},
      {"Get", "{", "invalid JSON at column 2"},
      {"Get", "{\n\"keys\": [\"north/é\" \"north/b\"]}", "invalid JSON at line 2, column 20"},
      {"Get", R"({"keyz": []})", "keyz"},
      {"Get", "{\"keys\": [\"north/\xff\"]}", "UTF-8"},
      {"Get", R"({"keys": ["north/a", "plain"]})", R"(keys[1] is "plain")"},
      {"Get", R"({"keys": ["west/a"]})", R"(unknown keyspace "west"; the keyspaces are north)"},
      {"Get", R"({"keys": ["north/)" + std::string(1019, 'a') + "\"]}", "1025 bytes; the limit is 1024"},
      {"Get", "{\"keys\": [" + std::string(1 << 20, ','), "the limit is 10000 operations"},
      {"Commit", R"({"mutations": [)" + removal + "]}", "transactionId is required"},
      {"Commit", R"({"conditions": [{"key": "north/a", "version": "-1"}]})", "version"},
      {"Commit", R"({"conditions": [{}], "transactionId": ")" + std::string(129, 'a') + "\"}",
       "limit is 128"},
      {"Commit", make_commit(R"({"key": "north/a"})"), "mutations[0] has no operation"},
      {"Commit", make_commit(R"({"key": "north/a", "put": {}})"), "mutations[0].put has no value"},
      {"Commit", make_commit(R"({"key": "north/a", "put": {"text": "", "integer": 1}})"),
       "mutations[0].put.integer cannot be set together with text"},
      {"Commit", make_commit(R"({"key": "north/a", "add": {"delta": 1.5}})"), "delta"},
      {"Commit", make_commit(removal + "," + removal),
       R"(mutations[1].key repeats "north/a" from mutations[0])"},
      {"Commit",
       make_commit(R"({"key": "north/a", "put": {"text": ")" + std::string(kMaxValueBytes + 1, 'a') + "\"}}"),
       "8388609 bytes"},
      {"GetTransaction", R"({"key": "north/a"})", "transactionId is required"},
  };
  for (const auto& [method, body, message] : cases)
    expect_refusal(call_method("RecordService/" + method, body), 400, message);
}

TEST_F(ApiServiceTest, ChecksProtobufRequestsAtTheLimits) {
  const auto send_request = [&](const v1::GetRequest& request) {
    return call_method("RecordService/Get", request.SerializeAsString(),
                       {{"content-type", "application/proto"}});
  };
  v1::GetRequest request;
  for (size_t index = 0; index <= kMaxOperationCount; ++index)
    request.add_keys("north/" + std::string(1018, 'a'));
  expect_refusal(send_request(request), 400, "has 10001 keys");
  request.mutable_keys()->RemoveLast();
  request.set_keys(7, "north/\xc3");
  expect_refusal(send_request(request), 400, "keys[7] is not valid UTF-8");
  request.set_keys(7, "north/\xc3\xa9");
  EXPECT_EQ(find_header(send_request(request).headers, "content-type"), "application/proto");
}

TEST_F(ApiServiceTest, LimitsConditionsAndMutationsSeparately) {
  v1::CommitRequest request;
  request.set_transaction_id("id");
  for (size_t index = 0; index < kMaxOperationCount; ++index) {
    v1::Mutation& mutation = *request.add_mutations();
    mutation.set_key(fmt::format("north/{}", index));
    mutation.mutable_add()->set_return_value(true);
    request.add_conditions()->set_key(mutation.key());
    if (index < kMaxRangeConditionCount) request.add_conditions()->set_prefix("north/{tag}/");
  }
  EXPECT_TRUE(validate_request(request, map));
  request.add_conditions()->set_key("north/a");
  EXPECT_EQ(validate_request(request, map).error().message,
            "the request has 10001 conditions on keys; the limit is 10000");
  request.add_mutations();
  EXPECT_EQ(validate_request(request, map).error().message,
            "the request has 10001 mutations; the limit is 10000");
}

TEST_F(ApiServiceTest, RefusesAnOutcomeScanThatStartsAmongRecords) {
  for (const char* token : {"Bearer office", "Bearer writer"}) {
    expect_refusal(
        call_method("RecordService/Scan", R"({"outcomeKeyspace": "north", "startKey": "north/office17/"})",
                    {{"authorization", token}}),
        400, "must be U+0001 and a transaction id");
  }
  expect_refusal(call_method("RecordService/Scan", R"({"outcomeKeyspace": "north"})",
                             {{"authorization", "Bearer office"}}),
                 403, "not within one prefix");
}

TEST_F(ApiServiceTest, FeedTokenWithAVolumeThatTheMapLacksExpiresOnlyOnceTheControllersAgree) {
  wire::MapUpdate update = map.make_complete_update();
  update.set_revision(2);
  const auto add_keyspace = [&](wire::KeyspaceInfo& keyspace, const std::string& name, VolumeId volume) {
    keyspace.set_name(name);
    keyspace.set_first_volume(volume);
    keyspace.set_volume_count(1);
  };
  add_keyspace(*update.mutable_settings()->mutable_keyspaces(0), "north", 1);
  ASSERT_TRUE(map.apply(update));
  add_keyspace(*update.mutable_settings()->add_keyspaces(), "titles", 2);
  ClusterMap later_map;
  ASSERT_TRUE(later_map.apply(update));
  const std::string body = fmt::format(
      R"({{"token": "{}"}})",
      ChangePosition::parse_request(later_map, {}, runtime.get_wall_micros()).value().format_token());
  expect_refusal(call_method("RecordService/ReadChanges", body), 503, "cluster map lacks");
  runtime.advance_time(1min);
  expect_refusal(call_method("RecordService/ReadChanges", body), 503, "");
  v1::ListEventsResponse events;
  events.set_is_map_unconfirmed(true);
  admin_response = events.SerializeAsString();
  expect_refusal(call_method("RecordService/ReadChanges", body), 503, "");
  events.Clear();
  events.add_events()->set_map_revision(3);
  admin_response = events.SerializeAsString();
  expect_refusal(call_method("RecordService/ReadChanges", body), 503, "");
  admin_response = "";
  expect_refusal(call_method("RecordService/ReadChanges", body), 409, "token has expired");
}

TEST_F(ApiServiceTest, MetricsRefuseATokenWithPrefixes) {
  const auto handler = service.accept_request(
      {.method = "GET", .target = "/metrics", .headers = {{"authorization", "Bearer office"}}});
  ASSERT_FALSE(handler);
  expect_refusal(handler.error(), 403, "/metrics needs a token without prefixes");
}

TEST_F(ApiServiceTest, AcceptsARestoredOutcomeWithTheMaximumOfResults) {
  v1::PutOutcomesRequest request;
  request.set_keyspace("north");
  v1::PutOutcomesRequest::Outcome& outcome = *request.add_outcomes();
  outcome.set_cell_id("t");
  outcome.mutable_value()->resize(kMaxOperationCount * kMaxKeyBytes);
  EXPECT_TRUE(validate_request(request, map));
}

TEST_F(ApiServiceTest, RefusesInvalidHeaders) {
  admin_response = "";
  const std::vector<std::tuple<std::string, std::string, int, std::string>> cases = {
      {"authorization", "", 401, "Bearer TOKEN"},
      {"authorization", "Bearer other", 401, "unknown or revoked"},
      {"content-type", "application/grpc", 415, "application/grpc"},
      {"content-type", "application/json; charset=latin1", 415, "latin1"},
      {"content-encoding", "gzip", 501, "identity"},
      {"connect-protocol-version", "2", 400, "expected 1"},
      {"connect-timeout-ms", "-1", 400, "positive integer"},
      {"connect-timeout-ms", "12345678901", 400, "10 digits"},
      {"twinstore-priority", "resync", 400, "counter, batch or report"},
  };
  for (const auto& [name, value, status, message] : cases) {
    expect_refusal(call_method("RecordService/Get", kGetBody, {{name, value}}), status, message);
  }
  expect_refusal(call_method("RecordService/Other", "{}"), 404, "unknown path");
  EXPECT_EQ(
      service.accept_request({.method = "GET", .target = "/twinstore.v1.RecordService/Get"}).error().status,
      405);
}

TEST_F(ApiServiceTest, TokenLimitsRoleAndPriority) {
  const std::pair<std::string, std::string> reader{"authorization", "bearer reader"};
  expect_refusal(call_method("RecordService/Commit", kPutBody, {reader}), 403, "writer role");
  expect_refusal(call_method("RecordService/Get", kGetBody, {reader, {"twinstore-priority", "counter"}}), 403,
                 "limited to batch");
  expect_refusal(call_method("AdminService/CreateToken", "{}"), 403, "admin role");
  const std::string restore_put =
      fmt::format(R"({{"transactionId": "{}1", "mutations": [{{"key": "north/a", "delete": {{}}}}]}})",
                  make_restore_id_prefix(generate_restore_id()));
  expect_refusal(call_method("RecordService/Commit", restore_put), 403, "admin role");
  EXPECT_EQ(call_method("RecordService/Commit", R"({"conditions": [{"key": "north/a"}]})", {reader}).status,
            200);
  EXPECT_EQ(contexts.back().priority, WorkClass::kBatch);
}

TEST_F(ApiServiceTest, UnknownTokensShareOneLaterCallToTheControllers) {
  const HttpRequest head{
      .target = "/twinstore.v1.RecordService/Get",
      .headers = {{"authorization", "Bearer other"}, {"content-type", "application/json"}}};
  std::vector<int> statuses;
  for (int count = 0; count < 1000; ++count)
    service.accept_request(head).value()(
        "", [&](const HttpResponse& response) { statuses.push_back(response.status); });
  reply_to_last_admin_call();
  EXPECT_EQ(statuses.size(), 1) << "the reply may be older than the other requests";
  reply_to_last_admin_call();
  EXPECT_EQ(admin_calls.size(), 2);
  EXPECT_EQ(statuses, std::vector(1000, 401));
}

TEST_F(ApiServiceTest, RevocationTakesEffectWithTheNextMap) {
  admin_response = "";
  ASSERT_EQ(call_method("RecordService/Commit", kPutBody).status, 200);
  wire::MapUpdate update = map.make_complete_update();
  update.set_revision(2);
  update.mutable_settings()->mutable_tokens()->RemoveLast();
  ASSERT_TRUE(map.apply(update));
  EXPECT_EQ(call_method("RecordService/Commit", kPutBody).status, 401);
}

TEST_F(ApiServiceTest, DeadlineHasADefaultACapAndAMargin) {
  call_method("RecordService/Get", kGetBody, {{"content-type", "Application/JSON; charset=UTF-8"}});
  call_method("RecordService/Get", kGetBody, {{"connect-timeout-ms", "9999999999"}});
  EXPECT_EQ(contexts.at(0).deadline - runtime.now(), 2950ms);
  EXPECT_EQ(contexts.at(1).deadline - runtime.now(), 59950ms);
  call_method("RecordService/Get", kGetBody, {{"twinstore-priority", "report"}});
  EXPECT_EQ(contexts.at(2).deadline - runtime.now(), 2750ms);
}

TEST_F(ApiServiceTest, BusyReplyCarriesRetryAfter) {
  get_result = tl::unexpected(Error{ErrorCode::kResourceExhausted, "busy", 1200});
  const HttpResponse response = call_method("RecordService/Get", kGetBody);
  EXPECT_EQ(response.status, 429);
  EXPECT_EQ(response.body, R"({"code":"resource_exhausted","message":"busy"})");
  EXPECT_EQ(find_header(response.headers, "retry-after"), "2");
  EXPECT_EQ(parse_error_response(response).retry_after_ms, 1200);
}

TEST_F(ApiServiceTest, UnknownFieldsDoNotReachTheController) {
  v1::GetStatusRequest request;
  v1::GetStatusRequest::GetReflection()->MutableUnknownFields(&request)->AddVarint(1000, 1);
  call_method("AdminService/GetStatus", request.SerializeAsString(), {{"content-type", "application/proto"}});
  ASSERT_FALSE(admin_calls.empty());
  EXPECT_EQ(admin_calls.front().second.request(), "");
}

TEST_F(ApiServiceTest, StatusIsUnknownWhenNoControllerAnswers) {
  EXPECT_THAT(call_method("AdminService/GetStatus", "{}").body, HasSubstr(R"("health":"HEALTH_UNKNOWN")"));
  EXPECT_NE(admin_calls.at(0).first, admin_calls.at(1).first);
  EXPECT_EQ(admin_calls[0].second.token_name(), "writer");
}

TEST_F(ApiServiceTest, MutatingAdminCallGoesOnceToAControllerThatAnswered) {
  wire::AdminCall call;
  call.set_method("DrainDisk");
  Result<std::string> result;
  const auto forward_call = [&] {
    forwarder.forward_call(call, runtime.now() + 3s, [&](auto reply) { result = reply; });
  };
  const auto count_sent_calls = [&] {
    return std::ranges::count(admin_calls, "DrainDisk",
                              [](const auto& sent) { return sent.second.method(); });
  };
  forward_call();
  runtime.advance_time(3s);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(count_sent_calls(), 0);

  forward_call();
  runtime.advance_time(400ms);
  const PeerId live_controller = admin_calls.back().first;
  reply_to_last_admin_call();
  runtime.advance_time(3s);
  EXPECT_EQ(admin_calls.back().first, live_controller);
  EXPECT_EQ(count_sent_calls(), 1);
  EXPECT_TRUE(is_outcome_unknown(result.error()));
}

TEST_F(ApiServiceTest, HungReadLogFailsReadsByTheirDeadlines) {
  ApiService logged{runtime, *this, forwarder, admission,
                    memory,  *this, monitor,   [](std::string_view) { return Result<>(); }};
  get_result->add_records()->set_key("north/a");
  std::vector<int> statuses;
  const auto start_get = [&](const char* timeout_ms) {
    logged
        .accept_request({.target = "/twinstore.v1.RecordService/Get",
                         .headers = {{"authorization", "Bearer writer"},
                                     {"content-type", "application/json"},
                                     {"connect-timeout-ms", timeout_ms}}})
        .value()(kGetBody, [&](const HttpResponse& response) { statuses.push_back(response.status); });
  };
  runtime.blocking_work_duration = 1min;
  start_get("200");
  start_get("60000");
  runtime.advance_time(200ms);
  EXPECT_THAT(statuses, testing::ElementsAre(503));
  runtime.advance_time(1s);
  start_get("60000");
  EXPECT_THAT(statuses, testing::ElementsAre(503, 503, 503));

  runtime.blocking_work_duration = 0s;
  runtime.advance_time(1min);
  start_get("200");
  runtime.advance_time(0s);
  EXPECT_THAT(statuses, testing::ElementsAre(503, 503, 503, 200));
}

TEST_F(ApiServiceTest, BodyHasThePriorityOfItsCallAndItsRefusalIsCounted) {
  const auto accept_get = [&](const std::string& token) {
    return service
        .accept_request(
            {.target = "/twinstore.v1.RecordService/Get",
             .headers = {{"authorization", "Bearer " + token}, {"content-type", "application/json"}}})
        .value();
  };
  EXPECT_EQ(accept_get("reader").priority, WorkClass::kBatch);
  EXPECT_EQ(service.accept_request({.method = "GET", .target = "/healthz"}).value().priority,
            WorkClass::kReport);
  accept_get("writer").record_refusal({ErrorCode::kResourceExhausted, "no space"});
  EXPECT_EQ(admission.get_counts(WorkClass::kCounter).refused_count, 1);
}

TEST(ConnectProtocolTest, ProxyErrorLeavesTheOutcomeUnknown) {
  EXPECT_TRUE(is_outcome_unknown(parse_error_response({.status = 503, .body = "<html>"})));
  EXPECT_EQ(parse_error_response({.status = 429, .headers = {{"retry-after", "2"}}}).retry_after_ms, 2000);
  for (const ErrorCode code :
       {ErrorCode::kUnavailable, ErrorCode::kResourceExhausted, ErrorCode::kInvalidArgument}) {
    const HttpResponse refusal = make_error_response({code, "refused"});
    EXPECT_EQ(parse_error_response(refusal).code, code);
    EXPECT_TRUE(is_outcome_unknown(parse_error_response({.status = refusal.status, .body = refusal.body})));
    EXPECT_TRUE(is_outcome_unknown(parse_error_response({.status = refusal.status})));
  }
  EXPECT_FALSE(
      find_header(make_error_response({ErrorCode::kDeadlineExceeded, ""}).headers, "twinstore-not-applied"));
}

TEST_F(ApiServiceTest, ListsRestoresOnlyFromAConfirmedMap) {
  EXPECT_EQ(call_method("AdminService/ListRestores", "{}").status, 200);
  map_confirmation = make_error(ErrorCode::kUnavailable, "unconfirmed");
  EXPECT_EQ(call_method("AdminService/ListRestores", "{}").status, 503);
  map_confirmation = {};
  has_recent_map = false;
  EXPECT_EQ(call_method("AdminService/ListRestores", "{}").status, 503);
}

}  // namespace
}  // namespace twinstore
