#pragma once

#include <map>
#include <optional>
#include <span>

#include "common/ids.h"
#include "common/key_range.h"
#include "twinstore/wire/backup_task.pb.h"
#include "upgrade/backup/backup_directory.h"

namespace twinstore {

class Repository;

using VolumeCounts = std::map<std::string, uint32_t>;

// The state that a restore brings a key range to. Each read passes on its records in key order, and may be
// repeated.
struct RestoreSource {
  using RecordHandler = std::function<Result<>(v1::Record&)>;
  using OutcomeTaskLister = std::function<std::span<const wire::RestoreTask>(const std::string& keyspace)>;

  [[nodiscard]] Result<> read_records(const RecordHandler& handle_record) const {
    return read_range(KeyRange::from_bounds(description), handle_record);
  }

  // The key range, the job_id, and the fields named source_*.
  v1::Restore description;
  // Of a continuous backup: the first moment of the base that it reads.
  Timestamp base_version = 0;
  // False for backup format 2, whose source_version is also inexact.
  bool has_outcomes = true;
  // Has every keyspace with records, unless there is no `repository`. A count of 0 is unknown.
  std::map<std::string, uint32_t, std::less<>> volume_counts;
  // The range lies within that of `description`.
  std::function<Result<>(const KeyRange&, const RecordHandler&)> read_range;
  // The keys are those of a scan with outcome_keyspace.
  std::function<Result<>(const std::string& keyspace, const RecordHandler&)> read_outcomes;
  // Null for backup formats 2 and 3, of which every read takes all chunks.
  const Repository* repository = nullptr;
  // By keyspace: the parts that together have its records, and can be read in parallel.
  std::map<std::string, std::vector<wire::RestorePart>, std::less<>> parts;
  // The tasks that together have a keyspace's outcomes, each with only its part and its range. May be null.
  OutcomeTaskLister list_outcome_tasks;
  // Upper bounds on `missing_count` and `keyspace_bytes` of an empty cluster, if known without reading a
  // chunk.
  std::optional<wire::RestoreCounts> size_bounds;
  // The base of the parts.
  const wire::RepositoryCatalog::Base* base = nullptr;
  // For parts with `has_changes`. See ChangeIndex::read_page().
  std::function<Result<wire::ChangePage>(uint8_t group, const std::string& cursor,
                                         const std::string& end_key)>
      read_changes;
};

// The keys that are both in `description` and in `selection`. Fails if there is none.
Result<> narrow_range(v1::Restore& description, const v1::ScanRequest& selection);

// `restore` with the prefix, start_key and end_key of `range`.
v1::Restore replace_range(v1::Restore restore, const v1::Restore& range);

// `keyspace` overlaps the range of `restore`.
v1::Restore narrow_to_keyspace(v1::Restore restore, const std::string& keyspace);

// Adds some of the backup's records to `source.size_bounds`.
void add_size_bound(RestoreSource& source, const std::string& keyspace, uint64_t record_count,
                    uint64_t byte_count);

// The part of a snapshot backup that is in `selection`, without its read functions. Fails unless it is
// complete.
Result<RestoreSource> describe_backup(const wire::BackupManifest& manifest, const v1::ScanRequest& selection);

// The part of the backup in `directory` that is in `selection`.
Result<RestoreSource> open_backup_source(const BackupDirectory& directory, const v1::ScanRequest& selection);

// The same records in `keyspace`. Fails unless they are all from one keyspace.
Result<RestoreSource> rename_keyspace(RestoreSource source, const std::string& keyspace);

}  // namespace twinstore
