#include "sim/recovery_operator.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/generation.h"
#include "common/check.h"
#include "controller/etcd/recovered_map.h"
#include "node/node.h"

namespace twinstore::sim {
namespace {

constexpr Duration kMaxFirstDelay = 3s;
constexpr Duration kMaxThinkTime = 12s;
constexpr Duration kMaxIsolation = 4s;
constexpr Duration kMaxPromiseWait = 1s;

}  // namespace

RecoveryOperator::RecoveryOperator(Scenario& scenario)
    : scenario_(scenario),
      cluster_(scenario.get_cluster()),
      world_(scenario.get_world()),
      random_(world_.get_random()) {
  const auto record_map = [this](const wire::MapUpdate&) {
    maps_[cluster_.get_map().get_revision()] = cluster_.get_map().make_complete_update();
  };
  record_map({});
  cluster_.get_metadata().add_observer(record_map);
  cluster_.get_network().add_observer([this](PeerId sender, PeerId, const wire::PeerMessage& message) {
    if (!is_controller(sender) && message.has_node_report()) reports_[sender] = message.node_report();
  });
  schedule_incident(kMaxFirstDelay);
}

void RecoveryOperator::schedule_incident(Duration max_delay) {
  world_.schedule(random_.draw_duration(0ns, max_delay), [this] {
    if (is_stopped_) return;
    start_incident();
    schedule_incident(kMaxThinkTime);
  });
}

// One site falls behind the other, which is then usually lost.
void RecoveryOperator::start_incident() {
  const SiteId site = random_.draw_index(2);
  std::vector<PeerId> others = cluster_.list_peers(1 - site);
  std::ranges::copy(cluster_.list_witnesses(), std::back_inserter(others));
  world_.trace("FAULT isolation of site {} before a forced recovery", site);
  const FaultId cut = cluster_.get_network().add_fault(
      {.sources = cluster_.list_peers(site), .targets = others, .loss_probability = 1});
  ++pending_count_;
  world_.schedule(random_.draw_logarithmic_duration(50ms, kMaxIsolation), [this, site, cut] {
    --pending_count_;
    const std::vector<NodeId> lost_nodes = cluster_.list_nodes(1 - site);
    if (random_.draw_chance(0.6)) {
      for (const NodeId node : lost_nodes) cluster_.cut_power(node);
    }
    start_recovery(cluster_.list_nodes(random_.draw_chance(0.8) ? std::optional(site) : std::nullopt));
    if (random_.draw_chance(0.3)) {
      TWINSTORE_PROBE("sim.force_two_recoveries");
      start_recovery(cluster_.list_nodes(random_.draw_index(2)));
    }
    world_.schedule(random_.draw_logarithmic_duration(50ms, kMaxIsolation), [this, cut, lost_nodes] {
      cluster_.get_network().remove_fault(cut);
      for (const NodeId node : lost_nodes) cluster_.start(node);
    });
  });
}

Revision RecoveryOperator::get_persisted_revision(NodeId node) const {
  return std::max(reports_.at(node).map_revision(), reports_.at(node).persisted_map_revision());
}

void RecoveryOperator::start_recovery(const std::vector<NodeId>& nodes) {
  Recovery recovery{.controller = static_cast<PeerId>(random_.draw_integer(kFirstControllerId, kWitness)),
                    .base_revision = maps_.begin()->first};
  uint64_t known_generation = 0;
  for (const NodeId node : nodes) {
    if (!cluster_.get_machine(node).is_running() || !reports_.contains(node) || random_.draw_chance(0.1))
      continue;
    recovery.reached_nodes.push_back(node);
    recovery.base_revision = std::max(recovery.base_revision, get_persisted_revision(node));
    known_generation = std::max(known_generation, reports_.at(node).generation());
  }
  recovery.generation = choose_generation(recovery.controller, known_generation, recovery.base_revision, 0);
  // A controller knows its own earlier recoveries.
  if (recovery.reached_nodes.empty() || !generations_.insert(recovery.generation).second) return;
  world_.trace("FAULT forced recovery of generation {} from revision {}, with nodes {}", recovery.generation,
               recovery.base_revision, recovery.reached_nodes);
  for (const NodeId node : recovery.reached_nodes) {
    const auto request_promise = [this, node, recovery] {
      wire::PeerMessage message;
      message.mutable_map_request()->set_revision(UINT64_MAX);
      message.mutable_map_request()->set_generation(recovery.generation);
      cluster_.get_node(node).handle_message(recovery.controller, message);
    };
    world_.schedule_on(cluster_.get_machine(node), random_.draw_logarithmic_duration(1ms, 300ms),
                       request_promise);
  }
  ++pending_count_;
  world_.schedule(random_.draw_duration(10ms, kMaxPromiseWait), [this, recovery] {
    --pending_count_;
    store_map(recovery);
  });
}

void RecoveryOperator::store_map(const Recovery& recovery) {
  // A higher generation fences the controllers of this one.
  if (recovery.generation < get_generation(cluster_.get_map().get_settings())) return;
  // The Cluster has started a process for each added node, and cannot give its id to another.
  const auto base_entry =
      std::find_if(maps_.find(recovery.base_revision), maps_.end(), [&](const auto& entry) {
        return std::cmp_equal(entry.second.nodes_size(), cluster_.get_map().get_nodes().size());
      });
  ClusterMap base;
  TWINSTORE_CHECK(base.apply(base_entry->second));
  if (base.get_revision() < cluster_.get_map().get_revision()) TWINSTORE_PROBE("sim.lose_map_revisions");
  has_lost_keyspace_ |=
      base.get_settings().keyspaces_size() < cluster_.get_map().get_settings().keyspaces_size();
  std::map<DiskId, Incarnation> incarnations;
  for (const NodeId node : recovery.reached_nodes) {
    const wire::NodeReport& report = reports_.at(node);
    if (report.generation() != recovery.generation || get_persisted_revision(node) > base.get_revision())
      continue;
    for (const wire::DiskReport& disk : report.disks()) {
      if (disk.incarnation() != 0) incarnations[disk.id()] = disk.incarnation();
    }
  }
  std::vector<PeerId> controllers = cluster_.list_peers();
  std::erase_if(controllers, std::not_fn(is_controller));
  for (const PeerId controller : controllers) cluster_.crash(controller);
  cluster_.get_metadata().replace_map(make_recovered_map(base, incarnations, recovery.generation, 0));
  for (const PeerId controller : controllers) cluster_.start(controller);
}

void RecoveryOperator::finish_recoveries() {
  is_stopped_ = true;
  scenario_.require("a forced recovery did not end", [&] { return pending_count_ == 0; }, kFailoverTimeout);
}

}  // namespace twinstore::sim
