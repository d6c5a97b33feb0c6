#include "backup/retention.h"

#include <set>

#include "cluster/restore_history.h"
#include "common/runtime.h"

namespace twinstore {
namespace {

// An unfinished restore that began longer ago counts as abandoned.
constexpr Duration kMaxRestoreDuration = 30 * 24h;

Timestamp get_min_begin_version(Timestamp current_version) {
  return current_version - std::min<Timestamp>(current_version, kMaxRestoreDuration / 1us - 1);
}

bool is_abandoned(Timestamp begin_version, Timestamp current_version) {
  return begin_version < get_min_begin_version(current_version);
}

}  // namespace

Timestamp get_retained_version(const wire::RepositoryCatalog& catalog,
                               const google::protobuf::RepeatedPtrField<v1::Restore>& restores,
                               Timestamp oldest_version, Timestamp current_version) {
  const ClusterIdentity cluster{catalog.cluster_id()};
  const std::vector<RestoreEntry> entries = decode_restores(restores, cluster);
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const v1::Restore& restore = entry->restore;
    const bool has_ended = find_remainder({entry, entries.end()}).ranges.empty();
    // A restore under other keys names no source.
    const bool may_read_repository =
        entry->cluster == cluster && !restore.is_summary() &&
        (restore.source_cluster_id().empty() || restore.source_cluster_id() == catalog.cluster_id());
    if (may_read_repository && !has_ended && !is_abandoned(restore.begin_version(), current_version))
      oldest_version = std::min(oldest_version, restore.source_version());
  }
  return oldest_version;
}

Result<Timestamp> read_marked_version(const Repository& repository, Timestamp oldest_version,
                                      Timestamp current_version) {
  return repository.list_markers().map([&](const std::vector<RestoreMarker>& markers) {
    for (const RestoreMarker& marker : markers) {
      if (!is_abandoned(marker.begin_micros, current_version))
        oldest_version = std::min(oldest_version, marker.source_version);
    }
    return oldest_version;
  });
}

Result<bool> has_marker_before_bases(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                     Timestamp current_version) {
  const Timestamp first_version = catalog.bases().empty() ? 0 : catalog.bases(0).version();
  return read_marked_version(repository, first_version, current_version).and_then([&](Timestamp version) {
    // The listing may omit a marker.
    return version < first_version
               ? true
               : repository.has_logged_marker(first_version, get_min_begin_version(current_version));
  });
}

Result<> delete_expired_objects(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                const std::stop_token& stop, const std::function<void()>& handle_removal) {
  const auto stopped = make_error(ErrorCode::kAborted, "the deletion was stopped");
  // Shared chunks are deleted with the last base that has them.
  std::set<std::string> live_prefixes;
  for (const RepositoryBase& base : catalog.bases()) {
    for (int partition = 0; partition < base.partitions_size(); ++partition)
      live_prefixes.insert(get_chunk_prefix(base, partition));
  }
  for (const RepositoryBase& base : catalog.expired_bases()) {
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      if (live_prefixes.contains(get_chunk_prefix(base, partition))) continue;
      const Result<uint64_t> count = repository.count_chunks(base, partition);
      if (!count) return tl::unexpected(count.error());
      // From the last, so that the rest can be counted after an interruption.
      for (uint64_t index = *count; index-- > 0;) {
        if (stop.stop_requested()) return stopped;
        if (Result<> removed = repository.remove_chunk(base, partition, index); !removed) return removed;
        handle_removal();
      }
    }
  }
  if (catalog.bases().empty() || catalog.has_snapshot()) return {};
  // The segment before a base's first holds the token and the version at which that one continues.
  const uint64_t end = rewind_skip(catalog, catalog.bases(0).first_segment());
  for (uint64_t index = catalog.first_segment(); index + 1 < end; ++index) {
    if (stop.stop_requested()) return stopped;
    if (Result<> removed = repository.remove_segment(index); !removed) return removed;
    handle_removal();
  }
  return {};
}

}  // namespace twinstore
