#include "cluster/restore_history.h"

#include <ranges>

#include "cluster/timestamp_samples.h"
#include "common/key_range.h"

namespace twinstore {
namespace {

struct Write {
  // Where it was committed. Versions of different clusters are not comparable.
  const std::string& cluster_id;
  Timestamp version;
  std::string_view key;
  bool is_delete;
};

// Follows the ancestry of the key's record backwards, from its state in `cluster_id` at `version`.
WriteState trace_write(const Write& write, const std::string& cluster_id,
                       const google::protobuf::RepeatedPtrField<v1::Restore>& restores, Timestamp version) {
  const bool is_local = write.cluster_id == cluster_id;
  for (const v1::Restore& restore : std::views::reverse(restores)) {
    if (is_local && write.version > version) return WriteState::kReverted;
    if (restore.begin_version() > version || !KeyRange::from_bounds(restore).contains(write.key)) continue;
    const bool is_overwritten = !restore.keeps_existing() || write.is_delete;
    if (is_local && write.version > restore.begin_version()) {
      return is_overwritten && write.version <= restore.end_version() ? WriteState::kUncertain
                                                                      : WriteState::kInEffect;
    }
    const bool is_own_backup = restore.source_cluster_id() == cluster_id;
    if (is_own_backup && !is_overwritten) continue;
    if (restore.end_version() == 0 || restore.end_version() > version) return WriteState::kUncertain;
    if (is_own_backup) {
      version = restore.source_version();
      continue;
    }
    const WriteState source_state =
        trace_write(write, restore.source_cluster_id(), restore.source_restores(), restore.source_version());
    if (is_overwritten || source_state != WriteState::kReverted) return source_state;
  }
  return is_local && write.version <= version ? WriteState::kInEffect : WriteState::kReverted;
}

}  // namespace

bool is_restore_relevant(const wire::ClusterSettings& settings, const v1::Restore& restore) {
  return std::max(restore.begin_version(), restore.end_version()) >= get_expiry_timestamp(settings);
}

v1::ListRestoresResponse list_restores(const ClusterMap& map) {
  v1::ListRestoresResponse response;
  for (const v1::Restore& restore : map.get_settings().restores()) {
    if (is_restore_relevant(map.get_settings(), restore)) *response.add_restores() = restore;
  }
  return response;
}

WriteState get_write_state(const wire::ClusterSettings& settings, const v1::CommitResponse& outcome,
                           std::string_view key, bool is_delete) {
  const std::string& origin =
      outcome.origin_cluster_id().empty() ? settings.cluster_id() : outcome.origin_cluster_id();
  return trace_write({origin, outcome.version(), key, is_delete}, settings.cluster_id(), settings.restores(),
                     UINT64_MAX);
}

}  // namespace twinstore
