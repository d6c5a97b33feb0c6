#include "common/outcome_merger.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace twinstore {
namespace {

// Returns false if `outcome` has a range that includes `range`.
bool add_uncertain_range(wire::StoredOutcome& outcome, const wire::BackupVersionRange& range) {
  const auto includes_range = [&](const wire::BackupVersionRange& other) {
    return other.start_version() <= range.start_version() && range.end_version() <= other.end_version();
  };
  if (std::ranges::any_of(outcome.uncertain_backups(), includes_range)) return false;
  *outcome.add_uncertain_backups() = range;
  return true;
}

// Returns null if `outcomes` has no copy of `outcome`.
const wire::StoredOutcome* find_copy(const OutcomeMerger::Outcomes& outcomes,
                                     const wire::StoredOutcome& outcome) {
  for (const auto& [slot_id, other] : outcomes) {
    if (is_same_execution(other, outcome)) return &other;
  }
  return nullptr;
}

// A backup of the commit's cluster with `version` has `outcome` without any absence, so no loss precedes that
// backup. Returns whether `outcome` changed.
bool narrow_absences(wire::StoredOutcome& outcome, Timestamp version) {
  bool is_changed = false;
  for (wire::OutcomeAbsence& absence : *outcome.mutable_absences()) {
    if (version <= absence.source_version() || version >= absence.begin_version()) continue;
    absence.set_source_version(version);
    is_changed = true;
  }
  return is_changed;
}

}  // namespace

bool add_uncertain_backups(wire::StoredOutcome& outcome, const ClusterIdentity& cluster,
                           const SourceBackups& backups, const SourceBackups& compared_backups) {
  if (outcome.response().outcome() != v1::OUTCOME_COMMITTED) return false;
  const ClusterIdentity origin = get_origin_cluster(outcome, cluster);
  bool is_changed = false;
  for (auto backup = backups.all.lower_bound({origin, outcome.response().version()});
       backup != backups.all.end() && backup->cluster == origin; ++backup) {
    // The range includes the backups that follow, so that later restores need not write the outcome again.
    const auto next = compared_backups.finished.lower_bound(*backup);
    const bool has_next = next != compared_backups.finished.end() && next->cluster == origin;
    wire::BackupVersionRange range;
    range.set_start_version(backup->version);
    range.set_end_version(has_next ? next->version : UINT64_MAX);
    if (range.start_version() < range.end_version()) is_changed |= add_uncertain_range(outcome, range);
  }
  return is_changed;
}

bool merge_absences(wire::StoredOutcome& outcome, const wire::StoredOutcome& other) {
  bool is_changed = false;
  for (const wire::BackupVersionRange& range : other.uncertain_backups())
    is_changed |= add_uncertain_range(outcome, range);
  for (const wire::OutcomeAbsence& absence : other.absences()) {
    // One with another begin_version stays separate even if it includes this one, because it may be narrowed.
    auto& absences = *outcome.mutable_absences();
    const auto known =
        std::ranges::find(absences, absence.begin_version(), &wire::OutcomeAbsence::begin_version);
    if (known != absences.end() && known->source_version() >= absence.source_version()) continue;
    (known == absences.end() ? *absences.Add() : *known) = absence;
    is_changed = true;
  }
  return is_changed;
}

uint64_t hash_stored_backups(const RestoreHistory& history, const std::string& keyspace) {
  const SourceBackups backups =
      history.list_source_backups(keyspace, std::not_fn(&v1::Restore::lacks_outcomes));
  std::string text;
  for (const auto& [cluster, version] : backups.all)
    text += fmt::format("{} {} {}\n", cluster.id, cluster.creation_micros, version);
  return XXH64(text.data(), text.size(), 0) | 1;
}

OutcomeMerger::OutcomeMerger(const RestoreHistory& history, const v1::Restore& restore,
                             const std::string& keyspace)
    : history_(history),
      restore_(restore),
      cluster_(history.get_cluster()),
      source_(get_source_cluster(restore, cluster_)),
      stored_backups_(history.list_source_backups(
          keyspace,
          [&](const v1::Restore& other) { return other.id() != restore.id() && !other.lacks_outcomes(); })),
      restored_backups_(history.list_source_backups(
          keyspace, [&](const v1::Restore& other) { return other.id() == restore.id(); })),
      compared_backups_{.finished = stored_backups_.compared},
      own_backup_{.finished = {{source_, restore.source_version()}}} {
  empty_batch_.set_keyspace(keyspace);
  empty_batch_.set_source_cluster_id(source_.id);
  empty_batch_.set_source_creation_micros(source_.creation_micros);
  empty_batch_.set_stored_backups_hash(hash_stored_backups(history, keyspace));
}

bool OutcomeMerger::is_in_only_source(const wire::StoredOutcome& outcome) const {
  const std::optional<SourceBackup> source = history_.find_only_source(outcome);
  // If a restore that `history_` lacks brought the outcome, it has marked it for the stored backups.
  return source && stored_backups_.all.contains(*source) && !own_backup_.finished.contains(*source);
}

std::vector<v1::PutOutcomesRequest::Outcome> OutcomeMerger::merge_outcomes(const Outcomes& stored,
                                                                           Outcomes restored) const {
  std::vector<v1::PutOutcomesRequest::Outcome> entries;
  const auto add_outcome = [&](const std::string& slot_id, wire::StoredOutcome outcome, bool is_absent) {
    convert_outcome(outcome, cluster_, source_);
    v1::PutOutcomesRequest::Outcome& entry = entries.emplace_back();
    entry.set_transaction_id(slot_id);
    entry.set_value(outcome.SerializeAsString());
    if (is_absent) record_absence(restore_, cluster_, *entry.mutable_value());
  };
  for (auto& [slot_id, outcome] : restored) {
    convert_outcome(outcome, source_, cluster_);
    const auto slot = stored.find(slot_id);
    const bool is_in_same_slot = slot != stored.end() && is_same_execution(slot->second, outcome);
    if (const wire::StoredOutcome* copy = is_in_same_slot ? &slot->second : find_copy(stored, outcome)) {
      wire::StoredOutcome merged = *copy;
      bool is_changed = merge_absences(merged, outcome);
      if (outcome.absences().empty() && get_origin_cluster(outcome, cluster_) == source_)
        is_changed |= narrow_absences(merged, restore_.source_version());
      // Another slot may follow an expired one, where no lookup finds it.
      if (is_changed || !is_in_same_slot) add_outcome(slot_id, std::move(merged), false);
    } else {
      add_uncertain_backups(outcome, cluster_, stored_backups_, own_backup_);
      add_outcome(slot_id, outcome, true);
    }
  }
  for (const auto& [slot_id, outcome] : stored) {
    if (find_copy(restored, outcome) != nullptr) continue;
    wire::StoredOutcome marked = outcome;
    if (add_uncertain_backups(marked, cluster_, restored_backups_, compared_backups_) &&
        !is_in_only_source(outcome))
      add_outcome(slot_id, std::move(marked), false);
  }
  std::ranges::stable_sort(entries, {}, &v1::PutOutcomesRequest::Outcome::transaction_id);
  return entries;
}

}  // namespace twinstore
