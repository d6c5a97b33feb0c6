#pragma once

#include <map>
#include <vector>

#include "replication/context.h"

namespace twinstore {

// Tells a node's volumes which commit logs to exclude. A wrong verdict costs a few log commands, and no
// safety.
class DeadLogDetector {
 public:
  explicit DeadLogDetector(const NodeContext& context) : context_(context) {}

  // `log` has sent a Lock, so it serves whatever the map says.
  void record_lock(VolumeId log);
  void tick();

  // Those that have not served for kDeadLogTimeout, according to the map. Ascending.
  [[nodiscard]] const std::vector<VolumeId>& get_dead_logs() const { return dead_logs_; }

 private:
  const NodeContext& context_;
  std::map<VolumeId, Time> stop_times_;
  std::vector<VolumeId> dead_logs_;
};

}  // namespace twinstore
