#pragma once

#include <map>

#include "lab/drills/drill.h"

namespace twinstore {

// Payload bytes of resynchronization.
struct ResyncBytes {
  uint64_t fetched = 0;
  uint64_t link_sent = 0;
};

// Sums the nodes' resynchronization counters from its construction on.
class ResyncMeter {
 public:
  explicit ResyncMeter(Drill& drill);

  // Reads the counters of the reachable nodes, and returns the totals.
  ResyncBytes sample();
  // Call between the exit of `node_name` and its restart, which resets its counters. What it counted after
  // the latest sample() is lost.
  void reset_node(const std::string& node_name) { counters_.erase(node_name); }
  // The node of `site` whose `counter` was highest at the latest sample().
  [[nodiscard]] std::string find_busiest_node(std::string_view site, uint64_t ResyncBytes::* counter) const;
  // The load of the nodes and what limits their resynchronization, as of the latest sample().
  [[nodiscard]] std::string describe_load() const;

 private:
  Drill& drill_;
  std::map<std::string, ResyncBytes> counters_;
  ResyncBytes total_;
  v1::GetStatisticsResponse statistics_;
};

}  // namespace twinstore
