#pragma once

#include <google/protobuf/descriptor.h>

#include <string>

#include "common/connect_protocol.h"
#include "common/http.h"
#include "common/runtime.h"
#include "node/admin_forwarder.h"
#include "node/authenticator.h"
#include "node/record_backend.h"

namespace twinstore {

// A node's public HTTP interface (docs/api.md). It does no I/O. Its arguments must outlive it, and it must
// outlive the body handlers that it returns.
class ApiService : public HttpHandler {
 public:
  ApiService(Runtime& runtime, RecordBackend& backend, AdminForwarder& admin_forwarder);

  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override;

 private:
  // What the headers of an authenticated RPC say.
  struct Call {
    const google::protobuf::MethodDescriptor* method = nullptr;
    Codec codec = Codec::kProtobuf;
    RequestContext context;
    std::shared_ptr<const Credential> credential;
  };
  using Handler = void (ApiService::*)(const Call&, const std::string& body, HttpResponder);
  struct Route {
    const google::protobuf::MethodDescriptor* method = nullptr;
    Handler handler = nullptr;
    wire::Role required_role = wire::ROLE_ADMIN;
  };

  [[nodiscard]] HttpResponse serve_page(const HttpRequest& head) const;
  Result<Call> parse_call(const HttpRequest& head, const Route& route, Codec codec);

  void handle_get(const Call& call, const std::string& body, HttpResponder respond);
  void handle_commit(const Call& call, const std::string& body, HttpResponder respond);
  void handle_get_transaction(const Call& call, const std::string& body, HttpResponder respond);
  void handle_get_routes(const Call& call, const std::string& body, HttpResponder respond);
  void handle_admin_call(const Call& call, const std::string& body, HttpResponder respond);

  Runtime& runtime_;
  RecordBackend& backend_;
  AdminForwarder& admin_forwarder_;
  Authenticator authenticator_;
  // By request path.
  absl::flat_hash_map<std::string, Route> routes_;
  // The owners at the map revision that it names.
  v1::GetRoutesResponse owners_;
};

}  // namespace twinstore
