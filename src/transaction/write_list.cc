#include "transaction/write_list.h"

#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {
namespace {

v1::Value make_outcome_value(const wire::Prepare& prepare, const wire::Decision& decision) {
  wire::StoredOutcome outcome = prepare.failure();
  outcome.set_request_hash(prepare.request_hash());
  if (!prepare.has_failure()) {
    v1::CommitResponse& response = *outcome.mutable_response();
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_version(decision.commit_timestamp());
    response.set_durability(decision.durability());
    *response.mutable_results() = decision.results();
  }
  v1::Value value;
  value.set_data(outcome.SerializeAsString());
  return value;
}

}  // namespace

WriteList::WriteList(const wire::Prepare& prepare, const wire::Decision& decision) {
  int sum_index = 0;
  for (const RecordOperation& mutation : decode_operations(prepare.mutations())) {
    if (!mutation.is_add()) {
      writes_.push_back({mutation.key, decision.commit_timestamp(), mutation.value});
      continue;
    }
    const wire::Sum& sum = decision.sums().at(sum_index++);
    v1::Value value;
    value.set_integer(sum.value());
    writes_.push_back({mutation.key, sum.version(), store_value(value)});
  }
  if (prepare.transaction_id().empty() || prepare.omits_outcome()) return;
  writes_.push_back({generated_bytes_.emplace_front(make_outcome_key(prepare.transaction_id())),
                     decision.commit_timestamp(), store_value(make_outcome_value(prepare, decision))});
}

std::string_view WriteList::store_value(const v1::Value& value) {
  std::string& bytes = generated_bytes_.emplace_front();
  append_value(bytes, value);
  return bytes;
}

}  // namespace twinstore
