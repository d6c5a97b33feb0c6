#include "cli/path_argument.h"
#include "lab/drills/drills.h"

namespace twinstore {
namespace {

struct DrillArguments {
  DrillDefinition drill;
  DrillOptions options;
  std::vector<std::string> scenario_names;
  bool is_full_topology = false;
  bool prints_json = false;
};

void add_seconds_option(CLI::App& command, const std::string& name, Duration& value,
                        const std::string& description) {
  const auto set_value = [&value](double seconds) { value = Duration(static_cast<int64_t>(seconds * 1e9)); };
  command.add_option_function<double>(name, set_value, description)
      ->check(CLI::Range(0.0, 1e6))
      ->default_str(fmt::to_string(convert_to_seconds(value)));
}

void add_workload_options(CLI::App& command, WorkloadSpec& spec) {
  double& counter_rate = spec.rates[static_cast<size_t>(TrafficClass::kCounter)];
  double& lookup_rate = spec.rates[static_cast<size_t>(TrafficClass::kLookup)];
  command.add_option("--seed", spec.seed, "Seeds the workload and the faults")->capture_default_str();
  command
      .add_option_function<double>(
          "--rate", [&](double rate) { counter_rate = lookup_rate = rate; },
          "Counter transactions per second, with as many lookups")
      ->default_str(fmt::to_string(counter_rate));
  // Options are applied in the order of their definitions, so this one overrides --rate.
  command.add_option("--lookup-rate", lookup_rate, "Lookups per second")->capture_default_str();
  command.add_option("--connections", spec.connection_count, "Service counters")->capture_default_str();
  command.add_flag("--shared-address", spec.has_shared_address,
                   "All clients dial from one address, as behind NAT");
  command.add_option("--workload-threads", spec.thread_count, "Threads that generate the load")
      ->capture_default_str();
  command
      .add_option_function<uint32_t>(
          "--data-mb", [&spec](uint32_t megabytes) { spec.preload_bytes = megabytes * uint64_t{1'000'000}; },
          "Records to preload; 3000 is data scale 1/10,000")
      ->default_str(fmt::to_string(spec.preload_bytes / 1'000'000));
}

void run_drill(const DrillArguments& arguments, const CLI::App& command) {
  DrillOptions options = arguments.options;
  if (arguments.is_full_topology) {
    LabOptions full = arguments.drill.defaults.lab;
    full.nodes_per_site = 24;
    full.disks_per_node = 12;
    full.disk_mode = "modelled";
    full.log_retention_mib = 32;
    options.lab = override_lab_options(full, options.lab, command);
    if (command.count("--connections") == 0) options.workload.connection_count = 3800;
  }
  options.workload.office_count = std::min(options.workload.office_count, options.workload.connection_count);
  get_value_or_exit(validate_lab_options(options.lab));
  get_value_or_exit(validate_workload_spec(options.workload));

  DrillObserver observer;
  std::vector<ScenarioReport> reports;
  for (const auto& [name, scenario, prepare] : arguments.drill.scenarios) {
    if (!arguments.scenario_names.empty() && std::ranges::count(arguments.scenario_names, name) == 0)
      continue;
    if (!arguments.options.directory.empty()) options.directory = arguments.options.directory / name;
    observer.report_step("scenario " + name);
    DrillOptions scenario_options = options;
    Drill::Scenario prepared = scenario;
    try {
      if (prepare) prepared = prepare(scenario_options);
    } catch (const DrillError& error) {
      reports.push_back({.name = name, .promises = {{"the preparation completes", false, error.what()}}});
      if (!arguments.prints_json) fmt::print("{}\n", format_promises(reports.back()));
      continue;
    }
    reports.push_back(Drill::run_scenario(name, scenario_options, prepared, observer));
    if (!arguments.prints_json) fmt::print("{}\n", format_scenario_report(reports.back()));
    std::fflush(stdout);
  }
  const auto passed_count = static_cast<size_t>(std::ranges::count_if(reports, &ScenarioReport::has_passed));
  if (arguments.prints_json) {
    fmt::print("{}\n", format_drill_json(arguments.drill.name, reports));
  } else {
    fmt::print("{}: {} of {} scenarios passed\n", arguments.drill.name, passed_count, reports.size());
  }
  if (passed_count < reports.size()) throw CLI::RuntimeError(1);
}

void add_drill(CLI::App& parent, DrillDefinition drill) {
  auto arguments = std::make_shared<DrillArguments>();
  CLI::App& command = *parent.add_subcommand(drill.name, drill.description);
  std::vector<std::string> scenario_names;
  std::ranges::transform(drill.scenarios, std::back_inserter(scenario_names),
                         &DrillDefinition::NamedScenario::name);
  DrillOptions& options = arguments->options = drill.defaults;
  arguments->drill = std::move(drill);

  command.add_option("--scenario", arguments->scenario_names, "Run only these; the default is all")
      ->delimiter(',')
      ->check(CLI::IsMember(scenario_names));
  command
      .add_option("--dir", options.directory, "Holds one subdirectory per scenario; the default is temporary")
      ->check(check_path_argument);
  command.add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command.add_flag("--keep-logs", options.keeps_logs,
                   "Keep the logs and the history even if every promise holds");
  command.add_flag("--correctness-only", options.is_correctness_only,
                   "Do not judge the promises about throughput and latency");
  command.add_flag("--full-topology", arguments->is_full_topology,
                   "48 nodes, 576 modelled disks and 3,800 connections");
  add_seconds_option(command, "--phase-duration", options.phase_duration, "Seconds of each steady phase");
  add_seconds_option(command, "--duration", options.duration,
                     "Seconds of a scenario that has no natural end, as in chaos");
  add_seconds_option(command, "--wait-timeout", options.wait_timeout,
                     "Seconds that each wait for a cluster state may take");
  add_seconds_option(command, "--max-gap", options.max_service_gap,
                     "Seconds that a volume may go without a commit");
  command
      .add_option("--min-success", options.min_success_fraction,
                  "The share of counter transactions that must succeed")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command
      .add_option("--disk-mb-s", options.disk_mb_s, "Limits each disk after the preload, in MB per second")
      ->check(CLI::Range(0.0, 1e6));
  add_workload_options(command, options.workload);
  add_lab_options(command, options.lab);
  command.callback([arguments, &command] { run_drill(*arguments, command); });
}

}  // namespace

void add_drill_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("drill", "Run a fault scenario under load; exit 0 only if every promise holds");
  command->require_subcommand(1);
  for (const auto define_drill :
       {define_site_failover_drill, define_chaos_drill, define_rebuild_storm_drill, define_resync_drill,
        define_trimmed_log_drill, define_overload_drill, define_deferred_work_drill, define_surge_drill,
        define_retry_storm_drill, define_report_totals_drill, define_slow_disk_drill, define_slow_node_drill,
        define_sick_site_drill, define_silent_loss_drill, define_second_failure_drill,
        define_maintenance_drill, define_small_sites_drill, define_controller_loss_drill})
    add_drill(*command, define_drill());
}

}  // namespace twinstore
