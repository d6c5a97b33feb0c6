#pragma once

#include <array>
#include <list>
#include <map>
#include <tuple>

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

  explicit FetchScheduler(Runtime& runtime) : runtime_(runtime) {}

  void request_permit(const ResyncDemand& demand, ResyncPacer::Grant grant);
  // While set, the volumes that have more than one full copy share one fetch on each path.
  void set_yielding(bool is_yielding);

  // Whether a replica waits only because of set_yielding().
  [[nodiscard]] bool is_holding_back() const { return is_yielding_ && !waiting_.empty(); }
  // Whether a fetch from another node is in progress.
  [[nodiscard]] bool is_fetching() const;
  [[nodiscard]] uint64_t get_fetched_bytes() const { return fetched_bytes_; }
  [[nodiscard]] wire::RepairReport make_report() const;

 private:
  class Permit;

  struct Path {
    std::list<ResyncDemand> active;
    RateMeter progress;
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
  bool is_yielding_ = false;
  bool are_grants_scheduled_ = false;
  uint64_t fetched_bytes_ = 0;
  // A moving average over the fetches: the time to store a reply, minus the time until it had arrived.
  Duration excess_storing_time_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
