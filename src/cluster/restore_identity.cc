#include "cluster/restore_identity.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "common/token.h"

namespace twinstore {
namespace {

constexpr size_t kRandomIdByteCount = 8;
constexpr size_t kReleasedIdDigitCount = 32;

std::string append_checksum(std::string_view text) {
  return fmt::format("{}{:016x}", text, XXH64(text.data(), text.size(), 0));
}

}  // namespace

ClusterIdentity get_source_cluster(const v1::Restore& restore, const ClusterIdentity& cluster) {
  if (!restore.has_source_creation_micros() && restore.source_cluster_id() == cluster.id) return cluster;
  return {restore.source_cluster_id(), restore.source_creation_micros()};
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

}  // namespace twinstore
