#pragma once

#include <functional>
#include <set>
#include <string>

#include "backup/restore_source.h"
#include "client/blocking_client.h"

namespace twinstore {

// The number of records between two progress reports of a pass over a backup.
inline constexpr uint64_t kProgressRecordCount = 256;

// The callbacks run on any thread, one at a time. Neither gets record contents.
struct BackupObserver {
  // Something that the operator must see.
  std::function<void(const std::string&)> report_notice;
  // Called often; most calls may be ignored.
  std::function<void(const std::string&)> report_progress;
};

// A client has one thread for its connections, so parallel transfers each create their own.
using ClientFactory = std::function<Result<std::unique_ptr<BlockingClient>>()>;

// What a restore does with records in the backup's range that differ from the backup or are not in it.
enum class ExistingRecords : uint8_t { kRefuse, kKeep, kReplace };

using RestoreCounts = wire::RestoreCounts;

class TaskDispatcher;

struct RestoreOptions {
  // If null, this process reads all parts.
  TaskDispatcher* nodes = nullptr;
  // The caller adds those that the cluster lacks, after compare_backup() has taken them as empty. Records of
  // any other missing keyspace fail the restore.
  std::set<std::string, std::less<>> added_keyspaces;
  // No application will resend a transaction from before the backup.
  bool has_no_pending_resends = false;
  // compare_backup() must read every record, because no restore follows.
  bool is_dry_run = false;
  // If set, runs just before keys take writes again, with the id of their restore. A run without any restore
  // calls it once, with an empty id.
  std::function<Result<>(const std::string& restore_id)> prepare_service;
};

// Verifies the whole backup and compares it with the cluster. Writes nothing. Like restore_backup(), it omits
// the keys that an unfinished job, which `source.description.job_id` names, has released to clients.
// Where the cluster has nothing to compare or to lose, it reads only the outcomes, and returns
// `source.size_bounds`.
Result<RestoreCounts> compare_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     const BackupObserver& observer,
                                     const RestoreOptions& restore_options = {});

// Fails with kAlreadyExists if the run could only give its result by writing keys that its job has finished.
// `comparison` is from compare_backup().
Result<> check_rerun(BlockingClient& client, CallOptions options, const RestoreSource& source,
                     ExistingRecords existing, const RestoreCounts& comparison);

// Fails if the backup has no outcomes, the cluster lacks them too, and a transaction in the backup is recent
// enough to be resent. `comparison` is from compare_backup().
Result<> check_resend_safety(BlockingClient& client, CallOptions options, const RestoreSource& source,
                             const RestoreCounts& comparison);

// Records the restore in the cluster, and commits the differences between the backup and the cluster. A
// further run of the job writes only the keys that have been blocked since its first run. `comparison` is
// from compare_backup(). With kRefuse it stops at the first conflict. The smallest keyspace finishes first.
Result<RestoreCounts> restore_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     ExistingRecords existing, const RestoreCounts& comparison,
                                     const BackupObserver& observer,
                                     const RestoreOptions& restore_options = {});

// Call it once the operator has `result`, that of restore_backup(). If no other run of the job has begun,
// nobody was told to run the command again, so this makes select_job_id() take a repetition for a new job.
Result<> close_restore_job(BlockingClient& client, CallOptions options, const RestoreCounts& result);

}  // namespace twinstore
