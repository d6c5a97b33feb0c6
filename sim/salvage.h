#pragma once

#include "sim/scenario.h"

namespace twinstore::sim {

// The double fault of docs/guarantees.md: one site's nodes are down for a while under load, and the other
// site's disks are emptied just after they return.
void lose_last_site(Scenario& scenario);

// For a cluster whose faults have ended, and whose volumes wait forever. Declares all absent data lost and
// accepts the loss, while nodes crash. Requires full redundancy afterwards. Returns the written keys whose
// true values docs/maintenance.md still promises.
std::vector<std::string> salvage_volumes(Scenario& scenario);

}  // namespace twinstore::sim
