#pragma once

#include <optional>

#include "backup/repository.h"
#include "client/restore_source.h"

namespace twinstore {

// The records in `selection` as of `version`, by default the newest restorable one. `repository` must outlive
// the result.
Result<RestoreSource> open_moment_source(const Repository& repository, std::optional<Timestamp> version,
                                         const v1::ScanRequest& selection,
                                         const std::filesystem::path& work_directory);

// Reads and authenticates every object that a restore may need. Returns their number.
Result<uint64_t> verify_repository(const Repository& repository);

}  // namespace twinstore
