#pragma once

// Gathers the evidence for plan_maintenance(). These functions only read the repository, and record what they
// find in `catalog`, also if they then fail.

#include <stop_token>

#include "backup/repository.h"

namespace twinstore {

using NoticeHandler = std::function<void(const std::string&)>;

// Continues the running passes by up to `max_object_count` objects, first those that an expiry waits for.
Result<> advance_passes(const Repository& repository, wire::RepositoryCatalog& catalog, Timestamp now,
                        uint64_t max_object_count, const NoticeHandler& report_damage,
                        const std::stop_token& stop = {});

// Looks for missing objects of the newest complete base, and missing segments since. It reads few objects, so
// it can run far more often than a pass. Returns the number of objects that it has looked for.
Result<uint64_t> find_lost_objects(const Repository& repository, wire::RepositoryCatalog& catalog,
                                   const NoticeHandler& report_damage);

}  // namespace twinstore
