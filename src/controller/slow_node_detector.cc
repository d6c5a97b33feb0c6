#include "controller/slow_node_detector.h"

#include <algorithm>
#include <array>

#include "common/check.h"

namespace twinstore {
namespace {

// journal/decisions/slow-nodes.md explains these values.
// One node in this many may be slow, and one in a smaller site.
constexpr size_t kNodesPerSlowNode = 8;
// Above this, the other nodes have no room for a slow node's work, and would become slow in turn.
constexpr uint32_t kMaxPeerBusyPercent = 60;

// The value at `rank` in descending order.
template <typename Getter>
uint32_t select_descending(std::vector<const wire::NodeReport*> reports, size_t rank, Getter get_value) {
  std::ranges::nth_element(reports, reports.begin() + static_cast<ptrdiff_t>(rank), std::greater(),
                           get_value);
  return std::invoke(get_value, reports[rank]);
}

}  // namespace

void SlowNodeDetector::assess_site(const std::vector<const wire::NodeReport*>& reports, Time now) {
  // Two nodes share their only round trip within the site, so those across the link tell them apart.
  const auto get_round_trip_us =
      reports.size() > 2 ? &wire::NodeReport::site_round_trip_us : &wire::NodeReport::link_round_trip_us;
  const size_t max_slow_count = std::max<size_t>(1, reports.size() / kNodesPerSlowNode);
  const size_t median_rank = reports.size() / 2;
  const Duration peer_round_trip = select_descending(reports, max_slow_count, get_round_trip_us) * 1us;
  // Every commit crosses the link, and so may the requests to the next owner.
  const Duration link_round_trip =
      select_descending(reports, median_rank, &wire::NodeReport::link_round_trip_us) * 1us;
  const Duration limit =
      kNodeLimit.get_limit(peer_round_trip, peer_round_trip + std::max(link_round_trip, kNodeLimit.floor));
  const bool are_peers_idle =
      select_descending(reports, median_rank, &wire::NodeReport::loop_busy_percent) <= kMaxPeerBusyPercent;
  size_t bypassed_count = std::ranges::count_if(
      reports, [&](const wire::NodeReport* report) { return nodes_.at(report->node()).is_bypassed; });
  for (const wire::NodeReport* report : reports) {
    NodeHistory& node = nodes_.at(report->node());
    const Duration round_trip = std::invoke(get_round_trip_us, report) * 1us;
    // A bypassed node still takes its volumes' writes, so its round trips show whether it keeps up with them.
    const bool is_contradicted = node.is_slow ? 2 * round_trip < peer_round_trip + limit : round_trip > limit;
    const Duration return_period = node.is_bypassed ? node.backoff.get_delay() : kFirstSlowNodeBackoff;
    if (node.change_timer.add_sample(is_contradicted, now, node.is_slow ? return_period : kSlowNodePeriod)) {
      node.change_timer = {};
      node.is_slow = !node.is_slow;
      if (std::exchange(node.is_bypassed, false)) node.backoff.record_return(now);
    }
    const bool may_bypass = !node.is_bypassed && are_peers_idle && bypassed_count < max_slow_count;
    if (node.bypass_timer.add_sample(may_bypass && round_trip > limit, now, kSlowNodePeriod)) {
      TWINSTORE_PROBE("controller.detect_slow_node");
      TWINSTORE_CHECK(node.is_slow);
      node.is_bypassed = true;
      node.backoff.record_eviction(now);
      ++bypassed_count;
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
  for (const std::vector<const wire::NodeReport*>& site : site_reports) {
    if (site.size() > 1) assess_site(site, now);
  }
  for (const auto& [id, info] : map.get_nodes()) {
    if (const NodeHistory& node = nodes_.at(id); node.is_slow)
      (node.is_bypassed ? view.slow_nodes : view.slow_nodes_on_commit_path).insert(id);
  }
}

}  // namespace twinstore
