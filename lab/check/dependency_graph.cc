#include "lab/check/dependency_graph.h"

#include <algorithm>
#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/graph/strong_components.hpp>
#include <boost/range/iterator_range.hpp>
#include <deque>

namespace twinstore {
namespace {

// The key of an edge that real-time order requires.
constexpr KeyIndex kRealTime = UINT32_MAX;
// How many vertices of a first cycle are tried as the origin of a shorter one.
constexpr size_t kMaxSearchCount = 8;

using Graph = boost::compressed_sparse_row_graph<boost::directedS, boost::no_property, KeyIndex,
                                                 boost::no_property, VertexIndex, size_t>;

// An event of a cycle, and the key of the edge that leaves it.
struct Step {
  VertexIndex vertex;
  KeyIndex key;
};

// Returns the cycle through `origin` with the fewest events, by breadth-first search in which junctions
// cost nothing.
std::vector<Step> find_shortest_cycle(const Graph& graph, const std::vector<VertexIndex>& components,
                                      const std::vector<bool>& is_event, VertexIndex origin) {
  absl::flat_hash_map<VertexIndex, Step> predecessors;
  std::deque<VertexIndex> queue = {origin};
  while (!predecessors.contains(origin)) {
    const VertexIndex vertex = queue.front();
    queue.pop_front();
    for (const auto edge : boost::make_iterator_range(out_edges(vertex, graph))) {
      const VertexIndex next = target(edge, graph);
      if (components[next] != components[origin]) continue;
      if (!predecessors.try_emplace(next, Step{vertex, graph[edge]}).second) continue;
      if (is_event[next]) {
        queue.push_back(next);
      } else {
        queue.push_front(next);
      }
    }
  }
  std::vector<Step> cycle;
  Step step{origin, kRealTime};
  do {
    step = predecessors.at(step.vertex);
    if (is_event[step.vertex]) cycle.push_back(step);
  } while (step.vertex != origin);
  std::ranges::reverse(cycle);
  return cycle;
}

void report_cycle(const std::vector<OperationIndex>& operations, const std::vector<Step>& cycle,
                  const History& history, AnomalyLog& anomalies) {
  std::string summary = "no order satisfies this cycle:";
  std::vector<KeyIndex> keys;
  size_t writer_count = 0;
  for (size_t index = 0; index < cycle.size(); ++index) {
    const KeyIndex key = cycle[index].key;
    if (key != kRealTime && std::ranges::find(keys, key) == keys.end()) keys.push_back(key);
    const Operation& operation = history.get_operations()[operations[index]];
    writer_count += operation.outcome != Operation::Outcome::kConditionFailed &&
                    std::ranges::any_of(operation.accesses, &Access::is_write);
    summary +=
        fmt::format(" {} -({})->", operations[index], key == kRealTime ? "real time" : "version order");
  }
  summary += fmt::format(" {}", operations[0]);
  const AnomalyKind kind = keys.size() <= 1    ? AnomalyKind::kNotLinearizable
                           : writer_count == 1 ? AnomalyKind::kNotAtomic
                                               : AnomalyKind::kNotSerializable;
  anomalies.add_anomaly(kind, std::move(summary), operations, keys);
}

}  // namespace

VertexIndex DependencyGraph::add_event(OperationIndex operation, Time start, Time end) {
  events_.push_back({operation, start, end});
  return static_cast<VertexIndex>(events_.size() - 1);
}

void DependencyGraph::add_edge(VertexIndex before, VertexIndex after, KeyIndex key) {
  if (before == kNoVertex || after == kNoVertex) return;
  edges_.emplace_back(before, after);
  edge_keys_.push_back(key);
}

// Sweeps over the starts and ends in time order, extending a chain of junctions. An event precedes the
// junction that is current at its end, and follows the one that is current at its start.
void DependencyGraph::add_real_time_edges() {
  struct Boundary {
    Time time;
    // At equal times starts sort first, so that those events stay unordered.
    bool is_end;
    VertexIndex vertex;
    auto operator<=>(const Boundary&) const = default;
  };
  std::vector<Boundary> boundaries;
  for (VertexIndex vertex = 0; vertex < events_.size(); ++vertex) {
    const Event& event = events_[vertex];
    if (event.start != Time::min()) boundaries.push_back({event.start, false, vertex});
    if (event.end != Time::max()) boundaries.push_back({event.end, true, vertex});
  }
  std::ranges::sort(boundaries);

  VertexIndex junction = kNoVertex;
  bool needs_new_junction = true;
  for (const Boundary& boundary : boundaries) {
    if (boundary.is_end) {
      if (needs_new_junction) {
        const VertexIndex previous = std::exchange(junction, add_junction());
        add_edge(previous, junction, kRealTime);
      }
      add_edge(boundary.vertex, junction, kRealTime);
    } else {
      add_edge(junction, boundary.vertex, kRealTime);
    }
    needs_new_junction = !boundary.is_end;
  }
}

void DependencyGraph::report_cycles(const History& history, AnomalyLog& anomalies) {
  add_real_time_edges();
  if (edge_keys_.empty()) return;
  const auto vertex_count = static_cast<VertexIndex>(events_.size());
  const Graph graph(boost::edges_are_unsorted_multi_pass, edges_.begin(), edges_.end(), edge_keys_.begin(),
                    vertex_count);
  std::vector<VertexIndex> components(vertex_count);
  const size_t component_count = boost::strong_components(
      graph, boost::make_iterator_property_map(components.begin(), get(boost::vertex_index, graph)));
  if (component_count == vertex_count) return;

  std::vector<uint32_t> component_sizes(component_count);
  std::vector<bool> is_event(vertex_count);
  for (VertexIndex vertex = 0; vertex < vertex_count; ++vertex) {
    ++component_sizes[components[vertex]];
    is_event[vertex] = events_[vertex].operation != kNoOperation;
  }
  for (VertexIndex vertex = 0; vertex < vertex_count; ++vertex) {
    if (!is_event[vertex] || std::exchange(component_sizes[components[vertex]], 0) < 2) continue;
    const std::vector<Step> first_cycle = find_shortest_cycle(graph, components, is_event, vertex);
    std::vector<Step> shortest = first_cycle;
    for (size_t index = 1; index < std::min(first_cycle.size(), kMaxSearchCount); ++index) {
      auto cycle = find_shortest_cycle(graph, components, is_event, first_cycle[index].vertex);
      if (cycle.size() < shortest.size()) shortest = std::move(cycle);
    }
    std::vector<OperationIndex> operations(shortest.size());
    std::ranges::transform(shortest, operations.begin(),
                           [&](Step step) { return events_[step.vertex].operation; });
    report_cycle(operations, shortest, history, anomalies);
  }
}

}  // namespace twinstore
