#pragma once

#include "disk/disk.h"
#include "storage/log_catalog.h"

namespace twinstore {

struct RecoveredLog {
  // The UUID is empty if the disk has no valid manifest.
  LogCatalog catalog;
  // Of the manifest; 0 without a valid one.
  uint32_t format_version = 0;
  // One description for each loss of synced data. A torn tail is not a loss.
  std::vector<std::string> damage;
  // The segments that were read past the manifest's checkpoint; their frames may not be synced yet.
  std::vector<SegmentId> replayed_segments;
  // Segments that may hold entries which the catalog lacks: the header is damaged, or frames are out of
  // order.
  std::set<SegmentId> unusable_segments;
  // Whether frames can be appended to the catalog's last segment.
  bool is_last_segment_usable = false;
  // Paths in the log directory that are not needed once `catalog` is stored.
  std::vector<std::string> obsolete_paths;
  // Incomplete and recycled segment files, which can be deleted at any time.
  std::vector<std::string> unused_paths;
};

enum class LogVerification : uint8_t { kSuspectSegments, kAllSegments };

// Reads the manifest and the frames after its checkpoint, and changes nothing. Blocks.
Result<RecoveredLog> recover_log(Disk& disk, LogVerification verification);

}  // namespace twinstore
