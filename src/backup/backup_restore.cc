#include <thread>

#include "backup/backup.h"
#include "backup/outcome_pass.h"
#include "backup/range_merger.h"
#include "backup/record_writer.h"
#include "backup/repository.h"
#include "backup/restore_marker.h"
#include "backup/restore_session.h"
#include "backup/stored_record_reader.h"
#include "cluster/restore_job.h"
#include "common/key_range.h"
#include "common/keys.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

// The time within which a client may resend a transaction.
constexpr Duration kResendPeriod = 24h;
constexpr Duration kKeyspacePollInterval = 50ms;

// Calls `visit` with each keyspace of the cluster in `range`, until it fails.
Result<> visit_keyspaces(BlockingClient& client, CallOptions options, const KeyRange& range,
                         const std::function<Result<>(const std::string&)>& visit) {
  return client.get_volume_counts(options).and_then([&](const auto& volume_counts) {
    Result<> visited;
    for (const auto& [keyspace, volume_count] : volume_counts) {
      if (visited && range.overlaps_keyspace(keyspace)) visited = visit(keyspace);
    }
    return visited;
  });
}

v1::Restore describe_restore(const RestoreSource& source, ExistingRecords existing,
                             const RestoreCounts& comparison) {
  v1::Restore restore = source.description;
  // Format 2 lacks the snapshot's version. A transaction after the newest record left nothing in the backup.
  if (!source.has_outcomes && comparison.newest_version() != 0)
    restore.set_source_version(comparison.newest_version());
  restore.set_has_old_outcomes(comparison.has_old_outcomes());
  restore.set_keeps_existing(existing == ExistingRecords::kKeep);
  restore.set_refuses_existing(existing == ExistingRecords::kRefuse);
  return restore;
}

// What a run restores, according to one listing of the cluster's restores.
struct RestorePlan {
  VolumeCounts volume_counts;
  RestoreJob job;
  // Each gets its own restore in the cluster.
  std::vector<v1::Restore> ranges;
  // The keyspaces of the command's range without any key in `ranges`.
  std::set<std::string> finished_keyspaces;
  // An unfinished restore blocks a key of the command's range.
  bool has_blocked_key = false;
};

std::set<std::string> list_keyspaces(const VolumeCounts& volume_counts, std::span<const v1::Restore> ranges) {
  std::set<std::string> keyspaces;
  for (const v1::Restore& range : ranges) {
    const KeyRange keys = KeyRange::from_bounds(range);
    for (const auto& [keyspace, volume_count] : volume_counts) {
      if (keys.overlaps_keyspace(keyspace)) keyspaces.insert(keyspace);
    }
  }
  return keyspaces;
}

Result<RestorePlan> plan_restore(BlockingClient& client, CallOptions options, const RestoreSource& source) {
  const auto list = fetch_restores(client, options);
  if (!list) return tl::unexpected(list.error());
  const v1::Restore whole = replace_range({}, source.description);
  RestorePlan plan{.volume_counts = get_initial_volume_counts(*list),
                   .job = find_restore_job(list->restores(), source.description.job_id())};
  const std::set<std::string> keyspaces = list_keyspaces(plan.volume_counts, {&whole, 1});
  bool is_divided = source.repository != nullptr && keyspaces.size() > 1;
  for (const v1::Restore* blocking : list_blocking_restores(list->restores())) {
    const KeyRange blocked = KeyRange::from_bounds(*blocking);
    const KeyRange overlap = blocked.intersect(KeyRange::from_bounds(whole));
    plan.has_blocked_key |= !overlap.is_empty();
    // The restores of the keyspaces would not unblock the keys between them.
    const std::string keyspace(get_keyspace_name(blocked.start));
    if (overlap == blocked &&
        (!keyspaces.contains(keyspace) || blocked.end > KeyRange::from_prefix(keyspace + '/').end))
      is_divided = false;
  }
  if (plan.job.state != RestoreJobState::kNew) {
    plan.ranges = plan.job.remaining_ranges;
  } else if (is_divided) {
    for (const std::string& keyspace : keyspaces) plan.ranges.push_back(narrow_to_keyspace(whole, keyspace));
  } else {
    plan.ranges.push_back(whole);
  }
  std::ranges::set_difference(keyspaces, list_keyspaces(plan.volume_counts, plan.ranges),
                              std::inserter(plan.finished_keyspaces, plan.finished_keyspaces.end()));
  return plan;
}

// A plan that has every keyspace with records. A node may not yet list a keyspace that has had no commit.
Result<RestorePlan> wait_for_complete_plan(BlockingClient& client, CallOptions options,
                                           const RestoreSource& source, const RestoreCounts& comparison) {
  for (const auto deadline = std::chrono::steady_clock::now() + options.timeout;;) {
    Result<RestorePlan> plan = plan_restore(client, options, source);
    if (!plan) return plan;
    const auto missing = std::ranges::find_if(comparison.keyspace_bytes(), [&](const auto& entry) {
      return !plan->volume_counts.contains(entry.first);
    });
    if (missing == comparison.keyspace_bytes().end()) return plan;
    if (std::chrono::steady_clock::now() > deadline)
      return make_error(ErrorCode::kUnavailable, "the cluster does not list keyspace {}", missing->first);
    std::this_thread::sleep_for(kKeyspacePollInterval);
  }
}

// A run writes no key that its job has finished, so it may succeed only if those keys have had its result.
Result<> check_finished_keys(const RestorePlan& plan, ExistingRecords existing,
                             const RestoreCounts& comparison) {
  if (plan.job.state == RestoreJobState::kUnfinished && plan.job.has_kept_records &&
      existing != ExistingRecords::kKeep) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "an earlier run of this command has finished some keyspaces with --existing keep. Continue it "
        "with that option, or restore all of its keys again with a new --job-name");
  }
  if (plan.job.state != RestoreJobState::kEnded) return {};
  const uint64_t change_count = count_record_changes(comparison, existing);
  if (change_count == 0 && !plan.has_blocked_key) return {};
  return make_error(
      ErrorCode::kAlreadyExists,
      "an earlier run of this command has {}. To restore all of its keys again, which reverts the "
      "writes since then, add a new --job-name",
      plan.has_blocked_key ? "ended, and another restore of its keys is unfinished"
                           : fmt::format("finished, and this run would change {} records", change_count));
}

// Fails if the restore brings a write of a commit that has a cell in a keyspace which the cluster lacks. Once
// that keyspace was added, a resend would apply again.
Result<> check_outcome_keyspaces(const RestoreCounts& comparison,
                                 const std::function<bool(const std::string&)>& has_keyspace) {
  const auto missing = std::ranges::find_if_not(comparison.outcome_keyspaces(), has_keyspace);
  if (missing == comparison.outcome_keyspaces().end()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "a transaction in the backup has a write or its outcome key in keyspace {0}, which the cluster lacks, "
      "so a "
      "resend could apply again. Create it with `twinstore keyspace add {0} --volumes N`, or have the "
      "applications discard their unanswered transactions, and add --no-pending-resends",
      *missing);
}

// Whether the range has no record and its keyspaces have no outcome, so that no restore can destroy anything.
Result<bool> is_range_unused(BlockingClient& client, CallOptions options, const v1::Restore& range,
                             const VolumeCounts& volume_counts) {
  for (const std::string& keyspace : list_keyspaces(volume_counts, {&range, 1})) {
    for (v1::ScanRequest scan :
         {make_range_scan(narrow_to_keyspace(range, keyspace)), make_outcome_scan(keyspace)}) {
      StoredRecordReader reader(client, options, std::move(scan));
      const Result<const v1::Record*> first = reader.peek_record();
      if (!first || *first != nullptr) return first.map([](const auto*) { return false; });
    }
  }
  return true;
}

// Whether a pass over the records could only find a damaged chunk, which the writing pass finds too.
Result<bool> can_omit_comparison(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                 const RestorePlan& plan,
                                 const std::function<bool(const std::string&)>& has_keyspace) {
  if (!source.size_bounds || plan.job.state != RestoreJobState::kNew ||
      !std::ranges::all_of(source.size_bounds->keyspace_bytes(),
                           [&](const auto& entry) { return has_keyspace(entry.first); }))
    return false;
  return is_range_unused(client, options, source.description, plan.volume_counts).map([&](bool is_unused) {
    return is_unused && source.repository->has_all_chunks(*source.base).value_or(false);
  });
}

BackupObserver make_thread_safe_observer(const BackupObserver& observer) {
  const auto add_lock = [mutex = std::make_shared<std::mutex>()](const auto& report) {
    return [mutex, &report](const std::string& message) {
      const std::scoped_lock lock(*mutex);
      report(message);
    };
  };
  return {.report_notice = add_lock(observer.report_notice),
          .report_progress = add_lock(observer.report_progress)};
}

}  // namespace

Result<RestoreCounts> compare_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     const BackupObserver& observer, const RestoreOptions& restore_options) {
  const Result<RestorePlan> plan = plan_restore(client, options, source);
  if (!plan) return tl::unexpected(plan.error());
  Result<RestoreCounts> outcomes = check_outcomes(client, options, source, observer, restore_options.nodes);
  if (!outcomes) return outcomes;
  const auto has_keyspace = [&](const std::string& name) {
    return plan->volume_counts.contains(name) || restore_options.added_keyspaces.contains(name);
  };
  // It is returned last, because a keyspace that has records needs other advice.
  Result<> names_checked =
      restore_options.has_no_pending_resends ? Result<>() : check_outcome_keyspaces(*outcomes, has_keyspace);
  const Result<bool> omits_comparison =
      restore_options.is_dry_run ? false : can_omit_comparison(client, options, source, *plan, has_keyspace);
  if (!omits_comparison) return tl::unexpected(omits_comparison.error());
  RestoreCounts total = *omits_comparison ? source.size_bounds.value_or(RestoreCounts()) : RestoreCounts();
  total.set_has_old_outcomes(outcomes->has_old_outcomes());
  if (*omits_comparison) return names_checked.map([&] { return total; });

  RangeMerger merger(client, options, source, observer, restore_options, plan->volume_counts, "checked");
  const bool is_continued = plan->job.state == RestoreJobState::kUnfinished;
  if (is_continued)
    total.mutable_finished_keyspaces()->Add(plan->finished_keyspaces.begin(), plan->finished_keyspaces.end());
  for (const v1::Restore& range : is_continued ? plan->ranges : std::vector{source.description}) {
    Result<RestoreCounts> counts = merger.merge_range(replace_range(source.description, range), {});
    if (!counts) return counts;
    add_restore_counts(total, *counts);
  }
  return names_checked.map([&] { return total; });
}

Result<> check_rerun(BlockingClient& client, CallOptions options, const RestoreSource& source,
                     ExistingRecords existing, const RestoreCounts& comparison) {
  return plan_restore(client, options, source).and_then([&](const RestorePlan& plan) {
    return check_finished_keys(plan, existing, comparison);
  });
}

Result<> check_resend_safety(BlockingClient& client, CallOptions options, const RestoreSource& source,
                             const RestoreCounts& comparison) {
  if (source.has_outcomes) return {};
  const Result<Timestamp> now = read_cluster_version(client, options, source.description);
  if (!now) return tl::unexpected(now.error());
  // The backup may be another cluster's, so only wall clocks give its age. Neither the cluster's clocks nor
  // this machine's can end the period alone.
  const Timestamp local_time = std::chrono::system_clock::now().time_since_epoch() / 1us;
  if (comparison.newest_version() + kResendPeriod / 1us < std::min(*now, local_time)) return {};
  const auto routes = client.get_routes(options);
  if (!routes) return tl::unexpected(routes.error());
  // A cluster that was created again has the same id, and no outcome from before the backup.
  bool has_outcomes = false;
  const auto find_outcome = [&](const std::string& keyspace) -> Result<> {
    StoredRecordReader reader(client, options, make_outcome_scan(keyspace));
    for (; !has_outcomes; reader.skip_record()) {
      const Result<const v1::Record*> outcome = reader.peek_record();
      if (!outcome || *outcome == nullptr) return outcome.map([](const auto*) {});
      has_outcomes = (*outcome)->version() <= comparison.newest_version();
    }
    return {};
  };
  if (routes->cluster_id() == source.description.source_cluster_id()) {
    if (Result<> searched = visit_keyspaces(client, options, KeyRange::from_prefix(""), find_outcome);
        !searched)
      return searched;
  }
  if (has_outcomes) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the backup has format 2, which lacks transaction outcomes, and records written in the last "
      "24 hours, so this cluster would apply a resend of their transactions again. Have the "
      "applications discard their unanswered transactions, and add --no-pending-resends");
}

Result<RestoreCounts> restore_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     ExistingRecords existing, const RestoreCounts& comparison,
                                     const BackupObserver& sequential_observer,
                                     const RestoreOptions& restore_options) {
  const BackupObserver observer = make_thread_safe_observer(sequential_observer);
  Result<RestorePlan> plan = wait_for_complete_plan(client, options, source, comparison);
  if (!plan) return tl::unexpected(plan.error());
  const auto prepare_service = [&](const std::string& restore_id) {
    return restore_options.prepare_service ? restore_options.prepare_service(restore_id) : Result<>();
  };
  if (Result<> checked = check_finished_keys(*plan, existing, comparison); !checked)
    return tl::unexpected(checked.error());
  if (plan->job.state == RestoreJobState::kEnded) {
    observer.report_notice("an earlier run of this command has finished, so this one changes no record");
    return prepare_service("").map([&] { return comparison; });
  }
  std::ranges::stable_sort(plan->ranges, {}, [&](const v1::Restore& range) {
    const auto bytes = comparison.keyspace_bytes().find(std::string(get_keyspace_name(range.prefix())));
    return bytes == comparison.keyspace_bytes().end() ? 0 : bytes->second;
  });
  v1::Restore description = describe_restore(source, existing, comparison);
  // The version that describe_restore() derives for format 2 depends on the compared keys.
  if (plan->job.state == RestoreJobState::kUnfinished && !source.has_outcomes)
    description.set_source_version(plan->job.source_version);
  auto sessions =
      RestoreSession::begin_sessions(client, options, description, source.has_outcomes, plan->ranges);
  if (!sessions) return tl::unexpected(sessions.error());
  // A restore of the whole range includes the keyspaces that were added until it began.
  const Result<VolumeCounts> volume_counts = fetch_restores(client, options).map(get_initial_volume_counts);
  if (!volume_counts) return tl::unexpected(volume_counts.error());

  for (RestoreSession& session : *sessions) {
    if (existing != ExistingRecords::kKeep) break;
    // Other clients may have written since `comparison`, and now they cannot.
    v1::Restore range = session.get_restore();
    range.clear_id();
    Result<RestoreCounts> compared =
        RangeMerger(client, options, source, observer, restore_options, *volume_counts, "compared")
            .merge_range(range, comparison, std::bind_front(&RestoreSession::record_difference, &session));
    if (!compared) return compared;
  }
  const auto run_phase = [&](std::span<const RestoreSession> selected, RestorePhase phase) {
    return restore_outcomes(client, options, source, observer, restore_options.nodes, selected, phase);
  };
  // A transaction may span keyspaces, so all are marked before any takes writes.
  if (Result<> marked = run_phase(*sessions, RestorePhase::kMark); !marked)
    return tl::unexpected(marked.error());

  RangeMerger merger(client, options, source, observer, restore_options, *volume_counts, "restored");
  // This process alone is the bottleneck of one range.
  const Result<v1::GetRoutesResponse> routes =
      restore_options.nodes != nullptr ? client.get_routes(options) : v1::GetRoutesResponse();
  if (!routes) return tl::unexpected(routes.error());
  RecordWriter writer(merger, *sessions, *routes, comparison, options, observer);
  RestoreCounts total;
  total.mutable_finished_keyspaces()->Add(plan->finished_keyspaces.begin(), plan->finished_keyspaces.end());
  for (size_t index = 0; index < sessions->size(); ++index) {
    RestoreSession& session = (*sessions)[index];
    Result<RestoreCounts> counts = writer.write_records(index);
    if (!counts) return counts;
    add_restore_counts(total, *counts);
    const ImportCounts written{.written_count = counts->written_count(),
                               .max_version = counts->max_written_version()};
    const std::string keyspace(get_keyspace_name(session.get_restore().prefix()));
    const Result<> finished = session.finish_records(written)
                                  .and_then([&] { return run_phase({&session, 1}, RestorePhase::kCopy); })
                                  .and_then([&] { return prepare_service(session.get_restore().id()); })
                                  .and_then([&] { return session.finish_restore(written); });
    if (!finished) return tl::unexpected(finished.error());
    if (index + 1 < sessions->size() && plan->ranges[index + 1].prefix() != plan->ranges[index].prefix())
      observer.report_notice(fmt::format("keyspace {} is restored", keyspace));
  }
  if (plan->job.state == RestoreJobState::kNew) {
    total.set_closing_restore_id(sessions->back().get_restore().id());
    total.set_closing_version(sessions->back().get_restore().records_version());
  }
  return total;
}

Result<> close_restore_job(BlockingClient& client, CallOptions options, const RestoreCounts& result) {
  if (result.closing_restore_id().empty()) return {};
  v1::FinishRestoreRequest request;
  request.set_id(result.closing_restore_id());
  request.set_closes_job(true);
  // A controller of release 0.3.0 ignores closes_job, and finishes the restore again.
  request.set_end_version(result.closing_version());
  return client.call_admin<v1::ChangeResponse>("FinishRestore", request, options).map([](const auto&) {});
}

}  // namespace twinstore
