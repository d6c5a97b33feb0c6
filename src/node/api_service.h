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
#include "node/record_backend.h"
#include "node/statistics_source.h"

namespace twinstore {

// A node's public HTTP interface (docs/api.md). It does no I/O. Its arguments must outlive it, and it must
// outlive the body handlers that it returns.
class ApiService : public HttpHandler {
 public:
  ApiService(Runtime& runtime, RecordBackend& backend, AdminForwarder& admin_forwarder,
             AdmissionController& admission, StatisticsSource& statistics);

  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override;
  [[nodiscard]] HandlerLoad get_load() const override;

 private:
  // What the headers of an authenticated RPC say.
  struct Call {
    const google::protobuf::MethodDescriptor* method = nullptr;
    Codec codec = Codec::kProtobuf;
    RequestContext context;
    std::shared_ptr<const Credential> credential;
    // Null unless the route needs admission.
    std::shared_ptr<AdmissionController::Ticket> ticket;
  };
  // A handler either fails, or takes the responder.
  using Handler = Result<> (ApiService::*)(const Call&, std::string_view body, HttpResponder&);
  struct Route {
    const google::protobuf::MethodDescriptor* method = nullptr;
    Handler handler = nullptr;
    wire::Role required_role = wire::ROLE_ADMIN;
    // Administration, monitoring and routing calls are never shed.
    bool needs_admission = false;
  };

  [[nodiscard]] HttpResponse serve_page(const HttpRequest& head, std::string_view path) const;
  tl::expected<BodyHandler, HttpResponse> accept_metrics_request(const HttpRequest& head);
  Result<Call> parse_call(const HttpRequest& head, const Route& route, Codec codec);
  Result<Call> admit_call(const HttpRequest& head, const Route& route, Call call);
  void run_handler(Handler handler, const Call& call, std::string_view body, HttpResponder& respond);

  Result<> handle_get(const Call& call, std::string_view body, HttpResponder& respond);
  Result<> handle_commit(const Call& call, std::string_view body, HttpResponder& respond);
  Result<> handle_scan(const Call& call, std::string_view body, HttpResponder& respond);
  Result<> handle_get_transaction(const Call& call, std::string_view body, HttpResponder& respond);
  Result<> handle_put_outcomes(const Call& call, std::string_view body, HttpResponder& respond);
  Result<> handle_get_routes(const Call& call, std::string_view body, HttpResponder& respond);
  Result<> handle_get_statistics(const Call& call, std::string_view body, HttpResponder& respond);
  Result<> handle_admin_call(const Call& call, std::string_view body, HttpResponder& respond);

  Runtime& runtime_;
  RecordBackend& backend_;
  AdminForwarder& admin_forwarder_;
  AdmissionController& admission_;
  StatisticsSource& statistics_;
  Authenticator authenticator_;
  // By request path.
  absl::flat_hash_map<std::string, Route> routes_;
  // The owners at the map revision that it names.
  v1::GetRoutesResponse owners_;
};

}  // namespace twinstore
