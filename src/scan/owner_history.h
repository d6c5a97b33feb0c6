#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "replication/context.h"

namespace twinstore {

// The recent owners of each volume, as this process has seen them in its maps. An owner snapshot stays with
// the copy that opened it.
class OwnerHistory {
 public:
  using NodeList = absl::InlinedVector<NodeId, 2>;

  explicit OwnerHistory(const NodeContext& context) : context_(context) {}

  // Call with each update, once the map has applied it.
  void apply_update(const wire::MapUpdate& update);
  // The nodes that may have an owner snapshot that began to open at map `revision`: that of the owner, and
  // those of the later former owners that still work. Each is listed once. If this process may have missed an
  // owner, they are all reachable nodes.
  [[nodiscard]] NodeList list_snapshot_nodes(VolumeId volume, Revision revision) const;

 private:
  struct Owner {
    DiskId disk = 0;
    Incarnation incarnation = 0;
    // Of the first map in which it was not the owner.
    Revision end_revision = UINT64_MAX;
  };

  const NodeContext& context_;
  // No owner since this revision is missing.
  Revision first_revision_ = 0;
  // Oldest first, with each disk at most once.
  absl::flat_hash_map<VolumeId, std::vector<Owner>> owners_;
};

}  // namespace twinstore
