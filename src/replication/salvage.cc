#include "replication/salvage.h"

#include <algorithm>

#include "common/check.h"
#include "replication/recovery_evidence.h"

namespace twinstore {
namespace {

constexpr Duration kResendInterval = 5s;
constexpr LogIndex kMaxIndex = UINT64_MAX - 1;

}  // namespace

Salvage::Salvage(const NodeContext& context, Replica& replica, GapFetcher& fetcher,
                 const std::map<DiskId, wire::SealReply>& replies, const wire::Lineage& lineage)
    : context_(context), replica_(replica), fetcher_(fetcher), replies_(replies) {
  TWINSTORE_PROBE("recovery.salvage_copy");
  replica_.start_salvage(lineage, context_.map.get_volume(replica_.get_volume()).salvage_epoch());
}

bool Salvage::is_lost(DiskId disk) const {
  const wire::DiskInfo& row = context_.map.get_disk(disk);
  return is_fenced(row, row.uuid());
}

void Salvage::tick() {
  if (is_finishing_) return;
  if (!gap_) close_next_gap();
  if (gap_ && try_fill_gap()) request_staged_cells();
}

bool Salvage::try_fill_gap() {
  // The loss of only the log's end needs nothing here, because the takeover appends the missing commands.
  if (gap_->is_filled || (!gap_->next_index && gap_->snapshots.empty())) return true;
  return gap_->is_filled =
             replica_.try_fill_gap(gap_->next_index ? *gap_->next_index : gap_->snapshots.begin()->first);
}

void Salvage::close_next_gap() {
  LogIndex missing_index = 1;
  if (replica_.is_base_usable()) {
    replica_.advance_commit(replica_.get_contiguous_index());
    if (!replica_.find_gap(kMaxIndex)) return;
    missing_index = replica_.get_contiguous_index() + 1;
  }
  const wire::Lineage& lineage = replica_.get_lineage();
  const wire::ReplicaHeader::Staging* staging = replica_.find_staging();
  Gap gap;
  sources_.clear();
  for (const auto& [disk, reply] : replies_) {
    if (is_lost(disk)) continue;
    if (reply.staged_index() >= missing_index &&
        get_epoch_at(lineage, reply.staged_index()) == reply.staged_epoch()) {
      gap.snapshots.emplace(reply.staged_index(), disk);
    }
    const std::optional<LogRun> run = find_logged_run(reply, lineage, missing_index);
    if (run) gap.next_index = std::min(run->first, gap.next_index.value_or(kMaxIndex));
    if (disk == replica_.get_disk().id) continue;
    const bool has_base = has_base_at(reply, lineage, missing_index);
    const bool has_entry = run && run->first == missing_index;
    if (has_base && !has_entry && staging != nullptr &&
        reply.applied_index() < staging->checkpoint().index()) {
      // Installing that base would replace the more recent cells that are staged here.
      gap.snapshots.emplace(reply.applied_index(), disk);
    } else if (has_base || has_entry) {
      sources_.push_back(disk);
    }
  }
  fetcher_.set_goal(sources_, kMaxIndex, true);
  // A usable base loads the entries in its own log by itself.
  if (sources_.empty() && !(replica_.is_base_usable() && gap.next_index == missing_index))
    gap_ = std::move(gap);
}

void Salvage::request_staged_cells() {
  if (gap_->snapshots.empty()) return cross_gap();
  const auto [index, disk] = *gap_->snapshots.begin();
  sources_ = {disk};
  if (context_.runtime.now() < gap_->resend_time) return;
  gap_->resend_time = context_.runtime.now() + kResendInterval;
  wire::PeerMessage message;
  wire::Seal& seal = *message.mutable_seal();
  seal.set_volume(replica_.get_volume());
  seal.set_epoch(context_.map.get_volume(replica_.get_volume()).config().epoch());
  seal.set_disk(disk);
  seal.mutable_staged_cells()->set_snapshot_index(index);
  seal.mutable_staged_cells()->set_start_key(gap_->next_key);
  if (is_lost(disk)) return handle_staged_cells(disk, seal.staged_cells());
  context_.send_to_disk(disk, Lane::kData, std::move(message));
}

void Salvage::handle_staged_cells(DiskId disk, const wire::StagedCells& page) {
  if (!gap_ || !gap_->is_filled || gap_->snapshots.empty() ||
      *gap_->snapshots.begin() != std::pair(page.snapshot_index(), disk) ||
      page.start_key() != gap_->next_key) {
    return;
  }
  if (page.cells().empty()) {
    gap_->snapshots.erase(gap_->snapshots.begin());
    gap_->next_key.clear();
    gap_->resend_time = {};
    return;
  }
  TWINSTORE_PROBE("recovery.salvage_staged_cells");
  for (const wire::Cell& cell : page.cells()) replica_.get_cells().put(cell.key(), cell.value());
  gap_->next_key = page.cells().rbegin()->key() + '\0';
  gap_->resend_time = Time::max();
  replica_.write_checkpoint(lifetime_.bind([this] {
    if (!gap_ || !gap_->is_filled) return;
    gap_->resend_time = {};
    request_staged_cells();
  }));
}

void Salvage::cross_gap() {
  const std::optional<LogIndex> next_index = std::exchange(gap_, std::nullopt).value().next_index;
  sources_.clear();
  if (next_index) {
    TWINSTORE_PROBE("recovery.salvage_after_gap");
    return replica_.skip_lost_entries(*next_index - 1);
  }
  is_finishing_ = true;
  replica_.finish_salvage(!context_.map.get_volume(replica_.get_volume()).is_salvage_tail_complete(),
                          lifetime_.bind([this] { is_finished_ = true; }));
}

}  // namespace twinstore
