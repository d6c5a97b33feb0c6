#pragma once

#include "cluster/status.h"

namespace twinstore {

// Sets the settings of `status`, and adds a finding for the processes whose files disagree with them.
void add_settings(const ClusterMap& map, const StatusEvidence& evidence, v1::GetStatusResponse& status);

}  // namespace twinstore
