#include "cluster/outcome_restorer.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr size_t kMaxKeyListBytes = size_t{128} << 20;

// Replaces the state of each piece of `spans` within `range` by the result of `choose_state`. That gets the
// piece's keys, its state, and its state in `other_spans`, where a missing piece is reverted.
WriteSpans update_spans(const WriteSpans& spans, const WriteSpans& other_spans, const KeyRange& range,
                        const auto& choose_state) {
  std::set<std::string_view> bounds{range.start, range.end};
  for (const WriteSpans* list : {&spans, &other_spans}) {
    for (const WriteSpan& span : *list) bounds.insert({span.keys.start, span.keys.end});
  }
  WriteSpans updated;
  for (auto start = bounds.begin(), end = std::next(start); end != bounds.end(); start = end++) {
    KeyRange keys{std::string(*start), std::string(*end)};
    std::optional<WriteState> state = find_write_state(spans, keys);
    if (!state) continue;
    if (range.contains(keys.start))
      state = choose_state(keys, *state, find_write_state(other_spans, keys).value_or(kReverted));
    if (!updated.empty() && updated.back().keys.end == keys.start && updated.back().state == *state) {
      updated.back().keys.end = keys.end;
    } else {
      updated.push_back({std::move(keys), *state});
    }
  }
  return updated;
}

// `commit` as a cluster without it has it.
wire::StoredOutcome revert_commit(wire::StoredOutcome commit) {
  commit.set_key_spans(
      encode_spans(update_spans(decode_spans(commit), {}, KeyRange::from_prefix(""),
                                [](const KeyRange&, WriteState, WriteState) { return kReverted; })));
  return commit;
}

// `lists` are spans of one commit, and not empty. A key whose states differ is uncertain.
WriteSpans merge_spans(std::span<const WriteSpans> lists) {
  WriteSpans merged = lists.front();
  for (const WriteSpans& spans : lists.subspan(1)) {
    merged = update_spans(
        merged, spans, KeyRange::from_prefix(""),
        [](const KeyRange&, WriteState left, WriteState right) { return left == right ? left : kUncertain; });
  }
  return merged;
}

auto find_commit(auto& commits, const wire::StoredOutcome& commit) {
  return std::ranges::find_if(
      commits, [&](const wire::StoredOutcome& other) { return is_same_commit(other, commit); });
}

// The inverse of list_commits(). `commits` is not empty.
wire::StoredOutcome combine_commits(std::vector<wire::StoredOutcome> commits) {
  wire::StoredOutcome outcome = std::move(commits.front());
  for (wire::StoredOutcome& other : commits | std::views::drop(1))
    *outcome.add_other_commits() = std::move(other);
  return outcome;
}

// An absent cell gives an empty outcome.
Result<wire::StoredOutcome> parse_cell(const v1::Record* cell) {
  if (cell == nullptr) return wire::StoredOutcome();
  if (std::optional<wire::StoredOutcome> outcome = parse_outcome(cell->value().data()))
    return std::move(*outcome);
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
      spans = update_spans(spans, {}, entry.range,
                           [](const KeyRange&, WriteState, WriteState) { return kUncertain; });
  }
  return spans;
}

void add_old_commit_spans(wire::StoredOutcome& outcome, const std::vector<RestoreEntry>& restores) {
  if (!is_committed(outcome) || !outcome.key_spans().empty()) return;
  std::vector<RestoreEntry> old_restores;
  std::ranges::remove_copy_if(restores, std::back_inserter(old_restores), &v1::Restore::updates_outcomes,
                              &RestoreEntry::restore);
  outcome.set_key_spans(encode_spans(trace_old_commit(outcome, old_restores)));
}

WriteSpans find_commit_spans(const std::optional<wire::StoredOutcome>& cell,
                             const wire::StoredOutcome& commit) {
  if (!cell) return {};
  if (is_same_commit(*cell, commit)) return decode_spans(*cell);
  const auto other = find_commit(cell->other_commits(), commit);
  return other == cell->other_commits().end() ? WriteSpans() : decode_spans(*other);
}

bool restore_commit(std::optional<wire::StoredOutcome>& cell, wire::StoredOutcome commit,
                    const KeyRange& range, std::span<const WriteSpans> sibling_spans) {
  std::vector<wire::StoredOutcome> commits = cell ? list_commits(*cell) : std::vector<wire::StoredOutcome>();
  auto stored = find_commit(commits, commit);
  const bool is_new = stored == commits.end();
  // Disk format 2 may have the commit in another volume, where the restore has read its other keys.
  if (is_new) stored = commits.insert(stored, is_old_outcome(commit) ? commit : revert_commit(commit));
  std::string spans = encode_spans(update_spans(
      is_new && !sibling_spans.empty() ? merge_spans(sibling_spans) : decode_spans(*stored),
      decode_spans(commit), range, [](const KeyRange&, WriteState, WriteState state) { return state; }));
  const bool is_changed = spans != stored->key_spans() || (is_new && is_old_outcome(commit));
  // A cell that was created with another keyspace's results gets its own.
  const bool gains_results = stored->response().results().empty() && !commit.response().results().empty();
  if (!is_changed && (is_new || !gains_results)) return false;
  stored->set_key_spans(std::move(spans));
  if (gains_results) *stored->mutable_response() = std::move(*commit.mutable_response());

  std::ranges::stable_sort(commits, {}, [](const wire::StoredOutcome& other) {
    return std::pair(is_reverted(other), is_old_outcome(other));
  });
  // A reverted commit counts as absent, unless it hides a copy of disk format 2.
  const auto is_needless = [](const wire::StoredOutcome& other) {
    return is_reverted(other) && !is_old_outcome(other);
  };
  commits.erase(std::remove_if(commits.begin() + 1, commits.end(), is_needless), commits.end());
  const bool is_aborted = cell && cell->is_aborted();
  // The attempts that have ended in this cell stay ended, should a later restore revert its commits.
  const uint32_t min_attempt = !cell || is_old_outcome(*cell)
                                   ? 0
                                   : cell->attempt() + (get_name_state(*cell) == NameState::kFailed ? 1 : 0);
  cell.emplace(combine_commits(std::move(commits))).set_is_aborted(is_aborted);
  cell->set_attempt(std::max(cell->attempt(), min_attempt));
  return true;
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

std::vector<wire::StoredOutcome> OutcomeRestorer::import_commits(const wire::StoredOutcome& outcome) const {
  std::vector<wire::StoredOutcome> commits;
  for (wire::StoredOutcome& commit : list_commits(outcome)) {
    v1::CommitResponse& response = *commit.mutable_response();
    const bool is_from_source = response.origin_cluster_id().empty();
    // A snapshot may have the outcomes of commits that were in progress when it was closed.
    if (is_from_source && response.version() > restore_.source_version()) continue;
    add_old_commit_spans(commit, source_restores_);
    ClusterIdentity origin =
        is_from_source ? source_
                       : ClusterIdentity{response.origin_cluster_id(), commit.origin_creation_micros()};
    if (origin == cluster_) origin = {};
    response.set_origin_cluster_id(origin.id);
    commit.set_origin_creation_micros(origin.creation_micros);
    commits.push_back(std::move(commit));
  }
  return commits;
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

bool OutcomeRestorer::plan_commit(RestorePhase phase, wire::StoredOutcome& commit,
                                  const WriteSpans& restored) const {
  // A backup without outcomes has the cluster's own earlier commits, unless a restore had reverted them.
  const bool is_presumed = !has_outcomes_ && source_ == cluster_ &&
                           commit.response().origin_cluster_id().empty() &&
                           commit.response().version() <= restore_.source_version();
  // Only this cell can give its keyspace the results that are split.
  bool is_needed = !commit.result_keyspaces().empty();
  const auto choose_state = [&](const KeyRange& keys, WriteState before, WriteState in_backup) {
    const WriteState state =
        choose_final_state(keys, before, is_presumed ? std::min(before, kUncertain) : in_backup);
    // After an interrupted mark, the commit's other cells may still be certain.
    is_needed = is_needed || state != before || (phase == RestorePhase::kMark && before == kUncertain);
    return phase == RestorePhase::kMark && state != before ? kUncertain : state;
  };
  commit.set_key_spans(encode_spans(update_spans(decode_spans(commit), restored, range_, choose_state)));
  return is_needed;
}

Result<std::optional<v1::PutOutcomesRequest::Outcome>> OutcomeRestorer::plan_cell(
    RestorePhase phase, const v1::Record* stored, const v1::Record* restored) const {
  v1::PutOutcomesRequest::Outcome entry;
  entry.set_cell_id((stored != nullptr ? stored : restored)->key().substr(kFirstOutcomeKey.size()));
  if (entry.cell_id() == kUndoFenceId || is_restore_transaction(restore_, entry.cell_id()))
    return std::nullopt;
  const Result<wire::StoredOutcome> current = parse_cell(stored);
  const Result<wire::StoredOutcome> backup = parse_cell(restored);
  if (!current || !backup) return tl::unexpected(current ? backup.error() : current.error());
  if (!is_committed(*backup) && (stored == nullptr || is_replaced_by(*current, *backup))) {
    entry.set_value(restored->value().data());
    return entry;
  }
  std::vector<wire::StoredOutcome> commits = list_commits(*current);
  for (wire::StoredOutcome& commit : commits) add_old_commit_spans(commit, cluster_restores_);
  const std::vector<wire::StoredOutcome> imported = import_commits(*backup);
  for (const wire::StoredOutcome& commit : imported) {
    if (find_commit(commits, commit) == commits.end()) commits.push_back(revert_commit(commit));
  }
  std::vector<wire::StoredOutcome> planned;
  for (wire::StoredOutcome& commit : commits) {
    const auto copy = find_commit(imported, commit);
    if (!plan_commit(phase, commit, copy == imported.end() ? WriteSpans() : decode_spans(*copy))) continue;
    if (copy != imported.end()) *commit.mutable_response() = copy->response();
    // The results of two commits may exceed a request. Only a commit that the restore makes certain needs
    // them.
    if (commits.size() > 1 && (phase == RestorePhase::kMark || copy == imported.end()))
      commit.mutable_response()->clear_results();
    planned.push_back(std::move(commit));
  }
  if (planned.empty()) return std::nullopt;
  entry.set_value(combine_commits(std::move(planned)).SerializeAsString());
  return entry;
}

}  // namespace twinstore
