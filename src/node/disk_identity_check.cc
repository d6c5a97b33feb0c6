#include "node/disk_identity_check.h"

#include <algorithm>

#include "cluster/disk_history.h"

namespace twinstore {
namespace {

// Whether an operator has declared all members of some volume lost. Its salvage needs every copy.
bool has_volume_without_members(const ClusterMap& map) {
  return std::ranges::any_of(map.get_volumes(), [&](const auto& entry) {
    return std::ranges::all_of(entry.second.config().members(), [&](const wire::Member& member) {
      return locate_data(map.get_disk(member.disk()), entry.second.config()) == DataLocation::kLost;
    });
  });
}

}  // namespace

DiskIdentityCheck::DiskIdentityCheck(const ClusterMap& map, DiskId disk)
    : label_{map.get_settings().cluster_id(), disk},
      row_(map.get_disk(disk)),
      is_diverged_(is_diverged_disk(row_) && !has_volume_without_members(map)) {
  for (const auto& [id, row] : map.get_disks()) {
    disk_names_[id] = row.name();
    if (!row.uuid().empty()) disks_by_uuid_[row.uuid()] = id;
    for (const wire::DiskPeriod& period : row.earlier_periods()) disks_by_uuid_[period.uuid()] = id;
    fenced_uuids_.insert(row.fenced_uuids().begin(), row.fenced_uuids().end());
  }
}

Result<> DiskIdentityCheck::operator()(const DiskIdentity& identity) const {
  if (fenced_uuids_.contains(identity.uuid)) return tl::unexpected(make_fenced_disk_error());
  if (const auto refusal = find_refusal(identity))
    return make_error(ErrorCode::kPermissionDenied, "{}", *refusal);
  if (holds_fenced_data(identity)) return tl::unexpected(make_fenced_disk_error());
  if (is_diverged_ && identity.uuid == row_.uuid()) return tl::unexpected(make_diverged_disk_error());
  return {};
}

bool DiskIdentityCheck::holds_fenced_data(const DiskIdentity& identity) const {
  if (!identity.has_data) return false;
  // Disk format 3 with a damaged manifest. It may be any data that this disk has had.
  if (identity.uuid.empty() && identity.recorded_uuids.empty()) return is_fenced(row_, row_.uuid());
  return is_data_fenced(row_, identity.recorded_uuids);
}

std::optional<std::string> DiskIdentityCheck::find_refusal(const DiskIdentity& identity) const {
  for (const DiskLabel& label : identity.labels) {
    if (label.cluster_id != label_.cluster_id) {
      return fmt::format("the directory holds a disk of cluster {:?}, and this is cluster {:?}",
                         label.cluster_id, label_.cluster_id);
    }
    if (label.disk != label_.disk) return describe_other_disk(label.disk);
  }
  if (!identity.labels.empty() || !identity.has_data) return std::nullopt;
  // Only its UUID identifies a disk of format 2.
  const auto known = disks_by_uuid_.find(identity.uuid);
  if (known == disks_by_uuid_.end()) {
    return fmt::format("the directory holds data that this cluster does not know: UUID {:?}, no label {}",
                       identity.uuid, format_label(label_));
  }
  if (known->second != label_.disk) return describe_other_disk(known->second);
  return std::nullopt;
}

std::string DiskIdentityCheck::describe_other_disk(DiskId disk) const {
  const auto name = disk_names_.find(disk);
  if (name == disk_names_.end())
    return fmt::format("the directory holds the data of removed disk {}; mount an empty disk", disk);
  return fmt::format("the directory holds the data of disk {}; check the mount points", name->second);
}

}  // namespace twinstore
