#pragma once

#include "replication/replica.h"

namespace twinstore {

// Whether all that the disk of `parent` has of both volumes is from before the split that `origin` describes,
// and its copy of the `child` is absent or the remainder of an interrupted fork (S9).
bool needs_fork(const Replica& parent, const wire::VolumeOrigin& origin, const StoredVolume& child);

// Gives a replica's disk a copy of the volume that was split off, with the same cells, state, unapplied
// entries and lineage. The lineage is written last, so a crash leaves a complete copy or one that
// needs_fork().
class ReplicaFork {
 public:
  // `parent` must take no entry and adopt no lineage meanwhile (S1). `done` receives the child once it is
  // durable. It never runs inline, and may destroy this object.
  ReplicaFork(Runtime& runtime, Replica& parent, VolumeId child, std::function<void(StoredVolume)> done);

 private:
  // Of the entries in the parent's lineage, those from `first_index` on that the base lacks.
  void copy_entries(LogIndex first_index);
  void fork_cells();
  void write_lineage(std::string header);

  Replica& parent_;
  DiskStore& store_;
  const CellSpace child_;
  const std::function<void(StoredVolume)> done_;
  Lifetime lifetime_;
};

}  // namespace twinstore
