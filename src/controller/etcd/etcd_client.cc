#include "controller/etcd/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <boost/json.hpp>
#include <stdexcept>

namespace twinstore {
namespace {

namespace json = boost::json;

constexpr Duration kMaintenanceTimeout = 2s;
constexpr Duration kDefragmentationTimeout = 30s;
constexpr size_t kMaxErrorBytes = 300;

// The gateway omits fields that have their default value, and writes 64-bit integers as strings.
// These accessors throw if a field has another type.
std::string get_string(const json::value& object, std::string_view name) {
  const json::value* field = object.as_object().if_contains(name);
  return field ? std::string(field->as_string()) : std::string();
}

uint64_t get_integer(const json::value& object, std::string_view name) {
  const std::string text = get_string(object, name);
  return text.empty() ? 0 : std::stoull(text);
}

bool get_boolean(const json::value& object, std::string_view name) {
  const json::value* field = object.as_object().if_contains(name);
  return field != nullptr && field->as_bool();
}

std::string get_bytes(const json::value& object, std::string_view name) {
  std::string bytes;
  if (!absl::Base64Unescape(get_string(object, name), &bytes)) throw std::invalid_argument("invalid base64");
  return bytes;
}

const json::array& get_array(const json::value& object, std::string_view name) {
  static const json::array kEmpty;
  const json::value* field = object.as_object().if_contains(name);
  return field ? field->as_array() : kEmpty;
}

json::object encode_range(const EtcdKeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

json::object encode_key_value(const EtcdKeyValue& entry) {
  return {{"key", absl::Base64Escape(entry.key)}, {"value", absl::Base64Escape(entry.value)}};
}

json::object encode_condition(const EtcdTransaction& transaction) {
  if (transaction.condition == EtcdTransaction::Condition::kEqual) {
    json::object comparison = encode_key_value(transaction.subject);
    comparison["target"] = "VALUE";
    comparison["result"] = "EQUAL";
    return comparison;
  }
  return {{"key", absl::Base64Escape(transaction.subject.key)},
          {"target", "VERSION"},
          {"result", transaction.condition == EtcdTransaction::Condition::kAbsent ? "EQUAL" : "GREATER"},
          {"version", "0"}};
}

Result<> ignore_reply(const json::value& /*reply*/) { return {}; }

// etcd reports a proposal that timed out as UNAVAILABLE although it may still commit, so every error
// that it returns becomes kUnknown.
template <typename T, typename Parser>
void send_request(HttpClient& http, const std::string& origin, HttpRequest request, Duration timeout,
                  Parser parse, Completion<T> done) {
  const auto parse_response = [path = request.target, parse](const HttpResponse& response) -> Result<T> {
    if (response.status != 200) {
      return make_error(ErrorCode::kUnknown, "etcd {} returned HTTP {}: {}", path, response.status,
                        response.body.substr(0, kMaxErrorBytes));
    }
    try {
      return parse(json::parse(response.body));
    } catch (const std::exception& error) {
      return make_error(ErrorCode::kUnknown, "etcd {} returned a malformed reply: {}", path, error.what());
    }
  };
  http.send(origin, std::move(request), timeout,
            [parse_response, done = std::move(done)](const Result<HttpResponse>& response) {
              done(response.and_then(parse_response));
            });
}

template <typename T, typename Parser>
void call_gateway(HttpClient& http, const std::string& origin, const char* path, const json::object& request,
                  Duration timeout, Parser parse, Completion<T> done) {
  send_request(
      http, origin,
      {.target = path, .headers = {{"content-type", "application/json"}}, .body = json::serialize(request)},
      timeout, parse, std::move(done));
}

}  // namespace

void EtcdClient::get_status(Duration timeout, Completion<EtcdMemberStatus> done) {
  const auto parse = [](const json::value& reply) {
    const auto is_space_alarm = [](const json::value& error) {
      return error.as_string().find("NOSPACE") != json::string::npos;
    };
    return EtcdMemberStatus{
        .member_id = get_integer(reply.at("header"), "member_id"),
        .leader_id = get_integer(reply, "leader"),
        .term = get_integer(reply, "raftTerm"),
        .applied_index = get_integer(reply, "raftAppliedIndex"),
        .revision = get_integer(reply.at("header"), "revision"),
        .file_bytes = get_integer(reply, "dbSize"),
        .used_bytes = get_integer(reply, "dbSizeInUse"),
        .has_space_alarm = std::ranges::any_of(get_array(reply, "errors"), is_space_alarm)};
  };
  call_gateway(http_, origin_, "/v3/maintenance/status", {}, timeout, parse, std::move(done));
}

// The gateway has no such call. etcd publishes raft.Status, with hexadecimal ids, among its Go expvars.
void EtcdClient::get_leader_progress(Completion<EtcdLeaderProgress> done) {
  const auto parse = [](const json::value& reply) -> Result<EtcdLeaderProgress> {
    const auto parse_id = [](std::string_view text) { return std::stoull(std::string(text), nullptr, 16); };
    const json::value& status = reply.at("raft.status");
    if (status.at("raftState") != "StateLeader") {
      return make_error(ErrorCode::kFailedPrecondition, "the etcd member is not the leader");
    }
    EtcdLeaderProgress progress{.leader_id = parse_id(status.at("id").as_string()),
                                .term = status.at("term").to_number<uint64_t>(),
                                .commit_index = status.at("commit").to_number<uint64_t>()};
    for (const auto& [id, member] : status.at("progress").as_object()) {
      progress.match_indexes[parse_id(id)] = member.at("match").to_number<uint64_t>();
    }
    return progress;
  };
  send_request(http_, origin_, {.method = "GET", .target = "/debug/vars"}, kMaintenanceTimeout, parse,
               std::move(done));
}

void EtcdClient::get_sync_totals(Completion<EtcdSyncTotals> done) {
  const auto parse = [](const HttpResponse& response) -> Result<EtcdSyncTotals> {
    EtcdSyncTotals totals;
    int field_count = 0;
    for (absl::string_view line : absl::StrSplit(response.body, '\n')) {
      if (!absl::ConsumePrefix(&line, "etcd_disk_wal_fsync_duration_seconds_")) continue;
      if ((absl::ConsumePrefix(&line, "count ") && absl::SimpleAtod(line, &totals.count)) ||
          (absl::ConsumePrefix(&line, "sum ") && absl::SimpleAtod(line, &totals.seconds)))
        ++field_count;
    }
    if (field_count == 2) return totals;
    return make_error(ErrorCode::kUnknown, "etcd /metrics returned HTTP {} without sync durations",
                      response.status);
  };
  http_.send(origin_, {.method = "GET", .target = "/metrics"}, kMaintenanceTimeout,
             [parse, done = std::move(done)](const Result<HttpResponse>& response) {
               done(response.and_then(parse));
             });
}

void EtcdClient::commit_barrier(Duration timeout, Completion<> done) {
  call_gateway(http_, origin_, "/v3/kv/deleterange", {{"key", absl::Base64Escape("barrier")}}, timeout,
               ignore_reply, std::move(done));
}

void EtcdClient::read_range(const EtcdKeyRange& range, int limit, Duration timeout,
                            Completion<EtcdPage> done) {
  json::object request = encode_range(range);
  request["limit"] = limit;
  const auto parse = [](const json::value& reply) {
    EtcdPage page{.has_more = get_boolean(reply, "more")};
    for (const json::value& entry : get_array(reply, "kvs")) {
      page.entries.push_back({get_bytes(entry, "key"), get_bytes(entry, "value")});
    }
    return page;
  };
  call_gateway(http_, origin_, "/v3/kv/range", request, timeout, parse, std::move(done));
}

void EtcdClient::commit_transaction(const EtcdTransaction& transaction, Duration timeout,
                                    Completion<uint64_t> done) {
  json::array operations;
  for (const EtcdKeyValue& entry : transaction.puts) {
    operations.emplace_back(json::object{{"request_put", encode_key_value(entry)}});
  }
  if (transaction.deletion) {
    operations.emplace_back(json::object{{"request_delete_range", encode_range(*transaction.deletion)}});
  }
  json::object request;
  request["compare"].emplace_array().emplace_back(encode_condition(transaction));
  request["success"] = std::move(operations);
  const auto parse = [key = transaction.subject.key](const json::value& reply) -> Result<uint64_t> {
    const uint64_t revision = get_integer(reply.at("header"), "revision");
    if (get_boolean(reply, "succeeded")) return revision;
    return make_error(ErrorCode::kAborted, "etcd key {} does not have the expected value", key);
  };
  call_gateway(http_, origin_, "/v3/kv/txn", request, timeout, parse, std::move(done));
}

void EtcdClient::compact_history(uint64_t revision, Completion<> done) {
  call_gateway(http_, origin_, "/v3/kv/compaction",
               {{"revision", std::to_string(revision)}, {"physical", true}}, kMaintenanceTimeout,
               ignore_reply, std::move(done));
}

void EtcdClient::defragment_database(Completion<> done) {
  call_gateway(http_, origin_, "/v3/maintenance/defragment", {}, kDefragmentationTimeout, ignore_reply,
               std::move(done));
}

void EtcdClient::list_space_alarms(Completion<std::vector<uint64_t>> done) {
  const auto parse = [](const json::value& reply) {
    std::vector<uint64_t> member_ids;
    for (const json::value& alarm : get_array(reply, "alarms")) {
      if (get_string(alarm, "alarm") == "NOSPACE") member_ids.push_back(get_integer(alarm, "memberID"));
    }
    return member_ids;
  };
  call_gateway(http_, origin_, "/v3/maintenance/alarm", {{"action", "GET"}}, kMaintenanceTimeout, parse,
               std::move(done));
}

void EtcdClient::disarm_space_alarm(uint64_t member_id, Completion<> done) {
  call_gateway(http_, origin_, "/v3/maintenance/alarm",
               {{"action", "DEACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", std::to_string(member_id)}},
               kMaintenanceTimeout, ignore_reply, std::move(done));
}

void EtcdClient::list_members(Completion<std::vector<EtcdMember>> done) {
  const auto parse = [](const json::value& reply) {
    std::vector<EtcdMember> members;
    for (const json::value& member : get_array(reply, "members")) {
      members.push_back({.id = get_integer(member, "ID"),
                         .name = get_string(member, "name"),
                         .peer_url = std::string(get_array(member, "peerURLs").at(0).as_string()),
                         .is_learner = get_boolean(member, "isLearner")});
    }
    return members;
  };
  call_gateway(http_, origin_, "/v3/cluster/member/list", {}, kMaintenanceTimeout, parse, std::move(done));
}

void EtcdClient::add_member(const std::string& peer_url, bool is_learner, Completion<uint64_t> done) {
  json::object request{{"isLearner", is_learner}};
  request["peerURLs"].emplace_array().emplace_back(peer_url);
  const auto parse = [](const json::value& reply) { return get_integer(reply.at("member"), "ID"); };
  call_gateway(http_, origin_, "/v3/cluster/member/add", request, kMaintenanceTimeout, parse,
               std::move(done));
}

void EtcdClient::promote_learner(uint64_t member_id, Completion<> done) {
  call_gateway(http_, origin_, "/v3/cluster/member/promote", {{"ID", std::to_string(member_id)}},
               kMaintenanceTimeout, ignore_reply, std::move(done));
}

void EtcdClient::remove_member(uint64_t member_id, Completion<> done) {
  call_gateway(http_, origin_, "/v3/cluster/member/remove", {{"ID", std::to_string(member_id)}},
               kMaintenanceTimeout, ignore_reply, std::move(done));
}

void EtcdClient::transfer_leadership(uint64_t member_id, Completion<> done) {
  call_gateway(http_, origin_, "/v3/maintenance/transfer-leadership",
               {{"targetID", std::to_string(member_id)}}, kMaintenanceTimeout, ignore_reply, std::move(done));
}

}  // namespace twinstore
