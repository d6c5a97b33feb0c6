#include "cluster/site_condition.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace twinstore {

bool is_site_impaired(const ClusterMap& map, SiteId site, const std::function<bool(DiskId)>& is_up) {
  std::map<std::string_view, bool> groups;
  for (const auto& [id, disk] : map.get_disks()) {
    if (map.get_disk_site(id) == site && (disk.incarnation() != 0 || is_up(id)))
      groups[disk.group()] |= is_up(id);
  }
  return 2 * std::ranges::count_if(groups, [](const auto& group) { return group.second; }) <=
         std::ssize(groups);
}

const wire::MirroringSuspension* find_suspension(const ClusterMap& map, SiteId site) {
  const wire::ClusterSettings& settings = map.get_settings();
  const bool is_suspended =
      settings.has_mirroring_suspension() && settings.mirroring_suspension().site() == site;
  return is_suspended ? &settings.mirroring_suspension() : nullptr;
}

bool must_refuse_clients(const ClusterMap& map, NodeId node) {
  const wire::NodeInfo* info = map.find_node(node);
  const wire::MirroringSuspension* suspension =
      info == nullptr ? nullptr : find_suspension(map, info->site());
  return suspension != nullptr && suspension->cause() != wire::MirroringSuspension::CAUSE_STORAGE;
}

v1::MirroringSuspension describe_suspension(const wire::MirroringSuspension& suspension) {
  v1::MirroringSuspension description;
  description.set_cause(static_cast<v1::SuspensionCause>(suspension.cause()));
  description.set_evidence(suspension.evidence());
  description.set_is_on_trial(suspension.is_on_trial());
  return description;
}

std::string format_suspension(std::string_view site_name, const v1::MirroringSuspension& suspension) {
  if (!suspension.is_on_trial())
    return fmt::format("Mirroring to site {} is suspended: {}", site_name, suspension.evidence());
  return fmt::format("Site {} is on trial, and no commit waits for it. It was suspended because {}",
                     site_name, suspension.evidence());
}

v1::HealthFinding make_suspension_finding(const v1::SiteStatus& site) {
  v1::HealthFinding finding;
  finding.set_code("MIRRORING_SUSPENDED");
  // Like a lost site, it lowers health through its volumes.
  finding.set_health(v1::HEALTH_OK);
  finding.set_message(format_suspension(site.name(), site.mirroring_suspension()));
  finding.add_names(site.name());
  const v1::SuspensionCause cause = site.mirroring_suspension().cause();
  if (cause == v1::SUSPENSION_CAUSE_OPERATOR && !site.mirroring_suspension().is_on_trial()) {
    finding.set_action(fmt::format("Run `twinstore site resume {}`.", site.name()));
    return finding;
  }
  finding.set_action(fmt::format(
      "{}The site returns by itself once it keeps up with the writes. Until then, stop all maintenance of "
      "the "
      "other site.",
      cause == v1::SUSPENSION_CAUSE_STORAGE ? "Check the site's disks, controllers and storage network. "
      : cause == v1::SUSPENSION_CAUSE_NODES ? "Check the site's hosts and its local network. "
      : cause == v1::SUSPENSION_CAUSE_LINK
          ? "Check the rate and the packet loss of the link between the sites. "
          : ""));
  return finding;
}

v1::HealthFinding make_slow_site_finding(const std::string& site_name, std::string_view evidence) {
  v1::HealthFinding finding;
  finding.set_code("SITE_SLOW");
  finding.set_health(v1::HEALTH_OK);
  finding.set_message(fmt::format("Mirroring to site {} delays commits: {}", site_name, evidence));
  finding.add_names(site_name);
  finding.set_action(
      fmt::format("Check its disks, its hosts or the link. Mirroring continues while counters are on time, "
                  "or the other site "
                  "cannot serve alone. To trade redundancy for latency, run `twinstore site suspend {}`.",
                  site_name));
  return finding;
}

}  // namespace twinstore
