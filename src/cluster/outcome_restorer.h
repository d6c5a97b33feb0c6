#pragma once

// How a restore changes outcomes. Each mutated key in its range gets the state that the backup has for that
// commit. The keys whose state will change are uncertain while the restore writes records, so an interrupted
// restore, and a backup that is made during one, promise nothing about them.

#include "cluster/restore_history.h"
#include "cluster/stored_outcome.h"

namespace twinstore {

// An old commit does not list its keys. This gives it spans that cover all keys, and that are uncertain
// wherever one of `restores`, those of the cluster that stores it, may have affected it.
WriteSpans trace_old_commit(const wire::StoredOutcome& outcome, const std::vector<RestoreEntry>& restores);
// Stores those spans in an old commit that has none. A restore that updates outcomes would have stored some
// if it had affected the commit, and so does not count.
void add_old_commit_spans(wire::StoredOutcome& outcome, const std::vector<RestoreEntry>& restores);

// The spans of `commit` in `cell`; empty if the cell lacks the commit.
WriteSpans find_commit_spans(const std::optional<wire::StoredOutcome>& cell,
                             const wire::StoredOutcome& commit);

// Gives the keys in `range` of one commit in `cell` the states that they have in `commit`. If the cell lacks
// the commit, each other key gets the state on which `sibling_spans`, from its other cells, agree. It is
// uncertain if they differ, and reverted if there are none. Returns whether the cell changed.
bool restore_commit(std::optional<wire::StoredOutcome>& cell, wire::StoredOutcome commit,
                    const KeyRange& range, std::span<const WriteSpans> sibling_spans);

enum class RestorePhase : uint8_t {
  // Before the first record is written.
  kMark,
  // After the last.
  kCopy,
};

// Compares a cluster's outcome cells with those of the backup that it restores.
class OutcomeRestorer {
 public:
  // `restore` has its source_restores, and has begun in `cluster`, which lists `restores`. `has_outcomes` is
  // false for a backup format without outcomes.
  OutcomeRestorer(const v1::Restore& restore, const ClusterIdentity& cluster, const RestoreList& restores,
                  bool has_outcomes);

  // With keeps_existing, and before plan_cell(): notes a record that differs from the backup's, and that the
  // restore either keeps or writes. Call it in key order.
  void record_difference(std::string_view key, bool is_kept);
  // `stored` and `restored` are the cluster's and the backup's cell with one key. One may be null. Returns
  // what PutOutcomes must get, if anything.
  [[nodiscard]] Result<std::optional<v1::PutOutcomesRequest::Outcome>> plan_cell(
      RestorePhase phase, const v1::Record* stored, const v1::Record* restored) const;

 private:
  // Keys in ascending order. Beyond a size limit, any later key may be one of them.
  class KeyList {
   public:
    void add_key(std::string_view key);
    [[nodiscard]] bool contains_key_in(const KeyRange& keys) const;
    [[nodiscard]] bool may_contain_key_in(const KeyRange& keys) const;

   private:
    std::vector<std::string> keys_;
    size_t bytes_ = 0;
  };

  // The commits in a cell of the backup, converted for the cluster.
  [[nodiscard]] std::vector<wire::StoredOutcome> import_commits(const wire::StoredOutcome& outcome) const;
  // `commit` has the cluster's spans. Gives it those for `phase`, and returns whether PutOutcomes must get
  // it.
  bool plan_commit(RestorePhase phase, wire::StoredOutcome& commit, const WriteSpans& restored) const;
  [[nodiscard]] WriteState choose_final_state(const KeyRange& keys, WriteState stored,
                                              WriteState restored) const;

  const v1::Restore restore_;
  const KeyRange range_;
  const ClusterIdentity cluster_;
  const ClusterIdentity source_;
  const std::vector<RestoreEntry> cluster_restores_;
  const std::vector<RestoreEntry> source_restores_;
  const bool has_outcomes_;
  KeyList written_keys_;
  KeyList kept_keys_;
};

// Whether a backup's outcome without a commit replaces `stored`. Only an abort does, since it is final.
inline bool is_replaced_by(const wire::StoredOutcome& stored, const wire::StoredOutcome& restored) {
  return restored.is_aborted() && !is_old_outcome(stored) && get_name_state(stored) < NameState::kAborted;
}

}  // namespace twinstore
