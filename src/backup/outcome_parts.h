#pragma once

// A keyspace's outcomes are one partition of a base. A restore divides them into key ranges.

#include "backup/repository.h"
#include "backup/restore_source.h"

namespace twinstore {

// A task's range has about this many outcomes, or a multiple.
inline constexpr uint64_t kOutcomeSampleInterval = 50'000;

// Returns a value for RestoreSource::list_outcome_tasks, which refers to the arguments. A keyspace's first
// call reads some of its chunks. `changed_keys` are the qualified keys of every kOutcomeSampleInterval-th
// change of an outcome since `base`; a snapshot backup has no changes. Outcomes below `min_version` are
// omitted.
RestoreSource::OutcomeTaskLister make_outcome_task_lister(
    const Repository& repository, const RepositoryBase& base,
    std::optional<std::set<std::string>> changed_keys = std::nullopt, Timestamp min_version = 0);

}  // namespace twinstore
