#pragma once

#include "common/result.h"
#include "twinstore/v1/monitor.pb.h"

namespace twinstore {

// Supplies /metrics and MonitorService.
class StatisticsSource {
 public:
  virtual ~StatisticsSource() = default;
  [[nodiscard]] virtual v1::NodeStatistics describe_node() const = 0;
  // Gathers the statistics of all nodes that answer in time.
  virtual void collect(Completion<v1::GetStatisticsResponse> done) = 0;
};

}  // namespace twinstore
