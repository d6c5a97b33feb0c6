#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <map>
#include <set>

#include "cluster/volume_selection.h"
#include "common/request_context.h"
#include "common/result.h"
#include "replication/context.h"
#include "twinstore/v1/record.pb.h"
#include "twinstore/wire/replication.pb.h"

namespace twinstore {

// Reserves disk space for a node's commits before they start, and refuses those that do not fit.
//
// Each disk announces its room in heartbeats, and each of N nodes may have commits in progress for 1/N of
// that. The nodes together therefore never exceed it, without asking each other. The map's slower verdicts on
// full disks and volumes refuse only commits that add data, so that deletions can still be logged.
class SpaceGuard {
 public:
  explicit SpaceGuard(const NodeContext& context)
      : runtime_(context.runtime),
        map_(context.map),
        node_(context.node),
        min_staged_bytes_(context.commit_limits.min_staged_bytes) {}

  // Call after each map change.
  void apply_map(const wire::MapUpdate& update);
  // Also for this node's own heartbeats.
  void handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat);

  // The space stays reserved until shortly after `done` has been called.
  Result<> reserve_space(const RequestContext& caller, const v1::CommitRequest& request,
                         Completion<v1::CommitResponse>& done);

 private:
  // The bytes that a commit will write to one disk.
  struct Charge {
    DiskId disk = 0;
    uint64_t bytes = 0;
    // The part of them that puts and adds write to their volumes.
    uint64_t growth_bytes = 0;
  };
  using Reservation = absl::InlinedVector<Charge, 4>;

  // A disk without ample room.
  struct Account {
    NodeId node = 0;
    wire::Heartbeat::DiskRoom room;
    // Of this node's commits that its room may not reflect yet.
    uint64_t pending_bytes = 0;
    // With their end times, the pending bytes of the commits that have ended.
    std::deque<std::pair<Time, uint64_t>> ended_charges;
    // The most room that it had in this period and in the one before.
    std::array<wire::Heartbeat::DiskRoom, 2> peak_rooms;
    Time period_end{};
  };

  [[nodiscard]] Result<> check_map(const RequestContext& caller, const v1::CommitRequest& request) const;
  [[nodiscard]] Reservation compute_charges(const v1::CommitRequest& request) const;
  [[nodiscard]] Result<> check_room(const Charge& charge) const;
  void release_space(const Reservation& reservation);

  Runtime& runtime_;
  const ClusterMap& map_;
  const NodeId node_;
  const size_t min_staged_bytes_;
  VolumeSelection full_volumes_{
      map_, [](const wire::VolumeInfo& volume) { return volume.size() >= wire::VOLUME_SIZE_FULL; }};
  bool is_any_full_ = false;
  // The members of the commit logs that this node's commits may go to.
  std::set<DiskId> log_disks_;
  std::map<DiskId, Account> accounts_;
  // The disks in the latest heartbeat of each node.
  std::map<NodeId, std::vector<DiskId>> announced_disks_;
};

// More than one node has in progress. A disk with this much room for each node announces none.
inline constexpr uint64_t kAmpleRoomBytesPerNode = uint64_t{256} << 20;

}  // namespace twinstore
