#include "backup/restore_marker.h"

#include "backup/stored_record_reader.h"
#include "common/token.h"

namespace twinstore {
namespace {

// An idle cluster has one version for long, so a marker's time gets a random addend of up to 17 s.
constexpr size_t kRandomByteCount = 3;

}  // namespace

Result<Timestamp> read_cluster_version(BlockingClient& client, CallOptions options,
                                       const v1::Restore& restore) {
  const Result<Timestamp> version = client.read_current_version(make_range_scan(restore), options);
  // The keyspace may not exist yet.
  const bool has_volumes = version ? *version != 0 : is_transient(version.error());
  return has_volumes ? version : client.read_current_version("", options);
}

Result<OwnedMarker> OwnedMarker::create(const Repository& repository, Timestamp retained_version,
                                        Timestamp current_version, v1::Restore restore) {
  const RestoreMarker marker{
      .source_version = retained_version,
      .begin_micros = std::max(current_version, repository.get_catalog().saved_version()) +
                      std::stoull(generate_random_hex(kRandomByteCount), nullptr, 16)};
  restore.clear_source_restores();
  restore.set_begin_version(marker.begin_micros);
  Result<std::vector<RestoreMarker>> earlier_markers = repository.list_markers();
  const Result<std::vector<RestoreMarker>> markers =
      earlier_markers.and_then([&](const auto&) { return repository.create_marker(marker, restore); })
          .and_then([&] { return repository.list_markers(); });
  if (markers && std::ranges::count(*markers, marker) > 0)
    return OwnedMarker(repository, marker, std::move(restore), std::move(*earlier_markers));
  if (markers || markers.error().code != ErrorCode::kAlreadyExists)
    std::ignore = repository.remove_marker(marker);
  return make_error(
      ErrorCode::kFailedPrecondition,
      "cannot write the marker that keeps `backup follow` from deleting what this command reads: "
      "{}. Make {} writable, or stop its follower and add --without-marker",
      markers ? "the store's listing omits it" : markers.error().message, repository.get_location());
}

Result<> OwnedMarker::remove_ended_markers(const RestoreList& restores) const {
  const std::vector<const v1::Restore*> blocking = list_blocking_restores(restores);
  for (const RestoreMarker& marker : earlier_markers_) {
    // Another restore may have removed it, or another user may own it.
    const Result<v1::Restore> other = repository_->read_marker(marker);
    if (!other) continue;
    const KeyRange range = KeyRange::from_bounds(*other);
    const auto overlaps_range = [&](const v1::Restore* restore) {
      return !KeyRange::from_bounds(*restore).intersect(range).is_empty();
    };
    if (other->cluster_id() != restore_.cluster_id() ||
        other->creation_micros() != restore_.creation_micros() ||
        KeyRange::from_bounds(restore_).intersect(range) != range ||
        std::ranges::any_of(blocking, overlaps_range))
      continue;
    if (Result<> removed = repository_->remove_marker(marker); !removed) return removed;
  }
  return remove_own_marker();
}

}  // namespace twinstore
