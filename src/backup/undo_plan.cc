#include "backup/undo_plan.h"

#include <ranges>

#include "backup/change_index.h"

namespace twinstore {
namespace {

// The version as of which `entry` restores the cluster's own records. Empty for any other source.
std::optional<Timestamp> find_restored_version(const RestoreEntry& entry) {
  if (entry.restore.is_summary() || entry.source != entry.cluster) return std::nullopt;
  return entry.restore.source_version();
}

}  // namespace

bool is_plain_add(const v1::Change& change) { return change.has_delta() && !change.returns_value(); }

UndoPlanner::UndoPlanner(JobScope job, const std::string& key, const ClusterIdentity& cluster,
                         const std::vector<RestoreEntry>& restores)
    : job_(std::move(job)) {
  for (const RestoreEntry& entry : std::views::reverse(restores)) {
    const v1::Restore& restore = entry.restore;
    if (entry.cluster != cluster || restore.keeps_existing() || !entry.range.contains(key)) continue;
    // A write after begin_version stays in effect unless one of the restore's own changes follows it. A
    // summary's restores may have begun at any version up to its end.
    restores_.push_back({.version = restore.is_summary() ? restore.end_version() : restore.begin_version(),
                         .restore = &entry});
  }
  std::ranges::stable_sort(restores_, std::greater(), &Step::version);
}

void UndoPlanner::add_restores_before(Timestamp version) {
  for (; !restores_.empty() && restores_.back().version < version; restores_.pop_back()) {
    const Step& step = restores_.back();
    const bool has_same_history = find_restored_version(*step.restore) >= latest_version_;
    if (steps_.empty() || has_same_history) continue;
    latest_version_ = step.version + 1;
    steps_.push_back(step);
  }
}

void UndoPlanner::add_step(const v1::Record& before, const v1::Change& change) {
  add_restores_before(change.commit_version());
  latest_version_ = change.commit_version();
  current_ = before;
  apply_change(change, current_);
  Step step{.transaction_id = change.transaction_id(),
            .version = change.commit_version(),
            .is_plain_add = is_plain_add(change),
            .is_job = job_.contains(change.transaction_id(), change.commit_version())};
  if (change.has_delta()) step.delta = static_cast<uint64_t>(change.delta());
  if (const std::optional<JobScope> undone = JobScope::parse_undo_id(change.transaction_id())) {
    step.is_undo = true;
    if (apply_undo(*undone, step)) return;
  } else if (!step.delta && !step.is_job) {
    needs_check_ = false;
  }
  if (step.is_job || step.delta) step.before = before.value();
  if (step.is_job || !steps_.empty()) steps_.push_back(std::move(step));
}

bool UndoPlanner::apply_undo(const JobScope& scope, Step& undo) {
  // The value before the current step, without the undone ones.
  std::optional<v1::Value> value;
  uint64_t undone_sum = 0;
  for (Step& step : steps_) {
    if (step.is_undone) continue;
    if (scope.contains(step.transaction_id, step.version)) {
      if (!value) value = step.before;
      step.is_undone = true;
      undone_sum += step.delta.value_or(0);
    } else if (value && undo.delta && step.is_plain_add) {
      step.before = *value;
      value->set_integer(
          static_cast<int64_t>(static_cast<uint64_t>(value->integer()) + step.delta.value_or(0)));
    } else if (value && !step.is_undo) {
      // The rule forbids the undo, so it was planned before this write.
      needs_check_ = true;
    }
  }
  if (undo.delta) *undo.delta += undone_sum;
  return value && undo.delta.value_or(0) == 0;
}

bool UndoPlanner::is_reverted_by_restore() const {
  const auto latest = std::ranges::find_if(steps_.rbegin(), steps_.rend(), &Step::restore);
  if (latest == steps_.rend()) return false;
  const v1::Restore& restore = latest->restore->restore;
  const auto keeps_restored_state = [&](const Step& step) {
    if (is_restore_transaction(restore, step.transaction_id)) return !step.is_undone;
    return step.is_undone || (step.delta && !step.is_job && !step.is_undo);
  };
  return restore.end_version() != 0 &&
         find_restored_version(*latest->restore).value_or(UINT64_MAX) < steps_.front().version &&
         std::all_of(steps_.rbegin(), latest, keeps_restored_state);
}

UndoPlan UndoPlanner::make_plan() {
  add_restores_before(UINT64_MAX);
  if (needs_check_) return {.result = UndoResult::kNeedsCheck};
  const Step* first = nullptr;
  int64_t inverse_delta = 0;
  bool can_subtract = true;
  bool can_overwrite = true;
  for (const Step& step : steps_) {
    if (step.is_undone || (first == nullptr && !step.is_job)) continue;
    if (first == nullptr) first = &step;
    const int64_t delta = step.is_job ? static_cast<int64_t>(step.delta.value_or(0)) : 0;
    can_subtract =
        can_subtract && step.is_plain_add && !__builtin_sub_overflow(inverse_delta, delta, &inverse_delta);
    // Reverting a number that was returned would issue it again.
    can_overwrite = can_overwrite && step.is_job && (!step.delta || step.is_plain_add);
  }
  // A put or restore after an undo may have brought back what that reverted.
  const bool has_overwrite = std::ranges::any_of(steps_, [](const Step& step) {
    return !step.is_job && !step.is_undone && !step.is_undo && !step.delta;
  });
  if (first == nullptr && !has_overwrite) return {};
  if (has_overwrite || !(can_subtract || can_overwrite))
    return {.result = is_reverted_by_restore() ? UndoResult::kAlreadyReverted : UndoResult::kChanged};
  // Even a plan that changes no value is committed, so that later undos know of it.
  UndoPlan plan{.result = UndoResult::kReverted};
  plan.expected_version = current_.version();
  plan.mutation.set_key(current_.key());
  const bool has_existed = first->before.kind_case() != v1::Value::KIND_NOT_SET;
  if (can_subtract && (has_existed || !can_overwrite)) {
    plan.mutation.mutable_add()->set_delta(inverse_delta);
    return plan;
  }
  if (has_existed) {
    *plan.mutation.mutable_put() = first->before;
  } else {
    plan.mutation.mutable_delete_();
  }
  return plan;
}

}  // namespace twinstore
