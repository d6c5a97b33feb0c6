#include "lab/drills/drills.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

struct LatencyBound {
  TrafficClass traffic_class;
  double p99_ms;
};
constexpr std::array<LatencyBound, 2> kLatencyBounds = {
    {{TrafficClass::kCounter, 250}, {TrafficClass::kLookup, 100}}};

// Phase "failover" holds the service gap, which has its own bound, so it counts only toward the whole run.
void report_latency(Drill& drill, const WorkloadResults& results, const LatencyBound& bound) {
  const std::string_view name = get_traffic_class_name(bound.traffic_class);
  const double total_ms = results.get_total(bound.traffic_class).latency.get_percentile_ms(0.99);
  double worst_ms = 0;
  std::string worst_phase;
  for (const PhaseResults& phase : results.phases) {
    const double p99_ms = phase.get_class(bound.traffic_class).latency.get_percentile_ms(0.99);
    if (phase.name == "failover" || p99_ms <= worst_ms) continue;
    worst_ms = p99_ms;
    worst_phase = phase.name;
  }
  drill.report_figure(fmt::format("{}_p99_ms", name), total_ms);
  drill.report_speed_promise(
      fmt::format("{} p99 is under {} ms in the whole run, and in each phase but the failover", name,
                  bound.p99_ms),
      worst_ms > 0 && std::max(total_ms, worst_ms) < bound.p99_ms,
      fmt::format("{:.1f} ms, and {:.1f} ms in phase {}", total_ms, worst_ms, worst_phase));
}

Drill::Scenario make_scenario(bool wipes_disks) {
  return [wipes_disks](Drill& drill) {
    fail_north(drill, "kill");
    if (wipes_disks) drill.inject("wipe", "site:north");
    run_outage(drill);
    rebuild_north(drill, "start");
    run_restored(drill);
    drill.get_workload().stop();
    const WorkloadResults results = drill.get_workload().get_results();
    for (const LatencyBound& bound : kLatencyBounds) report_latency(drill, results, bound);
    drill.report_figure("committed_mb_per_s",
                        static_cast<double>(results.get_total(TrafficClass::kCounter).committed_bytes) / 1e6 /
                            convert_to_seconds(results.phases.back().end - results.phases.front().start));
  };
}

}  // namespace

DrillDefinition define_small_sites_drill() {
  DrillOptions defaults;
  defaults.lab = {.preferred_site = "south",
                  .cache_mib = 256,
                  .write_buffer_mib = 256,
                  .link_mbit = 10000,
                  .link_rtt_ms = 4};
  defaults.workload.connection_count = 20000;
  defaults.workload.lookup_skew = 0.99;
  defaults.workload.rates[static_cast<size_t>(TrafficClass::kLookup)] = 20000;
  // Half of 2,000 transactions a second are for cards, and the mean photo has 144 KB, so this is 10 MB/s.
  defaults.workload.photo_fraction = 0.07;
  defaults.phase_duration = 20s;
  return {.name = "small-sites",
          .description = "Carry the whole registry on 4 nodes a site, through the loss and return of North",
          .scenarios = {{"old-disks", make_scenario(false)}, {"empty-disks", make_scenario(true)}},
          .defaults = defaults};
}

}  // namespace twinstore
