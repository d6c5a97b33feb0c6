#include "lab/drills/chaos_plan.h"
#include "lab/drills/drills.h"

namespace twinstore {
namespace {

// Outages that overlap would add up to a service gap that no design could avoid, so every volume must
// serve again before the next episode. Its rebuild may still be running.
void wait_for_service(Drill& drill) {
  drill.wait_for_status("every volume to serve", [](const v1::GetStatusResponse& status) {
    return status.summary().volume_count() > 0 && status.summary().unavailable_count() == 0 &&
           status.summary().unknown_count() == 0;
  });
}

void wait_for_recovery(Drill& drill) {
  drill.wait_for_status("HEALTH_OK with every controller up", [](const v1::GetStatusResponse& status) {
    return status.health() == v1::HEALTH_OK && status.is_failover_ready() &&
           std::ranges::all_of(status.controllers(), [](const v1::ControllerStatus& controller) {
             return controller.state() == v1::COMPONENT_STATE_UP;
           });
  });
}

void run_chaos(Drill& drill) {
  const DrillOptions& options = drill.get_options();
  ChaosPlan plan(drill.get_cluster().get_topology(), options.workload.seed);
  drill.begin_phase("chaos");
  const Time deadline = drill.get_workload().now() + options.duration;
  size_t episode_count = 0;
  for (; episode_count < ChaosPlan::kRequiredEpisodeCount || drill.get_workload().now() < deadline;
       ++episode_count) {
    const ChaosEpisode episode = plan.generate_episode();
    if (episode.is_destructive) wait_for_recovery(drill);
    for (const ChaosStep& step : episode.steps) {
      drill.inject(step.action, step.target,
                   {.link_rtt_ms = 50, .seed = options.workload.seed + episode_count});
      drill.run_for(step.delay);
    }
    if (episode.is_destructive) wait_for_recovery(drill);
    wait_for_service(drill);
  }
  drill.report_figure("episode_count", static_cast<double>(episode_count));
  drill.begin_phase("rebuild");
  drill.report_figure("time_to_full_redundancy_s", convert_to_seconds(drill.wait_for_full_redundancy()));
  wait_for_recovery(drill);
}

}  // namespace

DrillDefinition define_chaos_drill() {
  // Few photos and an unlimited link keep the rebuilds short as a long run accumulates data.
  return {
      .name = "chaos",
      .description = "Random faults under load, on nodes, disks, the link and etcd members, with a blackout",
      .scenarios = {{"chaos", run_chaos}},
      .defaults = {.lab = {.link_rtt_ms = 2},
                   .workload = {.connection_count = 200,
                                .customer_count = 20000,
                                .rates = {500, 500, 0, 0},
                                .photo_fraction = 0.003,
                                .preload_bytes = 30'000'000},
                   .phase_duration = 3s,
                   .max_service_gap = 30s,
                   .min_success_fraction = 0.5}};
}

}  // namespace twinstore
