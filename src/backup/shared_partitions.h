#pragma once

#include "backup/repository.h"
#include "common/runtime.h"

namespace twinstore {

// Lets each partition of the new `base` omit the large values that a partition of an earlier base has, if
// that saves enough. Those chunks have not reached `max_age` at `now`; see has_reached_age().
void add_shared_partitions(const wire::RepositoryCatalog& catalog, Duration max_age, Timestamp now,
                           RepositoryBase& base);

}  // namespace twinstore
