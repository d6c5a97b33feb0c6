#include "transaction/direct/direct_commit_sender.h"

#include "common/check.h"

namespace twinstore {

bool DirectCommitSender::can_send(const wire::TransactionPlan& plan) const {
  // Only adds have an error.
  return plan.parts_size() == 1 && !plan.outcome().names().empty() && plan.error_bytes() == 0 &&
         check_volume_available(context_, plan.parts(0).volume(), true);
}

void DirectCommitSender::send_commit(uint64_t call_id, RequestContext request, SharedPlan plan,
                                     Callback done) {
  send_message(call_id,
               calls_[call_id] = {.request = request, .plan = std::move(plan), .done = std::move(done)});
}

void DirectCommitSender::send_message(uint64_t call_id, Call& call) const {
  // The rest of the time is kept for the entry to commit.
  constexpr int kLockTimePercent = 70;
  wire::PeerMessage message;
  message.set_work_class(static_cast<uint32_t>(call.request.priority));
  wire::ForwardedCommit& request = *message.mutable_direct_commit();
  request.set_log(call.get_volume());
  request.set_log_tenure(static_cast<uint64_t>(get_tenure(context_.map, call.get_volume())));
  request.set_call_id(call_id);
  request.set_priority(message.work_class());
  const Duration remaining = call.request.deadline - context_.runtime.now();
  request.set_timeout_ms(std::max<int64_t>(0, remaining / 1ms * kLockTimePercent / 100));
  *request.mutable_plan() = *call.plan;
  call.message.send(context_, call.get_volume(), message);
}

bool DirectCommitSender::try_handle_result(wire::CommitResult& result) {
  const auto call = calls_.extract(result.call_id());
  if (call) call.mapped().done(std::move(result), false);
  return !call.empty();
}

void DirectCommitSender::tick(Time now) {
  std::vector<Call> unanswered;
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    auto& [call_id, call] = *entry;
    if (is_due(call.request, now) || !check_volume_available(context_, call.get_volume(), true) ||
        call.message.has_owner_changed(context_, call.get_volume())) {
      unanswered.push_back(std::move(calls_.extract(entry++).mapped()));
      continue;
    }
    if (call.message.needs_resend(context_, call.get_volume(), now)) send_message(call_id, call);
    ++entry;
  }
  for (const Call& call : unanswered) {
    TWINSTORE_PROBE("direct.end_unanswered_call");
    const Error timeout{ErrorCode::kDeadlineExceeded,
                        fmt::format("volume {} did not commit before the deadline; resend the same request",
                                    call.get_volume())};
    call.done(is_due(call.request, now) ? make_failed_result(timeout) : wire::CommitResult(), true);
  }
}

}  // namespace twinstore
