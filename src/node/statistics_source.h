#pragma once

#include "common/result.h"
#include "common/runtime.h"
#include "twinstore/v1/monitor.pb.h"

namespace twinstore {

// How long a node waits for the statistics and reports of the others.
inline constexpr Duration kNodeCollectionTimeout = 500ms;

// Supplies /metrics and MonitorService.
class StatisticsSource {
 public:
  virtual ~StatisticsSource() = default;
  [[nodiscard]] virtual v1::NodeStatistics describe_node() const = 0;
  // Gathers the statistics of all nodes that answer in time.
  virtual void collect(Completion<v1::GetStatisticsResponse> done) = 0;
};

}  // namespace twinstore
