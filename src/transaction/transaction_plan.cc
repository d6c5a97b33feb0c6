#include "transaction/transaction_plan.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include "common/keys.h"
#include "common/restore_identity.h"
#include "transaction/outcome_location.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"
#include "transaction/split_outcome.h"

namespace twinstore {
namespace {

// Covers a transaction id and the fixed-size fields.
constexpr size_t kPartOverheadBytes = 256;
// Covers the fixed-size fields of an outcome.
constexpr size_t kOutcomeOverheadBytes = 64;
// Covers an error of RecordView::check_add(), without its key.
constexpr size_t kErrorOverheadBytes = 128;

uint64_t hash_operations(std::string_view operations, uint64_t seed) {
  return XXH3_64bits_withSeed(operations.data(), operations.size(), seed);
}

size_t estimate_part_bytes(const auto& parts) {
  size_t bytes = 0;
  for (const auto& part : parts) bytes += kPartOverheadBytes + part.mutations().size();
  return bytes;
}

size_t estimate_prefix_bytes(const auto& message) {
  constexpr size_t kFieldOverheadBytes = 3;
  size_t bytes = 0;
  for (const std::string& prefix : message.write_prefixes()) bytes += kFieldOverheadBytes + prefix.size();
  return bytes;
}

size_t estimate_outcome_bytes(const auto& parts, size_t result_bytes, size_t other_bytes) {
  // The record itself holds the outcome even if no part stores it.
  const size_t copy_count = std::max<size_t>(
      1, std::ranges::count_if(parts, [](const auto& part) { return part.stores_outcome(); }));
  return copy_count * (kOutcomeOverheadBytes + other_bytes) +
         estimate_stored_result_bytes(result_bytes, copy_count);
}

// Calls `visit` with the volume of a condition or mutation, and with the operation under its cell's key.
template <typename Operation>
void locate_operation(const ClusterMap& map, const Operation& operation, const auto& visit) {
  const auto id = parse_outcome_mutation_key(operation.key());
  if (!id) return visit(map.find_key_volume(operation.key()), operation);
  Operation cell = operation;
  cell.set_key(make_outcome_key(*id));
  visit(find_outcome_volume(map, operation.key(), *id), cell);
}

void add_undo_fence(Timestamp undo_version, wire::Lock& part) {
  v1::Condition condition;
  condition.set_key(make_outcome_key(kUndoFenceId));
  condition.set_version(undo_version);
  append_operation(*part.mutable_conditions(), condition);
  v1::Mutation mutation;
  mutation.set_key(condition.key());
  mutation.mutable_put()->set_data(make_placeholder_outcome().SerializeAsString());
  append_operation(*part.mutable_mutations(), mutation);
}

wire::ConditionMode get_condition_mode(const v1::CommitRequest& request) {
  if (!request.resend_may_change_conditions()) return wire::CONDITION_MODE_HASHED;
  return request.conditions().empty() ? wire::CONDITION_MODE_EMPTY : wire::CONDITION_MODE_OMITTED;
}

// Four bits of a Bloom filter. Stored data depends on this function.
uint64_t compute_filter_bits(std::string_view element) {
  uint64_t hash = hash_operations(element, 0);
  uint64_t bits = 0;
  for (int index = 0; index < 4; ++index, hash /= 64) bits |= uint64_t{1} << hash % 64;
  return bits;
}

uint64_t compute_keyspace_bits(std::string_view key) { return compute_filter_bits(get_keyspace_name(key)); }

// `source` is a plan or an outcome that uses its id in the keyspace of `key`.
bool has_mutation_in_keyspace(const auto& source, std::string_view key) {
  return !source.has_helper() || (compute_keyspace_bits(key) & ~source.helper().mutated_keyspaces()) == 0;
}

wire::HelperSummary make_helper_summary(const v1::CommitRequest& request) {
  wire::HelperSummary summary;
  summary.set_omits_condition_keyspaces(request.omits_condition_keyspaces());
  for (const std::string_view key : list_read_keys(request))
    summary.set_condition_keys_hash(summary.condition_keys_hash() + hash_operations(key, 0));
  for (const v1::Mutation& mutation : request.mutations())
    summary.set_mutated_keyspaces(summary.mutated_keyspaces() | compute_keyspace_bits(mutation.key()));
  return summary;
}

void add_write(wire::WriteSummary& writes, const v1::Mutation& mutation) {
  const bool is_delete = mutation.has_delete_();
  writes.set_keys_hash(writes.keys_hash() + hash_operations(mutation.key(), is_delete ? 1 : 0));
  writes.set_has_delete(writes.has_delete() || is_delete);
  writes.set_has_put_or_add(writes.has_put_or_add() || !is_delete);
}

}  // namespace

std::vector<std::string_view> list_read_keys(const v1::CommitRequest& request) {
  if (!request.read_keys().empty()) return {request.read_keys().begin(), request.read_keys().end()};
  std::vector<std::string_view> keys;
  keys.reserve(request.conditions_size());
  for (const v1::Condition& condition : request.conditions()) keys.emplace_back(condition.key());
  return keys;
}

wire::TransactionPlan make_transaction_plan(const ClusterMap& map, const v1::CommitRequest& request,
                                            Timestamp age) {
  wire::TransactionPlan plan;
  plan.set_age(age);
  plan.set_condition_mode(get_condition_mode(request));
  absl::flat_hash_map<VolumeId, wire::Lock*> parts;
  parts.reserve(request.mutations_size() + request.conditions_size() + 1);
  const auto get_part = [&](VolumeId volume) -> wire::Lock& {
    wire::Lock*& part = parts[volume];
    if (part == nullptr) (part = plan.add_parts())->set_volume(volume);
    return *part;
  };
  // The hash does not depend on the volumes, so it survives a restore into another layout.
  const auto add_operation = [&](std::string& operations, const auto& operation, bool is_hashed) {
    const size_t offset = operations.size();
    append_operation(operations, operation);
    if (is_hashed)
      plan.set_request_hash(
          hash_operations(std::string_view(operations).substr(offset), plan.request_hash()));
  };
  for (const v1::Mutation& mutation : request.mutations()) {
    locate_operation(map, mutation, [&](VolumeId volume, const v1::Mutation& located) {
      add_operation(*get_part(volume).mutable_mutations(), located, true);
    });
    add_write(*plan.mutable_writes(), mutation);
    if (mutation.has_add())
      plan.set_error_bytes(std::max<size_t>(plan.error_bytes(), kErrorOverheadBytes + mutation.key().size()));
    if (mutation.add().return_value())
      plan.set_result_bytes(plan.result_bytes() + estimate_result_bytes(mutation.key()));
  }
  for (const v1::Condition& condition : request.conditions()) {
    locate_operation(map, condition, [&](VolumeId volume, const v1::Condition& located) {
      add_operation(*get_part(volume).mutable_conditions(), located, !request.resend_may_change_conditions());
    });
  }
  if (request.resend_may_change_conditions()) *plan.mutable_helper() = make_helper_summary(request);
  if (request.mutations().empty() || request.transaction_id().empty()) return plan;

  for (const wire::Lock& part : plan.parts()) {
    plan.set_format2_hash(
        hash_operations(part.conditions(), hash_operations(part.mutations(), plan.format2_hash())));
  }
  if (request.undo_version() != 0) {
    add_undo_fence(request.undo_version(),
                   get_part(find_outcome_volume(map, request.mutations(0).key(), kUndoFenceId)));
  }
  plan.mutable_parts(0)->set_is_first_mutated(true);
  for (const v1::Mutation& mutation : request.mutations())
    get_part(find_outcome_volume(map, mutation.key(), request.transaction_id())).set_stores_outcome(true);
  // A rerun of a transaction helper reads the same keys, but may mutate other keyspaces.
  if (request.resend_may_change_conditions() && !request.omits_condition_keyspaces()) {
    for (const std::string_view key : list_read_keys(request))
      get_part(find_outcome_volume(map, key, request.transaction_id())).set_stores_outcome(true);
  }
  for (wire::Lock& part : *plan.mutable_parts()) {
    if (!part.mutations().empty() || part.stores_outcome()) part.set_transaction_id(request.transaction_id());
    if (!part.mutations().empty() && may_have_format2_outcomes(map)) part.set_is_first_mutated(true);
  }
  return plan;
}

uint64_t compute_mutated_keys_filter(const v1::CommitRequest& request) {
  uint64_t filter = 0;
  for (const v1::Mutation& mutation : request.mutations()) filter |= compute_filter_bits(mutation.key());
  return filter;
}

bool is_outcome_of(const wire::TransactionPlan& plan, const wire::StoredOutcome& outcome) {
  // Conditions may differ only if both requests allow it.
  const auto [lower_mode, higher_mode] = std::minmax({plan.condition_mode(), outcome.condition_mode()});
  if (lower_mode == wire::CONDITION_MODE_HASHED && higher_mode == wire::CONDITION_MODE_OMITTED) return false;
  return outcome.request_hash() == plan.request_hash() || outcome.request_hash() == plan.format2_hash();
}

bool mutates_keyspace(const wire::StoredOutcome& outcome, std::string_view key) {
  return has_mutation_in_keyspace(outcome, key);
}

bool may_mutate_key(const wire::StoredOutcome& outcome, std::string_view key) {
  return outcome.mutated_keys() == 0 || (compute_filter_bits(key) & ~outcome.mutated_keys()) == 0;
}

bool has_same_read_keys(const wire::TransactionPlan& plan, const wire::StoredOutcome& outcome) {
  return plan.has_helper() && outcome.has_helper() &&
         plan.helper().condition_keys_hash() == outcome.helper().condition_keys_hash();
}

bool has_unknown_read_keys(const wire::StoredOutcome& outcome) {
  return outcome.condition_mode() == wire::CONDITION_MODE_UNSPECIFIED && !outcome.has_helper();
}

bool is_related_outcome(const wire::TransactionPlan& plan, const wire::StoredOutcome& outcome,
                        std::string_view key) {
  if (plan.has_helper() && has_unknown_read_keys(outcome)) return true;
  // The failure of a skipped round has no mutation, and counts only for runs of its helper.
  if (outcome.has_helper() && outcome.helper().mutated_keyspaces() == 0)
    return has_same_read_keys(plan, outcome);
  const bool omits_keyspaces = plan.helper().omits_condition_keyspaces();
  if (!plan.has_writes())
    return has_same_read_keys(plan, outcome) && (!omits_keyspaces || has_mutation_in_keyspace(outcome, key));
  return (has_mutation_in_keyspace(plan, key) && has_mutation_in_keyspace(outcome, key)) ||
         (has_same_read_keys(plan, outcome) && !omits_keyspaces &&
          !outcome.helper().omits_condition_keyspaces());
}

Error make_used_id_error(std::string_view transaction_id) {
  return {ErrorCode::kAlreadyExists,
          fmt::format("transactionId \"{}\" was already used for a different request, which may have "
                      "committed; GetTransaction returns its outcome for a key that it mutates",
                      transaction_id)};
}

size_t estimate_record_bytes(const wire::TransactionPlan& plan) {
  return estimate_part_bytes(plan.parts()) +
         estimate_outcome_bytes(plan.parts(), plan.result_bytes(),
                                plan.error_bytes() + estimate_prefix_bytes(plan));
}

size_t estimate_record_bytes(const wire::TransactionPlan& plan, const wire::StoredOutcome& failure) {
  return plan.parts_size() * kPartOverheadBytes +
         estimate_outcome_bytes(plan.parts(), 0, failure.ByteSizeLong() + estimate_prefix_bytes(plan));
}

size_t estimate_record_bytes(const wire::CommitRecord& record) {
  const wire::StoredOutcome& outcome = record.outcome();
  const bool is_committed = outcome.response().outcome() == v1::OUTCOME_COMMITTED;
  return estimate_part_bytes(record.parts()) +
         estimate_outcome_bytes(record.parts(), estimate_result_bytes(outcome.response()),
                                is_committed ? estimate_prefix_bytes(outcome) : outcome.ByteSizeLong());
}

}  // namespace twinstore
