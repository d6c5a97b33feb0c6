#pragma once

// A snapshot backup is a repository with one base, whose chunks are all from one snapshot, and no segments.

#include "backup/backup.h"
#include "backup/repository.h"

namespace twinstore {

// Writes one snapshot of the key range in `range` to `repository`, which is empty, or holds an interrupted
// backup of the same cluster and range. That one is resumed if its snapshot still exists, and otherwise
// replaced. `range.partition_count()` scans run in parallel, on `nodes` if possible.
Result<wire::BackupManifest> create_backup(const ClientFactory& create_client, CallOptions options,
                                           Repository& repository, const v1::ScanRequest& range,
                                           const BackupObserver& observer, TaskDispatcher* nodes = nullptr);

// The part of the snapshot backup that is in `selection`. `repository` must outlive the result.
Result<RestoreSource> open_snapshot_source(const Repository& repository, const v1::ScanRequest& selection);

}  // namespace twinstore
