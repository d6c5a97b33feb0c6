#pragma once

#include <memory>

#include "cluster/cluster_map.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// The outcome of a committed record of a commit log, and the forms in which its volumes store it.
class CommittedOutcome {
 public:
  // It states the weaker of the record's label and `log_durability`. `cell_count` cells store it.
  CommittedOutcome(wire::StoredOutcome outcome, size_t cell_count, v1::Durability log_durability);

  [[nodiscard]] wire::StoredOutcome& get_whole() { return whole_; }
  // The outcome that `volume` stores.
  void serialize_part(const ClusterMap& map, VolumeId volume, std::string& output) const;

 private:
  wire::StoredOutcome whole_;
  // From split_outcome(); null if every keyspace stores the whole outcome.
  std::unique_ptr<const wire::StoredOutcome> shared_;
};

// The part that `volume` must commit: its own, or one that an ancestor voted for before the split. Null if
// there is none.
const wire::CommitRecord::Part* find_record_part(const ClusterMap& map, const wire::CommitRecord& record,
                                                 VolumeId volume);

// A committed record of a commit log, and the forms in which its volumes receive it.
struct CommittedRecord {
  CommittedRecord(std::string_view serialized, v1::Durability log_durability);

  // For an owner that has voted. It has no floor.
  [[nodiscard]] wire::Decision make_decision(const ClusterMap& map, VolumeId log,
                                             const wire::CommitRecord::Part& part) const;
  // For a later owner.
  [[nodiscard]] wire::Commit make_commit(const ClusterMap& map, VolumeId log,
                                         const wire::CommitRecord::Part& part) const;

  wire::CommitRecord record;
  CommittedOutcome outcome;
};

}  // namespace twinstore
