#pragma once

#include <memory>

#include "cluster/cluster_map.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// A committed record of a commit log, and the forms in which its volumes receive it.
struct CommittedRecord {
  // The outcome states the weaker of the record's label and `log_durability`.
  CommittedRecord(std::unique_ptr<const wire::CommitRecord> committed, v1::Durability log_durability);

  // `outcome`, with `durability`.
  [[nodiscard]] wire::StoredOutcome make_outcome(wire::StoredOutcome outcome) const;
  // The outcome that `volume` stores.
  [[nodiscard]] std::string serialize_outcome(const ClusterMap& map, VolumeId volume) const;
  // For an owner that has voted. It has no floor and no outcome.
  [[nodiscard]] wire::Decision make_decision(VolumeId log, VolumeId volume) const;
  // For a later owner.
  [[nodiscard]] wire::Commit make_commit(const ClusterMap& map, VolumeId log,
                                         const wire::CommitRecord::Part& part) const;

  std::unique_ptr<const wire::CommitRecord> record;
  v1::Durability durability;
  // From split_outcome(); null if every keyspace stores the whole outcome.
  std::unique_ptr<const wire::StoredOutcome> shared_outcome;
};

}  // namespace twinstore
