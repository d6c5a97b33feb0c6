#include "transaction/transaction_plan.h"

#include <absl/container/flat_hash_map.h>

#include "common/keys.h"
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

size_t estimate_part_bytes(const auto& parts, bool includes_mutations = true) {
  size_t bytes = 0;
  for (const auto& part : parts) {
    bytes += kPartOverheadBytes + (includes_mutations ? part.mutations().size() : 0);
    for (const std::string& suffix : part.outcome_suffixes()) bytes += suffix.size();
  }
  return bytes;
}

// Of the fields of `outcome` that come from the plan.
size_t estimate_planned_bytes(const wire::StoredOutcome& outcome) {
  constexpr size_t kFieldOverheadBytes = 4;
  size_t bytes = outcome.key_spans().size();
  for (const auto* list : {&outcome.names(), &outcome.copies()}) {
    for (const std::string& element : *list) bytes += kFieldOverheadBytes + element.size();
  }
  return bytes;
}

size_t estimate_outcome_bytes(size_t cell_count, size_t result_bytes, size_t other_bytes) {
  // The record itself holds the outcome even if no part stores it.
  cell_count = std::max<size_t>(cell_count, 1);
  return cell_count * (kOutcomeOverheadBytes + other_bytes) +
         estimate_stored_result_bytes(result_bytes, cell_count);
}

// Calls `visit` with the volume of a condition or mutation, and with the operation under its cell's key.
template <typename Operation>
void locate_operation(const ClusterMap& map, const Operation& operation, const auto& visit) {
  const std::optional<OutcomeCellId> cell = parse_outcome_mutation_key(operation.key());
  if (!cell) return visit(map.find_key_volume(operation.key()), operation);
  Operation located = operation;
  located.set_key(make_outcome_key(cell->id));
  visit(find_outcome_volume(map, *cell), located);
}

// Returns a hash of `operation`.
uint64_t add_operation(std::string& operations, const auto& operation) {
  const size_t offset = operations.size();
  append_operation(operations, operation);
  return hash_operation(std::string_view(operations).substr(offset));
}

void add_undo_fence(Timestamp undo_version, wire::Lock& part) {
  v1::Condition condition;
  condition.set_key(make_outcome_key(kUndoFenceId));
  condition.set_version(undo_version);
  append_operation(*part.mutable_conditions(), condition);
  wire::StoredOutcome fence;
  fence.mutable_response()->set_outcome(v1::OUTCOME_NOT_FOUND);
  v1::Mutation mutation;
  mutation.set_key(condition.key());
  mutation.mutable_put()->set_data(fence.SerializeAsString());
  append_operation(*part.mutable_mutations(), mutation);
}

void describe_transaction(const v1::CommitRequest& request, const std::vector<std::string>& names,
                          wire::StoredOutcome& outcome) {
  outcome.set_attempt(request.attempt());
  outcome.set_has_outcome_key(!request.outcome_key().empty());
  outcome.set_key_spans(encode_mutated_keys(request));
  outcome.mutable_names()->Add(names.begin(), names.end());
  if (request.outcome_key().empty()) return;
  absl::InlinedVector<std::string_view, 4> keyspaces;
  for (const std::string& name : names) keyspaces.push_back(get_keyspace_name(name));
  for (const v1::Mutation& mutation : request.mutations()) {
    if (std::ranges::count(keyspaces, get_keyspace_name(mutation.key())) > 0) continue;
    keyspaces.push_back(get_keyspace_name(mutation.key()));
    outcome.add_copies(make_outcome_copy(mutation.key(), request.outcome_key()));
  }
}

}  // namespace

bool may_write_prefix(const RequestContext& caller, std::string_view prefix) {
  return caller.write_prefixes == nullptr || caller.write_prefixes->empty() ||
         std::ranges::any_of(*caller.write_prefixes,
                             [&](const std::string& allowed) { return prefix.starts_with(allowed); });
}

std::vector<std::string> list_transaction_names(const RequestContext& caller,
                                                const v1::CommitRequest& request) {
  std::vector<std::string> names;
  const bool has_outcome_key = !request.outcome_key().empty();
  if (has_outcome_key && !request.mutations().empty()) names.push_back(request.outcome_key());
  if (has_outcome_key && !request.uses_keyspace_names()) return names;
  for (const v1::Mutation& mutation : request.mutations()) {
    const std::string_view name = std::string_view(mutation.key()).substr(0, mutation.key().find('/') + 1);
    if (std::ranges::count(names, name) > 0) continue;
    if (may_write_prefix(caller, name)) {
      names.emplace_back(name);
    } else if (!has_outcome_key) {
      return {};
    }
  }
  return names;
}

wire::TransactionPlan make_transaction_plan(const ClusterMap& map, const v1::CommitRequest& request,
                                            const CommitOptions& options, Timestamp age) {
  wire::TransactionPlan plan;
  plan.set_age(age);
  absl::flat_hash_map<VolumeId, wire::Lock*> parts;
  parts.reserve(request.mutations_size() + request.conditions_size() + 1);
  const auto get_part = [&](VolumeId volume) -> wire::Lock& {
    wire::Lock*& part = parts[volume];
    if (part != nullptr) return *part;
    (part = plan.add_parts())->set_volume(volume);
    part->set_split_count(map.get_splits().get_split_count(volume));
    return *part;
  };
  uint64_t hash = 0;
  for (int index = 0; const v1::Mutation& mutation : request.mutations()) {
    if (const auto staged = options.staged_puts.find(index++); staged != options.staged_puts.end()) {
      *get_part(map.find_key_volume(mutation.key())).mutable_mutations() += staged->second.operation;
      hash += staged->second.operation_hash;
      continue;
    }
    locate_operation(map, mutation, [&](VolumeId volume, const v1::Mutation& located) {
      hash += add_operation(*get_part(volume).mutable_mutations(), located);
    });
    if (mutation.has_add())
      plan.set_error_bytes(std::max<size_t>(plan.error_bytes(), kErrorOverheadBytes + mutation.key().size()));
    if (mutation.add().return_value())
      plan.set_result_bytes(plan.result_bytes() + estimate_result_bytes(mutation.key()));
  }
  wire::StoredOutcome& outcome = *plan.mutable_outcome();
  outcome.set_mutations_hash(hash);
  for (const v1::Condition& condition : request.conditions()) {
    if (!condition.prefix().empty()) {
      hash +=
          add_operation(*get_part(map.find_key_volume(condition.prefix())).mutable_conditions(), condition);
      continue;
    }
    locate_operation(map, condition, [&](VolumeId volume, const v1::Condition& located) {
      hash += add_operation(*get_part(volume).mutable_conditions(), located);
    });
  }
  outcome.set_request_hash(hash);
  if (request.requires_same_conditions()) outcome.set_mutations_hash(hash);

  const std::string& id = request.transaction_id();
  if (!options.names.empty()) {
    if (request.undo_version() != 0) {
      for (wire::Lock& part : *plan.mutable_parts()) part.set_undo_feed_version(request.undo_feed_version());
      const OutcomeCellId fence{std::string(get_keyspace_name(request.mutations(0).key())),
                                std::string(kUndoFenceId)};
      add_undo_fence(request.undo_version(), get_part(find_outcome_volume(map, fence)));
    }
    describe_transaction(request, options.names, outcome);
    for (const OutcomeCellId& cell : list_outcome_cells(id, outcome)) {
      wire::Lock& part = get_part(find_outcome_volume(map, cell));
      part.add_outcome_suffixes(cell.id.substr(id.size()));
      part.set_request_attempt(request.attempt());
      part.set_ignores_old_outcomes(options.ignores_old_outcomes);
    }
  }
  if (!request.mutations().empty()) plan.set_transaction_id(id);
  return plan;
}

size_t count_outcome_cells(const wire::CommitRecord& record) {
  size_t count = 0;
  for (const wire::CommitRecord::Part& part : record.parts())
    count += part.stores_outcome() ? std::max(part.outcome_suffixes_size(), 1) : 0;
  return count;
}

size_t estimate_record_bytes(const wire::TransactionPlan& plan) {
  const wire::StoredOutcome& outcome = plan.outcome();
  return estimate_part_bytes(plan.parts()) + plan.parts_size() * plan.author().size() +
         estimate_outcome_bytes(outcome.names_size() + outcome.copies_size(), plan.result_bytes(),
                                plan.error_bytes() + estimate_planned_bytes(outcome));
}

size_t estimate_record_bytes(const wire::TransactionPlan& plan, const wire::StoredOutcome& failure) {
  return estimate_part_bytes(plan.parts(), false) +
         estimate_outcome_bytes(failure.names_size(), 0, failure.ByteSizeLong());
}

size_t estimate_record_bytes(const wire::CommitRecord& record) {
  const wire::StoredOutcome& outcome = record.outcome();
  return estimate_part_bytes(record.parts()) + record.parts_size() * record.author().size() +
         estimate_outcome_bytes(
             count_outcome_cells(record), estimate_result_bytes(outcome.response()),
             is_committed(outcome) ? estimate_planned_bytes(outcome) : outcome.ByteSizeLong());
}

}  // namespace twinstore
