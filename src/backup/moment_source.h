#pragma once

#include <optional>

#include "backup/repository.h"
#include "backup/restore_source.h"

namespace twinstore {

// The key range and the source_cluster_id of a source of `selection`.
Result<v1::Restore> describe_selection(const Repository& repository, const v1::ScanRequest& selection);

// The records in `selection` as of `version`, by default that of the last segment, and the outcomes that the
// cluster had then. `repository` must outlive the result.
Result<RestoreSource> open_moment_source(const Repository& repository, std::optional<Timestamp> version,
                                         const v1::ScanRequest& selection,
                                         const std::filesystem::path& work_directory);

}  // namespace twinstore
