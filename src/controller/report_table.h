#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/ids.h"
#include "common/timing.h"
#include "controller/timestamp_timer.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// The latest report of one node.
struct NodeRecord {
  wire::NodeReport report;
  Time receive_time{};
  // When the first report of this process arrived.
  Time process_start_time{};
  // When a report last came from the node itself, not through a relay.
  Time direct_receive_time{};
  // When each node in report.unreachable_nodes was first listed.
  std::map<NodeId, Time> unreachable_since;
  // When a node last entered or left that list.
  Time unreachable_change_time{};
  std::deque<uint64_t> former_process_ids;
  Time former_report_time{};
  // The latest periods that this and former processes have reported, by their start.
  std::map<uint64_t, wire::ServiceReport::FailurePeriod> failure_periods;

  [[nodiscard]] Duration get_max_pause() const { return report.max_pause_us() * 1us; }
};

// Keeps each node's latest report, and ignores reordered reports and those of a former process.
class ReportTable {
 public:
  explicit ReportTable(const Timing& timing) : timing_(timing) {}

  // Returns whether the report became the node's latest.
  bool add_report(const wire::NodeReport& report, bool is_direct, Time now);

  [[nodiscard]] const std::map<NodeId, NodeRecord>& get_records() const { return records_; }
  // Null unless a report arrived within the suspicion timeout.
  [[nodiscard]] const NodeRecord* find_current_record(NodeId node, Time now) const;
  // Has observed the timestamps of the reports.
  [[nodiscard]] const TimestampTimer& get_timestamp_timer() const { return timestamp_timer_; }
  // The evidence for and against `node`, for the log.
  [[nodiscard]] std::string describe_node(NodeId node, Time now) const;

 private:
  const Timing& timing_;
  std::map<NodeId, NodeRecord> records_;
  TimestampTimer timestamp_timer_;
};

}  // namespace twinstore
