#include "transaction/participant.h"

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMaxAttemptCount = 16384;

}  // namespace

void Participant::handle_lock(wire::Lock& lock) {
  const AttemptId id{lock.attempt_id()};
  if (Attempt* attempt = find_attempt(lock.attempt_id())) return attempt->handle_probe(false);
  if (Tenure{lock.log_tenure()} != get_tenure(owner_.node.map, lock.log()))
    return TWINSTORE_PROBE("participant.ignore_former_coordinator");
  // An entry node may have sent the Lock on its behalf.
  const NodeId coordinator = owner_.node.map.find_owner_node(lock.log());
  if (attempts_.size() >= kMaxAttemptCount) {
    wire::Vote vote;
    vote.set_is_overloaded(true);
    return send_vote(owner_, coordinator, lock.log(), id, std::move(vote));
  }
  Attempt::Listener& listener = *this;
  (attempts_[id] = std::make_unique<Attempt>(owner_, writer_, listener, coordinator, std::move(lock)))
      ->start();
}

void Participant::handle_probe(NodeId sender, const wire::LockProbe& probe) {
  if (Attempt* attempt = find_attempt(probe.attempt_id()))
    return attempt->handle_probe(probe.stops_waiting());
  TWINSTORE_PROBE("participant.refuse_unknown_attempt");
  send_vote(owner_, sender, probe.log(), AttemptId{probe.attempt_id()}, {});
}

void Participant::handle_decision(wire::Decision& decision) {
  // An aborted attempt whose Lock arrives later asks its commit log.
  if (Attempt* attempt = find_attempt(decision.attempt_id())) return attempt->handle_decision(decision);
  writer_.report_if_applied(decision.log(), decision.timestamp());
}

void Participant::remove_finished_attempts() {
  for (const AttemptId id : finished_) attempts_.erase(id);
  finished_.clear();
}

Attempt* Participant::find_attempt(uint64_t id) {
  remove_finished_attempts();
  const auto found = attempts_.find(AttemptId{id});
  return found == attempts_.end() ? nullptr : found->second.get();
}

bool Participant::has_undecided(Timestamp timestamp) const {
  return std::ranges::any_of(attempts_,
                             [&](const auto& entry) { return entry.second->has_voted_by(timestamp); });
}

bool Participant::has_attempt_of(VolumeId log) const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) { return entry.second->get_log() == log; });
}

void Participant::tick(Time now) {
  remove_finished_attempts();
  blocked_count_ = 0;
  bool has_overdue_predecessor = false;
  for (auto& [id, attempt] : attempts_) {
    attempt->tick(now);
    blocked_count_ += attempt->is_blocked(now) ? 1 : 0;
    has_overdue_predecessor |= attempt->has_overdue_predecessor(now);
  }
  // Each follower keeps its other keys locked, and those get followers too. The locks of one attempt that
  // waits for an unavailable commit log would spread to this whole volume.
  owner_.locks.set_following_allowed(!has_overdue_predecessor);
}

}  // namespace twinstore
