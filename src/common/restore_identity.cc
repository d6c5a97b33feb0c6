#include "common/restore_identity.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "common/token.h"

namespace twinstore {
namespace {

constexpr size_t kRandomIdByteCount = 8;
constexpr size_t kReleasedIdDigitCount = 32;

std::string append_checksum(std::string_view text) {
  return fmt::format("{}{:016x}", text, XXH64(text.data(), text.size(), 0));
}

// A lower bound for the version of the backup of `cluster` that gave the source of `restore` an outcome with
// `commit_version`.
uint64_t find_first_backup_version(const v1::Restore& restore, const ClusterIdentity& cluster,
                                   uint64_t commit_version) {
  uint64_t version = UINT64_MAX;
  for (const v1::Restore& earlier : restore.source_restores()) {
    if (earlier.is_summary() || !earlier.source_restores().empty()) return commit_version;
    if (earlier.source_cluster_id() == cluster.id && earlier.source_version() >= commit_version)
      version = std::min(version, earlier.source_version());
  }
  return version == UINT64_MAX ? commit_version : version;
}

}  // namespace

bool imports_outcomes(const v1::Restore& restore, const ClusterIdentity& cluster) {
  const ClusterIdentity source = get_source_cluster(restore, cluster);
  return source != cluster && !source.id.empty();
}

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

void record_absence(const v1::Restore& restore, const ClusterIdentity& cluster, std::string& value) {
  const ClusterIdentity source = get_source_cluster(restore, cluster);
  wire::StoredOutcome outcome;
  if (!outcome.ParseFromString(value) || outcome.response().outcome() != v1::OUTCOME_COMMITTED ||
      get_origin_cluster(outcome, source) != cluster)
    return;
  wire::OutcomeAbsence& absence = *outcome.add_absences();
  absence.set_source_version(source == cluster
                                 ? restore.source_version()
                                 : find_first_backup_version(restore, cluster, outcome.response().version()));
  absence.set_begin_version(restore.begin_version());
  value = outcome.SerializeAsString();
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

std::string generate_restore_id() { return append_checksum(generate_random_hex(kRandomIdByteCount)); }

bool is_generated_restore_id(std::string_view restore_id) {
  return restore_id == append_checksum(restore_id.substr(0, 2 * kRandomIdByteCount));
}

bool has_generated_restore_id(std::string_view transaction_id) {
  if (!transaction_id.starts_with(kRestoreIdPrefix)) return false;
  transaction_id.remove_prefix(kRestoreIdPrefix.size());
  return is_generated_restore_id(transaction_id.substr(0, transaction_id.find('-')));
}

std::string make_restore_id_prefix(std::string_view restore_id) {
  return fmt::format("{}{}-", kRestoreIdPrefix, restore_id);
}

bool is_restore_transaction(const v1::Restore& restore, std::string_view transaction_id) {
  return transaction_id.starts_with(kRestoreIdPrefix) && !restore.is_summary() &&
         transaction_id.starts_with(make_restore_id_prefix(restore.id()));
}

bool is_released_restore_transaction(const v1::Restore& restore, std::string_view transaction_id,
                                     uint64_t commit_version) {
  if (!transaction_id.starts_with(kRestoreIdPrefix) || restore.is_summary() ||
      is_generated_restore_id(restore.id()))
    return false;
  transaction_id.remove_prefix(kRestoreIdPrefix.size());
  // The number of a round may follow the random digits.
  const std::string_view digits = transaction_id.substr(0, transaction_id.find('.'));
  return digits.size() == kReleasedIdDigitCount &&
         digits.find_first_not_of("0123456789abcdef") == std::string_view::npos &&
         commit_version > restore.begin_version() &&
         (restore.end_version() == 0 || commit_version <= restore.end_version());
}

uint64_t hash_restored_key(std::string_view key) { return XXH64(key.data(), key.size(), 0); }

}  // namespace twinstore
