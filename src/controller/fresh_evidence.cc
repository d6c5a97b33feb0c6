#include "controller/fresh_evidence.h"

#include <algorithm>
#include <array>

namespace twinstore {

bool is_destructive_call(const wire::AdminCall& call) {
  constexpr std::array kMethods = {"AcceptLoss", "DeclareLost", "RemoveDisks", "ReplaceDisk"};
  return std::ranges::count(kMethods, call.method()) > 0;
}

Duration get_evidence_timeout(const Timing& timing) {
  // An idle disk is probed within a second, and the rest is for the operation and the revision.
  return 1500ms + 2 * timing.heartbeat_interval;
}

bool discard_earlier_evidence(const ClusterMap& map, const ReportTable& reports, EvidenceBarrier barrier,
                              ClusterView& view) {
  bool is_complete = true;
  for (const auto& [id, disk] : map.get_disks()) {
    DiskView& state = view.disks[id];
    if (state.report != nullptr && state.report_revision < barrier.revision) {
      state.report = nullptr;
      is_complete = false;
    }
    if (state.condition < DiskCondition::kCutOff) continue;
    // The node's monotonic clock may be 10% slower.
    const bool has_worked =
        state.report != nullptr && reports.get_records().at(disk.node()).receive_time -
                                           Duration(state.report->evidence_age_us() * 1us) * 10 / 9 >=
                                       barrier.time;
    if (has_worked) continue;
    state.condition = DiskCondition::kDown;
    state.reason = kUnconfirmedDiskReason;
    is_complete = false;
  }
  return is_complete;
}

}  // namespace twinstore
