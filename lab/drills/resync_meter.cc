#include "lab/drills/resync_meter.h"

namespace twinstore {

ResyncMeter::ResyncMeter(Drill& drill) : drill_(drill) {
  sample();
  total_ = {};
}

ResyncBytes ResyncMeter::sample() {
  statistics_ = get_value_or_throw(drill_.get_cluster().get_client().get_statistics({.timeout = 30s}));
  for (const v1::NodeStatistics& node : statistics_.nodes()) {
    const ResyncBytes current{node.resync_fetched_bytes(), node.resync_link_sent_bytes()};
    const ResyncBytes previous = std::exchange(counters_[node.name()], current);
    if (current.fetched < previous.fetched || current.link_sent < previous.link_sent)
      throw DrillError(fmt::format("the resync counters of node {} decreased", node.name()));
    total_.fetched += current.fetched - previous.fetched;
    total_.link_sent += current.link_sent - previous.link_sent;
  }
  return total_;
}

std::string ResyncMeter::find_busiest_node(std::string_view site, uint64_t ResyncBytes::* counter) const {
  return std::ranges::max_element(counters_, {},
                                  [&](const auto& entry) {
                                    return std::pair(entry.first.starts_with(site), entry.second.*counter);
                                  })
      ->first;
}

std::string ResyncMeter::describe_load() const {
  double utilization = 0;
  double cpu_delay_ms = 0;
  double disk_delay_ms = 0;
  std::map<std::string, int> limit_counts;
  for (const v1::NodeStatistics& node : statistics_.nodes()) {
    utilization = std::max(utilization, node.cpu_utilization());
    cpu_delay_ms = std::max(cpu_delay_ms, node.cpu_delay_ms());
    disk_delay_ms = std::max(disk_delay_ms, node.disk_delay_ms());
    ++limit_counts[node.resync_limit()];
  }
  return fmt::format(
      "worst node: CPU {:.0f}%, CPU delay {:.1f} ms, disk delay {:.1f} ms; nodes limited by link {}, by load "
      "{}",
      100 * utilization, cpu_delay_ms, disk_delay_ms, limit_counts["link"], limit_counts["node-load"]);
}

}  // namespace twinstore
