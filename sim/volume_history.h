#pragma once

#include <map>
#include <optional>

#include "replication/lineage.h"
#include "sim/disk_image.h"

namespace twinstore::sim {

// Every branch of one volume's log that any disk has seen, and the highest position known to be committed.
class VolumeHistory {
 public:
  // Returns false if `lineage` starts an epoch elsewhere than an earlier lineage did.
  bool add_lineage(const wire::Lineage& lineage);
  // Adds the branch that leads to `epoch` in the volume that this one was split from. A deposed owner may
  // write on a branch that no lineage of the child has.
  void inherit_branch(const VolumeHistory& parent, Epoch epoch);
  // The position at `index` on the branch that leads to `descendant`.
  [[nodiscard]] LogPosition get_ancestor(LogPosition descendant, LogIndex index) const;

  // Returns false if `position` and an earlier committed position are on different branches.
  bool add_committed(LogPosition position);
  // Whether `position` is on the same branch as every committed entry.
  [[nodiscard]] bool can_commit(LogPosition position) const;
  [[nodiscard]] bool has_epoch(Epoch epoch) const { return starts_.contains(epoch); }
  [[nodiscard]] LogPosition get_committed() const { return committed_; }

  // The first committed index that is in neither the cells nor the log of `volume` in `image`.
  [[nodiscard]] std::optional<LogIndex> find_missing_index(const DiskImage& image, VolumeId volume) const;

 private:
  struct EpochStart {
    LogIndex first_index = 0;
    Epoch parent = 0;

    bool operator==(const EpochStart&) const = default;
  };

  std::map<Epoch, EpochStart> starts_;
  LogPosition committed_;
};

}  // namespace twinstore::sim
