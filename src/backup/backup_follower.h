#pragma once

#include "backup/backup.h"
#include "backup/maintenance_plan.h"

namespace twinstore {

struct FollowOptions {
  std::string prefix;
  // In the cluster's status.
  std::string name;
  // 0 chooses it by the number of nodes.
  uint32_t partition_count = 0;
  BackupSchedule schedule;
  // See add_shared_partitions().
  Duration max_shared_age{};
  CallOptions call_options;
  // Called for each base. It may be null, or return null.
  std::function<std::unique_ptr<TaskDispatcher>(BlockingClient&)> find_nodes;
};

// Keeps `repository` up to date with the cluster: writes its changes, and periodically a new base. It
// continues where any earlier run stopped, and outlasts outages of the cluster and the store. It returns only
// after an error that needs an operator.
Error follow_cluster(const ClientFactory& create_client, Repository& repository, const FollowOptions& options,
                     const BackupObserver& observer);

}  // namespace twinstore
