#include "backup/backup.h"
#include "backup/restore_session.h"
#include "backup/stored_record_reader.h"
#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"
#include "import/importer.h"

namespace twinstore {
namespace {

// The time within which a client may resend a transaction.
constexpr Duration kResendPeriod = 24h;

// Merges the backup with the cluster's records.
class BackupComparison {
 public:
  // Gets the record that the key should have, without a value if the backup lacks the key.
  using DifferenceHandler = std::function<Result<>(v1::Record, bool is_conflict)>;

  BackupComparison(BlockingClient& client, CallOptions options, const v1::ScanRequest& scan,
                   DifferenceHandler handle_difference)
      : reader_(client, options, scan), handle_difference_(std::move(handle_difference)) {}

  Result<> add_backup_record(v1::Record record) {
    counts_.newest_version = std::max(counts_.newest_version, record.version());
    const Result<const v1::Record*> stored = skip_extra_records(&record.key());
    if (!stored) return tl::unexpected(stored.error());
    if (*stored == nullptr || (*stored)->key() != record.key()) {
      ++counts_.missing_count;
      return handle_difference_(std::move(record), false);
    }
    reader_.skip_record();
    if (!is_same_value((*stored)->value(), record.value()))
      return add_conflict(std::move(record), counts_.different_count);
    ++counts_.equal_count;
    return {};
  }

  Result<RestoreCounts> finish_comparison() {
    return skip_extra_records(nullptr).map([&](const v1::Record*) { return counts_; });
  }

 private:
  // Handles the stored records before `end_key`, or all if it is null, and returns the next one.
  Result<const v1::Record*> skip_extra_records(const std::string* end_key) {
    while (true) {
      Result<const v1::Record*> stored = reader_.peek_record();
      if (!stored || *stored == nullptr || (end_key != nullptr && (*stored)->key() >= *end_key))
        return stored;
      v1::Record deletion;
      deletion.set_key((*stored)->key());
      reader_.skip_record();
      if (Result<> added = add_conflict(std::move(deletion), counts_.extra_count); !added)
        return tl::unexpected(added.error());
    }
  }

  Result<> add_conflict(v1::Record record, uint64_t& count) {
    ++count;
    if (counts_.first_conflict_key.empty()) counts_.first_conflict_key = record.key();
    return handle_difference_(std::move(record), true);
  }

  StoredRecordReader reader_;
  DifferenceHandler handle_difference_;
  RestoreCounts counts_;
};

Result<> check_keyspace(const v1::GetRoutesResponse& routes, const RestoreSource& source,
                        std::string_view name) {
  if (std::ranges::count(routes.keyspaces(), name, &v1::GetRoutesResponse::Keyspace::name) > 0) return {};
  const auto volume_count = source.volume_counts.find(name);
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the cluster has no keyspace {0}; create it with `twinstore keyspace add {0} --volumes {1}`", name,
      volume_count == source.volume_counts.end() ? "N" : std::to_string(volume_count->second));
}

Result<RestoreCounts> merge_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                   const v1::ScanRequest& scan, std::string_view progress_verb,
                                   const BackupObserver& observer,
                                   BackupComparison::DifferenceHandler handle_difference) {
  const Result<v1::GetRoutesResponse> routes = client.get_routes(options);
  if (!routes) return tl::unexpected(routes.error());

  BackupComparison comparison(client, options, scan, std::move(handle_difference));
  std::string keyspace;
  uint64_t record_count = 0;
  const auto merge_record = [&](v1::Record& record) -> Result<> {
    if (get_keyspace_name(record.key()) != keyspace) {
      keyspace = get_keyspace_name(record.key());
      if (Result<> valid = check_keyspace(*routes, source, keyspace); !valid) return valid;
    }
    if (++record_count % kProgressRecordCount == 0)
      observer.report_progress(fmt::format("{} {} records", progress_verb, record_count));
    return comparison.add_backup_record(std::move(record));
  };
  return source.read_records(merge_record).and_then([&] { return comparison.finish_comparison(); });
}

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
  if (!source.has_outcomes && comparison.newest_version != 0)
    restore.set_source_version(comparison.newest_version);
  restore.set_has_old_outcomes(comparison.has_old_outcomes);
  restore.set_keeps_existing(existing == ExistingRecords::kKeep);
  restore.set_refuses_existing(existing == ExistingRecords::kRefuse);
  return restore;
}

}  // namespace

Result<RestoreCounts> compare_backup(BlockingClient& client, CallOptions options, const RestoreSource& source,
                                     const BackupObserver& observer) {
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
  return verified
      .and_then([&] {
        return merge_backup(client, options, source, make_range_scan(source.description), "checked", observer,
                            [](const v1::Record&, bool) { return Result<>(); });
      })
      .map([&](RestoreCounts counts) {
        counts.has_old_outcomes = has_old_outcomes;
        return counts;
      });
}

Result<> check_resend_safety(BlockingClient& client, CallOptions options, const RestoreSource& source,
                             const RestoreCounts& comparison) {
  const uint64_t oldest_resend = (std::chrono::system_clock::now().time_since_epoch() - kResendPeriod) / 1us;
  if (source.has_outcomes || comparison.newest_version < oldest_resend) return {};
  const auto routes = client.get_routes(options);
  if (!routes) return tl::unexpected(routes.error());
  // A cluster that was created again has the same id, and no outcome from before the backup.
  bool has_outcomes = false;
  const auto find_outcome = [&](const std::string& keyspace) -> Result<> {
    StoredRecordReader reader(client, options, make_outcome_scan(keyspace));
    for (; !has_outcomes; reader.skip_record()) {
      const Result<const v1::Record*> outcome = reader.peek_record();
      if (!outcome || *outcome == nullptr) return outcome.map([](const auto*) {});
      has_outcomes = (*outcome)->version() <= comparison.newest_version;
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
                                     const BackupObserver& observer) {
  RestoreSession session(client, options, describe_restore(source, existing, comparison));
  if (Result<> begun = session.begin_restore(source.has_outcomes); !begun)
    return tl::unexpected(begun.error());
  const v1::ScanRequest scan = make_range_scan(source.description);
  const auto restore_all_outcomes = [&](RestorePhase phase) {
    return visit_keyspaces(client, options, KeyRange::from_bounds(scan), [&](const std::string& keyspace) {
      observer.report_progress("restoring the transaction outcomes of keyspace " + keyspace);
      return session.restore_outcomes(phase, keyspace, std::bind_front(source.read_outcomes, keyspace));
    });
  };
  if (existing == ExistingRecords::kKeep) {
    // Other clients may have written since `comparison`, and now they cannot.
    Result<RestoreCounts> compared = merge_backup(client, options, source, scan, "compared", observer,
                                                  [&](const v1::Record& record, bool is_conflict) {
                                                    session.record_difference(record.key(), is_conflict);
                                                    return Result<>();
                                                  });
    if (!compared) return compared;
  }
  if (Result<> marked = restore_all_outcomes(RestorePhase::kMark); !marked)
    return tl::unexpected(marked.error());

  Importer importer(client, options, session.get_id_prefix(), existing == ExistingRecords::kReplace,
                    observer.report_progress);
  uint64_t row_count = 0;
  const auto write_record = [&](v1::Record record, bool is_conflict) -> Result<> {
    if (!is_conflict || existing == ExistingRecords::kReplace)
      return importer.add_row(++row_count, std::move(record));
    if (existing == ExistingRecords::kKeep) return {};
    return make_error(
        ErrorCode::kAborted,
        "another client wrote {} as the restore began; choose --existing keep or --existing replace",
        quote_text(record.key()));
  };
  return merge_backup(client, options, source, scan, "restored", observer, write_record)
      .and_then([&](const RestoreCounts& counts) {
        return importer.finish_import()
            .and_then([&] { return session.finish_records(importer.get_counts()); })
            .and_then([&] { return restore_all_outcomes(RestorePhase::kCopy); })
            .and_then([&] { return session.finish_restore(importer.get_counts()); })
            .map([&] { return counts; });
      });
}

}  // namespace twinstore
