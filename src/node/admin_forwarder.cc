#include "node/admin_forwarder.h"

#include <algorithm>

#include "common/connect_protocol.h"
#include "node/statistics_source.h"
#include "scan/scan_request.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

constexpr size_t kMaxPendingCalls = 256;
constexpr Duration kRetryInterval = 300ms;
// GetStatus and ListEvents fall back to the node's own map after this long, even if the client would wait
// longer. Other reads and unsent changes fail with kUnavailable, so that the client tries another node.
constexpr Duration kMaxStatusWait = 2s;
constexpr Duration kLocalStatusLifetime = 200ms;
// Its response is the wire::ChangeTicket for one change, and shows that the controller is reachable.
constexpr std::string_view kPingMethod = "Ping";

bool is_safe_to_resend(const wire::AdminCall& call) {
  return call.method() == kPingMethod || is_read_only_admin_method(call.method());
}

// Whether `response` is from a controller that knows no active one.
bool is_unconfirmed(const wire::AdminCall& call, const std::string& response) {
  const auto has_flag = [&](auto message) {
    return message.ParseFromString(response) && message.is_map_unconfirmed();
  };
  if (call.method() == "GetStatus") return has_flag(v1::GetStatusResponse());
  return call.method() == "ListEvents" && has_flag(v1::ListEventsResponse());
}

}  // namespace

AdminForwarder::AdminForwarder(Runtime& runtime, Transport& transport, const ClusterMap& map,
                               std::vector<PeerId> controllers, ReportCollector collect_reports)
    : runtime_(runtime),
      transport_(transport),
      map_(map),
      initial_controllers_(std::move(controllers)),
      collect_reports_(std::move(collect_reports)) {}

void AdminForwarder::forward_call(wire::AdminCall call, Time deadline, Completion<std::string> done) {
  if (calls_.size() >= kMaxPendingCalls) {
    return done(make_error(ErrorCode::kResourceExhausted, "this node has {} pending admin calls, its limit",
                           kMaxPendingCalls));
  }
  if (call.method() == "GetStatus") return forward_status_call(std::move(call), deadline, std::move(done));
  if (call.method() == "ListEvents") {
    v1::ListEventsRequest request;
    request.ParseFromString(call.request());
    send_with_fallback(std::move(call), std::min(deadline, runtime_.now() + kMaxStatusWait), std::move(done),
                       [this, request] { return list_events(map_, true, request).SerializeAsString(); });
    return;
  }
  if (is_safe_to_resend(call)) {
    deadline = std::min(deadline, runtime_.now() + kMaxStatusWait);
    return send_to_next_controller(add_call(std::move(call), deadline, std::move(done)));
  }

  wire::AdminCall ping;
  ping.set_method(std::string(kPingMethod));
  auto send_once = [this, call = std::move(call), deadline,
                    done = std::move(done)](Result<std::string> reply) mutable {
    if (!reply) return done(std::move(reply));
    call.mutable_ticket()->ParseFromString(*reply);
    call.mutable_ticket()->set_timeout_ms(
        std::clamp<int64_t>((deadline - runtime_.now()) / 1ms, 0, UINT32_MAX));
    send_call(preferred_controller_, calls_.at(add_call(call, deadline, done)).call);
  };
  const Time ping_deadline = std::min(deadline, runtime_.now() + kMaxStatusWait);
  send_to_next_controller(add_call(std::move(ping), ping_deadline, std::move(send_once)));
}

void AdminForwarder::confirm_events(Time deadline, Completion<> done) {
  const Completion<> finish_once = [shared =
                                        std::make_shared<Completion<>>(std::move(done))](Result<> result) {
    if (*shared) std::exchange(*shared, nullptr)(std::move(result));
  };
  // This node may be isolated, and the client needs the rest of its timeout to fail over.
  runtime_.schedule(std::min(kMaxStatusWait, (deadline - runtime_.now()) / 2),
                    lifetime_.bind([finish_once] { finish_once(make_unconfirmed_map_error()); }));
  waiting_confirmations_.push_back(finish_once);
  if (!is_confirming_) send_confirmation();
}

void AdminForwarder::send_confirmation() {
  is_confirming_ = !waiting_confirmations_.empty();
  if (!is_confirming_) return;
  v1::ListEventsRequest request;
  request.set_after_revision(map_.get_revision());
  request.set_limit(1);
  wire::AdminCall call;
  call.set_method("ListEvents");
  call.set_request(request.SerializeAsString());
  forward_call(std::move(call), runtime_.now() + kMaxStatusWait,
               [this, waiters = std::exchange(waiting_confirmations_, {})](const Result<std::string>& reply) {
                 v1::ListEventsResponse response;
                 const bool is_confirmed = reply && response.ParseFromString(*reply) &&
                                           !response.is_map_unconfirmed() && response.events().empty();
                 for (const Completion<>& done : waiters)
                   done(is_confirmed ? Result<>() : make_unconfirmed_map_error());
                 send_confirmation();
               });
}

const std::string& AdminForwarder::get_local_status(const v1::GetStatusRequest& request,
                                                    const NodeReports& reports) {
  LocalStatus& status = local_statuses_[request.omit_volumes()];
  if (runtime_.now() >= status.expiry_time || reports.size() > status.report_count) {
    StatusEvidence evidence{.is_map_unconfirmed = true};
    for (const auto& [node, report] : reports) evidence.node_reports[node] = &report;
    status = {build_status(map_, evidence, request).SerializeAsString(), reports.size(),
              runtime_.now() + kLocalStatusLifetime};
  }
  return status.response;
}

void AdminForwarder::forward_status_call(wire::AdminCall call, Time deadline, Completion<std::string> done) {
  deadline = std::min(deadline, runtime_.now() + kMaxStatusWait);
  v1::GetStatusRequest request;
  request.ParseFromString(call.request());
  const auto reports = std::make_shared<NodeReports>();
  const uint64_t call_id = send_with_fallback(std::move(call), deadline, std::move(done),
                                              [=, this] { return get_local_status(request, *reports); });
  // The collection ends just before the deadline, so the reports are recent and the controllers get all the
  // time.
  const Duration delay = deadline - runtime_.now() - kNodeCollectionTimeout * 6 / 5;
  runtime_.schedule(std::max(0ns, delay), lifetime_.bind([this, call_id, reports] {
    if (calls_.contains(call_id))
      collect_reports_([reports](const NodeReports& latest) { *reports = latest; });
  }));
}

uint64_t AdminForwarder::send_with_fallback(wire::AdminCall call, Time deadline, Completion<std::string> done,
                                            std::function<std::string()> make_local_response) {
  const uint64_t call_id =
      add_call(std::move(call), deadline,
               [done = std::move(done),
                make_local_response = std::move(make_local_response)](Result<std::string> reply) {
                 if (!reply && reply.error().code == ErrorCode::kUnavailable) reply = make_local_response();
                 done(std::move(reply));
               });
  send_to_next_controller(call_id);
  return call_id;
}

void AdminForwarder::handle_reply(PeerId sender, wire::AdminReply& reply) {
  const auto pending = calls_.find(reply.call_id());
  if (!is_controller(sender) || pending == calls_.end()) return;
  const auto code = static_cast<ErrorCode>(reply.error_code());
  // Another controller may still reach the leader; the retry timer tries it.
  if (code == ErrorCode::kUnavailable && is_safe_to_resend(pending->second.call)) return;
  preferred_controller_ = sender;
  if (reply.has_error_code())
    return finish_call(reply.call_id(), make_error(code, "{}", reply.error_message()));
  if (!is_unconfirmed(pending->second.call, reply.response()))
    return finish_call(reply.call_id(), std::move(*reply.mutable_response()));
  // That controller alone may be cut off from the active one.
  if (std::exchange(pending->second.has_fallback, true)) return;
  for (const PeerId controller : list_controllers()) {
    if (controller != sender) send_call(controller, pending->second.call);
  }
  runtime_.schedule(kRetryInterval, lifetime_.bind([this, call_id = reply.call_id(),
                                                    response = std::move(*reply.mutable_response())] {
    finish_call(call_id, response);
  }));
}

std::vector<PeerId> AdminForwarder::list_controllers() const {
  std::vector<PeerId> controllers;
  for (const auto& controller : map_.get_settings().controllers()) controllers.push_back(controller.id());
  return controllers.empty() ? initial_controllers_ : controllers;
}

uint64_t AdminForwarder::add_call(wire::AdminCall call, Time deadline, Completion<std::string> done) {
  const uint64_t call_id = runtime_.generate_random();
  call.set_call_id(call_id);
  Error timeout_error{ErrorCode::kUnavailable, "no controller with a quorum answered before the deadline"};
  if (!is_safe_to_resend(call)) {
    timeout_error = {
        ErrorCode::kDeadlineExceeded,
        fmt::format("the controller did not answer; the outcome of {} is unknown", call.method())};
  }
  calls_[call_id] = {.call = std::move(call), .done = std::move(done)};
  runtime_.schedule(deadline - runtime_.now(), lifetime_.bind([this, call_id, timeout_error] {
    finish_call(call_id, tl::unexpected(timeout_error));
  }));
  return call_id;
}

void AdminForwarder::send_to_next_controller(uint64_t call_id) {
  const auto found = calls_.find(call_id);
  if (found == calls_.end() || found->second.has_fallback) return;
  const std::vector<PeerId> controllers = list_controllers();
  if (controllers.empty()) return;

  PendingCall& pending = found->second;
  const auto previous = std::ranges::find(controllers, pending.last_controller);
  if (pending.last_controller == 0 && std::ranges::count(controllers, preferred_controller_) > 0) {
    pending.last_controller = preferred_controller_;
  } else {
    pending.last_controller = controllers[(previous - controllers.begin() + 1) % controllers.size()];
  }
  send_call(pending.last_controller, pending.call);
  runtime_.schedule(kRetryInterval, lifetime_.bind([this, call_id] { send_to_next_controller(call_id); }));
}

void AdminForwarder::send_call(PeerId controller, const wire::AdminCall& call) {
  wire::PeerMessage message;
  *message.mutable_admin_call() = call;
  transport_.send(controller, Lane::kBulk, message);
}

void AdminForwarder::finish_call(uint64_t call_id, Result<std::string> result) {
  if (auto entry = calls_.extract(call_id)) entry.mapped().done(std::move(result));
}

}  // namespace twinstore
