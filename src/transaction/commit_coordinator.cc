#include "transaction/commit_coordinator.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <algorithm>

#include "common/check.h"
#include "transaction/outcome_location.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {
namespace {

constexpr uint32_t kContentionRetryMs = 100;
// The rest of the time is kept for the refusal to commit, so that the client hears "busy", not a timeout.
constexpr int kLockTimePercent = 70;
constexpr Duration kMinimumRetryTime = 100ms;
constexpr int kMaxStoredConflictCount = 3;
// Up to this many participants each list all the others, so that any of them can resolve an orphan. Beyond
// it only the first does, since the lists would grow with the square of their number.
constexpr size_t kMaxListedParticipantCount = 12;

uint64_t hash_operations(std::string_view operations, uint64_t seed) {
  return XXH3_64bits_withSeed(operations.data(), operations.size(), seed);
}

}  // namespace

void CommitCoordinator::commit(RequestContext request, v1::CommitRequest body,
                               Completion<v1::CommitResponse> done) {
  auto transaction = std::make_unique<Transaction>(Transaction{.request = request, .done = std::move(done)});
  std::vector<Part>& parts = transaction->parts;
  absl::flat_hash_map<VolumeId, size_t> part_indexes;
  const auto get_volume_prepare = [&](VolumeId volume) -> wire::Prepare& {
    const auto [entry, is_new] = part_indexes.try_emplace(volume, parts.size());
    if (is_new) parts.emplace_back().prepare.set_volume(entry->first);
    return parts[entry->second].prepare;
  };
  const auto get_prepare = [&](const std::string& key) -> wire::Prepare& {
    return get_volume_prepare(context_.map.find_key_volume(key));
  };
  parts.reserve(std::min(body.mutations_size() + body.conditions_size(), 16));
  // It does not depend on the volumes, so it survives a restore into another layout.
  uint64_t hash = 0;
  const auto add_operation = [&](std::string& operations, const auto& operation, bool is_hashed) {
    const size_t offset = operations.size();
    append_operation(operations, operation);
    if (is_hashed) hash = hash_operations(std::string_view(operations).substr(offset), hash);
  };
  for (const v1::Mutation& mutation : body.mutations()) {
    if (const auto id = parse_outcome_mutation_key(mutation.key())) {
      v1::Mutation cell = mutation;
      cell.set_key(make_outcome_key(*id));
      const VolumeId volume = find_outcome_volume(context_.map, mutation.key(), *id);
      add_operation(*get_volume_prepare(volume).mutable_mutations(), cell, true);
    } else {
      add_operation(*get_prepare(mutation.key()).mutable_mutations(), mutation, true);
    }
  }
  for (const v1::Condition& condition : body.conditions()) {
    add_operation(*get_prepare(condition.key()).mutable_conditions(), condition,
                  !body.resend_may_change_conditions());
  }
  if (parts.empty()) {
    return transaction->done(
        make_error(ErrorCode::kInvalidArgument, "conditions and mutations are both empty"));
  }

  if (!body.mutations().empty()) {
    for (const Part& part : parts) {
      transaction->format2_hash = hash_operations(
          part.prepare.conditions(), hash_operations(part.prepare.mutations(), transaction->format2_hash));
    }
    const auto add_transaction_id = [&](wire::Prepare& prepare, bool omits_outcome) {
      prepare.set_request_hash(hash);
      prepare.set_transaction_id(body.transaction_id());
      prepare.set_omits_outcome(omits_outcome);
    };
    add_transaction_id(parts.front().prepare, true);
    for (const v1::Mutation& mutation : body.mutations()) {
      add_transaction_id(
          get_volume_prepare(find_outcome_volume(context_.map, mutation.key(), body.transaction_id())),
          false);
    }
  }

  const Timestamp age = clock_.generate_timestamp();
  for (Part& part : parts) {
    part.prepare.set_coordinator(context_.node);
    part.prepare.set_priority(static_cast<uint32_t>(request.priority));
    part.prepare.set_age(age);
  }
  list_participants(parts);
  start_attempt(std::move(transaction));
}

void CommitCoordinator::list_participants(std::vector<Part>& parts) {
  for (Part& part : parts) {
    part.prepare.clear_participants();
    part.prepare.clear_has_partial_participants();
    if (parts.size() > kMaxListedParticipantCount && &part != &parts.front()) {
      part.prepare.set_has_partial_participants(true);
      part.prepare.add_participants(parts.front().prepare.volume());
      part.prepare.add_participants(part.prepare.volume());
      continue;
    }
    part.prepare.mutable_participants()->Reserve(static_cast<int>(parts.size()));
    for (const Part& other : parts) part.prepare.add_participants(other.prepare.volume());
  }
}

void CommitCoordinator::start_attempt(TransactionPointer transaction) {
  for (const Part& part : transaction->parts) {
    if (const Result<> available = check_volume_available(context_, part.prepare.volume(), true);
        !available) {
      return fail(*transaction, available.error());
    }
  }
  const AttemptId id = ++next_id_;
  const Timestamp start_timestamp = clock_.generate_timestamp();
  transaction->is_wounded = false;
  transaction->tentative_tally.reset();
  transaction->has_changed_owner = false;
  for (Part& part : transaction->parts) {
    part.prepare.set_attempt_id(id);
    part.prepare.set_start_timestamp(start_timestamp);
    part.prepare.clear_owner_since_epoch();
    part.call = {};
    send_prepare(*transaction, part);
  }
  transaction->tally.emplace(transaction->parts.front().prepare);
  attempts_.emplace(id, std::move(transaction));
}

void CommitCoordinator::send_prepare(Transaction& transaction, Part& part) {
  const Epoch since_epoch = context_.map.get_volume(part.prepare.volume()).config().owner_since_epoch();
  if (!transaction.tentative_tally && since_epoch != part.prepare.owner_since_epoch()) {
    transaction.has_changed_owner |= part.prepare.owner_since_epoch() != 0;
    part.prepare.set_owner_since_epoch(since_epoch);
  }
  const Duration remaining = transaction.request.deadline - context_.runtime.now();
  const auto lock_timeout_ms =
      static_cast<uint32_t>(std::max<int64_t>(0, remaining / 1ms * kLockTimePercent / 100));
  part.prepare.set_lock_timeout_ms(transaction.is_wounded ? 0 : lock_timeout_ms);
  wire::PeerMessage message;
  *message.mutable_prepare() = part.prepare;
  part.call.send(context_, part.prepare.volume(), std::move(message));
}

void CommitCoordinator::request_vote(Transaction& transaction, Part& part) {
  const VolumeId volume = part.prepare.volume();
  if (part.call.has_owner_changed(context_, volume)) return send_prepare(transaction, part);
  wire::PeerMessage message;
  wire::PrepareProbe& probe = *message.mutable_prepare_probe();
  probe.set_volume(volume);
  probe.set_attempt_id(part.prepare.attempt_id());
  probe.set_stops_waiting(transaction.is_wounded);
  part.call.send(context_, volume, std::move(message));
}

template <typename Visitor>
void CommitCoordinator::visit_unanswered_parts(Transaction& transaction, Visitor visit) {
  // The tally keeps its volumes in the order of the parts.
  auto part = transaction.parts.begin();
  for (const VolumeId volume : transaction.tally->get_missing_volumes()) {
    while (part->prepare.volume() != volume) ++part;
    visit(*part);
  }
}

void CommitCoordinator::handle_prepare_request(const wire::PrepareRequest& request) {
  const auto entry = attempts_.find(request.attempt_id());
  if (entry == attempts_.end()) return;
  visit_unanswered_parts(*entry->second, [&](Part& part) {
    if (part.prepare.volume() == request.volume()) send_prepare(*entry->second, part);
  });
}

void CommitCoordinator::handle_wound(const wire::Wound& wound) {
  const auto entry = attempts_.find(wound.attempt_id());
  if (entry == attempts_.end() || std::exchange(entry->second->is_wounded, true)) return;
  visit_unanswered_parts(*entry->second, [&](Part& part) { request_vote(*entry->second, part); });
}

void CommitCoordinator::handle_contention(const wire::Contention& contention) {
  const auto entry = attempts_.find(contention.attempt_id());
  if (entry == attempts_.end()) return;
  Transaction& transaction = *entry->second;
  if (transaction.tentative_tally || transaction.has_changed_owner) return;
  transaction.tentative_tally = std::make_unique<VoteTally>(*transaction.tally);
  for (const VolumeId volume : transaction.tally->get_missing_volumes()) {
    wire::PeerMessage message;
    wire::VoteQuery& query = *message.mutable_vote_query();
    query.set_volume(volume);
    query.set_attempt_id(contention.attempt_id());
    query.set_is_tentative(true);
    context_.send_to_owner(volume, std::move(message));
  }
}

void CommitCoordinator::add_tentative_vote(Transaction& transaction, const wire::Vote& vote) {
  if (!transaction.tentative_tally || transaction.tentative_tally->is_decided()) return;
  transaction.tentative_tally->add_vote(vote);
  if (!transaction.tentative_tally->is_decided()) return;
  wire::Decision decision = transaction.tentative_tally->get_decision();
  decision.set_is_tentative(true);
  send_decision(transaction, decision);
}

void CommitCoordinator::handle_vote(wire::Vote& vote) {
  const auto entry = attempts_.find(vote.attempt_id());
  if (entry == attempts_.end()) return;
  clock_.observe(vote.timestamp());
  VoteTally& tally = *entry->second->tally;
  if (std::ranges::find(tally.get_missing_volumes(), vote.volume()) == tally.get_missing_volumes().end())
    return;
  if (!vote.is_tentative()) tally.add_vote(vote);
  if (!tally.is_decided() && vote.kind() != wire::Vote::KIND_EXPIRED)
    return add_tentative_vote(*entry->second, vote);

  TransactionPointer transaction = std::move(attempts_.extract(entry).mapped());
  if (vote.kind() == wire::Vote::KIND_EXPIRED) {
    abandon_attempt(*transaction);
    return handle_refusal(std::move(transaction), vote);
  }
  const wire::Decision& decision = tally.get_decision();
  send_decision(*transaction, decision);
  if (decision.commit_timestamp() == 0) return handle_refusal(std::move(transaction), vote);
  if (transaction->failure) return transaction->done(std::move(*transaction->failure));

  v1::CommitResponse response;
  response.set_outcome(v1::OUTCOME_COMMITTED);
  response.set_version(decision.commit_timestamp());
  response.set_durability(decision.durability());
  *response.mutable_results() = decision.results();
  transaction->done(std::move(response));
}

void CommitCoordinator::send_decision(const Transaction& transaction, const wire::Decision& decision) {
  // A single participant decides by itself.
  if (transaction.parts.size() == 1) return;
  for (const Part& part : transaction.parts) {
    wire::PeerMessage message;
    *message.mutable_decision() = decision;
    message.mutable_decision()->set_volume(part.prepare.volume());
    context_.send_to_owner(part.prepare.volume(), std::move(message));
  }
}

void CommitCoordinator::abandon_attempt(Transaction& transaction) {
  transaction.has_unknown_attempt = true;
  wire::Decision decision;
  decision.set_attempt_id(transaction.parts.front().prepare.attempt_id());
  decision.set_is_unknown(true);
  send_decision(transaction, decision);
}

void CommitCoordinator::handle_refusal(TransactionPointer transaction, wire::Vote& vote) {
  const wire::Prepare& first = transaction->parts.front().prepare;
  if (vote.has_earlier_outcome()) {
    const uint64_t earlier_hash = vote.earlier_outcome().request_hash();
    if (earlier_hash != first.request_hash() && earlier_hash != transaction->format2_hash) {
      return transaction->done(
          make_error(ErrorCode::kAlreadyExists,
                     "transactionId \"{}\" was already used for a different request, which "
                     "may have committed; GetTransaction returns its outcome",
                     first.transaction_id()));
    }
    const RequestContext request = transaction->request;
    return reads_.report_outcome(request, std::move(*vote.mutable_earlier_outcome()), vote.durability(),
                                 std::move(transaction->done));
  }
  if (!vote.conflicts().empty() || !vote.error().empty()) return store_failure(std::move(transaction), vote);
  if (context_.runtime.now() + kMinimumRetryTime < transaction->request.deadline) {
    TWINSTORE_PROBE("coordinator.retry_attempt");
    return start_attempt(std::move(transaction));
  }
  fail(*transaction, {ErrorCode::kResourceExhausted,
                      fmt::format("records of volume {} stayed locked by other transactions", vote.volume()),
                      kContentionRetryMs});
}

void CommitCoordinator::store_failure(TransactionPointer transaction, wire::Vote& vote) {
  wire::StoredOutcome outcome;
  if (vote.conflicts().empty()) {
    outcome.set_error(vote.error());
    transaction->failure = make_error(ErrorCode::kInvalidArgument, "{}", vote.error());
  } else {
    v1::CommitResponse response;
    response.set_outcome(v1::OUTCOME_CONDITION_FAILED);
    *outcome.mutable_response() = response;
    for (int index = 0; index < std::min(vote.conflicts_size(), kMaxStoredConflictCount); ++index) {
      outcome.mutable_response()->add_conflicts()->set_key(vote.conflicts(index).key());
    }
    response.mutable_conflicts()->Swap(vote.mutable_conflicts());
    transaction->failure = std::move(response);
  }
  std::erase_if(transaction->parts, [](const Part& part) { return part.prepare.transaction_id().empty(); });
  if (transaction->parts.empty()) return transaction->done(std::move(*transaction->failure));

  // The condition may have failed because an earlier attempt committed. Storing the failure takes the
  // transaction id's lock, so it finds that outcome, or keeps any other attempt from committing (C6).
  for (Part& part : transaction->parts) {
    part.prepare.clear_conditions();
    part.prepare.clear_mutations();
    *part.prepare.mutable_failure() = outcome;
  }
  list_participants(transaction->parts);
  start_attempt(std::move(transaction));
}

void CommitCoordinator::fail(const Transaction& transaction, Error error) {
  if (transaction.has_unknown_attempt)
    error = {ErrorCode::kUnknown, error.message + "; resend the same request"};
  transaction.done(tl::unexpected(std::move(error)));
}

void CommitCoordinator::tick() {
  const Time now = context_.runtime.now();
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    Transaction& transaction = *entry->second;
    Result<> progress;
    visit_unanswered_parts(transaction, [&](Part& part) {
      const VolumeId volume = part.prepare.volume();
      if (progress) progress = check_volume_available(context_, volume, true);
      if (progress && part.call.needs_resend(context_, volume, now)) request_vote(transaction, part);
    });
    if (progress && !is_due(transaction.request, now)) {
      ++entry;
      continue;
    }
    TWINSTORE_PROBE("coordinator.abandon_attempt");
    const auto finished = attempts_.extract(entry++);
    abandon_attempt(transaction);
    if (progress) {
      transaction.done(make_error(ErrorCode::kDeadlineExceeded,
                                  "volume {} did not answer before the deadline; resend the same request",
                                  transaction.tally->get_missing_volumes().front()));
    } else {
      fail(transaction, progress.error());
    }
  }
}

}  // namespace twinstore
