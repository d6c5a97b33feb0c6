#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "twinstore/v1/record.pb.h"
#include "twinstore/wire/scan.pb.h"

namespace twinstore {

inline constexpr uint32_t kDefaultScanLimit = 1000;
inline constexpr uint32_t kMaxScanLimit = 10000;
inline constexpr uint32_t kMaxPartitionCount = 256;
// A page ends before the record that would exceed this, unless that is its first.
inline constexpr size_t kMaxPageBytes = size_t{4} << 20;

// A validated ScanRequest.
struct ScanPlan {
  std::string start_key;
  // Exclusive, and never empty.
  std::string end_key;
  uint32_t limit = 0;
  // Those that may hold keys of the range, in order.
  std::vector<VolumeId> volumes;
  uint64_t range_hash = 0;
  // If not 0, the reply has this many partition tokens instead of records.
  uint32_t partition_count = 0;
  // From the page token.
  std::optional<wire::ScanPosition> position;
};

Result<ScanPlan> plan_scan(const ClusterMap& map, const v1::ScanRequest& request);

std::string format_page_token(wire::ScanPosition position);
Result<wire::ScanPosition> parse_page_token(const std::string& token);

}  // namespace twinstore
