#pragma once

// The keys that another restore has released to clients before the job restored them. A further run of the
// job must neither write them nor report them as restored.

#include <map>

#include "backup/backup.h"

namespace twinstore {

// For each keyspace with such keys, the number of their records that lack the job's result.
using OmittedRecordCounts = std::map<std::string, uint64_t>;

// Compares the keys of find_omitted_ranges() with the backup. Writes nothing.
Result<OmittedRecordCounts> compare_omitted_keys(BlockingClient& client, CallOptions options,
                                                 const RestoreSource& source, ExistingRecords existing,
                                                 const BackupObserver& observer,
                                                 const RestoreOptions& restore_options);

}  // namespace twinstore
