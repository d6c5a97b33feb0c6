#include "controller/site_suspension.h"

#include <set>

#include "cluster/failure_domains.h"
#include "cluster/site_condition.h"
#include "cluster/site_readiness.h"
#include "controller/admin_checks.h"

namespace twinstore {
namespace {

std::set<DiskId> list_up_disks(const ClusterMap& map, const ClusterView& view, SiteId site) {
  std::set<DiskId> disks;
  for (const auto& [id, disk] : map.get_disks()) {
    if (map.get_disk_site(id) == site && view.disks[id].condition == DiskCondition::kUp &&
        view.disks[id].incarnation == disk.incarnation()) {
      disks.insert(id);
    }
  }
  return disks;
}

AdminChange plan_resumption(const ClusterMap& map, SiteId site, bool skips_trial) {
  const std::string name = get_site_name(map, site);
  AdminChange change;
  wire::ClusterSettings& settings = *change.update.mutable_settings() = map.get_settings();
  if (find_suspension(map, site) == nullptr) {
    change.description = fmt::format("Mirroring to site {} is not suspended", name);
  } else if (skips_trial) {
    settings.clear_mirroring_suspension();
    change.event_code = "MIRRORING_RESUMED";
    change.description = fmt::format("Resume mirroring to site {} without a trial", name);
  } else {
    settings.mutable_mirroring_suspension()->set_is_on_trial(true);
    change.event_code = "MIRRORING_TRIAL";
    change.description = fmt::format("Resume mirroring to site {}, once it has kept up on trial", name);
  }
  return change;
}

}  // namespace

bool can_write_alone(const ClusterMap& map, const ClusterView& view, SiteId site) {
  return count_failure_domains(map, list_up_disks(map, view, site)) >= 2;
}

std::vector<std::string> list_suspension_obstacles(const ClusterMap& map, const ClusterView& view,
                                                   SiteId site) {
  const SiteId other = 1 - site;
  std::vector<std::string> obstacles = list_storage_obstacles(map, other, list_up_disks(map, view, other));
  if (find_suspension(map, other) != nullptr) obstacles.emplace_back("mirroring to it is suspended");
  if (map.get_settings().has_drained_site() && map.get_settings().drained_site() == other)
    obstacles.emplace_back("it is drained");
  return obstacles;
}

Result<AdminChange> plan_site_suspension(const ClusterMap& map, const ClusterView& view,
                                         const v1::SetSuspendedRequest& request) {
  if (!request.node().empty())
    return make_error(ErrorCode::kInvalidArgument, "both node and site are set; expected one of them");
  const Result<SiteId> site = find_site(map, request.site());
  if (!site) return tl::unexpected(site.error());
  if (!request.is_suspended()) return plan_resumption(map, *site, request.skip_trial());
  const std::string other_name = get_site_name(map, 1 - *site);
  if (const std::vector<std::string> obstacles = list_suspension_obstacles(map, view, *site);
      !obstacles.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "refused: site {} could not serve alone: {}",
                      other_name, fmt::join(obstacles, "; "));
  }
  AdminChange change{.event_code = "MIRRORING_SUSPENDED",
                     .description = fmt::format("Suspend mirroring to site {}: writes are saved in two disk "
                                                "groups of site {}",
                                                request.site(), other_name)};
  wire::MirroringSuspension suspension;
  suspension.set_site(*site);
  suspension.set_cause(wire::MirroringSuspension::CAUSE_OPERATOR);
  suspension.set_evidence("an operator requested it");
  *(*change.update.mutable_settings() = map.get_settings()).mutable_mirroring_suspension() = suspension;
  return change;
}

}  // namespace twinstore
