#include "transaction/attempt.h"

#include <algorithm>

#include "common/check.h"
#include "common/keys.h"

namespace twinstore {
namespace {

// How long a prepared attempt waits for a reachable coordinator's decision.
constexpr Duration kOrphanTimeout = 1s;
constexpr Duration kQueryInterval = 100ms;
// Longer than a failover takes.
constexpr Duration kBlockedDuration = 3s;

}  // namespace

wire::Vote make_prepared_vote(const wire::Prepare& prepare, v1::Durability durability) {
  wire::Vote vote;
  vote.set_kind(wire::Vote::KIND_PREPARED);
  vote.set_volume(prepare.volume());
  vote.set_timestamp(prepare.timestamp());
  if (!prepare.mutations().empty()) vote.set_durability(durability);
  *vote.mutable_results() = prepare.results();
  return vote;
}

Attempt::Attempt(OwnerContext& owner, AttemptId id, Timestamp start_timestamp)
    : owner_(owner), id_(id), start_timestamp_(start_timestamp) {}

void Attempt::prepare(std::unique_ptr<wire::Prepare> prepare) {
  prepare_ = std::move(prepare);
  describe_locks(false);
  if (owner_.locks.acquire(*this)) {
    handle_grant();
  } else if (prepare_->lock_timeout_ms() == 0) {
    refuse();
  } else {
    timeout_time_ = owner_.node.runtime.now() + prepare_->lock_timeout_ms() * 1ms;
  }
}

void Attempt::inherit(const wire::Prepare& prepare) {
  TWINSTORE_PROBE("attempt.inherit");
  prepare_ = std::make_shared<wire::Prepare>(prepare);
  is_inherited_ = true;
  describe_locks(true);
  owner_.locks.acquire_by_force(*this);
  handle_grant();
}

void Attempt::describe_locks(bool is_inherited) {
  rank = {prepare_->priority(), prepare_->age(), id_};
  for (const RecordOperation& condition : decode_operations(prepare_->conditions()))
    add_lock(condition.key, LockMode::kShared);
  for (const RecordOperation& mutation : decode_operations(prepare_->mutations())) {
    if (!mutation.is_add()) {
      add_lock(mutation.key, LockMode::kOverwrite);
      continue;
    }
    adds_.push_back(mutation);
    // The former owner may have shown an inherited add at its commit timestamp. A new add that ran beside
    // it could get a lower timestamp, and change the value without changing that version (C8).
    const bool commutes = mutation.kind == RecordOperation::Kind::kAdd && !is_inherited;
    add_lock(mutation.key, commutes ? LockMode::kAdd : LockMode::kExclusive);
  }
  if (!prepare_->transaction_id().empty()) {
    outcome_key_ = make_outcome_key(prepare_->transaction_id());
    add_lock(outcome_key_, LockMode::kExclusive);
  }
}

void Attempt::handle_grant() {
  stage_ = Stage::kLoading;
  pending_load_count_ = 1;
  load_records();
  finish_load();
}

void Attempt::load_records() {
  // Work that holds locks may block a counter, so its reads are not left behind in the disk's queue.
  constexpr WorkClass kWorkClass = WorkClass::kCounter;
  has_begun_adds_ = true;
  for (const RecordOperation& add : adds_) {
    ++pending_load_count_;
    owner_.records.begin_add(add.key, add.delta, kWorkClass, lifetime_.bind([this] { finish_load(); }));
  }
  if (is_inherited_) return;
  for (const RecordOperation& condition : decode_operations(prepare_->conditions())) {
    ++pending_load_count_;
    owner_.records.read(condition.key, kWorkClass, lifetime_.bind([this, condition](v1::Record record) {
      check_condition(condition, std::move(record));
      finish_load();
    }));
  }
  if (!outcome_key_.empty()) {
    ++pending_load_count_;
    owner_.records.read(outcome_key_, kWorkClass, lifetime_.bind([this](const v1::Record& record) {
      if (auto outcome = decode_outcome(record)) {
        TWINSTORE_PROBE("attempt.find_earlier_outcome");
        *get_refusal_reason().mutable_earlier_outcome() = std::move(*outcome);
      }
      finish_load();
    }));
  }
}

void Attempt::check_condition(const RecordOperation& condition, v1::Record record) {
  if (record.version() == condition.version || conflict_bytes_ >= kMaxValueBytes) return;
  record.set_key(std::string(condition.key));
  conflict_bytes_ += record.ByteSizeLong();
  *get_refusal_reason().add_conflicts() = std::move(record);
}

void Attempt::check_adds() {
  for (const RecordOperation& add : adds_) {
    const Result<wire::Sum> sum = owner_.records.compute_sum(add.key, add.delta, true);
    if (!sum) {
      get_refusal_reason().set_error(sum.error().message);
    } else if (add.kind == RecordOperation::Kind::kAddReturningValue) {
      v1::AddResult& result = *prepare_->add_results();
      result.set_key(std::string(add.key));
      result.set_value(sum->value());
    }
  }
}

void Attempt::finish_load() {
  if (--pending_load_count_ > 0) return;
  if (is_inherited_) {
    stage_ = Stage::kPrepared;
    return log_deferred_decision();
  }
  if (!refusal_reason_) check_adds();
  if (refusal_reason_) {
    refuse();
  } else {
    log_prepare();
  }
}

void Attempt::log_prepare() {
  stage_ = Stage::kLogging;
  prepare_->set_timestamp(owner_.clock.generate_timestamp());
  owner_.logged_prepares.push_back(prepare_);
  owner_.log.add_command(CommandKind::kPrepare, *prepare_);
  owner_.log.flush_soon();
  if (needs_tentative_vote_) send_tentative_vote();
  if (!is_single_volume()) return;
  VoteTally tally(*prepare_);
  tally.add_vote(make_prepared_vote(*prepare_, v1::DURABILITY_UNSPECIFIED));
  if (LockTable::has_predecessor(*this)) {
    deferred_decision_ = std::make_unique<wire::Decision>(tally.get_decision());
  } else {
    // Possibly in the next entry: an inherited single-volume prepare resolves to this same decision.
    log_decision(tally.get_decision());
  }
  owner_.locks.mark_ordered(*this);
}

void Attempt::handle_contention() {
  if (stage_ == Stage::kDecided || is_single_volume() || std::exchange(is_contended_, true)) return;
  wire::PeerMessage message;
  message.mutable_contention()->set_attempt_id(id_);
  owner_.node.transport.send(prepare_->coordinator(), Lane::kData, std::move(message));
}

void Attempt::request_tentative_vote() {
  is_contended_ = true;
  needs_tentative_vote_ = true;
  if (has_timestamp()) send_tentative_vote();
}

void Attempt::send_tentative_vote() {
  wire::PeerMessage message;
  wire::Vote& vote = *message.mutable_vote();
  vote.set_attempt_id(id_);
  vote.set_volume(owner_.volume);
  vote.set_timestamp(prepare_->timestamp());
  vote.set_is_tentative(true);
  owner_.node.transport.send(prepare_->coordinator(), Lane::kData, std::move(message));
}

void Attempt::handle_tentative_decision(Timestamp commit_timestamp) {
  if (!has_timestamp()) return;
  owner_.clock.observe(commit_timestamp);
  owner_.locks.mark_ordered(*this);
}

void Attempt::refuse() {
  wire::Decision decision;
  decision.set_attempt_id(id_);
  decision.set_start_timestamp(start_timestamp_);
  log_decision(std::move(decision));
  owner_.log.flush_soon();
}

void Attempt::stop_waiting() {
  if (stage_ == Stage::kLocking) refuse();
}

void Attempt::refuse_if_unprepared() {
  if (stage_ <= Stage::kLoading && !is_inherited_) refuse();
}

void Attempt::decide(const wire::Decision& decision) {
  if (stage_ == Stage::kDecided) return;
  const bool is_loading_inherited = is_inherited_ && stage_ == Stage::kLoading;
  if (decision.commit_timestamp() == 0 && !is_loading_inherited) return log_decision(decision);
  if (stage_ == Stage::kPrepared && !LockTable::has_predecessor(*this)) return log_decision(decision);
  if (stage_ != Stage::kPrepared && !is_loading_inherited) return;
  TWINSTORE_PROBE("attempt.defer_decision");
  deferred_decision_ = std::make_unique<wire::Decision>(decision);
  handle_tentative_decision(decision.commit_timestamp());
}

void Attempt::log_deferred_decision() {
  if (deferred_decision_ && stage_ == Stage::kPrepared && !LockTable::has_predecessor(*this))
    log_decision(*deferred_decision_);
}

void Attempt::log_decision(wire::Decision decision) {
  // A prepare that is not committed yet may still be lost, so its writes stay locked until it is applied.
  const bool is_final = decision.commit_timestamp() == 0 || stage_ == Stage::kPrepared;
  stage_ = Stage::kDecided;
  lifetime_.reset();
  decision.clear_volume();
  owner_.clock.observe(std::max(decision.start_timestamp(), decision.commit_timestamp()));
  if (decision.commit_timestamp() != 0) {
    for (const RecordOperation& add : adds_) {
      wire::Sum& sum = *decision.add_sums();
      sum = owner_.records.compute_sum(add.key, add.delta, false).value();
      sum.set_version(std::max(sum.version(), decision.commit_timestamp()));
    }
    owner_.records.add_writes(writes_.emplace(*prepare_, decision));
  }
  if (has_begun_adds_) {
    for (const RecordOperation& add : adds_) owner_.records.end_add(add.key, add.delta);
  }
  owner_.log.add_command(CommandKind::kDecision, decision);
  if (is_final) owner_.locks.release(*this);
}

void Attempt::handle_applied_prepare() {
  if (stage_ != Stage::kLogging) return;
  stage_ = Stage::kPrepared;
  timeout_time_ = owner_.node.runtime.now() + kOrphanTimeout;
  log_deferred_decision();
}

void Attempt::handle_applied_decision() {
  if (writes_) owner_.records.remove_writes(*writes_);
  owner_.locks.release(*this);
}

void Attempt::handle_wound() {
  if (stage_ == Stage::kDecided || is_single_volume() || std::exchange(is_wounded_, true)) return;
  TWINSTORE_PROBE("attempt.wound");
  wire::PeerMessage message;
  message.mutable_wound()->set_attempt_id(id_);
  owner_.node.transport.send(prepare_->coordinator(), Lane::kData, std::move(message));
}

void Attempt::resolve_soon() {
  refuse_if_unprepared();
  timeout_time_ = {};
}

void Attempt::tick(Time now) {
  if (stage_ == Stage::kLocking && now >= timeout_time_) {
    TWINSTORE_PROBE("attempt.lock_timeout");
    refuse();
  } else if (stage_ == Stage::kPrepared && !deferred_decision_ &&
             (now >= timeout_time_ ||
              (!tally_ && owner_.node.leases.get_unreachable_duration(prepare_->coordinator()) > 0ns))) {
    query_participants(now);
  }
}

void Attempt::query_participants(Time now) {
  timeout_time_ = now + kQueryInterval;
  ++query_round_count_;
  if (!tally_) {
    TWINSTORE_PROBE("attempt.resolve_orphan");
    tally_ = std::make_unique<VoteTally>(*prepare_);
    handle_vote(make_prepared_vote(*prepare_, owner_.get_settled_durability(prepare_->timestamp())));
  }
  for (const VolumeId volume : tally_->get_missing_volumes()) send_query(volume);
}

bool Attempt::is_blocked() const {
  return stage_ == Stage::kPrepared && query_round_count_ * kQueryInterval > kBlockedDuration;
}

void Attempt::send_query(VolumeId volume) {
  // The coordinator's map may have had a keyspace that this node's does not have yet.
  if (!owner_.node.map.get_volumes().contains(volume)) return;
  wire::PeerMessage message;
  wire::VoteQuery& query = *message.mutable_vote_query();
  query.set_volume(volume);
  query.set_attempt_id(id_);
  query.set_start_timestamp(start_timestamp_);
  query.set_asking_volume(owner_.volume);
  owner_.node.send_to_owner(volume, std::move(message));
}

void Attempt::handle_vote(const wire::Vote& vote) {
  if (!tally_) return;
  // A partial list cannot show that all have prepared, so only the first participant's decision counts.
  if (prepare_->has_partial_participants() && vote.kind() == wire::Vote::KIND_PREPARED &&
      vote.volume() != owner_.volume)
    return;
  tally_->add_vote(vote);
  if (tally_->is_decided()) decide(tally_->get_decision());
}

void Attempt::add_recipient(VoteRecipient recipient) {
  if (std::ranges::find(recipients_, recipient) == recipients_.end()) recipients_.push_back(recipient);
  if (stage_ == Stage::kDecided) owner_.log.flush_soon();
}

wire::Vote& Attempt::get_refusal_reason() {
  if (!refusal_reason_) refusal_reason_ = std::make_unique<wire::Vote>();
  return *refusal_reason_;
}

}  // namespace twinstore
