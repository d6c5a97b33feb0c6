#pragma once

#include "backup/repository.h"
#include "common/runtime.h"

namespace twinstore {

// Lets each partition of the new `base` omit the large values that a partition of an earlier base has, if
// that saves enough. Those chunks are less than `max_age` older than the end of the catalog's segments.
void add_shared_partitions(const wire::RepositoryCatalog& catalog, Duration max_age, RepositoryBase& base);

}  // namespace twinstore
