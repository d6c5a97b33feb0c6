#pragma once

#include "backup/backup.h"
#include "backup/maintenance_plan.h"

namespace twinstore {

struct FollowOptions {
  std::string prefix;
  // In the cluster's status.
  std::string name;
  uint32_t partition_count = 8;
  BackupSchedule schedule;
  CallOptions call_options;
};

// Keeps `repository` up to date with the cluster: writes its changes, and periodically a new base. It
// continues where any earlier run stopped, and outlasts outages of the cluster and the store. It returns only
// after an error that needs an operator.
Error follow_cluster(const ClientFactory& create_client, Repository& repository, const FollowOptions& options,
                     const BackupObserver& observer);

}  // namespace twinstore
