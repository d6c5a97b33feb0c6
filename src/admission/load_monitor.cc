#include "admission/load_monitor.h"

namespace twinstore {
namespace {

constexpr Duration kReportLifetime = 400ms;
constexpr size_t kStandingSampleCount = 3;
constexpr Duration kRefusalPeriod = 1s;
constexpr Duration kCounterActivityPeriod = 2s;
constexpr int kCpuDelayWeight = 2;
// A site that serves all counters has little idle time, so each burst of other work takes longer to drain.
// The weight applies above this busy fraction of the loop, because a light load's delay is mostly scheduling
// noise.
constexpr int kSurvivorCpuDelayWeight = 6;
constexpr double kMinSurvivorBusyFraction = 0.5;
constexpr int kIdleTargetFactor = 10;
// The compaction debt from which a disk has a backlog.
constexpr double kMaxCompactionDebt = 0.5;
// After its last copy is in sync, a disk's backlog is attributed to resynchronization for this long.
constexpr Duration kResyncDebtPeriod = 60s;

bool is_recent(std::optional<Time> time, Time now, Duration period = kCounterActivityPeriod) {
  return time && now - *time < period;
}

}  // namespace

void LoadMonitor::sample(const std::map<DiskId, DiskHealth>& disks) {
  const Time now = runtime_.now();
  local_ = {.cpu = runtime_.get_load().queueing_delay, .link = sample_link(now)};
  if (std::exchange(map_revision_, map_.get_revision()) != map_.get_revision()) read_volume_states();
  for (const DiskId disk : syncing_disks_) resync_times_[disk] = now;
  std::erase_if(resync_times_, [&](const auto& entry) { return now - entry.second > kResyncDebtPeriod; });
  has_own_backlog_ = false;
  backlogged_disks_.clear();
  for (const auto& [id, health] : disks) {
    if (health.compaction_debt >= kMaxCompactionDebt) backlogged_disks_.insert(id);
    // An evicted disk delays nobody.
    if (map_.get_disk(id).state() != wire::DISK_STATE_UP || health.sync_latency == 0ns) continue;
    has_own_backlog_ |= backlogged_disks_.contains(id) && !resync_times_.contains(id);
    RollingMinimum& baseline = sync_latencies_[id];
    // Group commit turns a backlog into longer syncs. Waiting for one sync in progress is no backlog.
    const Duration excess = baseline.add_sample(health.sync_latency, now);
    local_.disk = std::max(local_.disk, excess + health.queue_delay - baseline.get_minimum());
  }
  const auto add_sample = [](DelayWindow& window, Duration delay) {
    window.add_sample(delay);
    return window.get_minimum(kStandingSampleCount);
  };
  cluster_delay_ =
      std::max(add_sample(node_delays_, get_node_delay(node_)), add_sample(link_delays_, local_.link));
  Duration cpu_delay = add_sample(cpu_delays_, local_.cpu);
  for (auto& [id, peer] : peers_) {
    // It is zero for a peer that has not reported lately.
    const Duration delay = get_node_delay(id);
    cluster_delay_ = std::max(cluster_delay_, add_sample(peer.delays, delay));
    cpu_delay = std::max(cpu_delay, add_sample(peer.cpu_delays, std::min(delay, peer.cpu_delay)));
  }
  const bool is_busy_survivor =
      has_single_site_volume_ && runtime_.get_load().busy_fraction > kMinSurvivorBusyFraction;
  weighted_delay_ =
      std::max(cluster_delay_, (is_busy_survivor ? kSurvivorCpuDelayWeight : kCpuDelayWeight) * cpu_delay);
}

void LoadMonitor::read_volume_states() {
  syncing_disks_.clear();
  has_single_site_volume_ = false;
  for (const auto& [id, volume] : map_.get_volumes()) {
    std::set<SiteId> in_sync_sites;
    for (const wire::Member& member : volume.config().members()) {
      if (member.is_in_sync()) {
        in_sync_sites.insert(map_.get_disk_site(member.disk()));
      } else {
        syncing_disks_.insert(member.disk());
      }
    }
    has_single_site_volume_ |= in_sync_sites.size() == 1 && volume.degraded_since_seconds() != 0;
  }
}

bool LoadMonitor::is_refusing_counters() const {
  return is_recent(own_refusal_time_, runtime_.now(), kRefusalPeriod);
}

bool LoadMonitor::are_counters_refused() const {
  return is_refusing_counters() || is_recent(peer_refusal_time_, runtime_.now(), kReportLifetime);
}

bool LoadMonitor::is_batch_work_refused() const {
  const Time now = runtime_.now();
  return is_recent(own_batch_refusal_time_, now, kRefusalPeriod) ||
         is_recent(peer_batch_refusal_time_, now, kReportLifetime);
}

bool LoadMonitor::has_compaction_backlog() const {
  return has_own_backlog_ || is_recent(peer_backlog_time_, runtime_.now(), kReportLifetime);
}

bool LoadMonitor::should_defer_resync(DiskId target) const {
  return backlogged_disks_.contains(target) && has_counter_load();
}

Duration LoadMonitor::sample_link(Time now) {
  // The link is common to all remote peers, so the least delayed one shows its queue without their own.
  std::optional<Duration> delay;
  for (auto& [id, peer] : peers_) {
    const Duration round_trip_time = leases_.get_round_trip_time(id);
    if (map_.get_node(id).site() == map_.get_node(node_).site() || round_trip_time == 0ns ||
        now - peer.report_time > kReportLifetime) {
      continue;
    }
    delay = std::min(delay.value_or(Duration::max()), peer.round_trip_time.add_sample(round_trip_time, now));
  }
  return delay.value_or(0ns);
}

void LoadMonitor::fill_heartbeat(wire::Heartbeat& heartbeat) const {
  heartbeat.set_queueing_delay_us(std::min<int64_t>(get_node_delay(node_) / 1us, UINT32_MAX));
  heartbeat.set_cpu_delay_us(std::min<int64_t>(local_.cpu / 1us, UINT32_MAX));
  heartbeat.set_is_refusing_counters(is_refusing_counters());
  heartbeat.set_is_refusing_batch_work(is_recent(own_batch_refusal_time_, runtime_.now(), kRefusalPeriod));
  heartbeat.set_has_compaction_backlog(has_own_backlog_);
  heartbeat.set_has_counter_load(is_recent(own_counter_time_, runtime_.now()));
}

void LoadMonitor::handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat) {
  if (!map_.get_nodes().contains(sender) || !map_.get_nodes().contains(node_)) return;
  Peer& peer = peers_[sender];
  peer.delay = heartbeat.queueing_delay_us() * 1us;
  peer.cpu_delay = heartbeat.cpu_delay_us() * 1us;
  peer.report_time = runtime_.now();
  if (heartbeat.is_refusing_counters()) peer_refusal_time_ = peer.report_time;
  if (heartbeat.is_refusing_batch_work()) peer_batch_refusal_time_ = peer.report_time;
  if (heartbeat.has_compaction_backlog()) peer_backlog_time_ = peer.report_time;
  if (heartbeat.has_counter_load()) peer_counter_time_ = peer.report_time;
}

Duration LoadMonitor::get_node_delay(NodeId node) const {
  if (node == node_) return std::max(local_.cpu, local_.disk);
  const auto peer = peers_.find(node);
  return peer != peers_.end() && runtime_.now() - peer->second.report_time <= kReportLifetime
             ? peer->second.delay
             : 0ns;
}

bool LoadMonitor::has_counter_load() const {
  const Time now = runtime_.now();
  return is_recent(own_counter_time_, now) || is_recent(peer_counter_time_, now);
}

Duration LoadMonitor::relax_target(Duration target) const {
  return has_counter_load() ? target : kIdleTargetFactor * target;
}

}  // namespace twinstore
