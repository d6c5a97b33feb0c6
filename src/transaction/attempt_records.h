#pragma once

#include "transaction/lock_table.h"
#include "transaction/overwrite_tracker.h"
#include "transaction/record_operation.h"
#include "transaction/record_view.h"

namespace twinstore {

// The records that one Lock names: their locks, and the checks before the vote. The checks read no large
// value, so their cost does not depend on the records.
class AttemptRecords {
 public:
  // `lock` outlives this object.
  AttemptRecords(RecordView& view, OverwriteTracker& overwrites, const wire::Lock& lock)
      : view_(view), overwrites_(overwrites), lock_(lock) {}

  // Needs no lock. Returns a refusal if a key that `locks` has in use is cached with a version above that of
  // its condition. No undecided write can satisfy such a condition (H2).
  [[nodiscard]] std::optional<wire::Vote> find_outdated_condition(const LockTable& locks) const;
  // Before any of the following methods.
  void add_locks(LockRequest& request);
  // Once the locks are held. `done` may run inline.
  void check(Task done);
  // Leaves it to the caller to end the adds that check() began.
  void hand_over_adds() { has_begun_adds_ = false; }
  // Stops the checks, and ends the adds.
  void cancel();

  // In the fields of a vote; empty if the attempt keeps its locks.
  std::optional<wire::Vote> take_refusal();
  [[nodiscard]] bool has_value_reference() const { return has_value_reference_; }
  [[nodiscard]] const auto& get_results() const { return results_; }
  // Of an add that fails on the record itself, whatever other adds do; otherwise empty.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  [[nodiscard]] bool needs_busy_disk() const;
  // Ends with finish_load().
  void load_condition(const RecordOperation& condition);
  void check_undo_overwrites();
  void check_condition(const RecordOperation& condition, const RecordHead& head);
  // Ends with finish_load().
  void check_range(const KeyRange& range);
  void check_name(const v1::Record& cell);
  void finish_load();
  void load_conflicts();
  void check_adds();
  wire::Vote& get_refusal();

  RecordView& view_;
  OverwriteTracker& overwrites_;
  const wire::Lock& lock_;
  absl::InlinedVector<RecordOperation, 1> adds_;
  absl::InlinedVector<std::string, 2> outcome_keys_;
  std::vector<KeyRange> ranges_;
  // With ranges: the keys that have a condition of their own, in order.
  std::vector<std::string_view> condition_keys_;
  bool has_value_reference_ = false;
  bool has_begun_adds_ = false;
  bool has_loaded_conflicts_ = false;
  int pending_load_count_ = 0;
  Task on_checked_;
  google::protobuf::RepeatedPtrField<v1::AddResult> results_;
  std::string error_;
  std::unique_ptr<wire::Vote> refusal_;
  size_t conflict_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
