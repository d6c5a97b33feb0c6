#pragma once

#include "controller/volume_planner.h"

namespace twinstore {

// Adds to `update` the missing volumes of every keyspace. Returns false, and adds none, unless each can have
// two copies.
bool create_keyspace_volumes(PlanContext& context, wire::MapUpdate& update);

// Adds to `update` the missing volumes of every keyspace, and a commit log for every node that has none. For
// an even placement it waits for all disks, unless `may_omit_disks`.
void create_volumes(PlanContext& context, bool may_omit_disks, wire::MapUpdate& update);

}  // namespace twinstore
