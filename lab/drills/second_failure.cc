#include <algorithm>

#include "common/keys.h"
#include "lab/drills/drills.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

// The registry's peak of 2,000 transactions a second on 48 nodes is 333 on 8. This is 170% of it.
constexpr double kDefaultRate = 570;
// After the loss of four disks, the share of failed transactions may be this factor times the share that
// touch a volume without a copy, plus the margin.
constexpr double kFailedShareFactor = 2;
constexpr double kFailedShareMargin = 0.03;

v1::GetStatusResponse get_status(Drill& drill) {
  return get_value_or_throw(drill.get_cluster().get_status());
}

// North is down, and then the target that `get_target` derives from South's busiest disk.
Drill::Scenario make_outage_scenario(std::string_view action, std::string_view undo_action,
                                     std::string (*get_target)(const v1::DiskStatus&)) {
  return [=](Drill& drill) {
    fail_north(drill, "power-loss");
    run_outage(drill);
    const v1::GetStatusResponse status = get_status(drill);
    const auto full_count = std::ranges::count_if(status.commit_logs(), [&](const v1::VolumeStatus& log) {
      return log.domain_count() == std::min(4U, status.sites(1).up_disk_group_count());
    });
    drill.report_promise("each commit log has a copy in four of South's disk groups, or in all",
                         full_count == status.commit_logs_size(),
                         fmt::format("{} of {} logs", full_count, status.commit_logs_size()));
    const std::string target =
        get_target(std::ranges::max(status.disks(), {}, &v1::DiskStatus::owned_volume_count));
    drill.begin_phase("second-failure");
    drill.inject(action, target);
    drill.run_for(drill.get_options().duration);
    drill.inject(undo_action, target);
    rebuild_north(drill, "start");
  };
}

// Of the commits before `end_time`.
double measure_touching_share(const History& history, const v1::GetStatusResponse& status, Time end_time) {
  std::map<std::string_view, std::vector<bool>> has_no_copy;
  for (const v1::VolumeStatus& volume : status.volumes())
    has_no_copy[volume.keyspace()].push_back(volume.healthy_copies() == 0);
  const auto is_touching = [&](const Access& access) {
    const std::string& key = history.get_keys()[access.key];
    const std::vector<bool>& volumes = has_no_copy.at(get_keyspace_name(key));
    return volumes[get_volume_index(key, volumes.size())];
  };
  double commit_count = 0;
  double touching_count = 0;
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind != Operation::Kind::kCommit || operation.priority != WorkClass::kCounter ||
        operation.start >= end_time)
      continue;
    ++commit_count;
    touching_count += std::ranges::any_of(operation.accesses, is_touching) ? 1 : 0;
  }
  return touching_count / std::max(1.0, commit_count);
}

// The copies of a commit log or of a volume stop together. Among those, it takes the disks with the most
// owners.
Drill::Scenario make_disk_scenario(std::string_view action, bool selects_log) {
  return [=](Drill& drill) {
    const v1::GetStatusResponse before = get_status(drill);
    const auto count_owners = [&](const v1::VolumeStatus& candidate) {
      return std::ranges::count_if(before.volumes(), [&](const v1::VolumeStatus& volume) {
        return std::ranges::count(candidate.replicas(), volume.owner_disk(), &v1::ReplicaStatus::disk) > 0;
      });
    };
    const v1::VolumeStatus victim =
        std::ranges::max(selects_log ? before.commit_logs() : before.volumes(), {}, count_owners);
    const auto inject_all = [&](std::string_view disk_action) {
      for (const v1::ReplicaStatus& replica : victim.replicas())
        drill.inject(disk_action, "disk:" + replica.disk());
    };
    if (!selects_log) drill.end_availability_promise();
    const Time fault_time = drill.get_workload().now();
    drill.begin_phase("disks-lost");
    inject_all(action);
    drill.run_for(drill.get_options().duration);
    const v1::GetStatusResponse during = get_status(drill);
    drill.begin_phase("return");
    inject_all("heal");
    drill.wait_for_full_redundancy();
    drill.get_workload().stop();

    const std::vector<PhaseResults> phases = drill.get_workload().get_results().phases;
    const ClassResults& counters = phases.at(phases.size() - 2).get_class(TrafficClass::kCounter);
    const double failed_share =
        static_cast<double>(counters.get_failed_count()) / static_cast<double>(counters.scheduled_count);
    const double touching_share =
        measure_touching_share(drill.get_workload().get_history(), during, fault_time);
    drill.report_figure("failed_share", failed_share);
    drill.report_figure("touching_share", touching_share);
    drill.report_promise(
        "the share of failed transactions is at most twice the share that touch a volume without a copy, "
        "plus 3%",
        failed_share <= kFailedShareFactor * touching_share + kFailedShareMargin,
        fmt::format("{:.2f}% failed and {:.2f}% touch one; the disks owned {} of {} volumes",
                    100 * failed_share, 100 * touching_share, count_owners(victim), before.volumes_size()));
  };
}

}  // namespace

DrillDefinition define_second_failure_drill() {
  const auto get_node = [](const v1::DiskStatus& disk) { return "node:" + disk.node(); };
  const auto get_group = [](const v1::DiskStatus& disk) { return "group:" + disk.disk_group(); };
  DrillDefinition drill{
      .name = "second-failure",
      .description = "Lose a node or disk group during a site outage, or all four disks of a copy set",
      .scenarios = {{"outage-node", make_outage_scenario("power-loss", "start", get_node)},
                    {"outage-group", make_outage_scenario("fail", "heal", get_group)},
                    {"log-disks", make_disk_scenario("fail", true)},
                    {"log-disks-hung", make_disk_scenario("hang", true)},
                    {"volume-disks", make_disk_scenario("fail", false)}}};
  DrillOptions& options = drill.defaults;
  options.lab.disks_per_node = 6;
  // Real disks of a lab share one device, so they are not independent.
  options.lab.disk_mode = "modelled";
  options.duration = 15s;
  options.phase_duration = 5s;
  options.max_service_gap = 5s;
  options.workload.preload_bytes = 20'000'000;
  for (const TrafficClass traffic_class : {TrafficClass::kCounter, TrafficClass::kLookup})
    options.workload.rates[static_cast<size_t>(traffic_class)] = kDefaultRate;
  return drill;
}

}  // namespace twinstore
