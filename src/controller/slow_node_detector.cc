#include "controller/slow_node_detector.h"

#include <algorithm>
#include <array>

#include "common/check.h"

namespace twinstore {
namespace {

// journal/decisions/slow-nodes.md explains these values.
constexpr int kPeerRoundTripFactor = 4;
// A smaller excess is within the scheduling noise of a shared machine, whatever the factor.
constexpr Duration kMinExcess = 15ms;
constexpr Duration kSlowPeriod = 1500ms;
constexpr Duration kFirstReturnPeriod = 5s;
constexpr int kMaxVerdictCount = 8;
// Each such period in service forgives one verdict.
constexpr Duration kVerdictDecayPeriod = 5min;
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

void SlowNodeDetector::update_verdict(NodeHistory& node, bool is_contradicted, Time now) {
  if (!is_contradicted) return node.contradiction_time.reset();
  if (!node.contradiction_time) node.contradiction_time = now;
  const Duration period = node.is_slow ? kFirstReturnPeriod * (1 << (node.verdict_count - 1)) : kSlowPeriod;
  if (now - *node.contradiction_time < period) return;
  node.contradiction_time.reset();
  node.is_slow = !node.is_slow;
  if (!node.is_slow) {
    node.return_time = now;
    return;
  }
  TWINSTORE_PROBE("controller.detect_slow_node");
  const auto forgiven_count = static_cast<int>(
      std::clamp<int64_t>((now - node.return_time) / kVerdictDecayPeriod, 0, node.verdict_count));
  node.verdict_count = std::min(kMaxVerdictCount, node.verdict_count - forgiven_count + 1);
}

void SlowNodeDetector::assess_site(const std::vector<const wire::NodeReport*>& reports, size_t slow_count,
                                   Time now) {
  // Two nodes share their only round trip within the site, so those across the link tell them apart.
  const auto get_round_trip_us =
      reports.size() > 2 ? &wire::NodeReport::site_round_trip_us : &wire::NodeReport::link_round_trip_us;
  const size_t max_slow_count = std::max<size_t>(1, reports.size() / kNodesPerSlowNode);
  const size_t median_rank = reports.size() / 2;
  const Duration peer_round_trip = select_descending(reports, max_slow_count, get_round_trip_us) * 1us;
  // Every commit crosses the link, and so may the requests to the next owner.
  const Duration link_round_trip =
      select_descending(reports, median_rank, &wire::NodeReport::link_round_trip_us) * 1us;
  const Duration excess_limit =
      std::max({(kPeerRoundTripFactor - 1) * peer_round_trip, link_round_trip, kMinExcess});
  const bool has_room =
      select_descending(reports, median_rank, &wire::NodeReport::loop_busy_percent) <= kMaxPeerBusyPercent;
  for (const wire::NodeReport* report : reports) {
    NodeHistory& node = nodes_.at(report->node());
    const Duration excess = std::invoke(get_round_trip_us, report) * 1us - peer_round_trip;
    if (node.is_slow) {
      update_verdict(node, excess < excess_limit / 2, now);
    } else {
      update_verdict(node, excess > excess_limit && has_room && slow_count < max_slow_count, now);
      slow_count += node.is_slow ? 1 : 0;
    }
    NodeHistory& reported = commit_path_verdicts_.at(report->node());
    if (node.is_slow) {
      reported = {};
    } else if (reported.is_slow) {
      // This verdict moves nothing, so a repetition does not prolong it.
      reported.verdict_count = 1;
      update_verdict(reported, excess < excess_limit / 2, now);
    } else {
      update_verdict(reported, excess > excess_limit && (!has_room || slow_count >= max_slow_count), now);
    }
  }
}

std::set<NodeId> SlowNodeDetector::update_slow_nodes(const ClusterMap& map, const ReportTable& reports,
                                                     Time now) {
  std::array<std::vector<const wire::NodeReport*>, 2> site_reports;
  std::array<size_t, 2> slow_counts{};
  for (const auto& [id, info] : map.get_nodes()) {
    // A controller that has just started takes over the verdicts in the map.
    NodeHistory& node =
        nodes_
            .try_emplace(id, NodeHistory{.is_slow = info.is_slow(), .verdict_count = info.is_slow() ? 1 : 0})
            .first->second;
    NodeHistory& reported =
        commit_path_verdicts_.try_emplace(id, NodeHistory{.is_slow = info.is_slow_on_commit_path()})
            .first->second;
    const NodeRecord* record = reports.find_current_record(id, now);
    if (record == nullptr || !record->report.has_site_round_trip_us()) {
      node.contradiction_time.reset();
      reported.contradiction_time.reset();
      continue;
    }
    site_reports[info.site()].push_back(&record->report);
    slow_counts[info.site()] += node.is_slow ? 1 : 0;
  }
  for (const SiteId site : {0U, 1U}) {
    if (site_reports[site].size() > 1) assess_site(site_reports[site], slow_counts[site], now);
  }
  std::set<NodeId> slow_nodes;
  for (const auto& [id, info] : map.get_nodes()) {
    if (nodes_.at(id).is_slow) slow_nodes.insert(id);
  }
  return slow_nodes;
}

std::set<NodeId> SlowNodeDetector::list_slow_nodes_on_commit_path() const {
  std::set<NodeId> nodes;
  for (const auto& [id, verdict] : commit_path_verdicts_) {
    if (verdict.is_slow) nodes.insert(id);
  }
  return nodes;
}

}  // namespace twinstore
