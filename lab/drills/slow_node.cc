// drill slow-node: one node's peer traffic or event loop turns slow; noise that affects all nodes.

#include "lab/drills/drills.h"

namespace twinstore {
namespace {

constexpr Duration kRecoveryLimit = 5s;
constexpr double kMaxLatencyRatio = 1.25;
constexpr double kDelayMs = 75;

std::vector<std::string> list_slow_nodes(const v1::GetStatusResponse& status) {
  const auto finding = std::ranges::find(status.findings(), "NODES_SLOW", &v1::HealthFinding::code);
  if (finding == status.findings().end()) return {};
  return {finding->names().begin(), finding->names().end()};
}

void run_node_fault(Drill& drill, std::string_view action) {
  const DrillOptions& options = drill.get_options();
  drill.begin_phase("baseline");
  drill.run_for(options.phase_duration);
  const v1::GetStatusResponse before = get_value_or_throw(drill.get_cluster().get_status());
  const std::string node =
      std::ranges::max_element(before.nodes(), {}, &v1::NodeStatus::owned_volume_count)->name();
  drill.begin_phase("fault");
  drill.inject(action, "node:" + node, {.latency_ms = kDelayMs});
  const Duration delay =
      drill.wait_for_status("the node is named and owns nothing", [&](const v1::GetStatusResponse& status) {
        return list_slow_nodes(status) == std::vector{node} &&
               std::ranges::find(status.nodes(), node, &v1::NodeStatus::name)->owned_volume_count() == 0;
      });
  drill.report_speed_promise(
      fmt::format("the node is named and owns nothing within {} s", kRecoveryLimit / 1s),
      delay <= kRecoveryLimit, fmt::format("{:.2f} s", convert_to_seconds(delay)));
  drill.run_for(kRecoveryLimit - delay);
  drill.begin_phase("bypassed");
  drill.run_for(options.phase_duration);
  const v1::GetStatusResponse during = get_value_or_throw(drill.get_cluster().get_status());
  const auto degraded_count = std::ranges::count_if(during.volumes(), [&](const v1::VolumeStatus& volume) {
    return volume.healthy_copies() < 2 * options.lab.copies_per_site;
  });
  drill.report_speed_promise("every volume keeps its copies", degraded_count == 0,
                             fmt::format("{} of {} have fewer", degraded_count, during.volumes_size()));
  drill.begin_phase("return");
  drill.inject("heal", "node:" + node);
  drill.report_figure("time_to_return_s",
                      convert_to_seconds(drill.wait_for_status("no node is slow", [](const auto& status) {
                        return list_slow_nodes(status).empty() && has_full_redundancy(status);
                      })));
  drill.get_workload().stop();
  drill.report_p99_recovery("bypassed", kMaxLatencyRatio, kRecoveryLimit);
}

// The noise comes from the options, such as --pause-percent and --link-jitter-ms.
void run_noise_scenario(Drill& drill) {
  const v1::GetStatusResponse before = get_value_or_throw(drill.get_cluster().get_status());
  drill.begin_phase("noise");
  drill.run_for(drill.get_options().phase_duration);
  drill.begin_phase("slow-link");
  drill.inject("slow", "link", {.link_rtt_ms = kDelayMs});
  drill.run_for(drill.get_options().phase_duration);
  drill.inject("heal", "link");
  drill.begin_phase("all-slow");
  drill.inject("delay", "all", {.latency_ms = kDelayMs / 3});
  drill.run_for(drill.get_options().phase_duration);
  drill.inject("heal", "all");
  drill.report_unchanged_epochs("no volume changes its owner or members", before);
}

Drill::Scenario prepare_noise_scenario(DrillOptions& options) {
  if (options.lab.pause_percent == 0) options.lab.pause_percent = 20;
  if (options.lab.link_jitter_ms == 0) options.lab.link_jitter_ms = 5;
  // Admission control may refuse a part of the load at these latencies.
  return [](Drill& drill) {
    drill.end_availability_promise();
    run_noise_scenario(drill);
  };
}

}  // namespace

DrillDefinition define_slow_node_drill() {
  DrillDefinition drill{.name = "slow-node",
                        .description = "One node's network or event loop turns slow; all nodes are disturbed",
                        .scenarios = {{"network", [](Drill& drill) { run_node_fault(drill, "delay"); }},
                                      {"event-loop", [](Drill& drill) { run_node_fault(drill, "block"); }},
                                      {"noise", nullptr, prepare_noise_scenario}}};
  drill.defaults.lab.disk_mode = "modelled";
  return drill;
}

}  // namespace twinstore
