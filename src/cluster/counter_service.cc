#include "cluster/counter_service.h"

#include <algorithm>

namespace twinstore {
namespace {

class VolumeServiceAssessor {
 public:
  VolumeServiceAssessor(const ClusterMap& map, const StatusEvidence& evidence)
      : map_(map), evidence_(evidence) {
    for (const auto& [node, report] : evidence.node_reports) {
      for (const NodeId peer : report->unreachable_nodes()) ++unreachable_counts_[peer];
      for (const wire::DiskReport& disk : report->disks()) disk_reports_[disk.id()] = &disk;
    }
  }

  [[nodiscard]] v1::ServiceState get_state(const v1::VolumeStatus& volume) const {
    if (volume.has_healthy_copies() && volume.healthy_copies() == 0) return v1::SERVICE_STATE_STOPPED;
    const NodeId owner = map_.find_owner_node(volume.id());
    const auto report = evidence_.node_reports.find(owner);
    if (report == evidence_.node_reports.end()) {
      // An active controller is about to replace an unreachable owner.
      const auto count = unreachable_counts_.find(owner);
      const bool is_stopped = evidence_.active_controller == 0 && count != unreachable_counts_.end() &&
                              count->second == evidence_.node_reports.size();
      return is_stopped ? v1::SERVICE_STATE_STOPPED : v1::SERVICE_STATE_UNKNOWN;
    }
    if (report->second->map_revision() == 0 ||
        std::ranges::binary_search(report->second->service().stopped_volumes(), volume.id()))
      return v1::SERVICE_STATE_STOPPED;
    return are_writes_blocked(volume) ? v1::SERVICE_STATE_PARTIAL : v1::SERVICE_STATE_SERVED;
  }

 private:
  [[nodiscard]] bool are_writes_blocked(const v1::VolumeStatus& volume) const {
    if (volume.health() == v1::HEALTH_CRITICAL && volume.write_domain_count() < 2) return true;
    if (map_.get_volume(volume.id()).size() >= wire::VOLUME_SIZE_FULL) return true;
    return std::ranges::any_of(
        map_.get_volume(volume.id()).config().members(), [&](const wire::Member& member) {
          if (map_.get_disk(member.disk()).is_full() && !is_commit_log(volume.id())) return true;
          // A write waits for every member, and only an active controller evicts one.
          const auto report = disk_reports_.find(member.disk());
          if (evidence_.active_controller != 0 || report == disk_reports_.end()) return false;
          const v1::ComponentState state = get_reported_state(*report->second, member.incarnation());
          return state == v1::COMPONENT_STATE_DOWN || state == v1::COMPONENT_STATE_FAILED;
        });
  }

  const ClusterMap& map_;
  const StatusEvidence& evidence_;
  // By node, the number of reporting nodes that cannot reach it.
  std::map<NodeId, size_t> unreachable_counts_;
  std::map<DiskId, const wire::DiskReport*> disk_reports_;
};

// The best state among the commit logs, because any one of them can commit a transaction.
v1::ServiceState assess_commit_logs(const VolumeServiceAssessor& assessor, v1::GetStatusResponse& status) {
  std::map<v1::ServiceState, uint32_t> counts;
  for (v1::VolumeStatus& log : *status.mutable_commit_logs()) {
    log.set_service(assessor.get_state(log));
    ++counts[log.service()];
  }
  status.mutable_commit_log_summary()->set_unavailable_count(counts[v1::SERVICE_STATE_PARTIAL] +
                                                             counts[v1::SERVICE_STATE_STOPPED]);
  if (counts[v1::SERVICE_STATE_SERVED] > 0) return v1::SERVICE_STATE_SERVED;
  return counts[v1::SERVICE_STATE_UNKNOWN] > 0 ? v1::SERVICE_STATE_UNKNOWN : v1::SERVICE_STATE_PARTIAL;
}

void set_state(const v1::GetStatusResponse& status, v1::CounterService& counters) {
  const int volume_count = status.volumes_size();
  std::vector<std::string> problems;
  if (counters.stopped_volume_count() > 0)
    problems.push_back(
        fmt::format("{} of {} volumes are stopped", counters.stopped_volume_count(), volume_count));
  if (counters.read_only_volume_count() > 0)
    problems.push_back(
        fmt::format("{} of {} volumes take no writes", counters.read_only_volume_count(), volume_count));
  const auto locked_count = std::ranges::count_if(status.volumes(), [](const v1::VolumeStatus& volume) {
    return volume.blocked_transaction_count() > 0;
  });
  if (locked_count > 0)
    problems.push_back(fmt::format("{} of {} volumes have locked records", locked_count, volume_count));
  if (counters.refused_count() > 0 || are_counters_failing(counters)) {
    problems.push_back(fmt::format("in the last {} s, {} requests succeeded, {} were refused and {} failed",
                                   kCounterWindow / 1s, counters.succeeded_count(), counters.refused_count(),
                                   counters.failed_count()));
  }
  const char* verdict = "Counters are being served";
  if (volume_count > 0 && std::cmp_equal(counters.stopped_volume_count(), volume_count)) {
    counters.set_state(v1::SERVICE_STATE_STOPPED);
    verdict = "Counters are not being served";
  } else if (!problems.empty()) {
    counters.set_state(v1::SERVICE_STATE_PARTIAL);
    verdict = "Counters are only partly served";
  } else if (volume_count == 0 || counters.unknown_volume_count() > 0) {
    verdict = "It is unknown whether counters are being served";
  } else {
    counters.set_state(v1::SERVICE_STATE_SERVED);
  }
  if (counters.unknown_volume_count() > 0)
    problems.push_back(fmt::format("the owners of {} of {} volumes, or of every commit log, do not report",
                                   counters.unknown_volume_count(), volume_count));
  if (const uint32_t count = status.commit_log_summary().unavailable_count(); count > 0)
    problems.push_back(fmt::format("{} of {} commit logs do not serve", count, status.commit_logs_size()));
  if (counters.short_timeout_failed_count() > 0)
    problems.push_back(fmt::format("{} requests failed with a timeout under the minimum of {} ms",
                                   counters.short_timeout_failed_count(), kMinCounterTimeout / 1ms));
  std::string message = verdict;
  // The nodes beyond a partition may have a quorum and a later map.
  if (status.is_map_unconfirmed() && counters.reporting_node_count() > 0 &&
      std::cmp_less(counters.reporting_node_count(), status.nodes_size()))
    message += fmt::format(" by the {} of {} nodes that report", counters.reporting_node_count(),
                           status.nodes_size());
  if (!problems.empty()) message += fmt::format(": {}", fmt::join(problems, "; "));
  counters.set_message(std::move(message));
}

}  // namespace

void add_counter_service(const ClusterMap& map, const StatusEvidence& evidence,
                         v1::GetStatusResponse& status) {
  v1::CounterService& counters = *status.mutable_counters();
  const VolumeServiceAssessor assessor(map, evidence);
  const v1::ServiceState commit_state = assess_commit_logs(assessor, status);
  std::map<v1::ServiceState, uint32_t> volume_counts;
  for (v1::VolumeStatus& volume : *status.mutable_volumes()) {
    const v1::ServiceState state = assessor.get_state(volume);
    volume.set_service(state == v1::SERVICE_STATE_SERVED ? commit_state : state);
    ++volume_counts[volume.service()];
  }
  counters.set_served_volume_count(volume_counts[v1::SERVICE_STATE_SERVED]);
  counters.set_read_only_volume_count(volume_counts[v1::SERVICE_STATE_PARTIAL]);
  counters.set_stopped_volume_count(volume_counts[v1::SERVICE_STATE_STOPPED]);
  counters.set_unknown_volume_count(volume_counts[v1::SERVICE_STATE_UNKNOWN]);
  status.mutable_summary()->set_unavailable_count(counters.read_only_volume_count() +
                                                  counters.stopped_volume_count());
  counters.set_reporting_node_count(evidence.node_reports.size());
  for (const auto& [node, report] : evidence.node_reports) {
    counters.set_short_timeout_failed_count(counters.short_timeout_failed_count() +
                                            report->service().short_timeout_failed_count());
    counters.set_succeeded_count(counters.succeeded_count() + report->service().succeeded_count());
    counters.set_refused_count(counters.refused_count() + report->service().refused_count());
    counters.set_failed_count(counters.failed_count() + report->service().failed_count());
  }
  set_state(status, counters);
}

bool are_counters_failing(const v1::CounterService& counters) {
  return 100 * counters.failed_count() > counters.succeeded_count() + counters.failed_count();
}

}  // namespace twinstore
