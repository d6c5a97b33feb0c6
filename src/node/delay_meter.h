#pragma once

#include <deque>
#include <map>

#include "admission/load_monitor.h"
#include "common/recent_window.h"
#include "replication/context.h"

namespace twinstore {

// Measures the evidence from which the controllers judge a site and the link: whether counters are late, and
// how long live data waits for each site.
class DelayMeter {
 public:
  DelayMeter(const NodeContext& context, const Timing& timing, LoadMonitor& load)
      : context_(context), timing_(timing), load_(load) {}

  // Returns the completion to use for a counter's commit that starts now.
  Completion<v1::CommitResponse> track_commit(Completion<v1::CommitResponse> done);
  // Call at least once per heartbeat interval.
  void fill_report(wire::NodeReport& report);

 private:
  struct SendSample {
    Time time{};
    // All bytes that the data lane had accepted by then.
    uint64_t accepted_bytes = 0;
  };

  // The age of the oldest byte that `peer` has not acknowledged, rounded down to a sample.
  Duration measure_backlog(NodeId peer, Time now);

  const NodeContext& context_;
  const Timing& timing_;
  LoadMonitor& load_;
  uint64_t next_commit_id_ = 0;
  // Of the commits in progress that are not late yet.
  std::map<uint64_t, Time> commit_start_times_;
  RecentWindow<uint32_t> timely_counts_{kDelayWindow};
  RecentWindow<uint32_t> late_counts_{kDelayWindow};
  double cpu_wait_seconds_ = 0;
  Time report_time_ = context_.runtime.now();
  // Oldest first.
  std::map<NodeId, std::deque<SendSample>> send_samples_;
};

}  // namespace twinstore
