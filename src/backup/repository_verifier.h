#pragma once

// `backup verify`.

#include <array>

#include "backup/backup.h"
#include "backup/repository.h"

namespace twinstore {

// The objects that a restore or a repair reads. A marker is none of them: only its name counts.
enum class ObjectKind : uint8_t { kCatalog, kChunk, kSegment, kSpareCatalog };
inline constexpr std::array kObjectKinds = {ObjectKind::kCatalog, ObjectKind::kChunk, ObjectKind::kSegment,
                                            ObjectKind::kSpareCatalog};

// Reads and authenticates the objects of all kObjectKinds, of a snapshot or a continuous backup. Returns the
// number of chunks and segments. It skips those that expire meanwhile, and then reloads the catalog.
Result<uint64_t> verify_repository(Repository& repository, const BackupObserver& observer = {});

}  // namespace twinstore
