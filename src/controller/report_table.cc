#include "controller/report_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kMaxFormerProcessCount = 8;
constexpr size_t kMaxFailurePeriodCount = 64;

}  // namespace

bool ReportTable::add_report(const wire::NodeReport& report, bool is_direct, Time now) {
  timestamp_timer_.observe_timestamp(report.timestamp(), now);
  const auto [entry, is_first] = records_.try_emplace(report.node());
  NodeRecord& record = entry->second;
  if (is_direct) record.direct_receive_time = now;
  if (!is_first && report.process_id() == record.report.process_id()) {
    if (report.sequence() <= record.report.sequence()) return false;
  } else if (!is_first) {
    // Process ids have no order. The current process keeps the record while it reports. A former one
    // needs a long silence, which only happens if a delayed report displaced it.
    const bool is_former = std::ranges::count(record.former_process_ids, report.process_id()) > 0;
    const Duration required_silence =
        is_former ? 10 * timing_.suspicion_timeout : 2 * timing_.heartbeat_interval;
    if (now - record.receive_time < required_silence ||
        (is_former && now - record.former_report_time > timing_.suspicion_timeout)) {
      TWINSTORE_PROBE("controller.ignore_other_process");
      if (is_former) record.former_report_time = now;
      return false;
    }
    record.former_process_ids.push_back(record.report.process_id());
    if (record.former_process_ids.size() > kMaxFormerProcessCount) record.former_process_ids.pop_front();
    record.unreachable_since.clear();
  }
  std::map<NodeId, Time> unreachable_since;
  for (const NodeId node : report.unreachable_nodes()) {
    const auto known = record.unreachable_since.find(node);
    unreachable_since[node] = known == record.unreachable_since.end() ? now : known->second;
  }
  if (unreachable_since != record.unreachable_since) record.unreachable_change_time = now;
  record.unreachable_since = std::move(unreachable_since);
  if (is_first || report.process_id() != record.report.process_id()) record.process_start_time = now;
  wire::RepairReport repairs = std::move(*record.report.mutable_repairs());
  std::map<std::pair<DiskId, Incarnation>, wire::DiskUsage> usages;
  for (wire::DiskReport& disk : *record.report.mutable_disks()) {
    if (disk.has_usage()) usages[{disk.id(), disk.incarnation()}] = std::move(*disk.mutable_usage());
  }
  record.report = report;
  for (wire::DiskReport& disk : *record.report.mutable_disks()) {
    const auto usage = usages.find({disk.id(), disk.incarnation()});
    if (!disk.has_usage() && usage != usages.end()) *disk.mutable_usage() = std::move(usage->second);
  }
  if (!report.has_repairs()) *record.report.mutable_repairs() = std::move(repairs);
  if (report.service().has_latest_failures()) {
    const wire::ServiceReport::FailurePeriod& period = report.service().latest_failures();
    record.failure_periods[period.start_micros()] = period;
    if (record.failure_periods.size() > kMaxFailurePeriodCount)
      record.failure_periods.erase(record.failure_periods.begin());
  }
  record.receive_time = now;
  return true;
}

const NodeRecord* ReportTable::find_current_record(NodeId node, Time now) const {
  const auto entry = records_.find(node);
  const bool is_current =
      entry != records_.end() && now - entry->second.receive_time < timing_.suspicion_timeout;
  return is_current ? &entry->second : nullptr;
}

std::string ReportTable::describe_node(NodeId node, Time now) const {
  const auto record = records_.find(node);
  if (record == records_.end()) return "it has sent no report";
  const auto accuser_count = std::ranges::count_if(records_, [&](const auto& entry) {
    return find_current_record(entry.first, now) != nullptr &&
           std::ranges::binary_search(entry.second.report.silent_nodes(), node);
  });
  return fmt::format("{} nodes cannot reach it; its last report is {} ms old and lists {} unreachable nodes",
                     accuser_count, (now - record->second.receive_time) / 1ms,
                     record->second.unreachable_since.size());
}

}  // namespace twinstore
