#include "backup/restore_task.h"

#include "backup/outcome_task.h"
#include "backup/restore_part.h"
#include "backup/stored_record_reader.h"
#include "cluster/restore_identity.h"
#include "common/keys.h"
#include "common/text.h"
#include "import/importer.h"

namespace twinstore {
namespace {

using Clock = std::chrono::steady_clock;

// Saving the progress waits for all batches.
constexpr Duration kProgressInterval = 5s;

class RestoreTaskRun {
 public:
  RestoreTaskRun(const wire::RestoreTask& task, const RestoreTaskContext& context)
      : task_(task), context_(context), counts_(task.progress()), scan_(make_range_scan(task.restore())) {
    scan_.set_start_key(std::max(scan_.start_key(), counts_.next_key()));
    counts_.clear_next_key();
    const std::optional<ScanPartition> partition =
        task.has_part() ? find_scan_partition(task.part(), task.target_volume_count()) : ScanPartition();
    const CallGuard guard = context.make_call_guard();
    if (partition && !task.is_target_empty()) {
      partition_ = *partition;
      CallOptions options = context.options;
      options.node_affinity = task.part().index();
      reader_.emplace(context.client, options, scan_, partition_.count, partition_.index, guard);
    }
    if (const v1::Restore& restore = task.restore(); !restore.id().empty()) {
      importer_.emplace(context.client, context.options, make_restore_id_prefix(restore.id()),
                        !restore.keeps_existing() && !restore.refuses_existing(), context.report_wait);
      importer_->set_call_guard(guard);
    }
  }

  Result<RestoreCounts> merge_records() {
    Result<> handled;
    const Result<> read = context_.read_range(KeyRange::from_bounds(scan_), [&](v1::Record& record) {
      return handled = add_backup_record(record);
    });
    // An earlier base may have what this part lacks.
    if (!read && handled && task_.part().has_changes() && !context_.stop.stop_requested())
      counts_.set_part_error(read.error().message);
    const Result<> merged =
        read.and_then([&] { return skip_extra_records(nullptr); }).and_then([&](const v1::Record*) {
          return finish_writes();
        });
    if (!merged && counts_.part_error().empty()) return tl::unexpected(merged.error());
    return get_counts();
  }

 private:
  [[nodiscard]] uint64_t count_records() const {
    return counts_.missing_count() + counts_.equal_count() + counts_.different_count();
  }

  [[nodiscard]] RestoreCounts get_counts() const {
    RestoreCounts counts = counts_;
    if (!importer_) return counts;
    const ImportCounts& written = importer_->get_counts();
    counts.set_written_count(counts.written_count() + written.written_count);
    counts.set_max_written_version(std::max(counts.max_written_version(), written.max_version));
    return counts;
  }

  Result<> finish_writes() { return importer_ ? importer_->finish_import() : Result<>(); }

  // The parts rest on how scans divide the volumes, so both sides' keys are checked.
  tl::unexpected<Error> reject_part(const std::string& reason) {
    counts_.set_part_error(reason);
    return tl::unexpected(Error{ErrorCode::kAborted, reason});
  }

  [[nodiscard]] bool is_in_part(const std::string& key) const {
    return !task_.has_part() || find_part({&task_.part(), 1}, key) == 0;
  }

  Result<> start_keyspace(std::string_view name) {
    keyspace_ = name;
    if (importer_) importer_->enable_bulk_load(keyspace_);
    keyspace_bytes_ = &(*counts_.mutable_keyspace_bytes())[keyspace_];
    return context_.check_keyspace ? context_.check_keyspace(name) : Result<>();
  }

  // All keys before `next_key` are handled.
  Result<> report_progress(const std::string& next_key) {
    if (count_records() % kProgressRecordCount == 0) context_.report_progress(count_records());
    if (!context_.save_progress || Clock::now() < next_progress_time_) return {};
    return finish_writes().map([&] {
      RestoreCounts progress = get_counts();
      progress.set_next_key(next_key);
      context_.save_progress(progress);
      next_progress_time_ = Clock::now() + kProgressInterval;
    });
  }

  Result<> add_backup_record(v1::Record& record) {
    if (!is_in_part(record.key()))
      return reject_part("the backup's partitions do not follow its volume count");
    const Result<const v1::Record*> stored = skip_extra_records(&record.key());
    Result<> prepared = stored.and_then([&](const v1::Record*) { return report_progress(record.key()); });
    if (prepared && get_keyspace_name(record.key()) != keyspace_)
      prepared = start_keyspace(get_keyspace_name(record.key()));
    if (!prepared) return prepared;
    *keyspace_bytes_ += record.ByteSizeLong();
    counts_.set_newest_version(std::max(counts_.newest_version(), record.version()));
    if (*stored == nullptr || (*stored)->key() != record.key()) {
      counts_.set_missing_count(counts_.missing_count() + 1);
      return task_.frees_space() ? Result<>() : add_difference(record, false);
    }
    reader_->skip_record();
    if (is_same_value((*stored)->value(), record.value())) {
      counts_.set_equal_count(counts_.equal_count() + 1);
      return {};
    }
    counts_.set_different_count(counts_.different_count() + 1);
    if (!task_.frees_space()) return add_difference(record, true);
    if ((*stored)->value().ByteSizeLong() <= record.value().ByteSizeLong()) return {};
    record.clear_value();
    // A delayed deletion must not remove the backup's value, which a later task writes.
    return add_difference(record, true, (*stored)->version());
  }

  // Handles the stored records before `end_key`, or all if it is null, and returns the next one.
  Result<const v1::Record*> skip_extra_records(const std::string* end_key) {
    for (;; reader_->skip_record()) {
      if (Result<> running = context_.check_stop(); !running) return tl::unexpected(running.error());
      Result<const v1::Record*> stored = reader_ ? reader_->peek_record() : nullptr;
      if (!stored && partition_.count > 1 && stored.error().code == ErrorCode::kUnimplemented)
        return reject_part(stored.error().message);
      if (!stored || *stored == nullptr) return stored;
      const std::string& key = (*stored)->key();
      if (partition_.count > 1 &&
          get_volume_index(key, task_.target_volume_count()) % partition_.count != partition_.index)
        return reject_part("the cluster's partitions do not follow its volume count");
      if (end_key != nullptr && key >= *end_key) return stored;
      if (!is_in_part(key)) continue;
      v1::Record deletion;
      deletion.set_key(key);
      counts_.set_extra_count(counts_.extra_count() + 1);
      if (importer_) importer_->enable_bulk_load(std::string(get_keyspace_name(key)));
      if (Result<> added = add_difference(deletion, true); !added) return tl::unexpected(added.error());
    }
  }

  // `record` is what the key should have, without a value if the backup lacks the key.
  Result<> add_difference(v1::Record& record, bool is_conflict,
                          std::optional<uint64_t> expected_version = std::nullopt) {
    if (is_conflict && counts_.first_conflict_key().empty()) counts_.set_first_conflict_key(record.key());
    if (context_.observe_difference) context_.observe_difference(record.key(), is_conflict);
    if (!importer_ || (is_conflict && task_.restore().keeps_existing())) return {};
    if (!is_conflict || !task_.restore().refuses_existing())
      return importer_->add_row(++row_count_, std::move(record), expected_version);
    return make_error(
        ErrorCode::kAborted,
        "another client wrote {} as the restore began; choose --existing keep or --existing replace",
        quote_text(record.key()));
  }

  const wire::RestoreTask& task_;
  const RestoreTaskContext& context_;
  RestoreCounts counts_;
  v1::ScanRequest scan_;
  ScanPartition partition_;
  // Empty if the cluster has none of the keys.
  std::optional<StoredRecordReader> reader_;
  std::optional<Importer> importer_;
  std::string keyspace_;
  uint64_t* keyspace_bytes_ = nullptr;
  uint64_t row_count_ = 0;
  Clock::time_point next_progress_time_ = Clock::now() + kProgressInterval;
};

}  // namespace

Result<> RestoreTaskContext::check_stop() const {
  if (stop.stop_requested()) return make_error(ErrorCode::kAborted, "the task was stopped");
  return {};
}

CallGuard RestoreTaskContext::make_call_guard() const {
  return [this] { return check_stop().map(report_call); };
}

Result<RestoreCounts> run_restore_task(const wire::RestoreTask& task, const RestoreTaskContext& context) {
  return task.has_outcomes() ? run_outcome_task(task, context)
                             : RestoreTaskRun(task, context).merge_records();
}

void add_restore_counts(RestoreCounts& counts, const RestoreCounts& other) {
  counts.set_missing_count(counts.missing_count() + other.missing_count());
  counts.set_equal_count(counts.equal_count() + other.equal_count());
  counts.set_different_count(counts.different_count() + other.different_count());
  counts.set_extra_count(counts.extra_count() + other.extra_count());
  counts.set_written_count(counts.written_count() + other.written_count());
  counts.set_newest_version(std::max(counts.newest_version(), other.newest_version()));
  counts.set_max_written_version(std::max(counts.max_written_version(), other.max_written_version()));
  const std::string& key = other.first_conflict_key();
  if (!key.empty() && (counts.first_conflict_key().empty() || key < counts.first_conflict_key()))
    counts.set_first_conflict_key(key);
  for (const auto& [keyspace, bytes] : other.keyspace_bytes())
    (*counts.mutable_keyspace_bytes())[keyspace] += bytes;
  counts.mutable_undivided_keyspaces()->MergeFrom(other.undivided_keyspaces());
  counts.set_has_old_outcomes(counts.has_old_outcomes() || other.has_old_outcomes());
  counts.mutable_outcome_keyspaces()->MergeFrom(other.outcome_keyspaces());
}

}  // namespace twinstore
