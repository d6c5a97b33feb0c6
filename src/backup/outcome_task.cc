#include "backup/outcome_task.h"

#include "backup/outcome_batcher.h"
#include "backup/parallel_jobs.h"
#include "backup/stored_record_reader.h"
#include "cluster/outcome_restorer.h"
#include "common/keys.h"
#include "common/text.h"
#include "import/transfer_window.h"

namespace twinstore {
namespace {

// The cells that are divided by volume at once. With 2,000 volumes, a call then has about 60.
constexpr size_t kMaxBufferBytes = size_t{32} << 20;
constexpr size_t kMaxCallCount = 32;

// Returns the next cell, unless that is after `limit`. An outcome from disk format 2 may be in two volumes of
// a keyspace, and the later one counts.
Result<std::optional<v1::Record>> read_cell(StoredRecordReader& reader, const v1::Record* limit) {
  for (std::optional<v1::Record> cell;; reader.skip_record()) {
    const Result<const v1::Record*> next = reader.peek_record();
    if (!next) return tl::unexpected(next.error());
    const v1::Record* last = cell ? &*cell : limit;
    if (*next == nullptr || (last != nullptr && (*next)->key() > last->key())) return cell;
    if (!cell || (*next)->version() > cell->version()) cell = **next;
  }
}

class OutcomeTaskRun {
 public:
  OutcomeTaskRun(const wire::RestoreTask& task, const RestoreTaskContext& context)
      : task_(task), context_(context), counts_(task.progress()) {
    counts_.clear_next_key();
  }

  Result<RestoreCounts> handle_cells() {
    const wire::OutcomeRange& range = task_.outcomes().range();
    const std::string start_key = std::max(range.start_key(), task_.progress().next_key());
    if (!task_.restore().id().empty()) {
      if (Result<> prepared = prepare_writes(start_key); !prepared) return tl::unexpected(prepared.error());
    }
    Result<> handled;
    const Result<> read = context_.read_range({start_key, range.end_key()}, [&](const v1::Record& cell) {
      return handled = add_backup_cell(cell);
    });
    // An earlier base may have what this part lacks.
    if (!read && handled && task_.part().has_changes() && !context_.stop.stop_requested()) {
      counts_.set_part_error(read.error().message);
      return counts_;
    }
    return read.and_then([&] { return reader_ ? merge_cells(nullptr) : Result<>(); })
        .and_then([&] { return send_batches(); })
        .map([&] { return counts_; });
  }

 private:
  Result<> prepare_writes(const std::string& start_key) {
    const wire::OutcomeTask& outcomes = task_.outcomes();
    const Result<v1::GetRoutesResponse> routes =
        guard_().and_then([&] { return context_.client.get_routes(context_.options); });
    if (!routes) return tl::unexpected(routes.error());
    VolumeCounts volume_counts;
    for (const v1::GetRoutesResponse::Keyspace& keyspace : routes->keyspaces())
      volume_counts[keyspace.name()] = keyspace.owners_size();
    v1::PutOutcomesRequest header;
    header.set_keyspace(outcomes.range().keyspace());
    header.set_restore_id(task_.restore().id());
    header.set_precedes_records(outcomes.precedes_records());
    batcher_.emplace(std::move(header), std::move(volume_counts));
    if (context_.restorer == nullptr) {
      restorer_.emplace(task_.restore(),
                        ClusterIdentity{outcomes.cluster_id(), outcomes.listing().creation_micros()},
                        outcomes.listing().restores(), /*has_outcomes=*/true);
    }
    v1::ScanRequest scan = make_outcome_scan(outcomes.range().keyspace());
    scan.set_start_key(start_key);
    scan.set_end_key(outcomes.range().end_key());
    CallOptions options = context_.options;
    options.node_affinity = task_.part().index();
    reader_.emplace(context_.client, options, std::move(scan), 1, 0, guard_);
    return {};
  }

  Result<> add_backup_cell(const v1::Record& cell) {
    // See read_cell().
    if (std::exchange(last_backup_key_, cell.key()) == cell.key()) return {};
    if (reader_) return merge_cells(&cell);
    return start_cell(cell).and_then([&] { return check_cell(cell); });
  }

  // All cells before `cell` are handled.
  Result<> start_cell(const v1::Record& cell) {
    if (buffered_bytes_ >= kMaxBufferBytes) {
      if (Result<> sent = send_batches(); !sent) return sent;
      RestoreCounts progress = counts_;
      progress.set_next_key(cell.key());
      if (context_.save_progress) context_.save_progress(progress);
    }
    buffered_bytes_ += cell.key().size() + cell.value().data().size();
    counts_.set_equal_count(counts_.equal_count() + 1);
    if (counts_.equal_count() % kProgressRecordCount == 0) context_.report_progress(counts_.equal_count());
    return context_.check_stop();
  }

  Result<> check_cell(const v1::Record& cell) {
    const std::optional<wire::StoredOutcome> outcome = parse_outcome(cell.value().data());
    if (!outcome) {
      return make_error(ErrorCode::kDataLoss, "the backup's cell {} is not a stored outcome",
                        quote_text(cell.key()));
    }
    if (is_old_outcome(*outcome) && is_committed(*outcome)) counts_.set_has_old_outcomes(true);
    add_outcome_keyspaces(*outcome);
    for (const wire::StoredOutcome& other : outcome->other_commits()) add_outcome_keyspaces(other);
    return {};
  }

  // This cell's keyspace counts too, because it may have no record left.
  void add_outcome_keyspaces(const wire::StoredOutcome& commit) {
    if (!is_committed(commit)) return;
    const std::string_view own_keyspace = task_.outcomes().range().keyspace();
    const auto is_restored = [this](const WriteSpan& span) {
      return span.state != kReverted && !span.keys.intersect(restored_range_).is_empty();
    };
    for (const std::string_view keyspace :
         {own_keyspace, commit.has_outcome_key() ? get_keyspace_name(commit.names(0)) : own_keyspace}) {
      if (std::ranges::count(counts_.outcome_keyspaces(), keyspace) == 0 &&
          (commit.key_spans().empty() || std::ranges::any_of(decode_spans(commit), is_restored)))
        counts_.add_outcome_keyspaces(std::string(keyspace));
    }
  }

  // Adds the cluster's cells before `restored`, and then that one. Null stands for the end.
  Result<> merge_cells(const v1::Record* restored) {
    while (true) {
      const Result<std::optional<v1::Record>> stored = read_cell(*reader_, restored);
      if (!stored) return tl::unexpected(stored.error());
      if (!*stored) return restored == nullptr ? Result<>() : add_cell(nullptr, restored);
      if (restored != nullptr && (*stored)->key() == restored->key()) return add_cell(&**stored, restored);
      if (Result<> added = add_cell(&**stored, nullptr); !added) return added;
    }
  }

  Result<> add_cell(const v1::Record* stored, const v1::Record* restored) {
    const RestorePhase phase =
        task_.outcomes().precedes_records() ? RestorePhase::kMark : RestorePhase::kCopy;
    const OutcomeRestorer& restorer = restorer_ ? *restorer_ : *context_.restorer;
    return start_cell(restored != nullptr ? *restored : *stored)
        .and_then([&] { return restorer.plan_cell(phase, stored, restored); })
        .map([&](std::optional<v1::PutOutcomesRequest::Outcome> outcome) {
          if (outcome) batcher_->add_outcome(std::move(*outcome));
        });
  }

  Result<> send_batches() {
    buffered_bytes_ = 0;
    if (!batcher_) return {};
    for (const OutcomeBatcher::Stage& stage : batcher_->get_stages()) {
      const auto send_batch = [&](size_t index, const std::stop_token& stop) {
        const v1::PutOutcomesRequest request = batcher_->make_request(stage[index]);
        const auto put_outcomes = [&] {
          return guard_().and_then([&] { return context_.client.put_outcomes(request, context_.options); });
        };
        return retry_while_busy([&] { return window_.run_call(stage[index].byte_count, put_outcomes); },
                                [&](const Error&) { return !stop.stop_requested(); });
      };
      if (Result<> sent = run_parallel_jobs(stage.size(), kMaxCallCount, send_batch); !sent) return sent;
    }
    batcher_->clear_outcomes();
    return {};
  }

  const wire::RestoreTask& task_;
  const RestoreTaskContext& context_;
  const KeyRange restored_range_ = KeyRange::from_bounds(task_.restore());
  const CallGuard guard_ = context_.make_call_guard();
  RestoreCounts counts_;
  std::string last_backup_key_;
  // Of the cells since the last batches.
  size_t buffered_bytes_ = 0;
  TransferWindow window_{context_.options.timeout};
  // These are empty in a task that only checks, and the first also if `context_` has one.
  std::optional<OutcomeRestorer> restorer_;
  std::optional<OutcomeBatcher> batcher_;
  std::optional<StoredRecordReader> reader_;
};

}  // namespace

Result<RestoreCounts> run_outcome_task(const wire::RestoreTask& task, const RestoreTaskContext& context) {
  return OutcomeTaskRun(task, context).handle_cells();
}

}  // namespace twinstore
