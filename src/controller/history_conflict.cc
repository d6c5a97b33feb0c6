#include "controller/history_conflict.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/generation.h"

namespace twinstore {
namespace {

// A fenced node counts as stopped after this silence. It outlasts a pause and a new connection.
constexpr Duration kFencedNodeTimeout = 5s;

const wire::DiskReport* find_disk_report(const NodeRecord& record, DiskId disk) {
  const auto report = std::ranges::find(record.report.disks(), disk, &wire::DiskReport::id);
  return report == record.report.disks().end() ? nullptr : &*report;
}

}  // namespace

bool must_await_fenced_nodes(const ClusterMap& map, const ReportTable& reports, Time start_time, Time now) {
  const Revision first_revision = get_first_revision(get_generation(map.get_settings()));
  if (first_revision == 0) return false;
  bool has_awaited_node = false;
  for (const auto& [id, disk] : map.get_disks()) {
    const auto entry = reports.get_records().find(disk.node());
    if (entry == reports.get_records().end()) {
      has_awaited_node |= is_fenced(disk, disk.uuid()) && now - start_time < kFencedNodeTimeout;
      continue;
    }
    const NodeRecord& record = entry->second;
    const wire::DiskReport* report = find_disk_report(record, id);
    if (report == nullptr) continue;
    if (is_fenced(disk, report->uuid())) {
      const Revision revision =
          std::max(record.report.map_revision(), record.report.persisted_map_revision());
      has_awaited_node |=
          revision != 0 && revision < first_revision && now - record.receive_time < kFencedNodeTimeout;
    } else if (report->incarnation() != 0 && report->incarnation() == disk.incarnation() &&
               reports.find_current_record(disk.node(), now) != nullptr) {
      return false;
    }
  }
  return has_awaited_node;
}

}  // namespace twinstore
