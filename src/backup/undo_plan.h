#pragma once

#include <optional>
#include <span>

#include "common/ids.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

inline constexpr size_t kMaxJobIdPrefixBytes = 64;

// Some of one job's transactions. An undo's transaction id holds the scope that it reverted, so any later
// undo knows which writes are gone, whatever its own scope.
struct JobScope {
  std::string id_prefix;
  Timestamp after_version = 0;
  Timestamp last_version = 0;

  // Empty if `transaction_id` is not from format_undo_id().
  static std::optional<JobScope> parse_undo_id(const std::string& transaction_id);
  [[nodiscard]] std::string format_undo_id(uint64_t request_hash) const;
  [[nodiscard]] bool contains(const std::string& transaction_id, Timestamp version) const;
};

enum class UndoResult : uint8_t {
  // In a dry run: it would be.
  kReverted,
  // Nothing of the job remains in the record.
  kAlreadyReverted,
  // Another transaction has written it since. It is left as it is.
  kChanged,
  // Another transaction overwrote it while the job's adds were being subtracted.
  kNeedsCheck,
};

// How to revert a job's writes to one record.
struct UndoPlan {
  UndoResult result = UndoResult::kAlreadyReverted;
  v1::Mutation mutation;
  // The condition of a put or a delete. An add has none, so it succeeds while others keep adding.
  Timestamp expected_version = 0;
};

// Follows one record's changes in order of commit version.
class UndoPlanner {
 public:
  explicit UndoPlanner(JobScope job) : job_(std::move(job)) {}

  void add_step(const v1::Record& before, const v1::Change& change);
  [[nodiscard]] UndoPlan make_plan() const;

 private:
  struct Step {
    std::string transaction_id;
    Timestamp version = 0;
    std::optional<int64_t> delta;
    // Only for a write of the job.
    std::optional<v1::Record> before;
    bool is_undone = false;
  };

  JobScope job_;
  // From the job's first write on, without the undos of these steps.
  std::vector<Step> steps_;
  v1::Record current_;
};

}  // namespace twinstore
