#pragma once

#include <absl/container/btree_set.h>

#include "replication/mirror.h"
#include "transaction/applied_outbox.h"
#include "transaction/command_log.h"
#include "transaction/durability_tracker.h"
#include "transaction/hybrid_clock.h"
#include "transaction/lock_table.h"
#include "transaction/overwrite_tracker.h"
#include "transaction/record_view.h"
#include "transaction/retry_pacer.h"
#include "transaction/snapshot/owner_snapshot_set.h"
#include "transaction/volume_state.h"

namespace twinstore {

// What the parts of one serving owner share. None of it survives the owner.
struct OwnerContext {
  OwnerContext(const NodeContext& node, HybridClock& clock, AppliedOutbox& outbox, Replica& replica,
               Mirror& mirror, VolumeState& state)
      : node(node),
        clock(clock),
        outbox(outbox),
        volume(replica.get_volume()),
        store(replica.get_disk().store),
        mirror(mirror),
        state(state),
        records(replica.get_cells()),
        snapshots(node.runtime, clock, locks, records),
        log(node.runtime, mirror),
        durability(mirror, state.get_max_timestamp()) {
    clock.observe(state.get_max_timestamp());
  }

  // The lowest version of an owner snapshot that includes this volume.
  [[nodiscard]] Timestamp get_durable_timestamp() const {
    return std::max(state.get_max_timestamp(), snapshots.get_max_commit_timestamp());
  }

  // False before the takeover, and with one failure domain left.
  [[nodiscard]] bool can_log() const {
    return !confirm_records && mirror.get_durability() != v1::DURABILITY_UNSPECIFIED;
  }

  const NodeContext& node;
  HybridClock& clock;
  AppliedOutbox& outbox;
  const VolumeId volume;
  const DiskStore& store;
  Mirror& mirror;
  VolumeState& state;
  LockTable locks;
  RetryPacer retry_pacer;
  RecordView records;
  OwnerSnapshotSet snapshots;
  CommandLog log;
  DurabilityTracker durability;
  // Of the attempts that are not yet aborted or logged. Each commits above its vote.
  absl::btree_set<Timestamp> vote_timestamps;
  // No logged commit has a higher timestamp.
  Timestamp max_logged_timestamp = state.get_max_timestamp();
  OverwriteTracker overwrites{node.runtime, max_logged_timestamp};
  // Set before the takeover, when `records` may lack writes. It calls its argument at most once, with whether
  // they lack none.
  std::function<void(std::function<void(bool)>)> confirm_records;
  // Returns the commits that `records` show and the volume's log has not committed, in the order in which
  // they took effect. Absent if a further transaction may commit up to the given timestamp.
  std::function<std::optional<std::vector<const wire::Commit*>>(Timestamp)> find_pending_commits;
};

}  // namespace twinstore
