#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/workload/results.h"

namespace twinstore {

struct PromiseResult {
  std::string promise;
  bool holds = false;
  // What was measured.
  std::string evidence;
};

// The outcome of one scenario on one cluster.
struct ScenarioReport {
  std::string name;
  // The topology, the load and the scale, as text and as JSON-ready numbers.
  std::string setup;
  std::map<std::string, double> parameters;
  std::string disk_mode;
  std::vector<PromiseResult> promises;
  // Such as "longest_service_gap_s". A name ends with its unit.
  std::map<std::string, double> figures;
  WorkloadResults workload;
  // Holds the logs and the history, if they were kept.
  std::string log_directory;

  // False if there are no promises.
  [[nodiscard]] bool has_passed() const;
};

std::string format_promises(const ScenarioReport& report);
std::string format_scenario_report(const ScenarioReport& report);
std::string format_drill_json(const std::string& drill_name, const std::vector<ScenarioReport>& reports);

}  // namespace twinstore
