#pragma once

#include "controller/admin_changes.h"
#include "controller/controller_peers.h"
#include "controller/report_table.h"

namespace twinstore {

// Plans FinalizeUpgrade in the controller `self`, whose release supports levels up to `own_max_level`.
Result<AdminChange> plan_upgrade_finalization(const ClusterMap& map, const ReportTable& reports,
                                              const ControllerPeers& peers, PeerId self,
                                              uint32_t own_max_level, const wire::AdminCall& call, Time now);

}  // namespace twinstore
