#include "backup/outcome_pass.h"

#include "backup/restore_task_pool.h"
#include "common/keys.h"

namespace twinstore {
namespace {

struct KeyspaceOutcomes {
  std::string keyspace;
  // Has the fields that do not depend on the keyspace.
  const wire::RestoreTask* task = nullptr;
  const OutcomeRestorer* restorer = nullptr;
};

Result<RestoreCounts> run_undivided_task(RestoreTaskPool& pool, const RestoreSource& source,
                                         const KeyspaceOutcomes& outcomes) {
  wire::RestoreTask task = *outcomes.task;
  task.mutable_outcomes()->mutable_range()->set_keyspace(outcomes.keyspace);
  uint64_t reported_count = 0;
  RestoreTaskContext context = pool.make_context(reported_count);
  context.restorer = outcomes.restorer;
  context.read_range = [&](const KeyRange&, const RestoreSource::RecordHandler& handle_cell) {
    return source.read_outcomes(outcomes.keyspace, handle_cell);
  };
  return run_restore_task(task, context);
}

Result<RestoreCounts> run_tasks(RestoreTaskPool& pool, const RestoreSource& source,
                                const BackupObserver& observer, std::span<const KeyspaceOutcomes> keyspaces) {
  std::vector<std::pair<const KeyspaceOutcomes*, const wire::RestoreTask*>> parts;
  for (const KeyspaceOutcomes& outcomes : source.list_outcome_tasks ? keyspaces : keyspaces.first(0)) {
    for (const wire::RestoreTask& task : source.list_outcome_tasks(outcomes.keyspace))
      parts.emplace_back(&outcomes, &task);
  }
  Result<RestoreCounts> counts = pool.run_jobs(parts.size(), [&](size_t index) {
    const auto& [outcomes, part] = parts[index];
    RestoreTaskPool::Job job{.task = *outcomes->task, .restorer = outcomes->restorer};
    job.task.MergeFrom(*part);
    // It selects the node that serves the task's scan.
    job.task.mutable_part()->set_index(index);
    return job;
  });
  if (!counts || (source.list_outcome_tasks && counts->part_error().empty())) return counts;
  if (!counts->part_error().empty())
    observer.report_notice("reading the outcomes in one pass, because a part failed: " +
                           counts->part_error());
  counts->Clear();
  for (const KeyspaceOutcomes& outcomes : keyspaces) {
    Result<RestoreCounts> added = run_undivided_task(pool, source, outcomes);
    if (!added) return added;
    add_restore_counts(*counts, *added);
  }
  return counts;
}

}  // namespace

Result<RestoreCounts> check_outcomes(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     const BackupObserver& observer, TaskDispatcher* nodes) {
  wire::RestoreTask task;
  *task.mutable_restore() = replace_range({}, source.description);
  std::vector<KeyspaceOutcomes> keyspaces;
  for (const auto& [keyspace, volume_count] : source.volume_counts) {
    if (KeyRange::from_bounds(source.description).overlaps_keyspace(keyspace))
      keyspaces.push_back({keyspace, &task});
  }
  RestoreTaskPool pool(client, options, source, observer, nodes, "checked", "transaction outcomes");
  return run_tasks(pool, source, observer, keyspaces);
}

Result<> restore_outcomes(BlockingClient& client, CallOptions options, const RestoreSource& source,
                          const BackupObserver& observer, TaskDispatcher* nodes,
                          std::span<const RestoreSession> sessions, RestorePhase phase) {
  const auto volume_counts = client.get_volume_counts(options);
  if (!volume_counts) return tl::unexpected(volume_counts.error());
  std::deque<wire::RestoreTask> tasks;
  std::vector<KeyspaceOutcomes> keyspaces;
  for (const RestoreSession& session : sessions) {
    const wire::RestoreTask& task = tasks.emplace_back(session.make_outcome_task(phase));
    for (const auto& [keyspace, volume_count] : *volume_counts) {
      if (KeyRange::from_bounds(task.restore()).overlaps_keyspace(keyspace))
        keyspaces.push_back({keyspace, &task, &session.get_restorer()});
    }
    // Only this process knows which records are kept.
    if (task.restore().keeps_existing()) nodes = nullptr;
  }
  RestoreTaskPool pool(client, options, source, observer, nodes,
                       phase == RestorePhase::kMark ? "marked" : "restored", "transaction outcomes");
  return run_tasks(pool, source, observer, keyspaces).map([](const RestoreCounts&) {});
}

}  // namespace twinstore
