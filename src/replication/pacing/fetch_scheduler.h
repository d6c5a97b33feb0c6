#pragma once

#include <algorithm>
#include <array>
#include <list>
#include <map>
#include <tuple>

#include "replication/pacing/fetch_window.h"
#include "replication/pacing/live_traffic.h"
#include "replication/pacing/rate_meter.h"
#include "replication/pacing/resync_pacer.h"

namespace twinstore {

// A chunk costs the event loop the same at any size.
inline constexpr size_t kChunkFetchBytes = 2 << 20;
// One is written while the next arrives. More would take permits from volumes that other threads can write.
inline constexpr size_t kMaxStoredChunkCount = 2;

// Lets a node's replicas fetch in order of risk, a fixed number at a time on each path. The sources set the
// rate. A fetch lasts until its data is stored, so a slow target disk holds up only its own copies.
class FetchScheduler {
 public:
  // Enough to keep a queue at every source while other fetches read or store.
  static constexpr int kMaxNodeFetchCount = 16;
  static constexpr int kMaxDiskFetchCount = 3;
  // However slow counters are, a fetch of a last copy, and one of another volume, is in progress on each path
  // for this share of the time.
  static constexpr double kMinLastCopyShare = 1.0 / 4;
  static constexpr double kMinShare = 1.0 / 16;

  explicit FetchScheduler(Runtime& runtime) : runtime_(runtime) {}

  void request_permit(const ResyncDemand& demand, ResyncPacer::Grant grant);
  // Slows the fetches by the pressures in `live`. Call it once per heartbeat interval.
  void adjust(const LiveTraffic& live);

  // Whether a replica waits because of adjust().
  [[nodiscard]] bool is_holding_back() const { return std::ranges::any_of(paths_, &Path::is_holding_back); }
  // Whether a fetch from another node is in progress, or held back.
  [[nodiscard]] bool is_fetching() const;
  [[nodiscard]] uint64_t get_fetched_bytes() const { return fetched_bytes_; }
  [[nodiscard]] wire::RepairReport make_report() const;

 private:
  class Permit;

  struct Path {
    std::list<ResyncDemand> active;
    RateMeter progress;
    // Of the volumes with several full copies, and of those with one.
    FetchWindow window;
    FetchWindow last_copy_window;
    bool is_holding_back = false;
  };

  // A copy whose rest has not fitted on its disk since `start_time`, while no other snapshot advanced there.
  struct SpaceWait {
    VolumeId volume = 0;
    Time start_time{};
    Time check_time{};
    // Of its latest chunk since then, or `start_time`.
    Time progress_time{};
  };

  // Snapshot states first, since they are small and give the sizes. Then by risk and by priority. Ties go
  // to the shortest gap, to a copy that failback waits for, and to the lowest volume, so that volumes finish
  // one after another and all disks end at about the same time.
  using Rank = std::tuple<bool, int, int, int, LogIndex, bool, VolumeId>;

  static Rank get_rank(const ResyncDemand& demand);
  // Null for what never yields: the state of a snapshot, a commit log, and a volume that cannot serve.
  FetchWindow* find_window(const ResyncDemand& demand);
  [[nodiscard]] bool has_free_slot(const ResyncDemand& demand) const;
  bool check_space(const ResyncDemand& demand, uint64_t used_bytes, uint64_t capacity_bytes);
  // The latest of each copy, in order of rank.
  [[nodiscard]] std::vector<ResyncDemand> list_demands() const;
  void schedule_grants();
  void grant_permits();

  Runtime& runtime_;
  std::multimap<Rank, std::pair<ResyncDemand, ResyncPacer::Grant>> waiting_;
  std::array<Path, kResyncPathCount> paths_;
  std::map<DiskId, SpaceWait> space_waits_;
  bool are_grants_scheduled_ = false;
  uint64_t fetched_bytes_ = 0;
  // A moving average over the fetches: the time to store a reply, minus the time until it had arrived.
  Duration excess_storing_time_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
