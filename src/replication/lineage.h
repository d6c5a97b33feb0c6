#pragma once

#include <compare>
#include <optional>

#include "common/ids.h"
#include "storage/disk_store.h"
#include "twinstore/wire/cluster.pb.h"
#include "twinstore/wire/replication.pb.h"

// A lineage names the epoch of every index in one history of a volume. An (epoch, index) pair identifies
// an entry and all entries before it, so a stored entry belongs to a history exactly if the lineage has
// its epoch at its index (C2). Other entries are ignored, never overwritten.
namespace twinstore {

struct LogPosition {
  Epoch epoch = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// Returns 0 for an empty lineage.
Epoch get_last_epoch(const wire::Lineage& lineage);

// Returns 0 for an index before the lineage's first row.
Epoch get_epoch_at(const wire::Lineage& lineage, LogIndex index);

// See wire::Lineage. Returns 0 for an index before the lineage's first row.
uint32_t get_nonce_at(const wire::Lineage& lineage, LogIndex index);

// The nonce of the epoch of `config`, which must have an owner. The owner's incarnation is random, and no
// rollback brings it back.
uint32_t get_epoch_nonce(const wire::VolumeConfig& config);

// The part of `run` that belongs to the history.
std::optional<LogRun> clip_run(const wire::Lineage& lineage, LogRun run);

// The history that keeps the entries through `last_index` and continues in `epoch`.
wire::Lineage extend_lineage(wire::Lineage lineage, LogIndex last_index, Epoch epoch, uint32_t nonce = 0);

inline constexpr int kMinLineageRowCount = 128;

// Drops all but the last kMinLineageRowCount committed rows. Every copy must be in sync, so that each can
// keep the earlier rows that it needs with prepend_ancestors().
void prune_lineage(wire::Lineage& lineage, LogIndex commit_index);

// The rows from the one that covers `index`.
wire::Lineage get_lineage_suffix(wire::Lineage lineage, LogIndex index);

// Extends `lineage` back to `min_index` with the rows of `source`, if that has the first epoch of `lineage`.
// An epoch has one start, so all histories that contain it agree on the earlier rows.
void prepend_ancestors(wire::Lineage& lineage, const wire::Lineage& source, LogIndex min_index);

// The lineage of a stored copy: `logged`, which is that of the disk's log, unless `header` proves a later
// one. A damaged log yields an earlier lineage or none, which does not describe the cells (S9).
wire::Lineage recover_lineage(wire::Lineage logged, const wire::ReplicaHeader& header);

}  // namespace twinstore
