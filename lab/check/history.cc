#include "lab/check/history.h"

#include <xxhash.h>

namespace twinstore {
namespace {

ValueDigest hash_bytes(const std::string& bytes, uint64_t seed) {
  return {ValueDigest::Kind::kBytes,
          static_cast<int64_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed))};
}

Access describe_mutation(const v1::Mutation& mutation) {
  if (mutation.has_put()) return {.kind = Access::Kind::kPut, .value = compute_digest(mutation.put())};
  if (!mutation.has_add()) return {.kind = Access::Kind::kDelete};
  return {.kind = mutation.add().return_value() ? Access::Kind::kReturningAdd : Access::Kind::kAdd,
          .value = {ValueDigest::Kind::kInteger, mutation.add().delta()}};
}

Operation::Outcome classify_response(const Result<v1::CommitResponse>& response) {
  if (response) {
    if (response->outcome() == v1::OUTCOME_COMMITTED) return Operation::Outcome::kSucceeded;
    if (response->outcome() == v1::OUTCOME_CONDITION_FAILED) return Operation::Outcome::kConditionFailed;
    return response->outcome() == v1::OUTCOME_ABORTED ? Operation::Outcome::kRefused
                                                      : Operation::Outcome::kUnknown;
  }
  switch (response.error().code) {
    case ErrorCode::kResourceExhausted:
    case ErrorCode::kUnavailable:
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kUnauthenticated:
    case ErrorCode::kPermissionDenied:
      return Operation::Outcome::kRefused;
    default:
      return Operation::Outcome::kUnknown;
  }
}

}  // namespace

ValueDigest compute_digest(const v1::Value& value) {
  switch (value.kind_case()) {
    case v1::Value::kText:
      return hash_bytes(value.text(), 1);
    case v1::Value::kData:
      return hash_bytes(value.data(), 2);
    case v1::Value::kInteger:
      return {ValueDigest::Kind::kInteger, value.integer()};
    default:
      return {};
  }
}

OperationIndex History::begin_commit(const v1::CommitRequest& request, Time now, WorkClass priority) {
  Operation operation{.kind = Operation::Kind::kCommit,
                      .priority = priority,
                      .start = now,
                      .transaction_id = request.transaction_id()};
  if (!request.outcome_key().empty())
    operation.transaction_id.append(" under ").append(request.outcome_key());
  operation.accesses.reserve(request.conditions_size() + request.mutations_size());
  for (const auto& condition : request.conditions()) {
    if (!condition.prefix().empty()) {
      operation.range_conditions.push_back(KeyRange::from_bounds(condition));
      continue;
    }
    operation.accesses.push_back({.key = intern_key(condition.key()),
                                  .kind = Access::Kind::kCondition,
                                  .version = condition.version()});
  }
  for (const auto& mutation : request.mutations()) {
    operation.accesses.emplace_back(describe_mutation(mutation)).key = intern_key(mutation.key());
  }
  return append_operation(std::move(operation));
}

void History::finish_commit(OperationIndex index, const Result<v1::CommitResponse>& response, Time now) {
  std::vector<Access> returned;
  if (response) {
    append_reads(response->conflicts(), returned);
    for (const auto& result : response->results()) {
      returned.push_back({.key = intern_key(result.key()),
                          .kind = Access::Kind::kAddResult,
                          .version = response->version(),
                          .value = {ValueDigest::Kind::kInteger, result.value()}});
    }
  }
  const std::lock_guard lock(mutex_);
  Operation& operation = operations_.at(index);
  operation.end = now;
  operation.outcome = classify_response(response);
  if (operation.outcome == Operation::Outcome::kSucceeded) operation.version = response->version();
  operation.accesses.insert(operation.accesses.end(), returned.begin(), returned.end());
}

void History::record_get(const v1::GetResponse& response, Time start, Time end) {
  Operation operation{.outcome = Operation::Outcome::kSucceeded, .start = start, .end = end};
  append_reads(response.records(), operation.accesses);
  append_operation(std::move(operation));
}

void History::record_snapshot(const v1::ScanResponse& response, Time start, Time end) {
  Operation operation{.kind = Operation::Kind::kSnapshot,
                      .outcome = Operation::Outcome::kSucceeded,
                      .priority = WorkClass::kReport,
                      .start = start,
                      .end = end};
  append_reads(response.records(), operation.accesses);
  append_operation(std::move(operation));
}

void History::append_reads(const google::protobuf::RepeatedPtrField<v1::Record>& records,
                           std::vector<Access>& accesses) {
  accesses.reserve(records.size());
  for (const auto& record : records) {
    accesses.push_back({.key = intern_key(record.key()),
                        .version = record.version(),
                        .value = compute_digest(record.value())});
  }
}

void History::set_volume_count(const std::string& keyspace, uint32_t volume_count) {
  const std::lock_guard lock(mutex_);
  volume_counts_[keyspace] = volume_count;
}

KeyIndex History::intern_key(std::string_view key) {
  const std::lock_guard lock(mutex_);
  KeyShard& shard = key_shards_[std::hash<std::string_view>()(key) % key_shards_.size()];
  if (const auto found = shard.find(key); found != shard.end()) return found->second;
  const auto index = static_cast<KeyIndex>(keys_.size());
  shard.emplace(keys_.emplace_back(key), index);
  return index;
}

OperationIndex History::append_operation(Operation operation) {
  const std::lock_guard lock(mutex_);
  operations_.push_back(std::move(operation));
  return static_cast<OperationIndex>(operations_.size() - 1);
}

std::vector<std::string> History::get_written_keys() const {
  const std::lock_guard lock(mutex_);
  std::vector<bool> is_written(keys_.size());
  for (const Operation& operation : operations_) {
    for (const Access& access : operation.accesses) {
      if (access.is_write()) is_written[access.key] = true;
    }
  }
  std::vector<std::string> keys;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (is_written[index]) keys.push_back(keys_[index]);
  }
  return keys;
}

}  // namespace twinstore
