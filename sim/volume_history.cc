#include "sim/volume_history.h"

namespace twinstore::sim {

bool VolumeHistory::add_lineage(const wire::Lineage& lineage) {
  for (int row = 0; row < lineage.epochs_size(); ++row) {
    const EpochStart start{lineage.first_indexes(row), row == 0 ? 0 : lineage.epochs(row - 1)};
    const bool is_pruned = row == 0 && start.first_index != 1;
    if (!is_pruned && starts_.emplace(lineage.epochs(row), start).first->second != start) return false;
  }
  return true;
}

void VolumeHistory::inherit_branch(const VolumeHistory& parent, Epoch epoch) {
  while (epoch != 0 && starts_.emplace(epoch, parent.starts_.at(epoch)).second)
    epoch = parent.starts_.at(epoch).parent;
}

LogPosition VolumeHistory::get_ancestor(LogPosition descendant, LogIndex index) const {
  Epoch epoch = descendant.epoch;
  while (epoch != 0 && starts_.at(epoch).first_index > index) epoch = starts_.at(epoch).parent;
  return {epoch, index};
}

bool VolumeHistory::can_commit(LogPosition position) const {
  return position.index <= committed_.index ? get_ancestor(committed_, position.index) == position
                                            : get_ancestor(position, committed_.index) == committed_;
}

bool VolumeHistory::add_committed(LogPosition position) {
  if (!can_commit(position)) return false;
  if (position.index > committed_.index) committed_ = position;
  return true;
}

std::optional<LogIndex> VolumeHistory::find_missing_index(const DiskImage& image, VolumeId volume) const {
  const VolumeCells* cells = image.cells.find_volume(volume);
  const auto log = image.logs.find(volume);
  for (LogIndex index = cells == nullptr ? 1 : cells->applied_index + 1; index <= committed_.index; ++index) {
    if (log == image.logs.end() ||
        !log->second.entries.contains({get_ancestor(committed_, index).epoch, index})) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace twinstore::sim
