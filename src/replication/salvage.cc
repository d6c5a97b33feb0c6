#include "replication/salvage.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMergeBytes = 1 << 20;
constexpr LogIndex kMaxIndex = UINT64_MAX - 1;

}  // namespace

Salvage::Salvage(const NodeContext& context, Replica& replica, GapFetcher& fetcher,
                 const std::map<DiskId, wire::SealReply>& replies, const wire::Lineage& lineage)
    : context_(context), replica_(replica), fetcher_(fetcher), replies_(replies) {
  TWINSTORE_PROBE("recovery.salvage_copy");
  replica_.start_salvage(lineage, context_.map.get_volume(replica_.get_volume()).salvage_epoch());
}

std::optional<LogIndex> Salvage::find_stored_index(const wire::SealReply& reply, LogIndex index) const {
  const wire::Lineage& lineage = replica_.get_lineage();
  if (reply.applied_index() >= index && get_epoch_at(lineage, reply.applied_index()) == reply.applied_epoch())
    return index;
  // The runs are ordered by epoch, so their parts in one lineage are ordered by index.
  for (const wire::EntryRun& stored : reply.runs()) {
    const std::optional<LogRun> run = clip_run(lineage, {stored.epoch(), stored.first(), stored.last()});
    if (run && run->last >= index) return std::max(run->first, index);
  }
  return std::nullopt;
}

void Salvage::tick() {
  if (is_busy_) return;
  LogIndex missing_index = 1;
  std::optional<LogIndex> next_index;
  if (replica_.is_base_usable()) {
    replica_.advance_commit(replica_.get_contiguous_index());
    if (!replica_.find_gap(kMaxIndex)) return;
    missing_index = replica_.get_contiguous_index() + 1;
  }
  sources_.clear();
  for (const auto& [disk, reply] : replies_) {
    const wire::DiskInfo& row = context_.map.get_disk(disk);
    const std::optional<LogIndex> index = find_stored_index(reply, missing_index);
    if (!index || is_fenced(row, row.uuid())) continue;
    if (*index == missing_index && disk != replica_.get_disk().id) sources_.push_back(disk);
    next_index = std::min(*index, next_index.value_or(kMaxIndex));
  }
  fetcher_.set_goal(sources_, kMaxIndex, true);
  // A usable base loads the entries in its own log by itself.
  if (!sources_.empty() || (replica_.is_base_usable() && next_index == missing_index)) return;
  is_busy_ = true;
  merge_staged_cells("", [this, next_index] { cross_gap(next_index); });
}

void Salvage::merge_staged_cells(std::string start_key, Task on_merged) {
  if (replica_.find_staging() == nullptr) return on_merged();
  TWINSTORE_PROBE("recovery.salvage_staged_cells");
  CellSpace space = replica_.get_cells().get_space();
  ++space.generation;
  replica_.get_disk().store.scan(
      {.space = space, .start_key = std::move(start_key), .max_bytes = kMergeBytes}, WorkClass::kBatch,
      lifetime_.bind([this, on_merged = std::move(on_merged)](CellPage page) {
        if (page.cells.empty()) return on_merged();
        const std::string next_key = page.cells.back().first + '\0';
        for (auto& [key, value] : page.cells) replica_.get_cells().put(std::move(key), std::move(value));
        replica_.write_checkpoint(
            lifetime_.bind([this, next_key, on_merged] { merge_staged_cells(next_key, on_merged); }));
      }));
}

void Salvage::cross_gap(std::optional<LogIndex> next_index) {
  if (next_index) {
    TWINSTORE_PROBE("recovery.salvage_after_gap");
    replica_.skip_lost_entries(*next_index - 1);
    is_busy_ = false;
    return;
  }
  replica_.finish_salvage(!context_.map.get_volume(replica_.get_volume()).is_salvage_tail_complete(),
                          lifetime_.bind([this] { is_finished_ = true; }));
}

}  // namespace twinstore
