#pragma once

#include "common/runtime.h"

namespace twinstore {

// The state of the whole cluster's counter requests, which rank above repairs.
struct LiveTraffic {
  // Counters wait for admission, or are refused.
  bool is_shed = false;
  // Live data waits in some node's send queue to the other site.
  bool has_link_backlog = false;
  Duration mean_counter_latency{};
  // Above 1, the repairs of volumes with several full copies, or with one, must slow down.
  double repair_pressure = 0;
  double last_copy_repair_pressure = 0;
};

}  // namespace twinstore
