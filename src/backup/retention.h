#pragma once

// What running restores need from a repository, and the deletion of what has expired.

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

// Whether a marker needs a version before the first base of `catalog`. A command creates its marker before it
// reads the catalog, so once `catalog` is stored, a false result permits delete_expired_objects().
Result<bool> has_marker_before_bases(const Repository& repository, const wire::RepositoryCatalog& catalog,
                                     Timestamp current_version);

// Deletes the chunks of the expired bases, and the segments before the first base. It may be repeated. Fails
// with kAborted once `stop` is requested. `handle_removal` runs after each object.
Result<> delete_expired_objects(
    const Repository& repository, const wire::RepositoryCatalog& catalog, const std::stop_token& stop = {},
    const std::function<void()>& handle_removal = [] {});

}  // namespace twinstore
