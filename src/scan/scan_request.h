#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "common/key_range.h"
#include "common/page_token.h"
#include "common/runtime.h"
#include "twinstore/v1/record.pb.h"
#include "twinstore/wire/scan.pb.h"

namespace twinstore {

inline constexpr uint32_t kDefaultScanLimit = 1000;
inline constexpr uint32_t kMaxScanLimit = 10000;
inline constexpr uint32_t kMaxPartitionCount = 256;
// A page ends before the record that would exceed this, unless that is its first.
inline constexpr size_t kMaxPageBytes = size_t{4} << 20;
// A request to an owner is repeated after this long.
inline constexpr Duration kOwnerScanTimeout = 300ms;

// A validated ScanRequest.
struct ScanPlan {
  // The highest of `volumes` and `other_volumes`; 0 if there is none.
  [[nodiscard]] VolumeId get_last_volume() const {
    return std::max(volumes.empty() ? 0 : volumes.back(), other_volumes.empty() ? 0 : other_volumes.back());
  }

  // With the range, it selects the volumes.
  std::string prefix = {};
  // Of the first page, and of this page.
  std::string range_start_key;
  std::string start_key;
  // Exclusive, and never empty.
  std::string end_key;
  // 0 only for an aggregate.
  uint32_t limit = 0;
  // Those that may hold keys of the range, in order.
  std::vector<VolumeId> volumes;
  // The snapshot's other volumes, if partitions or several scans share it.
  std::vector<VolumeId> other_volumes;
  // The range is not within one keyspace, so a new keyspace can add volumes.
  bool can_gain_volumes = false;
  uint64_t range_hash = 0;
  // If not 0, the reply has up to this many partition tokens instead of records.
  uint32_t partition_count = 0;
  // Not empty if the request opens, renews or releases a shared snapshot. The range is then their hull.
  std::vector<std::string> snapshot_prefixes;
  bool is_single_page = false;
  bool is_aggregate = false;
  // The request or its token has `allow_stale_pages`.
  bool allows_stale_pages = false;
  // Even the first page reads a replicated snapshot, if the volumes can log one.
  bool needs_replicas = false;
  // From the page token.
  std::optional<wire::ScanPosition> position;

  // Whether the scan reads a snapshot that outlives it.
  [[nodiscard]] bool is_on_shared_snapshot() const {
    return position && !position->snapshot_prefixes().empty() && snapshot_prefixes.empty();
  }
};

Result<ScanPlan> plan_scan(const ClusterMap& map, const v1::ScanRequest& request);

// The ranges that the caller must be allowed to read.
std::vector<KeyRange> list_scanned_ranges(const ScanPlan& plan);

// Sets `plan.volumes` to those of its whole range in `map`. Returns whether they changed.
bool update_volumes(const ClusterMap& map, ScanPlan& plan);

// Whether `map` has a keyspace in the range of `plan` that `plan.volumes` lack.
bool has_new_keyspace(const ClusterMap& map, const ScanPlan& plan);

// Adds `page` to what a scan has returned.
void add_returned_page(wire::ReturnedRecords& returned, const v1::ScanResponse& page);

tl::unexpected<Error> make_scan_busy_error(std::string message);
tl::unexpected<Error> make_unconfirmed_map_error();

}  // namespace twinstore
