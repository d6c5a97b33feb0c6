#pragma once

#include "transaction/lock_table.h"
#include "transaction/record_operation.h"
#include "transaction/record_view.h"

namespace twinstore {

// The records that one prepare names: their locks, the checks before the vote, and the writes after the
// decision. An inherited prepare was checked by an earlier owner, so only the targets of its adds are loaded.
class AttemptRecords {
 public:
  // `prepare` outlives this object.
  AttemptRecords(RecordView& view, wire::Prepare& prepare, bool is_inherited)
      : view_(view), prepare_(prepare), is_inherited_(is_inherited) {}

  // Before any other method.
  void add_locks(LockRequest& request);
  // Once the locks are held. Adds the results of adds to the prepare, or finds a reason to refuse it.
  void load(Task done);
  // Cancels the load. A commit gets its sums, and its writes become visible.
  void apply_decision(wire::Decision& decision);
  // Once the volume's cells hold the writes.
  void remove_writes();

  // In the fields of a vote; null if every check has passed.
  [[nodiscard]] const wire::Vote* find_refusal_reason() const { return refusal_reason_.get(); }

 private:
  void load_checked_records();
  void finish_load();
  void check_condition(const RecordOperation& condition, v1::Record record);
  void check_adds();
  wire::Vote& get_refusal_reason();

  RecordView& view_;
  wire::Prepare& prepare_;
  const bool is_inherited_;
  std::vector<RecordOperation> adds_;
  std::string outcome_key_;
  bool has_begun_adds_ = false;
  int pending_load_count_ = 0;
  Task on_loaded_;
  std::unique_ptr<wire::Vote> refusal_reason_;
  size_t conflict_bytes_ = 0;
  // Set once it is decided to commit.
  std::optional<WriteList> writes_;
  Lifetime lifetime_;
};

}  // namespace twinstore
