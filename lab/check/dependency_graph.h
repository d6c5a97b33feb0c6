#pragma once

#include <vector>

#include "lab/check/anomaly_log.h"

namespace twinstore {

using VertexIndex = uint32_t;
inline constexpr VertexIndex kNoVertex = UINT32_MAX;

// "Must come before" constraints among transactions and single-record reads. The history is strictly
// serializable only if they, together with real-time order, form no cycle.
class DependencyGraph {
 public:
  // An event takes effect at one instant in [start, end].
  VertexIndex add_event(OperationIndex operation, Time start, Time end);
  // A junction orders all its predecessors before all its successors, in linear space.
  VertexIndex add_junction() { return add_event(kNoOperation, Time::min(), Time::max()); }
  // `key` is the record that requires the order. Ignored if either vertex is kNoVertex.
  void add_edge(VertexIndex before, VertexIndex after, KeyIndex key);

  // Reports a short cycle from each strongly connected component. Call once.
  void report_cycles(const History& history, AnomalyLog& anomalies);

 private:
  struct Event {
    OperationIndex operation;
    Time start;
    Time end;
  };

  void add_real_time_edges();

  std::vector<Event> events_;
  std::vector<std::pair<VertexIndex, VertexIndex>> edges_;
  std::vector<KeyIndex> edge_keys_;
};

}  // namespace twinstore
