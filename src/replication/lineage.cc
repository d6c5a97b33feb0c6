#include "replication/lineage.h"

#include <algorithm>

namespace twinstore {

Epoch get_epoch_at(const wire::Lineage& lineage, LogIndex index) {
  for (int row = lineage.epochs_size() - 1; row >= 0; --row) {
    if (lineage.first_indexes(row) <= index) return lineage.epochs(row);
  }
  return 0;
}

std::optional<LogRun> clip_run(const wire::Lineage& lineage, LogRun run) {
  const auto found = std::ranges::lower_bound(lineage.epochs(), run.epoch);
  if (found == lineage.epochs().end() || *found != run.epoch) return std::nullopt;
  const int row = static_cast<int>(found - lineage.epochs().begin());
  run.first = std::max(run.first, lineage.first_indexes(row));
  if (row + 1 < lineage.epochs_size()) run.last = std::min(run.last, lineage.first_indexes(row + 1) - 1);
  return run.first <= run.last ? std::optional(run) : std::nullopt;
}

wire::Lineage extend_lineage(wire::Lineage lineage, LogIndex last_index, Epoch epoch) {
  while (!lineage.epochs().empty() && *lineage.first_indexes().rbegin() > last_index) {
    lineage.mutable_epochs()->RemoveLast();
    lineage.mutable_first_indexes()->RemoveLast();
  }
  lineage.add_epochs(epoch);
  lineage.add_first_indexes(last_index + 1);
  return lineage;
}

void prune_lineage(wire::Lineage& lineage, LogIndex commit_index) {
  constexpr int kRetainedRows = 128;
  const auto committed_rows = static_cast<int>(
      std::ranges::upper_bound(lineage.first_indexes(), commit_index) - lineage.first_indexes().begin());
  if (committed_rows <= kRetainedRows) return;
  lineage.mutable_epochs()->ExtractSubrange(0, committed_rows - kRetainedRows, nullptr);
  lineage.mutable_first_indexes()->ExtractSubrange(0, committed_rows - kRetainedRows, nullptr);
}

}  // namespace twinstore
