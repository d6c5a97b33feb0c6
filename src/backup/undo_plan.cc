#include "backup/undo_plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "backup/change_index.h"
#include "client/backup.h"
#include "client/importer.h"
#include "common/restore_identity.h"

namespace twinstore {
namespace {

constexpr const char* kUndoIdPrefix = "undo:";

}  // namespace

std::optional<JobScope> JobScope::parse_undo_id(const std::string& transaction_id) {
  if (!transaction_id.starts_with(kUndoIdPrefix)) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(transaction_id, absl::MaxSplits(':', 4));
  JobScope scope;
  if (fields.size() != 5 || !absl::SimpleAtoi(fields[2], &scope.after_version) ||
      !absl::SimpleAtoi(fields[3], &scope.last_version))
    return std::nullopt;
  // A resend after a restore has a run number after a NUL.
  scope.id_prefix = fields[4].substr(0, fields[4].find('\0'));
  return scope;
}

std::string JobScope::format_undo_id(uint64_t request_hash) const {
  return fmt::format("{}{:016x}:{}:{}:{}", kUndoIdPrefix, request_hash, after_version, last_version,
                     id_prefix);
}

bool JobScope::contains(const std::string& transaction_id, Timestamp version) const {
  return transaction_id.starts_with(id_prefix) && after_version < version && version <= last_version &&
         !parse_undo_id(transaction_id);
}

void UndoPlanner::add_step(const v1::Record& before, const v1::Change& change) {
  current_ = before;
  apply_change(change, current_);
  if (const std::optional<JobScope> undone = JobScope::parse_undo_id(change.transaction_id())) {
    bool has_undone_step = false;
    for (Step& step : steps_) {
      if (step.is_undone || !undone->contains(step.transaction_id, step.version)) continue;
      step.is_undone = has_undone_step = true;
    }
    // Otherwise it reverted a write from before the job, and is a later write like any other.
    if (has_undone_step) return;
  }
  // A restore to a moment before an undo brings back the writes that it reverted.
  if (change.transaction_id().starts_with(kRestoreIdPrefix)) {
    for (Step& step : steps_) step.is_undone = false;
  }
  Step step{.transaction_id = change.transaction_id(), .version = change.commit_version()};
  if (change.has_delta()) step.delta = change.delta();
  if (job_.contains(step.transaction_id, step.version)) step.before = before;
  if (step.before || !steps_.empty()) steps_.push_back(std::move(step));
}

UndoPlan UndoPlanner::make_plan() const {
  UndoPlan plan;
  const v1::Record* original = nullptr;
  uint64_t delta = 0;
  bool has_only_adds = true;
  bool has_other_write = false;
  for (const Step& step : steps_) {
    if (step.is_undone || (original == nullptr && !step.before)) continue;
    if (original == nullptr) original = &*step.before;
    has_only_adds = has_only_adds && step.delta;
    has_other_write = has_other_write || !step.before;
    if (!step.before) continue;
    delta += static_cast<uint64_t>(step.delta.value_or(0));
  }
  if (original == nullptr) return plan;
  plan.mutation.set_key(current_.key());
  if (has_only_adds && (has_other_write || original->has_value())) {
    plan.mutation.mutable_add()->set_delta(static_cast<int64_t>(0 - delta));
    plan.result = delta == 0 ? UndoResult::kAlreadyReverted : UndoResult::kReverted;
    return plan;
  }
  if (is_same_value(original->value(), current_.value())) return plan;
  plan.result = has_other_write ? UndoResult::kChanged : UndoResult::kReverted;
  plan.expected_version = current_.version();
  if (original->has_value()) {
    *plan.mutation.mutable_put() = original->value();
  } else {
    plan.mutation.mutable_delete_();
  }
  return plan;
}

}  // namespace twinstore
