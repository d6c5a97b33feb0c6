#include "cluster/status.h"

#include <algorithm>

#include "cluster/controller_votes.h"
#include "cluster/counter_service.h"
#include "cluster/disk_history.h"
#include "cluster/failure_domains.h"
#include "cluster/feature_level.h"
#include "cluster/generation.h"
#include "cluster/health_findings.h"
#include "cluster/keyspace_sizes.h"
#include "cluster/outvoted_copy.h"
#include "cluster/placement.h"
#include "cluster/repair_priority.h"
#include "cluster/settings_status.h"
#include "cluster/site_condition.h"
#include "cluster/site_readiness.h"
#include "common/text.h"

namespace twinstore {
namespace {

// A disk with a longer stall is no evidence of a working copy, even if it has not been evicted.
constexpr uint32_t kMaxHealthyStallMicros = 1'000'000;
// A working disk finishes a write or a probe more often than this, unless its node was paused.
constexpr uint32_t kMaxEvidenceAgeMicros = 2 * kMaxHealthyStallMicros;

bool is_stalled(const wire::DiskReport& report) {
  return std::max(report.stall_us(), report.io_stall_us()) >= kMaxHealthyStallMicros;
}

// Copies are fetched concurrently, so the total takes as long as the slowest, and is unknown if any part is.
void add_repair(const v1::RepairEstimate& part, auto& status) {
  const bool is_known =
      part.remaining_seconds() != 0 && (!status.has_repair() || status.repair().remaining_seconds() != 0);
  v1::RepairEstimate& total = *status.mutable_repair();
  total.set_remaining_bytes(total.remaining_bytes() + part.remaining_bytes());
  total.set_remaining_seconds(is_known ? std::max(total.remaining_seconds(), part.remaining_seconds()) : 0);
}

using RepairEstimates = std::map<std::pair<VolumeId, DiskId>, v1::RepairEstimate>;

// The copies that cross the link form one queue for all nodes, so no node can estimate their time.
RepairEstimates estimate_repairs(const StatusEvidence& evidence) {
  RepairEstimates estimates;
  std::multimap<std::pair<uint32_t, VolumeId>, v1::RepairEstimate*> link_queue;
  uint64_t link_rate = 0;
  for (const auto& [node, report] : evidence.node_reports) {
    link_rate += report->repairs().link_bytes_per_second();
    for (const wire::RepairReport::Copy& copy : report->repairs().copies()) {
      v1::RepairEstimate& estimate = estimates[{copy.volume(), copy.disk()}];
      estimate.set_remaining_bytes(copy.remaining_bytes());
      estimate.set_remaining_seconds(copy.remaining_seconds());
      if (copy.has_link_priority())
        link_queue.emplace(std::pair(copy.link_priority(), copy.volume()), &estimate);
    }
  }
  uint64_t queued_bytes = 0;
  for (const auto& [rank, estimate] : link_queue) {
    queued_bytes += estimate->remaining_bytes();
    if (link_rate != 0) estimate->set_remaining_seconds(1 + queued_bytes / link_rate);
  }
  return estimates;
}

class StatusBuilder {
 public:
  StatusBuilder(const ClusterMap& map, const StatusEvidence& evidence)
      : map_(map), evidence_(evidence), placement_(map), repairs_(estimate_repairs(evidence)) {
    for (const auto& [node, report] : evidence.node_reports) {
      for (const auto& disk : report->disks()) disk_reports_[disk.id()] = &disk;
      for (const auto& volume : report->volumes()) {
        if (map.find_owner_node(volume.id()) == node) volume_reports_[volume.id()] = &volume;
      }
      for (const auto& volume : report->blocked_volumes()) {
        if (map.find_owner_node(volume.id()) == node)
          blocked_counts_[volume.id()] = volume.transaction_count();
      }
    }
  }

  v1::GetStatusResponse build() {
    status_.set_map_revision(map_.get_revision());
    status_.set_is_map_unconfirmed(evidence_.is_map_unconfirmed);
    const wire::ClusterSettings& settings = map_.get_settings();
    status_.set_cluster_id(settings.cluster_id());
    status_.set_feature_level(get_feature_level(settings));
    if (settings.has_winner_site()) status_.set_winner_site(get_site_name(map_, settings.winner_site()));
    for (const auto& [id, log] : map_.get_commit_logs()) add_commit_log(log);
    for (const auto& [id, volume] : map_.get_volumes()) {
      v1::VolumeStatus& status = *status_.add_volumes();
      fill_volume(volume, status, *status_.mutable_summary());
      count_needed_copies(volume, status);
    }
    for (const auto& [id, disk] : map_.get_disks()) add_disk(disk);
    add_disk_volumes();
    for (const auto& [id, node] : map_.get_nodes()) add_node(node);
    if (map_.get_revision() > 0) {
      add_site(0);
      add_site(1);
    }
    add_controllers();
    status_.set_link_state(get_link_state(map_, evidence_));
    add_failover_readiness(map_, evidence_, up_disks_, status_);
    add_counter_service(map_, evidence_, status_);
    add_settings(map_, evidence_, status_);
    add_keyspace_sizes(map_, evidence_, status_);
    add_health_findings(map_, evidence_, status_);
    return std::move(status_);
  }

 private:
  [[nodiscard]] const wire::DiskReport* find_disk_report(DiskId disk) const {
    const auto report = disk_reports_.find(disk);
    return report == disk_reports_.end() ? nullptr : report->second;
  }

  // Whether the disk works in `incarnation`.
  [[nodiscard]] v1::ComponentState get_incarnation_state(DiskId disk, Incarnation incarnation) const {
    const wire::DiskReport* report = find_disk_report(disk);
    if (report == nullptr) {
      const bool is_known =
          evidence_.active_controller != 0 && map_.get_disk(disk).state() != wire::DISK_STATE_UP;
      return is_known ? v1::COMPONENT_STATE_DOWN : v1::COMPONENT_STATE_UNKNOWN;
    }
    return get_reported_state(*report, incarnation);
  }

  [[nodiscard]] v1::ComponentState get_disk_state(const wire::DiskInfo& disk) const {
    const v1::ComponentState state = get_incarnation_state(disk.id(), disk.incarnation());
    if (state == v1::COMPONENT_STATE_UNKNOWN) return state;
    if (disk.state() == wire::DISK_STATE_FAILED) return v1::COMPONENT_STATE_FAILED;
    return state == v1::COMPONENT_STATE_UP && disk.state() != wire::DISK_STATE_UP ? v1::COMPONENT_STATE_DOWN
                                                                                  : state;
  }

  // The map has no reason before the eviction, which needs a quorum.
  [[nodiscard]] std::string get_disk_reason(const wire::DiskInfo& disk, v1::ComponentState state) const {
    const wire::DiskReport* report = find_disk_report(disk.id());
    if (state == v1::COMPONENT_STATE_UNKNOWN)
      return report == nullptr ? "its node does not report" : "no recent write or probe";
    if (!disk.state_reason().empty() || report == nullptr) return disk.state_reason();
    if (report->is_failed()) return quote_text(report->error());
    if (report->incarnation() == 0) return "not open";
    return is_stalled(*report) ? "hung" : "not registered";
  }

  v1::ReplicaStatus& add_replica(v1::VolumeStatus& volume, DiskId disk, v1::ReplicaState state) const {
    v1::ReplicaStatus& replica = *volume.add_replicas();
    replica.set_disk(map_.get_disk(disk).name());
    replica.set_site(get_site_name(map_, map_.get_disk_site(disk)));
    replica.set_disk_group(map_.get_disk(disk).group());
    replica.set_state(state);
    return replica;
  }

  void add_awaited_disks(const wire::VolumeInfo& volume, v1::VolumeStatus& status,
                         bool has_live_owner) const {
    std::set<DiskId> disks = list_absent_disks(map_, volume);
    if (!has_live_owner) {
      for (const wire::Member& member : volume.config().members()) {
        if (get_disk_state(map_.get_disk(member.disk())) != v1::COMPONENT_STATE_UP)
          disks.insert(member.disk());
      }
    } else if (const auto report = volume_reports_.find(volume.id()); report != volume_reports_.end()) {
      disks.insert(report->second->awaited_disks().begin(), report->second->awaited_disks().end());
    }
    // A site's disks in the row of every volume would make the status too large.
    if (is_commit_log(volume.id()) || disks.empty()) disks.merge(list_disks_without_inventory(map_, volume));
    for (const DiskId id : disks) {
      if (const wire::DiskInfo* disk = map_.find_disk(id)) status.add_awaited_disks(disk->name());
    }
  }

  void add_scrub(const wire::ScrubResult& scrub, v1::VolumeStatus& status, v1::VolumeSummary& summary) const {
    if (scrub.time_seconds() == 0) return;
    status.set_last_scrub_seconds(scrub.time_seconds());
    for (const DiskId id : scrub.mismatched_disks()) {
      if (const auto* disk = map_.find_disk(id)) status.add_mismatched_disks(disk->name());
    }
    if (summary.scrubbed_count() == 0 || scrub.time_seconds() < summary.oldest_scrub_seconds())
      summary.set_oldest_scrub_seconds(scrub.time_seconds());
    summary.set_scrubbed_count(summary.scrubbed_count() + 1);
  }

  void add_replica_repair(DiskId disk, v1::ReplicaStatus& replica, v1::VolumeStatus& volume,
                          v1::VolumeSummary& summary) const {
    const auto copy = repairs_.find({volume.id(), disk});
    if (copy == repairs_.end()) return;
    const v1::RepairEstimate& repair = *replica.mutable_repair() = copy->second;
    add_repair(repair, volume);
    add_repair(repair, summary);
  }

  // A volume that is not serving may need the copies on disks that are no longer its members.
  void count_needed_copies(const wire::VolumeInfo& volume, const v1::VolumeStatus& status) {
    if (status.is_activated() && status.healthy_copies() > 0) return;
    std::set<std::string_view> names(status.awaited_disks().begin(), status.awaited_disks().end());
    for (const DiskId id : get_copy_disks(volume)) {
      if (const wire::DiskInfo* disk = map_.find_disk(id)) names.insert(disk->name());
    }
    for (const wire::Member& member : volume.config().members())
      names.erase(map_.get_disk(member.disk()).name());
    for (const std::string_view name : names) {
      NeededCopies& copies = needed_copies_[name];
      ++(is_commit_log(volume.id()) ? copies.log_count : copies.volume_count);
    }
  }

  void add_commit_log(const wire::VolumeInfo& log) {
    v1::VolumeStatus& status = *status_.add_commit_logs();
    fill_volume(log, status, *status_.mutable_commit_log_summary());
    count_needed_copies(log, status);
    if (const wire::NodeInfo* node = map_.find_node(log.home_node())) status.set_home_node(node->name());
  }

  // A volume's latest writes may be in any commit log that it has not excluded.
  void limit_survivable_failures(v1::VolumeStatus& volume) const {
    const wire::DiskReport* report = find_disk_report(map_.get_volume(volume.id()).config().owner());
    bool has_unknown_log = false;
    for (const v1::VolumeStatus& log : status_.commit_logs()) {
      if (has_excluded_log(report, volume.id(), log.id())) continue;
      if (!log.has_survivable_failure_count()) {
        has_unknown_log = true;
      } else if (log.survivable_failure_count() <= volume.survivable_failure_count()) {
        volume.set_survivable_failure_count(log.survivable_failure_count());
      }
    }
    if (has_unknown_log && volume.survivable_failure_count() > 0) volume.clear_survivable_failure_count();
  }

  void fill_volume(const wire::VolumeInfo& volume, v1::VolumeStatus& status,
                   v1::VolumeSummary& summary) const {
    const wire::VolumeConfig& config = volume.config();
    status.set_id(volume.id());
    if (const auto* keyspace = map_.find_volume_keyspace(volume.id())) status.set_keyspace(keyspace->name());
    status.set_repair_priority(static_cast<v1::RepairPriority>(
        v1::REPAIR_PRIORITY_NORMAL + static_cast<int>(get_repair_priority(map_, volume.id()))));
    status.set_epoch(config.epoch());
    status.set_is_activated(volume.activated_epoch() == config.epoch());
    status.set_target_copies(2 * map_.get_settings().copies_per_site());
    if (config.owner() != 0) {
      status.set_owner_disk(map_.get_disk(config.owner()).name());
      status.set_owner_site(get_site_name(map_, map_.get_disk_site(config.owner())));
      status.set_is_owner_home(map_.get_disk_site(config.owner()) == map_.get_home_site(volume.id()));
    }

    add_scrub(volume.last_scrub(), status, summary);
    if (const auto blocked = blocked_counts_.find(volume.id()); blocked != blocked_counts_.end())
      status.set_blocked_transaction_count(blocked->second);

    DiskList healthy;
    DiskList writable;
    bool has_unknown_member = false;
    for (const wire::Member& member : config.members()) {
      const v1::ComponentState disk_state = get_incarnation_state(member.disk(), member.incarnation());
      v1::ReplicaState state = v1::REPLICA_STATE_STALE;
      if (disk_state == v1::COMPONENT_STATE_UNKNOWN || evidence_.is_map_unconfirmed) {
        state = v1::REPLICA_STATE_UNKNOWN;
        has_unknown_member = true;
      } else if (disk_state == v1::COMPONENT_STATE_UP) {
        state = member.is_in_sync() ? v1::REPLICA_STATE_IN_SYNC : v1::REPLICA_STATE_SYNCING;
        writable.push_back(member.disk());
      }
      if (state == v1::REPLICA_STATE_IN_SYNC && is_usable_copy(volume, member))
        healthy.push_back(member.disk());
      summary.set_syncing_replica_count(summary.syncing_replica_count() + (member.is_in_sync() ? 0 : 1));
      summary.set_log_only_replica_count(summary.log_only_replica_count() + (member.is_log_only() ? 1 : 0));
      v1::ReplicaStatus& replica = add_replica(status, member.disk(), state);
      replica.set_is_log_only(member.is_log_only());
      if (state == v1::REPLICA_STATE_SYNCING) add_replica_repair(member.disk(), replica, status, summary);
    }
    for (const wire::StaleCopy& copy : volume.stale())
      add_replica(status, copy.disk(), v1::REPLICA_STATE_STALE);

    const std::array<uint32_t, 2> site_copy_counts = placement_.count_site_machines(healthy);
    const auto set_count = [&](auto setter, size_t count) {
      if (count > 0 || !has_unknown_member) (status.*setter)(count);
    };
    set_count(&v1::VolumeStatus::set_healthy_copies, healthy.size());
    set_count(&v1::VolumeStatus::set_domain_count, count_failure_domains(map_, healthy));
    set_count(&v1::VolumeStatus::set_site_count,
              std::ranges::count_if(site_copy_counts, [](uint32_t count) { return count > 0; }));
    set_count(&v1::VolumeStatus::set_write_domain_count, count_failure_domains(map_, writable));
    set_count(&v1::VolumeStatus::set_survivable_failure_count, std::max(1U, status.domain_count()) - 1);
    if (!is_commit_log(volume.id())) limit_survivable_failures(status);
    const auto degraded = evidence_.degraded_durations.find(volume.id());
    set_count(&v1::VolumeStatus::set_degraded_seconds,
              degraded == evidence_.degraded_durations.end() ? 0 : degraded->second / 1s);
    status.set_lost_start_micros(volume.lost_period().start_micros());
    status.set_lost_end_micros(volume.lost_period().end_micros());
    if (healthy.empty() && !has_unknown_member) {
      add_awaited_disks(volume, status, std::ranges::count(writable, config.owner()) > 0);
    }

    const bool can_write = !healthy.empty() && status.write_domain_count() >= 2;
    if (has_unknown_member) {
      status.set_health(v1::HEALTH_UNKNOWN);
      summary.set_unknown_count(summary.unknown_count() + 1);
    } else if (healthy.size() <= 1 || !can_write || !status.mismatched_disks().empty()) {
      status.set_health(v1::HEALTH_CRITICAL);
      summary.set_critical_count(summary.critical_count() + 1);
    } else if (std::ranges::min(site_copy_counts) < map_.get_settings().copies_per_site() ||
               !status.is_activated() || std::ssize(writable) < config.members_size()) {
      status.set_health(v1::HEALTH_DEGRADED);
      summary.set_degraded_count(summary.degraded_count() + 1);
    } else {
      status.set_health(v1::HEALTH_OK);
      summary.set_healthy_count(summary.healthy_count() + 1);
    }
    summary.set_target_copies(status.target_copies());
    summary.set_volume_count(summary.volume_count() + 1);
    summary.set_away_owner_count(summary.away_owner_count() + (status.is_owner_home() ? 0 : 1));
    auto& histogram = *summary.mutable_count_by_healthy_copies();
    const int bucket_count = static_cast<int>(std::max(status.healthy_copies(), status.target_copies())) + 1;
    if (histogram.size() < bucket_count) histogram.Resize(bucket_count, 0);
    if (!has_unknown_member) ++histogram[static_cast<int>(healthy.size())];
  }

  void add_disk(const wire::DiskInfo& disk) {
    const DiskSlot& slot = placement_.get_slot(disk.id());
    v1::DiskStatus& status = *status_.add_disks();
    status.set_name(disk.name());
    status.set_node(map_.get_node(disk.node()).name());
    status.set_site(get_site_name(map_, slot.site));
    status.set_disk_group(disk.group());
    status.set_state(get_disk_state(disk));
    if (status.state() == v1::COMPONENT_STATE_UP) {
      up_disks_.insert(disk.id());
    } else {
      status.set_reason(get_disk_reason(disk, status.state()));
      missing_disks_[disk.id()] = &status;
    }
    const NeededCopies& needed = needed_copies_[disk.name()];
    status.set_commit_log_replica_count(slot.log_count + needed.log_count);
    status.set_replica_count(slot.replica_count + slot.leaving_count + needed.volume_count +
                             status.commit_log_replica_count());
    status.set_owned_volume_count(slot.owned_count);
    status.set_is_draining(disk.is_draining());
    if (const wire::DiskReport* report = find_disk_report(disk.id());
        report != nullptr && report->incarnation() != 0) {
      status.set_used_bytes(report->used_bytes());
      status.set_capacity_bytes(report->capacity_bytes());
      status.set_sync_latency_us(report->sync_latency_us());
      status.set_last_verification_micros(report->last_verification_micros());
      status.set_quarantined_bytes(report->quarantined_bytes());
    }
    node_totals_[disk.node()].owned_count += slot.owned_count;
    node_totals_[disk.node()].has_up_disk |= disk.state() == wire::DISK_STATE_UP;
    node_totals_[disk.node()].has_unfailed_disk |= status.state() != v1::COMPONENT_STATE_FAILED;
  }

  void add_disk_volumes() {
    if (missing_disks_.empty()) return;
    for (const auto& [id, volume] : map_.get_all_volumes()) {
      for (const DiskId disk : get_copy_disks(volume)) {
        if (const auto missing = missing_disks_.find(disk); missing != missing_disks_.end())
          is_commit_log(id) ? missing->second->add_commit_logs(id) : missing->second->add_volumes(id);
      }
    }
  }

  void add_node(const wire::NodeInfo& node) {
    v1::NodeStatus& status = *status_.add_nodes();
    status.set_name(node.name());
    status.set_site(get_site_name(map_, node.site()));
    status.set_machine(map_.get_machines().get_name(node.id()));
    status.set_client_url(node.client_url());
    status.set_owned_volume_count(node_totals_[node.id()].owned_count);
    const bool has_up_disk = node_totals_[node.id()].has_up_disk;
    const auto report = evidence_.node_reports.find(node.id());
    if (report == evidence_.node_reports.end()) {
      if (!has_up_disk && evidence_.active_controller != 0) status.set_state(v1::COMPONENT_STATE_DOWN);
      return;
    }
    status.set_version(report->second->version());
    status.set_max_feature_level(report->second->max_feature_level());
    status.set_map_revision(report->second->map_revision());
    status.set_unreachable_node_count(report->second->unreachable_nodes_size());
    const bool is_cut_off =
        !has_up_disk && node_totals_[node.id()].has_unfailed_disk && status.unreachable_node_count() > 0;
    status.set_state(is_cut_off ? v1::COMPONENT_STATE_DOWN : v1::COMPONENT_STATE_UP);
  }

  // Whether a site's disk groups could hold its `used_bytes` without the largest one.
  [[nodiscard]] bool has_rebuild_room(const std::map<std::string_view, uint64_t>& group_capacities,
                                      uint64_t used_bytes) const {
    const uint64_t copy_count = std::max(map_.get_settings().copies_per_site(), 1U);
    // A group holds at most one copy of each volume, so it cannot use more space than this.
    const uint64_t copy_bytes = used_bytes / copy_count;
    uint64_t total_bytes = 0;
    uint64_t largest_bytes = 0;
    for (const auto& [group, capacity] : group_capacities) {
      const uint64_t usable_bytes =
          std::min(copy_bytes, static_cast<uint64_t>(kFillingFraction * static_cast<double>(capacity)));
      total_bytes += usable_bytes;
      largest_bytes = std::max(largest_bytes, usable_bytes);
    }
    return group_capacities.size() > copy_count && total_bytes - largest_bytes >= copy_count * copy_bytes;
  }

  void add_site(SiteId site) {
    v1::SiteStatus& status = *status_.add_sites();
    status.set_name(get_site_name(map_, site));
    status.set_is_drained(map_.get_settings().has_drained_site() &&
                          map_.get_settings().drained_site() == site);
    std::set<std::string_view> groups;
    std::map<std::string_view, uint64_t> up_group_capacities;
    for (const v1::DiskStatus& disk : status_.disks()) {
      if (disk.site() != status.name()) continue;
      groups.insert(disk.disk_group());
      status.set_disk_count(status.disk_count() + 1);
      status.set_owned_volume_count(status.owned_volume_count() + disk.owned_volume_count());
      if (disk.state() == v1::COMPONENT_STATE_UNKNOWN)
        status.set_unknown_disk_count(status.unknown_disk_count() + 1);
      if (disk.state() != v1::COMPONENT_STATE_UP) continue;
      up_group_capacities[disk.disk_group()] += disk.capacity_bytes();
      status.set_up_disk_count(status.up_disk_count() + 1);
      status.set_used_bytes(status.used_bytes() + disk.used_bytes());
      status.set_capacity_bytes(status.capacity_bytes() + disk.capacity_bytes());
    }
    status.set_disk_group_count(groups.size());
    status.set_up_disk_group_count(up_group_capacities.size());
    const bool has_unknown_disk = status.unknown_disk_count() > 0;
    if (!has_unknown_disk)
      status.set_has_rebuild_room(has_rebuild_room(up_group_capacities, status.used_bytes()));
    const wire::MirroringSuspension* suspension = find_suspension(map_, site);
    if (suspension != nullptr) *status.mutable_mirroring_suspension() = describe_suspension(*suspension);
    const auto is_up = [&](DiskId disk) { return up_disks_.contains(disk); };
    if (suspension == nullptr && !is_site_impaired(map_, site, is_up)) {
      status.set_state(v1::COMPONENT_STATE_UP);
    } else if (!has_unknown_disk) {
      status.set_state(up_group_capacities.empty() ? v1::COMPONENT_STATE_DOWN : v1::COMPONENT_STATE_IMPAIRED);
    }
  }

  void add_controllers() {
    const std::set<PeerId> voters =
        evidence_.voters.empty() ? list_intended_voters(map_.get_settings()) : evidence_.voters;
    for (const wire::NodeInfo& controller : map_.get_settings().controllers()) {
      v1::ControllerStatus& status = *status_.add_controllers();
      status.set_name(controller.name());
      status.set_site(get_site_name(map_, controller.site()));
      status.set_is_voter(voters.contains(controller.id()));
      status.set_is_active(controller.id() == evidence_.active_controller);
      if (const auto live = evidence_.live_controllers.find(controller.id());
          live != evidence_.live_controllers.end()) {
        status.set_version(live->second);
        if (const auto report = evidence_.controller_reports.find(controller.id());
            report != evidence_.controller_reports.end())
          status.set_max_feature_level(report->second.max_feature_level());
        status.set_state(evidence_.voting_controllers.contains(controller.id())
                             ? v1::COMPONENT_STATE_UP
                             : v1::COMPONENT_STATE_IMPAIRED);
      } else if (evidence_.active_controller != 0) {
        status.set_state(v1::COMPONENT_STATE_DOWN);
      }
    }
  }

  struct NodeTotals {
    uint32_t owned_count = 0;
    bool has_up_disk = false;
    bool has_unfailed_disk = false;
  };

  struct NeededCopies {
    uint32_t volume_count = 0;
    uint32_t log_count = 0;
  };

  const ClusterMap& map_;
  const StatusEvidence& evidence_;
  const Placement placement_;
  std::map<DiskId, const wire::DiskReport*> disk_reports_;
  std::map<VolumeId, const wire::VolumeReport*> volume_reports_;
  std::map<VolumeId, uint32_t> blocked_counts_;
  const RepairEstimates repairs_;
  std::map<NodeId, NodeTotals> node_totals_;
  // By disk name. The keys point into `map_` and `status_`.
  std::map<std::string_view, NeededCopies> needed_copies_;
  std::set<DiskId> up_disks_;
  // The others.
  std::map<DiskId, v1::DiskStatus*> missing_disks_;
  v1::GetStatusResponse status_;
};

}  // namespace

bool is_filled_above(const wire::DiskReport& report, double fraction) {
  return report.capacity_bytes() > 0 &&
         static_cast<double>(report.used_bytes()) > fraction * static_cast<double>(report.capacity_bytes());
}

v1::GetStatusResponse build_status(const ClusterMap& map, const StatusEvidence& evidence,
                                   const v1::GetStatusRequest& request) {
  v1::GetStatusResponse status = StatusBuilder(map, evidence).build();
  if (request.omit_volumes()) {
    status.clear_volumes();
    status.clear_commit_logs();
  }
  return status;
}

v1::ComponentState get_reported_state(const wire::DiskReport& report, Incarnation incarnation) {
  if (report.is_failed()) return v1::COMPONENT_STATE_FAILED;
  const bool is_working = incarnation != 0 && report.incarnation() == incarnation && !is_stalled(report);
  if (!is_working) return v1::COMPONENT_STATE_DOWN;
  return report.evidence_age_us() < kMaxEvidenceAgeMicros ? v1::COMPONENT_STATE_UP
                                                          : v1::COMPONENT_STATE_UNKNOWN;
}

bool has_excluded_log(const wire::DiskReport* report, VolumeId volume, VolumeId log) {
  return report != nullptr && std::ranges::binary_search(report->excluded_logs(), log) &&
         std::ranges::binary_search(report->excluding_volumes(), volume);
}

v1::ListEventsResponse list_events(const ClusterMap& map, bool is_map_unconfirmed,
                                   const v1::ListEventsRequest& request) {
  v1::ListEventsResponse response;
  response.set_is_map_unconfirmed(is_map_unconfirmed);
  for (const wire::Event& event : map.get_events()) {
    if (event.revision() <= request.after_revision()) continue;
    if (request.is_audit_only() && event.token_name().empty()) continue;
    v1::Event& listed = *response.add_events();
    listed.set_map_revision(event.revision());
    listed.set_time_micros(event.wall_micros());
    listed.set_code(event.code());
    listed.set_message(event.message());
    listed.set_token_name(event.token_name());
    listed.set_earliest_start_micros(event.earliest_start_micros());
  }
  if (request.limit() != 0 && request.limit() < static_cast<uint32_t>(response.events_size())) {
    response.mutable_events()->DeleteSubrange(0, response.events_size() - static_cast<int>(request.limit()));
  }
  return response;
}

std::string get_site_name(const ClusterMap& map, SiteId site) {
  const auto& names = map.get_settings().site_names();
  return site < static_cast<SiteId>(names.size()) ? names[static_cast<int>(site)] : "witness";
}

}  // namespace twinstore
