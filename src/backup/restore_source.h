#pragma once

#include <map>

#include "twinstore/v1/restore.pb.h"
#include "upgrade/backup/backup_directory.h"

namespace twinstore {

// The state that a restore brings a key range to. Each read passes on its records in key order, and may be
// repeated.
struct RestoreSource {
  using RecordHandler = std::function<Result<>(v1::Record&)>;

  // The key range and the fields named source_*.
  v1::Restore description;
  // False for backup format 2, whose source_version is also inexact.
  bool has_outcomes = true;
  std::map<std::string, uint32_t, std::less<>> volume_counts;
  std::function<Result<>(const RecordHandler&)> read_records;
  // The keys are those of a scan with outcome_keyspace.
  std::function<Result<>(const std::string& keyspace, const RecordHandler&)> read_outcomes;
};

// The keys that are both in `description` and in `selection`. Fails if there is none.
Result<> narrow_range(v1::Restore& description, const v1::ScanRequest& selection);

// The part of a snapshot backup that is in `selection`, without its read functions. Fails unless it is
// complete.
Result<RestoreSource> describe_backup(const wire::BackupManifest& manifest, const v1::ScanRequest& selection);

// The part of the backup in `directory` that is in `selection`.
Result<RestoreSource> open_backup_source(const BackupDirectory& directory, const v1::ScanRequest& selection);

// The same records in `keyspace`. Fails unless they are all from one keyspace.
Result<RestoreSource> rename_keyspace(RestoreSource source, const std::string& keyspace);

}  // namespace twinstore
