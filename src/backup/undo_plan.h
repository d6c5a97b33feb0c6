#pragma once

// The rule of `backup undo`. A record's writes in effect are its history without the writes that an undo has
// reverted. The job's are reverted only if no other write can depend on them, that is, if from the first on
// all writes in effect are the job's and none returned its sum, or all are adds that returned no sum. Every
// other record is listed, unless it is known to hold nothing of the job.
//
// The rule needs only stored facts: a change has its kind, an undo's transaction id has the scope that it
// reverted, and the cluster map has the restores.

#include <optional>
#include <vector>

#include "cluster/restore_history.h"
#include "common/job_scope.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

inline constexpr size_t kMaxJobIdPrefixBytes = 64;

enum class UndoResult : uint8_t {
  // In a dry run: it would be.
  kReverted,
  // Nothing of the job remains in the record.
  kAlreadyReverted,
  // Another transaction or a restore has written it since, or it has issued numbers. It is left as it is.
  kChanged,
  // Another transaction wrote it between an undo's plan and its commit, which release 0.3.0 allows.
  kNeedsCheck,
};

// How to revert a job's writes to one record.
struct UndoPlan {
  UndoResult result = UndoResult::kAlreadyReverted;
  v1::Mutation mutation;
  // The mutation's condition. Only an add may omit it, so that it succeeds while others keep adding.
  Timestamp expected_version = 0;
};

// Whether `change` commutes with other adds, and so does not depend on the record's value.
bool is_plain_add(const v1::Change& change);

// Applies the rule to one record, whose changes it receives in order of commit version.
class UndoPlanner {
 public:
  // `restores` are those that the cluster lists, and must outlive the planner.
  UndoPlanner(JobScope job, const std::string& key, const ClusterIdentity& cluster,
              const std::vector<RestoreEntry>& restores);

  void add_step(const v1::Record& before, const v1::Change& change);
  // Call it after the last step.
  [[nodiscard]] UndoPlan make_plan();

 private:
  struct Step {
    std::string transaction_id;
    Timestamp version = 0;
    std::optional<uint64_t> delta;
    bool is_plain_add = false;
    bool is_job = false;
    // Only for a write of the job or an add: the value before it, without the undone writes.
    v1::Value before;
    // Set if the step stands for a restore. That writes no record which already has the backup's value, but
    // replaces its history.
    const RestoreEntry* restore = nullptr;
    // It reverts writes from before the job.
    bool is_undo = false;
    bool is_undone = false;
  };

  void add_restores_before(Timestamp version);
  // Marks the steps in `scope` as undone. Returns whether they account for all of `undo`, and otherwise
  // leaves the remainder in its delta.
  bool apply_undo(const JobScope& scope, Step& undo);
  // Whether a restore to a moment before the job has finished, and others have only added since.
  [[nodiscard]] bool is_reverted_by_restore() const;

  JobScope job_;
  // Those that `steps_` has not reached, latest first.
  std::vector<Step> restores_;
  // From the job's first write on, without the undos of these steps.
  std::vector<Step> steps_;
  v1::Record current_;
  // A backup from this version on has the record's whole history.
  Timestamp latest_version_ = 0;
  bool needs_check_ = false;
};

}  // namespace twinstore
