#include "backup/retention.h"

#include "backup/timeline.h"
#include "common/restore_history.h"
#include "common/runtime.h"

namespace twinstore {
namespace {

// An unfinished restore that began longer ago counts as abandoned.
constexpr Duration kMaxRestoreDuration = 30 * 24h;
constexpr Duration kShortMarkerLifetime = 1h;

bool is_abandoned(Timestamp begin_version, Timestamp current_version) {
  return begin_version + kMaxRestoreDuration / 1us <= current_version;
}

// `name` is the result of quarantining the object whose read failed with `read_error`.
Result<> make_quarantine_error(const Error& read_error, const Result<std::string>& name) {
  if (!name) return make_error(name.error().code, "{}; {}", read_error.message, name.error().message);
  return make_error(ErrorCode::kDataLoss, "{}; it was renamed to {}", read_error.message, *name);
}

Result<> check_stop_token(const std::stop_token& stop) {
  if (stop.stop_requested()) return make_error(ErrorCode::kAborted, "the verification was stopped");
  return {};
}

Result<> verify_base_segments(const Repository& repository, const RepositoryBase& base,
                              const std::stop_token& stop) {
  const Result<std::optional<uint64_t>> end = find_base_segment_end(repository, base);
  if (!end) return tl::unexpected(end.error());
  if (!*end) {
    return make_error(ErrorCode::kNotFound, "the segments of {} from {} on do not reach the base of {}",
                      repository.get_location(), base.first_segment(), format_moment(base.version()));
  }
  uint64_t index = base.first_segment();
  Result<> read = repository.read_segments(index, **end, [&](const wire::ChangeSegment&) {
    ++index;
    return check_stop_token(stop);
  });
  // A readable segment does not continue the one before it, and either may be the wrong one.
  if (read || read.error().code != ErrorCode::kDataLoss || repository.read_segment(index)) return read;
  return make_quarantine_error(read.error(), repository.quarantine_segment(index));
}

}  // namespace

Timestamp get_retained_version(const wire::RepositoryCatalog& catalog,
                               const google::protobuf::RepeatedPtrField<v1::Restore>& restores,
                               Timestamp oldest_version, Timestamp current_version) {
  const ClusterIdentity cluster{catalog.cluster_id()};
  const std::vector<RestoreEntry> entries = decode_restores(restores, cluster);
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const v1::Restore& restore = entry->restore;
    const bool has_ended = std::any_of(entry, entries.end(),
                                       [&](const RestoreEntry& later) { return later.ends_restore(*entry); });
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

Timestamp get_short_marker_time(Timestamp current_version) {
  return current_version - (kMaxRestoreDuration - kShortMarkerLifetime) / 1us;
}

Result<> remove_ended_markers(const Repository& repository, const v1::Restore& restore) {
  const Result<std::vector<RestoreMarker>> markers = repository.list_markers();
  if (!markers) return tl::unexpected(markers.error());
  for (const RestoreMarker& marker : *markers) {
    // Another restore may have removed it, or another user may own it.
    const Result<v1::Restore> other = repository.read_marker(marker);
    if (!other || marker.begin_micros > restore.begin_version()) continue;
    const KeyRange range = KeyRange::from_bounds(*other);
    if (other->cluster_id() != restore.cluster_id() ||
        other->creation_micros() != restore.creation_micros() ||
        KeyRange::from_bounds(restore).intersect(range) != range)
      continue;
    if (Result<> removed = repository.remove_marker(marker); !removed) return removed;
  }
  return {};
}

Result<Timestamp> find_expiry_version(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                      Timestamp oldest_version) {
  for (int index = catalog.bases_size() - 1; index > 0; --index) {
    const RepositoryBase& base = catalog.bases(index);
    if (base.version() == 0 || base.version() > oldest_version) continue;
    const Result<bool> is_intact = repository.has_all_chunks(base);
    if (!is_intact) return tl::unexpected(is_intact.error());
    if (!*is_intact) continue;
    const Result<std::optional<uint64_t>> segment_end = find_base_segment_end(repository, base);
    if (!segment_end) return tl::unexpected(segment_end.error());
    if (*segment_end) return base.version();
  }
  return 0;
}

Result<> verify_replacing_base(const Repository& repository, const wire::RepositoryCatalog& catalog,
                               Timestamp expiry_version, const std::stop_token& stop) {
  for (const RepositoryBase& base : catalog.bases()) {
    if (base.version() != expiry_version) continue;
    if (Result<> verified = verify_base_segments(repository, base, stop); !verified) return verified;
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      for (uint64_t index = 0; index < base.partitions(partition).chunk_count(); ++index) {
        if (Result<> checked = check_stop_token(stop); !checked) return checked;
        const Result<wire::BaseChunk> chunk = repository.read_chunk(base, partition, index);
        if (chunk) continue;
        if (chunk.error().code != ErrorCode::kDataLoss) return tl::unexpected(chunk.error());
        return make_quarantine_error(chunk.error(), repository.quarantine_chunk(base, partition, index));
      }
    }
  }
  return {};
}

bool expire_bases_after(wire::RepositoryCatalog& catalog, uint64_t segment_end) {
  auto& bases = *catalog.mutable_bases();
  const int base_count = bases.size();
  for (; !bases.empty() && bases.rbegin()->first_segment() > segment_end; bases.RemoveLast())
    *catalog.add_expired_bases() = *bases.rbegin();
  return bases.size() != base_count;
}

bool expire_bases(wire::RepositoryCatalog& catalog, Timestamp oldest_version) {
  auto& bases = *catalog.mutable_bases();
  const int base_count = bases.size();
  bool is_covered = false;
  for (int index = base_count - 1; index >= 0; --index) {
    const Timestamp version = bases[index].version();
    if (is_covered || (version == 0 && index != base_count - 1)) {
      *catalog.add_expired_bases() = bases[index];
      bases.erase(bases.begin() + index);
    }
    is_covered = is_covered || (version != 0 && version <= oldest_version);
  }
  return bases.size() != base_count;
}

Result<bool> has_marker_before_bases(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                     Timestamp current_version) {
  const Timestamp first_version = catalog.bases().empty() ? 0 : catalog.bases(0).version();
  return read_marked_version(repository, first_version, current_version).map([&](Timestamp version) {
    return version < first_version;
  });
}

Result<> store_expiry(Repository& repository, Timestamp oldest_version, Timestamp current_version) {
  wire::RepositoryCatalog retained = repository.get_catalog();
  // No marker needs an incomplete base.
  const bool has_replaced_base = expire_bases(retained, 0);
  wire::RepositoryCatalog catalog = retained;
  if (!expire_bases(catalog, oldest_version))
    return has_replaced_base ? repository.write_catalog(retained) : Result<>();
  return repository.write_catalog(catalog)
      .and_then([&] { return has_marker_before_bases(repository, catalog, current_version); })
      .and_then([&](bool is_marked) { return is_marked ? repository.write_catalog(retained) : Result<>(); });
}

Result<> delete_expired_objects(const Repository& repository, const wire::RepositoryCatalog& catalog) {
  for (const RepositoryBase& base : catalog.expired_bases()) {
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      Result<uint64_t> count = repository.count_chunks(base, partition);
      // From the last, so that the rest can be counted after an interruption.
      while (count && *count > 0)
        count = repository.remove_chunk(base, partition, *count - 1).map([&] { return *count - 1; });
      if (!count) return tl::unexpected(count.error());
    }
  }
  if (catalog.bases().empty()) return {};
  // The segment before a base's first holds the token and the version at which that one continues.
  for (uint64_t index = catalog.first_segment(); index + 1 < catalog.bases(0).first_segment(); ++index) {
    if (Result<> removed = repository.remove_segment(index); !removed) return removed;
  }
  return {};
}

Result<> expire_in_full_location(Repository& repository, Timestamp oldest_version,
                                 Timestamp current_version) {
  wire::RepositoryCatalog catalog = repository.get_catalog();
  const bool has_expired = expire_bases(catalog, oldest_version);
  const Result<bool> is_marked = has_marker_before_bases(repository, catalog, current_version);
  if (!is_marked) return tl::unexpected(is_marked.error());
  if (*is_marked) return {};
  return delete_expired_objects(repository, catalog).and_then([&] {
    return has_expired ? repository.write_catalog(catalog) : Result<>();
  });
}

}  // namespace twinstore
