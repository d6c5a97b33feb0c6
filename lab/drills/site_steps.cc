#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

// Longer than a counter's timeout, so that no transaction from before the fault is in flight afterwards.
constexpr Duration kFailoverDuration = 5s;

void run_failover(Drill& drill, const std::string& surviving_site) {
  drill.run_for(kFailoverDuration);
  drill.wait_for_status(surviving_site + " to serve every volume", [&](const v1::GetStatusResponse& status) {
    return !status.volumes().empty() &&
           std::ranges::all_of(status.volumes(), [&](const v1::VolumeStatus& volume) {
             return volume.owner_site() == surviving_site && volume.is_activated();
           });
  });
}

// Runs a steady phase, and returns how many commits named two sites, and how many two disk groups.
std::pair<uint64_t, uint64_t> count_durabilities(Drill& drill, const std::string& phase_name) {
  drill.begin_phase(phase_name);
  drill.run_for(drill.get_options().phase_duration);
  const ClassResults counters =
      drill.get_workload().get_results().phases.back().get_class(TrafficClass::kCounter);
  return {counters.two_sites_count, counters.two_disk_groups_count};
}

}  // namespace

void fail_north(Drill& drill, std::string_view action) {
  drill.begin_phase("failover");
  drill.inject(action, "site:north");
  run_failover(drill, "south");
}

void destroy_north(Drill& drill) {
  fail_north(drill, "kill");
  drill.inject("wipe", "site:north");
}

void run_outage(Drill& drill) {
  const auto [site_count, group_count] = count_durabilities(drill, "outage");
  drill.report_promise("while North is down, replies say DURABILITY_TWO_DISK_GROUPS",
                       group_count > 0 && site_count == 0,
                       fmt::format("{} of {} commits", group_count, group_count + site_count));
  const v1::GetStatusResponse status = get_value_or_throw(drill.get_cluster().get_status());
  const auto reduced_count = std::ranges::count_if(status.volumes(), [](const v1::VolumeStatus& volume) {
    return volume.health() != v1::HEALTH_OK && volume.site_count() == 1;
  });
  drill.report_promise("reduced redundancy is reported per volume", reduced_count == status.volumes_size(),
                       fmt::format("{} of {} volumes report one site", reduced_count, status.volumes_size()));
}

void rebuild_north(Drill& drill, std::string_view action) {
  drill.begin_phase("rebuild");
  drill.inject(action, "site:north");
  const double seconds = convert_to_seconds(drill.wait_for_full_redundancy());
  drill.report_figure("time_to_full_redundancy_s", seconds);
}

void run_restored(Drill& drill) {
  const auto [site_count, group_count] = count_durabilities(drill, "restored");
  drill.report_promise("after the rebuild under load, replies say DURABILITY_TWO_SITES",
                       site_count > 0 && group_count == 0,
                       fmt::format("{} of {} commits", site_count, site_count + group_count));
}

void destroy_south(Drill& drill) {
  drill.wait_for_failover_readiness();
  drill.begin_phase("south-lost");
  drill.inject("kill", "site:south");
  drill.inject("wipe", "site:south");
  run_failover(drill, "north");
  drill.set_read_back_site("north");
}

}  // namespace twinstore
