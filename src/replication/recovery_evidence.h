#pragma once

#include <map>

#include "cluster/cluster_map.h"
#include "replication/lineage.h"
#include "twinstore/wire/replication.pb.h"

namespace twinstore {

struct RecoveryVerdict {
  // The copy with the highest last entry, if its history provably holds every committed entry.
  const wire::SealReply* winner = nullptr;
  // The proof relies on one reopened member of a configuration whose other members were declared lost.
  bool uses_single_survivor = false;
};

// Such an owner serves reads although it commits nothing, so a recovery waits for it (L17).
inline bool is_sole_in_sync_owner(const wire::VolumeConfig& config) {
  return config.members_size() == 1 && config.members(0).is_in_sync();
}

LogPosition get_last_position(const wire::SealReply& reply);

// Whether the copy's base is at or after `index` in the history.
bool has_base_at(const wire::SealReply& reply, const wire::Lineage& lineage, LogIndex index);
// The first entries of the history from `index` on that are in the copy's log.
std::optional<LogRun> find_logged_run(const wire::SealReply& reply, const wire::Lineage& lineage,
                                      LogIndex index);

// Every committed entry is on all members of the configuration that committed it. So the highest last
// entry covers them all if, for each configuration from that entry's epoch on, the members' replies
// suffice for tally_evidence().
RecoveryVerdict judge_recovery_evidence(const ClusterMap& map, const wire::VolumeInfo& volume,
                                        const std::map<DiskId, wire::SealReply>& replies);

}  // namespace twinstore
