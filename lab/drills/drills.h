#pragma once

#include <string>
#include <vector>

#include "lab/command.h"
#include "lab/drills/drill.h"

namespace twinstore {

struct DrillDefinition {
  struct NamedScenario {
    std::string name;
    Drill::Scenario run;
    // If set, it runs before the cluster starts, may change the options, and returns the scenario to run.
    std::function<Drill::Scenario(DrillOptions&)> prepare{};
  };

  std::string name;
  std::string description;
  // Each runs on a cluster of its own.
  std::vector<NamedScenario> scenarios;
  // The command line overrides these.
  DrillOptions defaults;
};

// Each drill has one file. To add one, declare it here and list it in drill_command.cc.
DrillDefinition define_site_failover_drill();
DrillDefinition define_small_sites_drill();
DrillDefinition define_controller_loss_drill();
DrillDefinition define_maintenance_drill();
DrillDefinition define_chaos_drill();
DrillDefinition define_rebuild_storm_drill();
DrillDefinition define_resync_drill();
DrillDefinition define_trimmed_log_drill();
DrillDefinition define_overload_drill();
DrillDefinition define_deferred_work_drill();
DrillDefinition define_surge_drill();
DrillDefinition define_retry_storm_drill();
DrillDefinition define_report_totals_drill();
DrillDefinition define_slow_disk_drill();
DrillDefinition define_slow_node_drill();
DrillDefinition define_sick_site_drill();
DrillDefinition define_silent_loss_drill();
DrillDefinition define_second_failure_drill();

void add_drill_command(CLI::App& app);
void add_demo_command(CLI::App& app);

}  // namespace twinstore
