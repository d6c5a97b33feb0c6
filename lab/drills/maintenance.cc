// Planned maintenance under load, in which no transaction may fail.

#include <unistd.h>

#include <csignal>
#include <deque>
#include <set>

#include "cluster/status.h"
#include "lab/check/checker.h"
#include "lab/drills/commit_probe.h"
#include "lab/drills/drills.h"

namespace twinstore {
namespace {

// Lets the transactions that a step delayed finish inside its phase.
constexpr Duration kSettleDuration = 1s;
constexpr Duration kMaxPlannedMoveGap = 50ms;
constexpr int kProbeCount = 4;
constexpr int kProbedDrainCount = 5;

// Runs each step as a phase, and reports the longest service gap of each kind of step.
class MaintenanceRun {
 public:
  explicit MaintenanceRun(Drill& drill) : drill_(drill) {}

  void restart_node(const NodeSpec& node) {
    v1::SetSuspendedRequest request;
    request.set_node(node.name);
    request.set_is_suspended(true);
    drill_.begin_phase("suspend");
    apply_change("SetSuspended", request);
    wait_for_ownership(node.name + " to leave every write set", [&](const v1::GetStatusResponse& status) {
      return std::ranges::all_of(status.disks(), [&](const v1::DiskStatus& disk) {
        return disk.node() != node.name || disk.replica_count() == 0;
      });
    });

    drill_.begin_phase("restart");
    stop_process(node);
    drill_.inject("start", "node:" + node.name);
    drill_.run_for(kSettleDuration);

    drill_.begin_phase("resume");
    request.set_is_suspended(false);
    apply_change("SetSuspended", request);
    wait_for_disks(node);
    wait_for_failback();
  }

  void replace_first_disk(const NodeSpec& node) {
    v1::SetDrainingRequest drain;
    drain.set_disk(node.disks.front().name);
    move_copies(drain, {drain.disk()});
    v1::ReplaceDiskRequest request;
    request.set_disk(drain.disk());
    drill_.begin_phase("replace");
    apply_change("ReplaceDisk", request);
    drill_.inject("wipe", "disk:" + request.disk());
    wait_for_disks(node);
  }

  void remove_node(const NodeSpec& node) {
    v1::SetDrainingRequest drain;
    drain.set_node(node.name);
    std::set<std::string> disks;
    for (const DiskSpec& disk : node.disks) disks.insert(disk.name);
    move_copies(drain, disks);
    v1::RemoveDisksRequest request;
    request.set_node(node.name);
    drill_.begin_phase("remove");
    apply_change("RemoveDisks", request);
    drill_.run_for(kSettleDuration);
    stop_process(node);
    drill_.run_for(kSettleDuration);
  }

  // Returns when ownership has moved.
  void set_site_draining(const std::string& site, bool is_draining) {
    v1::SetDrainingRequest request;
    request.set_site(site);
    request.set_is_draining(is_draining);
    drill_.begin_phase(is_draining ? "drain" : "undrain");
    apply_change("SetDraining", request);
    if (!is_draining) return wait_for_failback();
    wait_for_ownership(site + " to own nothing", [&](const v1::GetStatusResponse& status) {
      return std::ranges::count(list_all_volumes(status), site, &v1::VolumeStatus::owner_site) == 0;
    });
  }

  // Doubles every keyspace, and returns when the foreign cells are deleted.
  void split_keyspaces() {
    const v1::GetStatusResponse before = get_value_or_throw(drill_.get_cluster().get_status());
    std::map<std::string, uint32_t> volume_counts;
    for (const v1::VolumeStatus& volume : before.volumes()) ++volume_counts[volume.keyspace()];
    const uint64_t link_bytes = count_link_bytes();
    drill_.begin_phase("split");
    for (const auto& [keyspace, count] : volume_counts) {
      v1::SplitKeyspaceRequest request;
      request.set_name(keyspace);
      request.set_volume_count(2 * count);
      apply_change("SplitKeyspace", request);
    }
    uint64_t peak_bytes = 0;
    const Duration duration = drill_.wait_for_status("the splits", [&](const v1::GetStatusResponse& status) {
      peak_bytes = std::max(peak_bytes, sum_used_bytes(status));
      return status.volumes_size() == 2 * before.volumes_size() &&
             std::ranges::count(status.findings(), "KEYSPACES_SPLITTING", &v1::HealthFinding::code) == 0;
    });
    const uint64_t split_link_bytes = count_link_bytes();
    drill_.begin_phase("steady");
    drill_.run_for(duration);
    drill_.report_figure("split_duration_s", convert_to_seconds(duration));
    drill_.report_figure("split_link_mb", static_cast<double>(split_link_bytes - link_bytes) / 1e6);
    drill_.report_figure("steady_link_mb", static_cast<double>(count_link_bytes() - split_link_bytes) / 1e6);
    drill_.report_figure("initial_disk_mb", static_cast<double>(sum_used_bytes(before)) / 1e6);
    drill_.report_figure("peak_disk_mb", static_cast<double>(peak_bytes) / 1e6);
  }

  // Stops the workload.
  void report_results() {
    drill_.get_workload().stop();
    const WorkloadResults results = drill_.get_workload().get_results();
    std::map<std::string, Duration> longest_gaps;
    for (const PhaseResults& phase : results.phases) {
      const auto gaps = measure_service_gaps(drill_.get_workload().get_history(), phase.start, phase.end);
      if (!gaps.empty()) longest_gaps[phase.name] = std::max(longest_gaps[phase.name], gaps[0].length);
    }
    for (const auto& [name, gap] : longest_gaps)
      drill_.report_figure(name + "_longest_gap_ms", 1000 * convert_to_seconds(gap));
    ClassResults totals = results.get_total(TrafficClass::kCounter);
    totals.merge(results.get_total(TrafficClass::kLookup));
    drill_.report_promise("no transaction or lookup fails",
                          totals.succeeded_count > 0 && totals.get_failed_count() == 0,
                          fmt::format("{} of {} failed", totals.get_failed_count(), totals.scheduled_count));
  }

 private:
  [[nodiscard]] uint64_t count_link_bytes() const {
    const LinkState& link = drill_.get_cluster().get_link();
    return link.get_byte_count(0) + link.get_byte_count(1);
  }

  static uint64_t sum_used_bytes(const v1::GetStatusResponse& status) {
    uint64_t bytes = 0;
    for (const v1::DiskStatus& disk : status.disks()) bytes += disk.used_bytes();
    return bytes;
  }

  void apply_change(std::string_view method, const google::protobuf::Message& request) {
    const auto response = get_value_or_throw(
        drill_.get_cluster().get_client().call_admin<v1::ChangeResponse>(method, request, {.timeout = 30s}));
    drill_.report_step(response.description());
  }

  void move_copies(v1::SetDrainingRequest request, const std::set<std::string>& disks) {
    request.set_is_draining(true);
    drill_.begin_phase("move");
    apply_change("SetDraining", request);
    wait_for_ownership("the drained disks to hold no copy", [&](const v1::GetStatusResponse& status) {
      return std::ranges::all_of(list_all_volumes(status), [&](const v1::VolumeStatus& volume) {
        return std::ranges::none_of(volume.replicas(),
                                    [&](const auto& copy) { return disks.contains(copy.disk()); });
      });
    });
  }

  void wait_for_disks(const NodeSpec& node) {
    drill_.wait_for_status("the disks of " + node.name, [&](const v1::GetStatusResponse& status) {
      return std::ranges::all_of(status.disks(), [&](const v1::DiskStatus& disk) {
        return disk.node() != node.name || disk.state() == v1::COMPONENT_STATE_UP;
      });
    });
  }

  // As systemd would.
  void stop_process(const ProcessSpec& process) {
    LabCluster& cluster = drill_.get_cluster();
    const std::optional<ProcessGroup> group = cluster.find_process(process.name);
    if (!group) throw DrillError(process.name + " is not running");
    // Without a pid file, check_processes() expects the exit.
    unlink(cluster.get_layout().get_pid_path(process.name).c_str());
    group->signal_leader(SIGTERM);
    if (group->wait_for_exit(30s)) return;
    group->signal_all(SIGKILL);
    throw DrillError(process.name + " is running 30 s after SIGTERM");
  }

  void wait_for_ownership(std::string_view condition, const LabCluster::StatusPredicate& predicate) {
    drill_.wait_for_status(condition, [&](const v1::GetStatusResponse& status) {
      return predicate(status) &&
             std::ranges::all_of(list_all_volumes(status), &v1::VolumeStatus::is_activated);
    });
    drill_.run_for(kSettleDuration);
  }

  void wait_for_failback() {
    wait_for_ownership("failback", [](const v1::GetStatusResponse& status) {
      return status.health() == v1::HEALTH_OK && status.summary().away_owner_count() == 0 &&
             status.commit_log_summary().away_owner_count() == 0;
    });
    drill_.wait_for_full_redundancy();
  }

  Drill& drill_;
};

void run_rolling_restart(Drill& drill) {
  MaintenanceRun run(drill);
  for (const NodeSpec& node : drill.get_cluster().get_topology().nodes) run.restart_node(node);
  run.report_results();
}

void run_site_drain(Drill& drill) {
  MaintenanceRun run(drill);
  for (const std::string& site : drill.get_cluster().get_topology().site_names) {
    run.set_site_draining(site, true);
    drill.begin_phase("drained");
    drill.run_for(drill.get_options().phase_duration);
    run.set_site_draining(site, false);
  }
  run.report_results();
}

// Each move is followed by an equally long period without one, which shows the gaps that the load causes.
void run_ownership_moves(Drill& drill) {
  MaintenanceRun run(drill);
  const ClientConfig config =
      get_value_or_throw(read_client_config(drill.get_cluster().get_layout().get_client_config_path()));
  std::deque<CommitProbe> probes;
  for (int index = 0; index < kProbeCount; ++index)
    probes.emplace_back(get_value_or_throw(BlockingClient::create(config)),
                        fmt::format("north/probe/{}", index));
  drill.run_for(kSettleDuration);

  std::map<std::string, std::vector<Duration>> gaps;
  const auto measure_step = [&](const std::string& name, const Task& step) {
    const auto start = CommitProbe::Clock::now();
    step();
    for (CommitProbe& probe : probes) gaps[name].push_back(probe.measure_longest_gap(start));
    return CommitProbe::Clock::now() - start;
  };
  for (int index = 0; index < 2 * kProbedDrainCount; ++index) {
    const Duration duration = measure_step("move", [&] { run.set_site_draining("north", index % 2 == 0); });
    drill.begin_phase("steady");
    measure_step("steady", [&] { drill.run_for(duration); });
  }
  probes.clear();
  for (auto& [name, values] : gaps) {
    std::ranges::sort(values);
    drill.report_figure("probe_" + name + "_median_gap_ms",
                        1000 * convert_to_seconds(values[values.size() / 2]));
    drill.report_figure("probe_" + name + "_longest_gap_ms", 1000 * convert_to_seconds(values.back()));
  }
  drill.report_speed_promise(
      fmt::format("a planned move pauses a volume for at most {} ms", kMaxPlannedMoveGap / 1ms),
      gaps["move"].back() <= kMaxPlannedMoveGap,
      fmt::format("{} ms, the longest of {} moves", gaps["move"].back() / 1ms, gaps["move"].size()));
  run.report_results();
}

void run_hardware_changes(Drill& drill) {
  MaintenanceRun run(drill);
  run.replace_first_disk(drill.get_cluster().get_topology().nodes.front());
  run.remove_node(drill.get_cluster().get_topology().nodes.back());
  run.report_results();
}

void run_splits(Drill& drill) {
  MaintenanceRun run(drill);
  run.split_keyspaces();
  run.report_results();
}

}  // namespace

DrillDefinition define_maintenance_drill() {
  DrillDefinition drill{
      .name = "maintenance",
      .description = "Restart, drain, replace and remove hardware with no failed transaction",
      .scenarios = {{"rolling-restart", run_rolling_restart},
                    {"site-drain", run_site_drain},
                    {"ownership-moves", run_ownership_moves},
                    {"hardware-changes", run_hardware_changes},
                    {"splits", run_splits}}};
  drill.defaults.workload.preload_bytes = 50'000'000;
  return drill;
}

}  // namespace twinstore
