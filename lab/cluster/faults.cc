#include <csignal>

#include "lab/cluster/fault_actions.h"

namespace twinstore {
namespace {

constexpr Duration kExitTimeout = 30s;

struct RunningProcess {
  const ProcessSpec* spec;
  ProcessGroup group;
};

// Finding all before signalling any makes a site's processes fail at nearly the same instant.
std::vector<RunningProcess> find_running_processes(const Fault& fault) {
  std::vector<RunningProcess> processes;
  for (const ProcessSpec* spec : fault.target.list_processes()) {
    if (auto group = fault.cluster.find_process(spec->name)) processes.push_back({spec, *std::move(group)});
  }
  return processes;
}

// A node answers SIGUSR2 by discarding its unsynced writes and killing itself.
Result<> end_processes(const Fault& fault, int node_signal) {
  const std::vector<RunningProcess> processes = find_running_processes(fault);
  for (const auto& [spec, group] : processes) {
    // Without a pid file, check_processes() expects the exit.
    unlink(fault.cluster.get_layout().get_pid_path(spec->name).c_str());
    group.signal_all(is_controller(spec->id) ? SIGKILL : node_signal);
    group.signal_all(SIGCONT);
  }
  Result<> result;
  for (const auto& [spec, group] : processes) {
    if (group.wait_for_exit(kExitTimeout)) continue;
    group.signal_all(SIGKILL);
    result = make_error(ErrorCode::kDeadlineExceeded, "{} did not exit within {} s", spec->name,
                        kExitTimeout / 1s);
  }
  return result;
}

Result<> cut_power(const Fault& fault) { return end_processes(fault, SIGUSR2); }

Result<> start_processes(const Fault& fault) {
  for (const ProcessSpec* process : fault.target.list_processes()) {
    if (Result<> started = fault.cluster.start_process(*process); !started) return started;
  }
  return {};
}

template <int kSignal>
Result<> signal_processes(const Fault& fault) {
  for (const RunningProcess& process : find_running_processes(fault)) process.group.signal_all(kSignal);
  return {};
}

Result<> update_target_disks(const Fault& fault, const std::function<void(DiskFaults&)>& update) {
  for (const FaultTarget::NodeDisks& entry : fault.target.nodes) {
    Result<> updated =
        update_disk_faults(fault.cluster, entry, [&](DiskId, DiskFaults& faults) { update(faults); });
    if (!updated) return updated;
  }
  return {};
}

// Tells the node if it is running.
Result<> update_fault_plan(LabCluster& cluster, const NodeSpec& node,
                           const std::function<void(FaultPlan&)>& update) {
  const std::filesystem::path path = cluster.get_layout().directory / node.name / kFaultPlanFileName;
  const Result<FaultPlan> old_plan = read_fault_plan(path);
  if (!old_plan) return tl::unexpected(old_plan.error());
  FaultPlan plan = *old_plan;
  update(plan);
  if (plan == *old_plan) return {};
  return write_fault_plan(path, plan).map([&] {
    // A node that has no handler yet has not read the plan yet.
    const std::optional<ProcessGroup> group = cluster.find_process(node.name);
    if (group && group->is_signal_handled(SIGUSR1)) group->signal_leader(SIGUSR1);
  });
}

Result<> set_node_faults(const Fault& fault, NodeFaults faults) {
  for (const FaultTarget::NodeDisks& entry : fault.target.nodes) {
    Result<> updated =
        update_fault_plan(fault.cluster, *entry.node, [&](FaultPlan& plan) { plan.node = faults; });
    if (!updated) return updated;
  }
  return {};
}

Result<> delay_peer_messages(const Fault& fault) {
  return set_node_faults(fault, {.peer_delay_ms = fault.options.latency_ms});
}

Result<> block_event_loops(const Fault& fault) {
  return set_node_faults(fault, {.loop_delay_ms = fault.options.latency_ms});
}

Result<> fail_disks(const Fault& fault) {
  return update_target_disks(fault, [](DiskFaults& faults) { faults.is_failed = true; });
}

Result<> hang_disks(const Fault& fault) {
  return update_target_disks(fault, [](DiskFaults& faults) { faults.is_hung = true; });
}

Result<> check_link_is_emulated(const Fault& fault) {
  if (!fault.cluster.get_layout().manifest.options.bypass_link) return {};
  return make_error(ErrorCode::kFailedPrecondition, "this lab was created with --bypass-link");
}

Result<> slow_target(const Fault& fault) {
  const FaultOptions& options = fault.options;
  if (!fault.target.nodes.empty()) {
    return update_target_disks(fault, [&](DiskFaults& faults) {
      faults.latency_ms = options.disk_mb_s > 0 || options.slowdown ? 0 : options.latency_ms;
      faults.bytes_per_second = static_cast<uint64_t>(options.disk_mb_s * 1e6);
      faults.slowdown = options.slowdown.value_or(1);
    });
  }
  if (fault.target.link_directions.size() != 2) {
    return make_error(ErrorCode::kInvalidArgument, "slow changes both directions; use the target \"link\"");
  }
  LabOptions lab = fault.cluster.get_layout().manifest.options;
  if (!options.link_mbit && !options.link_rtt_ms) lab.link_mbit = lab.link_mbit > 0 ? lab.link_mbit / 10 : 10;
  lab.link_mbit = options.link_mbit.value_or(lab.link_mbit);
  lab.link_rtt_ms = options.link_rtt_ms.value_or(lab.link_rtt_ms);
  return check_link_is_emulated(fault).and_then([&] { return validate_lab_options(lab); }).map([&] {
    fault.cluster.get_link().set_shape(lab.get_link_shape());
  });
}

Result<> cut_link(const Fault& fault) {
  return check_link_is_emulated(fault).map([&] {
    for (const SiteId source : fault.target.link_directions) fault.cluster.get_link().set_cut(source, true);
  });
}

Result<> heal_target(const Fault& fault) {
  LinkState& link = fault.cluster.get_link();
  const LabOptions& lab = fault.cluster.get_layout().manifest.options;
  for (const SiteId source : fault.target.link_directions) link.set_cut(source, false);
  if (fault.target.link_directions.size() == 2) link.set_shape(lab.get_link_shape());
  return set_node_faults(fault, {}).and_then(
      [&] { return update_target_disks(fault, [](DiskFaults& faults) { faults = {}; }); });
}

// The parts of a target to which an action applies.
enum TargetParts : uint8_t { kNodes = 1, kControllers = 2, kLink = 4, kProcesses = kNodes | kControllers };

struct Action {
  std::string_view name;
  int parts;
  Result<> (*apply)(const Fault&);
  std::string_view description;
};

constexpr std::array<Action, 16> kActions = {{
    {"kill", kProcesses, kill_processes, "SIGKILL the processes"},
    {"power-loss", kProcesses, cut_power, "kill the processes and drop the nodes' unsynced writes"},
    {"start", kProcesses, start_processes, "start the processes that are not running"},
    {"pause", kProcesses, signal_processes<SIGSTOP>, "SIGSTOP the processes"},
    {"resume", kProcesses, signal_processes<SIGCONT>, "SIGCONT the processes"},
    {"fail", kNodes, fail_disks, "make every disk operation return an I/O error"},
    {"hang", kNodes, hang_disks, "make every disk operation block"},
    {"slow", kNodes | kLink, slow_target, "add latency to the disks, or reshape the link"},
    {"delay", kNodes, delay_peer_messages, "add latency to the peer messages that the nodes receive"},
    {"block", kNodes, block_event_loops, "block the nodes' event loops repeatedly"},
    {"corrupt", kProcesses, corrupt_data, "invert bits in the data files"},
    {"wipe", kProcesses, wipe_data, "delete the data"},
    {"snapshot", kProcesses, snapshot_data, "save a copy of the data"},
    {"rollback", kProcesses, roll_back_data, "replace the data with its saved copy"},
    {"cut", kLink, cut_link, "silently stop the link"},
    {"heal", kNodes | kLink, heal_target, "undo fail, hang, slow, delay, block and cut"},
}};

}  // namespace

Result<> kill_processes(const Fault& fault) { return end_processes(fault, SIGKILL); }

Result<> update_disk_faults(LabCluster& cluster, const FaultTarget::NodeDisks& entry,
                            const std::function<void(DiskId, DiskFaults&)>& update) {
  return update_fault_plan(cluster, *entry.node, [&](FaultPlan& plan) {
    for (const DiskSpec* disk : entry.disks) update(disk->id, plan.disks[disk->id]);
    std::erase_if(plan.disks, [](const auto& disk) { return disk.second == DiskFaults{}; });
  });
}

Result<> inject_fault(LabCluster& cluster, std::string_view action_name, std::string_view target_text,
                      const FaultOptions& options) {
  const auto* action = std::ranges::find(kActions, action_name, &Action::name);
  if (action == kActions.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown action {:?}; expected one of:\n{}", action_name,
                      describe_fault_actions());
  }
  const Result<FaultTarget> target = parse_fault_target(cluster.get_topology(), target_text);
  if (!target) return tl::unexpected(target.error());
  const int parts = (target->nodes.empty() ? 0 : kNodes) | (target->controllers.empty() ? 0 : kControllers) |
                    (target->link_directions.empty() ? 0 : kLink);
  if ((parts & action->parts) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} ({}) does not apply to {}", action->name,
                      action->description, target_text);
  }
  return action->apply({cluster, *target, options});
}

std::string describe_fault_actions() {
  std::string text;
  for (const Action& action : kActions) text += fmt::format("  {:<12}{}\n", action.name, action.description);
  return text;
}

}  // namespace twinstore
