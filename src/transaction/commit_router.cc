#include "transaction/commit_router.h"

#include <tuple>

#include "common/connect_protocol.h"
#include "transaction/author.h"
#include "transaction/lock_message.h"

namespace twinstore {

void record_possible_write(const RequestContext& request, bool may_have_applied) {
  if (request.trace != nullptr) request.trace->may_have_applied = may_have_applied;
}

void CommitRouter::commit(RequestContext request, const v1::CommitRequest& body, const CommitOptions& options,
                          CommitCompletion done) {
  if (body.mutations().empty() && body.conditions().empty())
    return done(make_error(ErrorCode::kInvalidArgument, "conditions and mutations are both empty"), false);
  wire::TransactionPlan plan =
      make_transaction_plan(context_.map, body, options, clock_.generate_timestamp());
  if (request.trace != nullptr && !body.mutations().empty())
    plan.set_author(encode_author(context_.map, *request.trace));
  // A commit that only creates records does not compete for them again after a failure.
  plan.set_accepts_delay(request.trace != nullptr && request.trace->release_admission != nullptr &&
                         std::ranges::any_of(body.conditions(), &v1::Condition::version));
  PendingCommit commit{.request = request,
                       .plan = std::make_shared<const wire::TransactionPlan>(std::move(plan)),
                       .done = std::move(done)};
  if (body.is_bulk_load() && direct_sender_.can_send(*commit.plan))
    return start_direct_call(std::move(commit));
  start_call(std::move(commit));
}

void CommitRouter::record_lock_timing(const PendingCommit& commit, const wire::LockTiming& timing) {
  partner_.record_transaction(*commit.plan, commit.request.priority, timing);
  if (commit.request.trace == nullptr) return;
  commit.request.trace->lock_duration = timing.duration_us() * 1us;
  commit.request.trace->lock_wait += timing.wait_us() * 1us;
  commit.request.trace->last_voting_volume = timing.last_volume();
}

void CommitRouter::start_direct_call(PendingCommit commit) {
  direct_sender_.send_commit(++next_call_id_, commit.request, commit.plan,
                             [this, commit](wire::CommitResult result, bool is_unknown) mutable {
                               if (is_unknown) record_possible_write(commit.request);
                               result.kind_case() == wire::CommitResult::KIND_NOT_SET
                                   ? start_call(std::move(commit))
                                   : finish_call(commit, result);
                             });
}

Result<VolumeId> CommitRouter::choose_log() {
  const ClusterMap& map = context_.map;
  // A log keeps a hung owner only if no member works. An attempt there would keep its locks.
  const auto has_working_owner = [&](VolumeId log) {
    return map.get_disk(map.get_volume(log).config().owner()).state() == wire::DISK_STATE_UP;
  };
  if (local_log_ != 0 && find_coordinator_(local_log_) != nullptr && has_working_owner(local_log_) &&
      map.get_volume(local_log_).home_node() == context_.node &&
      check_volume_available(context_, local_log_, true)) {
    return local_log_;
  }
  Result<VolumeId> best = make_error(ErrorCode::kUnavailable, "no commit log has been created yet");
  std::tuple<bool, bool, bool, bool, bool, bool, bool> best_rank;
  for (const auto& [id, log] : map.get_commit_logs()) {
    if (Result<> available = check_volume_available(context_, id, true); !available) {
      if (!best) best = tl::unexpected(std::move(available.error()));
      continue;
    }
    const NodeId owner = map.find_owner_node(id);
    // The last two spread the nodes that forward over the other nodes.
    const std::tuple rank(has_working_owner(id), find_coordinator_(id) != nullptr,
                          context_.leases.get_unreachable_duration(owner) == 0ns,
                          log.activated_epoch() >= log.config().owner_since_epoch(),
                          !map.are_in_different_sites(owner, context_.node), log.home_node() == context_.node,
                          (id - kFirstCommitLogId) >= next_call_id_ % map.get_commit_logs().size());
    if (best && rank <= best_rank) continue;
    best = id;
    best_rank = rank;
  }
  if (best && std::get<1>(best_rank)) local_log_ = *best;
  return best;
}

void CommitRouter::start_call(PendingCommit commit) {
  const VolumeId better_log = partner_.find_better_log(*commit.plan, commit.request.priority);
  const Result<VolumeId> log = better_log != 0 ? better_log : choose_log();
  if (!log) return commit.done(tl::unexpected(log.error()), false);
  commit.log = *log;
  commit.tenure = get_tenure(context_.map, *log);
  commit.forwarded.reset();
  commit.has_partner = better_log != 0 && context_.map.are_in_different_sites(
                                              context_.map.find_owner_node(better_log), context_.node);
  commit.locked_volumes.clear();
  const uint64_t call_id = ++next_call_id_;
  PendingCommit& pending = calls_.emplace(call_id, std::move(commit)).first->second;
  CommitCoordinator* coordinator = find_coordinator_(*log);
  if (coordinator == nullptr) {
    TWINSTORE_PROBE("router.forward_commit");
    if (pending.has_partner) begin_attempt(call_id, pending);
    pending.forwarded.emplace();
    return forward_commit(call_id, pending, false);
  }
  coordinator->commit(pending.request, pending.plan, [this, call_id](wire::CommitResult result) {
    result.set_call_id(call_id);
    handle_result(result);
  });
}

void CommitRouter::begin_attempt(uint64_t call_id, PendingCommit& commit) {
  const AttemptHeader header{AttemptId{call_id}, commit.log, commit.request.priority,
                             commit.request.deadline};
  for (const wire::Lock& part : commit.plan->parts()) {
    if (context_.map.are_in_different_sites(context_.map.find_owner_node(part.volume()), context_.node))
      continue;
    commit.locked_volumes.push_back(part.volume());
    context_.send_to_owner(part.volume(), make_lock_message(context_, header, *commit.plan, part));
  }
}

void CommitRouter::handle_pending_result(wire::PendingResult& result) {
  pending_results_.push_back(std::move(result));
  finish_observed_calls();
}

void CommitRouter::handle_ack(const wire::AppendAck& ack) {
  observer_.add_ack(ack);
  finish_observed_calls();
}

void CommitRouter::finish_observed_calls() {
  std::erase_if(pending_results_, [this](wire::PendingResult& result) {
    // Otherwise the partner's own decisions and result follow.
    if (!observer_.is_committed(result)) return !calls_.contains(result.call_id());
    TWINSTORE_PROBE("partner.observe_commit");
    // This node's next transaction may follow before any heartbeat from the partner.
    clock_.observe(result.response().version());
    for (wire::Decision& decision : *result.mutable_decisions()) {
      wire::PeerMessage& message = context_.reset_message(wire::PeerMessage::kDecision);
      message.set_required_revision(context_.map.get_volume(result.log()).config().revision());
      message.mutable_decision()->Swap(&decision);
      context_.send_to_owner(message.decision().volume(), message);
    }
    if (const auto call = calls_.extract(result.call_id())) {
      record_lock_timing(call.mapped(), result.lock_timing());
      record_possible_write(call.mapped().request);
      call.mapped().done(std::move(*result.mutable_response()), false);
    }
    return true;
  });
}

void CommitRouter::forward_commit(uint64_t call_id, PendingCommit& commit, bool is_probe) {
  wire::PeerMessage message;
  // The coordinator must know the plan's volumes.
  message.set_required_revision(context_.map.get_revision());
  wire::ForwardedCommit& forwarded = *message.mutable_forwarded_commit();
  forwarded.set_log(commit.log);
  forwarded.set_log_tenure(static_cast<uint64_t>(commit.tenure));
  forwarded.set_call_id(call_id);
  forwarded.set_priority(static_cast<uint32_t>(commit.request.priority));
  // The margin lets a refusal arrive before this node's own deadline.
  const Duration remaining = commit.request.deadline - context_.runtime.now();
  const Duration margin = std::max(remaining / 10, kTickInterval * 3 / 2);
  forwarded.set_timeout_ms(std::max<int64_t>(0, (remaining - margin) / 1ms));
  commit.is_probing = is_probe;
  if (commit.has_partner) forwarded.set_attempt_id(call_id);
  forwarded.mutable_locked_volumes()->Add(commit.locked_volumes.begin(), commit.locked_volumes.end());
  if (!is_probe) *forwarded.mutable_plan() = *commit.plan;
  commit.forwarded->send(context_, commit.log, std::move(message));
}

void CommitRouter::handle_result(wire::CommitResult& result) {
  if (direct_sender_.try_handle_result(result)) return;
  if (result.kind_case() == wire::CommitResult::KIND_NOT_SET) {
    const auto call = calls_.find(result.call_id());
    if (call == calls_.end()) return;
    if (result.is_delayed()) return call->second.request.trace->release_admission();
    if (call->second.is_probing) forward_commit(call->first, call->second, false);
    return;
  }
  const auto entry = calls_.extract(result.call_id());
  if (!entry.empty()) finish_call(entry.mapped(), result);
}

void CommitRouter::finish_call(PendingCommit& commit, wire::CommitResult& result) {
  if (result.has_lock_timing()) record_lock_timing(commit, result.lock_timing());
  // This node's next transaction may follow before any heartbeat from the node that chose the version.
  clock_.observe(result.response().version());
  if (result.response().outcome() == v1::OUTCOME_COMMITTED) record_possible_write(commit.request);
  if (result.has_response()) return commit.done(std::move(*result.mutable_response()), false);
  if (result.has_outcome()) {
    // A stored failed add has ended the attempt, and with it every earlier send.
    if (!result.outcome().error().empty()) record_possible_write(commit.request, false);
    return reads_.report_outcome(commit.request, std::move(*result.mutable_outcome()),
                                 [done = std::move(commit.done)](Result<v1::CommitResponse> response) {
                                   done(std::move(response), false);
                                 });
  }
  if (result.has_earlier_outcome()) {
    v1::CommitResponse response;
    response.set_outcome(result.earlier_outcome());
    return commit.done(std::move(response), true);
  }
  const Error error{static_cast<ErrorCode>(result.failure().code()), result.failure().message(),
                    result.failure().retry_after_ms()};
  if (is_outcome_unknown(error)) record_possible_write(commit.request);
  commit.done(tl::unexpected(error), false);
}

void CommitRouter::tick(Time now) {
  direct_sender_.tick(now);
  partner_.tick(now);
  std::vector<PendingCommit> unanswered;
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    auto& [call_id, commit] = *entry;
    const bool is_log_lost = commit.tenure != get_tenure(context_.map, commit.log) ||
                             (commit.forwarded ? !check_volume_available(context_, commit.log, true)
                                               : find_coordinator_(commit.log) == nullptr);
    if (is_log_lost || is_due(commit.request, now)) {
      unanswered.push_back(std::move(calls_.extract(entry++).mapped()));
      continue;
    }
    if (commit.forwarded && commit.forwarded->needs_resend(context_, commit.log, now))
      forward_commit(call_id, commit, true);
    ++entry;
  }
  for (PendingCommit& commit : unanswered) {
    if (is_due(commit.request, now)) {
      commit.done(
          make_error(ErrorCode::kDeadlineExceeded,
                     "commit log {} did not answer before the deadline; resend the same request", commit.log),
          false);
      continue;
    }
    TWINSTORE_PROBE("router.resend_commit");
    record_possible_write(commit.request);
    start_call(std::move(commit));
  }
}

}  // namespace twinstore
