#include "upgrade/replication/lineage_reconstruction.h"

#include <algorithm>

#include "replication/recovery_evidence.h"

namespace twinstore {
namespace {

using CopyList = std::vector<const wire::SealReply*>;

// Whether `copy` logged all the committed epochs that the pruning kept, as each member did. Every member was
// in sync then, so its log also has the history's entries back to its base.
bool has_logged_retained_rows(const wire::SealReply& copy, const wire::Lineage& lineage) {
  for (LogIndex index = lineage.first_indexes(0); index <= lineage.first_indexes(kMinLineageRowCount - 1);) {
    const std::optional<LogRun> run = find_logged_run(copy, lineage, index);
    if (!run || run->first != index) return false;
    index = run->last + 1;
  }
  return true;
}

// The runs of `copy` that contain `last.index`, up to `last.epoch` and by epoch. A base there is committed,
// so it excludes all others.
std::vector<LogRun> list_candidate_runs(const wire::SealReply& copy, LogPosition last) {
  if (copy.applied_index() > last.index || copy.applied_epoch() > last.epoch) return {};
  if (copy.applied_index() == last.index) return {{copy.applied_epoch(), last.index, last.index}};
  std::vector<LogRun> runs;
  for (const wire::EntryRun& run : copy.runs()) {
    if (run.epoch() <= last.epoch && run.first() <= last.index && last.index <= run.last())
      runs.push_back({run.epoch(), run.first(), run.last()});
  }
  return runs;
}

// The run of the history that contains `last.index`. Every copy has it; entries of abandoned epochs may share
// the index.
std::optional<LogRun> find_history_run(const CopyList& copies, LogPosition last) {
  std::optional<std::vector<LogRun>> common;
  for (const wire::SealReply* copy : copies) {
    const std::vector<LogRun> runs = list_candidate_runs(*copy, last);
    if (runs.empty()) continue;
    if (!common) common = runs;
    std::erase_if(
        *common, [&](const LogRun& run) { return std::ranges::count(runs, run.epoch, &LogRun::epoch) == 0; });
  }
  if (!common || common->empty()) return std::nullopt;
  // An owner logs a second entry in an epoch only once it serves, which excludes the entries that it
  // replaced.
  const LogRun latest = common->back();
  return common->size() == 1 || latest.first < latest.last ? std::optional(latest) : std::nullopt;
}

}  // namespace

wire::Lineage reconstruct_pruned_rows(wire::Lineage lineage,
                                      const std::map<DiskId, wire::SealReply>& replies) {
  if (lineage.epochs_size() < kMinLineageRowCount) return lineage;
  CopyList copies;
  for (const auto& [disk, reply] : replies) {
    if (reply.applied_index() < lineage.first_indexes(0) && has_logged_retained_rows(reply, lineage))
      copies.push_back(&reply);
  }
  std::map<Epoch, LogIndex> first_indexes{{lineage.epochs(0), lineage.first_indexes(0)}};
  while (first_indexes.begin()->second > 1) {
    const auto [epoch, index] = *first_indexes.begin();
    const std::optional<LogRun> run = find_history_run(copies, {epoch, index - 1});
    if (!run) break;
    first_indexes[run->epoch] = run->first;
  }
  wire::Lineage ancestors;
  for (const auto& [epoch, index] : first_indexes) {
    ancestors.add_epochs(epoch);
    ancestors.add_first_indexes(index);
  }
  prepend_ancestors(lineage, ancestors, 0);
  return lineage;
}

}  // namespace twinstore
