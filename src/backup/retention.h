#pragma once

#include <stop_token>

#include "backup/repository.h"

namespace twinstore {

// The oldest version that must stay restorable: `oldest_version`, or the source version of one of `restores`
// that may be running at `current_version`.
Timestamp get_retained_version(const wire::RepositoryCatalog& catalog,
                               const google::protobuf::RepeatedPtrField<v1::Restore>& restores,
                               Timestamp oldest_version, Timestamp current_version);

// The same for the restores that have a marker in `repository`.
Result<Timestamp> read_marked_version(const Repository& repository, Timestamp oldest_version,
                                      Timestamp current_version);

// The begin_micros of a marker that counts as abandoned soon after `current_version`. A restore into the
// follower's cluster needs one only until a segment lists it.
Timestamp get_short_marker_time(Timestamp current_version);

// Removes the markers of `restore`, which has finished, and of the restores that it ends. It needs its key
// range, its cluster, and its marker's time as begin_version.
Result<> remove_ended_markers(const Repository& repository, const v1::Restore& restore);

// The version of the newest base up to `oldest_version` that has all its chunks and the segments up to its
// version, and so can replace the earlier ones. Returns 0 if there is none to replace.
Result<Timestamp> find_expiry_version(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                      Timestamp oldest_version);

// Authenticates the chunks and segments that restore `expiry_version`, which is a result of
// find_expiry_version(). Fails with kDataLoss after it has quarantined a damaged one, which then counts as
// lost. Fails with kAborted once `stop` is requested.
Result<> verify_replacing_base(const Repository& repository, const wire::RepositoryCatalog& catalog,
                               Timestamp expiry_version, const std::stop_token& stop = {});

// Moves to `expired_bases` the bases that start after `segment_end`. Segments were lost, and new ones with
// the same indexes will hold changes that these bases lack. Returns whether any moved.
bool expire_bases_after(wire::RepositoryCatalog& catalog, uint64_t segment_end);

// Moves to `expired_bases` the bases that no version from `oldest_version` on needs, and the incomplete ones
// that a later base has replaced. The newest complete base always stays. Returns whether any moved.
bool expire_bases(wire::RepositoryCatalog& catalog, Timestamp oldest_version);

// Whether a marker needs a version before the first base of `catalog`. A command creates its marker before it
// reads the catalog, so once `catalog` is stored, a false result permits delete_expired_objects().
Result<bool> has_marker_before_bases(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                     Timestamp current_version);

// Stores the result of expire_bases(), and reverts it if a marker then needs an expired base. Call
// reload_catalog() after a failure.
Result<> store_expiry(Repository& repository, Timestamp oldest_version, Timestamp current_version);

// Deletes the chunks of the expired bases, and the segments before the first base. It may be repeated.
Result<> delete_expired_objects(const Repository& repository, const wire::RepositoryCatalog& catalog);

// A full directory takes no catalog, so this deletes the objects before it stores the result of
// expire_bases(). Does nothing if a marker needs an expired base. Call reload_catalog() after a failure.
Result<> expire_in_full_location(Repository& repository, Timestamp oldest_version, Timestamp current_version);

}  // namespace twinstore
