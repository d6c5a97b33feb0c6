#include "lab/drills/drill_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>

namespace twinstore {

bool ScenarioReport::has_passed() const {
  return !promises.empty() && std::ranges::all_of(promises, &PromiseResult::holds);
}

std::string format_promises(const ScenarioReport& report) {
  std::string text;
  for (const PromiseResult& result : report.promises) {
    text += fmt::format("{}  {}: {}\n", result.holds ? "PASS" : "FAIL", result.promise, result.evidence);
  }
  if (!report.log_directory.empty()) text += fmt::format("Logs and history: {}\n", report.log_directory);
  return text;
}

std::string format_scenario_report(const ScenarioReport& report) {
  std::string text = fmt::format("== {} ==\n{}\n\n{}\n", report.name, report.setup,
                                 format_workload_results(report.workload));
  for (const auto& [name, value] : report.figures) text += fmt::format("{:<32}{:>10.2f}\n", name, value);
  return text + "\n" + format_promises(report);
}

std::string format_drill_json(const std::string& drill_name, const std::vector<ScenarioReport>& reports) {
  namespace json = boost::json;
  json::array scenarios;
  for (const ScenarioReport& report : reports) {
    json::array promises;
    for (const PromiseResult& result : report.promises) {
      promises.push_back(
          {{"promise", result.promise}, {"holds", result.holds}, {"evidence", result.evidence}});
    }
    scenarios.push_back({{"name", report.name},
                         {"passed", report.has_passed()},
                         {"parameters", json::value_from(report.parameters)},
                         {"disk_mode", report.disk_mode},
                         {"promises", promises},
                         {"figures", json::value_from(report.figures)},
                         {"workload", json::parse(format_workload_results_json(report.workload))},
                         {"log_directory", report.log_directory}});
  }
  return json::serialize(json::object{{"version", 1},
                                      {"drill", drill_name},
                                      {"passed", std::ranges::all_of(reports, &ScenarioReport::has_passed)},
                                      {"scenarios", scenarios}});
}

}  // namespace twinstore
