#pragma once

#include <string_view>

#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// The error of a disk that has committed entries outside a volume's history; see replication/history_check.h.
// The map keeps it as the disk's `state_reason`, by which a restarted node knows to leave the data unchanged.
inline constexpr std::string_view kDivergedDiskReason =
    "it holds acknowledged writes that a recovery from rolled-back disks has lost; save its data first";

inline bool is_diverged_disk(const wire::DiskInfo& disk) {
  return disk.state() == wire::DISK_STATE_FAILED && disk.state_reason() == kDivergedDiskReason;
}

}  // namespace twinstore
