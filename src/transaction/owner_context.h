#pragma once

#include "replication/mirror.h"
#include "transaction/command_log.h"
#include "transaction/decision_cleaner.h"
#include "transaction/hybrid_clock.h"
#include "transaction/lock_table.h"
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
        log(node.runtime, mirror) {}

  const NodeContext& node;
  HybridClock& clock;
  const VolumeId volume;
  Mirror& mirror;
  VolumeState& state;
  LockTable locks;
  RecordView records;
  CommandLog log;
};

}  // namespace twinstore
