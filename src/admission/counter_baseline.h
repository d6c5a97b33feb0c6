#pragma once

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

// Measures what background work costs the counters, against their own latency without it.
//
// By Little's law, the counter requests in progress are their rate times their mean latency. The excess over
// the count that the baseline latency predicts is the waiting that other work causes. Jitter, a slow host or
// a longer route raise the baseline instead.
class CounterBaseline {
 public:
  // Of the whole cluster, over one interval.
  struct Sample {
    double mean_active_count = 0;
    double requests_per_second = 0;
    // No node ran more than its minimum share of background work.
    bool is_undisturbed = true;
  };

  void add_sample(const Sample& sample, Duration elapsed);
  // The counters in progress, divided by the most that work of `work_class` may cause. Above 1 it must yield.
  [[nodiscard]] double get_pressure(WorkClass work_class) const;
  // By Little's law. A few slow requests under light traffic do not count.
  [[nodiscard]] Duration get_mean_latency() const;
  // Whether the cluster's rate is far above that of the last seconds. A failover only moves requests.
  [[nodiscard]] bool is_surge() const;

 private:
  double active_count_ = 0;
  double requests_per_second_ = 0;
  double latest_per_second_ = 0;
  double usual_per_second_ = 0;
  Duration undisturbed_duration_{};
  // In seconds.
  double baseline_latency_ = 0;
  double recent_latency_ = 0;
};

}  // namespace twinstore
