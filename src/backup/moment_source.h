#pragma once

#include <optional>

#include "backup/repository.h"
#include "backup/restore_source.h"
#include "common/settings.h"

namespace twinstore {

// The records in `selection` as of `version`, by default that of the last segment, and the outcomes that a
// cluster with `outcome_retention` had then. `repository` must outlive the result.
Result<RestoreSource> open_moment_source(const Repository& repository, std::optional<Timestamp> version,
                                         const v1::ScanRequest& selection,
                                         const std::filesystem::path& work_directory,
                                         Duration outcome_retention = Settings().outcome_retention);

// Reads and authenticates every object that a restore may need. Returns their number. It skips those that
// expire meanwhile, and then reloads the catalog.
Result<uint64_t> verify_repository(Repository& repository);

}  // namespace twinstore
