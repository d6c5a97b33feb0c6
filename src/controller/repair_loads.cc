#include "controller/repair_loads.h"

#include <ranges>

namespace twinstore {
namespace {

// A move costs an epoch, and later one for balance. A shorter backlog is not worth that.
constexpr uint64_t kMinBacklogSeconds = 5;
// After a move, the source has had this many times the target's pending bytes. Equal nodes then never trade.
constexpr uint64_t kMinLoadRatio = 2;

bool is_fetching(const wire::Member* member) {
  return member != nullptr && !member->is_in_sync() && !member->is_log_only();
}

}  // namespace

RepairLoads::RepairLoads(const ClusterMap& map, const ClusterView& view) : map_(map) {
  std::map<NodeId, const wire::RepairReport*> reports;
  for (const auto& [id, disk] : map.get_disks()) {
    const wire::RepairReport* report = view.disks[id].repairs;
    if (report == nullptr) continue;
    reports[disk.node()] = report;
    if (report->backlog_seconds() >= kMinBacklogSeconds &&
        (report->is_limited_by_storing() || view.slow_nodes.contains(disk.node())))
      backlog_seconds_[disk.node()] = report->backlog_seconds();
  }
  if (backlog_seconds_.empty()) return;
  count_pending_bytes(reports);
  // The second half of a queue has made the least progress, and has the lowest priority.
  for (const NodeId node : backlog_seconds_ | std::views::keys) {
    uint64_t later_bytes = 0;
    for (const wire::RepairReport::Copy& copy : reports.at(node)->copies() | std::views::reverse) {
      const wire::VolumeInfo* volume = map.find_volume(copy.volume());
      if (volume == nullptr || !is_fetching(find_member(volume->config(), copy.disk()))) continue;
      if (2 * later_bytes >= get_pending_bytes(copy.disk())) break;
      later_bytes += copy.remaining_bytes();
      if (copy.total_bytes() != 0) copies_[{copy.volume(), copy.disk()}] = &copy;
    }
  }
}

// The map has every move at once. A report lacks the copies that are new, or that wait for another.
void RepairLoads::count_pending_bytes(const std::map<NodeId, const wire::RepairReport*>& reports) {
  std::map<std::pair<VolumeId, DiskId>, uint64_t> remaining_bytes;
  std::map<VolumeId, uint64_t> total_bytes;
  for (const wire::RepairReport* report : reports | std::views::values) {
    for (const wire::RepairReport::Copy& copy : report->copies()) {
      if (copy.remaining_bytes() != 0) remaining_bytes[{copy.volume(), copy.disk()}] = copy.remaining_bytes();
      if (copy.total_bytes() != 0) total_bytes[copy.volume()] = copy.total_bytes();
    }
  }
  uint64_t mean_bytes = 0;
  for (const uint64_t bytes : total_bytes | std::views::values) mean_bytes += bytes / total_bytes.size();
  for (const auto& [id, volume] : map_.get_volumes()) {
    const auto total = total_bytes.find(id);
    for (const wire::Member& member : volume.config().members()) {
      if (!is_fetching(&member)) continue;
      const auto remaining = remaining_bytes.find({id, member.disk()});
      const uint64_t unreported_bytes = total != total_bytes.end() ? total->second : mean_bytes;
      pending_bytes_[get_node(member.disk())] +=
          remaining != remaining_bytes.end() ? remaining->second : unreported_bytes;
    }
  }
}

uint64_t RepairLoads::get_pending_bytes(DiskId disk) const {
  const auto found = pending_bytes_.find(get_node(disk));
  return found == pending_bytes_.end() ? 0 : found->second;
}

bool RepairLoads::is_move_useful(VolumeId volume, DiskId source, DiskId target) const {
  const auto target_backlog = backlog_seconds_.find(get_node(target));
  if (target_backlog != backlog_seconds_.end() &&
      kMinLoadRatio * target_backlog->second > backlog_seconds_.at(get_node(source)))
    return false;
  return kMinLoadRatio * (get_pending_bytes(target) + copies_.at({volume, source})->total_bytes()) <=
         get_pending_bytes(source);
}

void RepairLoads::record_move(VolumeId volume, DiskId source, DiskId target) {
  const wire::RepairReport::Copy& copy = *copies_.extract({volume, source}).mapped();
  pending_bytes_[get_node(source)] -= std::min(get_pending_bytes(source), copy.remaining_bytes());
  pending_bytes_[get_node(target)] += copy.total_bytes();
}

}  // namespace twinstore
