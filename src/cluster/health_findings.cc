#include "cluster/health_findings.h"

#include <algorithm>

namespace twinstore {
namespace {

int get_severity(v1::Health health) {
  switch (health) {
    case v1::HEALTH_OK:
      return 0;
    case v1::HEALTH_DEGRADED:
      return 1;
    case v1::HEALTH_CRITICAL:
      return 3;
    default:
      return 2;
  }
}

std::string get_row_name(const v1::VolumeStatus& volume) { return std::to_string(volume.id()); }
std::string get_row_name(const auto& row) { return row.name(); }

void add_finding(v1::GetStatusResponse& status, const char* code, v1::Health health, std::string message) {
  v1::HealthFinding& finding = *status.add_findings();
  finding.set_code(code);
  finding.set_health(health);
  finding.set_message(std::move(message));
}

// Adds one finding that names the selected rows, if there are any.
void add_row_finding(v1::GetStatusResponse& status, const char* code, v1::Health health, const auto& rows,
                     std::string_view description, const auto& is_selected) {
  std::vector<std::string> names;
  for (const auto& row : rows) {
    if (is_selected(row)) names.push_back(get_row_name(row));
  }
  if (names.empty()) return;
  add_finding(status, code, health,
              fmt::format("{} ({}): {}", description, names.size(), summarize_names(names)));
}

auto make_state_predicate(v1::ComponentState state) {
  return [state](const auto& row) { return row.state() == state; };
}

void add_volume_findings(v1::GetStatusResponse& status) {
  const auto& volumes = status.volumes();
  const auto is_critical = [](const auto& volume) { return volume.health() == v1::HEALTH_CRITICAL; };
  add_row_finding(status, "VOLUMES_UNAVAILABLE", v1::HEALTH_CRITICAL, volumes,
                  "Volumes with no working full copy",
                  [&](const auto& volume) { return is_critical(volume) && volume.healthy_copies() == 0; });
  add_row_finding(status, "VOLUMES_ON_LAST_COPY", v1::HEALTH_CRITICAL, volumes, "Volumes with one full copy",
                  [&](const auto& volume) { return is_critical(volume) && volume.healthy_copies() == 1; });
  add_row_finding(status, "VOLUMES_REFUSE_WRITES", v1::HEALTH_CRITICAL, volumes,
                  "Volumes with fewer than two disk groups for writes",
                  [&](const auto& volume) { return is_critical(volume) && volume.write_domain_count() < 2; });
  add_row_finding(status, "VOLUMES_UNKNOWN", v1::HEALTH_UNKNOWN, volumes,
                  "Volumes with a member that does not report",
                  [](const auto& volume) { return volume.health() == v1::HEALTH_UNKNOWN; });
  add_row_finding(status, "VOLUMES_DEGRADED", v1::HEALTH_DEGRADED, volumes,
                  "Volumes below their target of copies or changing configuration",
                  [](const auto& volume) { return volume.health() == v1::HEALTH_DEGRADED; });
  add_row_finding(status, "RECORDS_LOCKED", v1::HEALTH_DEGRADED, volumes,
                  "Serving volumes with records locked by transactions that wait for another volume",
                  [](const auto& volume) { return volume.blocked_transaction_count() > 0; });
  std::vector<std::string> mismatches;
  for (const auto& volume : volumes) {
    if (volume.mismatched_disks().empty()) continue;
    mismatches.push_back(fmt::format("{} on {}", volume.id(), fmt::join(volume.mismatched_disks(), " and ")));
  }
  if (!mismatches.empty()) {
    add_finding(
        status, "REPLICA_MISMATCH", v1::HEALTH_CRITICAL,
        fmt::format("Volumes whose copies differ ({}): {}", mismatches.size(), summarize_names(mismatches)));
  }
  std::set<std::string> awaited;
  for (const auto& volume : volumes)
    awaited.insert(volume.awaited_disks().begin(), volume.awaited_disks().end());
  if (!awaited.empty()) {
    add_finding(status, "RECOVERY_WAITING", v1::HEALTH_CRITICAL,
                "Recovery waits for disks: " + summarize_names({awaited.begin(), awaited.end()}));
  }
}

// A lost disk, node or site lowers health through its volumes, so these findings are notices.
void add_component_findings(v1::GetStatusResponse& status) {
  const auto is_down = make_state_predicate(v1::COMPONENT_STATE_DOWN);
  add_row_finding(status, "SITE_DOWN", v1::HEALTH_OK, status.sites(), "Sites down or cut off", is_down);
  add_row_finding(status, "SITE_IMPAIRED", v1::HEALTH_OK, status.sites(),
                  "Sites without half of their disk groups",
                  make_state_predicate(v1::COMPONENT_STATE_IMPAIRED));
  add_row_finding(status, "NODES_DOWN", v1::HEALTH_OK, status.nodes(), "Nodes down or cut off", is_down);
  add_row_finding(status, "DISKS_DOWN", v1::HEALTH_OK, status.disks(),
                  "Disks unreachable, hung, slow or full", is_down);
  add_row_finding(status, "DISKS_FAILED", v1::HEALTH_OK, status.disks(), "Disks with I/O errors",
                  make_state_predicate(v1::COMPONENT_STATE_FAILED));
  add_row_finding(status, "DISKS_FILLING", v1::HEALTH_OK, status.disks(), "Disks nearly full",
                  [](const auto& disk) {
                    return static_cast<double>(disk.used_bytes()) >
                           kFillingFraction * static_cast<double>(disk.capacity_bytes());
                  });
  add_row_finding(status, "NO_REBUILD_ROOM", v1::HEALTH_OK, status.sites(),
                  "Sites that could not rebuild a lost disk group", [](const auto& site) {
                    return site.state() == v1::COMPONENT_STATE_UP && !site.has_rebuild_room();
                  });
}

void add_identity_findings(const ClusterMap& map, const StatusEvidence& evidence,
                           v1::GetStatusResponse& status) {
  std::map<std::string, std::vector<std::string>> disks_by_cause;
  for (const auto& [node, report] : evidence.node_reports) {
    for (const wire::DiskReport& disk : report->disks()) {
      const wire::DiskInfo* row = map.find_disk(disk.id());
      if (disk.is_refused() && row != nullptr) disks_by_cause[disk.error()].push_back(row->name());
    }
  }
  std::vector<std::string> refusals;
  for (const auto& [cause, names] : disks_by_cause)
    refusals.push_back(fmt::format("{} ({})", summarize_names(names), cause));
  if (!refusals.empty())
    add_finding(status, "DISKS_REFUSED", v1::HEALTH_DEGRADED, "Disks refused: " + summarize_names(refusals));

  std::vector<std::string> duplicates;
  for (const auto& [id, node] : map.get_nodes()) {
    if (evidence.duplicate_peers.contains(id)) duplicates.push_back(node.name());
  }
  for (const wire::NodeInfo& controller : map.get_settings().controllers()) {
    if (evidence.duplicate_peers.contains(controller.id())) duplicates.push_back(controller.name());
  }
  if (!duplicates.empty()) {
    add_finding(
        status, "DUPLICATE_PROCESS", v1::HEALTH_DEGRADED,
        "A second process runs under each of these names, and is refused: " + summarize_names(duplicates));
  }
}

}  // namespace

std::string summarize_names(const std::vector<std::string>& names) {
  constexpr size_t kMaxListedCount = 8;
  const size_t count = std::min(names.size(), kMaxListedCount);
  std::string text = fmt::format("{}", fmt::join(names.begin(), names.begin() + count, ", "));
  if (count < names.size()) text += fmt::format(" and {} more", names.size() - count);
  return text;
}

void add_health_findings(const ClusterMap& map, const StatusEvidence& evidence,
                         v1::GetStatusResponse& status) {
  const bool has_conflict = std::ranges::any_of(
      evidence.node_reports, [](const auto& entry) { return entry.second->has_map_conflict(); });
  if (has_conflict || evidence.has_map_conflict) {
    add_finding(status, "MAP_CONFLICT", v1::HEALTH_CRITICAL,
                "A process holds a cluster map that is newer than, or forked from, the stored one");
  }
  size_t expected_volume_count = 0;
  for (const auto& keyspace : map.get_settings().keyspaces())
    expected_volume_count += keyspace.volume_count();
  if (map.get_revision() == 0 || map.get_volumes().size() < expected_volume_count) {
    add_finding(status, "STARTING", v1::HEALTH_UNKNOWN, "The cluster map or some volumes do not exist yet");
  }
  if (evidence.live_controllers.empty()) {
    add_finding(status, "NO_CONTROLLER", v1::HEALTH_UNKNOWN, "No controller answered");
  } else if (evidence.active_controller == 0) {
    add_finding(status, "NO_CONTROLLER_QUORUM", v1::HEALTH_DEGRADED,
                "No controller can change the cluster map, so failover and repair have stopped");
  }
  add_row_finding(status, "CONTROLLERS_DOWN", v1::HEALTH_DEGRADED, status.controllers(),
                  "Controllers down or not voting", make_state_predicate(v1::COMPONENT_STATE_DOWN));
  add_identity_findings(map, evidence, status);
  add_volume_findings(status);
  add_component_findings(status);

  auto& findings = *status.mutable_findings();
  std::stable_sort(findings.pointer_begin(), findings.pointer_end(), [](const auto* left, const auto* right) {
    return get_severity(left->health()) > get_severity(right->health());
  });
  status.set_health(findings.empty() ? v1::HEALTH_OK : findings[0].health());
}

}  // namespace twinstore
