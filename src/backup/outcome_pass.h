#pragma once

// The passes of a restore over the outcomes.

#include "backup/backup.h"
#include "backup/restore_session.h"

namespace twinstore {

// Reads the backup's outcomes of the keyspaces in its range. The result has `has_old_outcomes` and
// `outcome_keyspaces`. `nodes` may be null.
Result<RestoreCounts> check_outcomes(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     const BackupObserver& observer, TaskDispatcher* nodes);

// Runs `phase` for each of `sessions`, in each keyspace of its range.
Result<> restore_outcomes(BlockingClient& client, CallOptions options, const RestoreSource& source,
                          const BackupObserver& observer, TaskDispatcher* nodes,
                          std::span<const RestoreSession> sessions, RestorePhase phase);

}  // namespace twinstore
