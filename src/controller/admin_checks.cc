#include "controller/admin_checks.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/generation.h"
#include "cluster/health_findings.h"
#include "cluster/status.h"
#include "common/text.h"

namespace twinstore {

Result<> validate_name(std::string_view field, const std::string& name) {
  if (is_valid_name(name)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is {}; expected 1 to {} letters, digits, '-' or '_', starting with a letter or digit",
                    field, quote_text(name), kMaxNameBytes);
}

Result<SiteId> find_site(const ClusterMap& map, const std::string& name) {
  const auto& names = map.get_settings().site_names();
  const auto site = std::ranges::find(names, name);
  if (site != names.end()) return static_cast<SiteId>(site - names.begin());
  return make_error(ErrorCode::kNotFound, "there is no site named {}", quote_text(name));
}

Result<> check_volumes(const ClusterMap& map, std::string_view problem, const VolumePredicate& is_at_risk) {
  std::set<VolumeId> ids;
  for (const auto& [id, volume] : map.get_all_volumes()) {
    if (is_at_risk(volume)) ids.insert(id);
  }
  if (ids.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "refused: {} {}: {}", format_volume_count(ids), problem,
                    summarize_volumes(ids));
}

Result<std::set<DiskId>> select_disks(const ClusterMap& map, std::string_view kind, const std::string& name) {
  std::set<DiskId> disks;
  for (const auto& [id, disk] : map.get_disks()) {
    const wire::NodeInfo& node = map.get_node(disk.node());
    if (name == (kind == "disk"      ? disk.name()
                 : kind == "node"    ? node.name()
                 : kind == "machine" ? map.get_machines().get_name(node.id())
                                     : get_site_name(map, node.site())))
      disks.insert(id);
  }
  if (disks.empty())
    return make_error(ErrorCode::kNotFound, "there is no {} named {}", kind, quote_text(name));
  return disks;
}

bool has_copy_on(const ClusterMap& map, const wire::VolumeInfo& volume, const std::set<DiskId>& disks) {
  const auto is_selected = [&](DiskId disk) { return disks.contains(disk); };
  return std::ranges::any_of(get_copy_disks(volume), is_selected) ||
         std::ranges::any_of(list_disks_without_inventory(map, volume), is_selected);
}

void fence_disk(wire::DiskInfo& row, std::string reason) {
  fence_absent_data(row);
  if (!row.uuid().empty() && !is_fenced(row, row.uuid())) row.add_fenced_uuids(row.uuid());
  row.clear_inventory_revision();
  row.set_state(wire::DISK_STATE_FAILED);
  row.set_state_reason(std::move(reason));
}

}  // namespace twinstore
