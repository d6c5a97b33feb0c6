#include "transaction/forwarded_commit_server.h"

namespace twinstore {
namespace {

constexpr Duration kResultRetention = 60s;

// A process counts its call ids up from a random number, so their upper half tells it from its predecessors.
std::pair<NodeId, uint64_t> get_series(std::pair<NodeId, uint64_t> call) {
  return {call.first, call.second >> 32};
}

wire::CommitResult make_lost_result() {
  return make_failed_result({ErrorCode::kUnknown, "the reply was lost; resend the same request"});
}

}  // namespace

void ForwardedCommitServer::handle_commit(NodeId sender, wire::ForwardedCommit& forwarded) {
  if (Tenure{forwarded.log_tenure()} != get_tenure(context_.map, forwarded.log())) return;
  const CallId call{sender, forwarded.call_id()};
  // A pause of this process can hold a repeated call in its socket for any time.
  if (const auto forgotten = last_forgotten_ids_.find(get_series(call));
      forgotten != last_forgotten_ids_.end() && call.second <= forgotten->second &&
      !results_.contains(call)) {
    return send_result(call, make_lost_result());
  }
  if (!forwarded.has_plan() && !results_.contains(call)) return send_result(call, {});
  if (const auto [entry, is_new] = results_.try_emplace(call); !is_new) {
    // A repeated call could be refused after this one has committed, so that is remembered as unknown.
    if (const CallState& state = entry->second; state.is_finished)
      send_result(call, state.failure ? *state.failure : make_lost_result());
    return;
  }
  const RequestContext request{static_cast<WorkClass>(forwarded.priority()),
                               context_.runtime.now() + forwarded.timeout_ms() * 1ms};
  auto finish_call = [this, call](wire::CommitResult result) {
    if (result.is_delayed()) return send_result(call, std::move(result));
    results_[call] = {true,
                      result.has_failure() ? std::make_unique<const wire::CommitResult>(result) : nullptr};
    expiries_.emplace_back(context_.runtime.get_task_time() + kResultRetention, call);
    send_result(call, std::move(result));
  };
  if (forwarded.attempt_id() != 0)
    return coordinator_.commit_as_partner(request, sender, forwarded, finish_call);
  coordinator_.commit(request, SharedPlan(forwarded.release_plan()), finish_call);
}

void ForwardedCommitServer::send_result(CallId call, wire::CommitResult result) const {
  wire::PeerMessage message;
  // The entry node must know the split that made its plan fail.
  if (result.has_failure()) message.set_required_revision(context_.map.get_splits().get_revision());
  result.set_call_id(call.second);
  *message.mutable_commit_result() = std::move(result);
  context_.transport.send(call.first, Lane::kData, message);
}

void ForwardedCommitServer::tick() {
  for (const Time now = context_.runtime.now(); !expiries_.empty() && expiries_.front().first <= now;
       expiries_.pop_front()) {
    const CallId call = expiries_.front().second;
    uint64_t& last_id = last_forgotten_ids_[get_series(call)];
    last_id = std::max(last_id, call.second);
    results_.erase(call);
  }
}

}  // namespace twinstore
