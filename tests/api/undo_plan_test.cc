#include "backup/undo_plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

#include "backup/change_index.h"

namespace twinstore {
namespace {

constexpr const char* kKey = "north/ledger";

// One record's history, and the writes that are meant to be in effect in it.
class UndoModel {
 public:
  struct Run {
    JobScope scope;
    UndoPlan plan;
  };

  UndoModel() { put_value("initial", 100); }

  void put_value(const std::string& transaction_id, std::optional<int64_t> value) {
    writes_.push_back(append_change(transaction_id, make_put(value)));
  }

  void add_delta(const std::string& transaction_id, int64_t delta, bool returns_value = false) {
    v1::Change change;
    change.set_delta(delta);
    change.set_returns_value(returns_value);
    writes_.push_back(append_change(transaction_id, change));
  }

  // Like a real restore, it does not write an equal record. An interrupted one may not reach the record.
  void restore_backup(const UndoModel& backup, bool is_finished = true, bool reaches_record = true) {
    v1::Restore& restore = restores_.emplace_back().restore;
    restores_.back().range = KeyRange::from_prefix("");
    restore.set_id(std::to_string(restores_.size()));
    restore.set_source_version(backup.version_);
    restore.set_begin_version(version_);
    if (reaches_record && get_value() != backup.get_value())
      append_change(make_restore_id_prefix(restore.id()), make_put(backup.get_value()));
    if (reaches_record) writes_ = backup.writes_;
    if (is_finished) restore.set_end_version(version_);
  }

  // As the cluster map does with its oldest restores.
  void summarize_restores() {
    if (restores_.empty()) return;
    restores_.resize(1);
    restores_[0].restore.set_is_summary(true);
    restores_[0].restore.set_end_version(version_);
  }

  // Later undos see none of the changes so far, as after their expiry or with --after.
  void expire_changes() { base_version_ = version_; }

  [[nodiscard]] Run plan_undo(const std::string& id_prefix) const {
    return plan_undo(JobScope{id_prefix, base_version_, version_});
  }

  [[nodiscard]] Run plan_undo(const JobScope& scope) const {
    UndoPlanner planner(scope, kKey, {}, restores_);
    v1::Record record;
    for (const v1::Change& change : changes_) {
      if (change.commit_version() > scope.after_version) planner.add_step(record, change);
      apply_change(change, record);
    }
    return {scope, planner.make_plan()};
  }

  // Returns whether the run had a mutation whose conditions held.
  bool commit_undo(const Run& run) {
    const v1::Mutation& mutation = run.plan.mutation;
    if (run.plan.result != UndoResult::kReverted || fence_version_ > run.scope.last_version ||
        (!mutation.has_add() && run.plan.expected_version != record_.version()))
      return false;
    v1::Change change = make_put(mutation.has_put() ? std::optional(mutation.put().integer()) : std::nullopt);
    if (mutation.has_add()) change.set_delta(mutation.add().delta());
    fence_version_ = append_change(run.scope.format_undo_id(1), change).commit_version();
    writes_ = list_writes_outside(run.scope);
    return true;
  }

  UndoResult undo_job(const std::string& id_prefix) {
    const Run run = plan_undo(id_prefix);
    commit_undo(run);
    return run.plan.result;
  }

  [[nodiscard]] std::optional<int64_t> get_value() const {
    return record_.has_value() ? std::optional(record_.value().integer()) : std::nullopt;
  }

  // Whether the record has the value of the writes in effect. An absent record counts as 0.
  [[nodiscard]] bool is_exact() const {
    v1::Record record;
    for (const v1::Change& change : writes_) apply_change(change, record);
    return record.value().integer() == record_.value().integer();
  }

  // The sum that each add with return_value in effect would return, by its version.
  [[nodiscard]] std::map<Timestamp, int64_t> get_returned_values() const {
    std::map<Timestamp, int64_t> values;
    v1::Record record;
    for (const v1::Change& change : writes_) {
      apply_change(change, record);
      if (change.returns_value()) values[change.commit_version()] = record.value().integer();
    }
    return values;
  }

  [[nodiscard]] bool has_write_in_effect(const JobScope& scope) const {
    return list_writes_outside(scope).size() != writes_.size();
  }

  // Whether a put or delete outside `scope` is in effect after a write in it.
  [[nodiscard]] bool is_overwritten(const JobScope& scope) const {
    const auto is_in_scope = [&](const v1::Change& write) {
      return scope.contains(write.transaction_id(), write.commit_version());
    };
    return std::any_of(std::ranges::find_if(writes_, is_in_scope), writes_.end(),
                       [&](const v1::Change& write) { return !write.has_delta() && !is_in_scope(write); });
  }

  [[nodiscard]] std::string describe_history() const {
    std::string text;
    for (const v1::Change& change : changes_) text += change.ShortDebugString() + '\n';
    for (const RestoreEntry& entry : restores_) text += entry.restore.ShortDebugString() + '\n';
    return text;
  }

 private:
  [[nodiscard]] std::vector<v1::Change> list_writes_outside(const JobScope& scope) const {
    std::vector<v1::Change> writes = writes_;
    std::erase_if(writes, [&](const v1::Change& write) {
      return scope.contains(write.transaction_id(), write.commit_version());
    });
    return writes;
  }

  static v1::Change make_put(std::optional<int64_t> value) {
    v1::Change change;
    if (value) change.mutable_record()->mutable_value()->set_integer(*value);
    return change;
  }

  v1::Change append_change(const std::string& transaction_id, v1::Change change) {
    change.set_transaction_id(transaction_id);
    change.set_commit_version(++version_);
    if (change.record().has_value()) change.mutable_record()->set_version(version_);
    apply_change(change, record_);
    return changes_.emplace_back(change);
  }

  Timestamp version_ = 0;
  Timestamp base_version_ = 0;
  Timestamp fence_version_ = 0;
  v1::Record record_;
  std::vector<v1::Change> changes_;
  std::vector<v1::Change> writes_;
  std::vector<RestoreEntry> restores_;
};

TEST(UndoPlanTest, WiderUndoOmitsAnUndoneAdd) {
  UndoModel model;
  model.add_delta("nightly-fees", 1000);
  model.add_delta("nightly-interest", 7);
  model.undo_job("nightly-fees");
  model.put_value("nightly-settle", 0);
  model.undo_job("nightly-");
  EXPECT_EQ(model.get_value(), 100);
}

TEST(UndoPlanTest, OnlyAnOverwriteCancelsAnUndo) {
  UndoModel model;
  model.add_delta("job", 1000);
  model.add_delta("undo:x:0:9:job", 1);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kReverted);
  model.add_delta("restore-license", 25);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kAlreadyReverted);
  model.put_value("counter", 1100);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kChanged);
}

TEST(UndoPlanTest, RestoreWithoutAWriteRevertsTheJob) {
  UndoModel model;
  const UndoModel backup = model;
  model.add_delta("job", 50);
  model.add_delta("counter", -50);
  model.restore_backup(backup);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kAlreadyReverted);
}

TEST(UndoPlanTest, SequenceIsNotRewound) {
  for (const char* id : {"job-2", "counter"}) {
    UndoModel model;
    model.add_delta("job-1", 5);
    model.add_delta(id, 1, true);
    EXPECT_EQ(model.undo_job("job"), UndoResult::kChanged);
  }
}

TEST(UndoPlanTest, WriteBetweenPlanAndCommitIsListedByLaterRuns) {
  for (const bool is_delete : {false, true}) {
    UndoModel model;
    model.add_delta("job-1", 5);
    if (is_delete) model.put_value("job-2", std::nullopt);
    const UndoModel::Run run = model.plan_undo("job");
    model.put_value("counter-1", 7);
    model.put_value("counter-2", std::nullopt);
    ASSERT_TRUE(model.commit_undo(run));
    EXPECT_EQ(model.undo_job("job"), UndoResult::kNeedsCheck);
  }
}

TEST(UndoPlanTest, RestoreOfTheSameHistoryDoesNotPreventAnUndo) {
  UndoModel model;
  model.add_delta("job", 50);
  const UndoModel backup = model;
  model.restore_backup(backup);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kReverted);
  model.restore_backup(backup);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kChanged);
}

TEST(UndoPlanTest, JobAfterAnInterruptedRestoreIsReverted) {
  UndoModel model;
  const UndoModel backup = model;
  model.add_delta("counter", 1);
  model.restore_backup(backup, false, false);
  model.add_delta("job", 50);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kReverted);
  EXPECT_EQ(model.get_value(), 101);
}

TEST(UndoPlanTest, PutOfTheEarlierValueIsListed) {
  UndoModel model;
  model.add_delta("job", 50);
  model.put_value("counter", 100);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kChanged);
}

TEST(UndoPlanTest, SumThatOverflowsIsNotSubtracted) {
  UndoModel model;
  model.put_value("counter-1", INT64_MIN);
  model.add_delta("job-1", INT64_MAX);
  model.add_delta("counter-2", -INT64_MAX);
  model.add_delta("job-2", INT64_MAX);
  EXPECT_EQ(model.undo_job("job"), UndoResult::kChanged);
}

// Commits `run`, however old its plan is, and checks the record unless the run's next pass lists it. Any run
// may have been interrupted, so nothing else is known of it.
void commit_and_check(UndoModel& model, const UndoModel::Run& run, bool& is_listed) {
  const std::map<Timestamp, int64_t> returned_values = model.get_returned_values();
  const bool is_overwritten = model.is_overwritten(run.scope);
  const bool is_current = model.plan_undo(run.scope).plan.result == UndoResult::kReverted;
  if (!model.commit_undo(run)) return;
  is_listed = model.plan_undo(run.scope).plan.result == UndoResult::kNeedsCheck;
  if (is_listed) {
    ASSERT_FALSE(is_current);
    return;
  }
  ASSERT_TRUE(model.is_exact());
  ASSERT_FALSE(is_overwritten);
  ASSERT_EQ(model.get_returned_values(), returned_values);
  ASSERT_NE(model.plan_undo(run.scope).plan.result, UndoResult::kReverted);
}

void run_random_history(uint32_t seed, std::map<UndoResult, int>& result_counts) {
  constexpr std::array kIds{"job-a", "job-b", "other", "counter", "restore-counter", "undo:counter"};
  constexpr std::array kPrefixes{"job-a", "job-b", "job-", "other"};
  std::mt19937 random(seed);
  UndoModel model;
  std::vector<UndoModel> backups{model};
  std::vector<UndoModel::Run> runs;
  bool is_listed = false;
  for (int step = 0; step < 30 && !is_listed; ++step) {
    const size_t action = random() % 50;
    const std::string id = fmt::format("{}{}", kIds.at(random() % kIds.size()), step);
    const int64_t number = static_cast<int64_t>(random() % 7) - 3;
    if (action < 18) {
      model.add_delta(id, number, action == 0);
    } else if (action < 22) {
      model.put_value(id, number < -1 ? std::nullopt : std::optional(100 + number));
    } else if (action < 25) {
      backups.push_back(model);
    } else if (action < 27) {
      model.restore_backup(backups[random() % backups.size()], number >= -1, number >= -2);
    } else if (action == 27) {
      number < 0 ? model.summarize_restores() : model.expire_changes();
    } else if (action < 39 || runs.empty()) {
      const UndoModel::Run& run =
          runs.emplace_back(model.plan_undo(kPrefixes.at(random() % kPrefixes.size())));
      ++result_counts[run.plan.result];
      ASSERT_TRUE(run.plan.result != UndoResult::kAlreadyReverted ||
                  (model.is_exact() && !model.has_write_in_effect(run.scope)))
          << model.describe_history();
    } else {
      const UndoModel::Run& run = random() % 2 == 0 ? runs.back() : runs[random() % runs.size()];
      ASSERT_NO_FATAL_FAILURE(commit_and_check(model, run, is_listed)) << model.describe_history();
      if (is_listed) ++result_counts[UndoResult::kNeedsCheck];
    }
  }
}

TEST(UndoPlanTest, RecordIsRevertedExactlyOrListed) {
  std::map<UndoResult, int> result_counts;
  for (uint32_t seed = 0; seed < 50'000; ++seed)
    ASSERT_NO_FATAL_FAILURE(run_random_history(seed, result_counts)) << "seed " << seed;
  EXPECT_EQ(result_counts.size(), 4);
}

}  // namespace
}  // namespace twinstore
