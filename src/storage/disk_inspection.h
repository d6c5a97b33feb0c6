#pragma once

#include <filesystem>

#include "storage/disk_store.h"

namespace twinstore {

struct InspectedVolume {
  // Empty if it is not stored or not readable.
  std::string header;
  std::vector<LogRun> runs;
};

struct DiskInspection {
  uint32_t format_version = 0;
  // Empty if the manifest is damaged.
  std::string uuid;
  uint64_t write_counter = 0;
  uint64_t last_verification_micros = 0;
  uint64_t quarantined_bytes = 0;
  std::map<VolumeId, InspectedVolume> volumes;
  // One description for each loss of synced data. A torn log tail is not a loss.
  std::vector<std::string> damage;
};

// Reads every file of a disk, checking all checksums, and changes nothing. Fails if a process has the disk
// open. Blocks.
Result<DiskInspection> inspect_disk(const std::filesystem::path& directory);

}  // namespace twinstore
