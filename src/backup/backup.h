#pragma once

#include <functional>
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

// The backup's range in the cluster, compared with the backup.
struct RestoreCounts {
  uint64_t missing_count = 0;
  uint64_t equal_count = 0;
  uint64_t different_count = 0;
  // Records that are not in the backup.
  uint64_t extra_count = 0;
  // The first key that is different or extra.
  std::string first_conflict_key;
  // The highest version among the backup's records.
  uint64_t newest_version = 0;
  // The backup has outcomes from before disk format 5.
  bool has_old_outcomes = false;
};

// Verifies the whole backup and compares it with the cluster. Writes nothing.
Result<RestoreCounts> compare_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     const BackupObserver& observer);

// Fails if the backup has no outcomes, the cluster lacks them too, and a transaction in the backup is recent
// enough to be resent. `comparison` is from compare_backup().
Result<> check_resend_safety(BlockingClient& client, CallOptions options, const RestoreSource& source,
                             const RestoreCounts& comparison);

// Records the restore in the cluster, and commits the differences between the backup and the cluster, so a
// second run continues an interrupted one. `comparison` is from compare_backup(). With kRefuse it stops at
// the first conflict.
Result<RestoreCounts> restore_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     ExistingRecords existing, const RestoreCounts& comparison,
                                     const BackupObserver& observer);

}  // namespace twinstore
