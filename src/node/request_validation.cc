#include "node/request_validation.h"

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>

#include "cluster/stored_outcome.h"
#include "cluster/timestamp_samples.h"
#include "common/job_scope.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr size_t kMaxTransactionIdBytes = 128;

size_t get_value_size(const v1::Value& value) { return value.text().size() + value.data().size(); }

// The error message continues the field's path, which only the caller knows.
Result<> validate_key(std::string_view key, const ClusterMap& map) {
  if (key.size() > kMaxKeyBytes) {
    return make_error(ErrorCode::kInvalidArgument, " has {} bytes; the limit is {}", key.size(),
                      kMaxKeyBytes);
  }
  const std::string_view keyspace = get_keyspace_name(key);
  if (keyspace.empty() || keyspace.size() + 1 == key.size()) {
    return make_error(ErrorCode::kInvalidArgument, " is {}; expected KEYSPACE/NAME", quote_text(key));
  }
  if (map.find_keyspace(keyspace) != nullptr) return {};
  std::vector<std::string_view> names;
  for (const auto& known : map.get_settings().keyspaces()) names.emplace_back(known.name());
  return make_map_error(ErrorCode::kInvalidArgument, " names the unknown keyspace {}; the keyspaces are {}",
                        quote_text(keyspace), fmt::join(names, ", "));
}

tl::unexpected<Error> prepend_path(std::string_view path, Error error) {
  error.message.insert(0, path);
  return tl::unexpected(std::move(error));
}

// The error message continues the path of `mutation`.
Result<> validate_operation(const v1::Mutation& mutation) {
  if (mutation.operation_case() == v1::Mutation::OPERATION_NOT_SET) {
    return make_error(ErrorCode::kInvalidArgument, " has no operation; set put, add or delete");
  }
  if (!mutation.has_put()) return {};
  if (mutation.put().kind_case() == v1::Value::KIND_NOT_SET) {
    return make_error(ErrorCode::kInvalidArgument, ".put has no value; set text, data or integer");
  }
  if (const size_t size = get_value_size(mutation.put()); size > kMaxValueBytes) {
    return make_error(ErrorCode::kInvalidArgument, ".put has {} bytes; the limit is {}", size,
                      kMaxValueBytes);
  }
  return {};
}

// The error message continues the path of `condition`.
Result<> validate_condition(const v1::Condition& condition, const ClusterMap& map) {
  if (condition.prefix().empty()) {
    if (auto valid = validate_key(condition.key(), map); !valid) return prepend_path(".key", valid.error());
    if (condition.start_key().empty() && condition.end_key().empty()) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      " has startKey or endKey, which need prefix instead of key");
  }
  if (!condition.key().empty() || condition.version() != 0)
    return make_error(ErrorCode::kInvalidArgument, " has prefix, which excludes key and version");
  if (!is_tagged_prefix(condition.prefix())) {
    return make_error(ErrorCode::kInvalidArgument,
                      ".prefix is {}; a range condition needs a keyspace and a whole {{tag}}",
                      quote_text(condition.prefix()));
  }
  if (auto valid = validate_key(condition.prefix(), map); !valid)
    return prepend_path(".prefix", valid.error());
  // A page's nextStartKey may be a key and U+0000.
  const size_t size = std::max(condition.start_key().size(), condition.end_key().size());
  if (size <= kMaxKeyBytes + 1) return {};
  return make_error(ErrorCode::kInvalidArgument, " has a startKey or endKey of {} bytes; the limit is {}",
                    size, kMaxKeyBytes + 1);
}

Result<> validate_max_count(std::string_view fields, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::kInvalidArgument, "the request has {} {}; the limit is {}", count, fields,
                    max_count);
}

Result<> validate_conditions(const v1::CommitRequest& request, const ClusterMap& map) {
  size_t range_count = 0;
  for (int index = 0; index < request.conditions_size(); ++index) {
    if (auto valid = validate_condition(request.conditions(index), map); !valid)
      return prepend_path(fmt::format("conditions[{}]", index), valid.error());
    range_count += request.conditions(index).prefix().empty() ? 0 : 1;
  }
  return validate_max_count("range conditions", range_count, kMaxRangeConditionCount).and_then([&] {
    return validate_max_count("conditions on keys", request.conditions_size() - range_count,
                              kMaxOperationCount);
  });
}

Result<> validate_outcome_key(const std::string& key, const ClusterMap& map) {
  if (key.empty() || (is_keyspace_name(key) && map.find_keyspace(get_keyspace_name(key)) != nullptr))
    return {};
  // The error for a keyspace name must be that its keyspace is unknown.
  if (auto valid = validate_key(is_keyspace_name(key) ? key + '/' : key, map); !valid)
    return prepend_path("outcomeKey", valid.error());
  return {};
}

Result<> validate_transaction_id(std::string_view id, bool is_required) {
  if (is_required && id.empty()) return make_error(ErrorCode::kInvalidArgument, "transactionId is required");
  // It separates the parts of a cell id.
  if (id.find('\0') != std::string_view::npos)
    return make_error(ErrorCode::kInvalidArgument, "transactionId contains U+0000, which is reserved");
  if (id.size() <= kMaxTransactionIdBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "transactionId has {} bytes; the limit is {}", id.size(),
                    kMaxTransactionIdBytes);
}

Result<> validate_operation_count(std::string_view fields, size_t count) {
  if (count >= 1 && count <= kMaxOperationCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "the request has {} {}; expected 1 to {}", count, fields,
                    kMaxOperationCount);
}

// Calls `visit` with the indexes of a key's first mutation and of each later one, until it fails.
Result<> visit_repeated_keys(const v1::CommitRequest& request, absl::FunctionRef<Result<>(int, int)> visit) {
  absl::InlinedVector<std::pair<std::string_view, int>, 16> keys;
  for (const v1::Mutation& mutation : request.mutations()) keys.emplace_back(mutation.key(), keys.size());
  std::ranges::sort(keys);
  for (size_t first = 0, index = 1; index < keys.size(); ++index) {
    if (keys[index].first != keys[first].first) {
      first = index;
    } else if (Result<> visited = visit(keys[first].second, keys[index].second); !visited) {
      return visited;
    }
  }
  return {};
}

Result<> validate_repeated_keys(const v1::CommitRequest& request) {
  int summed_index = -1;
  int64_t sum = 0;
  return visit_repeated_keys(request, [&](int first_index, int index) -> Result<> {
    const v1::Mutation& first = request.mutations(first_index);
    if (!first.has_add() || !request.mutations(index).has_add()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "mutations[{}].key repeats {} from mutations[{}]; only adds may share a key", index,
                        quote_text(first.key()), first_index);
    }
    if (std::exchange(summed_index, first_index) != first_index) sum = first.add().delta();
    if (!__builtin_add_overflow(sum, request.mutations(index).add().delta(), &sum)) return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "mutations[{}].add.delta takes the sum of the adds to {} out of the 64-bit integer range", index,
        quote_text(first.key()));
  });
}

Result<> validate_keys(std::string_view field, const google::protobuf::RepeatedPtrField<std::string>& keys,
                       const ClusterMap& map) {
  if (auto valid = validate_operation_count(field, keys.size()); !valid) return valid;
  for (int index = 0; index < keys.size(); ++index) {
    if (auto valid = validate_key(keys[index], map); !valid) {
      return prepend_path(fmt::format("{}[{}]", field, index), valid.error());
    }
  }
  return {};
}

}  // namespace

Result<> validate_request(const v1::GetRequest& request, const ClusterMap& map) {
  return validate_keys("keys", request.keys(), map);
}

Result<> validate_request(const v1::CommitRequest& request, const ClusterMap& map) {
  if (request.conditions().empty() && request.mutations().empty())
    return make_error(ErrorCode::kInvalidArgument, "the request has 0 conditions and mutations");
  if (auto valid = validate_max_count("mutations", request.mutations_size(), kMaxOperationCount); !valid)
    return valid;
  if (auto valid = validate_transaction_id(request.transaction_id(), request.mutations_size() > 0); !valid) {
    return valid;
  }
  if (request.resend_may_change_conditions() || request.round_number() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "resendMayChangeConditions and roundNumber are no longer supported; upgrade the client "
                      "library, or send outcomeKey and attempt");
  }
  if (request.attempt() > INT32_MAX)
    return make_error(ErrorCode::kInvalidArgument, "attempt is {}; the maximum is {}", request.attempt(),
                      INT32_MAX);
  if (auto valid = validate_outcome_key(request.outcome_key(), map); !valid) return valid;
  if (auto valid = validate_conditions(request, map); !valid) return valid;
  for (int index = 0; index < request.mutations_size(); ++index) {
    if (auto valid = validate_key(request.mutations(index).key(), map); !valid) {
      return prepend_path(fmt::format("mutations[{}].key", index), valid.error());
    }
    if (auto valid = validate_operation(request.mutations(index)); !valid) {
      return prepend_path(fmt::format("mutations[{}]", index), valid.error());
    }
  }
  if (request.undo_version() == 0 && JobScope::parse_undo_id(request.transaction_id())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "transactionId is {}, whose form is reserved for `backup undo`",
                      quote_text(request.transaction_id()));
  }
  // The cell of kUndoFenceId expires like any outcome.
  if (request.undo_version() != 0 && request.undo_version() < get_expiry_timestamp(map.get_settings())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "undoVersion is {}, which is older than storage.outcome_retention_h",
                      request.undo_version());
  }
  return validate_repeated_keys(request);
}

void merge_adds(v1::CommitRequest& request) {
  auto& mutations = *request.mutable_mutations();
  if (std::ranges::count_if(mutations, &v1::Mutation::has_add) < 2) return;
  std::ignore = visit_repeated_keys(request, [&](int first_index, int index) {
    v1::Add& sum = *mutations[first_index].mutable_add();
    sum.set_delta(sum.delta() + mutations[index].add().delta());
    sum.set_return_value(sum.return_value() || mutations[index].add().return_value());
    mutations[index].clear_add();
    return Result<>();
  });
  const auto is_merged = [](const v1::Mutation& mutation) {
    return mutation.operation_case() == v1::Mutation::OPERATION_NOT_SET;
  };
  mutations.erase(std::remove_if(mutations.begin(), mutations.end(), is_merged), mutations.end());
}

Result<> validate_request(const v1::PutOutcomesRequest& request, const ClusterMap& map) {
  if (map.find_keyspace(request.keyspace()) == nullptr) {
    return make_map_error(ErrorCode::kInvalidArgument, "keyspace is {}, which does not exist",
                          quote_text(request.keyspace()));
  }
  if (const auto& filter = request.filter();
      request.has_filter() && filter.volume_index() >= filter.volume_count()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "filter.volumeIndex is {}; it must be below volumeCount, {}", filter.volume_index(),
                      filter.volume_count());
  }
  // An outcome holds the key of every result, so it may exceed kMaxValueBytes. kMaxRequestBytes bounds it.
  std::string_view previous_id;
  for (const v1::PutOutcomesRequest::Outcome& outcome : request.outcomes()) {
    if (outcome.cell_id() <= previous_id ||
        outcome.cell_id().size() > kMaxTransactionIdBytes + 1 + kMaxKeyBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cellId {} is empty or too long, or outcomes are not in ascending order of cellId",
                        quote_text(outcome.cell_id()));
    }
    previous_id = outcome.cell_id();
  }
  return validate_operation_count("outcomes", request.outcomes_size());
}

Result<> validate_request(const v1::GetTransactionRequest& request, const ClusterMap& map) {
  if (request.key().empty() == request.outcome_key().empty())
    return make_error(ErrorCode::kInvalidArgument, "exactly one of key and outcomeKey is required");
  if (auto valid = validate_outcome_key(request.outcome_key(), map); !valid) return valid;
  if (request.outcome_key().empty()) {
    if (auto valid = validate_key(request.key(), map); !valid) return prepend_path("key", valid.error());
    if (request.abort_if_absent())
      return make_error(ErrorCode::kInvalidArgument, "abortIfAbsent needs outcomeKey");
  }
  return validate_transaction_id(request.transaction_id(), true);
}

}  // namespace twinstore
