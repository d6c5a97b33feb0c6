#pragma once

#include <optional>

#include "backup/repository.h"
#include "backup/restore_source.h"

namespace twinstore {

// The records in `selection` as of `version`, by default that of the last segment. `repository` must outlive
// the result.
Result<RestoreSource> open_moment_source(const Repository& repository, std::optional<Timestamp> version,
                                         const v1::ScanRequest& selection,
                                         const std::filesystem::path& work_directory);

// Reads and authenticates every object that a restore may need. Returns their number. It skips those that
// expire meanwhile, and then reloads the catalog.
Result<uint64_t> verify_repository(Repository& repository);

}  // namespace twinstore
