#include "controller/reachability.h"

#include <algorithm>
#include <tuple>

#include "common/check.h"

namespace twinstore {
namespace {

using NodeSet = std::set<NodeId>;
// Undirected: a one-way cut stops mirroring as a two-way cut does.
using Adjacency = std::map<NodeId, NodeSet>;

Adjacency build_adjacency(const ReachabilityGraph& graph, const NodeSet& nodes, CutAge minimum_age) {
  Adjacency adjacency;
  for (const Cut& cut : graph.cuts) {
    if (cut.age < minimum_age || !nodes.contains(cut.reporter) || !nodes.contains(cut.target)) continue;
    adjacency[cut.reporter].insert(cut.target);
    adjacency[cut.target].insert(cut.reporter);
  }
  return adjacency;
}

size_t weigh_site_nodes(const ReachabilityGraph& graph, const NodeSet& nodes, SiteId site) {
  size_t weight = 0;
  for (const NodeId id : nodes) {
    const ReachabilityGraph::Node& node = graph.nodes.at(id);
    weight += node.site == site ? node.weight : 0;
  }
  return weight;
}

size_t weigh_nodes(const ReachabilityGraph& graph, const NodeSet& nodes) {
  size_t weight = 0;
  for (const NodeId id : nodes) weight += graph.nodes.at(id).weight;
  return weight;
}

// Greedy vertex cover: removes from `adjacency` the eligible node with the most cuts, until none is eligible.
NodeSet remove_worst_nodes(const ReachabilityGraph& graph, Adjacency& adjacency, const auto& is_eligible) {
  NodeSet removed;
  while (true) {
    NodeId worst = 0;
    std::tuple<size_t, bool, bool, bool, bool> worst_rank;
    for (const auto& [id, peers] : adjacency) {
      if (peers.empty() || !is_eligible(id, peers)) continue;
      const auto& node = graph.nodes.at(id);
      const std::tuple rank(weigh_nodes(graph, peers), !node.is_reporting, !node.is_in_service,
                            !node.has_last_copy, node.site != graph.favoured_site);
      if (worst != 0 && rank < worst_rank) continue;
      worst = id;
      worst_rank = rank;
    }
    if (worst == 0) return removed;
    for (const NodeId peer : adjacency[worst]) adjacency[peer].erase(worst);
    adjacency.erase(worst);
    removed.insert(worst);
  }
}

// Whether a volume has an in-sync copy on `nodes` without `alternative`, and none on `nodes` without
// `removed`.
bool removes_last_copy(const ReachabilityGraph& graph, const NodeSet& nodes, const NodeSet& removed,
                       const NodeSet& alternative) {
  return std::ranges::any_of(graph.copy_holders, [&](const ReachabilityGraph::Holders& holders) {
    const auto keeps_copy = [&](const NodeSet& excluded) {
      return std::ranges::any_of(
          holders, [&](NodeId node) { return !excluded.contains(node) && nodes.contains(node); });
    };
    return !keeps_copy(removed) && keeps_copy(alternative);
  });
}

// Removes the nodes with the most cuts inside their site; or, to spare a volume's last copy, their peers.
NodeSet remove_local_cuts(const ReachabilityGraph& graph, const NodeSet& nodes, Adjacency& adjacency) {
  const auto has_local_cut = [&](NodeId node, const NodeSet& peers) {
    return weigh_site_nodes(graph, peers, graph.nodes.at(node).site) > 0;
  };
  const auto is_spared = [&](NodeId node) {
    return graph.nodes.at(node).has_last_copy && graph.nodes.at(node).is_reporting;
  };
  Adjacency sparing_adjacency = adjacency;
  NodeSet cover = remove_worst_nodes(graph, adjacency, has_local_cut);
  if (std::ranges::none_of(cover, is_spared)) return cover;
  NodeSet sparing_cover = remove_worst_nodes(
      graph, sparing_adjacency,
      [&](NodeId node, const NodeSet& peers) { return !is_spared(node) && has_local_cut(node, peers); });
  // More evictions could stop the writes of every volume.
  const bool is_affordable = 4 * weigh_nodes(graph, sparing_cover) <= weigh_nodes(graph, nodes);
  const bool has_remaining_cut = std::ranges::any_of(
      sparing_adjacency, [&](const auto& entry) { return is_spared(entry.first) && !entry.second.empty(); });
  if (!is_affordable || has_remaining_cut || removes_last_copy(graph, nodes, sparing_cover, cover))
    return cover;
  TWINSTORE_PROBE("controller.spare_last_copy");
  adjacency = std::move(sparing_adjacency);
  return sparing_cover;
}

// Returns a subset of `nodes` with no cut inside. With `keeps_winner`, no cut between the sites excludes a
// node of a recorded winner.
NodeSet select_connected(const ReachabilityGraph& graph, NodeSet nodes, CutAge minimum_age,
                         bool keeps_winner) {
  Adjacency adjacency = build_adjacency(graph, nodes, minimum_age);
  for (const NodeId node : remove_local_cuts(graph, nodes, adjacency)) nodes.erase(node);

  // Only cuts between the sites remain.
  NodeSet losing_side;
  for (const auto& [node, peers] : adjacency) {
    if (!peers.empty() && graph.nodes.at(node).site != graph.favoured_site) losing_side.insert(node);
  }
  const NodeSet cover = remove_worst_nodes(graph, adjacency, [](NodeId, const NodeSet&) { return true; });
  const bool is_link_cut = (graph.has_winner && keeps_winner) ||
                           weigh_nodes(graph, cover) >= weigh_nodes(graph, losing_side) ||
                           2 * weigh_site_nodes(graph, cover, graph.favoured_site) >
                               weigh_site_nodes(graph, nodes, graph.favoured_site) ||
                           removes_last_copy(graph, nodes, cover, losing_side);
  for (const NodeId node : is_link_cut ? losing_side : cover) nodes.erase(node);
  return nodes;
}

// The nodes in service, without those that stopped reporting and that most reporting nodes cannot reach.
NodeSet select_live_in_service(const ReachabilityGraph& graph, size_t reporting_weight) {
  std::map<NodeId, size_t> accuser_weights;
  bool is_confirmed = false;
  for (const Cut& cut : graph.cuts) {
    const auto& target = graph.nodes.at(cut.target);
    if (target.is_reporting || !target.is_in_service) continue;
    accuser_weights[cut.target] += graph.nodes.at(cut.reporter).weight;
    is_confirmed |= cut.age != CutAge::kNew;
  }
  NodeSet nodes;
  NodeSet dead;
  for (const auto& [id, node] : graph.nodes) {
    const bool is_dead = is_confirmed && 2 * accuser_weights[id] > reporting_weight;
    if (node.is_in_service) (is_dead ? dead : nodes).insert(id);
  }
  // A site's nodes time out over a few heartbeats. The later ones would cost a second revision, so one
  // report against each is enough once most of the site is silent and reported.
  for (const SiteId site : {0U, 1U}) {
    NodeSet remaining = nodes;
    std::erase_if(remaining,
                  [&](NodeId id) { return graph.nodes.at(id).site == site && accuser_weights[id] > 0; });
    const size_t dead_weight = weigh_site_nodes(graph, dead, site);
    const size_t remaining_weight = weigh_site_nodes(graph, remaining, site);
    const size_t accused_weight = weigh_site_nodes(graph, nodes, site) - remaining_weight;
    if (dead_weight > 0 && dead_weight + accused_weight > remaining_weight) nodes = std::move(remaining);
  }
  return nodes;
}

}  // namespace

Reachability resolve_cuts(const ReachabilityGraph& graph) {
  NodeSet reporting;
  NodeSet all;
  for (const auto& [id, node] : graph.nodes) {
    all.insert(id);
    if (node.is_reporting) reporting.insert(id);
  }
  Reachability result;
  NodeSet& connected = result.connected;
  connected = select_live_in_service(graph, weigh_nodes(graph, reporting));
  // One confirmed cut releases the decision for all of them, so that a failure takes one revision.
  if (!build_adjacency(graph, connected, CutAge::kConfirmed).empty()) {
    connected = select_connected(graph, connected, CutAge::kNew, /*keeps_winner=*/false);
  }

  Adjacency adjacency = build_adjacency(graph, all, CutAge::kNew);
  NodeSet returning;
  for (const NodeId node : reporting) {
    const bool is_blocked =
        std::ranges::any_of(adjacency[node], [&](NodeId peer) { return connected.contains(peer); });
    if (!graph.nodes.at(node).is_in_service && !is_blocked) returning.insert(node);
  }
  connected.merge(select_connected(graph, returning, CutAge::kNew, /*keeps_winner=*/true));

  // A few nodes in service must not keep out a larger set, or the winner, for as long as a cut lasts.
  if (connected.size() < reporting.size()) {
    // A link heals connection by connection, and the winner's last node to reconnect must stay.
    const NodeSet alternative =
        select_connected(graph, reporting, CutAge::kPersistent, /*keeps_winner=*/graph.is_changing);
    const auto rank = [&](const NodeSet& nodes) {
      return std::pair(graph.has_winner && weigh_site_nodes(graph, nodes, graph.favoured_site) > 0,
                       weigh_nodes(graph, nodes));
    };
    if (rank(alternative) > rank(connected) && build_adjacency(graph, alternative, CutAge::kNew).empty()) {
      TWINSTORE_PROBE("controller.replace_connected_set");
      connected = alternative;
    }
  }

  for (const SiteId site : {0U, 1U}) {
    if (connected.empty() || weigh_site_nodes(graph, connected, site) > 0) continue;
    NodeSet site_nodes = reporting;
    std::erase_if(site_nodes, [&](NodeId node) { return graph.nodes.at(node).site != site; });
    result.cut_off = select_connected(graph, site_nodes, CutAge::kNew, /*keeps_winner=*/true);
  }
  return result;
}

}  // namespace twinstore
