#pragma once

#include "disk/fault_plan.h"
#include "lab/cluster/fault_target.h"
#include "lab/cluster/faults.h"

// Shared by faults.cc and data_faults.cc.
namespace twinstore {

struct Fault {
  LabCluster& cluster;
  const FaultTarget& target;
  const FaultOptions& options;
};

Result<> kill_processes(const Fault& fault);
// Edits the faults of `entry`'s disks in its node's fault plan, and tells the node if it is running.
Result<> update_disk_faults(LabCluster& cluster, const FaultTarget::NodeDisks& entry,
                            const std::function<void(DiskId, DiskFaults&)>& update);

Result<> corrupt_data(const Fault& fault);
Result<> wipe_data(const Fault& fault);
Result<> snapshot_data(const Fault& fault);
Result<> roll_back_data(const Fault& fault);

}  // namespace twinstore
