#pragma once

#include <deque>
#include <memory>

#include "common/request_trace.h"
#include "node/authenticator.h"
#include "node/heavy_hitters.h"
#include "node/log_limiter.h"
#include "twinstore/v1/monitor.pb.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Follows each client request of one node from its head to its reply. It gives the reply an id, logs denied
// and slow requests, and counts the load by office and key (docs/monitoring.md). No log line has a key.
class RequestMonitor {
 public:
  using Trace = std::shared_ptr<RequestTrace>;

  RequestMonitor(NodeId node, const Runtime& runtime, const ClusterMap& map)
      : last_id_{node}, runtime_(runtime), map_(map) {}

  Trace start_trace(const HttpRequest& head, std::string_view method, bool is_record_call);
  // Fails if the actor is invalid.
  static Result<> identify_caller(const HttpHeaders& headers, const Credential& credential,
                                  RequestTrace& trace);
  // The request is valid, and its token may use the keys.
  void record_keys(const v1::GetRequest& request, RequestTrace& trace);
  void record_keys(const v1::CommitRequest& request, RequestTrace& trace);
  // `done` keeps `trace` alive.
  Completion<v1::CommitResponse> observe_outcome(RequestTrace& trace, Completion<v1::CommitResponse> done);

  // One of these ends each trace. They add headers to the response.
  HttpResponse finish_trace(const RequestTrace& trace, HttpResponse response);
  HttpResponder observe_response(Trace trace, HttpResponder respond);

  // Sets the load and the totals.
  void fill_statistics(v1::NodeStatistics& statistics) const;

 private:
  // `column` indexes the counts of `keys_`.
  template <typename Operations>
  void record_operations(const Operations& operations, size_t column, RequestTrace& trace);
  void record_denial(const RequestTrace& trace, const HttpResponse& response, Time now);
  void record_slow_request(const RequestTrace& trace, HttpResponse& response, Time now);
  void add_key_rows(const HeavyHitters& keys, google::protobuf::RepeatedPtrField<v1::KeyLoad>& rows) const;

  RequestId last_id_;
  const Runtime& runtime_;
  const ClusterMap& map_;
  HeavyHitters offices_;
  HeavyHitters keys_;
  HeavyHitters conflicts_;
  LogLimiter denial_limiter_;
  LogLimiter slow_request_limiter_;
  // The latest first.
  std::deque<v1::SlowRequest> slow_requests_;
  // Only its totals are set.
  v1::NodeStatistics totals_;
};

}  // namespace twinstore
