#include "transaction/participant.h"

#include <map>

#include "common/check.h"

namespace twinstore {
namespace {

// Beyond this, new prepares are dropped; their coordinators resend them.
constexpr size_t kMaxAttemptCount = 16384;

wire::Vote make_vote(wire::Vote::Kind kind) {
  wire::Vote vote;
  vote.set_kind(kind);
  return vote;
}

template <typename Results>
wire::Vote make_decided_vote(Timestamp commit_timestamp, v1::Durability durability, const Results& results) {
  wire::Vote vote = make_vote(commit_timestamp == 0 ? wire::Vote::KIND_REFUSED : wire::Vote::KIND_COMMITTED);
  vote.set_timestamp(commit_timestamp);
  vote.set_durability(durability);
  vote.mutable_results()->Add(results.begin(), results.end());
  return vote;
}

}  // namespace

Participant::Participant(OwnerContext& owner) : owner_(owner) {
  owner_.state.set_observer(this);
  owner_.clock.observe(owner_.state.get_max_timestamp());
  // An overwrite holds its keys behind the attempts that were prepared before it.
  std::map<Timestamp, const wire::Prepare*> prepares;
  for (const auto& [id, prepare] : owner_.state.get_prepared())
    prepares[prepare->timestamp()] = prepare.get();
  for (const auto& [timestamp, prepare] : prepares)
    add_attempt(prepare->attempt_id(), prepare->start_timestamp()).inherit(*prepare);
}

Participant::~Participant() { owner_.state.set_observer(nullptr); }

void Participant::handle_prepare(NodeId sender, std::unique_ptr<wire::Prepare> prepare) {
  const AttemptId id = prepare->attempt_id();
  const VoteRecipient recipient{sender, 0};
  if (subscribe_to_vote(id, recipient, prepare->lock_timeout_ms() == 0)) return;
  if (is_expired(prepare->start_timestamp())) {
    TWINSTORE_PROBE("participant.expired_prepare");
    send_vote(id, recipient, make_vote(wire::Vote::KIND_EXPIRED));
  } else if (can_accept_prepare()) {
    owner_.clock.observe(prepare->start_timestamp());
    Attempt& added = add_attempt(id, prepare->start_timestamp());
    added.add_recipient(recipient);
    if (prepare->owner_since_epoch() == owner_.mirror.get_config().owner_since_epoch())
      return added.prepare(std::move(prepare));
    TWINSTORE_PROBE("participant.refuse_prepare_for_former_owner");
    added.refuse();
  }
}

void Participant::handle_probe(NodeId sender, const wire::PrepareProbe& probe) {
  if (subscribe_to_vote(probe.attempt_id(), {sender, 0}, probe.stops_waiting()) || !can_accept_prepare())
    return;
  TWINSTORE_PROBE("participant.request_prepare");
  wire::PeerMessage message;
  message.mutable_prepare_request()->set_volume(owner_.volume);
  message.mutable_prepare_request()->set_attempt_id(probe.attempt_id());
  owner_.node.transport.send(sender, Lane::kData, std::move(message));
}

bool Participant::subscribe_to_vote(AttemptId id, VoteRecipient recipient, bool stops_waiting) {
  if (send_committed_vote(id, recipient)) return true;
  Attempt* attempt = find_attempt(id);
  if (attempt == nullptr) return false;
  attempt->add_recipient(recipient);
  if (stops_waiting) attempt->stop_waiting();
  return true;
}

bool Participant::can_accept_prepare() const {
  return attempts_.size() < kMaxAttemptCount && !owner_.mirror.is_backlogged();
}

void Participant::handle_query(NodeId sender, const wire::VoteQuery& query) {
  const AttemptId id = query.attempt_id();
  if (query.is_tentative()) {
    if (Attempt* attempt = find_attempt(id)) attempt->request_tentative_vote();
    return;
  }
  const VoteRecipient recipient{sender, query.asking_volume()};
  if (send_committed_vote(id, recipient)) return;
  if (Attempt* attempt = find_attempt(id)) {
    attempt->add_recipient(recipient);
    attempt->refuse_if_unprepared();
  } else if (is_expired(query.start_timestamp())) {
    // A commit is forgotten only after the asking volume has committed it too, so an asker that still
    // acts on the answer is one whose attempt was never prepared here.
    send_vote(id, recipient, make_vote(wire::Vote::KIND_REFUSED));
  } else {
    TWINSTORE_PROBE("participant.refuse_unknown_attempt");
    Attempt& added = add_attempt(id, query.start_timestamp());
    added.add_recipient(recipient);
    added.refuse();
  }
}

void Participant::handle_decision(const wire::Decision& decision) {
  // An aborted attempt whose prepare arrives later is resolved as an orphan.
  Attempt* attempt = find_attempt(decision.attempt_id());
  if (attempt == nullptr) return;
  if (decision.is_unknown()) {
    attempt->resolve_soon();
  } else if (decision.is_tentative()) {
    attempt->handle_tentative_decision(decision.commit_timestamp());
  } else {
    attempt->decide(decision);
  }
}

void Participant::handle_vote(const wire::Vote& vote) {
  if (Attempt* attempt = find_attempt(vote.attempt_id())) attempt->handle_vote(vote);
}

std::shared_ptr<const wire::Prepare> Participant::take_logged_prepare() {
  TWINSTORE_CHECK(!owner_.logged_prepares.empty());
  std::shared_ptr<const wire::Prepare> prepare = std::move(owner_.logged_prepares.front());
  owner_.logged_prepares.pop_front();
  return prepare;
}

void Participant::handle_applied_prepare(const wire::Prepare& prepare) {
  Attempt& attempt = *attempts_.at(prepare.attempt_id());
  // First, because the attempt may release its locks, and a waiting read then reports the durability.
  if (owner_.mirror.get_durability() != v1::DURABILITY_TWO_SITES)
    owner_.single_site_timestamp = prepare.timestamp();
  attempt.handle_applied_prepare();
  for (const VoteRecipient recipient : attempt.take_recipients()) {
    send_vote(prepare.attempt_id(), recipient, make_prepared_vote(prepare, owner_.mirror.get_durability()));
  }
}

void Participant::handle_applied_decision(const wire::Decision& decision) {
  const auto entry = attempts_.find(decision.attempt_id());
  TWINSTORE_CHECK(entry != attempts_.end());
  Attempt& attempt = *entry->second;
  for (const VoteRecipient recipient : attempt.take_recipients()) {
    wire::Vote vote =
        make_decided_vote(decision.commit_timestamp(), decision.durability(), decision.results());
    if (const wire::Vote* reason = attempt.find_refusal_reason()) vote.MergeFrom(*reason);
    if (vote.has_earlier_outcome()) {
      vote.set_durability(owner_.get_settled_durability(vote.earlier_outcome().response().version()));
    }
    send_vote(decision.attempt_id(), recipient, std::move(vote));
  }
  attempt.handle_applied_decision();
  attempts_.erase(entry);
}

bool Participant::send_committed_vote(AttemptId id, VoteRecipient recipient) {
  const VolumeState& state = owner_.state;
  if (const auto prepared = state.get_prepared().find(id); prepared != state.get_prepared().end()) {
    const v1::Durability durability = owner_.get_settled_durability(prepared->second->timestamp());
    send_vote(id, recipient, make_prepared_vote(*prepared->second, durability));
    return true;
  }
  const RetainedDecision* decided = state.get_decided().find_decision(id);
  if (decided == nullptr) return false;
  const RetainedDecision& decision = *decided;
  // A single-volume decision is logged before its durability is known.
  const v1::Durability durability = decision.participants.size() == 1
                                        ? owner_.get_settled_durability(decision.commit_timestamp)
                                        : decision.durability;
  send_vote(id, recipient, make_decided_vote(decision.commit_timestamp, durability, decision.results));
  return true;
}

void Participant::send_vote(AttemptId id, VoteRecipient recipient, wire::Vote vote) {
  vote.set_attempt_id(id);
  vote.set_volume(owner_.volume);
  vote.set_asking_volume(recipient.volume);
  wire::PeerMessage message;
  *message.mutable_vote() = std::move(vote);
  owner_.node.transport.send(recipient.node, Lane::kData, std::move(message));
}

Attempt* Participant::find_attempt(AttemptId id) {
  const auto found = attempts_.find(id);
  return found == attempts_.end() ? nullptr : found->second.get();
}

Attempt& Participant::add_attempt(AttemptId id, Timestamp start_timestamp) {
  return *(attempts_[id] = std::make_unique<Attempt>(owner_, id, start_timestamp));
}

bool Participant::is_expired(Timestamp start_timestamp) const {
  return start_timestamp <= owner_.state.get_horizon();
}

void Participant::tick(Time now) {
  blocked_count_ = 0;
  bool has_overdue_predecessor = false;
  for (auto& [id, attempt] : attempts_) {
    attempt->tick(now);
    blocked_count_ += attempt->is_blocked() ? 1 : 0;
    has_overdue_predecessor |= attempt->has_overdue_predecessor(now);
  }
  // Each follower keeps its other keys locked, and those get followers too. The locks of one attempt that
  // waits for an unavailable volume would spread to this whole volume.
  owner_.locks.set_following_allowed(!has_overdue_predecessor);
}

}  // namespace twinstore
