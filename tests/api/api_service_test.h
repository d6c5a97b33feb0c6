#pragma once

#include <gmock/gmock.h>

#include "common/token.h"
#include "node/api_service.h"
#include "tests/api/manual_runtime.h"

namespace twinstore {

class ApiServiceTest : public testing::Test, public RecordBackend, public Transport, public StatisticsSource {
 protected:
  ApiServiceTest() {
    wire::MapUpdate update;
    update.set_revision(1);
    update.set_is_complete(true);
    wire::ClusterSettings& settings = *update.mutable_settings();
    for (const char* site : {"north", "south"}) settings.add_site_names(site);
    settings.add_keyspaces()->set_name("north");
    wire::TokenInfo& office = *settings.add_tokens();
    office.set_name("office");
    office.set_hash(hash_token("office"));
    office.set_role(wire::ROLE_READER);
    office.add_prefixes("north/office17/");
    for (const auto& [name, role] : {std::pair{"reader", wire::ROLE_READER}, {"writer", wire::ROLE_WRITER}}) {
      wire::TokenInfo* token = settings.add_tokens();
      token->set_name(name);
      token->set_hash(hash_token(name));
      token->set_role(role);
      token->set_highest_priority(role == wire::ROLE_READER ? 1 : 0);
    }
    EXPECT_TRUE(map.apply(update));
  }

  [[nodiscard]] const ClusterMap& get_map() const override { return map; }
  [[nodiscard]] bool is_map_recent() override { return has_recent_map; }
  void confirm_map(RequestContext, Completion<> done) override { done(map_confirmation); }
  void get(RequestContext context, v1::GetRequest, Completion<v1::GetResponse> done) override {
    contexts.push_back(context);
    done(get_result);
  }
  void commit(RequestContext context, v1::CommitRequest, Completion<v1::CommitResponse> done) override {
    contexts.push_back(context);
    done(v1::CommitResponse());
  }
  void scan(RequestContext, v1::ScanRequest, Completion<v1::ScanResponse>) override { FAIL(); }
  void read_changes(RequestContext, v1::ReadChangesRequest,
                    Completion<v1::ReadChangesResponse> done) override {
    done(v1::ReadChangesResponse());
  }
  void put_outcomes(RequestContext, const v1::PutOutcomesRequest&,
                    Completion<v1::PutOutcomesResponse> done) override {
    done(v1::PutOutcomesResponse());
  }
  void get_transaction(RequestContext, v1::GetTransactionRequest, bool,
                       Completion<v1::CommitResponse>) override {
    FAIL();
  }

  void set_peer_address(PeerId, const std::string&) override {}
  void send(PeerId peer, Lane, const wire::PeerMessage& message) override {
    admin_calls.emplace_back(peer, message.admin_call());
    if (admin_response) runtime.post([this] { reply_to_last_admin_call(); });
  }
  [[nodiscard]] size_t get_queued_bytes(PeerId, Lane) const override { return 0; }

  [[nodiscard]] v1::NodeStatistics describe_node() const override { return {}; }
  void collect(Completion<v1::GetStatisticsResponse>) override { FAIL(); }

  // `headers` take precedence over the defaults.
  HttpResponse call_method(const std::string& method, std::string body, HttpHeaders headers = {}) {
    headers.insert(headers.end(), {{"authorization", "Bearer writer"}, {"content-type", "application/json"}});
    auto handler = service.accept_request({.target = "/twinstore.v1." + method, .headers = headers});
    if (!handler) return handler.error();
    HttpResponse response{.status = 0};
    (*handler)(std::move(body), [&](HttpResponse reply) { response = std::move(reply); });
    runtime.advance_time(0s);
    if (response.status == 0) runtime.advance_time(3s);
    return response;
  }

  void expect_refusal(const HttpResponse& response, int status, const std::string& message) {
    EXPECT_EQ(response.status, status) << message;
    EXPECT_EQ(find_header(response.headers, "twinstore-not-applied"), "true") << message;
    EXPECT_THAT(parse_error_response(response).message, testing::HasSubstr(message));
    EXPECT_TRUE(contexts.empty());
  }

  void reply_to_last_admin_call() {
    wire::AdminReply reply;
    reply.set_call_id(admin_calls.back().second.call_id());
    reply.set_response(admin_response.value_or(""));
    forwarder.handle_reply(admin_calls.back().first, reply);
  }

  ManualRuntime runtime;
  ClusterMap map;
  const Timing timing;
  LoadMonitor load{1, timing, runtime, *this, map};
  AdmissionController admission{AdmissionLaw::kOff, runtime, load};
  AdminForwarder forwarder{
      runtime, *this, map, {kFirstControllerId, kFirstControllerId + 1}, [](auto done) { done({}); }};
  MemoryBudget memory;
  RequestMonitor monitor{1, runtime, map};
  ApiService service{runtime, *this, forwarder, admission, memory, *this, monitor};
  Result<v1::GetResponse> get_result;
  bool has_recent_map = true;
  Result<> map_confirmation;
  // If set, a controller answers each call with it.
  std::optional<std::string> admin_response;
  std::vector<RequestContext> contexts;
  std::vector<std::pair<PeerId, wire::AdminCall>> admin_calls;
};

}  // namespace twinstore
