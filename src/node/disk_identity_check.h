#pragma once

#include <map>
#include <set>

#include "cluster/cluster_map.h"
#include "cluster/diverged_disk.h"
#include "storage/disk_claim.h"

namespace twinstore {

// Not a refusal: an operator has already taken the disk out of service.
inline Error make_fenced_disk_error() {
  return {ErrorCode::kFailedPrecondition, "its data was replaced or declared lost; mount an empty disk"};
}

inline Error make_diverged_disk_error() {
  return {ErrorCode::kPermissionDenied, std::string(kDivergedDiskReason)};
}

// Decides whether a directory may be opened as one disk of the map. It copies what it needs of the map, so
// any thread may call it.
class DiskIdentityCheck {
 public:
  DiskIdentityCheck(const ClusterMap& map, DiskId disk);

  // Fails with kPermissionDenied if the directory holds some other disk, or diverged data.
  Result<> operator()(const DiskIdentity& identity) const;

 private:
  [[nodiscard]] bool holds_fenced_data(const DiskIdentity& identity) const;
  [[nodiscard]] std::optional<std::string> find_refusal(const DiskIdentity& identity) const;
  [[nodiscard]] std::string describe_other_disk(DiskId disk) const;

  DiskLabel label_;
  wire::DiskInfo row_;
  // The data with the UUID of `row_` must stay closed.
  bool is_diverged_;
  std::map<DiskId, std::string> disk_names_;
  std::map<std::string, DiskId> disks_by_uuid_;
  std::set<std::string> fenced_uuids_;
};

}  // namespace twinstore
