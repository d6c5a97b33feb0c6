#include "replication/recovery.h"

#include <algorithm>

#include "cluster/outvoted_copy.h"
#include "common/check.h"
#include "replication/recovery_evidence.h"
#include "replication/write_set.h"
#include "upgrade/replication/lineage_reconstruction.h"

namespace twinstore {
namespace {

constexpr Duration kSealInterval = 60ms;
// More copies than the minimum protect against more unnoticed rollbacks, so live disks get this long.
constexpr Duration kLiveDiskWait = 1s;

}  // namespace

void send_seal(const NodeContext& context, const wire::VolumeInfo& volume, DiskId disk) {
  wire::PeerMessage message;
  message.set_required_revision(volume.config().revision());
  message.mutable_seal()->set_volume(volume.id());
  message.mutable_seal()->set_epoch(volume.config().epoch());
  message.mutable_seal()->set_disk(disk);
  context.send_to_disk(disk, Lane::kData, std::move(message));
}

Recovery::Recovery(const NodeContext& context, Replica& replica, GapFetcher& fetcher,
                   HistoryCheck& history_check)
    : context_(context),
      replica_(replica),
      fetcher_(fetcher),
      history_check_(history_check),
      start_time_(context.runtime.now()) {}

bool Recovery::is_sealed(DiskId disk) const {
  const auto reply = replies_.find(disk);
  return reply != replies_.end() && reply->second.incarnation() == context_.map.get_disk(disk).incarnation();
}

std::vector<DiskId> Recovery::get_unsealed_disks() const {
  std::vector<DiskId> disks;
  for (const DiskId disk : get_copy_disks(context_.map.get_volume(replica_.get_volume()))) {
    if (!is_sealed(disk)) disks.push_back(disk);
  }
  return disks;
}

void Recovery::tick() {
  if (salvage_) salvage_->tick();
  const Time now = context_.runtime.now();
  if (now < next_seal_time_) return;
  // Entries that a copy was still syncing when it replied may complete the history.
  const bool needs_fresh_replies = would_waste_snapshot();
  next_seal_time_ = now + (needs_fresh_replies ? kLiveDiskWait : kSealInterval);
  const wire::VolumeInfo& volume = context_.map.get_volume(replica_.get_volume());
  for (const DiskId disk : get_copy_disks(volume)) {
    if (is_sealed(disk) && !needs_fresh_replies) continue;
    if (context_.leases.get_unreachable_duration(context_.map.get_disk(disk).node()) > 0ns) continue;
    send_seal(context_, volume, disk);
  }
  choose_history();
}

void Recovery::handle_reply(const wire::SealReply& reply) {
  if (reply.has_salvage_read()) {
    if (salvage_) salvage_->handle_read(reply.disk(), reply.salvage_read());
    return;
  }
  replies_[reply.disk()] = reply;
  choose_history();
  if (last_index_) update_sources();
}

void Recovery::choose_history() {
  if (last_index_ || salvage_ || !replies_.contains(replica_.get_disk().id)) return;
  const bool is_live_disk_unsealed = std::ranges::any_of(get_unsealed_disks(), [&](DiskId disk) {
    return context_.map.get_disk(disk).state() == wire::DISK_STATE_UP;
  });
  if (is_live_disk_unsealed && context_.runtime.now() - start_time_ < kLiveDiskWait) return;

  const wire::VolumeInfo& volume = context_.map.get_volume(replica_.get_volume());
  const RecoveryVerdict verdict = judge_recovery_evidence(context_.map, volume, replies_);
  if (verdict.winner == nullptr) {
    TWINSTORE_PROBE("recovery.wait_for_evidence");
    return;
  }
  if (verdict.winner->last_epoch() < volume.salvage_epoch()) return start_salvage(volume, *verdict.winner);
  wire::Lineage history = extend_lineage(verdict.winner->lineage(), verdict.winner->last_index(),
                                         volume.config().epoch(), get_epoch_nonce(volume.config()));
  if (!history_check_.try_accept_history(history)) return;
  TWINSTORE_PROBE("recovery.choose_history");
  if (verdict.uses_single_survivor) TWINSTORE_PROBE("recovery.use_single_survivor");
  uses_single_survivor_ = verdict.uses_single_survivor;
  chosen_position_ = get_last_position(*verdict.winner);
  last_index_ = verdict.winner->last_index();
  replica_.adopt_lineage(std::move(history));
  update_sources();
}

void Recovery::start_salvage(const wire::VolumeInfo& volume, const wire::SealReply& winner) {
  const bool may_copy_return = std::ranges::any_of(get_unsealed_disks(), [&](DiskId id) {
    const wire::DiskInfo& disk = context_.map.get_disk(id);
    return !is_fenced(disk, disk.uuid());
  });
  // An earlier epoch's salvage may be writing its end, or have ended since this copy replied.
  if (replica_.has_volatile_repair() || replica_.get_last().epoch >= volume.salvage_epoch()) {
    replies_.erase(replica_.get_disk().id);
  } else if (volume.salvage_disk() == replica_.get_disk().id && !may_copy_return) {
    salvage_.emplace(context_, replica_, fetcher_, replies_,
                     reconstruct_pruned_rows(winner.lineage(), replies_));
  }
}

bool Recovery::would_waste_snapshot() const {
  if (!last_index_ || replica_.find_staging() == nullptr) return false;
  const wire::VolumeInfo& volume = context_.map.get_volume(replica_.get_volume());
  const wire::Lineage& lineage = replica_.get_lineage();
  LogIndex missing_index = replica_.is_base_usable() ? replica_.get_contiguous_index() + 1 : 1;
  for (LogIndex previous_index = 0; std::exchange(previous_index, missing_index) != missing_index;) {
    for (const auto& [disk, reply] : replies_) {
      if (has_base_at(reply, lineage, missing_index) && !is_outvoted(volume, disk))
        missing_index = reply.applied_index() + 1;
      const std::optional<LogRun> run = find_logged_run(reply, lineage, missing_index);
      if (run && run->first == missing_index) missing_index = run->last + 1;
    }
  }
  return missing_index <= *last_index_;
}

void Recovery::update_sources() {
  // Each further reply may determine more rows.
  if (wire::Lineage lineage = reconstruct_pruned_rows(replica_.get_lineage(), replies_);
      lineage.first_indexes(0) < replica_.get_lineage().first_indexes(0)) {
    replica_.adopt_lineage(std::move(lineage));
  }
  if (would_waste_snapshot()) return TWINSTORE_PROBE("recovery.keep_unfinished_snapshot");
  const DiskId self = replica_.get_disk().id;
  std::vector<DiskId> sources;
  for (const auto& [disk, reply] : replies_) {
    if (disk != self && reply.last_index() != 0) sources.push_back(disk);
  }
  std::ranges::stable_partition(sources, [&](DiskId disk) {
    return context_.map.get_disk_site(disk) == context_.map.get_disk_site(self);
  });
  order_mismatched_last(context_.map.get_volume(replica_.get_volume()), sources);
  fetcher_.set_goal(std::move(sources), *last_index_, true);
}

bool Recovery::is_finished() const {
  if (salvage_) return salvage_->is_finished();
  return last_index_ && replica_.is_complete() && replica_.get_contiguous_index() == *last_index_;
}

// An epoch has one start, so only a new epoch can switch to another history.
bool Recovery::is_choice_outdated() const {
  if (!chosen_position_ || !is_stalled()) return false;
  const wire::SealReply* winner =
      judge_recovery_evidence(context_.map, context_.map.get_volume(replica_.get_volume()), replies_).winner;
  return winner != nullptr && get_last_position(*winner) < *chosen_position_;
}

void Recovery::fill_report(wire::VolumeReport& report) const {
  if (context_.runtime.now() - start_time_ < kLiveDiskWait) return;
  if (is_choice_outdated()) {
    TWINSTORE_PROBE("recovery.request_new_epoch");
    return report.set_needs_new_epoch(true);
  }
  if (salvage_) {
    for (const DiskId disk : salvage_->get_sources()) {
      if (context_.map.get_disk(disk).state() != wire::DISK_STATE_UP) report.add_awaited_disks(disk);
    }
    return;
  }
  const bool has_source = std::ranges::any_of(replies_, [&](const auto& entry) {
    return entry.first != replica_.get_disk().id && entry.second.last_index() != 0;
  });
  if (last_index_ && has_source && !is_stalled()) return;
  for (const DiskId disk : get_unsealed_disks()) report.add_awaited_disks(disk);
}

}  // namespace twinstore
