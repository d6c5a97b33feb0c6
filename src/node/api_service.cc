#include "node/api_service.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <charconv>

#include "admission/stopped_volumes.h"
#include "cluster/restore_history.h"
#include "cluster/restore_identity.h"
#include "common/address.h"
#include "common/commit_limits.h"
#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"
#include "feed/change_position.h"
#include "node/access_policy.h"
#include "node/dashboard.h"
#include "node/load_profile.h"
#include "node/metrics.h"
#include "node/request_validation.h"
#include "node/token_scope.h"
#include "scan/scan_request.h"
#include "transaction/transaction_plan.h"
#include "twinstore/v1/admin.pb.h"
#include "twinstore/wire/backup_task.pb.h"

namespace twinstore {
namespace {

namespace protobuf = google::protobuf;

constexpr Duration kDefaultTimeout = 3s;
constexpr std::string_view kReadinessPath = "/readyz";
// Any token may make a read-only admin call, and a controller then parses it on its event loop.
constexpr size_t kMaxReadOnlyAdminBytes = size_t{64} << 10;

// The part of `timeout` that is left for the reply to reach the client. Batch work and reports get more,
// because the event loop serves them last.
Duration get_reply_margin(WorkClass priority, Duration timeout) {
  return priority == WorkClass::kCounter ? std::min<Duration>(timeout / 20, 50ms)
                                         : std::min<Duration>(timeout / 4, 250ms);
}

Result<Duration> parse_timeout(const HttpHeaders& headers) {
  const auto header = find_header(headers, "connect-timeout-ms");
  if (!header) return kDefaultTimeout;
  uint64_t milliseconds = 0;
  const auto [end, error] = std::from_chars(header->begin(), header->end(), milliseconds);
  if (error != std::errc() || end != header->end() || header->size() > 10 || milliseconds == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Connect-Timeout-Ms is {}; expected a positive integer of at most 10 digits",
                      quote_text(*header));
  }
  return std::min<Duration>(std::chrono::milliseconds(milliseconds), kMaxTimeout);
}

Result<> check_protocol_headers(const HttpHeaders& headers) {
  if (const auto version = find_header(headers, "connect-protocol-version"); version && version != "1") {
    return make_error(ErrorCode::kInvalidArgument, "Connect-Protocol-Version is {}; expected 1",
                      quote_text(*version));
  }
  if (const auto encoding = find_header(headers, "content-encoding"); encoding && encoding != "identity") {
    return make_error(ErrorCode::kUnimplemented, "Content-Encoding is {}; the supported encoding is identity",
                      quote_text(*encoding));
  }
  return {};
}

// A refusal for which the Connect protocol prescribes the HTTP status.
HttpResponse make_http_refusal(int status, const Error& error, HttpHeaders headers = {}) {
  HttpResponse response = make_error_response(error);
  response.status = status;
  response.headers.insert(response.headers.end(), headers.begin(), headers.end());
  return response;
}

HttpResponse make_method_refusal(const HttpRequest& head, const char* allowed_method) {
  return make_http_refusal(405,
                           {ErrorCode::kUnimplemented, fmt::format("the HTTP method is {}; expected {}",
                                                                   quote_text(head.method), allowed_method)},
                           {{"allow", allowed_method}});
}

HttpResponder add_header(HttpResponder respond, std::string_view name) {
  return [respond = std::move(respond), name](HttpResponse response) {
    response.headers.emplace_back(name, "true");
    respond(std::move(response));
  };
}

v1::GetRoutesResponse list_owners(const ClusterMap& map) {
  v1::GetRoutesResponse routes;
  routes.set_revision(map.get_revision());
  routes.set_cluster_id(map.get_settings().cluster_id());
  std::map<NodeId, int> node_indexes = {{0, -1}};
  for (const auto& [id, node] : map.get_nodes()) {
    node_indexes[id] = routes.nodes_size();
    auto* entry = routes.add_nodes();
    entry->set_name(node.name());
    entry->set_site(map.get_settings().site_names(static_cast<int>(node.site())));
    entry->set_url(normalize_url(node.client_url()));
  }
  for (const auto& keyspace : map.get_settings().keyspaces()) {
    auto* entry = routes.add_keyspaces();
    entry->set_name(keyspace.name());
    // A volume that has yet to be split has several indexes.
    for (uint32_t index = 0; index < get_target_volume_count(keyspace); ++index)
      entry->add_owners(node_indexes.at(map.find_owner_node(map.find_hash_volume(keyspace, index))));
  }
  return routes;
}

std::vector<VolumeId> list_volumes(const ClusterMap& map, const v1::GetRequest& request) {
  std::vector<VolumeId> volumes;
  for (const std::string& key : request.keys()) volumes.push_back(map.find_key_volume(key));
  return volumes;
}

std::vector<VolumeId> list_volumes(const ClusterMap& map, const RequestContext& caller,
                                   const v1::CommitRequest& request) {
  std::vector<VolumeId> volumes;
  for (const v1::Condition& condition : request.conditions())
    volumes.push_back(map.find_key_volume(get_condition_key(condition)));
  for (const v1::Mutation& mutation : request.mutations())
    volumes.push_back(map.find_key_volume(mutation.key()));
  for (const std::string& name : list_transaction_names(caller, request))
    volumes.push_back(find_outcome_volume(map, make_name_cell(request.transaction_id(), name)));
  return volumes;
}

void declare_mutations(const v1::CommitRequest& request, AdmissionController::Ticket& ticket) {
  if (request.mutations().empty()) ticket.mark_as_validation();
  for (const v1::Mutation& mutation : request.mutations()) {
    if (mutation.put().data().size() + mutation.put().text().size() >= CommitLimits().min_staged_bytes)
      ticket.add_resource(kStagingResource);
    ticket.add_resource(make_key_resource(mutation.key()));
  }
}

}  // namespace

ApiService::ApiService(Runtime& runtime, RecordBackend& backend, AdminForwarder& admin_forwarder,
                       AdmissionController& admission, const MemoryBudget& memory,
                       StatisticsSource& statistics, RequestMonitor& monitor,
                       ReadLog::Appender append_read_log, ReadLog::Searcher search_read_log)
    : runtime_(runtime),
      backend_(backend),
      admin_forwarder_(admin_forwarder),
      admission_(admission),
      memory_(memory),
      statistics_(statistics),
      monitor_(monitor),
      read_log_(runtime, std::move(append_read_log), std::move(search_read_log)) {
  const auto add_route = [this](const protobuf::MethodDescriptor* method, Handler handler,
                                bool needs_admission) {
    routes_[fmt::format("/{}/{}", method->service()->full_name(), method->name())] = {method, handler,
                                                                                      needs_admission};
  };
  const auto* records = v1::GetRequest::descriptor()->file()->FindServiceByName("RecordService");
  for (const auto& [name, handler] : std::initializer_list<std::pair<const char*, Handler>>{
           {"Get", &ApiService::handle_get},
           {"Commit", &ApiService::handle_commit},
           {"Scan", &ApiService::handle_scan},
           {"ReadChanges", &ApiService::handle_read_changes},
           {"GetTransaction", &ApiService::handle_get_transaction},
           {"GetRoutes", &ApiService::handle_get_routes},
       }) {
    add_route(records->FindMethodByName(name), handler, handler != &ApiService::handle_get_routes);
  }
  const auto* restore = v1::PutOutcomesRequest::descriptor()->file()->FindServiceByName("RestoreService");
  add_route(restore->FindMethodByName("PutOutcomes"), &ApiService::handle_put_outcomes, true);
  const auto* monitoring =
      v1::GetStatisticsRequest::descriptor()->file()->FindServiceByName("MonitorService");
  add_route(monitoring->FindMethodByName("GetStatistics"), &ApiService::handle_get_statistics, false);
  add_route(monitoring->FindMethodByName("SearchReadLog"), &ApiService::handle_search_read_log, false);
  const protobuf::ServiceDescriptor& backup = get_backup_service();
  add_route(backup.FindMethodByName("GetConfiguration"), &ApiService::handle_get_configuration, false);
  for (const char* name : {"PollBaseTask", "PollRestoreTask"})
    add_route(backup.FindMethodByName(name), &ApiService::handle_task_poll, false);
  const auto* admin = v1::GetStatusRequest::descriptor()->file()->FindServiceByName("AdminService");
  for (int index = 0; index < admin->method_count(); ++index) {
    add_route(admin->method(index), &ApiService::handle_admin_call, false);
  }
  // Backups go on without a controller.
  routes_.at("/twinstore.v1.AdminService/ListRestores").handler = &ApiService::handle_list_restores;
}

tl::expected<HttpHandler::BodyHandler, HttpResponse> ApiService::accept_request(const HttpRequest& head) {
  const std::string_view path = std::string_view(head.target).substr(0, head.target.find('?'));
  const auto route = routes_.find(absl::string_view(path.data(), path.size()));
  if (route == routes_.end()) {
    if (path == kMetricsPath) return accept_metrics_request(head);
    HttpResponse page = serve_page(head, path);
    if (page.status != 200) return tl::unexpected(std::move(page));
    BodyHandler send_page = [page = std::move(page)](const std::string&, const HttpResponder& respond) {
      respond(page);
    };
    // A page needs no token.
    send_page.priority = WorkClass::kReport;
    return send_page;
  }
  if (head.method != "POST") return tl::unexpected(make_method_refusal(head, "POST"));
  const std::string_view content_type = find_header(head.headers, "content-type").value_or("");
  const std::optional<Codec> codec = parse_content_type(content_type);
  if (!codec) {
    const std::string supported = "application/proto, application/json";
    return tl::unexpected(make_http_refusal(
        415,
        {ErrorCode::kInvalidArgument,
         fmt::format("Content-Type is {}; expected one of {}", quote_text(content_type), supported)},
        {{"accept-post", supported}}));
  }
  const auto trace = monitor_.start_trace(head, route->second.method->name(), route->second.needs_admission);
  Result<CallPointer> call = parse_call(head, route->second, *codec, trace);
  if (!call) return refuse_request(head, trace, call.error());
  (*call)->trace = trace;

  BodyHandler handle_body = [this, handler = route->second.handler, call = *call](std::string body,
                                                                                  HttpResponder respond) {
    call->trace->body_time = runtime_.get_task_time();
    call->trace->body_bytes = body.size();
    respond = monitor_.observe_response(call->trace, std::move(respond));
    call->respond = backend_.is_slow() ? add_header(std::move(respond), kSlowNodeHeader) : std::move(respond);
    if (admission_.is_saturated()) call->respond = add_header(std::move(call->respond), kOverloadedHeader);
    start_call(handler, call, std::move(body));
  };
  handle_body.priority = (*call)->context.priority;
  if (AdmissionController::Ticket* ticket = (*call)->ticket.get())
    handle_body.record_refusal = [ticket](const Error& error) { ticket->record_reply(&error); };
  return handle_body;
}

void ApiService::start_call(Handler handler, const CallPointer& call, std::string body) {
  call->decode_request(std::move(body), lifetime_.bind([this, handler, call](RpcCall::Message& request) {
    if (runtime_.now() < call->context.deadline) return run_handler(handler, call, request, false);
    call->send_error({ErrorCode::kUnavailable, "Connect-Timeout-Ms elapsed before the body arrived"});
  }));
}

void ApiService::run_handler(Handler handler, const CallPointer& call, RpcCall::Message& request,
                             bool is_map_confirmed) {
  if (call->ticket && read_log_.is_enabled()) call->logged_read = describe_read(request);
  const Result<> started = (this->*handler)(*call, request);
  if (started) return;
  if (is_map_confirmed || !started.error().depends_on_map) return call->send_error(started.error());
  Completion<> run_again = lifetime_.bind([this, handler, call, &request](const Result<>& confirmed) {
    confirmed ? run_handler(handler, call, request, true) : call->send_error(confirmed.error());
  });
  // A feed's token may have a volume that has never served. Nodes that are cut off together lack it, and yet
  // confirm each other's maps.
  if (handler == &ApiService::handle_read_changes && started.error().code == ErrorCode::kAborted)
    return admin_forwarder_.confirm_events(call->context.deadline, std::move(run_again));
  backend_.confirm_map(call->context, std::move(run_again));
}

Result<std::shared_ptr<const Credential>> ApiService::authenticate(const HttpHeaders& headers) {
  auto credential = authenticator_.authenticate(headers, backend_.get_map(), runtime_.get_wall_micros());
  if (!credential && credential.error().depends_on_map && !backend_.is_map_recent())
    return make_unconfirmed_map_error();
  return credential;
}

Result<std::shared_ptr<const Credential>> ApiService::authorize(const HttpRequest& head,
                                                                RequestTrace& trace) {
  auto credential = authenticate(head.headers);
  if (!credential) return credential;
  // An invalid actor must not keep a denial out of the log.
  const Result<> identified = RequestMonitor::identify_caller(head.headers, **credential, trace);
  if (auto allowed = check_access(**credential, trace.method); !allowed)
    return tl::unexpected(std::move(allowed.error()));
  if (!identified) return tl::unexpected(identified.error());
  return credential;
}

tl::expected<HttpHandler::BodyHandler, HttpResponse> ApiService::refuse_request(
    const HttpRequest& head, const RequestMonitor::Trace& trace, const Error& error) {
  if (!error.depends_on_map) {
    HttpResponse response = make_error_response(error);
    // Only admission control refuses a request as busy from its headers.
    if (error.code == ErrorCode::kResourceExhausted &&
        (admission_.is_refusing_counters() || admission_.is_limiting_lookups()))
      response.headers.emplace_back(kOverloadedHeader, "true");
    return tl::unexpected(monitor_.finish_trace(*trace, std::move(response)));
  }
  const Duration timeout = parse_timeout(head.headers).value_or(kDefaultTimeout);
  const Time deadline = runtime_.now() + timeout - get_reply_margin(WorkClass::kCounter, timeout);
  BodyHandler send_refusal = [this, deadline, trace, headers = head.headers](const std::string&,
                                                                             HttpResponder respond) {
    respond = monitor_.observe_response(trace, std::move(respond));
    // Nodes that are cut off together lack a new token, and yet confirm each other's maps.
    admin_forwarder_.confirm_events(
        deadline, lifetime_.bind([this, headers, respond](const Result<>& confirmed) {
          // If the token has become known, the client must resend the skipped body.
          const auto credential = authenticate(headers);
          respond(make_error_response(confirmed && !credential
                                          ? credential.error()
                                          : Error{ErrorCode::kUnavailable,
                                                  "this node did not know the token, and no controller "
                                                  "confirmed that its cluster map was current"}));
        }));
  };
  send_refusal.ignores_body = true;
  return send_refusal;
}

tl::expected<HttpHandler::BodyHandler, HttpResponse> ApiService::accept_metrics_request(
    const HttpRequest& head) {
  if (head.method != "GET") return tl::unexpected(make_method_refusal(head, "GET"));
  const auto trace = monitor_.start_trace(head, kMetricsPath, false);
  if (const auto credential = authorize(head, *trace); !credential)
    return refuse_request(head, trace, credential.error());
  return [this](const std::string&, HttpResponder respond) {
    wire::AdminCall call;
    call.set_method("GetStatus");
    admin_forwarder_.forward_call(
        std::move(call), runtime_.now() + kDefaultTimeout,
        [this, respond = std::move(respond)](const Result<std::string>& reply) {
          // An empty status has HEALTH_UNKNOWN.
          v1::GetStatusResponse status;
          if (!reply || !status.ParseFromString(*reply)) status.Clear();
          respond({.headers = {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
                   .body = format_metrics(statistics_.describe_node(), status)});
        });
  };
}

HandlerLoad ApiService::get_load() const {
  if (admission_.is_saturated() || admission_.is_refusing_counters() || admission_.is_surge_waiting())
    return HandlerLoad::kOverloaded;
  return admission_.has_waiting_counters() ? HandlerLoad::kCongested : HandlerLoad::kNormal;
}

// Answers the paths that need no token.
HttpResponse ApiService::serve_page(const HttpRequest& head, std::string_view path) {
  std::optional<HttpResponse> file = find_dashboard_file(path);
  if (!file && path != kHealthPath && path != kReadinessPath) {
    return make_http_refusal(404,
                             {ErrorCode::kUnimplemented, fmt::format("unknown path {}", quote_text(path))});
  }
  if (head.method != "GET" && head.method != "HEAD") return make_method_refusal(head, "GET, HEAD");
  if (file) return std::move(*file);
  std::optional<std::string> obstacle;
  if (backend_.get_map().get_revision() == 0) {
    obstacle = "waiting for the cluster map";
  } else if (backend_.is_suspended() || backend_.is_slow()) {
    obstacle = backend_.is_suspended() ? "suspended" : "slow";
  } else if (path == kReadinessPath) {
    obstacle = backend_.find_service_obstacle();
  }
  return {.status = obstacle ? 503 : 200,
          .headers = {{"content-type", "text/plain; charset=utf-8"}},
          .body = obstacle.value_or("ok") + '\n'};
}

// Every decision that is made from the headers, before the body is buffered.
Result<ApiService::CallPointer> ApiService::parse_call(const HttpRequest& head, const Route& route,
                                                       Codec codec, const RequestMonitor::Trace& trace) {
  auto credential = authorize(head, *trace);
  if (!credential) return tl::unexpected(std::move(credential.error()));
  if (auto valid = check_protocol_headers(head.headers); !valid)
    return tl::unexpected(std::move(valid.error()));
  const Result<WorkClass> priority = resolve_priority(head.headers, **credential);
  if (!priority) return tl::unexpected(priority.error());
  trace->priority = *priority;
  const Result<Duration> timeout = parse_timeout(head.headers);
  if (!timeout) return tl::unexpected(timeout.error());
  const auto get_deadline = [&] {
    return runtime_.now() + *timeout - get_reply_margin(trace->priority, *timeout);
  };
  std::shared_ptr<AdmissionController::Ticket> ticket;
  if (route.needs_admission) {
    auto admitted = admit_request(head, route, **credential, *priority, get_deadline());
    if (!admitted) return tl::unexpected(std::move(admitted.error()));
    ticket = std::move(*admitted);
    trace->priority = ticket->get_priority();
  }
  // A reader looks up the transactions of others, so its prefixes say nothing about their names.
  const RequestContext context{trace->priority, get_deadline(),
                               can_write(**credential) ? &(*credential)->prefixes() : nullptr, trace.get()};
  return std::make_shared<RpcCall>(runtime_, memory_, *route.method, codec, context, std::move(*credential),
                                   std::move(ticket));
}

Result<std::shared_ptr<AdmissionController::Ticket>> ApiService::admit_request(const HttpRequest& head,
                                                                               const Route& route,
                                                                               const Credential& credential,
                                                                               WorkClass priority,
                                                                               Time deadline) {
  if (backend_.is_suspended()) return make_error(ErrorCode::kUnavailable, "this node is suspended");
  AdmissionRequest request{.priority = priority,
                           .office = get_office(head.headers, credential),
                           .deadline = deadline,
                           .is_lookup = !can_write(credential),
                           .is_office_named = is_office_named(head.headers, credential)};
  if (!absl::SimpleAtoi(std::string(find_header(head.headers, "content-length").value_or("")),
                        &request.body_bytes))
    request.body_bytes = SIZE_MAX;
  if (route.handler == &ApiService::handle_commit || route.handler == &ApiService::handle_put_outcomes)
    request.kind = RequestKind::kCommit;
  if (route.handler == &ApiService::handle_scan || route.handler == &ApiService::handle_read_changes)
    request.kind = RequestKind::kScan;
  auto admitted = admission_.admit(request);
  // A client waits for a busy node, and an isolated one may stay busy.
  if (!admitted && request.priority != WorkClass::kCounter && !backend_.is_map_recent())
    return make_unconfirmed_map_error();
  return admitted;
}

template <typename Response>
Completion<Response> ApiService::make_logged_completion(RpcCall& call) {
  if (!call.logged_read) return call.make_completion<Response>();
  return [this, call = call.shared_from_this()](Result<Response> result) {
    LoggedRead read = std::move(*call->logged_read);
    if (result) add_disclosed_keys(*result, read);
    if (!result || read.is_blind_write()) {
      if (result || is_outcome_unknown(make_reply_error(*call->trace, result.error())))
        read_log_.add_change(*call->trace, std::move(read));
      return call->make_completion<Response>()(std::move(result));
    }
    call->trace->result_time = runtime_.get_task_time();
    if (const Result<> reserved = call->reserve_reply(result->ByteSizeLong()); !reserved)
      return call->send_error(reserved.error());
    read_log_.add_entry(*call->trace, std::move(read), call->context.deadline,
                        [call, result = std::move(result)](const Result<>& logged) mutable {
                          if (logged) return call->make_completion<Response>()(std::move(result));
                          call->trace->may_have_applied |= call->has_effects;
                          call->send_error(logged.error());
                        });
  };
}

Completion<v1::CommitResponse> ApiService::make_outcome_completion(RpcCall& call) {
  Completion<v1::CommitResponse> done = make_logged_completion<v1::CommitResponse>(call);
  if (!has_prefixes(*call.credential)) return done;
  return [credential = call.credential, is_lookup = !call.has_effects,
          done = std::move(done)](Result<v1::CommitResponse> result) {
    if (result) {
      remove_unreadable_records(*credential, *result);
    } else if (is_lookup && result.error().code == ErrorCode::kInvalidArgument) {
      // The stored message names a key of the transaction.
      result.error().message = "an add of this transaction failed; resend the Commit to see which";
    }
    done(std::move(result));
  };
}

void ApiService::declare_volumes(RpcCall& call, const std::vector<VolumeId>& volumes) {
  const ClusterMap& map = backend_.get_map();
  const std::vector<NodeId>& overloaded = admission_.get_overloaded_peers();
  for (const VolumeId volume : volumes) {
    const wire::VolumeInfo* row = map.find_volume(volume);
    if (row != nullptr && is_volume_stopped(map, *row)) call.ticket->mark_as_blocked();
    call.ticket->add_resource(map.find_owner_node(volume));
    // A commit does not wait for the other members, but adds to their backlog.
    if (row == nullptr || overloaded.empty() || !call.has_effects) continue;
    for (const wire::Member& member : row->config().members()) {
      const NodeId node = map.get_disk(member.disk()).node();
      if (std::ranges::binary_search(overloaded, node)) call.ticket->add_resource(node);
    }
  }
}

Result<> ApiService::handle_get(RpcCall& call, RpcCall::Message& message) {
  auto& request = static_cast<v1::GetRequest&>(message);
  if (auto valid = validate_request(request, backend_.get_map()); !valid) return valid;
  if (auto allowed = check_scope(*call.credential, request); !allowed) return allowed;
  monitor_.record_keys(request, *call.trace);
  if (!request.keys().empty() && !backend_.owns_key(request.keys(0)))
    call.respond = add_header(std::move(call.respond), kNotOwnerHeader);
  declare_volumes(call, list_volumes(backend_.get_map(), request));
  call.start_work(request.keys_size(), lifetime_.bind([this, &call, &request] {
    backend_.get(call.context, std::move(request), make_logged_completion<v1::GetResponse>(call));
  }));
  return {};
}

Result<> ApiService::handle_commit(RpcCall& call, RpcCall::Message& message) {
  auto& request = static_cast<v1::CommitRequest&>(message);
  if (auto valid = validate_request(request, backend_.get_map()); !valid) return valid;
  if (request.mutations_size() > 0) {
    if (auto allowed = check_access(*call.credential, kWriteOperation); !allowed) return allowed;
  }
  // Such an id passes the write block of its restore.
  if (has_generated_restore_id(request.transaction_id())) {
    if (auto allowed = check_access(*call.credential, "a Commit with a restore's transactionId"); !allowed)
      return allowed;
  }
  // The field writes a cell that every undo in the keyspace shares.
  if (request.undo_version() != 0) {
    if (auto allowed = check_access(*call.credential, kUndoOperation); !allowed) return allowed;
  }
  if (auto allowed = check_scope(*call.credential, request); !allowed) return allowed;
  monitor_.record_keys(request, *call.trace);
  call.has_effects = true;
  const auto list_commit_volumes = [this, &call, &request] {
    return list_volumes(backend_.get_map(), call.context, request);
  };
  declare_volumes(call, list_commit_volumes());
  declare_mutations(request, *call.ticket);
  call.ticket->set_volume_lister(list_commit_volumes);
  call.trace->release_admission = [&call] { call.ticket->release_before_reply(); };
  call.start_work(request.conditions_size() + request.mutations_size(),
                  lifetime_.bind([this, &call, &request] {
                    backend_.commit(call.context, std::move(request),
                                    monitor_.observe_outcome(*call.trace, make_outcome_completion(call)));
                  }));
  return {};
}

Result<> ApiService::handle_scan(RpcCall& call, RpcCall::Message& message) {
  auto& request = static_cast<v1::ScanRequest&>(message);
  const Result<ScanPlan> plan = plan_scan(backend_.get_map(), request);
  if (!plan) return tl::unexpected(plan.error());
  for (const KeyRange& range : list_scanned_ranges(*plan)) {
    if (auto allowed = check_range_scope(*call.credential, range.start, range.end); !allowed) return allowed;
  }
  declare_volumes(call, plan->volumes);
  call.start_work(request.release_snapshot() || request.renew_snapshot() ? 1 : plan->volumes.size(),
                  lifetime_.bind([this, &call, &request] {
                    backend_.scan(call.context, std::move(request),
                                  make_logged_completion<v1::ScanResponse>(call));
                  }));
  return {};
}

Result<> ApiService::handle_read_changes(RpcCall& call, RpcCall::Message& message) {
  auto& request = static_cast<v1::ReadChangesRequest&>(message);
  const KeyRange range = KeyRange::from_prefix(request.includes_outcomes() ? "" : request.prefix());
  if (auto allowed = check_range_scope(*call.credential, range.start, range.end); !allowed) return allowed;
  const Result<ChangePosition> position =
      ChangePosition::parse_request(backend_.get_map(), request, runtime_.get_wall_micros());
  if (!position) return tl::unexpected(position.error());
  call.start_work(position->cursors.size(), lifetime_.bind([this, &call, &request] {
    backend_.read_changes(call.context, std::move(request),
                          make_logged_completion<v1::ReadChangesResponse>(call));
  }));
  return {};
}

Result<> ApiService::handle_get_transaction(RpcCall& call, RpcCall::Message& message) {
  auto& request = static_cast<v1::GetTransactionRequest&>(message);
  if (auto valid = validate_request(request, backend_.get_map()); !valid) return valid;
  if (auto allowed = check_scope(*call.credential, request); !allowed) return allowed;
  if (request.abort_if_absent()) {
    if (auto allowed = check_access(*call.credential, kWriteOperation); !allowed) return allowed;
    call.has_effects = true;
  }
  call.start_work(1, lifetime_.bind([this, &call, &request] {
    const bool may_read_keyspace =
        is_key_readable(*call.credential, std::string(get_keyspace_name(request.key())) + '/');
    backend_.get_transaction(call.context, std::move(request), may_read_keyspace,
                             make_outcome_completion(call));
  }));
  return {};
}

Result<> ApiService::handle_put_outcomes(RpcCall& call, RpcCall::Message& message) {
  auto& request = static_cast<v1::PutOutcomesRequest&>(message);
  if (auto valid = validate_request(request, backend_.get_map()); !valid) return valid;
  call.has_effects = true;
  call.start_work(request.outcomes_size(), lifetime_.bind([this, &call, &request] {
    backend_.put_outcomes(call.context, request, call.make_completion<v1::PutOutcomesResponse>());
  }));
  return {};
}

Result<> ApiService::handle_get_routes(RpcCall& call, RpcCall::Message& /*message*/) {
  if (owners_.revision() != backend_.get_map().get_revision()) owners_ = list_owners(backend_.get_map());
  auto routes = std::make_shared<v1::GetRoutesResponse>(owners_);
  if (!can_write(*call.credential)) {
    routes->mutable_write_scope();
  } else if (has_prefixes(*call.credential)) {
    *routes->mutable_write_scope()->mutable_prefixes() = call.credential->prefixes();
  }
  call.send_message(std::move(routes));
  return {};
}

Result<> ApiService::handle_list_restores(RpcCall& call, RpcCall::Message& /*message*/) {
  // A backup or undo needs every restore whose writes it has read, perhaps from another node.
  if (!backend_.is_map_recent()) return make_unconfirmed_map_error();
  backend_.confirm_map(
      call.context, lifetime_.bind([this, call = call.shared_from_this()](const Result<>& confirmed) {
        if (!confirmed) return call->send_error(confirmed.error());
        call->send_message(std::make_shared<v1::ListRestoresResponse>(list_restores(backend_.get_map())));
      }));
  return {};
}

Result<> ApiService::handle_get_configuration(RpcCall& call, RpcCall::Message& /*message*/) {
  // An outdated map may have a revoked token.
  if (!backend_.is_map_recent()) return make_unconfirmed_map_error();
  call.send_message(
      std::make_shared<wire::ClusterSettings>(extract_configuration(backend_.get_map().get_settings())));
  return {};
}

Result<> ApiService::handle_task_poll(RpcCall& call, RpcCall::Message& message) {
  return poll_backup_task(handle_task_, call.method, message).map([&](auto reply) {
    static_cast<wire::TaskStatus&>(*reply).set_service_obstacle(
        backend_.find_service_obstacle().value_or(""));
    call.send_message(std::move(reply));
  });
}

Result<> ApiService::handle_get_statistics(RpcCall& call, RpcCall::Message& /*message*/) {
  statistics_.collect(
      [credential = call.credential,
       done = call.make_completion<v1::GetStatisticsResponse>()](Result<v1::GetStatisticsResponse> result) {
        if (result) hide_unreadable_keys(*credential, *result->mutable_load());
        done(std::move(result));
      });
  return {};
}

Result<> ApiService::handle_search_read_log(RpcCall& call, RpcCall::Message& message) {
  read_log_.search(std::move(static_cast<v1::SearchReadLogRequest&>(message)),
                   call.make_completion<v1::SearchReadLogResponse>());
  return {};
}

Result<> ApiService::handle_admin_call(RpcCall& call, RpcCall::Message& message) {
  call.has_effects = !is_read_only_admin_method(call.method.name());
  if (const size_t size = message.ByteSizeLong(); !call.has_effects && size > kMaxReadOnlyAdminBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} bytes; the limit for {} is {}", size,
                      call.method.name(), kMaxReadOnlyAdminBytes);
  }
  wire::AdminCall forwarded;
  forwarded.set_method(call.method.name());
  forwarded.set_request(message.SerializeAsString());
  forwarded.set_token_name(call.credential->name());
  admin_forwarder_.forward_call(std::move(forwarded), call.context.deadline,
                                [this, call = call.shared_from_this()](Result<std::string> reply) {
                                  reply ? send_admin_reply(call, std::move(*reply))
                                        : call->send_error(reply.error());
                                });
  return {};
}

void ApiService::send_admin_reply(const CallPointer& call, std::string reply) {
  if (call->method.name() == "ListEvents") {
    auto events = std::make_shared<v1::ListEventsResponse>();
    if (!events->ParseFromString(reply))
      return call->send_error({ErrorCode::kInternal, "the controller's events are malformed"});
    redact_events(*call->credential, *events);
    return call->send_message(std::move(events));
  }
  v1::ChangeResponse change;
  if (call->method.name() != "CreateToken" || !change.ParseFromString(reply))
    return call->send_serialized_message(std::move(reply));
  // The token's first requests should find a node that has it. It exists even if this wait fails.
  backend_.wait_for_map_propagation(
      call->context, change.map_revision(),
      [call, reply = std::move(reply)](const Result<>&) { call->send_serialized_message(reply); });
}

}  // namespace twinstore
