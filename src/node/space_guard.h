#pragma once

#include "cluster/cluster_map.h"
#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Refuses the commits that would add data to a full disk or volume, while deletions can still be logged.
class SpaceGuard {
 public:
  explicit SpaceGuard(const ClusterMap& map) : map_(map) {}

  // Call after each map change.
  void apply_map();
  [[nodiscard]] Result<> check_commit(const v1::CommitRequest& request) const;

 private:
  const ClusterMap& map_;
  bool is_any_full_ = false;
};

}  // namespace twinstore
