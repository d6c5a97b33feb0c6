#pragma once

#include <map>
#include <set>

#include "lab/drills/drill.h"

namespace twinstore {

// Samples the status, and checks each sample against the log of disk faults.
class LedgerAudit {
 public:
  struct Sample {
    Time request_time{};
    Time reply_time{};
    std::map<VolumeId, uint32_t> copy_counts;
  };

  explicit LedgerAudit(Drill& drill) : drill_(drill) { take_sample(); }

  // Injects `action` ("fail" or "corrupt"), and samples until no volume counts the damaged copies on `disk`.
  // Reports the promise that this takes at most `limit`, named by `description`. Returns the time taken.
  Duration damage_disk(std::string_view action, const std::string& disk, Duration limit,
                       std::string_view description);
  // Samples until `is_done` accepts the latest status. Throws DrillError on timeout.
  void sample_until(std::string_view condition, const LabCluster::StatusPredicate& is_done);
  // Reports the promises that cover all samples.
  void report_promises();

  [[nodiscard]] const v1::GetStatusResponse& get_status() const { return status_; }
  [[nodiscard]] const std::vector<Sample>& get_samples() const { return samples_; }

 private:
  struct Fault {
    // Later requests must not count the damaged copies.
    Time deadline{};
    // A failed disk never holds a good copy again. A corrupt one does after it is rebuilt.
    bool is_permanent = false;
    // The volumes that have counted the disk in every sample since the fault, with their epochs at that time.
    std::map<VolumeId, Epoch> counting_volumes;
  };

  void take_sample();
  void check_volume(const v1::VolumeStatus& volume, Time request_time);

  Drill& drill_;
  std::map<std::string, Fault> faults_;
  v1::GetStatusResponse status_;
  std::vector<Sample> samples_;
  std::vector<std::string> overstatements_;
  size_t last_copy_count_ = 0;
  size_t critical_last_copy_count_ = 0;
};

// The disks that hold an in-sync copy.
std::vector<std::string> list_in_sync_disks(const v1::VolumeStatus& volume);

}  // namespace twinstore
