#pragma once

#include "backup/repository.h"

namespace twinstore {

// Moves to `expired_bases` the bases that no version from `oldest_version` on needs, and the incomplete ones
// that a later base has replaced. The newest complete base always stays. Returns whether any moved.
bool expire_bases(wire::RepositoryCatalog& catalog, Timestamp oldest_version);

// Deletes the chunks of the expired bases, and the segments before the first base. It may be repeated.
Result<> delete_expired_objects(const Repository& repository, const wire::RepositoryCatalog& catalog);

}  // namespace twinstore
