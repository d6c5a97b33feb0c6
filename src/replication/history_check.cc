#include "replication/history_check.h"

#include <spdlog/spdlog.h>

#include "replication/entry_body.h"

namespace twinstore {

bool HistoryCheck::is_outside(const wire::Lineage& history, LogPosition position) const {
  const Epoch epoch = get_epoch_at(history, position.index);
  // A pruned row proves nothing.
  if (epoch == 0 || epoch == position.epoch) return false;
  // A forced recovery of the controllers may have lost the epoch of the salvage, but not its period.
  const bool has_later_salvage =
      history.lost_period().SerializeAsString() != replica_.get_lineage().lost_period().SerializeAsString();
  return position.epoch > context_.map.get_volume(replica_.get_volume()).salvage_epoch() &&
         !has_later_salvage;
}

std::optional<LogIndex> HistoryCheck::find_commit_index(LogPosition last) {
  if (!replica_.get_unapplied().empty() && replica_.get_contiguous_index() >= last.index)
    return decode_entry_body(*replica_.get_unapplied().back().payload).commit_index;
  if (read_position_ == last) return read_commit_index_;
  TWINSTORE_PROBE("history.read_last_entry");
  read_position_ = last;
  read_commit_index_.reset();
  lifetime_.reset();
  replica_.get_disk().store.read_log(
      replica_.get_volume(), {last.epoch, last.index, last.index}, 1, WorkClass::kCounter,
      lifetime_.bind([this](const std::vector<LogEntry>& entries) {
        read_commit_index_ = entries.empty() ? 0 : decode_entry_body(*entries.front().payload).commit_index;
        on_read_();
      }));
  return std::nullopt;
}

bool HistoryCheck::try_accept_history(const wire::Lineage& history) {
  bool& has_diverged_copy = *replica_.get_disk().has_diverged_copy;
  if (has_diverged_copy) return false;
  LogPosition committed = replica_.get_applied();
  // A reopened copy has applied only what its checkpoint covers.
  if (const LogPosition last = replica_.get_last();
      !is_outside(history, committed) && is_outside(history, last)) {
    const std::optional<LogIndex> index = find_commit_index(last);
    if (!index) return false;
    committed = {get_epoch_at(replica_.get_lineage(), *index), *index};
  }
  if (!is_outside(history, committed)) return true;
  spdlog::error(
      "disk {} has the committed entry {} of epoch {} of volume {}, which the volume's history lacks",
      replica_.get_disk().id, committed.index, committed.epoch, replica_.get_volume());
  has_diverged_copy = true;
  return false;
}

}  // namespace twinstore
