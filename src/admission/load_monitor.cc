#include "admission/load_monitor.h"

#include "admission/backlog_monitor.h"
#include "common/batching_interval.h"

namespace twinstore {
namespace {

// More than one turn of the event loop sends to a peer.
constexpr size_t kMinBacklogBytes = size_t{64} << 10;
// Above the delay that the counter windows allow a saturated loop.
constexpr Duration kMaxLoopDelay = 80ms;
constexpr Duration kMinStall = 2 * kLoadSampleInterval;
// Refusals limit the latency, which then understates the pressure.
constexpr double kOverloadPressure = 2;

}  // namespace

Duration LoadMonitor::sample(const std::map<DiskId, DiskHealth>& disks) {
  const Time now = runtime_.now();
  const Duration elapsed = now - std::exchange(sample_time_, now);
  std::erase_if(
      peers_, [&](const auto& entry) { return now - entry.second.report_time > timing_.suspicion_timeout; });
  const LoopLoad loop = runtime_.get_load();
  local_delays_ = {.cpu = loop.queueing_delay};
  own_load_.set_is_loop_overloaded(loop.busy_fraction > kBusyLoopFraction &&
                                   loop.queueing_delay > kMaxLoopDelay);
  sample_disks(disks);
  own_load_.clear_has_link_backlog();
  for (auto& [id, peer] : peers_) {
    if (transport_.get_queued_bytes(id, Lane::kData) < kMinBacklogBytes) peer.drain_time = now;
    local_delays_.link = std::max(local_delays_.link, now - peer.drain_time);
    if (peer.drain_time != now && map_.are_in_different_sites(node_, id) && !map_.get_node(id).is_slow())
      own_load_.set_has_link_backlog(true);
  }

  cluster_load_ = own_load_;
  fetching_node_count_ = own_load_.is_fetching() ? 1 : 0;
  overloaded_peers_.clear();
  for (const auto& [id, peer] : peers_) {
    add_to_cluster_load(peer.load);
    if (peer.load.is_loop_overloaded()) overloaded_peers_.push_back(id);
  }
  baseline_.add_sample({.mean_active_count = cluster_load_.active_counter_count(),
                        .requests_per_second = cluster_load_.counters_per_second(),
                        .is_undisturbed = !cluster_load_.exceeds_minimum_share()},
                       elapsed);
  repair_impact_.add_sample(map_, baseline_.get_mean_latency(), fetching_node_count_ > 0, elapsed);
  return elapsed;
}

double LoadMonitor::get_repair_pressure(SheddableWork work) const {
  // The refusals of one office's flood, which leave the cluster's latency low, slow only the lowest work.
  constexpr SheddableWork kLowest = SheddableWork::kBatchWorkAndRepairs;
  if (are_counters_refused() && (work == kLowest || repair_impact_.get_pressure(kLowest) > 1))
    return kOverloadPressure;
  return must_background_work_yield() ? repair_impact_.get_pressure(work) : 0;
}

LiveTraffic LoadMonitor::get_live_traffic() const {
  return {.is_shed = must_background_work_yield(),
          .has_link_backlog = cluster_load_.has_link_backlog(),
          .mean_counter_latency = baseline_.get_mean_latency(),
          .repair_pressure = get_repair_pressure(SheddableWork::kBatchWorkAndRepairs),
          .last_copy_repair_pressure = get_repair_pressure(SheddableWork::kLastCopyRepairs)};
}

bool LoadMonitor::is_repair_taking_cpu() const {
  return fetching_node_count_ > 0 && get_batching_interval(runtime_) > 0ns &&
         repair_impact_.get_pressure(SheddableWork::kBatchWorkAndRepairs) > 1;
}

bool LoadMonitor::must_lookups_yield_to_repair() const {
  return fetching_node_count_ > 0 && repair_impact_.has_last_copy_repair() &&
         get_repair_pressure(SheddableWork::kLookups) > 1;
}

void LoadMonitor::sample_disks(const std::map<DiskId, DiskHealth>& disks) {
  double compaction_debt = 0;
  bool has_stall = false;
  for (const auto& [id, health] : disks) {
    // An evicted disk delays nobody.
    if (map_.get_disk(id).state() != wire::DISK_STATE_UP || health.sync_latency == 0ns) continue;
    compaction_debt = std::max(compaction_debt, health.compaction_debt);
    has_stall |= health.stall >= kMinStall;
    RollingMinimum& baseline = sync_latencies_[id];
    // Group commit turns a backlog into longer syncs. Waiting for one sync in progress is no backlog.
    const Duration excess = baseline.add_sample(health.sync_latency, runtime_.now());
    local_delays_.disk = std::max(local_delays_.disk, excess + health.queue_delay - baseline.get_minimum());
  }
  own_load_.set_compaction_debt(static_cast<float>(compaction_debt));
  own_load_.set_has_disk_stall(has_stall);
}

void LoadMonitor::add_to_cluster_load(const wire::NodeLoad& load) {
  wire::NodeLoad& total = cluster_load_;
  total.set_active_counter_count(total.active_counter_count() + load.active_counter_count());
  total.set_counters_per_second(total.counters_per_second() + load.counters_per_second());
  total.set_compaction_debt(std::max(total.compaction_debt(), load.compaction_debt()));
  total.set_turn_claim(std::max(total.turn_claim(), load.turn_claim()));
  total.set_is_refusing_counters(total.is_refusing_counters() || load.is_refusing_counters());
  total.set_has_waiting_counters(total.has_waiting_counters() || load.has_waiting_counters());
  total.set_has_busy_counter_reads(total.has_busy_counter_reads() || load.has_busy_counter_reads());
  total.set_repair_bytes_per_second(total.repair_bytes_per_second() + load.repair_bytes_per_second());
  total.set_is_repair_link_limited(total.is_repair_link_limited() || load.is_repair_link_limited());
  fetching_node_count_ += load.is_fetching() ? 1 : 0;
  total.set_has_link_backlog(total.has_link_backlog() || load.has_link_backlog());
  total.set_has_disk_stall(total.has_disk_stall() || load.has_disk_stall());
  total.mutable_stalled_volumes()->MergeFrom(load.stalled_volumes());
  total.set_exceeds_minimum_share(total.exceeds_minimum_share() || load.exceeds_minimum_share());
}

void LoadMonitor::handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat) {
  if (!map_.get_nodes().contains(sender)) return;
  const Time now = runtime_.now();
  Peer& peer = peers_.try_emplace(sender, Peer{.drain_time = now}).first->second;
  peer.load = heartbeat.load();
  // Other nodes' counters do not wait for a slow node.
  if (map_.get_node(sender).is_slow()) peer.load.clear_counter_windows();
  peer.report_time = now;
}

std::optional<Duration> LoadMonitor::find_unloaded_latency(int index) const {
  uint64_t request_count = 0;
  uint64_t sum_us = 0;
  const auto add_node = [&](const wire::NodeLoad& load) {
    if (index >= load.counter_windows_size()) return;
    const wire::NodeLoad::CounterWindow& window = load.counter_windows(index);
    request_count += window.request_count();
    sum_us += uint64_t{window.request_count()} * window.unloaded_latency_us();
  };
  add_node(own_load_);
  for (const auto& [id, peer] : peers_) add_node(peer.load);
  if (request_count == 0) return std::nullopt;
  return static_cast<int64_t>(sum_us / request_count) * 1us;
}

std::optional<double> LoadMonitor::find_repair_rate() const {
  if (fetching_node_count_ == 0) return std::nullopt;
  return double{cluster_load_.repair_bytes_per_second()} / fetching_node_count_;
}

uint64_t LoadMonitor::find_latest_claim() const {
  uint64_t claim = 0;
  for (const auto& [id, peer] : peers_) claim = std::max(claim, peer.load.turn_claim());
  return claim;
}

bool LoadMonitor::has_earliest_claim() const {
  return std::ranges::all_of(peers_, [&](const auto& entry) {
    const uint64_t claim = entry.second.load.turn_claim();
    return claim == 0 || std::pair(own_load_.turn_claim(), node_) < std::pair(claim, entry.first);
  });
}

}  // namespace twinstore
