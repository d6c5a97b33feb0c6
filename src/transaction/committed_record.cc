#include "transaction/committed_record.h"

#include "common/stored_message.h"
#include "transaction/split_outcome.h"
#include "transaction/transaction_plan.h"

namespace twinstore {

CommittedOutcome::CommittedOutcome(wire::StoredOutcome outcome, size_t cell_count,
                                   v1::Durability log_durability)
    : whole_(std::move(outcome)) {
  if (whole_.response().durability() == v1::DURABILITY_TWO_SITES)
    whole_.mutable_response()->set_durability(log_durability);
  if (auto shared = split_outcome(whole_, cell_count))
    shared_ = std::make_unique<const wire::StoredOutcome>(std::move(*shared));
}

void CommittedOutcome::serialize_part(const ClusterMap& map, VolumeId volume, std::string& output) const {
  if (!shared_) return void(whole_.SerializeToString(&output));
  wire::StoredOutcome part = *shared_;
  add_keyspace_results(whole_, map.find_volume_keyspace(volume)->name(), part);
  part.SerializeToString(&output);
}

const wire::CommitRecord::Part* find_record_part(const ClusterMap& map, const wire::CommitRecord& record,
                                                 VolumeId volume) {
  for (const wire::CommitRecord::Part& part : record.parts()) {
    if (map.get_splits().has_inherited_epoch(volume, part.volume(), part.vote_epoch())) return &part;
  }
  return nullptr;
}

CommittedRecord::CommittedRecord(std::string_view serialized, v1::Durability log_durability)
    : record(parse_stored<wire::CommitRecord>(serialized)),
      outcome(record.outcome(), count_outcome_cells(record), log_durability) {}

wire::Decision CommittedRecord::make_decision(const ClusterMap& map, VolumeId log,
                                              const wire::CommitRecord::Part& part) const {
  wire::Decision decision;
  decision.set_volume(part.volume());
  decision.set_attempt_id(record.attempt_id());
  decision.set_log(log);
  decision.set_timestamp(record.timestamp());
  decision.set_is_failure(record.outcome().response().outcome() != v1::OUTCOME_COMMITTED);
  if (part.stores_outcome()) outcome.serialize_part(map, part.volume(), *decision.mutable_outcome());
  return decision;
}

wire::Commit CommittedRecord::make_commit(const ClusterMap& map, VolumeId log,
                                          const wire::CommitRecord::Part& part) const {
  wire::Commit commit;
  commit.set_log(log);
  commit.set_timestamp(record.timestamp());
  commit.set_vote_epoch(part.vote_epoch());
  commit.set_transaction_id(record.transaction_id());
  commit.set_mutations(part.mutations());
  if (!part.mutations().empty()) commit.set_author(record.author());
  *commit.mutable_outcome_suffixes() = part.outcome_suffixes();
  if (part.stores_outcome()) outcome.serialize_part(map, part.volume(), *commit.mutable_outcome());
  return commit;
}

}  // namespace twinstore
