// Nodes whose CPU time is withheld, as by a hypervisor.
#include <gtest/gtest.h>

#include "sim/counter_load.h"

namespace twinstore::sim {
namespace {

class StarvedNodeTest : public testing::Test {
 protected:
  void start_cluster(uint32_t nodes_per_site, uint32_t copies_per_site, uint64_t seed = 1) {
    load.reset();
    scenario.emplace(ClusterOptions{
        .seed = seed,
        .nodes_per_site = nodes_per_site,
        .groups_per_site = 4,
        .copies_per_site = copies_per_site,
        .keyspaces = {{"state", std::nullopt, 4 * nodes_per_site}},
        .scrub_interval = 24h,
        .network = {.local_latency = 1200us, .link_latency = 2400us, .link_bytes_per_second = 1'250'000'000},
        .cpu = CpuCosts{200us, 200us, 10us}});
    load.emplace(*scenario,
                 CounterLoadOptions{.office_count = 8, .value_bytes = 200, .shared_key_count = 1'000'000});
  }

  void TearDown() override { EXPECT_EQ(scenario->get_world().get_violation(), std::nullopt); }

  // Pauses the process for `fraction` of the time, and for up to `max_pause` at once.
  void steal_cpu(PeerId peer, double fraction, Duration max_pause) {
    World& world = scenario->get_world();
    Machine& machine = scenario->get_cluster().get_machine(peer);
    const Duration pause = world.get_random().draw_logarithmic_duration(2ms, max_pause);
    machine.pause();
    world.schedule(pause, [&machine] { machine.resume(); });
    world.schedule(std::chrono::ceil<Duration>(pause / fraction),
                   [=, this] { steal_cpu(peer, fraction, max_pause); });
  }

  std::optional<Scenario> scenario;
  std::optional<CounterLoad> load;
};

// F27. Its heartbeats pass its backlog, and their median round trip hides its pauses.
TEST_F(StarvedNodeTest, NodeIsBypassedBeforeItRefusesCounters) {
  start_cluster(6, 2);
  // The event loops are two thirds busy.
  constexpr CounterLoad::ByKind<double> kRates{.transactions = 350, .lookups = 3500};
  const CounterLoad::Phase& healthy = load->run_phase(kRates, 3s);
  steal_cpu(1, 0.56, 10ms);
  const CounterLoad::Phase& starved = load->run_phase(kRates, 4500ms);
  const CounterLoad::Phase& bypassed = load->run_phase(kRates, 2s);
  EXPECT_TRUE(scenario->get_cluster().get_map().get_node(1).is_slow());
  scenario->get_world().run_for(3s);
  EXPECT_EQ(starved.transactions.count_failures() + starved.lookups.count_failures(), 0);
  EXPECT_LT(bypassed.transactions.compute_percentile(0.99),
            2 * healthy.transactions.compute_percentile(0.99));
}

TEST_F(StarvedNodeTest, NodesThatAllLackCpuTimeAreNotSlow) {
  start_cluster(6, 2);
  Cluster& cluster = scenario->get_cluster();
  for (const NodeId node : cluster.list_nodes()) steal_cpu(node, 0.5, 100ms);
  load->run_phase({.transactions = 50, .lookups = 500}, 20s);
  scenario->get_world().run_for(3s);
  for (const auto& event : cluster.get_map().get_events()) EXPECT_NE(event.code(), "NODES_SLOW");
}

// F29. About 40% of the transactions fail even without the cut, and nearly all until it is resolved.
TEST_F(StarvedNodeTest, PartialCutIsResolvedIfTheControllersLackCpuTimeToo) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    start_cluster(4, 1, seed);
    Cluster& cluster = scenario->get_cluster();
    for (const PeerId peer : cluster.list_peers()) steal_cpu(peer, 0.75, 600ms);
    load->run_phase({.transactions = 30}, 10s);
    for (const wire::Member& member : cluster.get_map().get_volume(1).config().members()) {
      const NodeId node = cluster.get_map().get_disk(member.disk()).node();
      cluster.get_network().add_fault(
          {.sources = {node},
           .targets = cluster.list_nodes(1 - cluster.get_map().get_node(node).site()),
           .loss_probability = 1});
    }
    load->run_phase({.transactions = 30}, 15s);
    const CounterLoad::Counts& after = load->run_phase({.transactions = 30}, 15s).transactions;
    scenario->get_world().run_for(3s);
    ASSERT_EQ(scenario->get_world().get_violation(), std::nullopt);
    EXPECT_GT(10 * after.succeeded_count, after.started_count) << "seed " << seed;
  }
}

}  // namespace
}  // namespace twinstore::sim
