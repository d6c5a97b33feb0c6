#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "lab/cluster/lab_cluster.h"

namespace twinstore {

struct FaultOptions {
  // slow: added to each disk read and sync. delay: added to each peer message. block: the length of each
  // block.
  double latency_ms = 50;
  // slow: if above 0, limits each disk to this many MB per second instead.
  double disk_mb_s = 0;
  // slow: multiplies the service time of each disk operation, instead of adding `latency_ms`.
  std::optional<double> slowdown;
  // slow: the link's new rate and round trip time. With neither, the rate falls to a tenth of the lab's, or
  // to 10 Mb/s if that is unlimited.
  std::optional<double> link_mbit;
  std::optional<double> link_rtt_ms;
  // corrupt: chooses the bytes.
  uint64_t seed = 1;
};

// Applies `action` to `target` (see parse_fault_target), as `twinstore-lab fault` does. Processes that it
// ends have exited when it returns. A node applies a disk fault a few milliseconds later.
Result<> inject_fault(LabCluster& cluster, std::string_view action, std::string_view target,
                      const FaultOptions& options = {});

// One line per action, for help texts.
std::string describe_fault_actions();

}  // namespace twinstore
