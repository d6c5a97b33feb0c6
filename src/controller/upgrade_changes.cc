#include "controller/upgrade_changes.h"

#include "cluster/feature_level.h"
#include "cluster/health_findings.h"

namespace twinstore {
namespace {

// A node attaches a disk only with a map that has registered it. So a process that replaces the reporting one
// attaches none without seeing the new level, unless `map` has registered its disks already. Then the report
// is the former process's, which never applied that revision.
bool is_from_registered_process(const ClusterMap& map, const wire::NodeReport& report) {
  return std::ranges::none_of(map.get_disks(), [&](const auto& entry) {
    return entry.second.node() == report.node() &&
           entry.second.incarnation_revision() > report.map_revision();
  });
}

}  // namespace

Result<AdminChange> plan_upgrade_finalization(const ClusterMap& map, const ReportTable& reports,
                                              const ControllerPeers& peers, PeerId self,
                                              uint32_t own_max_level, const wire::AdminCall& call, Time now) {
  const auto request = parse_admin_request<v1::FinalizeUpgradeRequest>(call);
  if (!request) return tl::unexpected(request.error());
  // By the highest supported level.
  std::map<uint32_t, std::vector<std::string>> names;
  std::vector<std::string> silent_names;
  for (const auto& [id, node] : map.get_nodes()) {
    const NodeRecord* record = reports.find_current_record(id, now);
    const bool is_known = record != nullptr && is_from_registered_process(map, record->report);
    (is_known ? names[record->report.max_feature_level()] : silent_names).push_back(node.name());
  }
  for (const wire::NodeInfo& controller : map.get_settings().controllers()) {
    const wire::ControllerReport* report = peers.find_current_report(controller.id(), now);
    if (controller.id() == self) {
      names[own_max_level].push_back(controller.name());
    } else {
      (report != nullptr ? names[report->max_feature_level()] : silent_names).push_back(controller.name());
    }
  }
  if (!silent_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: the releases of these processes are unknown; start or remove them: {}",
                      summarize_names(silent_names));
  }
  const auto& [level, oldest_names] = *names.begin();
  if (names.size() > 1) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "refused: these processes support feature level {}, and others {}; upgrade them first: {}", level,
        names.rbegin()->first, summarize_names(oldest_names));
  }
  const uint32_t former_level = get_feature_level(map.get_settings());
  AdminChange change{.is_dry_run = request->is_dry_run()};
  wire::ClusterSettings& settings = *change.update.mutable_settings() = map.get_settings();
  if (level <= former_level) {
    change.description =
        fmt::format("Keep feature level {}, the highest of the running release", former_level);
    return change;
  }
  settings.set_feature_level(level);
  change.event_code = "UPGRADE_FINALIZED";
  change.description =
      fmt::format("Raise the feature level from {} to {}; releases without it cannot start any more",
                  former_level, level);
  return change;
}

}  // namespace twinstore
