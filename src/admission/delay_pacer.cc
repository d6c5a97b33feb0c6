#include "admission/delay_pacer.h"

#include <algorithm>
#include <limits>

namespace twinstore {
namespace {

constexpr Duration kDelayTarget = 2ms;
// A delay that persists while a node fetches less than this many bytes per second has other causes. So below
// that rate the target grows in inverse proportion, up to kMaxTargetFactor.
constexpr double kLightNodeRate = 32 << 20;
constexpr double kMaxTargetFactor = 8;
// The budget follows the minimum of this many delay samples, so that a single stall does not shrink it.
constexpr size_t kStandingSampleCount = 3;
constexpr double kMinimumRate = 256 << 10;
constexpr double kInitialRate = 8 << 20;
// A small fetch holds up the event loop only briefly.
constexpr size_t kFetchBytes = 256 << 10;
constexpr size_t kUnpacedFetchBytes = 1 << 20;
// Per target disk. Several fetches keep the link busy while others read or store.
constexpr int kMaxLocalFetchCount = 2;
constexpr int kMaxRemoteFetchCount = 3;
// A volume on its last copy is charged this fraction.
constexpr double kLastCopyCostFactor = 0.25;
// Whatever the budget, a disk pauses for at most this multiple of its latest fetch's duration. That is a
// minimum share in proportion to the hardware's speed, for when other work keeps the delay above the target.
constexpr int kMaxPauseFactor = 4;
// Resynchronization ranks below batch work. While that is refused, the target does not grow, and only a last
// copy keeps the full minimum share.
constexpr int kOverloadPauseFactor = 16;
// While any last copy is being repaired, a disk fetches for other volumes only once in this interval. Repairs
// on different disks share their sources, the nodes' CPUs and the link.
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

}  // namespace

class DelayPacer::Permit final : public ResyncPermit {
 public:
  Permit(DelayPacer& pacer, const ResyncDemand& demand)
      : pacer_(pacer),
        disk_(pacer.disks_[demand.target]),
        demand_(pacer.active_.insert(pacer.active_.end(), demand)),
        start_time_(pacer.runtime_.now()),
        is_charged_(disk_.budget.get_wait(start_time_) == 0ns) {
    ++disk_.active_counts[demand.crosses_link ? 1 : 0];
  }
  ~Permit() override {
    --disk_.active_counts[demand_->crosses_link ? 1 : 0];
    const bool is_yielding = demand_->full_copy_count > 1 && pacer_.load_.is_batch_work_refused();
    pacer_.active_.erase(demand_);
    const Time now = pacer_.runtime_.now();
    disk_.pause_end_time = now + (is_yielding ? kOverloadPauseFactor : kMaxPauseFactor) * (now - start_time_);
    pacer_.grant_soon(0ns);
  }

  [[nodiscard]] size_t get_max_bytes() const override {
    return pacer_.is_paced_ ? kFetchBytes : kUnpacedFetchBytes;
  }

  void record_reply(size_t bytes) override {
    pacer_.fetched_bytes_ += bytes;
    disk_.rates[demand_->crosses_link ? 1 : 0].add_bytes(bytes, start_time_, pacer_.runtime_.now());
    if (is_charged_) {
      disk_.budget.charge(static_cast<double>(bytes) *
                          (demand_->full_copy_count <= 1 ? kLastCopyCostFactor : 1));
    }
    disk_.source_delay = std::max(disk_.source_delay,
                                  pacer_.load_.get_node_delay(pacer_.map_.get_disk(demand_->source).node()));
  }

 private:
  DelayPacer& pacer_;
  TargetDisk& disk_;
  const std::list<ResyncDemand>::iterator demand_;
  const Time start_time_;
  // The minimum share is free, or its debt would outlast the congestion.
  const bool is_charged_;
};

DelayPacer::TargetDisk::TargetDisk() : budget(kMinimumRate, kInitialRate) {}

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
  return {demand.full_copy_count, demand.full_site_count,
          demand.missing_entry_count.value_or(std::numeric_limits<LogIndex>::max()), !demand.awaits_failback,
          demand.volume};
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
      const bool is_deferred = has_last_copy_repair_ && demand.full_copy_count > 1;
      if (is_deferred && now < disk.deferred_fetch_time) continue;
      if (disk.active_counts[demand.crosses_link ? 1 : 0] >=
          (demand.crosses_link ? kMaxRemoteFetchCount : kMaxLocalFetchCount))
        continue;
      Duration wait = disk.budget.get_wait(now);
      if (disk.active_counts == std::array{0, 0}) wait = std::min(wait, disk.pause_end_time - now);
      if (wait > 0ns) {
        grant_soon(wait);
        continue;
      }
      if (is_deferred) disk.deferred_fetch_time = now + kDeferredFetchInterval;
    }
    waiting_.extract(entry).mapped().second(std::make_unique<Permit>(*this, demand));
  }
}

void DelayPacer::send_reply(NodeId target, const wire::Fetch& fetch, wire::PeerMessage reply) {
  if (fetch.is_urgent() || !map_.are_in_different_sites(node_, target)) {
    transport_.send(target, Lane::kBulk, std::move(reply));
  } else {
    link_sender_.send_reply(target, reply.fetch_reply(),
                            (fetch.is_last_copy() ? 0 : 2) + (fetch.awaits_failback() ? 0 : 1));
  }
}

void DelayPacer::handle_notice(NodeId sender, const wire::BurstNotice& notice) {
  link_sender_.handle_burst(notice.window_count(), !map_.are_in_different_sites(node_, sender));
}

wire::RepairReport DelayPacer::make_report() const {
  std::vector<ResyncDemand> demands(active_.begin(), active_.end());
  for (const auto& [rank, entry] : waiting_) demands.push_back(entry.first);
  std::ranges::sort(demands, {}, get_rank);
  wire::RepairReport report;
  std::map<std::pair<DiskId, bool>, uint64_t> queued_bytes;
  for (const ResyncDemand& demand : demands) {
    wire::RepairReport::Copy& copy = *report.add_copies();
    copy.set_volume(demand.volume);
    copy.set_disk(demand.target);
    copy.set_remaining_bytes(demand.remaining_bytes);
    const uint64_t bytes = queued_bytes[{demand.target, demand.crosses_link}] += demand.remaining_bytes;
    const auto disk = disks_.find(demand.target);
    if (disk == disks_.end()) continue;
    if (const double rate = disk->second.rates[demand.crosses_link ? 1 : 0].get_rate(); rate > 0)
      copy.set_remaining_seconds(1 + static_cast<uint64_t>(static_cast<double>(bytes) / rate));
  }
  return report;
}

void DelayPacer::adjust() {
  link_sender_.tick();
  for (auto& [id, disk] : disks_) {
    disk.delays.add_sample(std::max(load_.get_node_delay(node_), std::exchange(disk.source_delay, {})));
    const double node_rate = disk.budget.get_rate() * static_cast<double>(disks_.size());
    const auto target = std::chrono::ceil<Duration>(
        kDelayTarget *
        std::clamp(kLightNodeRate / node_rate, 1.0, load_.is_batch_work_refused() ? 1 : kMaxTargetFactor));
    disk.budget.adjust(disk.delays.get_minimum(kStandingSampleCount),
                       std::max(target, load_.relax_target(kDelayTarget)));
  }
  grant_soon(0ns);
}

}  // namespace twinstore
