#include "cli/path_argument.h"
#include "lab/drills/demo_display.h"
#include "lab/drills/drills.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

// Leaves most of the CPU idle, because the rebuild takes only what the counters leave.
double choose_rate() { return std::min(500.0, 50 * static_cast<double>(parse_cpu_list({})->size())); }

void run_demo(DrillOptions options, double rate) {
  options.workload.rates = {rate, rate, 0, 0};
  get_value_or_exit(validate_workload_spec(options.workload));
  DemoDisplay display;
  display.print_heading("Twinstore: a motor registry's offices keep working when a data site loses power.");
  const auto scenario = [&](Drill& drill) {
    display.print_heading(
        "2. North loses power. South takes over its volumes and its offices,\n   and saves each transaction "
        "in two of its own disk groups.");
    fail_north(drill, "power-loss");
    run_outage(drill);
    display.print_heading("3. North returns, and catches up over the link while the offices work.");
    rebuild_north(drill, "start");
    run_restored(drill);
    display.print_heading("4. Every record is read back, and the whole history is checked.");
  };
  const ScenarioReport report = Drill::run_scenario("demo", options, scenario, display);
  fmt::print("\n{}", format_promises(report));
  if (!report.has_passed()) throw CLI::RuntimeError(1);
  display.print_heading(fmt::format(
      "Longest pause of any volume: {:.2f} s. Full redundancy {:.1f} s after North's return.\nThe cluster is "
      "stopped and its files are deleted.",
      report.figures.at("longest_service_gap_s"), report.figures.at("time_to_full_redundancy_s")));
}

}  // namespace

void add_demo_command(CLI::App& app) {
  auto options = std::make_shared<DrillOptions>(DrillOptions{
      .lab = {.nodes_per_site = 3, .disk_groups = 3, .link_mbit = 400, .link_rtt_ms = 2},
      .workload = {.connection_count = 190, .customer_count = 20000, .preload_bytes = 20'000'000},
      .phase_duration = 5s,
      .max_service_gap = 30s,
      .min_success_fraction = 0.5});
  auto rate = std::make_shared<double>(choose_rate());
  CLI::App* command = app.add_subcommand("demo", "Show a site failure and its rebuild under counter traffic");
  command->add_option("--dir", options->directory, "The cluster's directory; the default is temporary")
      ->check(check_path_argument);
  command->add_option("--rate", *rate, "Counter transactions per second; the default follows the CPU count")
      ->capture_default_str();
  command->callback([options, rate] { run_demo(*options, *rate); });
}

}  // namespace twinstore
