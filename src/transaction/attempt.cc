#include "transaction/attempt.h"

#include "cluster/restore_history.h"
#include "common/check.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

constexpr Duration kQueryInterval = 300ms;
constexpr Duration kOverdueDuration = 1s;
constexpr Duration kBlockedDuration = 3s;
// A key whose last write is older is not hot.
constexpr Duration kHotKeyWriteInterval = 1s;

void send_vote_message(const OwnerContext& owner, NodeId coordinator, VolumeId log, AttemptId attempt,
                       wire::PeerMessage& message) {
  const wire::VolumeConfig& config = owner.mirror.get_config();
  wire::Vote& vote = *message.mutable_vote();
  vote.set_log(log);
  vote.set_attempt_id(static_cast<uint64_t>(attempt));
  vote.set_volume(owner.volume);
  vote.set_epoch(config.epoch());
  vote.set_tenure(config.owner_since_epoch());
  // The coordinator compares the tenure with its own map.
  message.set_required_revision(config.revision());
  if (vote.results().empty()) return owner.node.transport.send(coordinator, Lane::kData, message);
  // A vote with results can be large.
  owner.node.in_flight.send_once({coordinator, wire::PeerMessage::kVote, owner.volume, vote.attempt_id()},
                                 Lane::kData, message);
}

}  // namespace

// A restore reads its range once the owners know of it, and that read waits for locked writes. So it sees
// every write that passes this check while it holds its locks.
Result<> check_restores(const ClusterMap& map, const wire::Lock& lock) {
  const RestoreList& restores = map.get_settings().restores();
  if (!may_restore_forbid_write(restores, lock.transaction_id())) return {};
  for (const RecordOperation& mutation : decode_operations(lock.mutations())) {
    if (Result<> allowed = check_restore_allows_write(restores, lock.transaction_id(), mutation.key);
        !allowed)
      return allowed;
  }
  return {};
}

Attempt::Attempt(OwnerContext& owner, CommitWriter& writer, Listener& listener, NodeId coordinator,
                 wire::Lock&& lock)
    : owner_(owner),
      writer_(writer),
      listener_(listener),
      coordinator_(coordinator),
      lock_(std::move(lock)),
      records_(owner.records, owner.overwrites, lock_),
      start_time_(owner.node.runtime.get_task_time()),
      queried_tenure_{lock_.log_tenure()} {
  rank = {lock_.is_promoted() ? static_cast<uint32_t>(WorkClass::kCounter) : lock_.priority(), lock_.age(),
          lock_.attempt_id()};
}

void Attempt::start() {
  if (!lock_.mutations().empty() && !writer_.has_credit(static_cast<WorkClass>(lock_.priority())))
    return TWINSTORE_PROBE("attempt.wait_for_credit");
  // While it waited here to fail, it would hold its keys in other volumes.
  if (std::optional<wire::Vote> refusal = records_.find_outdated_condition(owner_.locks))
    return refuse(std::move(*refusal));
  stage_ = Stage::kLocking;
  records_.add_locks(*this);
  if (owner_.locks.acquire(*this)) return handle_grant();
  wait_start_time_ = owner_.node.runtime.get_task_time();
}

void Attempt::end_lock_wait() {
  if (const std::optional<Time> start_time = std::exchange(wait_start_time_, std::nullopt))
    lock_wait_ = owner_.node.runtime.get_task_time() - *start_time;
}

void Attempt::handle_grant() {
  end_lock_wait();
  stage_ = Stage::kChecking;
  records_.check([this] { finish_check(); });
}

void Attempt::finish_check() {
  if (std::optional<wire::Vote> refusal = records_.take_refusal()) return refuse(std::move(*refusal));
  if (const Result<> allowed = check_restores(owner_.node.map, lock_); !allowed) {
    // A former owner's map may be from before the restore finished. The coordinator's probe starts again.
    if (!owner_.node.leases.has_leases(owner_.mirror.get_config())) return finish();
    wire::Vote vote;
    vote.set_restore_error(allowed.error().message);
    return refuse(std::move(vote));
  }
  if (!lock_.mutations().empty() || !lock_.outcome_suffixes().empty()) {
    durability_ = owner_.mirror.get_durability();
    // The write set has shrunk to one failure domain since the Lock arrived.
    if (durability_ == v1::DURABILITY_UNSPECIFIED) return refuse({});
  }
  if (records_.has_value_reference() &&
      !writer_.get_staged_values().try_pin(lock_.mutations(), value_pins_)) {
    // The node that received the request stages its values again.
    wire::Vote vote;
    vote.set_is_overloaded(true);
    return refuse(std::move(vote));
  }
  stage_ = Stage::kVoted;
  has_voted = true;
  timestamp_ = owner_.clock.generate_timestamp();
  owner_.vote_timestamps.insert(timestamp_);
  start_time_ = owner_.node.runtime.get_task_time();
  query_time_ = start_time_ + kQueryInterval;
  send_approval();
}

void Attempt::send_approval() const {
  wire::PeerMessage& message = owner_.node.reset_message(wire::PeerMessage::kVote);
  wire::Vote& vote = *message.mutable_vote();
  vote.set_timestamp(timestamp_);
  vote.set_durability(durability_);
  vote.set_lock_wait_us(lock_wait_ / 1us);
  vote.mutable_results()->MergeFrom(records_.get_results());
  if (!records_.get_error().empty()) vote.set_error(records_.get_error());
  send_vote_message(owner_, coordinator_, lock_.log(), AttemptId{lock_.attempt_id()}, message);
}

void Attempt::refuse(wire::Vote vote) {
  end_lock_wait();
  // With a stored outcome, it has waited for an earlier send of its own request.
  if (!vote.has_earlier_outcome()) vote.set_lock_wait_us(lock_wait_ / 1us);
  set_retry_delay(vote);
  send_vote(owner_, coordinator_, lock_.log(), AttemptId{lock_.attempt_id()}, std::move(vote));
  finish();
}

void Attempt::set_retry_delay(wire::Vote& refusal) {
  if (refusal.conflicts().empty()) return;
  const v1::Record& latest = *std::ranges::max_element(refusal.conflicts(), {}, &v1::Record::version);
  // Retries compete only for a key that they write, and that is being written.
  if (latest.version() <= owner_.clock.estimate_past_timestamp(kHotKeyWriteInterval) ||
      std::ranges::count(decode_operations(lock_.mutations()), latest.key(), &RecordOperation::key) == 0)
    return;
  const Duration max_delay = lock_.lock_timeout_ms() * 1ms / 2;
  refusal.set_retry_delay_us(
      owner_.retry_pacer.reserve_retry(latest.key(), max_delay, owner_.node.runtime.get_task_time()) / 1us);
}

void Attempt::handle_probe(bool stops_waiting) {
  if (stage_ == Stage::kVoted) return send_approval();
  if (stops_waiting && stage_ <= Stage::kLocking) refuse({});
}

void Attempt::handle_decision(wire::Decision& decision) {
  if (stage_ >= Stage::kCommitted) return;
  if (decision.timestamp() == 0) return finish();
  if (stage_ != Stage::kVoted || decision.timestamp() <= timestamp_) {
    // The record rests on an earlier vote, so this attempt came from a repeated Lock.
    if (decision.is_tentative()) return;
    TWINSTORE_PROBE("attempt.drop_duplicate");
    return finish();
  }
  owner_.clock.observe(decision.timestamp());
  if (decision.is_tentative()) return owner_.locks.mark_ordered(*this);
  stage_ = Stage::kCommitted;
  owner_.retry_pacer.record_lock_period(owner_.node.runtime.get_task_time() - start_time_);
  if (decision.is_failure()) {
    records_.cancel();
    lock_.clear_mutations();
  }
  decision_ = {decision.timestamp(), decision.floor(), decision.outcome()};
  if (!LockTable::has_predecessor(*this)) return write_if_ordered();
  TWINSTORE_PROBE("attempt.defer_commit");
  owner_.locks.mark_ordered(*this);
}

void Attempt::write_if_ordered() {
  if (stage_ != Stage::kCommitted || LockTable::has_predecessor(*this)) return;
  records_.hand_over_adds();
  wire::Commit commit;
  commit.set_log(lock_.log());
  commit.set_timestamp(decision_.timestamp);
  commit.set_floor(decision_.floor);
  if (!decision_.outcome.empty()) commit.set_outcome(std::move(decision_.outcome));
  copy_outcome_suffixes(lock_, commit);
  commit.set_allocated_transaction_id(lock_.release_transaction_id());
  if (!lock_.mutations().empty()) commit.set_allocated_author(lock_.release_author());
  commit.set_allocated_mutations(lock_.release_mutations());
  writer_.write_commit(std::move(commit));
  finish();
}

void Attempt::finish() {
  stage_ = Stage::kFinished;
  owner_.vote_timestamps.erase(std::exchange(timestamp_, 0));
  records_.cancel();
  owner_.locks.release(*this);
  listener_.handle_finished_attempt(AttemptId{lock_.attempt_id()});
}

void Attempt::send_notice(wire::HolderNotice::Kind kind) const {
  wire::PeerMessage message;
  wire::HolderNotice& notice = *message.mutable_holder_notice();
  notice.set_log(lock_.log());
  notice.set_attempt_id(lock_.attempt_id());
  notice.set_volume(owner_.volume);
  notice.set_kind(kind);
  owner_.node.send_to_owner(lock_.log(), std::move(message));
}

void Attempt::handle_wound() {
  if (stage_ >= Stage::kCommitted || std::exchange(is_wounded_, true)) return;
  TWINSTORE_PROBE("attempt.wound");
  send_notice(wire::HolderNotice::KIND_WOUND);
}

void Attempt::handle_contention() {
  if (stage_ < Stage::kCommitted && !std::exchange(is_contended_, true))
    send_notice(wire::HolderNotice::KIND_CONTENTION);
}

void Attempt::tick(Time now) {
  if (stage_ == Stage::kWaitingForCredit) start();
  owner_.locks.recheck_waiter(*this);
  const Tenure log_tenure = get_tenure(owner_.node.map, lock_.log());
  if (stage_ <= Stage::kLocking &&
      (now >= start_time_ + lock_.lock_timeout_ms() * 1ms || log_tenure != queried_tenure_)) {
    TWINSTORE_PROBE("attempt.lock_timeout");
    wire::Vote vote;
    vote.set_is_overloaded(stage_ == Stage::kWaitingForCredit);
    vote.set_is_lock_timeout(stage_ == Stage::kLocking && log_tenure == queried_tenure_);
    refuse(std::move(vote));
  } else if (stage_ == Stage::kVoted && (now >= query_time_ || log_tenure != queried_tenure_)) {
    query_time_ = now + kQueryInterval;
    queried_tenure_ = log_tenure;
    send_notice(wire::HolderNotice::KIND_QUERY);
  }
}

bool Attempt::is_blocked(Time now) const {
  return stage_ == Stage::kVoted && now >= start_time_ + kBlockedDuration;
}

bool Attempt::has_overdue_predecessor(Time now) const {
  return stage_ == Stage::kCommitted && now >= start_time_ + kOverdueDuration;
}

void send_vote(const OwnerContext& owner, NodeId coordinator, VolumeId log, AttemptId attempt,
               wire::Vote vote) {
  wire::PeerMessage message;
  *message.mutable_vote() = std::move(vote);
  send_vote_message(owner, coordinator, log, attempt, message);
}

}  // namespace twinstore
