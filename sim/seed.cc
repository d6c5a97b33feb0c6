#include "sim/seed.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "common/check.h"
#include "replication/lineage.h"
#include "sim/cell_alterer.h"
#include "sim/controller_operator.h"
#include "sim/exactly_once_workload.h"
#include "sim/fault_injector.h"
#include "sim/feed_workload.h"
#include "sim/keyspace_operator.h"
#include "sim/machine_operator.h"
#include "sim/mechanisms.h"
#include "sim/recovery_operator.h"
#include "sim/salvage.h"
#include "sim/scenario.h"
#include "sim/split_operator.h"
#include "sim/transaction_workload.h"
#include "sim/workload.h"

namespace twinstore::sim {
namespace {

// Just below the controller's planning interval, so that outcomes expire after about 5 s.
constexpr Duration kShortHour = 180ms;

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

void apply_mechanisms(const Mechanisms& mechanisms, Random& random, ClusterOptions& options) {
  if (mechanisms.expires_outcomes) {
    options.timestamp_sample_interval = kShortHour;
    options.disk.drops_expired_cells = true;
  }
  if (mechanisms.has_serial_reads) options.disk.read_service_time = 10ms;
  if (mechanisms.has_three_witnesses) options.witness_count = 3;
  if (mechanisms.changes_controllers) options.spare_witness_count = 3;
  // Small values then take the paths of large ones.
  if (mechanisms.stages_small_values) {
    options.commit_limits.min_staged_bytes = random.choose<size_t>({2, 2, 1000});
    options.commit_limits.max_unpaced_bytes = random.choose<size_t>({0, 8, SIZE_MAX});
  }
  // As on busy nodes.
  if (!mechanisms.has_partner_commits) options.commit_limits.max_partner_bytes = 0;
  // More reads are then stale.
  if (mechanisms.has_transactions && random.draw_chance(0.8)) options.commit_limits.recent_write_period = 0s;
  if (mechanisms.has_machines) draw_machines(random, options);
}

WorkloadOptions draw_workload_options(Random& random, const Mechanisms& mechanisms) {
  const auto draw_weight = [&] { return random.choose({0, 1, 1, 3}); };
  WorkloadOptions options{.client_count = random.choose({3, 4, 6, 8}),
                          .key_count = random.choose({1, 2, 4}),
                          .max_transaction_keys = random.choose({1, 2, 3, 5}),
                          .large_value_probability = random.choose({0.0, 0.0, 0.0, 0.05}),
                          .outcome_key_probability = mechanisms.has_exactly_once ? 0.3 : 0,
                          .has_expiring_outcomes = mechanisms.expires_outcomes,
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
  // With three witnesses that no operator has changed, any one of them may fail as well.
  if (cluster.get_options().witness_count == 3 && cluster.get_options().spare_witness_count == 0 &&
      kind != 6) {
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

// The clients and operators of one seed, and its phases.
class SeedRun {
 public:
  SeedRun(Scenario& scenario, const Mechanisms& mechanisms, Random& random)
      : scenario_(scenario),
        cluster_(scenario.get_cluster()),
        world_(scenario.get_world()),
        mechanisms_(mechanisms),
        random_(random) {
    if (mechanisms.alters_cell) alterer_.emplace(scenario);
    // The history checker cannot follow a restore of its keys.
    if (mechanisms.has_exactly_once)
      exactly_once_.emplace(scenario, draw_exactly_once_options(random, !mechanisms.has_history));
    if (mechanisms.has_history)
      workload_.emplace(cluster_, scenario.get_history(), draw_workload_options(random, mechanisms));
    if (mechanisms.has_transactions) transactions_.emplace(scenario, draw_transaction_options(random));
    injector_.emplace(cluster_, draw_fault_options(random));
    if (mechanisms.changes_controllers) controller_operator_.emplace(scenario);
    if (mechanisms.has_machines) machine_operator_.emplace(scenario);
    if (mechanisms.splits_volumes) split_operator_.emplace(cluster_);
    if (mechanisms.reads_feeds) feeds_.emplace(scenario);
    if (mechanisms.adds_keyspaces) keyspace_operator_.emplace(scenario, mechanisms.has_history);
    if (mechanisms.forces_recoveries) recovery_operator_.emplace(scenario);
  }

  void run_faults() {
    world_.run_for(random_.choose<Duration>({4s, 7s, 7s, 14s}));
    injector_->stop();
    if (recovery_operator_) recovery_operator_->finish_recoveries();
    if (mechanisms_.loses_last_site) lose_last_site(scenario_);
    split_operator_.reset();
    scenario_.heal_cluster();
    if (controller_operator_) controller_operator_->finish_changes();
    if (machine_operator_) machine_operator_->finish_changes();
    // Recovery starts under load.
    world_.run_for(1s);
    if (workload_) workload_->stop();
    if (transactions_) transactions_->stop();
    if (exactly_once_) exactly_once_->stop();
    if (keyspace_operator_) keyspace_operator_->stop();
  }

  void check_outcome() {
    const bool does_wait = do_volumes_wait();
    if (alterer_) alterer_->stop();
    does_wait ? check_waiting_cluster() : check_recovered_cluster();
    if (feeds_) feeds_->check_changes(!does_wait);
    if (exactly_once_) exactly_once_->check_model();
    if (does_wait && mechanisms_.accepts_loss) check_salvage();
  }

 private:
  // Whether the faults may have exceeded what the cluster survives, and it indeed stays without redundancy.
  bool do_volumes_wait() {
    const bool may_wait = injector_->may_have_lost_data() || mechanisms_.loses_last_site ||
                          (alterer_ && alterer_->has_altered_cell()) ||
                          (recovery_operator_ && recovery_operator_->has_lost_keyspace());
    if ((!may_wait && !recovery_operator_) ||
        world_.run_until([&] { return cluster_.is_fully_redundant(); }, kFailoverTimeout))
      return false;
    // A forced recovery cannot tell whether a lost epoch committed entries on a destroyed disk.
    return may_wait || injector_->has_destroyed_data() ||
           std::ranges::any_of(cluster_.get_map().get_disks(), [](const auto& entry) {
             return entry.second.lost_before_revision() != 0 || has_absent_data(entry.second);
           });
  }

  void check_waiting_cluster() {
    TWINSTORE_PROBE("sim.volumes_wait_for_a_destroyed_site");
    scenario_.require_valid_answers();
  }

  void finish_changes() {
    if (keyspace_operator_) keyspace_operator_->finish_changes();
    if (alterer_) alterer_->repair_copies();
  }

  void check_recovered_cluster() {
    finish_changes();
    if (exactly_once_) {
      // An unfinished restore refuses the commits with which require_recovery() tests progress.
      scenario_.require_redundancy();
      exactly_once_->require_final_answers();
    }
    scenario_.require_recovery();
    if (feeds_) feeds_->require_complete_feeds();
    if (!world_.get_violation() && random_.draw_chance(0.25)) {
      inject_lasting_fault(cluster_, random_);
      scenario_.require_progress(kFailoverTimeout);
    } else if (!world_.get_violation() && random_.draw_chance(0.04)) {
      restart_after_quiet_epochs(scenario_, random_);
    }
    scenario_.require_valid_history();
  }

  void check_salvage() {
    const std::vector<std::string> intact_keys = salvage_volumes(scenario_);
    finish_changes();
    if (exactly_once_) exactly_once_->complete_failed_restores();
    scenario_.require_recovery();
    scenario_.require_valid_history(intact_keys);
  }

  Scenario& scenario_;
  Cluster& cluster_;
  World& world_;
  const Mechanisms mechanisms_;
  Random& random_;
  std::optional<CellAlterer> alterer_;
  std::optional<ExactlyOnceWorkload> exactly_once_;
  std::optional<Workload> workload_;
  std::optional<TransactionWorkload> transactions_;
  std::optional<FaultInjector> injector_;
  std::optional<ControllerOperator> controller_operator_;
  std::optional<MachineOperator> machine_operator_;
  std::optional<SplitOperator> split_operator_;
  std::optional<FeedWorkload> feeds_;
  std::optional<KeyspaceOperator> keyspace_operator_;
  std::optional<RecoveryOperator> recovery_operator_;
};

}  // namespace

SeedResult run_seed(uint64_t seed, TraceLevel trace_level) {
  Random random(seed);
  const Mechanisms mechanisms = choose_mechanisms(seed);
  ClusterOptions options = draw_cluster_options(random);
  options.trace_level = trace_level;
  apply_mechanisms(mechanisms, random, options);
  Scenario scenario(options);
  World& world = scenario.get_world();
  world.trace("per site: {} nodes of {} disks, {} disk groups, {} copies", options.nodes_per_site,
              options.disks_per_node, options.groups_per_site, options.copies_per_site);
  SeedRun run(scenario, mechanisms, random);
  run.run_faults();
  run.check_outcome();

  const auto is_committed = [](const Operation& operation) {
    return operation.kind == Operation::Kind::kCommit && operation.outcome == Operation::Outcome::kSucceeded;
  };
  return {world.get_violation(), world.get_digest(), world.get_event_count(),
          static_cast<uint64_t>(std::ranges::count_if(scenario.get_history().get_operations(), is_committed)),
          world.now()};
}

}  // namespace twinstore::sim
