#include "controller/reachability_graph.h"

#include <algorithm>
#include <array>

#include "cluster/failure_domains.h"
#include "cluster/outvoted_copy.h"
#include "common/check.h"

namespace twinstore {
namespace {

// A node that has paused recently may be silent for this much longer. Its failure still costs under 1 s.
constexpr Duration kMaxPauseAllowance = 200ms;
// Fewer machines can pause together by chance.
constexpr size_t kMinFailedSiteMachineCount = 3;

using SiteWeights = std::array<size_t, 2>;

void add_copy_holders(const ClusterMap& map, ReachabilityGraph& graph) {
  for (const auto& [id, volume] : map.get_all_volumes()) {
    ReachabilityGraph::Holders& holders = graph.copy_holders.emplace_back();
    for (const wire::Member& member : volume.config().members()) {
      const wire::DiskInfo& disk = map.get_disk(member.disk());
      if (is_usable_copy(volume, member) && disk.state() != wire::DISK_STATE_FAILED)
        holders.push_back(disk.node());
    }
    if (holders.size() == 1) graph.nodes.at(holders.front()).has_last_copy = true;
  }
}

// Whether `node` has been silent since before a peer found it unreachable. The last report of a dead node
// may still be current then. Counting it as alive would make a site failure look like a link cut, which
// the dead site could win.
bool is_silent_and_accused(const ReportTable& reports, NodeId node, Time receive_time, Time silence_limit) {
  return receive_time < silence_limit && std::ranges::any_of(
                                             reports.get_records(),
                                             [&](const auto& entry) {
                                               const auto since = entry.second.unreachable_since.find(node);
                                               return since != entry.second.unreachable_since.end() &&
                                                      since->second > receive_time;
                                             });
}

SiteWeights weigh_nodes(const ReachabilityGraph& graph, const auto& is_selected) {
  SiteWeights weights{};
  for (const auto& [id, node] : graph.nodes) weights[node.site] += is_selected(id, node) ? node.weight : 0;
  return weights;
}

Duration get_persistent_cut_age(const Timing& timing) {
  return timing.cover_heartbeats(kPartialCutAge) + kPersistentCutAge - kPartialCutAge;
}

class CutCollector {
 public:
  CutCollector(ReachabilityGraph& graph, const ReportTable& reports, const Timing& timing,
               Duration eviction_delay)
      : graph_(graph),
        reports_(reports),
        timing_(timing),
        eviction_delay_(eviction_delay),
        reporting_weights_(weigh_nodes(graph, [](NodeId, const auto& node) { return node.is_reporting; })) {}

  void add_cuts(NodeId reporter) {
    const NodeRecord& record = reports_.get_records().at(reporter);
    const auto block_return = [&](NodeId target) {
      if (is_peer(reporter, target) && !are_in_service(reporter, target))
        graph_.cuts.push_back({reporter, target, CutAge::kNew});
    };
    // A new process has not timed out on these yet, but a node may not return until it reaches them.
    std::ranges::for_each(record.report.uncontacted_nodes(), block_return);
    for (const NodeId target : record.report.unstable_nodes()) {
      if (is_peer(reporter, target) && (would_flap(reporter, graph_.nodes.at(target).site) ||
                                        would_flap(target, graph_.nodes.at(reporter).site)))
        block_return(target);
    }
    if (record.unreachable_since.empty()) return;
    const SiteWeights reached_weights = weigh_nodes(graph_, [&](NodeId id, const auto& node) {
      return id != reporter && node.is_reporting && !record.unreachable_since.contains(id);
    });
    for (const auto& [target, since] : record.unreachable_since) {
      if (!is_peer(reporter, target)) continue;
      const SiteId site = graph_.nodes.at(target).site;
      // Overload does not silence every node of one site while the other site reports.
      const bool is_delayed = are_in_service(reporter, target) && reporting_weights_[site] > 0;
      const Duration age = record.receive_time - since - (is_delayed ? eviction_delay_ : 0ns);
      if (age < 0ns) continue;
      const bool is_site_unreachable = 2 * reached_weights[site] < reporting_weights_[site];
      const bool is_confirmed = age >= get_confirmation_age(reporter, target, is_site_unreachable);
      const CutAge recent_age = is_confirmed ? CutAge::kConfirmed : CutAge::kNew;
      graph_.cuts.push_back(
          {reporter, target, age >= get_persistent_cut_age(timing_) ? CutAge::kPersistent : recent_age});
    }
  }

  // Whether most nodes of `site` are silent while most of the other site's report.
  [[nodiscard]] bool is_site_silent(SiteId site) const {
    const SiteWeights weights =
        weigh_nodes(graph_, [](NodeId, const auto& node) { return node.is_in_service || node.is_reporting; });
    return 2 * reporting_weights_[site] < weights[site] &&
           2 * reporting_weights_[1 - site] > weights[1 - site];
  }

 private:
  [[nodiscard]] bool is_peer(NodeId reporter, NodeId target) const {
    return target != reporter && graph_.nodes.contains(target);
  }
  [[nodiscard]] bool are_in_service(NodeId reporter, NodeId target) const {
    return graph_.nodes.at(reporter).is_in_service && graph_.nodes.at(target).is_in_service;
  }

  [[nodiscard]] bool reports_impaired_path(NodeId reporter, NodeId target) const {
    if (!graph_.nodes.at(reporter).is_reporting) return false;
    const NodeRecord& record = reports_.get_records().at(reporter);
    return record.unreachable_since.contains(target) ||
           std::ranges::count(record.report.unstable_nodes(), target) > 0;
  }

  // Whether `node` is evicted and most of its paths to `site` are unstable or cut, so that it would soon be
  // evicted again. Timeouts on fewer paths are partial cuts, or evict the node at their other end.
  bool would_flap(NodeId node, SiteId site) {
    if (graph_.nodes.at(node).is_in_service) return false;
    const auto [impaired_weights, is_new] = impaired_path_weights_.try_emplace(node);
    if (is_new) {
      impaired_weights->second = weigh_nodes(graph_, [&](NodeId id, const auto& peer) {
        return peer.is_reporting && (reports_impaired_path(node, id) || reports_impaired_path(id, node));
      });
    }
    const bool is_counted = graph_.nodes.at(node).is_reporting && graph_.nodes.at(node).site == site;
    return 2 * impaired_weights->second[site] >
           reporting_weights_[site] - (is_counted ? graph_.nodes.at(node).weight : 0);
  }

  // A link cut and an isolated node break most connections to a site, and both ends report each of them.
  // Other cuts between live nodes are usually a retransmission, or a target that has resumed after a pause.
  [[nodiscard]] Duration get_confirmation_age(NodeId reporter, NodeId target,
                                              bool is_site_unreachable) const {
    const bool is_partial =
        graph_.nodes.at(target).is_reporting &&
        !(is_site_unreachable && reports_.get_records().at(target).unreachable_since.contains(reporter));
    if (is_partial) return timing_.cover_heartbeats(kPartialCutAge);
    const auto record = reports_.get_records().find(target);
    const bool may_be_paused =
        record != reports_.get_records().end() && reporting_weights_[graph_.nodes.at(target).site] > 0;
    return timing_.heartbeat_interval * 3 / 2 +
           (may_be_paused ? std::min(2 * record->second.get_max_pause(), kMaxPauseAllowance) : 0ns);
  }

  ReachabilityGraph& graph_;
  const ReportTable& reports_;
  const Timing& timing_;
  Duration eviction_delay_;
  SiteWeights reporting_weights_;
  // The cache of would_flap().
  std::map<NodeId, SiteWeights> impaired_path_weights_;
};

}  // namespace

SiteId choose_favoured_site(const ClusterMap& map) {
  const wire::ClusterSettings& settings = map.get_settings();
  if (settings.has_winner_site()) return settings.winner_site();
  std::array<size_t, 2> volume_counts{};
  // No volume can change its owner without every commit log (L15).
  std::array<size_t, 2> log_counts{};
  for (const auto& [id, volume] : map.get_all_volumes()) {
    std::array<bool, 2> has_copy{};
    for (const wire::Member& member : volume.config().members()) {
      if (is_usable_copy(volume, member)) has_copy[map.get_disk_site(member.disk())] = true;
    }
    for (const SiteId site : {0U, 1U})
      (is_commit_log(id) ? log_counts : volume_counts)[site] += has_copy[site] ? 1 : 0;
  }
  std::array<std::vector<DiskId>, 2> up_disks;
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.state() == wire::DISK_STATE_UP) up_disks[map.get_disk_site(id)].push_back(id);
  }
  const auto rank = [&](SiteId site) {
    const bool is_drained = settings.has_drained_site() && settings.drained_site() == site;
    const bool can_write =
        count_failure_domains(map, up_disks[site]) >= 2 && 2 * volume_counts[site] > map.get_volumes().size();
    const bool is_pinned = settings.has_quorum_pin() && settings.quorum_pin().site() == site;
    return std::tuple(log_counts[site], can_write, volume_counts[site], is_pinned, !is_drained,
                      up_disks[site].size(), settings.preferred_site() == site);
  };
  return rank(1) > rank(0) ? 1 : 0;
}

ReachabilityGraph build_reachability_graph(const ClusterMap& map, const ReportTable& reports,
                                           const Timing& timing, Duration eviction_delay, Time now) {
  ReachabilityGraph graph;
  for (const auto& [id, disk] : map.get_disks()) {
    graph.nodes[disk.node()].is_in_service |= disk.state() == wire::DISK_STATE_UP;
  }
  for (const auto& [id, node] : map.get_nodes()) {
    const NodeRecord* record = reports.find_current_record(id, now);
    graph.nodes[id].site = node.site();
    graph.nodes[id].weight = map.get_machines().get_weight(id);
    // A node without a map has no peers to report on.
    graph.nodes[id].is_reporting =
        record != nullptr && record->report.map_revision() > 0 &&
        !is_silent_and_accused(reports, id, record->receive_time, now - timing.suspicion_timeout / 2);
  }
  CutCollector collector(graph, reports, timing, eviction_delay);
  for (const auto& [id, node] : graph.nodes) {
    if (!node.is_reporting) continue;
    collector.add_cuts(id);
    graph.is_changing |=
        now - reports.get_records().at(id).unreachable_change_time < get_persistent_cut_age(timing);
  }
  graph.has_winner = map.get_settings().has_winner_site();
  if (graph.cuts.empty()) return graph;
  graph.favoured_site = choose_favoured_site(map);
  if (std::ranges::any_of(graph.cuts, [&](const Cut& cut) {
        return graph.nodes.at(cut.target).is_reporting || graph.nodes.at(cut.target).is_in_service;
      })) {
    add_copy_holders(map, graph);
  }
  // Cuts that are older than a site's failure are confirmed first, and look like a link cut.
  if (!graph.has_winner && collector.is_site_silent(graph.favoured_site)) {
    TWINSTORE_PROBE("controller.disfavour_silent_site");
    graph.favoured_site = 1 - graph.favoured_site;
  }
  return graph;
}

std::optional<SiteSilence> find_site_silence(const ClusterMap& map, const ReportTable& reports) {
  std::array receive_times{Time::min(), Time::min()};
  for (const auto& [id, node] : map.get_nodes()) {
    if (const auto record = reports.get_records().find(id); record != reports.get_records().end())
      receive_times[node.site()] = std::max(receive_times[node.site()], record->second.receive_time);
  }
  const SiteId site = receive_times[1] < receive_times[0] ? 1 : 0;
  if (map.get_machines().count_machines(site) < kMinFailedSiteMachineCount) return std::nullopt;
  return SiteSilence{site, receive_times[site]};
}

void add_site_failure(ReachabilityGraph& graph, const ReportTable& reports, SiteId site, bool is_presumed) {
  std::array<std::vector<NodeId>, 2> site_nodes;
  for (const auto& [id, node] : graph.nodes) site_nodes[node.site].push_back(id);
  std::vector<NodeId> reporters = site_nodes[1 - site];
  std::erase_if(reporters, [&](NodeId id) {
    return !graph.nodes.at(id).is_reporting ||
           !(is_presumed ||
             std::ranges::includes(reports.get_records().at(id).report.silent_nodes(), site_nodes[site]));
  });
  const SiteWeights reporter_weights =
      weigh_nodes(graph, [&](NodeId id, const auto&) { return std::ranges::binary_search(reporters, id); });
  if (2 * reporter_weights[1 - site] <=
      weigh_nodes(graph, [](NodeId, const auto&) { return true; })[1 - site])
    return;
  TWINSTORE_PROBE("controller.detect_site_failure");
  std::erase_if(graph.cuts, [&](const Cut& cut) { return graph.nodes.at(cut.reporter).site == site; });
  for (const NodeId target : site_nodes[site]) {
    graph.nodes.at(target).is_reporting = false;
    for (const NodeId reporter : reporters) graph.cuts.push_back({reporter, target, CutAge::kConfirmed});
  }
}

}  // namespace twinstore
