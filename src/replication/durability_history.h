#pragma once

#include "replication/state_machine.h"
#include "twinstore/wire/replication.pb.h"

namespace twinstore {

// Whether the record at `version` was, or will be, committed in one site.
bool is_single_site_version(const wire::DurabilityHistory& history, uint64_t version);

// Removes what the ranges state about versions above `last_version`, which a new owner may assign again.
void truncate_single_site_ranges(wire::DurabilityHistory& history, uint64_t last_version);

// Marks every version above `two_site_version` as committed in one site, unless a range is open already.
void open_single_site_range(wire::DurabilityHistory& history);

// Ends the open range, if there is one, at `last_version`.
void close_single_site_range(wire::DurabilityHistory& history, uint64_t last_version);

// Removes the ranges whose records `state` has all applied and released.
void prune_single_site_ranges(wire::DurabilityHistory& history, const StateMachine& state);

}  // namespace twinstore
