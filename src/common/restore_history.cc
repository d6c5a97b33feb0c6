#include "common/restore_history.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace twinstore {
namespace {

// `targets` are the clusters into which `restores` were nested, and end with the one that lists them.
void append_entries(const RestoreList& restores, std::vector<ClusterIdentity>& targets,
                    std::vector<RestoreEntry>& entries) {
  for (const v1::Restore& restore : restores) {
    RestoreEntry entry{
        .restore = restore, .cluster = targets.back(), .range = KeyRange::from_bounds(restore)};
    entry.restore.clear_source_restores();
    if (!restore.cluster_id().empty()) entry.cluster = {restore.cluster_id(), restore.creation_micros()};
    entry.is_discarded = !restore.cluster_id().empty() && entry.cluster == targets.front();
    entry.source = get_source_cluster(restore, entry.cluster);
    // Release 0.2.0 identified a cluster by its id alone.
    if (entry.source != entry.cluster) entry.source = get_source_cluster(restore, targets.front());
    targets.push_back(entry.source);
    append_entries(restore.source_restores(), targets, entries);
    targets.pop_back();
    entries.push_back(std::move(entry));
  }
}

bool is_in_history(const RestoreEntry& entry, const ClusterIdentity& cluster) {
  return entry.cluster == cluster && !entry.is_discarded && !entry.restore.is_summary();
}

// A backup with a lower version may lack the outcomes of `restore`, and confirms no write through its source.
Timestamp get_outcomes_version(const v1::Restore& restore) {
  // Release 0.2.0 recorded no outcomes_version. If its restore is unfinished, a later list may still give it
  // any end_version.
  return std::max(restore.begin_version(),
                  is_generated_restore_id(restore.id()) ? restore.outcomes_version() : restore.end_version());
}

// Whether `restore` began after the loss that `absence` indicates.
bool follows_loss(const v1::Restore& restore, const wire::OutcomeAbsence& absence) {
  if (restore.begin_version() >= absence.begin_version()) return true;
  // It may also have been running when the restore that found the absence began. A rollback to before the
  // commit would have discarded it, and a later accept-loss marks it, except in release 0.2.0.
  return absence.source_version() < restore.begin_version() &&
         absence.begin_version() <= restore.end_version() && is_generated_restore_id(restore.id()) &&
         !restore.precedes_accepted_loss();
}

// One history of a cluster. A rollback to a copy starts another.
struct Branch {
  const ClusterIdentity& cluster;
  // Of its latest restore. Release 0.2.0 recorded none, and any restore may then belong to the branch.
  std::optional<Timestamp> begin_version;
};

Branch get_previous_branch(const RestoreEntry& entry) {
  if (!entry.restore.has_previous_begin_version()) return {entry.cluster, std::nullopt};
  return {entry.cluster, entry.restore.previous_begin_version()};
}

Branch get_source_branch(const RestoreEntry& entry) {
  if (!entry.restore.has_source_begin_version()) return {entry.source, std::nullopt};
  return {entry.source, entry.restore.source_begin_version()};
}

// Follows the links between the restores of one branch.
class BranchCursor {
 public:
  explicit BranchCursor(const Branch& branch)
      : cluster_(branch.cluster), next_version_(branch.begin_version) {}

  // Call it with every entry, in descending order of begin_version. Returns whether `entry` is in the branch.
  bool visit_entry(const RestoreEntry& entry) {
    if (entry.cluster != cluster_ || entry.restore.is_summary()) return false;
    const Timestamp begin_version = entry.restore.begin_version();
    if (begin_version == current_version_) return true;
    if (begin_version > next_version_.value_or(UINT64_MAX)) return false;
    is_certain_ &= begin_version == next_version_.value_or(begin_version);
    current_version_ = begin_version;
    next_version_ = get_previous_branch(entry).begin_version;
    return true;
  }

  // False once it has passed a summarized restore, which leaves no link.
  [[nodiscard]] bool is_certain() const { return is_certain_; }

 private:
  const ClusterIdentity& cluster_;
  std::optional<Timestamp> next_version_;
  std::optional<Timestamp> current_version_;
  bool is_certain_ = true;
};

// Follows the ancestry of one record backwards through the restores, to find whether it includes one write.
class WriteTracer {
 public:
  struct Write {
    ClusterIdentity cluster;
    Timestamp version;
    std::string_view key;
    bool is_delete;
    const google::protobuf::RepeatedPtrField<wire::OutcomeAbsence>* absences;
    const google::protobuf::RepeatedPtrField<wire::BackupVersionRange>* uncertain_backups;
  };

  WriteTracer(const std::vector<RestoreEntry>& entries, Write write)
      : write_(std::move(write)), all_entries_(entries) {
    for (const RestoreEntry& entry : entries) {
      if (!entry.range.contains(write_.key)) continue;
      (entry.restore.is_summary() ? summaries_ : entries_).push_back(&entry);
    }
    states_.resize(entries_.size());
  }

  // The state in `branch` at `version`, given only the restores before `end_index`.
  WriteState trace_write(const Branch& branch, Timestamp version, size_t end_index = SIZE_MAX) {
    const ClusterIdentity& cluster = branch.cluster;
    const bool is_local = write_.cluster == cluster;
    if (is_local && write_.version > version) return WriteState::kReverted;
    const auto [count, is_certain] = find_latest_entry(branch, version, end_index);
    const Timestamp begin_version = count == 0 ? 0 : entries_[count - 1]->restore.begin_version();
    if (has_summary(cluster, std::max(begin_version + 1, is_local ? write_.version : 0), version))
      return WriteState::kUncertain;
    if (!is_certain && (!is_local || write_.version <= begin_version)) return WriteState::kUncertain;
    const WriteState state = trace_latest_restore(is_local, count, version);
    return state == WriteState::kInEffect && is_local && may_be_lost(count, version) ? WriteState::kUncertain
                                                                                     : state;
  }

 private:
  struct RestoreStates {
    WriteState during = WriteState::kUncertain;
    WriteState after = WriteState::kUncertain;
  };

  // Finds the latest of the first `end_index` entries that began in `branch` up to `version`. Returns its
  // index plus 1, or 0, and whether it certainly belongs to the branch: a summarized restore leaves no link.
  [[nodiscard]] std::pair<size_t, bool> find_latest_entry(const Branch& branch, Timestamp version,
                                                          size_t end_index) const {
    BranchCursor cursor(branch);
    size_t index = entries_.size();
    for (const RestoreEntry& entry : std::views::reverse(all_entries_)) {
      if (index == 0) break;
      const bool has_key = &entry == entries_[index - 1];
      if (has_key) --index;
      if (cursor.visit_entry(entry) && has_key && index < end_index &&
          entry.restore.begin_version() <= version)
        return {index + 1, cursor.is_certain()};
    }
    return {0, true};
  }

  // Whether the write's cluster may have lost it after the last of the first `count` entries and before
  // `version`.
  [[nodiscard]] bool may_be_lost(size_t count, Timestamp version) const {
    return std::ranges::any_of(*write_.absences, [&](const wire::OutcomeAbsence& absence) {
      return absence.source_version() < version &&
             (count == 0 || !follows_loss(entries_[count - 1]->restore, absence));
    });
  }

  // Whether the backup that `entry` restored may lack the write, whatever its version.
  [[nodiscard]] bool has_uncertain_backup(const RestoreEntry& entry) const {
    const Timestamp version = entry.restore.source_version();
    return entry.source == write_.cluster &&
           std::ranges::any_of(*write_.uncertain_backups, [&](const wire::BackupVersionRange& range) {
             return range.start_version() <= version && version < range.end_version();
           });
  }

  // The latest restore up to `version` is the last of the first `count` entries.
  WriteState trace_latest_restore(bool is_local, size_t count, Timestamp version) {
    if (count == 0) return is_local ? WriteState::kInEffect : WriteState::kReverted;
    const v1::Restore& restore = entries_[count - 1]->restore;
    const Timestamp end_version = restore.end_version() == 0 ? UINT64_MAX : restore.end_version();
    if (is_local && write_.version > restore.begin_version())
      return write_.version <= end_version && may_overwrite(restore) ? WriteState::kUncertain
                                                                     : WriteState::kInEffect;
    const RestoreStates states = get_restore_states(count - 1);
    return restore.end_version() != 0 && end_version <= version ? states.after : states.during;
  }

  [[nodiscard]] bool has_summary(const ClusterIdentity& cluster, Timestamp first_version,
                                 Timestamp last_version) const {
    return std::ranges::any_of(summaries_, [&](const RestoreEntry* summary) {
      return summary->cluster == cluster && summary->restore.begin_version() < last_version &&
             summary->restore.end_version() >= first_version;
    });
  }

  [[nodiscard]] bool contains_key(const v1::KeyHashes& keys) const {
    return std::ranges::count(keys.hashes(), hash_restored_key(write_.key)) > 0;
  }

  [[nodiscard]] bool may_overwrite(const v1::Restore& restore) const {
    return !restore.keeps_existing() ||
           (write_.is_delete && (!restore.has_written_keys() || contains_key(restore.written_keys())));
  }

  RestoreStates get_restore_states(size_t index) {
    std::optional<RestoreStates>& states = states_[index];
    if (states) return *states;
    // Ends a cycle of sources, which only a malformed history has.
    states.emplace();
    return states.emplace(trace_restore(index));
  }

  RestoreStates trace_restore(size_t index) {
    using enum WriteState;
    const RestoreEntry& entry = *entries_[index];
    const v1::Restore& restore = entry.restore;
    WriteState source = trace_write(get_source_branch(entry), restore.source_version(),
                                    entry.source == entry.cluster ? index : SIZE_MAX);
    if (source == kInEffect && has_uncertain_backup(entry)) source = kUncertain;
    if (!restore.keeps_existing()) return {.after = source};

    // The record is either the source's or the existing one.
    const WriteState existing = trace_write(get_previous_branch(entry), restore.begin_version(), index);
    if (existing == kInEffect && !may_overwrite(restore)) return {existing, existing};
    if (contains_key(restore.kept_keys())) return {existing, existing};
    if (existing == source) {
      // See get_outcomes_version().
      if (source == kInEffect && !is_generated_restore_id(restore.id())) return {.after = source};
      return {source, source};
    }
    // A record that was neither written nor kept equals the source's.
    if (contains_key(restore.written_keys()) || (restore.has_kept_keys() && source == kInEffect))
      return {.after = existing == kUncertain && source == kReverted ? kUncertain : source};
    return {};
  }

  const Write write_;
  const std::vector<RestoreEntry>& all_entries_;
  // Those that contain the key.
  std::vector<const RestoreEntry*> entries_;
  std::vector<const RestoreEntry*> summaries_;
  // For each of `entries_`, once it has been traced.
  std::vector<std::optional<RestoreStates>> states_;
};

}  // namespace

ClusterIdentity get_cluster_identity(const wire::ClusterSettings& settings) {
  return {settings.cluster_id(), settings.creation_micros()};
}

v1::ListRestoresResponse list_restores(const wire::ClusterSettings& settings) {
  v1::ListRestoresResponse response;
  *response.mutable_restores() = settings.restores();
  response.set_creation_micros(settings.creation_micros());
  for (const wire::KeyspaceInfo& keyspace : settings.keyspaces()) {
    v1::ListRestoresResponse::Keyspace& entry = *response.add_keyspaces();
    entry.set_name(keyspace.name());
    entry.set_volume_count(keyspace.volume_count());
  }
  return response;
}

std::vector<RestoreEntry> decode_all_restores(const RestoreList& restores, const ClusterIdentity& cluster) {
  std::vector<ClusterIdentity> targets{cluster};
  std::vector<RestoreEntry> entries;
  append_entries(restores, targets, entries);
  for (RestoreEntry& entry : entries) {
    if (is_in_history(entry, cluster)) {
      entry.restore.set_previous_begin_version(
          find_latest_begin_version(entries, cluster, entry.restore.begin_version()));
    }
  }
  return entries;
}

std::vector<RestoreEntry> decode_restores(const RestoreList& restores, const ClusterIdentity& cluster) {
  std::vector<RestoreEntry> entries = decode_all_restores(restores, cluster);
  std::erase_if(entries, [](const RestoreEntry& entry) { return entry.is_discarded; });
  return entries;
}

Timestamp find_latest_begin_version(const std::vector<RestoreEntry>& entries, const ClusterIdentity& cluster,
                                    Timestamp limit) {
  Timestamp latest = 0;
  for (const RestoreEntry& entry : std::views::reverse(entries)) {
    const Timestamp version = entry.restore.begin_version();
    if (latest < version && version < limit && is_in_history(entry, cluster)) latest = version;
  }
  return latest;
}

v1::Restore encode_restore(const RestoreEntry& entry, const ClusterIdentity& cluster) {
  v1::Restore restore = entry.restore;
  const bool is_own = entry.cluster == cluster && !entry.is_discarded;
  restore.set_cluster_id(is_own ? "" : entry.cluster.id);
  restore.set_creation_micros(is_own ? 0 : entry.cluster.creation_micros);
  if (is_own) restore.clear_previous_begin_version();
  restore.set_source_creation_micros(entry.source.creation_micros);
  if (entry.source == entry.cluster) restore.clear_source_creation_micros();
  return restore;
}

RestoreHistory::RestoreHistory(const RestoreList& restores, ClusterIdentity cluster)
    : cluster_(std::move(cluster)),
      entries_(decode_all_restores(restores, cluster_)),
      latest_begin_version_(find_latest_begin_version(entries_, cluster_)) {
  std::ranges::stable_sort(entries_, {},
                           [](const RestoreEntry& entry) { return entry.restore.begin_version(); });
}

RestoreHistory::RestoreHistory(const wire::ClusterSettings& settings)
    : RestoreHistory(settings.restores(), get_cluster_identity(settings)) {
  for (const wire::KeyspaceInfo& keyspace : settings.keyspaces())
    keyspace_ranges_.push_back(KeyRange::from_prefix(keyspace.name() + '/'));
}

SourceBackups RestoreHistory::list_source_backups(
    const std::string& keyspace, const std::function<bool(const v1::Restore&)>& is_selected) const {
  SourceBackups backups;
  // The restores whose sources have yet to be visited, each with whether its backup is finished and compared.
  std::vector<std::tuple<const RestoreEntry*, bool, bool>> pending_entries;
  const auto visit_branch = [&](const Branch& branch, Timestamp version, bool is_branch_finished,
                                bool is_branch_compared, const auto& is_included) {
    BranchCursor cursor(branch);
    for (const RestoreEntry& entry : std::views::reverse(entries_)) {
      const v1::Restore& restore = entry.restore;
      if (!cursor.visit_entry(entry) || get_outcomes_version(restore) > version || entry.source.id.empty() ||
          !entry.range.overlaps_keyspace(keyspace) || !is_included(restore))
        continue;
      const SourceBackup backup{entry.source, restore.source_version()};
      const bool is_finished =
          is_branch_finished && restore.end_version() != 0 && restore.end_version() <= version;
      const bool is_compared = is_finished && is_branch_compared && is_generated_restore_id(restore.id());
      bool is_new = backups.all.insert(backup).second;
      if (is_finished) is_new = backups.finished.insert(backup).second;
      if (is_compared) is_new = backups.compared.insert(backup).second;
      if (is_new) pending_entries.emplace_back(&entry, is_finished, is_compared);
    }
  };
  visit_branch({cluster_, latest_begin_version_}, UINT64_MAX, true, true, is_selected);
  while (!pending_entries.empty()) {
    const auto [entry, is_finished, is_compared] = pending_entries.back();
    pending_entries.pop_back();
    visit_branch(get_source_branch(*entry), entry->restore.source_version(), is_finished, is_compared,
                 std::not_fn(&v1::Restore::lacks_outcomes));
  }
  return backups;
}

std::optional<SourceBackup> RestoreHistory::find_only_source(const wire::StoredOutcome& outcome) const {
  const ClusterIdentity origin = get_origin_cluster(outcome, cluster_);
  if (origin == cluster_) return std::nullopt;
  std::set<SourceBackup> sources;
  for (const RestoreEntry& entry : entries_) {
    if (entry.restore.is_summary()) return std::nullopt;
    // Release 0.2.0 identified a cluster by its id alone.
    if (entry.source.id == origin.id && entry.restore.source_version() >= outcome.response().version())
      sources.insert({entry.source, entry.restore.source_version()});
  }
  return sources.size() == 1 ? std::optional(*sources.begin()) : std::nullopt;
}

WriteState RestoreHistory::get_write_state(const wire::StoredOutcome& outcome, std::string_view key,
                                           std::optional<bool> is_delete) const {
  if (!is_delete && outcome.writes().has_delete() != outcome.writes().has_put_or_add())
    is_delete = outcome.writes().has_delete();
  if (!is_delete) {
    const WriteState state = get_write_state(outcome, key, true);
    return state == get_write_state(outcome, key, false) ? state : WriteState::kUncertain;
  }
  return WriteTracer(entries_, {get_origin_cluster(outcome, cluster_), outcome.response().version(), key,
                                *is_delete, &outcome.absences(), &outcome.uncertain_backups()})
      .trace_write({cluster_, latest_begin_version_}, UINT64_MAX);
}

bool RestoreHistory::has_state_for_all_keys(const wire::StoredOutcome& outcome, WriteState state,
                                            const std::function<bool(std::string_view)>& is_selected) const {
  // The state is the same for all keys from one of these to the next.
  std::set<std::string_view> bounds;
  for (const KeyRange& range : keyspace_ranges_) bounds.insert(range.start);
  for (const RestoreEntry& entry : entries_) bounds.insert({entry.range.start, entry.range.end});
  return std::ranges::all_of(bounds, [&](std::string_view key) {
    return std::ranges::none_of(keyspace_ranges_,
                                [&](const KeyRange& range) { return range.contains(key); }) ||
           (is_selected && !is_selected(key)) || get_write_state(outcome, key, std::nullopt) == state;
  });
}

const v1::Restore* RestoreHistory::find_latest_restore(std::string_view key) const {
  for (const RestoreEntry& entry : std::views::reverse(entries_)) {
    if (entry.range.contains(key) && is_in_history(entry, cluster_)) return &entry.restore;
  }
  return nullptr;
}

const v1::Restore* RestoreHistory::find_transaction_restore(std::string_view transaction_id) const {
  for (const RestoreEntry& entry : entries_) {
    if (is_restore_transaction(entry.restore, transaction_id) && is_in_history(entry, cluster_))
      return &entry.restore;
  }
  return nullptr;
}

bool RestoreHistory::has_later_summary(std::string_view key, Timestamp version) const {
  return std::ranges::any_of(entries_, [&](const RestoreEntry& entry) {
    return entry.restore.is_summary() && entry.cluster == cluster_ && entry.range.contains(key) &&
           entry.restore.end_version() > version;
  });
}

}  // namespace twinstore
