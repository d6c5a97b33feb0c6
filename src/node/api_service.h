#pragma once

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/descriptor.h>

#include <memory>
#include <string>

#include "admission/admission_controller.h"
#include "common/connect_protocol.h"
#include "common/http.h"
#include "common/runtime.h"
#include "node/admin_forwarder.h"
#include "node/authenticator.h"
#include "node/backup_service.h"
#include "node/read_log.h"
#include "node/record_backend.h"
#include "node/request_monitor.h"
#include "node/rpc_call.h"
#include "node/statistics_source.h"

namespace twinstore {

// A node's public HTTP interface (docs/api.md). It does no I/O. Its arguments must outlive it, and it must
// outlive the body handlers that it returns.
class ApiService : public HttpHandler {
 public:
  ApiService(Runtime& runtime, RecordBackend& backend, AdminForwarder& admin_forwarder,
             AdmissionController& admission, const MemoryBudget& memory, StatisticsSource& statistics,
             RequestMonitor& monitor, ReadLog::Appender append_read_log = nullptr,
             ReadLog::Searcher search_read_log = nullptr);

  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override;
  [[nodiscard]] HandlerLoad get_load() const override;
  void set_read_log_enabled(bool is_enabled) { read_log_.set_enabled(is_enabled); }
  void set_task_handler(BackupTaskHandler handler) { handle_task_ = std::move(handler); }

 private:
  using CallPointer = std::shared_ptr<RpcCall>;
  // The message has the method's input type. A handler either fails, or answers the call.
  using Handler = Result<> (ApiService::*)(RpcCall&, RpcCall::Message&);
  struct Route {
    const google::protobuf::MethodDescriptor* method = nullptr;
    Handler handler = nullptr;
    // Administration, monitoring and routing calls are never shed.
    bool needs_admission = false;
  };

  HttpResponse serve_page(const HttpRequest& head, std::string_view path);
  tl::expected<BodyHandler, HttpResponse> accept_metrics_request(const HttpRequest& head);
  // An unknown token is refused only once the map is confirmed.
  tl::expected<BodyHandler, HttpResponse> refuse_request(const HttpRequest& head,
                                                         const RequestMonitor::Trace& trace,
                                                         const Error& error);
  Result<CallPointer> parse_call(const HttpRequest& head, const Route& route, Codec codec,
                                 const RequestMonitor::Trace& trace);
  Result<std::shared_ptr<AdmissionController::Ticket>> admit_request(const HttpRequest& head,
                                                                     const Route& route,
                                                                     const Credential& credential,
                                                                     WorkClass priority, Time deadline);
  void start_call(Handler handler, const CallPointer& call, std::string body);
  void run_handler(Handler handler, const CallPointer& call, RpcCall::Message& request,
                   bool is_map_confirmed);
  Result<std::shared_ptr<const Credential>> authenticate(const HttpHeaders& headers);
  // Also checks that the token may use the method of `trace`, and names the caller there.
  Result<std::shared_ptr<const Credential>> authorize(const HttpRequest& head, RequestTrace& trace);
  // Answers `call` once the read log has its request, and the keys that the reply discloses.
  template <typename Response>
  Completion<Response> make_logged_completion(RpcCall& call);
  Completion<v1::CommitResponse> make_outcome_completion(RpcCall& call);

  // Tells admission control which volumes the request needs.
  void declare_volumes(RpcCall& call, const std::vector<VolumeId>& volumes);
  Result<> handle_get(RpcCall& call, RpcCall::Message& message);
  Result<> handle_commit(RpcCall& call, RpcCall::Message& message);
  Result<> handle_scan(RpcCall& call, RpcCall::Message& message);
  Result<> handle_get_transaction(RpcCall& call, RpcCall::Message& message);
  Result<> handle_read_changes(RpcCall& call, RpcCall::Message& message);
  Result<> handle_put_outcomes(RpcCall& call, RpcCall::Message& message);
  Result<> handle_get_routes(RpcCall& call, RpcCall::Message& message);
  Result<> handle_list_restores(RpcCall& call, RpcCall::Message& message);
  Result<> handle_get_configuration(RpcCall& call, RpcCall::Message& message);
  Result<> handle_task_poll(RpcCall& call, RpcCall::Message& message);
  Result<> handle_get_statistics(RpcCall& call, RpcCall::Message& message);
  Result<> handle_search_read_log(RpcCall& call, RpcCall::Message& message);
  Result<> handle_admin_call(RpcCall& call, RpcCall::Message& message);
  void send_admin_reply(const CallPointer& call, std::string reply);

  Runtime& runtime_;
  RecordBackend& backend_;
  AdminForwarder& admin_forwarder_;
  AdmissionController& admission_;
  const MemoryBudget& memory_;
  StatisticsSource& statistics_;
  RequestMonitor& monitor_;
  Authenticator authenticator_;
  ReadLog read_log_;
  BackupTaskHandler handle_task_;
  // By request path.
  absl::flat_hash_map<std::string, Route> routes_;
  // The owners at the map revision that it names.
  v1::GetRoutesResponse owners_;
  Lifetime lifetime_;
};

}  // namespace twinstore
