#include "cluster/health_findings.h"

#include <algorithm>

#include "cluster/controller_votes.h"
#include "cluster/counter_service.h"
#include "cluster/health_severity.h"
#include "cluster/restore_history.h"
#include "cluster/site_condition.h"

namespace twinstore {
namespace {

constexpr const char* kRefusedDiskAction = "Mount the right disk, or an empty one, at the directory.";
constexpr const char* kLastCopyAction =
    "Stop all maintenance until the rebuild ends. If no copy is syncing, bring back a missing disk or node.";
constexpr const char* kDegradedAction =
    "Repair is automatic. Bring back the disks, nodes or site that the other findings name.";

std::string get_row_name(const v1::VolumeStatus& volume) { return std::to_string(volume.id()); }
std::string get_row_name(const auto& row) { return row.name(); }

v1::HealthFinding& add_finding(v1::GetStatusResponse& status, const char* code, v1::Health health,
                               std::string message, std::string action) {
  v1::HealthFinding& finding = *status.add_findings();
  finding.set_code(code);
  finding.set_health(health);
  finding.set_message(std::move(message));
  finding.set_action(std::move(action));
  return finding;
}

// Adds nothing if `names` is empty.
void add_name_finding(v1::GetStatusResponse& status, const char* code, v1::Health health,
                      std::string_view description, const char* action,
                      const std::vector<std::string>& names) {
  if (names.empty()) return;
  add_finding(status, code, health,
              fmt::format("{} ({}): {}", description, names.size(), summarize_names(names)), action)
      .mutable_names()
      ->Add(names.begin(), names.end());
}

std::vector<std::string> list_names(const auto& rows, const auto& is_selected) {
  std::vector<std::string> names;
  for (const auto& row : rows) {
    if (is_selected(row)) names.push_back(get_row_name(row));
  }
  return names;
}

std::vector<std::string> list_names_in_state(const auto& rows, v1::ComponentState state) {
  return list_names(rows, [state](const auto& row) { return row.state() == state; });
}

// Of a cluster with an active controller. The rows of `status` are in the order of the map's.
void add_vote_findings(const ClusterMap& map, const StatusEvidence& evidence, v1::GetStatusResponse& status) {
  const wire::ClusterSettings& settings = map.get_settings();
  const std::set<PeerId> intended_voters = list_intended_voters(settings);
  std::vector<std::string> down;
  std::vector<std::string> changing;
  for (int index = 0; index < status.controllers_size(); ++index) {
    const v1::ControllerStatus& controller = status.controllers(index);
    const wire::NodeInfo& row = settings.controllers(index);
    const bool should_vote = intended_voters.contains(row.id());
    if (controller.is_voter() != should_vote || row.id() == evidence.changing_voter || row.is_leaving() ||
        row.successor() != 0)
      changing.push_back(row.name());
    const bool is_as_intended = controller.state() == v1::COMPONENT_STATE_UP ||
                                (controller.state() == v1::COMPONENT_STATE_IMPAIRED && !should_vote);
    if (!is_as_intended && !row.is_leaving()) down.push_back(row.name());
  }
  add_name_finding(status, "CONTROLLERS_DOWN", v1::HEALTH_DEGRADED, "Controllers unreachable or not voting",
                   "Start them. `twinstore controller list` says why a running one does not vote.", down);
  add_name_finding(status, "CONTROLLERS_CHANGING", v1::HEALTH_DEGRADED,
                   "Controllers that have yet to get or give up their vote",
                   "Start an added controller, and keep the others running until this ends.", changing);
  if (!settings.has_quorum_pin()) return;
  const std::string site = get_site_name(map, settings.quorum_pin().site());
  add_finding(
      status, "QUORUM_PINNED", v1::HEALTH_DEGRADED,
      fmt::format("The controllers' quorum is pinned to site {}, so its loss would need an operator", site),
      settings.quorum_pin().is_for_drain()
          ? "Start the witnesses, or end the other site's drain."
          : fmt::format("Once the witnesses run, run `twinstore site unpin-quorum {}`.", site))
      .add_names(site);
}

void add_controller_findings(const ClusterMap& map, const StatusEvidence& evidence,
                             v1::GetStatusResponse& status) {
  const auto& controllers = status.controllers();
  if (evidence.live_controllers.empty()) {
    add_finding(status, "NO_CONTROLLER", v1::HEALTH_UNKNOWN, "No controller answered",
                "Start the controllers, or restore their network. If a majority is lost for good, follow the "
                "runbook, which uses `twinstore controller recover`.");
  } else if (evidence.active_controller == 0) {
    std::string message = "No controller can change the cluster map, so failover and repair have stopped";
    std::string action =
        "Run `twinstore controller list` on a controller's machine. It says what each controller waits for.";
    const std::vector<std::string> silent = list_names_in_state(controllers, v1::COMPONENT_STATE_UNKNOWN);
    if (!silent.empty()) message += ". These do not answer: " + summarize_names(silent);
    const auto is_answering_voter = [](const v1::ControllerStatus& row) {
      return row.is_voter() && row.state() != v1::COMPONENT_STATE_UNKNOWN;
    };
    if (2 * std::ranges::count_if(controllers, is_answering_voter) <=
        std::ranges::count_if(controllers, &v1::ControllerStatus::is_voter)) {
      action = fmt::format(
          "Start the controllers that do not answer, or restore their network; if they are only cut off, ask "
          "their site for the status. "
          "If they are lost for good, make sure that they and their site's nodes are powered off, then run "
          "`twinstore controller recover` on {}.",
          fmt::join(list_names(controllers,
                               [](const auto& row) { return row.state() != v1::COMPONENT_STATE_UNKNOWN; }),
                    " or "));
    }
    add_finding(status, "NO_CONTROLLER_QUORUM",
                status.summary().unavailable_count() > 0 ? v1::HEALTH_CRITICAL : v1::HEALTH_DEGRADED,
                std::move(message), std::move(action));
  } else {
    add_vote_findings(map, evidence, status);
  }
}

void add_service_findings(const ClusterMap& map, const StatusEvidence& evidence,
                          v1::GetStatusResponse& status) {
  add_name_finding(
      status, "COUNTERS_NOT_SERVED", v1::HEALTH_CRITICAL, "Volumes that are stopped or take no writes",
      evidence.active_controller == 0 ? "Restore the controllers' quorum, without which these volumes cannot "
                                        "fail over, or bring back their nodes and disks."
                                      : "Follow the other critical findings, which name the cause. A new "
                                        "owner that is recovering needs no action.",
      list_names(status.volumes(), [](const auto& volume) {
        return volume.service() == v1::SERVICE_STATE_STOPPED || volume.service() == v1::SERVICE_STATE_PARTIAL;
      }));
  std::set<std::string> full_disks;
  for (const auto& [id, volume] : map.get_volumes()) {
    for (const wire::Member& member : volume.config().members()) {
      if (const wire::DiskInfo& disk = map.get_disk(member.disk()); disk.is_full())
        full_disks.insert(disk.name());
    }
  }
  add_name_finding(status, "DISKS_FULL", v1::HEALTH_CRITICAL,
                   "Full disks, whose volumes take only reads and deletions",
                   "Delete records, or add disks to their site.", {full_disks.begin(), full_disks.end()});
  add_name_finding(status, "COPIES_LACK_ROOM", v1::HEALTH_OK,
                   "Volumes with a missing copy for which no disk has room",
                   "Bring back or replace the missing disks, add disks, or delete records.",
                   list_names(status.volumes(),
                              [&](const auto& volume) { return map.get_volume(volume.id()).lacks_room(); }));
  const auto list_volumes_of_size = [&](wire::VolumeSize size) {
    return list_names(status.volumes(),
                      [&](const auto& volume) { return map.get_volume(volume.id()).size() == size; });
  };
  constexpr const char* kLargeVolumeAction =
      "Run `twinstore keyspace split`. If one tag holds their records, use more tags, delete some, or use "
      "larger disks.";
  add_name_finding(status, "VOLUMES_FULL", v1::HEALTH_CRITICAL,
                   "Volumes that are too large, and take only reads and deletions", kLargeVolumeAction,
                   list_volumes_of_size(wire::VOLUME_SIZE_FULL));
  add_name_finding(status, "VOLUME_LOGS_FULL", v1::HEALTH_CRITICAL,
                   "Volumes without room for a second copy of their log, which take only reads and deletions",
                   "Bring back or replace the missing disks, or add disks.",
                   list_names(status.volumes(), [&](const auto& volume) {
                     return map.get_volume(volume.id()).size() >= wire::VOLUME_SIZE_LOG_FULL;
                   }));
  add_name_finding(status, "VOLUMES_LARGE", v1::HEALTH_OK,
                   "Volumes that take over a quarter of a disk, and will refuse data at half",
                   kLargeVolumeAction, list_volumes_of_size(wire::VOLUME_SIZE_LARGE));

  // While the cluster fails requests, the last retry of any client has a short timeout.
  const bool are_retries_likely = status.counters().refused_count() + status.counters().failed_count() > 0;
  std::set<std::string> offices;
  for (const auto& [node, report] : evidence.node_reports) {
    if (!are_retries_likely && report->service().short_timeout_failed_count() > 0)
      offices.insert(report->service().short_timeout_office());
  }
  add_name_finding(
      status, "CLIENT_TIMEOUTS_TOO_SHORT", v1::HEALTH_OK,
      fmt::format("Offices whose counter requests fail with a timeout under {} ms", kMinCounterTimeout / 1ms),
      "Give their clients a timeout of at least 500 ms.", {offices.begin(), offices.end()});

  const v1::CounterService& counters = status.counters();
  if (counters.refused_count() == 0 && !are_counters_failing(counters)) return;
  // A few requests of a nearly idle cluster are no outage.
  constexpr uint64_t kMinCriticalCount = 100;
  const uint64_t unserved_count = counters.refused_count() + counters.failed_count();
  const uint64_t total_count = unserved_count + counters.succeeded_count();
  const bool is_critical = unserved_count >= kMinCriticalCount && 10 * unserved_count >= total_count;
  add_finding(
      status, "COUNTERS_REFUSED", is_critical ? v1::HEALTH_CRITICAL : v1::HEALTH_DEGRADED,
      fmt::format("Of {} counter requests in the last {} s, {} were refused and {} failed", total_count,
                  kCounterWindow / 1s, counters.refused_count(), counters.failed_count()),
      "If no other finding names a cause, the cluster is overloaded or a record is contended: return drained "
      "sites and nodes to service, and look for a client that retries without backoff.");
}

const char* get_unknown_copies_action(const v1::GetStatusResponse& status) {
  return status.is_map_unconfirmed()
             ? "Restore the controllers' quorum, and stop all maintenance until then."
             : "If this lasts, check the network between the nodes and the controllers.";
}

void add_commit_log_findings(const StatusEvidence& evidence, v1::GetStatusResponse& status) {
  const auto is_unserved = [](const v1::VolumeStatus& log) {
    return log.service() == v1::SERVICE_STATE_STOPPED || log.service() == v1::SERVICE_STATE_PARTIAL ||
           (log.health() == v1::HEALTH_CRITICAL && log.write_domain_count() < 2);
  };
  const auto list_logs = [&](v1::Health health) {
    return list_names(status.commit_logs(),
                      [&](const auto& log) { return log.health() == health && !is_unserved(log); });
  };
  add_name_finding(
      status, "COMMIT_LOGS_NOT_SERVED", v1::HEALTH_CRITICAL,
      "Commit logs that do not serve, so their transactions keep their locks, and a volume with such locks "
      "cannot fail over or restart",
      evidence.active_controller == 0
          ? "Restore the controllers' quorum, or bring back the logs' nodes and disks. Restart no other node."
          : "Restart no node that runs. Bring back the disks that `twinstore volume show ID` names, in two "
            "disk "
            "groups. If none can return, run `twinstore disk declare-lost`, then `twinstore volume "
            "accept-loss "
            "ID`.",
      list_names(status.commit_logs(), is_unserved));
  add_name_finding(status, "COMMIT_LOGS_ON_LAST_COPY", v1::HEALTH_CRITICAL, "Commit logs with one full copy",
                   kLastCopyAction, list_logs(v1::HEALTH_CRITICAL));
  add_name_finding(status, "COMMIT_LOGS_UNKNOWN", v1::HEALTH_UNKNOWN,
                   "Commit logs whose copies cannot be confirmed", get_unknown_copies_action(status),
                   list_logs(v1::HEALTH_UNKNOWN));
  add_name_finding(status, "COMMIT_LOGS_DEGRADED", v1::HEALTH_DEGRADED,
                   "Commit logs below their target of copies or changing configuration", kDegradedAction,
                   list_logs(v1::HEALTH_DEGRADED));
}

void add_volume_findings(v1::GetStatusResponse& status) {
  const auto& volumes = status.volumes();
  const auto list_critical = [&](const auto& is_selected) {
    return list_names(volumes, [&](const auto& volume) {
      return volume.health() == v1::HEALTH_CRITICAL && is_selected(volume);
    });
  };
  add_name_finding(
      status, "VOLUMES_UNAVAILABLE", v1::HEALTH_CRITICAL, "Volumes with no working full copy",
      "Bring back the disks that `twinstore volume show ID` names, with their data. Wipe nothing.",
      list_critical([](const auto& volume) { return volume.healthy_copies() == 0; }));
  add_name_finding(status, "VOLUMES_ON_LAST_COPY", v1::HEALTH_CRITICAL, "Volumes with one full copy",
                   kLastCopyAction,
                   list_critical([](const auto& volume) { return volume.healthy_copies() == 1; }));
  add_name_finding(status, "VOLUMES_REFUSE_WRITES", v1::HEALTH_CRITICAL,
                   "Volumes with fewer than two disk groups for writes",
                   "Bring back any disk in another disk group. An empty one is enough.",
                   list_critical([](const auto& volume) { return volume.write_domain_count() < 2; }));
  add_name_finding(status, "VOLUMES_UNKNOWN", v1::HEALTH_UNKNOWN, "Volumes whose copies cannot be confirmed",
                   get_unknown_copies_action(status), list_names(volumes, [](const auto& volume) {
                     return volume.health() == v1::HEALTH_UNKNOWN;
                   }));
  add_name_finding(
      status, "VOLUMES_DEGRADED", v1::HEALTH_DEGRADED,
      "Volumes below their target of copies or changing configuration", kDegradedAction,
      list_names(volumes, [](const auto& volume) { return volume.health() == v1::HEALTH_DEGRADED; }));
  add_name_finding(
      status, "RECORDS_LOCKED", v1::HEALTH_DEGRADED,
      "Serving volumes with records locked by transactions that their commit log has not decided",
      "Restore the commit logs and volumes that do not serve, or the network to their owners.",
      list_names(volumes, [](const auto& volume) { return volume.blocked_transaction_count() > 0; }));
  std::vector<std::string> mismatches;
  std::set<std::string> awaited;
  for (const auto& log : status.commit_logs())
    awaited.insert(log.awaited_disks().begin(), log.awaited_disks().end());
  for (const auto& volume : volumes) {
    awaited.insert(volume.awaited_disks().begin(), volume.awaited_disks().end());
    if (volume.mismatched_disks().empty()) continue;
    mismatches.push_back(fmt::format("{} on {}", volume.id(), fmt::join(volume.mismatched_disks(), " and ")));
  }
  add_name_finding(status, "REPLICA_MISMATCH", v1::HEALTH_CRITICAL, "Volumes whose copies differ",
                   "Replace the copy that `twinstore volume show ID` marks, as the runbook describes.",
                   mismatches);
  add_name_finding(status, "RECOVERY_WAITING", v1::HEALTH_CRITICAL, "Recovery waits for disks",
                   "Bring them back with their data; for one that is up, check its mount point. If none can "
                   "return, run `twinstore disk declare-lost`.",
                   {awaited.begin(), awaited.end()});
}

// A lost disk, node, site or link lowers health through its volumes, so these findings are notices.
void add_component_findings(v1::GetStatusResponse& status) {
  if (status.link_state() == v1::COMPONENT_STATE_DOWN) {
    add_finding(status, "LINK_DOWN", v1::HEALTH_OK,
                "Nodes of both sites run, and the link between the sites is down",
                "Restore the link. Catch-up and failback are automatic.");
  }
  const auto list_sites = [&](v1::ComponentState state) {
    return list_names(status.sites(), [&](const v1::SiteStatus& site) {
      return site.state() == state && !site.has_mirroring_suspension();
    });
  };
  for (const v1::SiteStatus& site : status.sites()) {
    if (site.has_mirroring_suspension()) *status.add_findings() = make_suspension_finding(site);
  }
  add_name_finding(status, "SITE_DOWN", v1::HEALTH_OK, "Sites with no disk in service",
                   "Restore the site's power, link or disks, and start its processes. Catch-up and failback "
                   "are automatic.",
                   list_sites(v1::COMPONENT_STATE_DOWN));
  add_name_finding(status, "SITE_IMPAIRED", v1::HEALTH_OK, "Sites without half of their disk groups",
                   "Restore or replace the disks. Failback is automatic.",
                   list_sites(v1::COMPONENT_STATE_IMPAIRED));
  add_name_finding(status, "NODES_DOWN", v1::HEALTH_OK, "Nodes down or cut off",
                   "Start them, or restore their network.",
                   list_names_in_state(status.nodes(), v1::COMPONENT_STATE_DOWN));
  if (status.is_map_unconfirmed()) {
    add_name_finding(status, "NODES_UNKNOWN", v1::HEALTH_UNKNOWN, "Nodes that do not report",
                     "Check their power and network.",
                     list_names_in_state(status.nodes(), v1::COMPONENT_STATE_UNKNOWN));
  }
  add_name_finding(
      status, "DISKS_DOWN", v1::HEALTH_OK, "Disks out of service",
      "`twinstore disk list` gives each one's reason. A disk that recovers is used again by itself.",
      list_names_in_state(status.disks(), v1::COMPONENT_STATE_DOWN));
  add_name_finding(status, "DISKS_FAILED", v1::HEALTH_OK, "Failed disks",
                   "Once no volume is degraded, run `twinstore disk replace NAME`, and mount an empty file "
                   "system at the disk's directory.",
                   list_names_in_state(status.disks(), v1::COMPONENT_STATE_FAILED));
  add_name_finding(status, "DISKS_FILLING", v1::HEALTH_OK, "Disks nearly full",
                   "Add disks, or delete records.", list_names(status.disks(), [](const auto& disk) {
                     return static_cast<double>(disk.used_bytes()) >
                            kFillingFraction * static_cast<double>(disk.capacity_bytes());
                   }));
  add_name_finding(status, "NO_REBUILD_ROOM", v1::HEALTH_OK, "Sites that could not rebuild a lost disk group",
                   "Add disks or a disk group.", list_names(status.sites(), [](const auto& site) {
                     return site.state() == v1::COMPONENT_STATE_UP && site.unknown_disk_count() == 0 &&
                            !site.has_rebuild_room();
                   }));
  std::set<std::string> versions;
  for (const v1::NodeStatus& node : status.nodes()) versions.insert(node.version());
  for (const v1::ControllerStatus& controller : status.controllers()) versions.insert(controller.version());
  versions.erase("");
  if (versions.size() > 1) {
    add_name_finding(status, "MIXED_VERSIONS", v1::HEALTH_OK, "Versions that are running",
                     "Finish the upgrade. `twinstore status` lists the processes of each version.",
                     {versions.begin(), versions.end()});
  }
  const auto is_upgraded = [&](const auto& process) {
    return process.max_feature_level() > status.feature_level();
  };
  if (!status.nodes().empty() && std::ranges::all_of(status.nodes(), is_upgraded) &&
      std::ranges::all_of(status.controllers(), is_upgraded)) {
    add_finding(status, "UPGRADE_NOT_FINALIZED", v1::HEALTH_OK,
                fmt::format("Every process supports a higher feature level than {}", status.feature_level()),
                "Run `twinstore upgrade finalize` once you will not roll back.");
  }
}

void add_slow_node_finding(const ClusterMap& map, const StatusEvidence& evidence,
                           v1::GetStatusResponse& status) {
  std::vector<std::string> names;
  bool is_any_on_commit_path = false;
  for (const auto& [id, node] : map.get_nodes()) {
    if (!evidence.node_reports.contains(id)) continue;
    if (node.is_slow() || node.is_slow_on_commit_path()) names.push_back(node.name());
    is_any_on_commit_path |= node.is_slow_on_commit_path();
  }
  add_name_finding(
      status, "NODES_SLOW", v1::HEALTH_DEGRADED, "Nodes that answer far later than their peers",
      is_any_on_commit_path
          ? "Check their network and processors. Their peers cannot take all of their work, so requests are "
            "delayed: lower the load, or add nodes."
          : "Check their network and processors. They keep their copies, other nodes have taken over "
            "their requests, and they return by themselves.",
      names);
}

void add_index_finding(const ClusterMap& map, const StatusEvidence& evidence, v1::GetStatusResponse& status) {
  std::vector<std::string> names;
  uint64_t max_needed_bytes = 0;
  for (const auto& [id, report] : evidence.node_reports) {
    uint64_t needed_bytes = 0;
    uint64_t cache_bytes = 0;
    for (const wire::DiskReport& disk : report->disks()) {
      needed_bytes += disk.index_cache_bytes();
      cache_bytes = std::max(cache_bytes, disk.node_cache_bytes());
    }
    const wire::NodeInfo* node = map.find_node(id);
    if (needed_bytes <= cache_bytes || node == nullptr) continue;
    names.push_back(node->name());
    max_needed_bytes = std::max(max_needed_bytes, needed_bytes);
  }
  const std::string action = fmt::format("Raise their storage.cache_mib to at least {}, or add nodes.",
                                         (max_needed_bytes >> 20) + 1);
  add_name_finding(status, "INDEXES_EXCEED_CACHE", v1::HEALTH_OK,
                   "Nodes whose indexes do not stay in memory, so that a lookup can take several disk reads",
                   action.c_str(), names);
}

void add_shared_machine_finding(const ClusterMap& map, const StatusEvidence& evidence,
                                v1::GetStatusResponse& status) {
  std::map<uint64_t, std::set<MachineId>> kernels;
  for (const auto& [id, report] : evidence.node_reports)
    kernels[report->kernel_id()].insert(map.get_machines().get_machine(id));
  std::vector<std::string> names;
  for (const auto& [id, report] : evidence.node_reports) {
    if (report->kernel_id() != 0 && kernels.at(report->kernel_id()).size() > 1 &&
        map.find_node(id) != nullptr)
      names.push_back(map.get_node(id).name());
  }
  add_name_finding(
      status, "MACHINE_SHARED", v1::HEALTH_OK,
      "Nodes that count as separate machines but share one, whose failure can take several copies",
      "If their site has no other machine, add one. Otherwise set the same `machine` in their "
      "topology files, and restart them.",
      names);
}

// They name no key, because tokens that may read none see them.
void add_value_findings(const ClusterMap& map, const StatusEvidence& evidence,
                        v1::GetStatusResponse& status) {
  std::vector<std::string> damaged;
  std::vector<std::string> unverified;
  for (const auto& [node, report] : evidence.node_reports) {
    for (const wire::DiskReport& disk : report->disks()) {
      const wire::DiskInfo* row = map.find_disk(disk.id());
      if (row != nullptr && disk.unrepaired_value_count() != 0) damaged.push_back(row->name());
      if (row != nullptr && disk.has_unverified_values()) unverified.push_back(row->name());
    }
  }
  add_name_finding(
      status, "VALUES_DAMAGED", v1::HEALTH_CRITICAL,
      "Disks with damaged values that no reachable copy has supplied",
      "Bring back missing copies. Otherwise write or delete the records that the nodes' logs name.", damaged);
  add_name_finding(status, "VALUES_UNVERIFIED", v1::HEALTH_OK, "Disks that are verifying all large values",
                   "None. Damaged values are repaired from other copies.", unverified);
}

void add_snapshot_finding(const StatusEvidence& evidence, v1::GetStatusResponse& status) {
  std::set<VolumeId> volumes;
  for (const auto& [node, report] : evidence.node_reports)
    volumes.insert(report->unmirrored_snapshot_volumes().begin(),
                   report->unmirrored_snapshot_volumes().end());
  add_name_finding(
      status, "SNAPSHOTS_SYNCING", v1::HEALTH_DEGRADED,
      "Volumes with an open scan whose snapshot is in only one site",
      "Restart no node until the other site has received it, which is automatic.",
      list_names(status.volumes(), [&](const auto& volume) { return volumes.contains(volume.id()); }));
}

void add_identity_findings(const ClusterMap& map, const StatusEvidence& evidence,
                           v1::GetStatusResponse& status) {
  std::map<std::string, std::vector<std::string>> disks_by_cause;
  for (const auto& [node, report] : evidence.node_reports) {
    for (const wire::DiskReport& disk : report->disks()) {
      const wire::DiskInfo* row = map.find_disk(disk.id());
      if (disk.is_refused() && row != nullptr) disks_by_cause[disk.error()].push_back(row->name());
    }
  }
  std::vector<std::string> refusals;
  refusals.reserve(disks_by_cause.size());
  for (const auto& [cause, names] : disks_by_cause)
    refusals.push_back(fmt::format("{} ({})", summarize_names(names), cause));
  if (!refusals.empty())
    add_finding(status, "DISKS_REFUSED", v1::HEALTH_DEGRADED, "Disks refused: " + summarize_names(refusals),
                kRefusedDiskAction);

  std::vector<std::string> duplicates;
  for (const auto& [id, node] : map.get_nodes()) {
    if (evidence.duplicate_peers.contains(id)) duplicates.push_back(node.name());
  }
  for (const wire::NodeInfo& controller : map.get_settings().controllers()) {
    if (evidence.duplicate_peers.contains(controller.id())) duplicates.push_back(controller.name());
  }
  if (!duplicates.empty()) {
    add_finding(
        status, "DUPLICATE_PROCESS", v1::HEALTH_DEGRADED,
        "A second process runs under each of these names, and is refused: " + summarize_names(duplicates),
        "Stop the one whose log says `it refuses this process`.");
  }
}

// `disk` is not up.
std::string get_disk_action(const StatusEvidence& evidence, const wire::DiskInfo& row,
                            const v1::DiskStatus& disk, const v1::GetStatusResponse& status) {
  if (std::ranges::find(status.nodes(), disk.node(), &v1::NodeStatus::name)->state() !=
      v1::COMPONENT_STATE_UP)
    return fmt::format("Start node {}, or restore its network.", disk.node());
  const auto is_refused = [&](const wire::DiskReport& report) {
    return report.id() == row.id() && report.is_refused();
  };
  if (std::ranges::any_of(evidence.node_reports.at(row.node())->disks(), is_refused))
    return kRefusedDiskAction;
  if (row.is_suspended()) return fmt::format("Run `twinstore node resume {}`.", disk.node());
  if (row.state_reason() == kSuspendedSiteReason) return "Follow the finding MIRRORING_SUSPENDED.";
  if (disk.state() != v1::COMPONENT_STATE_FAILED) {
    return fmt::format(
        "Check the disk's free space and the kernel log of {}. A disk that recovers is used again by itself. "
        "To rebuild its copies elsewhere now, run `twinstore disk drain {}`.",
        disk.node(), disk.name());
  }
  return fmt::format("{} `twinstore disk replace {}`, and mount an empty file system at its directory.",
                     disk.volumes().empty() && disk.commit_logs().empty() && !status.is_map_unconfirmed()
                         ? "No volume depends on it. Run"
                         : "Keep its data until its copies are rebuilt. Then run",
                     disk.name());
}

// Also sets the backups of `status`.
void add_restore_finding(const ClusterMap& map, v1::GetStatusResponse& status) {
  std::vector<std::string> names;
  // A prefix may hold personal data, which a monitor token must not see.
  for (const v1::Restore* restore : list_blocking_restores(map.get_settings().restores()))
    names.push_back(fmt::format("to version {}", restore->source_version()));
  add_name_finding(status, "RESTORE_UNFINISHED", v1::HEALTH_DEGRADED,
                   "Restores whose keys refuse other writes",
                   "Wait for `twinstore backup restore`, or run it again if it was interrupted.", names);
}

void add_backup_findings(const ClusterMap& map, const StatusEvidence& evidence,
                         v1::GetStatusResponse& status) {
  constexpr Duration kMaxBackupAge = 5min;
  Timestamp now = 0;
  for (const auto& [node, report] : evidence.node_reports) now = std::max(now, report->timestamp());
  std::vector<std::string> names;
  std::vector<std::string> damaged_names;
  for (const v1::ContinuousBackup& row : map.get_settings().backups()) {
    v1::ContinuousBackup& backup = *status.add_backups() = row;
    if (row.is_newest_base_damaged()) damaged_names.push_back(row.name());
    // A backup reports only through an active controller.
    if (now == 0 || evidence.active_controller == 0) continue;
    // While its first base is being copied, it only has to keep up with the changes.
    const Timestamp version = row.restorable_version() != 0 ? row.restorable_version() : row.saved_version();
    const Duration age = std::max<Duration>((now - std::min(now, version)) * 1us,
                                            evidence.get_min_age ? evidence.get_min_age(version) : 0s);
    if (row.restorable_version() != 0) backup.set_age_seconds(age / 1s);
    if (age > kMaxBackupAge) names.push_back(row.name());
  }
  add_name_finding(
      status, "BACKUP_BEHIND", v1::HEALTH_DEGRADED, "Continuous backups that lack the last 5 minutes",
      "Check the output of `twinstore backup follow`, or run `twinstore backup forget NAME` if it has ended.",
      names);
  add_name_finding(status, "BACKUP_DAMAGED", v1::HEALTH_DEGRADED,
                   "Continuous backups whose newest base or changes are damaged",
                   "Check the backup's store. `twinstore backup follow` is copying a new base.",
                   damaged_names);
}

void add_split_finding(const ClusterMap& map, v1::GetStatusResponse& status) {
  const auto is_unfinished = [&](VolumeId id) {
    const wire::VolumeInfo* volume = map.find_volume(id);
    return volume == nullptr || volume->has_foreign_cells() || map.is_split_pending(id);
  };
  add_name_finding(status, "KEYSPACES_SPLITTING", v1::HEALTH_OK,
                   "Keyspaces with volumes that have yet to finish a split",
                   "None. A volume splits when its copies are in sync and their disks have room.",
                   list_names(map.get_settings().keyspaces(), [&](const wire::KeyspaceInfo& keyspace) {
                     return keyspace.split_count() > 0 &&
                            std::ranges::any_of(map.list_keyspace_volumes(keyspace), is_unfinished);
                   }));
  std::vector<std::string> misforked;
  for (const auto& [id, volume] : map.get_volumes()) {
    if (volume.last_scrub().are_all_misforked()) misforked.push_back(std::to_string(id));
  }
  add_name_finding(status, "VOLUMES_MISFORKED", v1::HEALTH_OK,
                   "Volumes that lack records, because release 0.3.0 forked all their copies wrongly",
                   "Restore the missing records from a backup, as the runbook describes.", misforked);
}

}  // namespace

std::string summarize_names(const std::vector<std::string>& names) {
  constexpr size_t kMaxListedCount = 8;
  const size_t count = std::min(names.size(), kMaxListedCount);
  std::string text = fmt::format("{}", fmt::join(names.begin(), names.begin() + count, ", "));
  if (count < names.size()) text += fmt::format(" and {} more", names.size() - count);
  return text;
}

std::string format_volume_count(const std::set<VolumeId>& ids) {
  const size_t log_count = std::ranges::count_if(ids, is_commit_log);
  if (log_count == 0) return fmt::format("{} volumes", ids.size());
  if (log_count == ids.size()) return fmt::format("{} commit logs", log_count);
  return fmt::format("{} volumes and {} commit logs", ids.size() - log_count, log_count);
}

std::string summarize_volumes(const std::set<VolumeId>& ids) {
  std::array<std::vector<std::string>, 2> names;
  for (const VolumeId id : ids) names[is_commit_log(id) ? 1 : 0].push_back(std::to_string(id));
  return summarize_names(names[0]) + (names[0].empty() || names[1].empty() ? "" : "; ") +
         summarize_names(names[1]);
}

void add_health_findings(const ClusterMap& map, const StatusEvidence& evidence,
                         v1::GetStatusResponse& status) {
  const bool has_conflict = std::ranges::any_of(
      evidence.node_reports, [](const auto& entry) { return entry.second->has_map_conflict(); });
  if (has_conflict || evidence.has_map_conflict) {
    add_finding(
        status, "MAP_CONFLICT", v1::HEALTH_CRITICAL,
        "A process holds a cluster map that is newer than, or forked from, the stored one",
        "Leave every node running. Stop all controllers but one, and run `twinstore controller "
        "recover` on that one. If each site has declared the other lost, follow the runbook instead.");
  }
  size_t expected_volume_count = map.get_splits().get_child_count();
  for (const auto& keyspace : map.get_settings().keyspaces())
    expected_volume_count += keyspace.volume_count();
  if (map.get_commit_logs().empty() || map.get_volumes().size() < expected_volume_count) {
    add_finding(status, "STARTING", v1::HEALTH_UNKNOWN,
                "The cluster map, the commit logs or some volumes do not exist yet",
                "Start every controller and node.");
  }
  add_split_finding(map, status);
  add_service_findings(map, evidence, status);
  add_controller_findings(map, evidence, status);
  add_commit_log_findings(evidence, status);
  add_volume_findings(status);
  add_component_findings(status);
  add_backup_findings(map, evidence, status);
  add_restore_finding(map, status);
  add_slow_node_finding(map, evidence, status);
  add_index_finding(map, evidence, status);
  for (const auto& [site, description] : evidence.slow_sites)
    *status.add_findings() = make_slow_site_finding(get_site_name(map, site), description);
  add_identity_findings(map, evidence, status);
  add_value_findings(map, evidence, status);
  add_snapshot_finding(evidence, status);
  add_shared_machine_finding(map, evidence, status);
  auto disk = status.mutable_disks()->begin();
  for (const auto& [id, row] : map.get_disks()) {
    if (disk->state() != v1::COMPONENT_STATE_UP)
      disk->set_action(get_disk_action(evidence, row, *disk, status));
    ++disk;
  }

  rank_findings(status);
}

}  // namespace twinstore
