#include <xxhash.h>

#include <ranges>
#include <thread>

#include "backup/backup.h"
#include "backup/range_merger.h"
#include "backup/restore_session.h"
#include "backup/stored_record_reader.h"
#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"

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

VolumeCounts get_initial_volume_counts(const v1::ListRestoresResponse& listing) {
  VolumeCounts counts;
  for (const v1::ListRestoresResponse::Keyspace& keyspace : listing.keyspaces())
    counts[keyspace.name()] =
        keyspace.initial_volume_count() != 0 ? keyspace.initial_volume_count() : keyspace.volume_count();
  return counts;
}

std::string make_job_id(const v1::Restore& description) {
  const std::string text =
      fmt::format("{:?} {} {:?} {:?} {:?}", description.source_cluster_id(), description.source_version(),
                  description.prefix(), description.start_key(), description.end_key());
  return fmt::format("{:016x}", XXH64(text.data(), text.size(), 0));
}

// How a run divides its range.
struct RestorePlan {
  VolumeCounts volume_counts;
  // The keyspaces that each get their own restore in the cluster. If there is none, one has the whole range.
  std::vector<std::string> keyspaces;
  // An interrupted run has finished these, so clients may have written them since.
  std::set<std::string> finished_keyspaces;
};

// Whether the latest restore of any of `keys` is a finished part of `job_id`, with a result that `existing`
// accepts.
bool has_job_finished(const std::vector<RestoreEntry>& entries, const KeyRange& keys,
                      const std::string& job_id, ExistingRecords existing) {
  for (const RestoreEntry& entry : std::views::reverse(entries)) {
    if (entry.range.intersect(keys).is_empty()) continue;
    return entry.restore.job_id() == job_id && entry.restore.end_version() != 0 &&
           (!entry.restore.keeps_existing() || existing == ExistingRecords::kKeep);
  }
  return false;
}

Result<RestorePlan> plan_restore(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                 ExistingRecords existing) {
  const auto list =
      client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options);
  if (!list) return tl::unexpected(list.error());
  const KeyRange range = KeyRange::from_bounds(source.description);
  const std::string job_id = make_job_id(source.description);
  const std::vector<RestoreEntry> entries = decode_restores(list->restores(), {});
  bool is_resumed = false;
  bool is_divided = source.repository != nullptr;
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    if (std::any_of(entry, entries.end(),
                    [&](const RestoreEntry& later) { return later.ends_restore(*entry); }))
      continue;
    is_resumed |= entry->restore.job_id() == job_id;
    // Only one restore of all its keys ends it.
    if (get_keyspace_name(entry->restore.prefix()).empty() && range.intersect(entry->range) == entry->range)
      is_divided = false;
  }
  RestorePlan plan{.volume_counts = get_initial_volume_counts(*list)};
  for (const v1::ListRestoresResponse::Keyspace& keyspace : list->keyspaces()) {
    const std::string& name = keyspace.name();
    if (!is_divided || !range.overlaps_keyspace(name)) continue;
    const KeyRange keys = range.intersect(KeyRange::from_prefix(name + '/'));
    if (is_resumed && has_job_finished(entries, keys, job_id, existing)) {
      plan.finished_keyspaces.insert(name);
    } else {
      plan.keyspaces.push_back(name);
    }
  }
  if (plan.keyspaces.size() + plan.finished_keyspaces.size() < 2) plan.keyspaces.clear();
  return plan;
}

// A plan that has every keyspace with records. A node may not yet list a keyspace that has had no commit.
Result<RestorePlan> wait_for_complete_plan(BlockingClient& client, CallOptions options,
                                           const RestoreSource& source, ExistingRecords existing,
                                           const RestoreCounts& comparison) {
  for (const auto deadline = std::chrono::steady_clock::now() + options.timeout;;) {
    Result<RestorePlan> plan = plan_restore(client, options, source, existing);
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

Result<> restore_outcomes(BlockingClient& client, CallOptions options, const RestoreSource& source,
                          const BackupObserver& observer, RestoreSession& session, RestorePhase phase) {
  return visit_keyspaces(
      client, options, KeyRange::from_bounds(session.get_restore()), [&](const std::string& keyspace) {
        observer.report_progress("restoring the transaction outcomes of keyspace " + keyspace);
        return session.restore_outcomes(phase, keyspace, std::bind_front(source.read_outcomes, keyspace));
      });
}

}  // namespace

Result<RestoreCounts> compare_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     ExistingRecords existing, const BackupObserver& observer,
                                     const RestoreOptions& restore_options) {
  const Result<RestorePlan> plan = plan_restore(client, options, source, existing);
  if (!plan) return tl::unexpected(plan.error());
  bool has_old_outcomes = false;
  const auto check_outcome = [&](const v1::Record& cell) -> Result<> {
    const std::optional<wire::StoredOutcome> outcome = parse_outcome(cell.value().data());
    if (!outcome)
      return make_error(ErrorCode::kDataLoss, "the backup's cell {} is not a stored outcome",
                        quote_text(cell.key()));
    has_old_outcomes = has_old_outcomes || (is_old_outcome(*outcome) && is_committed(*outcome));
    return {};
  };
  Result<> verified;
  for (const auto& [keyspace, volume_count] : source.volume_counts) {
    if (verified && KeyRange::from_bounds(source.description).overlaps_keyspace(keyspace))
      verified = source.read_outcomes(keyspace, check_outcome);
  }
  RangeMerger merger(client, options, source, observer, restore_options, plan->volume_counts, "checked");
  return verified
      .and_then([&] { return merger.merge_range(source.description, plan->finished_keyspaces, {}); })
      .map([&](RestoreCounts counts) {
        counts.set_has_old_outcomes(has_old_outcomes);
        counts.mutable_finished_keyspaces()->Add(plan->finished_keyspaces.begin(),
                                                 plan->finished_keyspaces.end());
        return counts;
      });
}

Result<> check_resend_safety(BlockingClient& client, CallOptions options, const RestoreSource& source,
                             const RestoreCounts& comparison) {
  const uint64_t oldest_resend = (std::chrono::system_clock::now().time_since_epoch() - kResendPeriod) / 1us;
  if (source.has_outcomes || comparison.newest_version() < oldest_resend) return {};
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
                                     const BackupObserver& observer, const RestoreOptions& restore_options) {
  Result<RestorePlan> plan = wait_for_complete_plan(client, options, source, existing, comparison);
  if (!plan) return tl::unexpected(plan.error());
  std::ranges::stable_sort(plan->keyspaces, {}, [&](const std::string& keyspace) {
    return comparison.keyspace_bytes().contains(keyspace) ? comparison.keyspace_bytes().at(keyspace) : 0;
  });
  v1::Restore description = describe_restore(source, existing, comparison);
  if (!plan->keyspaces.empty()) description.set_job_id(make_job_id(source.description));
  auto sessions =
      RestoreSession::begin_sessions(client, options, description, source.has_outcomes, plan->keyspaces);
  if (!sessions) return tl::unexpected(sessions.error());
  // A restore of the whole range includes the keyspaces that were added until it began.
  const Result<VolumeCounts> volume_counts =
      client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options)
          .map(get_initial_volume_counts);
  if (!volume_counts) return tl::unexpected(volume_counts.error());

  // A transaction may span keyspaces, so all are marked before any takes writes.
  for (RestoreSession& session : *sessions) {
    if (existing == ExistingRecords::kKeep) {
      // Other clients may have written since `comparison`, and now they cannot.
      v1::Restore range = session.get_restore();
      range.clear_id();
      Result<RestoreCounts> compared =
          RangeMerger(client, options, source, observer, restore_options, *volume_counts, "compared")
              .merge_range(range, {}, comparison,
                           std::bind_front(&RestoreSession::record_difference, &session));
      if (!compared) return compared;
    }
    if (Result<> marked = restore_outcomes(client, options, source, observer, session, RestorePhase::kMark);
        !marked)
      return tl::unexpected(marked.error());
  }

  RangeMerger merger(client, options, source, observer, restore_options, *volume_counts, "restored");
  std::set<std::string> unfinished_keyspaces(plan->keyspaces.begin(), plan->keyspaces.end());
  RestoreCounts total;
  total.mutable_finished_keyspaces()->Add(plan->finished_keyspaces.begin(), plan->finished_keyspaces.end());
  for (RestoreSession& session : *sessions) {
    Result<RestoreCounts> counts = merger.merge_range(session.get_restore(), {}, comparison);
    if (!counts) return counts;
    add_restore_counts(total, *counts);
    const ImportCounts written{.written_count = counts->written_count(),
                               .max_version = counts->max_written_version()};
    const std::string keyspace(get_keyspace_name(session.get_restore().prefix()));
    unfinished_keyspaces.erase(keyspace);
    const Result<> finished =
        session.finish_records(written)
            .and_then([&] {
              return restore_outcomes(client, options, source, observer, session, RestorePhase::kCopy);
            })
            .and_then([&] {
              return restore_options.prepare_service ? restore_options.prepare_service(unfinished_keyspaces)
                                                     : Result<>();
            })
            .and_then([&] { return session.finish_restore(written); });
    if (!finished) return tl::unexpected(finished.error());
    if (!unfinished_keyspaces.empty())
      observer.report_notice(fmt::format("keyspace {} is restored", keyspace));
  }
  return total;
}

}  // namespace twinstore
