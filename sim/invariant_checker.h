#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/cluster_map.h"
#include "sim/disk.h"
#include "sim/volume_history.h"
#include "storage/value_spans.h"
#include "twinstore/v1/admin.pb.h"
#include "twinstore/v1/record.pb.h"
#include "twinstore/wire/peer.pb.h"

namespace twinstore::sim {

// A record of a commit log.
struct LoggedCommit {
  // When the first disk synced it. The transaction holds all its locks then.
  Time time;
  Timestamp version = 0;
  std::string transaction_id;
  std::vector<v1::Mutation> mutations;
};

using KeyVersions = std::map<std::string, std::set<Timestamp>>;

// Compares what the processes claim with what the disks really hold, and reports differences to the world.
// docs/simulation.md lists the checks.
class InvariantChecker : public DiskObserver {
 public:
  // `map` is the latest committed one. Disk N is disks[N - 1].
  InvariantChecker(World& world, const ClusterMap& map, const std::deque<Disk>& disks);

  void observe_metadata(VolumeId volume, const std::string& metadata) override;
  void observe_durable_entry(DiskId disk, VolumeId volume, const LogEntry& entry) override;
  void observe_batch(DiskId disk, const StoreBatch& batch) override;
  void observe_durable_batch(DiskId disk, const StoreBatch& batch) override;
  void observe_message(const wire::PeerMessage& message);
  void check_map_update(const wire::MapUpdate& update);

  // Call when a client learns that `transaction_id` committed. Transactions with different outcome keys may
  // share an id and a version. `outcome_key` may be absent only if the id is unique.
  void check_acknowledgement(const std::string& transaction_id, const v1::CommitResponse& response,
                             const std::optional<std::string>& outcome_key = std::nullopt);
  // `status` may count only copies that were really usable at some time since `evidence_time`.
  void check_status(const v1::GetStatusResponse& status, Time evidence_time);

  // Ends the checks of the volumes' histories, which assume that no committed entry is lost.
  void accept_loss() { has_accepted_loss_ = true; }

  // The records that have committed or still may.
  [[nodiscard]] std::vector<LoggedCommit> list_commits() const;
  // The versions of every record that a disk has synced, by key. A salvage may revive one that never
  // committed.
  [[nodiscard]] KeyVersions list_logged_versions() const;
  // One whose owner has recently asked a commit log for a decision.
  [[nodiscard]] std::optional<VolumeId> find_volume_with_undecided_attempt() const;

  // Whether `disk` is still open in `incarnation`.
  [[nodiscard]] bool is_current(DiskId disk, Incarnation incarnation) const;
  [[nodiscard]] bool is_current(const wire::Member& member) const {
    return is_current(member.disk(), member.incarnation());
  }

 private:
  struct Entry {
    Payload payload;
    // The disks that have ever synced it.
    std::set<DiskId> disks;
  };
  struct Volume {
    VolumeHistory history;
    std::map<LogPosition, Entry> entries;
    // The state machine's state at each applied index that a replica has stored.
    std::map<LogIndex, size_t> state_hashes;
    // The highest index that each disk's cells have ever durably covered.
    std::map<DiskId, LogIndex> flushed_indexes;
    // When each incarnation was last an in-sync member.
    std::map<std::pair<DiskId, Incarnation>, Time> in_sync_times;
    Epoch epoch = 0;
  };
  struct StagedValue {
    std::string bytes;
    std::set<LogPosition> positions;
  };
  // A commit log and a timestamp.
  using RecordId = std::pair<VolumeId, Timestamp>;
  struct LoggedRecord {
    LogPosition position;
    wire::CommitRecord record;
    Time time{};
  };

  void index_entry(VolumeId volume, const LogEntry& entry);
  // Every volume of a released record holds it as durably as its client was told.
  void check_release(RecordId id);
  // A record that an epoch start releases is neither acknowledged nor logged by a volume.
  void check_discard(RecordId id);
  // The volumes of an acknowledged record have synced its staged values as durably as its client was told.
  void check_staged_values(const wire::CommitRecord& record, v1::Durability durability);
  // A volume logs every mutation of its part, unless an operator has accepted a loss.
  void index_direct_commit(VolumeId volume, LogPosition position, const wire::Commit& commit);
  void check_mutation_count(VolumeId volume, const wire::Commit& commit);
  void inherit_history(VolumeId parent, VolumeId child);
  void add_committed(VolumeId volume, LogPosition position);
  [[nodiscard]] v1::Durability measure_durability(VolumeId volume, LogPosition position) const;
  void check_in_sync_members(VolumeId volume);
  void record_in_sync_members();

  World& world_;
  const ClusterMap& map_;
  const std::deque<Disk>& disks_;
  std::map<VolumeId, Volume> volumes_;
  // Those in the map, as of its previous update.
  std::set<VolumeId> listed_volumes_;
  std::map<RecordId, LoggedRecord> records_;
  std::map<std::string, std::set<RecordId>> transaction_records_;
  std::map<RecordId, v1::Durability> acknowledged_durabilities_;
  std::map<ValueId, StagedValue> staged_values_;
  std::set<RecordId> released_records_;
  std::set<RecordId> discarded_records_;
  // The last query for a decision: its volume and time.
  std::optional<std::pair<VolumeId, Time>> last_query_;
  // Where a volume logged its part of a record. The next owner logs an uncommitted one again.
  std::map<std::pair<RecordId, VolumeId>, std::set<LogPosition>> part_positions_;
  // Each disk's reported incarnation, and its open count at the time.
  std::map<DiskId, std::pair<Incarnation, uint64_t>> incarnations_;
  // When each incarnation was last reported while it really worked.
  std::map<Incarnation, Time> usable_times_;
  bool has_accepted_loss_ = false;
};

}  // namespace twinstore::sim
