#include "client/client.h"

#include <algorithm>

#include "client/call_dispatcher.h"
#include "common/keys.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

// A large value goes straight to its owner. Through a coordinator at the other site, it would cross the link
// twice.
std::string_view select_routing_key(const v1::CommitRequest& request) {
  if (request.mutations().empty())
    return request.conditions().empty() ? std::string_view() : get_condition_key(request.conditions(0));
  const auto get_value_bytes = [](const v1::Mutation& mutation) {
    return mutation.put().data().size() + mutation.put().text().size();
  };
  const v1::Mutation& largest = *std::ranges::max_element(request.mutations(), {}, get_value_bytes);
  return (get_value_bytes(largest) >= kMinOwnerRoutedBytes ? largest : request.mutations(0)).key();
}

// A record call that is answered from a few volumes.
CallRequest make_record_call(std::string_view method, const google::protobuf::Message& request,
                             std::string_view routing_key) {
  return {.target = std::string(kRecordServicePath).append(method),
          .body = request.SerializeAsString(),
          .routing_key = routing_key,
          .is_hedged = true};
}

uint32_t rank_status(const std::string& body) {
  v1::GetStatusResponse status;
  if (!status.ParseFromString(body)) return 0;
  return status.is_map_unconfirmed() ? status.counters().reporting_node_count() : kConfirmedRank;
}

uint32_t rank_events(const std::string& body) {
  v1::ListEventsResponse events;
  return events.ParseFromString(body) && !events.is_map_unconfirmed() ? kConfirmedRank : 0;
}

}  // namespace

Client::Client(Runtime& runtime, HttpClient& http_client, ClientConfig config, ClientOptions options)
    : runtime_(runtime),
      dispatcher_(std::make_unique<CallDispatcher>(runtime, http_client, std::move(config), options)),
      verifies_unconfirmed_replies_(options.verify_unconfirmed_replies) {}

Client::~Client() = default;

void Client::get(const v1::GetRequest& request, CallOptions options, Completion<v1::GetResponse> done) {
  const std::string_view key = request.keys().empty() ? std::string_view() : request.keys(0);
  dispatcher_->start_call(make_record_call("Get", request, key), options, decode_response(std::move(done)));
}

void Client::commit(const v1::CommitRequest& request, CallOptions options,
                    Completion<v1::CommitResponse> done) {
  CallRequest call = make_record_call("Commit", request, select_routing_key(request));
  call.is_read_only = request.mutations().empty();
  dispatcher_->start_call(std::move(call), options, decode_response(std::move(done)));
}

void Client::get_transaction(const v1::GetTransactionRequest& request, CallOptions options,
                             Completion<v1::CommitResponse> done) {
  const std::string& key = request.outcome_key().empty() ? request.key() : request.outcome_key();
  CallRequest call = make_record_call("GetTransaction", request, key);
  call.is_read_only = !request.abort_if_absent();
  dispatcher_->start_call(std::move(call), options, decode_response(std::move(done)));
}

void Client::scan(const v1::ScanRequest& request, CallOptions options, Completion<v1::ScanResponse> done) {
  // Any node can serve a page, but the one that served the previous page is fastest. The prefix, as a
  // routing key, selects the same node each time.
  CallRequest call = make_record_call("Scan", request, request.prefix());
  // A search of one volume, as inside a transaction, is as short as a Get.
  call.is_hedged = request.single_page() && is_tagged_prefix(request.prefix());
  dispatcher_->start_call(std::move(call), options, decode_response(std::move(done)));
}

void Client::read_changes(const v1::ReadChangesRequest& request, CallOptions options,
                          Completion<v1::ReadChangesResponse> done) {
  CallRequest call = make_record_call("ReadChanges", request, {});
  call.is_hedged = false;
  dispatcher_->start_call(std::move(call), options, decode_response(std::move(done)));
}

void Client::get_routes(CallOptions options, Completion<v1::GetRoutesResponse> done) {
  dispatcher_->start_call({.target = fmt::format("{}GetRoutes", kRecordServicePath)}, options,
                          decode_response(std::move(done)));
}

void Client::get_statistics(CallOptions options, Completion<v1::GetStatisticsResponse> done) {
  dispatcher_->start_call(
      {.target = fmt::format("{}GetStatistics", kMonitorServicePath), .prefers_confirmed_node = true},
      options, decode_response(std::move(done)));
}

void Client::search_read_log(const v1::SearchReadLogRequest& request, CallOptions options,
                             Completion<v1::SearchReadLogResponse> done) {
  dispatcher_->start_call(
      {.target = fmt::format("{}SearchReadLog", kMonitorServicePath), .body = request.SerializeAsString()},
      options, decode_response(std::move(done)));
}

void Client::put_outcomes(const v1::PutOutcomesRequest& request, CallOptions options,
                          Completion<v1::PutOutcomesResponse> done) {
  const std::string keyspace_prefix = request.filter().keyspace() + '/';
  dispatcher_->start_call({.target = fmt::format("{}PutOutcomes", kRestoreServicePath),
                           .body = request.SerializeAsString(),
                           .routing_key = keyspace_prefix,
                           .routing_hash = request.filter().volume_index(),
                           .is_read_only = false},
                          options, decode_response(std::move(done)));
}

void Client::send_backup_call(std::string_view method, const google::protobuf::Message& request,
                              CallOptions options, Completion<std::string> done) {
  dispatcher_->start_call({.target = fmt::format("/twinstore.wire.BackupService/{}", method),
                           .body = request.SerializeAsString()},
                          options, std::move(done));
}

void Client::send_admin_call(std::string_view method, const google::protobuf::Message& request,
                             CallOptions options, Completion<std::string> done) {
  const bool is_read_only = is_read_only_admin_method(method);
  CallRequest call{.target = std::string(kAdminServicePath).append(method),
                   .body = request.SerializeAsString(),
                   .is_read_only = is_read_only,
                   .is_idempotent = is_read_only,
                   .prefers_confirmed_node = true};
  if (verifies_unconfirmed_replies_ && (method == "GetStatus" || method == "ListEvents"))
    return dispatcher_->start_ranked_call(call, options, method == "GetStatus" ? rank_status : rank_events,
                                          std::move(done));
  dispatcher_->start_call(std::move(call), options, std::move(done));
}

std::string Client::generate_transaction_id() {
  const uint64_t high = runtime_.generate_random();
  return fmt::format("{:016x}{:016x}", high, runtime_.generate_random());
}

const ClientStatistics& Client::get_statistics() const { return dispatcher_->get_statistics(); }

}  // namespace twinstore
