#include "common/outcome_restorer.h"

#include <algorithm>
#include <set>

#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr size_t kMaxKeyListBytes = size_t{128} << 20;

using OptionalState = std::optional<WriteState>;

// Cuts the keys at every bound of `left`, `right` and `range`. `combine` gets each piece, whether it is in
// `range`, and its state on each side that has it. A piece for which it returns no state is left out.
WriteSpans combine_spans(const WriteSpans& left, const WriteSpans& right, const KeyRange& range,
                         const auto& combine) {
  std::set<std::string_view> bounds{range.start, range.end};
  for (const WriteSpans* spans : {&left, &right}) {
    for (const WriteSpan& span : *spans) bounds.insert({span.keys.start, span.keys.end});
  }
  WriteSpans combined;
  for (auto start = bounds.begin(), end = std::next(start); end != bounds.end(); start = end++) {
    KeyRange keys{std::string(*start), std::string(*end)};
    const OptionalState left_state = find_write_state(left, keys);
    const OptionalState right_state = find_write_state(right, keys);
    if (!left_state && !right_state) continue;
    const OptionalState state = combine(keys, range.contains(keys.start), left_state, right_state);
    if (!state) continue;
    if (!combined.empty() && combined.back().keys.end == keys.start && combined.back().state == *state) {
      combined.back().keys.end = keys.end;
    } else {
      combined.push_back({std::move(keys), *state});
    }
  }
  return combined;
}

// The spans of one commit after the restore. A side that lacks the commit has no spans.
WriteSpans restore_spans(const WriteSpans& stored, const WriteSpans& restored, const KeyRange& range,
                         const StateChooser& choose_state) {
  const bool is_on_both_sides = !stored.empty() && !restored.empty();
  return combine_spans(stored, restored, range,
                       [&](const KeyRange& keys, bool is_in_range, OptionalState before,
                           OptionalState backup) -> OptionalState {
                         if (!is_in_range) return stored.empty() ? kReverted : before;
                         const WriteState state =
                             choose_state(keys, before.value_or(kReverted), backup.value_or(kReverted));
                         // Both sides have all keys of the commit, so any other piece came from
                         // add_uncertain_spans().
                         if (state == kReverted && is_on_both_sides && !(before && backup))
                           return std::nullopt;
                         return state;
                       });
}

WriteSpans add_uncertain_spans(const WriteSpans& spans, const WriteSpans& added) {
  return combine_spans(spans, added, KeyRange::from_prefix(""),
                       [](const KeyRange&, bool, OptionalState state, OptionalState added_state) {
                         return added_state.value_or(kReverted) == kReverted ? state : kUncertain;
                       });
}

bool has_effect(const WriteSpans& spans) {
  return std::ranges::any_of(spans, [](const WriteSpan& span) { return span.state != kReverted; });
}

WriteSpans list_commit_spans(const wire::StoredOutcome* outcome) {
  return outcome != nullptr && is_committed(*outcome) ? decode_spans(*outcome) : WriteSpans();
}

// Later restores must update the cells of both.
void add_cells(wire::StoredOutcome& outcome, const wire::StoredOutcome& other) {
  const auto add_missing = [](auto& list, const auto& other_list) {
    for (const std::string& element : other_list) {
      if (std::ranges::count(list, element) == 0) *list.Add() = element;
    }
  };
  add_missing(*outcome.mutable_names(), other.names());
  add_missing(*outcome.mutable_copies(), other.copies());
}

Result<std::optional<wire::StoredOutcome>> parse_cell(const v1::Record* cell) {
  if (cell == nullptr) return std::nullopt;
  if (std::optional<wire::StoredOutcome> outcome = parse_outcome(cell->value().data())) return outcome;
  return make_error(ErrorCode::kInvalidArgument, "the value of cell {} is not a stored outcome",
                    quote_text(cell->key()));
}

}  // namespace

WriteSpans trace_old_commit(const wire::StoredOutcome& outcome, const std::vector<RestoreEntry>& restores) {
  const Timestamp version = outcome.response().version();
  const bool is_local = outcome.response().origin_cluster_id().empty() &&
                        outcome.format4_absences().empty() && outcome.format4_uncertain_backups().empty();
  WriteSpans spans{{KeyRange::from_prefix(""), is_local ? kInEffect : kUncertain}};
  for (const RestoreEntry& entry : restores) {
    const v1::Restore& restore = entry.restore;
    const bool restores_commit =
        !restore.is_summary() && entry.source == entry.cluster && restore.source_version() >= version;
    if (restore.end_version() == 0 || (restore.end_version() >= version && !restores_commit))
      spans = add_uncertain_spans(spans, {{entry.range, kUncertain}});
  }
  return spans;
}

void add_old_commit_spans(wire::StoredOutcome& outcome, std::vector<RestoreEntry> restores) {
  if (!is_committed(outcome) || !outcome.key_spans().empty()) return;
  std::erase_if(restores, [](const RestoreEntry& entry) { return entry.restore.updates_outcomes(); });
  outcome.set_key_spans(encode_spans(trace_old_commit(outcome, restores)));
}

std::optional<wire::StoredOutcome> merge_outcome(const wire::StoredOutcome* stored,
                                                 const wire::StoredOutcome* restored, const KeyRange& range,
                                                 const StateChooser& choose_state) {
  if (stored == nullptr && restored != nullptr && !is_committed(*restored)) return *restored;
  const bool is_same = stored != nullptr && restored != nullptr && is_same_commit(*stored, *restored);
  const WriteSpans stored_spans = list_commit_spans(stored);
  const WriteSpans restored_spans = list_commit_spans(restored);
  WriteSpans spans =
      restore_spans(stored_spans, is_same ? restored_spans : WriteSpans(), range, choose_state);
  const WriteSpans other_spans =
      is_same ? WriteSpans() : restore_spans({}, restored_spans, range, choose_state);

  wire::StoredOutcome merged;
  if (restored != nullptr && has_effect(other_spans) && !has_effect(spans)) {
    merged = *restored;
    spans = other_spans;
    if (stored != nullptr && stored->is_aborted()) merged.set_is_aborted(true);
  } else if (stored != nullptr && is_committed(*stored)) {
    merged = *stored;
    // A cell holds one commit. If a second has an effect too, no answer about the name is true.
    if (restored != nullptr && (is_same || has_effect(other_spans))) add_cells(merged, *restored);
    spans = add_uncertain_spans(spans, other_spans);
    // Another keyspace's cell, with other results, may have been the source of this one.
    if (is_same && !merged.result_keyspaces().empty()) *merged.mutable_response() = restored->response();
  } else {
    return std::nullopt;
  }
  merged.set_key_spans(encode_spans(spans));
  if (stored != nullptr && merged.SerializeAsString() == stored->SerializeAsString()) return std::nullopt;
  return merged;
}

void OutcomeRestorer::KeyList::add_key(std::string_view key) {
  if (bytes_ <= kMaxKeyListBytes) bytes_ += sizeof(std::string) + keys_.emplace_back(key).size();
}

bool OutcomeRestorer::KeyList::contains_key_in(const KeyRange& keys) const {
  const auto key = std::ranges::lower_bound(keys_, keys.start);
  return key != keys_.end() && *key < keys.end;
}

bool OutcomeRestorer::KeyList::may_contain_key_in(const KeyRange& keys) const {
  return contains_key_in(keys) || (bytes_ > kMaxKeyListBytes && keys.end > keys_.back());
}

OutcomeRestorer::OutcomeRestorer(const v1::Restore& restore, const ClusterIdentity& cluster,
                                 const RestoreList& restores, bool has_outcomes)
    : restore_(restore),
      range_(KeyRange::from_bounds(restore)),
      cluster_(cluster),
      source_(get_source_cluster(restore, cluster)),
      cluster_restores_(decode_restores(restores, cluster)),
      source_restores_(decode_restores(restore.source_restores(), source_)),
      has_outcomes_(has_outcomes) {}

void OutcomeRestorer::record_difference(std::string_view key, bool is_kept) {
  (is_kept ? kept_keys_ : written_keys_).add_key(key);
}

std::optional<wire::StoredOutcome> OutcomeRestorer::import_outcome(wire::StoredOutcome outcome) const {
  if (!is_committed(outcome)) return outcome;
  v1::CommitResponse& response = *outcome.mutable_response();
  const bool is_from_source = response.origin_cluster_id().empty();
  // A snapshot may have the outcomes of commits that were in progress when it was closed.
  if (is_from_source && response.version() > restore_.source_version()) return std::nullopt;
  if (outcome.key_spans().empty()) add_old_commit_spans(outcome, source_restores_);
  ClusterIdentity origin =
      is_from_source ? source_
                     : ClusterIdentity{response.origin_cluster_id(), outcome.origin_creation_micros()};
  if (origin == cluster_) origin = {};
  response.set_origin_cluster_id(origin.id);
  outcome.set_origin_creation_micros(origin.creation_micros);
  return outcome;
}

WriteState OutcomeRestorer::choose_final_state(const KeyRange& keys, WriteState stored,
                                               WriteState restored) const {
  if (!restore_.keeps_existing()) return restored;
  if (keys.is_single_key() && written_keys_.contains_key_in(keys)) return restored;
  if (keys.is_single_key() && kept_keys_.contains_key_in(keys)) return stored;
  // A record that equals the backup's derives from both sides.
  const WriteState if_equal = std::min(stored, restored);
  const bool may_differ = (restored != if_equal && written_keys_.may_contain_key_in(keys)) ||
                          (stored != if_equal && kept_keys_.may_contain_key_in(keys));
  return may_differ ? kUncertain : if_equal;
}

Result<std::optional<v1::PutOutcomesRequest::Outcome>> OutcomeRestorer::plan_cell(
    RestorePhase phase, const v1::Record* stored, const v1::Record* restored) const {
  const std::string cell_id = (stored != nullptr ? stored : restored)->key().substr(kFirstOutcomeKey.size());
  if (cell_id == kUndoFenceId || is_restore_transaction(restore_, cell_id)) return std::nullopt;
  Result<std::optional<wire::StoredOutcome>> current = parse_cell(stored);
  Result<std::optional<wire::StoredOutcome>> backup = parse_cell(restored);
  if (!current || !backup) return tl::unexpected(current ? backup.error() : current.error());
  if (*current && (*current)->key_spans().empty()) add_old_commit_spans(**current, cluster_restores_);
  if (*backup) *backup = import_outcome(std::move(**backup));

  // Such a backup has the cluster's own earlier commits, unless a restore had reverted them.
  const bool is_presumed = !has_outcomes_ && source_ == cluster_ && *current &&
                           (*current)->response().origin_cluster_id().empty() &&
                           (*current)->response().version() <= restore_.source_version();
  const auto choose_state = [&](const KeyRange& keys, WriteState before, WriteState in_backup) {
    const WriteState state =
        choose_final_state(keys, before, is_presumed ? std::min(before, kUncertain) : in_backup);
    return phase == RestorePhase::kMark && state != before ? kUncertain : state;
  };
  const std::optional<wire::StoredOutcome> merged =
      merge_outcome(*current ? &**current : nullptr, *backup ? &**backup : nullptr, range_, choose_state);
  if (!merged) return std::nullopt;
  v1::PutOutcomesRequest::Outcome entry;
  entry.set_cell_id(cell_id);
  entry.set_value(merged->SerializeAsString());
  return entry;
}

}  // namespace twinstore
