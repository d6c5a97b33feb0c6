#pragma once

#include "storage/cell_database.h"
#include "storage/disk_claim.h"
#include "storage/disk_verifier.h"
#include "storage/log_catalog.h"
#include "storage/segment_writer.h"
#include "storage/value_log_files.h"

namespace twinstore {

// The files of an open disk. Destroying it releases the directory's lock.
struct RecoveredDisk {
  std::unique_ptr<DiskFile> directory_lock;
  std::vector<std::string> recorded_uuids;
  std::vector<Incarnation> incarnations;
  LogCatalog catalog;
  LoggedValueFiles value_files;
  std::shared_ptr<SegmentWriter> writer;
  std::shared_ptr<CellDatabase> database;
  VerificationProgress verification;
  uint64_t quarantined_bytes = 0;
  // See kVerifiedValuesName.
  bool has_verified_values = false;
};

// Fails if another process has the disk open.
Result<std::unique_ptr<DiskFile>> lock_disk(Disk& disk);

// Formats or recovers the disk, and renews its UUID if synced data is lost. Damaged files are
// quarantined, never deleted. A disk that the claim refuses is not changed. Blocks.
Result<RecoveredDisk> recover_disk(Disk& disk, const DiskClaim& claim, const CellDatabaseOptions& options);

}  // namespace twinstore
