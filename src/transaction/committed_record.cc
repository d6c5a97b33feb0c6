#include "transaction/committed_record.h"

#include "transaction/split_outcome.h"
#include "transaction/transaction_plan.h"

namespace twinstore {

CommittedRecord::CommittedRecord(std::unique_ptr<const wire::CommitRecord> committed,
                                 v1::Durability log_durability)
    : record(std::move(committed)), durability(record->outcome().response().durability()) {
  if (durability == v1::DURABILITY_TWO_SITES) durability = log_durability;
  if (auto shared = split_outcome(record->outcome(), count_outcome_cells(*record)))
    shared_outcome = std::make_unique<const wire::StoredOutcome>(std::move(*shared));
}

wire::StoredOutcome CommittedRecord::make_outcome(wire::StoredOutcome outcome) const {
  if (outcome.has_response()) outcome.mutable_response()->set_durability(durability);
  return outcome;
}

std::string CommittedRecord::serialize_outcome(const ClusterMap& map, VolumeId volume) const {
  if (!shared_outcome) return make_outcome(record->outcome()).SerializeAsString();
  wire::StoredOutcome outcome = make_outcome(*shared_outcome);
  add_keyspace_results(record->outcome(), map.find_volume_keyspace(volume)->name(), outcome);
  return outcome.SerializeAsString();
}

wire::Decision CommittedRecord::make_decision(VolumeId log, VolumeId volume) const {
  wire::Decision decision;
  decision.set_volume(volume);
  decision.set_attempt_id(record->attempt_id());
  decision.set_log(log);
  decision.set_timestamp(record->timestamp());
  decision.set_is_failure(record->outcome().response().outcome() != v1::OUTCOME_COMMITTED);
  return decision;
}

wire::Commit CommittedRecord::make_commit(const ClusterMap& map, VolumeId log,
                                          const wire::CommitRecord::Part& part) const {
  wire::Commit commit;
  commit.set_log(log);
  commit.set_timestamp(record->timestamp());
  commit.set_vote_epoch(part.vote_epoch());
  commit.set_transaction_id(record->transaction_id());
  commit.set_mutations(part.mutations());
  *commit.mutable_outcome_suffixes() = part.outcome_suffixes();
  if (part.stores_outcome()) commit.set_outcome(serialize_outcome(map, part.volume()));
  return commit;
}

}  // namespace twinstore
