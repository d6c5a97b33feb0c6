#include "upgrade/node/old_outcomes.h"

#include <xxhash.h>

#include <map>
#include <set>

#include "cluster/outcome_restorer.h"
#include "cluster/timestamp_samples.h"
#include "common/keys.h"
#include "transaction/record_operation.h"

namespace twinstore {
namespace {

bool may_have_format2_outcomes(const ClusterMap& map) {
  // The first timestamp sample was taken after the upgrade.
  return map.get_settings().creation_micros() == 0 && get_expiry_timestamp(map.get_settings()) == 0;
}

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// The values of StoredOutcome.request_hash that the earlier formats computed, with and without conditions.
std::set<uint64_t> list_request_hashes(const ClusterMap& map, const v1::CommitRequest& request) {
  std::set<uint64_t> hashes;
  uint64_t hash = 0;
  const auto add_operations = [&](const auto& operations) {
    for (const auto& operation : operations) {
      std::string bytes;
      append_operation(bytes, operation);
      hash = hash_bytes(bytes, hash);
    }
    hashes.insert(hash);
  };
  add_operations(request.mutations());
  add_operations(request.conditions());
  // Format 2 hashed each volume's operations together, and knew no splits.
  std::vector<wire::Lock> parts;
  const auto get_part = [&](const std::string& key) -> wire::Lock& {
    const VolumeId volume = map.get_splits().get_root(map.find_key_volume(key));
    const auto part = std::ranges::find(parts, volume, &wire::Lock::volume);
    if (part != parts.end()) return *part;
    parts.emplace_back().set_volume(volume);
    return parts.back();
  };
  for (const v1::Mutation& mutation : request.mutations())
    append_operation(*get_part(mutation.key()).mutable_mutations(), mutation);
  for (const v1::Condition& condition : request.conditions())
    append_operation(*get_part(condition.key()).mutable_conditions(), condition);
  uint64_t format2_hash = 0;
  for (const wire::Lock& part : parts)
    format2_hash = hash_bytes(part.conditions(), hash_bytes(part.mutations(), format2_hash));
  hashes.insert(format2_hash);
  return hashes;
}

// The Commit or GetTransaction that old outcomes may answer.
struct Subject {
  std::string transaction_id;
  // The mutated keys and the outcome key, or the key of the lookup.
  std::vector<std::string> keys;
  // Null for a lookup.
  const v1::CommitRequest* request = nullptr;
  std::vector<std::string> names;
  std::set<uint64_t> request_hashes;
  uint64_t read_keys_hash = 0;
  // A lookup by an outcome key, which tells nothing about the keyspaces that its transaction mutated.
  bool has_unknown_keyspaces = false;

  [[nodiscard]] bool may_be_helper() const { return request == nullptr || request->attempt() > 0; }
  [[nodiscard]] bool uses_keyspace(std::string_view keyspace) const {
    return std::ranges::count(keys, keyspace, get_keyspace_name) > 0;
  }
};

struct OldCell {
  OutcomeCellId cell;
  // 0 for the transaction id itself.
  size_t round = 0;
  size_t slot = 0;
  // It is not in the volume that find_outcome_volume() selects, so no restore has updated it.
  bool is_displaced = false;
  bool is_format2 = false;
  wire::StoredOutcome outcome;
};

class OldOutcomeJudge {
 public:
  OldOutcomeJudge(const ClusterMap& map, const Subject& subject, std::vector<OldCell> cells)
      : subject_(subject),
        cells_(std::move(cells)),
        restores_(decode_restores(map.get_settings().restores(), get_cluster_identity(map.get_settings()))) {
    for (OldCell& cell : cells_) add_old_commit_spans(cell.outcome, restores_);
  }

  [[nodiscard]] Verdict judge_cells() const {
    Verdict best;
    for (const OldCell& cell : cells_) {
      Verdict verdict = is_committed(cell.outcome) ? judge_commit(cell) : judge_failure(cell);
      if (is_resend(cell) && verdict.has_commit() && verdict.answer) return verdict;
      if (subject_.request == nullptr && verdict.has_commit() && best.has_commit() && best.answer &&
          !is_same_commit(*best.answer, cell.outcome))
        verdict = make_uncertain_verdict(cell.cell.id, cell.outcome,
                                         "so did another transaction with that id before the upgrade");
      best = choose_verdict(std::move(best), std::move(verdict));
    }
    return best;
  }

 private:
  [[nodiscard]] bool is_resend(const OldCell& cell) const {
    return subject_.request_hashes.contains(cell.outcome.request_hash());
  }

  // Whether the token that stored `cell` could write a key of the subject.
  [[nodiscard]] bool has_common_key(const OldCell& cell) const {
    const auto& prefixes = cell.outcome.format4_write_prefixes();
    return prefixes.empty() || std::ranges::any_of(subject_.keys, [&](const std::string& key) {
             return std::ranges::any_of(prefixes, [&](const std::string& prefix) {
               return key.starts_with(prefix) || (is_keyspace_name(key) && prefix.starts_with(key));
             });
           });
  }

  // Whether it has used the subject's id by the rule of its time: once in each keyspace, among a token's
  // keys.
  [[nodiscard]] bool has_used_id(const OldCell& cell) const {
    return has_common_key(cell) && (cell.is_format2 || subject_.uses_keyspace(cell.cell.keyspace));
  }

  // Whether it may be the commit that a lookup seeks, although it has no cell in the outcome key's keyspace.
  [[nodiscard]] bool may_be_in_other_keyspace(const OldCell& commit) const {
    return subject_.has_unknown_keyspaces && has_common_key(commit) &&
           std::ranges::none_of(cells_, [&](const OldCell& cell) {
             return subject_.uses_keyspace(cell.cell.keyspace) &&
                    is_same_commit(cell.outcome, commit.outcome);
           });
  }

  // The state of the writes of `commit` to `keys`, which are in one keyspace.
  [[nodiscard]] WriteState get_write_state(const OldCell& commit, const KeyRange& keys) const {
    const auto copy = std::ranges::find_if(cells_, [&](const OldCell& cell) {
      return !cell.is_displaced && cell.cell.keyspace == get_keyspace_name(keys.start) &&
             is_same_commit(cell.outcome, commit.outcome);
    });
    return find_write_state(copy != cells_.end() ? decode_spans(copy->outcome)
                                                 : trace_old_commit(commit.outcome, restores_),
                            keys)
        .value_or(kUncertain);
  }

  [[nodiscard]] WriteState get_commit_state(const OldCell& commit) const {
    std::set<WriteState> states;
    if (is_resend(commit)) {
      for (const v1::Mutation& mutation : subject_.request->mutations())
        states.insert(get_write_state(commit, KeyRange::from_key(mutation.key())));
      return states.size() == 1 ? *states.begin() : kUncertain;
    }
    if (is_reverted(commit.outcome)) return kReverted;
    // A lookup asks only about its key. Any other request cannot tell which keys of the keyspace matter.
    const std::string& key = subject_.keys.front();
    const bool is_key_known = subject_.request == nullptr && !is_keyspace_name(key);
    const KeyRange keys =
        is_key_known ? KeyRange::from_key(key) : KeyRange::from_prefix(commit.cell.keyspace + '/');
    return get_write_state(commit, keys) == kInEffect ? kInEffect : kUncertain;
  }

  [[nodiscard]] Verdict judge_commit(const OldCell& cell) const {
    const wire::StoredOutcome& outcome = cell.outcome;
    if (subject_.request != nullptr && subject_.names.empty() && !is_resend(cell)) return {};
    const bool has_read_keys = outcome.has_format4_helper() && subject_.request != nullptr && cell.round > 0;
    const bool has_same_read_keys =
        has_read_keys && outcome.format4_helper().read_keys_hash() == subject_.read_keys_hash;
    const bool is_same_transaction =
        is_resend(cell) || (has_read_keys ? has_same_read_keys && has_common_key(cell) : has_used_id(cell));
    // A rerun may have another token, and before format 4 nothing tells in which keyspaces a helper read.
    const bool may_be_same_transaction = has_same_read_keys || has_used_id(cell) ||
                                         (cell.round > 0 && !outcome.has_format4_helper()) ||
                                         may_be_in_other_keyspace(cell);
    const bool would_be_overwritten =
        cell.round == 0 && cell.slot == 0 && std::ranges::count(subject_.names, cell.cell.keyspace + '/') > 0;
    if (!is_same_transaction && !may_be_same_transaction && !would_be_overwritten) return {};
    const WriteState state = get_commit_state(cell);
    if (state == kReverted) return {};
    if (state == kUncertain)
      return make_uncertain_verdict(
          cell.cell.id, outcome,
          "that was before the upgrade, and a restore may have reverted some of its writes");
    if (!is_same_transaction)
      return make_uncertain_verdict(cell.cell.id, outcome,
                                    "that was before the upgrade, and may have been another transaction");
    if (subject_.request != nullptr && !is_resend(cell)) return make_changed_verdict(cell.cell.id, outcome);
    return {NameState::kCommitted, outcome, cell.cell.id};
  }

  // A failure counts as one of attempt 0.
  [[nodiscard]] Verdict judge_failure(const OldCell& cell) const {
    const bool is_placeholder = cell.outcome.response().outcome() == v1::OUTCOME_NOT_FOUND;
    if (is_placeholder || cell.round > 0 || (subject_.request != nullptr && subject_.may_be_helper()))
      return {};
    if (subject_.request != nullptr && !is_resend(cell))
      return has_used_id(cell) && !subject_.names.empty() ? make_ended_verdict(0) : Verdict();
    if (subject_.request == nullptr && !has_used_id(cell)) return {};
    wire::StoredOutcome failure = cell.outcome;
    if (failure.has_response()) failure.mutable_response()->set_next_attempt(1);
    return {NameState::kFailed, std::move(failure), cell.cell.id};
  }

  const Subject& subject_;
  std::vector<OldCell> cells_;
  const std::vector<RestoreEntry> restores_;
};

// Reads the rounds of an id, and the slots of each, until they end in every keyspace.
class OldCellReader : public std::enable_shared_from_this<OldCellReader> {
 public:
  OldCellReader(const OutcomeBackend& backend, RequestContext context, Subject subject,
                Completion<Verdict> done)
      : backend_(backend), context_(context), subject_(std::move(subject)), done_(std::move(done)) {}

  void start() {
    for (const std::string& key : subject_.keys) keyspaces_.emplace(get_keyspace_name(key));
    if (subject_.may_be_helper()) add_all_keyspaces();
    add_slots(0, 1);
    if (subject_.may_be_helper()) add_slots(1, 1);
    read_pending_cells();
  }

 private:
  // A rerun may have another token and other mutations, so nothing limits where the first run is stored.
  void add_all_keyspaces() {
    for (const wire::KeyspaceInfo& keyspace : backend_.map.get_settings().keyspaces()) {
      if (backend_.map.find_volume(keyspace.first_volume()) != nullptr) keyspaces_.insert(keyspace.name());
    }
  }

  // Adds the slots of `round` below `slot_count` that have not been added.
  void add_slots(size_t round, size_t slot_count) {
    const ClusterMap& map = backend_.map;
    for (size_t& slot = slot_counts_[round]; slot < slot_count; ++slot) {
      std::string id =
          round == 0 ? subject_.transaction_id : fmt::format("{}.{}", subject_.transaction_id, round);
      if (slot > 0) id.append(1, '\0').append(std::to_string(slot));
      for (const std::string& name : keyspaces_) {
        const VolumeId id_volume = find_outcome_volume(map, {name, id});
        queries_.push_back({id_volume, id});
        pending_.push_back({.cell = {name, id}, .round = round, .slot = slot});
        if (slot > 0 || id_volume == 0 || !may_have_format2_outcomes(map)) continue;
        const wire::KeyspaceInfo& keyspace = *map.find_keyspace(name);
        for (VolumeId volume = keyspace.first_volume();
             volume < keyspace.first_volume() + keyspace.volume_count(); ++volume) {
          // The read goes to the descendant of this initial volume whose share has the cell.
          if (volume == map.get_splits().get_root(id_volume)) continue;
          queries_.push_back({volume, id});
          pending_.push_back({.cell = {name, id}, .round = round, .is_displaced = true});
        }
      }
    }
  }

  void read_pending_cells() {
    if (queries_.empty())
      return done_(OldOutcomeJudge(backend_.map, subject_, std::move(found_)).judge_cells());
    backend_.read_outcomes(context_, std::exchange(queries_, {}),
                           [self = shared_from_this()](const Result<std::vector<OutcomeCell>>& cells) {
                             if (!cells) return self->done_(tl::unexpected(cells.error()));
                             std::vector<OldCell> read = std::exchange(self->pending_, {});
                             for (size_t index = 0; index < read.size(); ++index)
                               self->add_cell(std::move(read[index]), (*cells)[index]);
                             self->read_pending_cells();
                           });
  }

  void add_cell(OldCell old, const OutcomeCell& cell) {
    if (!cell.outcome) return;
    // Doubling the number of slots and rounds bounds the round trips.
    add_slots(old.round, 2 * old.slot + 2);
    const auto& samples = backend_.map.get_settings().timestamp_samples();
    old.is_format2 = may_have_format2_outcomes(backend_.map) &&
                     (old.is_displaced || samples.empty() || cell.version <= samples[0]);
    for (wire::StoredOutcome& outcome :
         is_committed(*cell.outcome) ? list_commits(*cell.outcome) : std::vector{*cell.outcome}) {
      if (!is_old_outcome(outcome)) continue;
      for (size_t round = slot_counts_.size(); old.round > 0 && round <= 2 * old.round; ++round)
        add_slots(round, 1);
      const bool is_plain_commit = outcome.format4_condition_mode() != 0 && !outcome.has_format4_helper();
      if (old.round == 0 || !is_plain_commit) found_.emplace_back(old).outcome = std::move(outcome);
    }
  }

  const OutcomeBackend& backend_;
  const RequestContext context_;
  const Subject subject_;
  const Completion<Verdict> done_;
  std::set<std::string> keyspaces_;
  // By round.
  std::map<size_t, size_t> slot_counts_;
  // Those of the next read.
  std::vector<OutcomeQuery> queries_;
  std::vector<OldCell> pending_;
  std::vector<OldCell> found_;
};

}  // namespace

bool may_have_old_outcomes(const ClusterMap& map) {
  return map.get_settings().format5_sample_count() < kDaySampleCount;
}

bool needs_old_outcomes(const ClusterMap& map, const v1::CommitRequest& request) {
  return may_have_old_outcomes(map) &&
         (!request.outcome_key().empty() || request.attempt() > 0 || may_have_format2_outcomes(map));
}

void judge_old_outcomes(const OutcomeBackend& backend, RequestContext context,
                        const v1::CommitRequest& request, const std::vector<std::string>& names,
                        Completion<Verdict> done) {
  Subject subject{.transaction_id = request.transaction_id(),
                  .request = &request,
                  .names = names,
                  .request_hashes = list_request_hashes(backend.map, request)};
  for (const v1::Mutation& mutation : request.mutations()) subject.keys.push_back(mutation.key());
  if (!request.outcome_key().empty()) subject.keys.push_back(request.outcome_key());
  for (const v1::Condition& condition : request.conditions())
    subject.read_keys_hash += hash_bytes(condition.key(), 0);
  std::make_shared<OldCellReader>(backend, context, std::move(subject), std::move(done))->start();
}

void judge_old_outcomes(const OutcomeBackend& backend, RequestContext context,
                        const v1::GetTransactionRequest& lookup, Completion<Verdict> done) {
  const bool has_outcome_key = !lookup.outcome_key().empty();
  Subject subject{.transaction_id = lookup.transaction_id(),
                  .keys = {has_outcome_key ? lookup.outcome_key() : lookup.key()},
                  .has_unknown_keyspaces = has_outcome_key && !is_keyspace_name(lookup.outcome_key())};
  std::make_shared<OldCellReader>(backend, context, std::move(subject), std::move(done))->start();
}

}  // namespace twinstore
