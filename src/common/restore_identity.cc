#include "common/restore_identity.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <tuple>

namespace twinstore {

ClusterIdentity get_origin_cluster(const wire::StoredOutcome& outcome, const ClusterIdentity& cluster) {
  if (outcome.response().origin_cluster_id().empty()) return cluster;
  return {outcome.response().origin_cluster_id(), outcome.origin_creation_micros()};
}

void convert_outcome(wire::StoredOutcome& outcome, const ClusterIdentity& source,
                     const ClusterIdentity& target) {
  if (outcome.response().outcome() != v1::OUTCOME_COMMITTED) return;
  ClusterIdentity origin = get_origin_cluster(outcome, source);
  if (origin == target) origin = {};
  outcome.mutable_response()->set_origin_cluster_id(origin.id);
  outcome.set_origin_creation_micros(origin.creation_micros);
}

bool is_same_execution(const wire::StoredOutcome& left, const wire::StoredOutcome& right) {
  const auto get_identity = [](const wire::StoredOutcome& outcome) {
    return std::tuple(outcome.request_hash(), outcome.response().version(), get_origin_cluster(outcome, {}));
  };
  return get_identity(left) == get_identity(right);
}

wire::StoredOutcome make_placeholder_outcome() {
  wire::StoredOutcome outcome;
  outcome.mutable_response()->set_outcome(v1::OUTCOME_NOT_FOUND);
  return outcome;
}

bool is_placeholder(const wire::StoredOutcome& outcome) {
  return outcome.response().outcome() == v1::OUTCOME_NOT_FOUND;
}

std::string make_restore_id_prefix(std::string_view restore_id) {
  return fmt::format("{}{}-", kRestoreIdPrefix, restore_id);
}

bool is_restore_transaction(const v1::Restore& restore, std::string_view transaction_id) {
  return transaction_id.starts_with(kRestoreIdPrefix) && !restore.is_summary() &&
         transaction_id.starts_with(make_restore_id_prefix(restore.id()));
}

uint64_t hash_restored_key(std::string_view key) { return XXH64(key.data(), key.size(), 0); }

}  // namespace twinstore
