#include "lab/drills/drills.h"
#include "lab/drills/site_steps.h"
#include "net/process_host.h"

namespace twinstore {
namespace {

// A counter opens a second connection to a node while its first is busy, as in a failover.
constexpr size_t kDescriptorsPerConnection = 2;
constexpr size_t kSpareDescriptorCount = 1000;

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

Drill::Scenario prepare_scenario(bool wipes_disks, const DrillOptions& options) {
  // Without free descriptors, the drill could not even stop its cluster.
  const size_t descriptor_count =
      kDescriptorsPerConnection * options.workload.connection_count + kSpareDescriptorCount;
  if (const size_t limit = raise_open_file_limit(); limit < descriptor_count) {
    throw DrillError(fmt::format("--connections {} needs {} open files, but the hard limit is {}",
                                 options.workload.connection_count, descriptor_count, limit));
  }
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
          .scenarios = {{.name = "old-disks", .prepare = std::bind_front(prepare_scenario, false)},
                        {.name = "empty-disks", .prepare = std::bind_front(prepare_scenario, true)}},
          .defaults = defaults};
}

}  // namespace twinstore
