#include "replication/salvage.h"

#include <algorithm>

#include "cluster/outvoted_copy.h"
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
  replica_.start_salvage(lineage, context_.map.get_volume(replica_.get_volume()));
}

bool Salvage::is_lost(DiskId disk) const {
  const wire::DiskInfo& row = context_.map.get_disk(disk);
  return is_fenced(row, row.uuid());
}

void Salvage::tick() {
  if (is_finishing_) return;
  if (!gap_) close_next_gap();
  if (gap_) advance_gap();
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
  std::optional<LogIndex> next_index;
  std::set<std::pair<LogIndex, DiskId>> snapshots;
  sources_.clear();
  for (const auto& [disk, reply] : replies_) {
    if (is_lost(disk)) continue;
    if (reply.staged_index() >= missing_index &&
        get_epoch_at(lineage, reply.staged_index()) == reply.staged_epoch()) {
      snapshots.emplace(reply.staged_index(), disk);
    }
    const std::optional<LogRun> run = find_logged_run(reply, lineage, missing_index);
    if (run) next_index = std::min(run->first, next_index.value_or(kMaxIndex));
    if (disk == replica_.get_disk().id) continue;
    const bool has_base = has_base_at(reply, lineage, missing_index);
    const bool has_entry = run && run->first == missing_index;
    if (has_base && !has_entry && staging != nullptr &&
        reply.applied_index() < staging->checkpoint().index()) {
      // Installing that base would replace the more recent cells that are staged here.
      snapshots.emplace(reply.applied_index(), disk);
    } else if (has_base || has_entry) {
      sources_.push_back(disk);
    }
  }
  order_mismatched_last(context_.map.get_volume(replica_.get_volume()), sources_);
  fetcher_.set_goal(sources_, kMaxIndex, true);
  // A usable base loads the entries in its own log by itself.
  if (sources_.empty() && !(replica_.is_base_usable() && next_index == missing_index))
    open_gap(next_index, snapshots);
}

std::optional<std::pair<DiskId, LogRun>> Salvage::find_entry(LogIndex index) const {
  for (const auto& [disk, reply] : replies_) {
    const std::optional<LogRun> run = find_logged_run(reply, replica_.get_lineage(), index);
    if (run && run->first == index && !is_lost(disk)) return std::pair(disk, *run);
  }
  return std::nullopt;
}

void Salvage::open_gap(std::optional<LogIndex> next_index,
                       const std::set<std::pair<LogIndex, DiskId>>& snapshots) {
  // The loss of only the log's end needs no fill, because the takeover appends the missing commands.
  Gap& gap = gap_.emplace(Gap{.next_index = next_index, .is_filled = !next_index});
  const auto add_read = [&](DiskId disk, wire::SalvageRead::Kind kind, LogIndex index) {
    wire::SalvageRead& request = gap.reads.emplace_back(disk).request;
    request.set_accepts_placeholders(true);
    request.set_kind(kind);
    request.set_index(index);
    request.set_epoch(get_epoch_at(replica_.get_lineage(), index));
  };
  std::vector<std::pair<DiskId, LogRun>> following_runs;
  LogIndex next_gap_index = next_index.value_or(kMaxIndex);
  while (const auto found = find_entry(next_gap_index))
    next_gap_index = following_runs.emplace_back(*found).second.last + 1;
  for (const auto& [index, disk] : snapshots) {
    // Its state includes commands of the next gap, which the entries before that would overwrite.
    if (index >= next_gap_index) break;
    add_read(disk, wire::SalvageRead::KIND_SNAPSHOT_STATE, index);
    add_read(disk, wire::SalvageRead::KIND_SNAPSHOT_CELLS, index);
  }
  for (const auto& [disk, run] : following_runs) {
    if (get_epoch_at(replica_.get_lineage(), run.first - 1) != run.epoch)
      add_read(disk, wire::SalvageRead::KIND_EPOCH_STATE, run.first);
  }
}

void Salvage::advance_gap() {
  if (gap_->reads.empty() && !gap_->is_filled) {
    TWINSTORE_PROBE("recovery.salvage_without_state");
    gap_->pending_end = {.next_epoch = get_epoch_at(replica_.get_lineage(), gap_->next_index.value())};
    gap_->is_filled = true;
  }
  if (gap_->pending_end && !replica_.try_fill_gap(*gap_->pending_end)) return;
  gap_->pending_end.reset();
  if (gap_->reads.empty() ||
      (gap_->is_filled && gap_->reads.front().request.kind() == wire::SalvageRead::KIND_EPOCH_STATE)) {
    return cross_gap();
  }
  if (context_.runtime.now() >= gap_->resend_time) send_read();
}

void Salvage::send_read() {
  const auto [disk, request] = gap_->reads.front();
  sources_ = {disk};
  gap_->resend_time = context_.runtime.now() + kResendInterval;
  if (is_lost(disk)) return handle_read(disk, request);
  wire::PeerMessage message;
  wire::Seal& seal = *message.mutable_seal();
  seal.set_volume(replica_.get_volume());
  seal.set_epoch(context_.map.get_volume(replica_.get_volume()).config().epoch());
  seal.set_disk(disk);
  *seal.mutable_salvage_read() = request;
  context_.send_to_disk(disk, Lane::kData, std::move(message));
}

void Salvage::handle_read(DiskId disk, const wire::SalvageRead& reply) {
  if (!gap_ || gap_->pending_end || gap_->reads.empty()) return;
  const wire::SalvageRead& request = gap_->reads.front().request;
  if (disk != gap_->reads.front().disk || reply.kind() != request.kind() ||
      reply.index() != request.index() || reply.start_key() != request.start_key()) {
    return;
  }
  if (!reply.cells().empty()) return handle_cells(reply);
  gap_->reads.pop_front();
  gap_->resend_time = {};
  if (reply.has_state()) return handle_state(reply);
  // After a restart the snapshot's cells must not be copied again, over the commands of a later fill.
  if (reply.kind() == wire::SalvageRead::KIND_SNAPSHOT_CELLS && !is_lost(disk) &&
      reply.index() + 1 < gap_->next_index.value_or(kMaxIndex) &&
      (gap_->reads.empty() || gap_->reads.front().request.index() > reply.index())) {
    replica_.skip_lost_entries(reply.index());
  }
}

void Salvage::handle_state(const wire::SalvageRead& reply) {
  const bool covers_gap = gap_->next_index && reply.state().index() + 1 >= *gap_->next_index;
  std::optional<std::string> state = reply.state().state();
  if (reply.kind() == wire::SalvageRead::KIND_EPOCH_STATE) {
    state = replica_.get_state_machine().parse_epoch_command(*state);
    if (!state || !covers_gap) return;
  }
  gap_->pending_end = {.state = std::move(state)};
  gap_->is_filled |= covers_gap;
}

void Salvage::handle_cells(const wire::SalvageRead& page) {
  TWINSTORE_PROBE("recovery.salvage_staged_cells");
  for (const wire::Cell& cell : page.cells()) replica_.put_salvaged_cell(cell);
  gap_->reads.front().request.set_start_key(page.cells().rbegin()->key() + '\0');
  gap_->resend_time = Time::max();
  replica_.write_checkpoint(lifetime_.bind([this] {
    if (!gap_) return;
    gap_->resend_time = {};
    advance_gap();
  }));
}

void Salvage::cross_gap() {
  if (!gap_->next_index && !replica_.try_extend_lost_period()) return;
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
