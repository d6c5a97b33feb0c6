#pragma once

#include "storage/cell_database.h"
#include "storage/compaction_step.h"

namespace twinstore {

// Rewrites the tables and outcome files of one disk's generations, one step at a time. A step takes its space
// from the budget as it writes, and is abandoned when that runs out, so it cannot fill the disk.
class CellCompactor {
 public:
  explicit CellCompactor(CellDatabase& database) : database_(database) {}

  // Runs the most urgent step, and returns whether there was one. Blocks. Calls must not overlap.
  Result<bool> run_step();
  // Makes the running step and all later ones end soon. Thread-safe.
  void cancel() { is_cancelled_ = true; }
  // The size of the indexes and filters of the tables that it has loaded. Thread-safe.
  [[nodiscard]] uint64_t get_index_bytes() const { return index_bytes_; }

 private:
  using Work = absl::FunctionRef<Result<bool>()>;

  // Gives each generation its share of the disk's open tables, and deletes the tables that reads have
  // retained.
  Result<> maintain_tables();
  // These three return whether they have done anything.
  Result<bool> load_tables();
  // See SkippedDeletions.
  Result<bool> advance_purges(CompactionLimits limits);
  Result<bool> merge_outcome_files(Generation& generation);
  Result<> run_compaction(const Generation& generation, const CompactionStep& step);
  // `work` returns false if it was abandoned.
  Result<> run_gated(const Generation& generation, double urgency, Work work);
  [[nodiscard]] bool is_postponed(const Generation& generation) const;
  [[nodiscard]] uint64_t get_table_bytes() const;

  CellDatabase& database_;
  std::atomic<bool> is_cancelled_ = false;
  // By directory number: when a generation whose step was abandoned may try again.
  std::map<uint64_t, SteadyClock::time_point> retry_times_;
  // By directory number.
  std::map<uint64_t, RangePurge> purges_;
  // When the next purge may start.
  SteadyClock::time_point next_purge_time_;
  std::atomic<uint64_t> index_bytes_ = 0;
};

}  // namespace twinstore
