#include "admission/delay_pacer.h"

#include <algorithm>
#include <limits>

namespace twinstore {
namespace {

// A transaction waits in about ten event loops, one after another.
constexpr Duration kCpuDelayTarget = 1ms;
constexpr Duration kDiskDelayTarget = 2ms;
// A delay that persists while a node fetches less than this many bytes per second has other causes. So below
// that rate the target grows in inverse proportion, up to kMaxTargetFactor.
constexpr double kLightNodeRate = 32 << 20;
constexpr double kMaxTargetFactor = 8;
// A small fetch holds up the event loop only briefly.
constexpr size_t kFetchBytes = 256 << 10;
constexpr size_t kUnpacedFetchBytes = 1 << 20;
// Per target disk. Several fetches keep the link busy while others read or store.
constexpr int kMaxLocalFetchCount = 2;
constexpr int kMaxRemoteFetchCount = 3;
// A volume on its last copy is charged this fraction.
constexpr double kLastCopyCostFactor = 0.25;
// Whatever the budget, a disk or node pauses for at most this multiple of a fetch's service time. That
// is a minimum share in proportion to the hardware's speed, for when other work keeps the delay above the
// target.
constexpr int kMaxPauseFactor = 4;
// Resynchronization ranks below batch work. While that is refused, the target does not grow, and across
// the link only a last copy keeps the full minimum share. Within a site, queueing already reduces the share.
constexpr int kOverloadPauseFactor = 16;
// While any last copy is being repaired, a disk fetches for other volumes only once in this interval. Repairs
// on different disks share their sources, the nodes' CPUs and the link. So does a disk whose compactions are
// behind.
constexpr Duration kDeferredFetchInterval = 1s;

bool has_last_copy_repair(const ClusterMap& map) {
  return std::ranges::any_of(map.get_volumes(), [&](const auto& entry) {
    int source_count = 0;
    bool has_target = false;
    for (const wire::Member& member : entry.second.config().members()) {
      if (map.get_disk(member.disk()).state() != wire::DISK_STATE_UP) continue;
      source_count += member.is_in_sync() ? 1 : 0;
      has_target |= !member.is_in_sync() && !member.is_log_only();
    }
    return source_count == 1 && has_target;
  });
}

bool is_replay(const ResyncDemand& demand) { return demand.source == demand.target; }

// A snapshot's state is small, and gives the volume's size.
bool is_state_fetch(const ResyncDemand& demand) { return demand.missing_entry_count == 0; }

int get_link_priority(bool is_last_copy, bool awaits_failback) {
  return (is_last_copy ? 0 : 2) + (awaits_failback ? 0 : 1);
}

// Fetches that rank lower do not count, because a source may keep them waiting for long.
bool has_free_slot(const std::list<ResyncDemand>& active, const ResyncDemand& demand) {
  const auto count = std::ranges::count_if(active, [&](const ResyncDemand& other) {
    return other.crosses_link == demand.crosses_link && other.full_copy_count <= demand.full_copy_count;
  });
  return count < (demand.crosses_link ? kMaxRemoteFetchCount : kMaxLocalFetchCount);
}

}  // namespace

class DelayPacer::Permit final : public ResyncPermit {
 public:
  Permit(DelayPacer& pacer, const ResyncDemand& demand)
      : pacer_(pacer),
        disk_(pacer.disks_[demand.target]),
        demand_(disk_.active.insert(disk_.active.end(), demand)),
        start_time_(pacer.runtime_.now()),
        is_disk_charged_(disk_.budget.begin_fetch(start_time_)),
        is_cpu_charged_(pacer.cpu_budget_.begin_fetch(start_time_)) {}
  ~Permit() override {
    const bool is_yielding = demand_->full_copy_count > 1 && pacer_.load_.are_counters_refused();
    const bool skips_cpu_pause = (demand_->crosses_link || is_replay(*demand_)) && !is_yielding;
    const Time now = pacer_.runtime_.now();
    const int pause_factor = is_yielding && demand_->crosses_link ? kOverloadPauseFactor : kMaxPauseFactor;
    const Time pause_end_time = now + pause_factor * measure_service_time(now);
    disk_.active.erase(demand_);
    disk_.budget.end_fetch(pause_end_time);
    // A fetch across the link spends nearly all its time waiting. A replay waits for the loop between small
    // pieces, and must outrun the live writes of the copies behind it.
    pacer_.cpu_budget_.end_fetch(skips_cpu_pause ? now : pause_end_time);
    pacer_.grant_soon(0ns);
  }

  [[nodiscard]] size_t get_max_bytes() const override {
    return pacer_.is_paced_ ? kFetchBytes : kUnpacedFetchBytes;
  }

  void record_reply(size_t bytes, Duration source_cpu_delay) override {
    is_full_size_ = 2 * bytes >= kFetchBytes;
    if (!is_replay(*demand_)) pacer_.fetched_bytes_ += bytes;
    (demand_->crosses_link ? pacer_.link_rate_ : disk_.local_rate)
        .add_bytes(bytes, start_time_, pacer_.runtime_.now());
    const double cost =
        static_cast<double>(bytes) * (demand_->full_copy_count <= 1 ? kLastCopyCostFactor : 1);
    if (is_disk_charged_) disk_.budget.charge(cost);
    if (is_cpu_charged_) pacer_.cpu_budget_.charge(cost);
    disk_.budget.add_source_delay(pacer_.load_.get_cluster_delay());
    pacer_.cpu_budget_.add_source_delay(source_cpu_delay);
  }

 private:
  // On a busy node most of a duration is queueing, which would shrink the minimum share until the copy no
  // longer outruns the live writes. The shortest recent duration has the least of it.
  Duration measure_service_time(Time now) {
    const Duration duration = now - start_time_;
    if (demand_->crosses_link || !is_full_size_) return duration;
    return duration - disk_.local_fetch_durations.add_sample(duration, now);
  }

  DelayPacer& pacer_;
  TargetDisk& disk_;
  const std::list<ResyncDemand>::iterator demand_;
  const Time start_time_;
  const bool is_disk_charged_;
  const bool is_cpu_charged_;
  bool is_full_size_ = false;
};

DelayPacer::DelayPacer(NodeId node, ControlOptions options, Runtime& runtime, Transport& transport,
                       const ClusterMap& map, const LoadMonitor& load)
    : node_(node),
      is_paced_(options.resync_pacing != ResyncPacing::kOff),
      runtime_(runtime),
      transport_(transport),
      map_(map),
      load_(load),
      link_sender_(options, runtime, transport) {}

DelayPacer::Rank DelayPacer::get_rank(const ResyncDemand& demand) {
  return {!is_state_fetch(demand), demand.full_copy_count,
          demand.full_site_count,  demand.missing_entry_count.value_or(std::numeric_limits<LogIndex>::max()),
          !demand.is_home_copy,    demand.volume};
}

void DelayPacer::request_permit(ResyncDemand demand, Grant grant) {
  waiting_.emplace(get_rank(demand), std::pair(demand, std::move(grant)));
  grant_soon(0ns);
}

void DelayPacer::grant_soon(Duration wait) {
  const Time time = runtime_.now() + wait;
  if (waiting_.empty() || (grant_time_ && *grant_time_ <= time)) return;
  grant_time_ = time;
  runtime_.schedule(wait, lifetime_.bind([this, time] {
    if (grant_time_ != time) return;
    grant_time_.reset();
    grant_permits();
  }));
}

void DelayPacer::grant_permits() {
  const Time now = runtime_.now();
  if (std::exchange(checked_revision_, map_.get_revision()) != map_.get_revision())
    has_last_copy_repair_ = has_last_copy_repair(map_);
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto entry = next++;
    const ResyncDemand demand = entry->second.first;
    TargetDisk& disk = disks_[demand.target];
    if (is_paced_) {
      const bool is_deferred = has_last_copy_repair_ && demand.full_copy_count > 1 &&
                               !is_state_fetch(demand) && !is_replay(demand);
      if (is_deferred && now < disk.deferred_fetch_time) continue;
      if (!has_free_slot(disk.active, demand)) continue;
      if (const Duration wait = std::max(disk.budget.get_wait(now), cpu_budget_.get_wait(now)); wait > 0ns) {
        grant_soon(wait);
        continue;
      }
      if (is_deferred) disk.deferred_fetch_time = now + kDeferredFetchInterval;
    }
    waiting_.extract(entry).mapped().second(std::make_unique<Permit>(*this, demand));
  }
}

void DelayPacer::send_reply(NodeId target, const wire::Fetch& fetch, wire::PeerMessage reply) {
  reply.mutable_fetch_reply()->set_loop_delay_us(load_.get_local_delays().cpu / 1us);
  if (fetch.is_urgent() || !map_.are_in_different_sites(node_, target)) {
    transport_.send(target, Lane::kBulk, std::move(reply));
  } else {
    link_sender_.send_reply(target, reply.fetch_reply(),
                            fetch.snapshot().omits_cells()
                                ? 0
                                : get_link_priority(fetch.is_last_copy(), fetch.awaits_failback()));
  }
}

void DelayPacer::handle_notice(NodeId sender, const wire::BurstNotice& notice) {
  link_sender_.handle_burst(notice.window_count(), !map_.are_in_different_sites(node_, sender));
}

wire::RepairReport DelayPacer::make_report() const {
  std::vector<ResyncDemand> demands;
  for (const auto& [id, disk] : disks_) demands.insert(demands.end(), disk.active.begin(), disk.active.end());
  for (const auto& [rank, entry] : waiting_) demands.push_back(entry.first);
  std::ranges::sort(demands, {}, get_rank);
  wire::RepairReport report;
  std::map<DiskId, uint64_t> queued_bytes;
  for (const ResyncDemand& demand : demands) {
    wire::RepairReport::Copy& copy = *report.add_copies();
    copy.set_volume(demand.volume);
    copy.set_disk(demand.target);
    copy.set_remaining_bytes(demand.remaining_bytes);
    if (demand.crosses_link) {
      copy.set_link_priority(get_link_priority(demand.full_copy_count <= 1, demand.awaits_failback));
      report.set_link_bytes_per_second(static_cast<uint64_t>(link_rate_.get_rate(runtime_.now())));
      continue;
    }
    const uint64_t bytes = queued_bytes[demand.target] += demand.remaining_bytes;
    const auto disk = disks_.find(demand.target);
    if (disk == disks_.end()) continue;
    if (const double rate = disk->second.local_rate.get_rate(runtime_.now()); rate > 0)
      copy.set_remaining_seconds(1 + static_cast<uint64_t>(static_cast<double>(bytes) / rate));
  }
  return report;
}

void DelayPacer::adjust() {
  link_sender_.tick();
  const int idle_factor = load_.get_pressure(WorkClass::kBatch) == 0 ? 10 : 1;
  for (auto& [id, disk] : disks_) {
    const double node_rate = disk.budget.get_rate() * static_cast<double>(disks_.size());
    const auto target = std::chrono::ceil<Duration>(
        kDiskDelayTarget *
        std::clamp(kLightNodeRate / node_rate, 1.0, load_.are_counters_refused() ? 1 : kMaxTargetFactor));
    disk.budget.adjust(load_.get_local_delays().disk, std::max(target, idle_factor * kDiskDelayTarget));
  }
  cpu_budget_.adjust(load_.get_local_delays().cpu, idle_factor * kCpuDelayTarget);
  grant_soon(0ns);
}

}  // namespace twinstore
