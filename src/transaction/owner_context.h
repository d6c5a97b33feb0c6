#pragma once

#include "replication/mirror.h"
#include "transaction/command_log.h"
#include "transaction/decision_cleaner.h"
#include "transaction/hybrid_clock.h"
#include "transaction/lock_table.h"
#include "transaction/owner_snapshot_set.h"
#include "transaction/record_view.h"
#include "transaction/volume_state.h"

namespace twinstore {

// What the parts of one serving owner share. All of it is rebuilt from the log by the next owner.
struct OwnerContext {
  OwnerContext(const NodeContext& node, HybridClock& clock, Replica& replica, Mirror& mirror,
               VolumeState& state)
      : node(node),
        clock(clock),
        volume(replica.get_volume()),
        mirror(mirror),
        state(state),
        records(replica.get_cells()),
        snapshots(node.runtime, clock, locks, records),
        log(node.runtime, mirror),
        single_site_timestamp(mirror.get_config().has_single_site_writes() ||
                                      mirror.get_durability() != v1::DURABILITY_TWO_SITES
                                  ? state.get_max_timestamp()
                                  : 0) {}

  // The durability of the committed prepare with this timestamp, for a reply that does not follow its commit.
  [[nodiscard]] v1::Durability get_settled_durability(Timestamp prepare_timestamp) const {
    const bool has_caught_up =
        !mirror.get_config().has_single_site_writes() && mirror.get_durability() == v1::DURABILITY_TWO_SITES;
    return has_caught_up || prepare_timestamp > single_site_timestamp ? v1::DURABILITY_TWO_SITES
                                                                      : v1::DURABILITY_TWO_DISK_GROUPS;
  }

  const NodeContext& node;
  HybridClock& clock;
  const VolumeId volume;
  Mirror& mirror;
  VolumeState& state;
  LockTable locks;
  RecordView records;
  OwnerSnapshotSet snapshots;
  CommandLog log;
  // Logged and not yet applied, in log order.
  std::deque<std::shared_ptr<const wire::Prepare>> logged_prepares;
  // Every prepare with a higher timestamp was committed in both sites.
  Timestamp single_site_timestamp;
};

}  // namespace twinstore
