#pragma once

#include <stop_token>

#include "backup/backup.h"
#include "import/call_guard.h"

namespace twinstore {

class OutcomeRestorer;

// What a task needs of the process that runs it: the command, or a node. The functions run on one thread.
struct RestoreTaskContext {
  // Fails once `stop` is requested.
  [[nodiscard]] Result<> check_stop() const;
  // For every call to the cluster. It refers to this context.
  [[nodiscard]] CallGuard make_call_guard() const;

  BlockingClient& client;
  CallOptions options;
  std::stop_token stop;
  // Reads the backup, or the task's part of it.
  std::function<Result<>(const KeyRange&, const RestoreSource::RecordHandler&)> read_range;
  // Gets the number of the backup's records so far.
  std::function<void(uint64_t)> report_progress;
  // Gets a message while the cluster is busy.
  std::function<void(const std::string&)> report_wait = [](const std::string&) {};
  // Runs before each call to the cluster, on any thread.
  std::function<void()> report_call = [] {};
  // Gets a value for RestoreTask.progress every few seconds.
  std::function<void(const RestoreCounts&)> save_progress = nullptr;
  // Runs before a keyspace's first record.
  std::function<Result<>(std::string_view)> check_keyspace = nullptr;
  // Gets each key that differs, and whether the cluster has it.
  std::function<void(std::string_view key, bool is_conflict)> observe_difference = nullptr;
  // Plans the writes of outcomes. If null, the task creates one that knows no kept record.
  const OutcomeRestorer* restorer = nullptr;
};

// Merges the backup with the cluster's records or outcomes, and writes the differences if the task has a
// restore's id. A run may outlive its task, and overlap any later task of the restore: it writes only the
// backup's state of a key, or deletes the one version that it has read. Once `context.stop` is requested, it
// starts no call.
Result<RestoreCounts> run_restore_task(const wire::RestoreTask& task, const RestoreTaskContext& context);

// `other` is of other keys.
void add_restore_counts(RestoreCounts& counts, const RestoreCounts& other);

}  // namespace twinstore
