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
};

}  // namespace twinstore
