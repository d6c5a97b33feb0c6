#include "controller/etcd/evidence_collector.h"

#include <xxhash.h>

#include <algorithm>

namespace twinstore {

void EvidenceCollector::record_status(Time now, const wire::SupervisorStatus& status) {
  controllers_[status.controller()] = {now, status};
}

void EvidenceCollector::record_relayed_status(Time now, const wire::SupervisorStatus& status) {
  if (is_controller(status.controller()) && status.controller() <= kLastControllerId)
    relayed_controllers_[status.controller()] = {now, status};
}

void EvidenceCollector::record_report(Time now, NodeId node, const wire::NodeReport& report) {
  NodeRecord& record =
      nodes_[node] = {.received_at = now,
                      .loaded_revision = report.map_revision(),
                      .persisted_revision = std::max(report.map_revision(), report.persisted_map_revision()),
                      .generation = report.generation()};
  for (const wire::DiskReport& disk : report.disks()) {
    if (disk.incarnation() != 0) record.disk_incarnations[disk.id()] = disk.incarnation();
  }
  highest_node_revision_ = std::max(highest_node_revision_, record.persisted_revision);
}

StartEvidence EvidenceCollector::collect_evidence(Time now, const wire::SupervisorStatus& self) const {
  StartEvidence evidence{.self = self.controller(),
                         .intended_voters = roster_.intended_voters,
                         .pinned_site = roster_.pinned_site,
                         .node_count = node_count_,
                         .highest_node_revision = highest_node_revision_};
  for (const ControllerSpec& controller : roster_.controllers)
    evidence.controller_sites[controller.id] = controller.site;
  for (const auto& [id, record] : controllers_) {
    if (now - record.received_at < kPresenceTimeout) evidence.present[id] = record.status;
  }
  evidence.present[evidence.self] = self;
  for (const auto& [node, record] : nodes_) {
    if (now - record.received_at >= node_timeout_) continue;
    ++evidence.reporting_node_count;
    // The topology may lack added nodes, and those of one emptied machine must not be a majority.
    evidence.node_count = std::max<size_t>(evidence.node_count, node);
    evidence.node_generation = std::max(evidence.node_generation, record.generation);
    if (record.loaded_revision > evidence.loaded_node_revision) {
      evidence.loaded_node_revision = record.loaded_revision;
      evidence.loaded_node = node;
    }
  }
  return evidence;
}

StartEvidence EvidenceCollector::add_relayed_statuses(Time now, StartEvidence evidence) const {
  for (const auto& [id, record] : relayed_controllers_) {
    if (now - record.received_at < kPresenceTimeout) evidence.present.try_emplace(id, record.status);
  }
  return evidence;
}

bool EvidenceCollector::do_nodes_follow(Time now, uint64_t generation) const {
  return std::ranges::all_of(nodes_, [&](const auto& entry) {
    return entry.second.generation >= generation || now - entry.second.received_at >= node_timeout_;
  });
}

std::map<DiskId, Incarnation> EvidenceCollector::list_unchanged_disks(uint64_t generation,
                                                                      Revision revision) const {
  std::map<DiskId, Incarnation> disks;
  for (const auto& [node, record] : nodes_) {
    if (record.generation == generation && record.persisted_revision <= revision)
      disks.insert(record.disk_incarnations.begin(), record.disk_incarnations.end());
  }
  return disks;
}

bool EvidenceCollector::is_leader_settled(Time now, uint64_t leader_id, uint64_t own_member_id) const {
  bool is_leader_heard = leader_id == own_member_id;
  for (const auto& [id, record] : controllers_) {
    if (now - record.received_at >= kLeaderSilenceTimeout) continue;
    if (record.status.leader_id() != 0 && record.status.leader_id() != leader_id) return false;
    is_leader_heard |= record.status.member_id() == leader_id && record.status.leader_id() == leader_id;
  }
  return leader_id != 0 && is_leader_heard;
}

std::string make_evidence_code(const StartEvidence& evidence) {
  // With a quorum the map keeps changing, so a code with its revision would expire before it is confirmed.
  const bool has_quorum =
      std::ranges::any_of(evidence.present, [](const auto& entry) { return entry.second.has_quorum(); });
  std::string facts = has_quorum ? "quorum" : std::to_string(evidence.highest_node_revision);
  // Each controller adopts the highest generation when it hears of it, so its own generation adds no fact.
  facts += fmt::format(" {}", find_highest_generation(evidence));
  for (const auto& [id, status] : evidence.present) facts += fmt::format(" {} {}", id, status.attempt_id());
  return fmt::format("{:08x}", XXH32(facts.data(), facts.size(), 0));
}

}  // namespace twinstore
