#include "node/request_monitor.h"

#include <spdlog/spdlog.h>

#include "common/connect_protocol.h"
#include "common/keys.h"
#include "common/text.h"
#include "node/load_profile.h"

namespace twinstore {
namespace {

constexpr Duration kSlowCounterDuration = 100ms;
constexpr Duration kSlowBackgroundDuration = 1s;
// Of a longer list of keys, evenly spaced ones are counted.
constexpr int kMaxCountedKeyCount = 8;
constexpr size_t kMaxOfficeBytes = 64;
// A name that leads in the cluster may rank lower on one node.
constexpr size_t kReportedRowCount = 3 * size_t{kMaxLoadListLength};
constexpr int kUnauthenticatedStatus = 401;
constexpr int kDeniedStatus = 403;
constexpr int kBusyStatus = 429;

enum OfficeColumn : uint8_t { kRequests, kOperations, kBytes, kOfficeConflicts, kRefusals, kCommits };
enum KeyColumn : uint8_t { kReads, kWrites, kKeyConflicts };

std::string_view get_key(const std::string& key) { return key; }
std::string_view get_key(const auto& operation) { return operation.key(); }

double to_milliseconds(Duration duration) { return duration / 1.0ms; }

void add_stages(const RequestTrace& trace, Time end_time, v1::SlowRequest& request) {
  Time time = trace.arrival_time;
  // A stage that has not ended lasted until the reply.
  const auto add_stage = [&](const char* name, std::optional<Time> stage_end_time) {
    const Time next_time = std::clamp(stage_end_time.value_or(end_time), time, end_time);
    v1::SlowRequest::Stage& stage = *request.add_stages();
    stage.set_name(name);
    stage.set_duration_ms(to_milliseconds(next_time - std::exchange(time, next_time)));
    return stage_end_time.has_value();
  };
  if (!add_stage("receive", trace.body_time) || !add_stage("queue", trace.start_time)) return;
  // The coordinator may be another node, so the time in transit counts toward the next stage.
  if (trace.lock_duration)
    add_stage("lock", std::min(time + *trace.lock_duration, trace.result_time.value_or(end_time)));
  if (add_stage(trace.lock_duration ? "commit" : "execute", trace.result_time)) add_stage("reply", end_time);
}

std::string describe_omissions(uint64_t count) {
  return count == 0 ? "" : fmt::format(" ({} such lines omitted before this one)", count);
}

}  // namespace

RequestMonitor::Trace RequestMonitor::start_trace(const HttpRequest& head, std::string_view method,
                                                  bool is_record_call) {
  last_id_.micros = std::max(last_id_.micros + 1, runtime_.get_wall_micros());
  auto trace = std::make_shared<RequestTrace>();
  trace->id = last_id_;
  trace->method = method;
  trace->is_record_call = is_record_call;
  trace->address = head.source_address;
  trace->arrival_time = runtime_.get_task_time();
  return trace;
}

Result<> RequestMonitor::identify_caller(const HttpHeaders& headers, const Credential& credential,
                                         RequestTrace& trace) {
  trace.token_name = credential.name();
  trace.office = get_office(headers, credential).substr(0, kMaxOfficeBytes);
  // A header may hold any byte, and a protobuf string may not.
  if (!is_valid_utf8(trace.office)) trace.office = quote_text(trace.office);
  const std::optional<std::string_view> actor = find_header(headers, kActorHeader);
  if (!actor) return {};
  return decode_actor(*actor).map([&](std::string decoded) { trace.actor = std::move(decoded); });
}

template <typename Operations>
void RequestMonitor::record_operations(const Operations& operations, size_t column, RequestTrace& trace) {
  trace.operation_count += operations.size();
  HeavyHitters::Counts counts{};
  counts.at(column) = 1;
  const Time now = runtime_.get_task_time();
  const int stride = 1 + std::max(operations.size() - 1, 0) / kMaxCountedKeyCount;
  // The offset varies, so that no position in a request is always skipped.
  for (int index = static_cast<int>(trace.id.micros % stride); index < operations.size(); index += stride) {
    // A range condition has no key.
    if (const std::string_view key = get_key(operations[index]); !key.empty())
      keys_.add_weight(key, 1, counts, now);
  }
  if (trace.first_key.empty() && !operations.empty()) trace.first_key = get_key(operations[0]);
}

void RequestMonitor::record_keys(const v1::GetRequest& request, RequestTrace& trace) {
  record_operations(request.keys(), kReads, trace);
}

void RequestMonitor::record_keys(const v1::CommitRequest& request, RequestTrace& trace) {
  record_operations(request.mutations(), kWrites, trace);
  record_operations(request.conditions(), kReads, trace);
}

Completion<v1::CommitResponse> RequestMonitor::observe_outcome(RequestTrace& trace,
                                                               Completion<v1::CommitResponse> done) {
  return [this, &trace, done = std::move(done)](Result<v1::CommitResponse> result) {
    trace.has_outcome = result.has_value();
    trace.has_failed_condition = result && result->outcome() == v1::OUTCOME_CONDITION_FAILED;
    HeavyHitters::Counts counts{};
    counts[kKeyConflicts] = 1;
    for (int index = 0; result && index < std::min(result->conflicts_size(), kMaxCountedKeyCount); ++index)
      conflicts_.add_weight(result->conflicts(index).key(), 1, counts, runtime_.get_task_time());
    done(std::move(result));
  };
}

HttpResponder RequestMonitor::observe_response(Trace trace, HttpResponder respond) {
  return [this, trace = std::move(trace), respond = std::move(respond)](HttpResponse response) {
    respond(finish_trace(*trace, std::move(response)));
  };
}

HttpResponse RequestMonitor::finish_trace(const RequestTrace& trace, HttpResponse response) {
  const Time now = runtime_.get_task_time();
  response.headers.emplace_back(kRequestIdHeader, trace.id.format());
  if (response.status == kUnauthenticatedStatus || response.status == kDeniedStatus)
    record_denial(trace, response, now);
  if (!trace.is_record_call || trace.token_name.empty()) return response;

  totals_.set_commit_count(totals_.commit_count() + (trace.has_outcome ? 1 : 0));
  totals_.set_conflict_count(totals_.conflict_count() + (trace.has_failed_condition ? 1 : 0));
  HeavyHitters::Counts counts{};
  counts[kRequests] = 1;
  counts[kOperations] = trace.operation_count;
  counts[kBytes] = trace.body_bytes + response.body.size();
  counts[kOfficeConflicts] = trace.has_failed_condition ? 1 : 0;
  counts[kRefusals] = response.status == kBusyStatus ? 1 : 0;
  counts[kCommits] = trace.has_outcome ? 1 : 0;
  offices_.add_weight(trace.office, 1 + counts[kOperations] + counts[kBytes] / kBytesPerUnitOfLoad, counts,
                      now);
  if (now - trace.arrival_time >
      (trace.priority == WorkClass::kCounter ? kSlowCounterDuration : kSlowBackgroundDuration))
    record_slow_request(trace, response, now);
  return response;
}

void RequestMonitor::record_denial(const RequestTrace& trace, const HttpResponse& response, Time now) {
  totals_.set_denied_request_count(totals_.denied_request_count() + 1);
  const std::optional<uint64_t> omitted_count = denial_limiter_.try_add_line(trace.address, now);
  if (!omitted_count) return;
  // The message of a permission_denied may name a key.
  const std::string reason = response.status == kDeniedStatus
                                 ? fmt::format("permission_denied for token {}", trace.token_name)
                                 : "unauthenticated: " + parse_error_response(response).message;
  spdlog::warn("denied request {}: {} from {}: {}{}", trace.id.format(), trace.method, trace.address, reason,
               describe_omissions(*omitted_count));
}

void RequestMonitor::record_slow_request(const RequestTrace& trace, HttpResponse& response, Time now) {
  totals_.set_slow_request_count(totals_.slow_request_count() + 1);
  v1::SlowRequest request;
  add_stages(trace, now, request);
  std::string timing;
  for (const v1::SlowRequest::Stage& stage : request.stages())
    timing += fmt::format("{}{};dur={:.1f}", timing.empty() ? "" : ", ", stage.name(), stage.duration_ms());
  response.headers.emplace_back("server-timing", timing);
  const std::optional<uint64_t> omitted_count = slow_request_limiter_.try_add_line(trace.office, now);
  if (!omitted_count) return;

  request.set_request_id(trace.id.format());
  request.set_time_micros(trace.id.micros);
  request.set_method(std::string(trace.method));
  request.set_token_name(trace.token_name);
  request.set_office(trace.office);
  if (!trace.first_key.empty()) request.set_key(trace.first_key);
  request.set_http_status(response.status);
  request.set_duration_ms(to_milliseconds(now - trace.arrival_time));
  request.set_last_voting_volume(trace.last_voting_volume);
  if (trace.last_voting_volume != 0)
    timing += fmt::format("; last vote from volume {}", trace.last_voting_volume);
  spdlog::info("slow request {}: {} from {}, token {}, office {}: status {} after {:.1f} ms: {}{}",
               request.request_id(), trace.method, trace.address, trace.token_name, quote_text(trace.office),
               response.status, request.duration_ms(), timing, describe_omissions(*omitted_count));
  slow_requests_.push_front(std::move(request));
  if (slow_requests_.size() > kMaxLoadListLength) slow_requests_.pop_back();
}

void RequestMonitor::add_key_rows(const HeavyHitters& keys,
                                  google::protobuf::RepeatedPtrField<v1::KeyLoad>& rows) const {
  const Time now = runtime_.now();
  const double seconds = HeavyHitters::get_window_seconds(now);
  for (const auto& [key, weight, counts] : keys.list_heaviest(kReportedRowCount, now)) {
    v1::KeyLoad& row = *rows.Add();
    row.set_key(key);
    row.set_keyspace(std::string(get_keyspace_name(key)));
    row.set_volume(map_.find_key_volume(key));
    row.set_reads_per_second(static_cast<double>(counts[kReads]) / seconds);
    row.set_writes_per_second(static_cast<double>(counts[kWrites]) / seconds);
    row.set_conflicts_per_second(static_cast<double>(counts[kKeyConflicts]) / seconds);
  }
}

void RequestMonitor::fill_statistics(v1::NodeStatistics& statistics) const {
  statistics.MergeFrom(totals_);
  const Time now = runtime_.now();
  const auto get_rate = [seconds = HeavyHitters::get_window_seconds(now)](uint64_t count) {
    return static_cast<double>(count) / seconds;
  };
  v1::LoadProfile& load = *statistics.mutable_load();
  const HeavyHitters::Counts totals = offices_.get_totals(now);
  load.set_commits_per_second(get_rate(totals[kCommits]));
  load.set_conflicts_per_second(get_rate(totals[kOfficeConflicts]));
  for (const auto& [office, weight, counts] : offices_.list_heaviest(kReportedRowCount, now)) {
    v1::OfficeLoad& row = *load.add_offices();
    row.set_office(office);
    row.set_requests_per_second(get_rate(counts[kRequests]));
    row.set_operations_per_second(get_rate(counts[kOperations]));
    row.set_bytes_per_second(get_rate(counts[kBytes]));
    row.set_conflicts_per_second(get_rate(counts[kOfficeConflicts]));
    row.set_refusals_per_second(get_rate(counts[kRefusals]));
  }
  add_key_rows(keys_, *load.mutable_hot_keys());
  add_key_rows(conflicts_, *load.mutable_contended_keys());
  load.mutable_slow_requests()->Add(slow_requests_.begin(), slow_requests_.end());
}

}  // namespace twinstore
