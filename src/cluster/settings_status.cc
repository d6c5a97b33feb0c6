#include "cluster/settings_status.h"

#include <algorithm>

#include "cluster/health_findings.h"
#include "common/map_settings.h"

namespace twinstore {

void add_settings(const ClusterMap& map, const StatusEvidence& evidence, v1::GetStatusResponse& status) {
  *status.mutable_settings() = list_map_settings(map.get_settings());
  std::vector<std::string> names;
  std::map<std::string, std::vector<std::string>> names_by_value;
  const auto add_process = [&](const std::string& name, const auto& report) {
    // A process that has yet to apply the map compares its file with other values.
    if (report.map_revision() < map.get_settings().values_revision()) return;
    for (const v1::Setting& stated : report.file_settings())
      names_by_value[fmt::format("{} = {}", stated.name(), stated.value())].push_back(name);
    if (!report.file_settings().empty()) names.push_back(name);
  };
  if (map.get_settings().values().empty()) return;
  for (const auto& [id, report] : evidence.node_reports) add_process(map.get_node(id).name(), *report);
  for (const wire::NodeInfo& controller : map.get_settings().controllers()) {
    if (const auto report = evidence.controller_reports.find(controller.id());
        report != evidence.controller_reports.end())
      add_process(controller.name(), report->second);
  }
  if (names.empty()) return;

  std::vector<std::string> descriptions;
  descriptions.reserve(names_by_value.size());
  for (const auto& [value, process_names] : names_by_value)
    descriptions.push_back(fmt::format("{} on {}", value, summarize_names(process_names)));
  v1::HealthFinding& finding = *status.add_findings();
  finding.set_code("SETTINGS_IGNORED");
  finding.set_health(v1::HEALTH_OK);
  finding.set_message(
      fmt::format("Values in topology.toml that differ from the cluster's, and are ignored: {}",
                  fmt::join(descriptions, "; ")));
  finding.set_action(
      "Delete those lines; the notice ends at each process's next start. To change the cluster's value, run "
      "`twinstore settings set`.");
  finding.mutable_names()->Add(names.begin(), names.end());
}

}  // namespace twinstore
