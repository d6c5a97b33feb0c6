#include "transaction/commit_coordinator.h"

#include <algorithm>

#include "cluster/stored_outcome.h"
#include "common/check.h"
#include "transaction/lock_message.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

constexpr uint32_t kBusyRetryMs = 100;
constexpr Duration kMinimumRetryTime = 100ms;
constexpr int kMaxStoredConflictCount = 3;

Error make_busy_error(std::string message) {
  return {ErrorCode::kResourceExhausted, std::move(message), kBusyRetryMs};
}

Error make_backlog_error(VolumeId volume) {
  return make_busy_error(fmt::format("volume {} has too many writes or disk reads in progress", volume));
}

Error make_locked_error(VolumeId volume) {
  return make_busy_error(fmt::format("records of volume {} stayed locked by other transactions", volume));
}

wire::StoredOutcome make_failed_outcome(const wire::TransactionPlan& plan, const wire::Vote& vote) {
  wire::StoredOutcome outcome = plan.outcome();
  outcome.clear_mutations_hash();
  outcome.clear_copies();
  if (vote.conflicts().empty()) {
    outcome.set_error(vote.error());
    return outcome;
  }
  outcome.mutable_response()->set_outcome(v1::OUTCOME_CONDITION_FAILED);
  if (!outcome.names().empty()) outcome.mutable_response()->set_next_attempt(outcome.attempt() + 1);
  for (int index = 0; index < std::min(vote.conflicts_size(), kMaxStoredConflictCount); ++index) {
    v1::Record& conflict = *outcome.mutable_response()->add_conflicts();
    conflict.set_key(vote.conflicts(index).key());
    conflict.set_version(vote.conflicts(index).version());
    outcome.add_condition_versions(vote.condition_versions(index));
  }
  return outcome;
}

// A failure is stored only under the transaction's names. No volume has both a name and a copy.
bool has_name_cell(const wire::Lock& lock) {
  return !lock.outcome_suffixes().empty() && !is_copy_cell(lock.outcome_suffixes(0));
}

}  // namespace

wire::CommitResult make_failed_result(const Error& error) {
  wire::CommitResult result;
  result.mutable_failure()->set_code(static_cast<uint32_t>(error.code));
  result.mutable_failure()->set_message(error.message);
  result.mutable_failure()->set_retry_after_ms(error.retry_after_ms);
  return result;
}

CommitCoordinator::Part* CommitCoordinator::Transaction::find_part(VolumeId volume) {
  auto* const part = std::ranges::lower_bound(parts, volume, {}, &Part::volume);
  return part != parts.end() && part->volume == volume ? part : nullptr;
}

CommitCoordinator::CommitCoordinator(const NodeContext& context, HybridClock& clock, VolumeId log,
                                     Mirror& mirror, CommitLogState& state)
    : context_(context),
      clock_(clock),
      mirror_(mirror),
      log_(context, clock, log, mirror, state, std::bind_front(&CommitCoordinator::handle_commit, this)),
      next_attempt_(context.runtime.generate_random()) {}

void CommitCoordinator::commit(RequestContext request, SharedPlan plan, ResultCallback done) {
  clock_.observe(plan->age());
  start_attempt(std::make_unique<Transaction>(request, std::move(plan), std::move(done)));
}

void CommitCoordinator::commit_as_partner(RequestContext request, NodeId entry_node,
                                          wire::ForwardedCommit& forwarded, ResultCallback done) {
  auto added = std::make_unique<Transaction>(request, SharedPlan(forwarded.release_plan()), std::move(done),
                                             CommitLog::ObservedCall{entry_node, forwarded.call_id()});
  clock_.observe(added->plan->age());
  const AttemptId id{forwarded.attempt_id()};
  std::optional<std::vector<wire::PeerMessage>> early_messages = early_attempts_.try_adopt(id);
  if (!early_messages) return start_attempt(std::move(added));
  Transaction* transaction = add_attempt(std::move(added), id);
  const std::span<const VolumeId> locked_volumes(forwarded.locked_volumes().data(),
                                                 forwarded.locked_volumes().size());
  if (transaction == nullptr || !try_locking(*transaction, locked_volumes)) {
    // An attempt holds no lock while it waits for space.
    for (const VolumeId volume : locked_volumes) send_decision(id, volume, 0);
    if (transaction != nullptr) start_attempt(end_attempt(*transaction));
    return;
  }
  TWINSTORE_PROBE("partner.adopt_attempt");
  for (wire::PeerMessage& message : *early_messages)
    message.has_vote() ? handle_vote(*message.mutable_vote()) : handle_notice(message.holder_notice());
}

void CommitCoordinator::hold_if_early(AttemptId attempt,
                                      const std::function<void(wire::PeerMessage&)>& fill_message) {
  if (get_series(attempt) == get_series(AttemptId{next_attempt_})) return;
  wire::PeerMessage message;
  fill_message(message);
  early_attempts_.hold_message(attempt, std::move(message), context_.runtime.get_task_time());
}

void CommitCoordinator::start_attempt(TransactionPointer transaction) {
  if (Transaction* added = add_attempt(std::move(transaction), AttemptId{++next_attempt_}))
    try_locking(*added);
}

void CommitCoordinator::delay_attempt(TransactionPointer transaction, Duration delay) {
  Transaction* added = add_attempt(std::move(transaction), AttemptId{++next_attempt_});
  if (added == nullptr) return;
  TWINSTORE_PROBE("coordinator.delay_failure");
  added->stage = Stage::kDelayed;
  context_.runtime.schedule(delay, lifetime_.bind([this, id = added->attempt] {
    if (const auto entry = attempts_.find(id); entry != attempts_.end())
      start_attempt(end_attempt(*entry->second));
  }));
  wire::CommitResult notice;
  notice.set_is_delayed(true);
  added->done(std::move(notice));
}

void CommitCoordinator::send_result(Transaction& transaction, wire::CommitResult result) const {
  wire::LockTiming& timing = transaction.lock_timing;
  if (transaction.stage != Stage::kAppended)
    timing.set_duration_us((context_.runtime.get_task_time() - *transaction.start_time) / 1us);
  if (timing.wait_us() > 0) *result.mutable_lock_timing() = timing;
  transaction.done(std::move(result));
}

CommitCoordinator::Transaction* CommitCoordinator::add_attempt(TransactionPointer transaction, AttemptId id) {
  transaction->attempt = id;
  transaction->earlier_wait_us = transaction->lock_timing.wait_us();
  if (!transaction->start_time) transaction->start_time = context_.runtime.get_task_time();
  transaction->stage = Stage::kWaitingForSpace;
  transaction->is_wounded = false;
  transaction->response.Clear();
  transaction->failed_add.reset();
  transaction->parts.clear();
  transaction->parts.reserve(transaction->plan->parts_size());
  for (const wire::Lock& lock : transaction->plan->parts()) {
    if (const Result<> current = check_split_count(context_.map, lock.volume(), lock.split_count());
        !current) {
      transaction->done(make_failed_result(current.error()));
      return nullptr;
    }
    if (transaction->failure && !has_name_cell(lock)) continue;
    if (const Result<> available = check_volume_available(context_, lock.volume(), true); !available) {
      transaction->done(make_failed_result(available.error()));
      return nullptr;
    }
    transaction->parts.push_back({.volume = lock.volume(), .lock = &lock});
  }
  std::ranges::sort(transaction->parts, {}, &Part::volume);
  transaction->missing_vote_count = transaction->parts.size();
  const wire::TransactionPlan& plan = *transaction->plan;
  transaction->charge = {transaction->failure
                             ? estimate_record_bytes(plan, make_failed_outcome(plan, *transaction->failure))
                             : estimate_record_bytes(plan),
                         transaction->request.priority != WorkClass::kCounter};
  return (attempts_[id] = std::move(transaction)).get();
}

const CommitCoordinator::Part* CommitCoordinator::find_part_without_room(
    const Transaction& transaction) const {
  const auto* part = std::ranges::find_if(transaction.parts, [&](const Part& other) {
    return !log_.get_space().has_volume_room(other.volume, transaction.charge);
  });
  return part == transaction.parts.end() ? nullptr : part;
}

void CommitCoordinator::free_reserved_space(const Transaction& transaction) {
  log_.get_space().remove_bytes(transaction.charge.bytes);
  for (const Part& part : transaction.parts) log_.get_space().refund_volume(part.volume, transaction.charge);
}

bool CommitCoordinator::try_locking(Transaction& transaction, std::span<const VolumeId> locked_volumes) {
  CommitLogSpace& space = log_.get_space();
  if (!space.has_room(transaction.charge)) {
    TWINSTORE_PROBE("coordinator.wait_for_log_space");
    return false;
  }
  if (find_part_without_room(transaction) != nullptr) {
    TWINSTORE_PROBE("coordinator.wait_for_volume_space");
    return false;
  }
  space.add_bytes(transaction.charge.bytes);
  for (const Part& part : transaction.parts) space.charge_volume(part.volume, transaction.charge);
  transaction.stage = Stage::kLocking;
  const AttemptHeader header{transaction.attempt, log_.get_id(), transaction.request.priority,
                             transaction.request.deadline};
  for (Part& part : transaction.parts) {
    if (std::ranges::count(locked_volumes, part.volume) > 0) {
      part.call.record_send(context_, part.volume);
      continue;
    }
    wire::PeerMessage& message = make_lock_message(context_, header, *transaction.plan, *part.lock);
    wire::Lock& lock = *message.mutable_lock();
    if (transaction.failure) {
      lock.clear_conditions();
      lock.clear_mutations();
    }
    lock.set_is_promoted(transaction.locked_volume != 0);
    lock.set_locks_adds_exclusively(transaction.locks_adds_exclusively);
    part.call.send(context_, part.volume, message);
  }
  // A failed check without a transaction id has nothing to lock.
  if (transaction.parts.empty()) append_record(transaction);
  return true;
}

// A large Lock may still be crossing the link, where a duplicate would lengthen the queue.
void CommitCoordinator::send_probe(const Transaction& transaction, Part& part) {
  wire::PeerMessage message;
  message.set_required_revision(mirror_.get_config().revision());
  wire::LockProbe& probe = *message.mutable_lock_probe();
  probe.set_volume(part.volume);
  probe.set_log(log_.get_id());
  probe.set_attempt_id(static_cast<uint64_t>(transaction.attempt));
  probe.set_stops_waiting(transaction.is_wounded);
  part.call.send(context_, probe.volume(), std::move(message));
}

// An abort if `tentative_timestamp` is 0. The log sends the decisions that commit.
void CommitCoordinator::send_decision(AttemptId attempt, VolumeId volume,
                                      Timestamp tentative_timestamp) const {
  wire::PeerMessage message;
  wire::Decision& decision = *message.mutable_decision();
  decision.set_volume(volume);
  decision.set_attempt_id(static_cast<uint64_t>(attempt));
  decision.set_timestamp(tentative_timestamp);
  decision.set_is_tentative(tentative_timestamp != 0);
  context_.send_to_owner(volume, std::move(message));
}

void CommitCoordinator::handle_notice(const wire::HolderNotice& notice) {
  const AttemptId id{notice.attempt_id()};
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end()) {
    if (notice.kind() != wire::HolderNotice::KIND_QUERY)
      return hold_if_early(id,
                           [&](wire::PeerMessage& message) { *message.mutable_holder_notice() = notice; });
    if (context_.map.find_volume(notice.volume()) == nullptr || log_.repeat_decision(id, notice.volume()))
      return;
    TWINSTORE_PROBE("coordinator.abort_unknown_attempt");
    early_attempts_.forbid_adoption(id);
    return send_decision(id, notice.volume(), 0);
  }
  Transaction& transaction = *entry->second;
  if (notice.kind() == wire::HolderNotice::KIND_CONTENTION) {
    if (transaction.stage == Stage::kAppended)
      return send_decision(id, notice.volume(), transaction.timestamp);
    if (Part* part = transaction.find_part(notice.volume())) part->is_contended = true;
  } else if (notice.kind() == wire::HolderNotice::KIND_WOUND &&
             !std::exchange(transaction.is_wounded, true)) {
    for (Part& part : transaction.parts) {
      if (!part.tenure) send_probe(transaction, part);
    }
  }
}

void CommitCoordinator::handle_vote(wire::Vote& vote) {
  const AttemptId id{vote.attempt_id()};
  const auto entry = attempts_.find(id);
  if (entry == attempts_.end())
    return hold_if_early(id, [&](wire::PeerMessage& message) { message.mutable_vote()->Swap(&vote); });
  Transaction& transaction = *entry->second;
  Part* part = transaction.find_part(vote.volume());
  if (part == nullptr || part->tenure) return;
  transaction.lock_timing.set_last_volume(vote.volume());
  transaction.lock_timing.set_wait_us(
      std::max(transaction.lock_timing.wait_us(), transaction.earlier_wait_us + vote.lock_wait_us()));
  if (vote.timestamp() == 0) return handle_refusal(end_attempt(transaction), vote);
  clock_.observe(vote.timestamp());
  part->tenure = Tenure{vote.tenure()};
  part->vote_epoch = vote.epoch();
  transaction.response.set_durability(
      combine_durabilities(transaction.response.durability(), vote.durability()));
  transaction.response.mutable_results()->MergeFrom(vote.results());
  if (!vote.error().empty() && !transaction.failed_add)
    transaction.failed_add = std::make_unique<wire::Vote>(std::move(vote));
  if (--transaction.missing_vote_count == 0) append_record(transaction);
}

bool CommitCoordinator::has_current_owners(const Transaction& transaction) const {
  const auto is_current = [&](VolumeId volume, Tenure tenure) {
    return tenure == get_tenure(context_.map, volume);
  };
  if (transaction.failure &&
      !is_current(transaction.failure->volume(), Tenure{transaction.failure->tenure()}))
    return false;
  return std::ranges::all_of(transaction.parts, [&](const Part& part) {
    return part.tenure ? is_current(part.volume, *part.tenure)
                       : !part.call.has_owner_changed(context_, part.volume);
  });
}

// Every reply that depends on a vote follows a committed record, so a deposed owner validates nothing (L6).
void CommitCoordinator::append_record(Transaction& transaction) {
  // A new owner may have passed this log's barrier, and would never learn of the record (L2).
  if (!has_current_owners(transaction)) return tick_transaction(transaction, context_.runtime.now());
  transaction.stage = Stage::kAppended;
  if (transaction.failed_add) transaction.failure = std::move(transaction.failed_add);
  transaction.timestamp = clock_.generate_timestamp();
  free_reserved_space(transaction);

  wire::CommitRecord& record = record_;
  record.set_timestamp(transaction.timestamp);
  record.set_attempt_id(static_cast<uint64_t>(transaction.attempt));
  record.set_is_deferrable(transaction.charge.is_deferrable);
  record.set_transaction_id(transaction.plan->transaction_id());
  if (transaction.failure) {
    *record.mutable_outcome() = make_failed_outcome(*transaction.plan, *transaction.failure);
  } else {
    *record.mutable_outcome() = transaction.plan->outcome();
    record.set_author(transaction.plan->author());
    record.mutable_outcome()->clear_request_hash();
    v1::CommitResponse& response = *record.mutable_outcome()->mutable_response() =
        std::move(transaction.response);
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_version(transaction.timestamp);
    if (response.durability() != v1::DURABILITY_UNSPECIFIED)
      response.set_durability(combine_durabilities(response.durability(), mirror_.get_durability()));
    std::ranges::sort(response.mutable_results()->pointer_begin(), response.mutable_results()->pointer_end(),
                      {}, [](const v1::AddResult* result) -> const std::string& { return result->key(); });
  }
  for (const Part& part : transaction.parts) {
    wire::CommitRecord::Part& logged = *record.add_parts();
    logged.set_volume(part.volume);
    logged.set_vote_epoch(part.vote_epoch);
    logged.set_stores_outcome(!part.lock->outcome_suffixes().empty());
    copy_outcome_suffixes(*part.lock, logged);
    if (!transaction.failure) logged.set_mutations(part.lock->mutations());
    if (!part.is_contended) continue;
    send_decision(transaction.attempt, logged.volume(), transaction.timestamp);
    transaction.lock_timing.add_contended_volumes(part.volume);
  }
  transaction.lock_timing.set_duration_us((context_.runtime.get_task_time() - *transaction.start_time) / 1us);
  if (transaction.observed_call) transaction.observed_call->lock_timing = transaction.lock_timing;
  log_.append(record, transaction.observed_call);
  if (static_cast<size_t>(record.GetCachedSize()) > MessageCache::kMaxBytes) record = wire::CommitRecord();
  record.Clear();
}

void CommitCoordinator::handle_commit(AttemptId attempt, wire::StoredOutcome& outcome) {
  const auto entry = attempts_.extract(attempt);
  if (entry.empty()) return;
  Transaction& transaction = *entry.mapped();
  wire::CommitResult result;
  *result.mutable_lock_timing() = transaction.lock_timing;
  if (transaction.failure && (!outcome.has_response() || transaction.failure->omits_conflict_values())) {
    *result.mutable_outcome() = std::move(outcome);
  } else {
    *result.mutable_response() = std::move(*outcome.mutable_response());
    if (transaction.failure)
      result.mutable_response()->mutable_conflicts()->Swap(transaction.failure->mutable_conflicts());
  }
  transaction.done(std::move(result));
}

CommitCoordinator::TransactionPointer CommitCoordinator::end_attempt(Transaction& transaction) {
  if (transaction.stage == Stage::kLocking) {
    free_reserved_space(transaction);
    for (const Part& part : transaction.parts) send_decision(transaction.attempt, part.volume, 0);
  }
  return std::move(attempts_.extract(transaction.attempt).mapped());
}

void CommitCoordinator::retry_attempt(TransactionPointer transaction, const Error& error) {
  if (context_.runtime.now() + kMinimumRetryTime >= transaction->request.deadline)
    return send_result(*transaction, make_failed_result(error));
  TWINSTORE_PROBE("coordinator.retry_attempt");
  start_attempt(std::move(transaction));
}

void CommitCoordinator::handle_refusal(TransactionPointer transaction, wire::Vote& vote) {
  if (vote.has_earlier_outcome()) {
    wire::CommitResult result;
    result.set_earlier_outcome(vote.earlier_outcome());
    // Its other volumes have waited for the earlier send too, which shows no contention.
    return transaction->done(std::move(result));
  }
  if (!vote.restore_error().empty())
    return transaction->done(make_failed_result({ErrorCode::kFailedPrecondition, vote.restore_error()}));
  if (vote.needs_exclusive_adds()) {
    TWINSTORE_PROBE("coordinator.lock_adds_exclusively");
    transaction->locks_adds_exclusively = true;
    return start_attempt(std::move(transaction));
  }
  if (!vote.conflicts().empty()) {
    // The check may have failed because an earlier attempt committed. Storing the failure locks the
    // transaction's names, so it finds that outcome, or keeps any other attempt from committing (C6).
    transaction->failure = std::make_unique<wire::Vote>(std::move(vote));
    const Duration delay = std::min<Duration>(transaction->failure->retry_delay_us() * 1us,
                                              (transaction->request.deadline - context_.runtime.now()) / 2);
    if (delay <= 0ns || !transaction->plan->accepts_delay()) return start_attempt(std::move(transaction));
    // The records will have changed again, so the entry node reads them for the reply.
    transaction->failure->set_omits_conflict_values(true);
    return delay_attempt(std::move(transaction), delay);
  }
  if (vote.is_overloaded()) return transaction->done(make_failed_result(make_backlog_error(vote.volume())));
  if (vote.is_lock_timeout()) transaction->locked_volume = vote.volume();
  retry_attempt(std::move(transaction), make_locked_error(vote.volume()));
}

Result<> CommitCoordinator::check_progress(const Transaction& transaction, Time now) const {
  const bool is_late = is_due(transaction.request, now);
  Result<> log_state = check_volume_available(context_, log_.get_id(), true);
  if (transaction.stage == Stage::kAppended) {
    // The record may yet commit, so "nothing applied" cannot be promised (L5).
    if (!log_state)
      return make_error(ErrorCode::kUnknown, "{}; resend the same request", log_state.error().message);
    if (!is_late) return {};
    return make_error(ErrorCode::kDeadlineExceeded,
                      "commit log {} did not commit before the deadline; resend the same request",
                      log_.get_id());
  }
  if (!log_state) return log_state;
  if (transaction.stage == Stage::kWaitingForSpace && is_late) {
    const Part* part = find_part_without_room(transaction);
    return tl::unexpected(part != nullptr
                              ? make_backlog_error(part->volume)
                              : make_busy_error(fmt::format("commit log {} is full", log_.get_id())));
  }
  for (const Part& part : transaction.parts) {
    if (part.tenure) continue;
    if (Result<> available = check_volume_available(context_, part.volume, true); !available)
      return available;
    if (is_late && part.volume == transaction.locked_volume)
      return tl::unexpected(make_locked_error(transaction.locked_volume));
    if (is_late)
      return make_error(ErrorCode::kUnavailable, "volume {} did not answer before the deadline", part.volume);
  }
  return {};
}

void CommitCoordinator::tick_transaction(Transaction& transaction, Time now) {
  if (const Result<> progress = check_progress(transaction, now); !progress) {
    TWINSTORE_PROBE("coordinator.abandon_attempt");
    return send_result(*end_attempt(transaction), make_failed_result(progress.error()));
  }
  if (transaction.stage == Stage::kWaitingForSpace) return void(try_locking(transaction));
  if (transaction.stage != Stage::kLocking) return;
  if (!has_current_owners(transaction)) {
    TWINSTORE_PROBE("coordinator.owner_changed");
    transaction.failure.reset();
    return retry_attempt(end_attempt(transaction), {ErrorCode::kUnavailable, "a volume changed its owner"});
  }
  for (Part& part : transaction.parts) {
    if (!part.tenure && part.call.needs_resend(context_, part.volume, now)) send_probe(transaction, part);
  }
}

void CommitCoordinator::tick() {
  const Time now = context_.runtime.now();
  // A retry adds an attempt, which needs no tick yet.
  std::vector<AttemptId> ids;
  ids.reserve(attempts_.size());
  for (const auto& [id, transaction] : attempts_) ids.push_back(id);
  log_.tick();
  early_attempts_.remove_expired(now);
  for (const AttemptId id : ids) tick_transaction(*attempts_.at(id), now);
}

}  // namespace twinstore
