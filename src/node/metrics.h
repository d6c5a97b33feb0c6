#pragma once

#include <string>

#include "twinstore/v1/admin.pb.h"
#include "twinstore/v1/monitor.pb.h"

namespace twinstore {

// The Prometheus text format of one node's statistics and the cluster's status (docs/monitoring.md).
std::string format_metrics(const v1::NodeStatistics& node, const v1::GetStatusResponse& status);

}  // namespace twinstore
