#include "lab/workload/answers.h"

#include <algorithm>

#include "lab/workload/payload.h"
#include "lab/workload/registry.h"

namespace twinstore {
namespace {

constexpr uint64_t kMaxStalenessMs = 300'000;

bool has_valid_value(const v1::Record& record) {
  if (record.version() == 0) return record.value().kind_case() == v1::Value::KIND_NOT_SET;
  return is_integer_key(record.key()) ? record.value().has_integer()
                                      : is_valid_payload(record.key(), record.value().data());
}

Result<> check_values(const google::protobuf::RepeatedPtrField<v1::Record>& records) {
  const auto invalid = std::ranges::find_if_not(records, has_valid_value);
  if (invalid == records.end()) return {};
  return make_error(ErrorCode::kDataLoss, "{} at version {} has a value that was not written to it",
                    invalid->key(), invalid->version());
}

}  // namespace

Result<> check_answer(const v1::GetRequest& request, const v1::GetResponse& response) {
  if (!std::ranges::equal(request.keys(), response.records(), {}, {}, &v1::Record::key)) {
    return make_error(ErrorCode::kDataLoss,
                      "the {} records of a Get reply are not the {} requested, in order",
                      response.records_size(), request.keys_size());
  }
  return check_values(response.records());
}

Result<> check_answer(const v1::CommitRequest& request, const v1::CommitResponse& response) {
  const auto make_failure = [&](std::string_view problem) {
    return make_error(ErrorCode::kDataLoss, "the reply to Commit {} {}", request.transaction_id(), problem);
  };
  if (response.outcome() == v1::OUTCOME_CONDITION_FAILED) {
    const bool names_conditions = std::ranges::all_of(response.conflicts(), [&](const v1::Record& record) {
      return std::ranges::any_of(request.conditions(), [&](const v1::Condition& condition) {
        return condition.key() == record.key() && condition.version() != record.version();
      });
    });
    if (request.conditions().empty() || !names_conditions)
      return make_failure("has a conflict that fails none of its conditions");
    auto current = response.conflicts();
    current.erase(std::remove_if(current.begin(), current.end(),
                                 [](const v1::Record& record) { return !record.has_value(); }),
                  current.end());
    return check_values(current);
  }
  if (response.outcome() != v1::OUTCOME_COMMITTED) return make_failure("has no outcome");
  if (response.version() == 0) return make_failure("has no version");
  if (response.durability() == v1::DURABILITY_UNSPECIFIED) return make_failure("has no durability");
  const auto result_count = std::ranges::count_if(
      request.mutations(), [](const v1::Mutation& mutation) { return mutation.add().return_value(); });
  if (response.results_size() != result_count)
    return make_failure("lacks one result per add with return_value");
  return {};
}

Result<> check_answer(const v1::ScanRequest& request, const v1::ScanResponse& response) {
  if (response.staleness_ms() > kMaxStalenessMs) {
    return make_error(ErrorCode::kDataLoss, "a Scan has staleness_ms {}, above {}", response.staleness_ms(),
                      kMaxStalenessMs);
  }
  const std::string* previous_key = nullptr;
  for (const v1::Record& record : response.records()) {
    if (record.version() == 0 || !record.key().starts_with(request.prefix()) ||
        record.key() < request.start_key() || (previous_key != nullptr && record.key() <= *previous_key)) {
      return make_error(ErrorCode::kDataLoss,
                        "a Scan of {} returned {}, which is absent, out of range or out of order",
                        request.prefix(), record.key());
    }
    previous_key = &record.key();
  }
  return check_values(response.records());
}

}  // namespace twinstore
