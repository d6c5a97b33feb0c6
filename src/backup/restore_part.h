#pragma once

// A part is the share of a keyspace that one partition of a base holds. A restore reads its parts in
// parallel.

#include <span>

#include "backup/record_history.h"

namespace twinstore {

// The partition of `base` at `partition` holds the keys whose volume index, modulo `count`, is `index`.
wire::RestorePart make_restore_part(const RepositoryBase& base, int partition, uint32_t volume_count,
                                    uint32_t count, uint32_t index);
// The index of the first of `parts` that holds `key`, or their count.
size_t find_part(std::span<const wire::RestorePart> parts, std::string_view key);
// Records which keys the partitions of a new `base` have in the keyspaces that were split.
void describe_split_partitions(const v1::ListRestoresResponse& listing, RepositoryBase& base);

// The keys whose volume index in the cluster, modulo `count`, is `index`.
struct ScanPartition {
  uint32_t count = 1;
  uint32_t index = 0;
};

// The smallest partition of a scan of `volume_count` initial volumes that has all keys of `part`. Empty if
// `part` can have none.
std::optional<ScanPartition> find_scan_partition(const wire::RestorePart& part, uint32_t volume_count);

// Returns the page of the part's changes at a cursor.
using ChangePageReader = std::function<Result<wire::ChangePage>(const std::string& cursor)>;

// The keys in a repository of `range`, whose keys are those of a scan of the outcomes of `keyspace`.
KeyRange qualify_outcome_range(const std::string& keyspace, const KeyRange& range);
// Passes a repository's outcomes from `min_version` on to `handle_outcome`, with the keys of such a scan.
RecordHistory::RecordHandler make_outcome_handler(Timestamp min_version,
                                                  const RecordHistory::RecordHandler& handle_outcome);

// The records or outcomes of the task's part in `range`, in key order. It reads one page of changes ahead.
Result<> read_task_records(const Repository& repository, const wire::RestoreTask& task,
                           const ChangePageReader& read_page, const KeyRange& range,
                           const RecordHistory::RecordHandler& handle_record);

}  // namespace twinstore
