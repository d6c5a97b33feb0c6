#include "transaction/attempt.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

// How long a prepared attempt waits for a reachable coordinator's decision.
constexpr Duration kOrphanTimeout = 1s;

}  // namespace

Attempt::Attempt(OwnerContext& owner, AttemptId id, Timestamp start_timestamp)
    : owner_(owner), id_(id), start_timestamp_(start_timestamp) {}

void Attempt::prepare(std::unique_ptr<wire::Prepare> prepare) {
  prepare_ = std::move(prepare);
  describe_locks();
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
  describe_locks();
  owner_.locks.acquire_by_force(*this);
  handle_grant();
}

void Attempt::describe_locks() {
  rank = {prepare_->priority(), prepare_->age(), id_};
  records_.emplace(owner_.records, *prepare_, is_inherited_).add_locks(*this);
}

void Attempt::handle_grant() {
  stage_ = Stage::kLoading;
  records_.value().load([this] { finish_load(); });
}

void Attempt::finish_load() {
  if (is_inherited_) {
    stage_ = Stage::kPrepared;
    log_deferred_decision();
  } else if (find_refusal_reason() != nullptr) {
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
  decision.clear_volume();
  owner_.clock.observe(std::max(decision.start_timestamp(), decision.commit_timestamp()));
  if (records_) records_->apply_decision(decision);
  if (decision.commit_timestamp() != 0)
    owner_.snapshots.record_commit(prepare_->mutations(), decision.commit_timestamp());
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
  if (records_) records_->remove_writes();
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
              (!resolver_ && owner_.node.leases.get_unreachable_duration(prepare_->coordinator()) > 0ns))) {
    query_participants(now);
  }
}

void Attempt::query_participants(Time now) {
  timeout_time_ = now + OrphanResolver::kQueryInterval;
  if (!resolver_) resolver_ = std::make_unique<OrphanResolver>(owner_, *prepare_);
  resolver_->send_queries();
  if (const wire::Decision* decision = resolver_->find_decision()) decide(*decision);
}

bool Attempt::is_blocked() const {
  return stage_ == Stage::kPrepared && resolver_ && resolver_->is_blocked();
}

void Attempt::handle_vote(const wire::Vote& vote) {
  if (!resolver_) return;
  resolver_->add_vote(vote);
  if (const wire::Decision* decision = resolver_->find_decision()) decide(*decision);
}

void Attempt::add_recipient(VoteRecipient recipient) {
  if (std::ranges::find(recipients_, recipient) == recipients_.end()) recipients_.push_back(recipient);
  if (stage_ == Stage::kDecided) owner_.log.flush_soon();
}

}  // namespace twinstore
