#include "replication/pacing/fetch_scheduler.h"

#include <algorithm>
#include <limits>

namespace twinstore {
namespace {

// Below the fraction of a disk at which its volumes refuse writes.
constexpr double kMaxSnapshotFraction = 0.93;
// Replaced copies return their space with a delay, so a shorter wait is not reported.
constexpr Duration kSpaceWaitReportDelay = 15s;
// Above this fraction, the waiting copies' unapplied entries may fill the disk within that delay.
constexpr double kMaxSpaceWaitFraction = 0.94;
// A copy that has not asked for this long has left its disk.
constexpr Duration kSpaceWaitExpiry = 2s;
// The average of the storing time covers about this many fetches.
constexpr int kStoringSampleCount = 8;

// A few small replies measure the round trip, not the throughput.
constexpr uint64_t kSufficientSampleBytes = 256 << 10;

// 0 until `progress` has a sample that can predict `queued_bytes`.
double estimate_rate(const RateMeter& progress, uint64_t queued_bytes, Time now) {
  constexpr uint64_t kMaxExtrapolationFactor = 16;
  const uint64_t required_bytes = std::min(kSufficientSampleBytes, queued_bytes / kMaxExtrapolationFactor);
  return progress.get_sampled_bytes() >= required_bytes ? progress.get_rate(now) : 0;
}

}  // namespace

class FetchScheduler::Permit final : public ResyncPermit {
 public:
  Permit(FetchScheduler& scheduler, const ResyncDemand& demand)
      : scheduler_(scheduler),
        path_(scheduler.paths_[static_cast<size_t>(demand.path)]),
        demand_(path_.active.insert(path_.active.end(), demand)),
        window_(scheduler.find_window(demand)),
        start_time_(scheduler.runtime_.now()) {
    if (window_ != nullptr) window_->add_fetches(1, start_time_);
    if (path_.active.size() == 1) path_.progress.start_transfer(start_time_);
  }
  ~Permit() override {
    if (reply_time_) {
      const Duration excess = (scheduler_.runtime_.now() - *reply_time_) - (*reply_time_ - start_time_);
      scheduler_.excess_storing_time_ += (excess - scheduler_.excess_storing_time_) / kStoringSampleCount;
    }
    if (window_ != nullptr) window_->add_fetches(-1, scheduler_.runtime_.now());
    path_.active.erase(demand_);
    scheduler_.schedule_grants();
  }

  void record_progress(size_t reply_bytes, int64_t progress_bytes) override {
    scheduler_.fetched_bytes_ += reply_bytes;
    if (demand_->total_bytes != 0) reply_time_ = scheduler_.runtime_.now();
    path_.progress.add_bytes(progress_bytes, start_time_, scheduler_.runtime_.now());
  }

  bool check_space(uint64_t used_bytes, uint64_t capacity_bytes) override {
    return scheduler_.check_space(*demand_, used_bytes, capacity_bytes);
  }

 private:
  FetchScheduler& scheduler_;
  Path& path_;
  const std::list<ResyncDemand>::iterator demand_;
  FetchWindow* const window_;
  const Time start_time_;
  // Of a chunk.
  std::optional<Time> reply_time_;
};

FetchScheduler::Rank FetchScheduler::get_rank(const ResyncDemand& demand) {
  return {demand.missing_entry_count != 0,
          demand.full_copy_count,
          demand.full_site_count,
          get_repair_rank(demand.priority),
          demand.missing_entry_count.value_or(std::numeric_limits<LogIndex>::max()),
          !demand.awaits_failback,
          demand.volume};
}

void FetchScheduler::request_permit(const ResyncDemand& demand, ResyncPacer::Grant grant) {
  waiting_.emplace(get_rank(demand), std::pair(demand, std::move(grant)));
  schedule_grants();
}

void FetchScheduler::adjust(const LiveTraffic& live) {
  const Time now = runtime_.now();
  const bool was_holding_back = is_holding_back();
  for (Path& path : paths_) {
    // A replay must outrun its volume's new entries, and already has the event loop's lowest priority.
    const bool may_pause = &path != &paths_[static_cast<size_t>(ResyncPath::kOwnLog)];
    path.last_copy_window.adjust(live.last_copy_repair_pressure, now, may_pause ? kMinLastCopyShare : 1);
    path.window.adjust(live.repair_pressure, now, may_pause ? kMinShare : 1);
  }
  if (was_holding_back) schedule_grants();
}

FetchWindow* FetchScheduler::find_window(const ResyncDemand& demand) {
  if (demand.full_copy_count == 0 || demand.missing_entry_count == 0) return nullptr;
  Path& path = paths_[static_cast<size_t>(demand.path)];
  return demand.full_copy_count == 1 ? &path.last_copy_window : &path.window;
}

bool FetchScheduler::is_fetching() const {
  return std::ranges::any_of(std::array{ResyncPath::kLink, ResyncPath::kSite}, [&](ResyncPath kind) {
    const Path& path = paths_[static_cast<size_t>(kind)];
    return !path.active.empty() || path.is_holding_back;
  });
}

void FetchScheduler::schedule_grants() {
  if (waiting_.empty() || std::exchange(are_grants_scheduled_, true)) return;
  runtime_.post(lifetime_.bind([this] { grant_permits(); }));
}

bool FetchScheduler::has_free_slot(const ResyncDemand& demand) const {
  int node_count = 0;
  int disk_count = 0;
  for (const ResyncDemand& other : paths_[static_cast<size_t>(demand.path)].active) {
    // A source may keep the fetches of safer volumes and of lower priorities waiting for long.
    if (std::pair(other.full_copy_count, get_repair_rank(other.priority)) >
        std::pair(demand.full_copy_count, get_repair_rank(demand.priority)))
      continue;
    ++node_count;
    if (other.target == demand.target) ++disk_count;
  }
  return node_count < kMaxNodeFetchCount && disk_count < kMaxDiskFetchCount;
}

// A chunk is fetched if its whole snapshot still fits, so concurrent snapshots cannot block each other. But
// `remaining_bytes` is the source's estimate. It includes the values that the stale copy already has, and
// only another chunk corrects it. While no snapshot fits by its estimate, one therefore goes on while its
// chunks fit.
bool FetchScheduler::check_space(const ResyncDemand& demand, uint64_t used_bytes, uint64_t capacity_bytes) {
  if (demand.missing_entry_count || is_commit_log(demand.volume)) return true;
  const auto has_room = [&](uint64_t bytes) {
    return static_cast<double>(used_bytes + bytes) <=
           kMaxSnapshotFraction * static_cast<double>(capacity_bytes);
  };
  if (has_room(demand.remaining_bytes)) {
    space_waits_.erase(demand.target);
    return true;
  }
  const Time now = runtime_.now();
  SpaceWait& wait = space_waits_[demand.target];
  if (wait.volume == 0 || now - wait.check_time > kSpaceWaitExpiry) wait = {demand.volume, now, now, now};
  if (wait.volume != demand.volume) return false;
  wait.check_time = now;
  // Beside a last full copy, the logs of other copies may still complete this one, and need the space.
  if (demand.full_copy_count <= 1) return false;
  if (now - wait.start_time >= kSpaceWaitExpiry && has_room(kMaxStoredChunkCount * kChunkFetchBytes)) {
    wait.progress_time = now;
    return true;
  }
  if (static_cast<double>(used_bytes) > kMaxSpaceWaitFraction * static_cast<double>(capacity_bytes))
    wait.progress_time = now - kSpaceWaitReportDelay;
  return false;
}

void FetchScheduler::grant_permits() {
  are_grants_scheduled_ = false;
  for (Path& path : paths_) path.is_holding_back = false;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto entry = next++;
    const ResyncDemand& waiting = entry->second.first;
    if (!has_free_slot(waiting)) continue;
    if (const FetchWindow* window = find_window(waiting); window != nullptr && !window->has_room()) {
      paths_[static_cast<size_t>(waiting.path)].is_holding_back = true;
      continue;
    }
    const auto [demand, grant] = std::move(waiting_.extract(entry).mapped());
    grant(std::make_unique<Permit>(*this, demand));
  }
}

std::vector<ResyncDemand> FetchScheduler::list_demands() const {
  std::map<std::pair<VolumeId, DiskId>, ResyncDemand> latest;
  const auto add_demand = [&](const ResyncDemand& demand) {
    latest[{demand.volume, demand.target}] = demand;
  };
  for (const Path& path : paths_) std::ranges::for_each(path.active, add_demand);
  for (const auto& [rank, entry] : waiting_) add_demand(entry.first);
  std::vector<ResyncDemand> demands;
  demands.reserve(latest.size());
  for (const auto& [copy, demand] : latest) demands.push_back(demand);
  std::ranges::stable_sort(demands, {}, get_rank);
  return demands;
}

wire::RepairReport FetchScheduler::make_report() const {
  const std::vector<ResyncDemand> demands = list_demands();
  wire::RepairReport report;
  report.set_is_limited_by_storing(!demands.empty() && excess_storing_time_ > 0ns);
  std::array<uint64_t, kResyncPathCount> total_bytes{};
  for (const ResyncDemand& demand : demands)
    total_bytes[static_cast<size_t>(demand.path)] += demand.remaining_bytes;
  std::array<uint64_t, kResyncPathCount> queued_bytes{};
  uint32_t link_position = 0;
  for (const ResyncDemand& demand : demands) {
    wire::RepairReport::Copy& copy = *report.add_copies();
    copy.set_volume(demand.volume);
    copy.set_disk(demand.target);
    copy.set_remaining_bytes(demand.remaining_bytes);
    copy.set_total_bytes(demand.total_bytes);
    const auto index = static_cast<size_t>(demand.path);
    const RateMeter& progress = paths_[index].progress;
    const double rate = estimate_rate(progress, total_bytes[index], runtime_.now());
    queued_bytes[index] += demand.remaining_bytes;
    const uint64_t seconds =
        rate > 0 ? 1 + static_cast<uint64_t>(static_cast<double>(queued_bytes[index]) / rate) : 0;
    report.set_backlog_seconds(std::max(report.backlog_seconds(), seconds));
    if (demand.path == ResyncPath::kLink) {
      copy.set_link_priority(link_position++);
      // This rate also predicts the queues of other nodes, which may be far longer.
      if (progress.get_sampled_bytes() >= kSufficientSampleBytes)
        report.set_link_bytes_per_second(static_cast<uint64_t>(rate));
    } else {
      copy.set_remaining_seconds(seconds);
    }
  }
  for (const auto& [disk, wait] : space_waits_) {
    if (wait.check_time - wait.progress_time < kSpaceWaitReportDelay ||
        runtime_.now() - wait.check_time > kSpaceWaitExpiry) {
      continue;
    }
    wire::RepairReport::Copy& copy = *report.add_out_of_space_copies();
    copy.set_volume(wait.volume);
    copy.set_disk(disk);
  }
  return report;
}

}  // namespace twinstore
