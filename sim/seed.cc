#include "sim/seed.h"

#include <algorithm>

#include "common/check.h"
#include "replication/lineage.h"
#include "sim/controller_operator.h"
#include "sim/exactly_once_workload.h"
#include "sim/fault_injector.h"
#include "sim/machine_operator.h"
#include "sim/scenario.h"
#include "sim/split_operator.h"
#include "sim/transaction_workload.h"
#include "sim/workload.h"

namespace twinstore::sim {
namespace {

// Just below the controller's planning interval, so that outcomes expire after about 5 s.
constexpr Duration kShortHour = 180ms;
// Lower seeds replay as they did before disks could have a backlog of reads.
constexpr uint64_t kFirstSerialReadSeed = 4'000'000;

ClusterOptions draw_cluster_options(Random& random) {
  ClusterOptions options{.seed = random.generate(),
                         .nodes_per_site = random.choose({2U, 2U, 2U, 3U, 3U, 3U, 4U}),
                         .disks_per_node = random.choose({1U, 1U, 2U})};
  options.groups_per_site = random.draw_integer(2, options.nodes_per_site);
  options.copies_per_site = random.draw_integer(1, 2);
  options.keyspaces.resize(random.choose({1, 2, 2, 3, 3}));
  for (KeyspaceSpec& keyspace : options.keyspaces) keyspace.volume_count = random.choose({1, 1, 2});
  options.network = {.link_latency = random.choose<Duration>({1ms, 2500us, 10ms}),
                     .witness_latency = random.choose<Duration>({2ms, 20ms}),
                     .link_bytes_per_second = random.choose({5'000'000, 25'000'000, 1'250'000'000})};
  options.disk = {.sync_latency = random.choose<Duration>({100us, 1ms, 8ms}),
                  .read_latency = random.choose<Duration>({50us, 50us, 5ms}),
                  .write_latency = random.choose<Duration>({100us, 5ms, 40ms}),
                  .flush_interval = random.choose<Duration>({100ms, 1s, 60s}),
                  .trim_probability = random.choose({0.0, 0.3, 1.0}),
                  .cache_miss_probability = random.choose({0.0, 0.2, 1.0}),
                  .short_read_probability = random.choose({0.0, 0.8}),
                  .partial_sync_probability = random.choose({0.0, 0.5}),
                  .max_page_bytes = random.choose<size_t>({500, 4000, SIZE_MAX})};
  // A few transactions then exhaust a volume's credit, or fill a commit log.
  if (random.draw_chance(0.2)) {
    const auto draw_bytes = [&] { return random.choose<size_t>({1000, 4000, 16000}); };
    CommitLimits::Budget& budget = options.commit_limits.counter = {draw_bytes(), draw_bytes(), draw_bytes()};
    options.commit_limits.deferrable = {budget.log_bytes / 2, budget.volume_bytes / 2,
                                        budget.credit_bytes / 2};
  }
  return options;
}

void draw_machines(Random& random, ClusterOptions& options) {
  // Nodes per site, nodes per machine and disks per node. Only a node with two disks can be split.
  using Shape = std::tuple<uint32_t, uint32_t, uint32_t>;
  std::tie(options.nodes_per_site, options.nodes_per_machine, options.disks_per_node) =
      random.choose<Shape>({{2, 1, 2}, {3, 1, 2}, {4, 2, 1}, {4, 2, 2}, {4, 3, 1}, {5, 2, 1}});
  options.groups_per_site = random.choose({2U, options.nodes_per_site});
  options.copies_per_site = random.choose({1, 2, 2, 2});
}

WorkloadOptions draw_workload_options(Random& random, bool uses_outcome_keys) {
  const auto draw_weight = [&] { return random.choose({0, 1, 1, 3}); };
  WorkloadOptions options{.client_count = random.choose({3, 4, 6, 8}),
                          .key_count = random.choose({1, 2, 4}),
                          .max_transaction_keys = random.choose({1, 2, 3, 5}),
                          .large_value_probability = random.choose({0.0, 0.0, 0.0, 0.05}),
                          .outcome_key_probability = uses_outcome_keys ? 0.3 : 0,
                          .get_weight = random.choose({2, 6}),
                          .write_weight = random.choose({1, 4}),
                          .conditional_write_weight = 2 * draw_weight(),
                          .transfer_weight = 2 * draw_weight(),
                          .resend_weight = draw_weight(),
                          .get_transaction_weight = draw_weight(),
                          .scan_weight = random.choose({0, 1})};
  options.max_think_time = options.client_count * random.choose<Duration>({5ms, 20ms, 20ms, 50ms});
  return options;
}

ExactlyOnceOptions draw_exactly_once_options(Random& random, bool is_only_workload) {
  ExactlyOnceOptions options{.caller_count = random.choose({2, 3, 5}),
                             .max_think_time = random.choose<Duration>({50ms, 150ms}),
                             .duplicate_probability = random.choose({0.0, 0.05, 0.3}),
                             .restores_all_keys = is_only_workload};
  if (random.draw_chance(0.8)) options.restore_interval = random.choose<Duration>({700ms, 2s});
  return options;
}

TransactionWorkloadOptions draw_transaction_options(Random& random) {
  return {.client_count = random.choose({2, 4, 6}),
          .tag_count = random.choose({1, 1, 3}),
          .key_count = random.choose({1, 2, 4}),
          .max_think_time = random.choose<Duration>({20ms, 100ms, 300ms}),
          .blind_write_probability = random.choose({0.1, 0.5}),
          .report_probability = random.choose({0.0, 0.1})};
}

FaultOptions draw_fault_options(Random& random) {
  return {.interval = random.choose<Duration>({250ms, 600ms, 1500ms}),
          .max_duration = random.choose<Duration>({1s, 2500ms, 5s}),
          .kind_probability = random.choose({0.15, 0.3, 0.6}),
          .follow_up_probability = random.choose({0.0, 0.1, 0.25})};
}

// Injects one fault that never ends, and that the cluster promises to keep serving through.
void inject_lasting_fault(Cluster& cluster, Random& random) {
  const SiteId site = random.draw_index(2);
  const std::vector<PeerId> peers = cluster.list_peers(site);
  const int64_t kind = random.draw_integer(0, 6);
  cluster.get_world().trace("FAULT lasting fault {} of site {}", kind, site);
  if (kind <= 1) {
    cluster.get_network().add_fault({.sources = peers,
                                     .targets = cluster.list_peers(1 - site),
                                     .is_symmetric = kind == 0,
                                     .loss_probability = 1});
  }
  for (const PeerId peer : peers) {
    if (kind == 2) cluster.cut_power(peer);
    if (kind == 3) cluster.get_machine(peer).pause();
  }
  for (Disk& disk : cluster.get_disks()) {
    if (disk.get_machine().get_site() != site) continue;
    if (kind == 4) disk.fail();
    if (kind == 5) disk.hang();
  }
  if (kind == 6) {
    cluster.cut_power(kWitness);
    for (const NodeId node : cluster.list_machine_nodes(peers.front())) cluster.cut_power(node);
  }
  // With three witnesses, any one of them may fail as well.
  if (cluster.get_options().witness_count == 3 && kind != 6) {
    TWINSTORE_PROBE("sim.lose_witness_and_site");
    const PeerId leader = cluster.get_metadata().get_leader();
    cluster.cut_power(leader >= kWitness ? leader : kWitness);
  }
}

// No disk flushes while the volumes have more epochs than a pruned lineage has rows.
void restart_after_quiet_epochs(Scenario& scenario, Random& random) {
  TWINSTORE_PROBE("sim.restart_after_quiet_epochs");
  Cluster& cluster = scenario.get_cluster();
  for (Disk& disk : cluster.get_disks()) disk.disable_background_flush();
  scenario.advance_epochs(kMinLineageRowCount + random.draw_integer(1, 20));
  for (const NodeId node : cluster.list_nodes()) cluster.cut_power(node);
  scenario.require_recovery();
}

}  // namespace

SeedResult run_seed(uint64_t seed, TraceLevel trace_level) {
  Random random(seed);
  ClusterOptions options = draw_cluster_options(random);
  options.trace_level = trace_level;
  // The history checker cannot follow a restore of its keys, or a resend after its outcome has expired.
  const bool has_exactly_once = seed >= kFirstExactlyOnceSeed;
  const bool has_only_exactly_once = has_exactly_once && seed % 2 == 0;
  if (has_exactly_once && seed % 4 == 0) {
    options.timestamp_sample_interval = kShortHour;
    options.disk.drops_expired_cells = true;
  }
  if (seed >= kFirstSerialReadSeed && seed % 7 == 0) options.disk.read_service_time = 10ms;
  if (seed >= kFirstWitnessSeed && seed % 3 == 0) options.witness_count = 3;
  if (seed >= kFirstWitnessSeed && seed % 3 == 1) options.spare_witness_count = 3;
  // Small values then take the paths of large ones.
  if (has_exactly_once && seed % 5 < 2) {
    options.commit_limits.min_staged_bytes = random.choose<size_t>({2, 2, 1000});
    options.commit_limits.max_unpaced_bytes = random.choose<size_t>({0, 8, SIZE_MAX});
  }
  // As on busy nodes.
  if (seed % 4 == 3) options.commit_limits.max_partner_bytes = 0;
  const bool has_transactions = seed >= kFirstTransactionSeed && !has_only_exactly_once;
  // More reads are then stale.
  if (has_transactions && random.draw_chance(0.8)) options.commit_limits.recent_write_period = 0s;
  const bool has_machines = seed >= kFirstMachineSeed && seed % 11 < 3;
  if (has_machines) draw_machines(random, options);
  Scenario scenario(options);
  Cluster& cluster = scenario.get_cluster();
  World& world = scenario.get_world();
  world.trace("per site: {} nodes of {} disks, {} disk groups, {} copies", options.nodes_per_site,
              options.disks_per_node, options.groups_per_site, options.copies_per_site);

  std::optional<ExactlyOnceWorkload> exactly_once;
  if (has_exactly_once)
    exactly_once.emplace(scenario, draw_exactly_once_options(random, has_only_exactly_once));
  std::optional<Workload> workload;
  if (!has_only_exactly_once)
    workload.emplace(cluster, scenario.get_history(), draw_workload_options(random, has_exactly_once));
  std::optional<TransactionWorkload> transactions;
  if (has_transactions) transactions.emplace(scenario, draw_transaction_options(random));
  FaultInjector injector(cluster, draw_fault_options(random));
  std::optional<ControllerOperator> controller_operator;
  if (options.spare_witness_count > 0) controller_operator.emplace(scenario);
  std::optional<MachineOperator> machine_operator;
  if (has_machines) machine_operator.emplace(scenario);
  std::optional<SplitOperator> split_operator;
  if (seed >= kFirstSplitSeed && seed / 4 % 2 == 0) split_operator.emplace(cluster);
  world.run_for(random.choose<Duration>({4s, 7s, 7s, 14s}));
  injector.stop();
  split_operator.reset();
  scenario.heal_cluster();
  if (controller_operator) controller_operator->finish_changes();
  if (machine_operator) machine_operator->finish_changes();
  // Recovery starts under load.
  world.run_for(1s);
  if (workload) workload->stop();
  if (transactions) transactions->stop();
  if (exactly_once) exactly_once->stop();
  if (injector.may_have_lost_data() &&
      !world.run_until([&] { return cluster.is_fully_redundant(); }, kFailoverTimeout)) {
    TWINSTORE_PROBE("sim.volumes_wait_for_a_destroyed_site");
    scenario.require_valid_answers();
  } else {
    if (exactly_once) {
      // An unfinished restore refuses the commits with which require_recovery() tests progress.
      scenario.require_redundancy();
      exactly_once->require_final_answers();
    }
    scenario.require_recovery();
    if (!world.get_violation() && random.draw_chance(0.25)) {
      inject_lasting_fault(cluster, random);
      scenario.require_progress(kFailoverTimeout);
    } else if (!world.get_violation() && random.draw_chance(0.04)) {
      restart_after_quiet_epochs(scenario, random);
    }
    scenario.require_valid_history();
  }
  if (exactly_once) exactly_once->check_model();

  const auto is_committed = [](const Operation& operation) {
    return operation.kind == Operation::Kind::kCommit && operation.outcome == Operation::Outcome::kSucceeded;
  };
  return {world.get_violation(), world.get_digest(), world.get_event_count(),
          static_cast<uint64_t>(std::ranges::count_if(scenario.get_history().get_operations(), is_committed)),
          world.now()};
}

}  // namespace twinstore::sim
