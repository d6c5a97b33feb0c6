#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/status.h"
#include "common/result.h"
#include "common/runtime.h"
#include "common/transport.h"

namespace twinstore {

// Relays authenticated AdminService calls from a node to the controllers. A read-only call goes to further
// controllers while none answers. Any other call is sent once, to a controller that has just answered.
class AdminForwarder {
 public:
  // Gathers the reports of the nodes that answer within kNodeCollectionTimeout.
  using ReportCollector = std::function<void(std::function<void(const NodeReports&)>)>;

  // `map` is the node's current map, and `controllers` is used until that map lists any.
  AdminForwarder(Runtime& runtime, Transport& transport, const ClusterMap& map,
                 std::vector<PeerId> controllers, ReportCollector collect_reports);

  // Assigns `call.call_id`. `done` receives the serialized response by `deadline`, possibly inline. If no
  // controller answers GetStatus or ListEvents, the response comes from this node's map and its peers'
  // reports.
  void forward_call(wire::AdminCall call, Time deadline, Completion<std::string> done);

  // Succeeds if the controllers' quorum has no later event than this node's map. Every revision that adds a
  // keyspace or a token, or splits a volume, has one. Calls share their requests, so that callers without a
  // valid token cannot displace others.
  void confirm_events(Time deadline, Completion<> done);

  void handle_reply(PeerId sender, wire::AdminReply& reply);

 private:
  struct PendingCall {
    wire::AdminCall call;
    Completion<std::string> done;
    PeerId last_controller = 0;
    // An unconfirmed response is held back while the other controllers are asked.
    bool has_fallback = false;
  };

  // The status that this node built last, which concurrent calls share.
  struct LocalStatus {
    std::string response;
    size_t report_count = 0;
    Time expiry_time = Time::min();
  };

  // Asks the controllers once for all of `waiting_confirmations_`.
  void send_confirmation();
  const std::string& get_local_status(const v1::GetStatusRequest& request, const NodeReports& reports);
  void forward_status_call(wire::AdminCall call, Time deadline, Completion<std::string> done);
  // `make_local_response` answers if no controller has by `deadline`. Returns the call's id.
  uint64_t send_with_fallback(wire::AdminCall call, Time deadline, Completion<std::string> done,
                              std::function<std::string()> make_local_response);
  uint64_t add_call(wire::AdminCall call, Time deadline, Completion<std::string> done);
  [[nodiscard]] std::vector<PeerId> list_controllers() const;
  void send_to_next_controller(uint64_t call_id);
  void send_call(PeerId controller, const wire::AdminCall& call);
  void finish_call(uint64_t call_id, Result<std::string> result);

  Runtime& runtime_;
  Transport& transport_;
  const ClusterMap& map_;
  std::vector<PeerId> initial_controllers_;
  ReportCollector collect_reports_;
  // The controller that answered last.
  PeerId preferred_controller_ = 0;
  std::map<uint64_t, PendingCall> calls_;
  bool is_confirming_ = false;
  // The calls of confirm_events() that are later than the pending request.
  std::vector<Completion<>> waiting_confirmations_;
  // By GetStatusRequest.omit_volumes.
  std::map<bool, LocalStatus> local_statuses_;
  Lifetime lifetime_;
};

}  // namespace twinstore
