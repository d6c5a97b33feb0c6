#include "controller/slow_node_detector.h"

#include <algorithm>
#include <array>

#include "common/check.h"

namespace twinstore {
namespace {

// journal/decisions/slow-nodes.md explains these values.
// One machine in this many may be slow, and one in a smaller site.
constexpr size_t kMachinesPerSlowMachine = 8;
// Above this, the other nodes have no room for a slow node's work, and would become slow in turn.
constexpr uint32_t kMaxPeerBusyPercent = 60;

}  // namespace

void SlowNodeDetector::assess_site(const MachineTable& machines,
                                   const std::vector<const wire::NodeReport*>& reports, Time now) {
  size_t site_weight = 0;
  size_t bypassed_weight = 0;
  for (const wire::NodeReport* report : reports) {
    site_weight += machines.get_weight(report->node());
    bypassed_weight += nodes_.at(report->node()).is_bypassed ? machines.get_weight(report->node()) : 0;
  }
  if (site_weight <= kMachineWeight) return;
  // The highest value that remains without the highest nodes of up to `skipped_weight`.
  auto select_descending = [&, sorted = reports](size_t skipped_weight, auto get_value) mutable {
    std::ranges::sort(sorted, std::greater(), get_value);
    size_t weight = 0;
    return std::invoke(get_value, *std::ranges::find_if(sorted, [&](const wire::NodeReport* report) {
                         return (weight += machines.get_weight(report->node())) > skipped_weight;
                       }));
  };
  // Two machines share their only round trip within the site, so those across the link tell them apart.
  const auto get_round_trip_us = [&](const wire::NodeReport* report) {
    const uint32_t heartbeat_us =
        site_weight > 2 * kMachineWeight ? report->site_round_trip_us() : report->link_round_trip_us();
    // Heartbeats pass the loop's queue, and their median hides pauses. A request waits on its way in and out.
    return std::max(heartbeat_us, 2 * report->delays().cpu_wait_us());
  };
  const size_t max_slow_weight = std::max(kMachineWeight, site_weight / kMachinesPerSlowMachine);
  const Duration peer_round_trip = select_descending(max_slow_weight, get_round_trip_us) * 1us;
  // Every commit crosses the link, and so may the requests to the next owner.
  const Duration link_round_trip =
      select_descending(site_weight / 2, &wire::NodeReport::link_round_trip_us) * 1us;
  const Duration limit =
      kNodeLimit.get_limit(peer_round_trip, peer_round_trip + std::max(link_round_trip, kNodeLimit.floor));
  const bool are_peers_idle =
      select_descending(site_weight / 2, &wire::NodeReport::loop_busy_percent) <= kMaxPeerBusyPercent;
  for (const wire::NodeReport* report : reports) {
    NodeHistory& node = nodes_.at(report->node());
    const Duration round_trip = get_round_trip_us(report) * 1us;
    // A bypassed node still takes its volumes' writes, so its round trips show whether it keeps up with them.
    const bool is_contradicted = node.is_slow ? 2 * round_trip < peer_round_trip + limit : round_trip > limit;
    const Duration return_period = node.is_bypassed ? node.backoff.get_delay() : kFirstSlowNodeBackoff;
    if (node.change_timer.add_sample(is_contradicted, now, node.is_slow ? return_period : kSlowNodePeriod)) {
      node.change_timer = {};
      node.is_slow = !node.is_slow;
      if (std::exchange(node.is_bypassed, false)) node.backoff.record_return(now);
    }
    const size_t weight = machines.get_weight(report->node());
    const bool may_bypass =
        !node.is_bypassed && are_peers_idle && bypassed_weight + weight <= max_slow_weight;
    if (node.bypass_timer.add_sample(may_bypass && round_trip > limit, now, kSlowNodePeriod)) {
      TWINSTORE_PROBE("controller.detect_slow_node");
      TWINSTORE_CHECK(node.is_slow);
      node.is_bypassed = true;
      node.backoff.record_eviction(now);
      bypassed_weight += weight;
    }
  }
}

void SlowNodeDetector::update_slow_nodes(const ClusterMap& map, const ReportTable& reports, Time now,
                                         ClusterView& view) {
  std::array<std::vector<const wire::NodeReport*>, 2> site_reports;
  for (const auto& [id, info] : map.get_nodes()) {
    // A controller that has just started takes over the verdicts in the map.
    const NodeHistory recorded{.is_slow = info.is_slow() || info.is_slow_on_commit_path(),
                               .is_bypassed = info.is_slow()};
    NodeHistory& node = nodes_.try_emplace(id, recorded).first->second;
    const NodeRecord* record = reports.find_current_record(id, now);
    if (record != nullptr && record->report.has_site_round_trip_us()) {
      site_reports[info.site()].push_back(&record->report);
    } else {
      node.change_timer = node.bypass_timer = {};
    }
  }
  for (const std::vector<const wire::NodeReport*>& site : site_reports)
    assess_site(map.get_machines(), site, now);
  for (const auto& [id, info] : map.get_nodes()) {
    if (const NodeHistory& node = nodes_.at(id); node.is_slow)
      (node.is_bypassed ? view.slow_nodes : view.slow_nodes_on_commit_path).insert(id);
  }
}

}  // namespace twinstore
