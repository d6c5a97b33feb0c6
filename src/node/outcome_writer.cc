#include "node/outcome_writer.h"

#include <deque>
#include <map>
#include <set>

#include "cluster/outcome_restorer.h"
#include "cluster/timestamp_samples.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

// A commit ends with the first transaction that reaches either limit.
constexpr size_t kCommitBytes = size_t{1} << 20;
constexpr size_t kCommitCellCount = kMaxOperationCount / 2;

// `own_cell`, and the other cells of the commit of `outcome`, as far as `request` selects them.
std::vector<OutcomeCellId> select_cells(const ClusterMap& map, const v1::PutOutcomesRequest& request,
                                        const OutcomeCellId& own_cell, const wire::StoredOutcome& outcome) {
  std::vector<OutcomeCellId> ids;
  if (is_committed(outcome)) ids = list_outcome_cells(get_transaction_id(own_cell.id), outcome);
  if (std::ranges::count(ids, own_cell) == 0) ids.push_back(own_cell);
  const v1::PutOutcomesRequest::CellFilter& filter = request.filter();
  std::erase_if(ids, [&](const OutcomeCellId& id) {
    // A restore into another cluster may lack a keyspace of a commit.
    return (request.has_filter() &&
            (id.keyspace != filter.keyspace() ||
             compute_cell_placement_hash(id.id) % filter.volume_count() != filter.volume_index())) ||
           map.find_keyspace(id.keyspace) == nullptr;
  });
  return ids;
}

// Whether another restore may have skipped a cell, because its keyspace did not exist yet.
bool follows_other_restore(const RestoreList& restores, const v1::Restore& restore) {
  return std::ranges::any_of(restores, [&](const v1::Restore& other) {
    return other.id() != restore.id() &&
           (other.begin_version() != restore.begin_version() || other.records_version() != 0);
  });
}

class OutcomeWriter : public std::enable_shared_from_this<OutcomeWriter> {
 public:
  // One commit, failure or abort for one cell.
  struct Entry {
    OutcomeCellId cell;
    wire::StoredOutcome outcome;
    // From select_cells().
    std::vector<OutcomeCellId> selected_cells;
  };

  OutcomeWriter(const OutcomeBackend& backend, RequestContext context, const v1::Restore& restore,
                bool precedes_records, std::deque<Entry> entries, Completion<v1::PutOutcomesResponse> done)
      : backend_(backend),
        context_(context),
        restore_id_(restore.id()),
        range_(KeyRange::from_bounds(restore)),
        follows_other_restore_(follows_other_restore(backend.map.get_settings().restores(), restore)),
        precedes_records_(precedes_records),
        entries_(std::move(entries)),
        done_(std::move(done)) {}

  void start() {
    std::vector<OutcomeCellId> ids;
    for (const Entry& entry : entries_) std::ranges::copy(entry.selected_cells, std::back_inserter(ids));
    read_cells(ids);
  }

 private:
  void read_cells(const std::vector<OutcomeCellId>& ids) {
    backend_.read_cells(
        context_, ids, [self = shared_from_this(), ids](Result<std::vector<OutcomeCell>> cells) {
          cells ? self->handle_cells(ids, *cells) : self->done_(tl::unexpected(cells.error()));
        });
  }

  void handle_cells(const std::vector<OutcomeCellId>& ids, std::vector<OutcomeCell>& cells) {
    const wire::ClusterSettings& settings = backend_.map.get_settings();
    // A stalled task may mark a cell after the restore has made it certain. The replies have brought this
    // node the owners' maps, and the conditions exclude a later write.
    const auto restore = std::ranges::find(settings.restores(), restore_id_, &v1::Restore::id);
    if (precedes_records_ && restore != settings.restores().end() && restore->records_version() != 0) {
      return done_(make_error(ErrorCode::kFailedPrecondition,
                              "precedesRecords is set, but restore {} has written its records", restore_id_));
    }
    std::optional<std::vector<RestoreEntry>> restores;
    for (size_t index = 0; index < ids.size(); ++index) {
      OutcomeCell& cell = cells_[ids[index]] = std::move(cells[index]);
      if (!cell.outcome || !cell.outcome->key_spans().empty()) continue;
      if (!restores) restores = decode_restores(settings.restores(), get_cluster_identity(settings));
      add_old_commit_spans(*cell.outcome, *restores);
    }
    std::set<OutcomeCellId> unread_ids;
    for (const Entry& entry : entries_) {
      for (OutcomeCellId& id : list_sibling_cells(entry)) {
        if (!cells_.contains(id)) unread_ids.insert(std::move(id));
      }
    }
    unread_ids.empty() ? write_next_cells() : read_cells({unread_ids.begin(), unread_ids.end()});
  }

  // All cells of the entry's commit, if a selected one lacks it while the others may know its other keys.
  [[nodiscard]] std::vector<OutcomeCellId> list_sibling_cells(const Entry& entry) const {
    const auto lacks_commit = [&](const OutcomeCellId& id) {
      return find_commit_spans(cells_.at(id).outcome, entry.outcome).empty();
    };
    if (!follows_other_restore_ || !is_committed(entry.outcome) ||
        std::ranges::none_of(entry.selected_cells, lacks_commit))
      return {};
    return select_cells(backend_.map, {}, entry.cell, entry.outcome);
  }

  [[nodiscard]] std::vector<WriteSpans> list_sibling_spans(const Entry& entry) const {
    std::vector<WriteSpans> lists;
    for (const OutcomeCellId& id : list_sibling_cells(entry)) {
      const auto cell = cells_.find(id);
      // A restore may have missed an expired cell.
      if (cell == cells_.end() || cell->second.version < get_expiry_timestamp(backend_.map.get_settings()))
        continue;
      if (WriteSpans spans = find_commit_spans(cell->second.outcome, entry.outcome); !spans.empty())
        lists.push_back(std::move(spans));
    }
    return lists;
  }

  // Returns whether the cell `id` must be written.
  bool update_cell(const OutcomeCellId& id, const Entry& entry, std::span<const WriteSpans> sibling_spans) {
    std::optional<wire::StoredOutcome>& stored = cells_.at(id).outcome;
    wire::StoredOutcome outcome = entry.outcome;
    if (id != entry.cell && !outcome.result_keyspaces().empty()) outcome.mutable_response()->clear_results();
    // The start of a restore has reached only the owners in its keyspaces. Any other owner may still admit
    // the writes of a replaced restore, until it has admitted one of this.
    const bool needs_fence = precedes_records_ && stored && id.keyspace != entry.cell.keyspace;
    if (is_committed(outcome))
      return restore_commit(stored, std::move(outcome), range_, sibling_spans) || needs_fence;
    if (stored && !is_replaced_by(*stored, outcome)) return false;
    stored = std::move(outcome);
    return true;
  }

  void write_next_cells() {
    std::set<OutcomeCellId> changed_ids;
    for (size_t bytes = 0; !entries_.empty() && bytes < kCommitBytes && changed_ids.size() < kCommitCellCount;
         entries_.pop_front()) {
      const std::vector<WriteSpans> sibling_spans = list_sibling_spans(entries_.front());
      for (const OutcomeCellId& id : entries_.front().selected_cells) {
        if (update_cell(id, entries_.front(), sibling_spans) && changed_ids.insert(id).second)
          bytes += cells_.at(id).outcome->ByteSizeLong();
      }
    }
    if (changed_ids.empty()) return done_(v1::PutOutcomesResponse());
    v1::CommitRequest request;
    // The owners check that the restore is still the latest. The conditions make a repetition harmless.
    request.set_transaction_id(make_restore_id_prefix(restore_id_));
    for (const OutcomeCellId& id : changed_ids)
      add_cell_write(id, cells_.at(id).version, *cells_.at(id).outcome, request);
    backend_.commit(context_, request, {},
                    [self = shared_from_this(), changed_ids](const Result<v1::CommitResponse>& result, bool) {
                      if (!result) return self->done_(tl::unexpected(result.error()));
                      if (result->outcome() != v1::OUTCOME_COMMITTED)
                        return self->done_(tl::unexpected(make_cell_conflict_error()));
                      for (const OutcomeCellId& id : changed_ids)
                        self->cells_.at(id).version = result->version();
                      self->write_next_cells();
                    });
  }

  const OutcomeBackend& backend_;
  const RequestContext context_;
  const std::string restore_id_;
  const KeyRange range_;
  const bool follows_other_restore_;
  const bool precedes_records_;
  std::deque<Entry> entries_;
  const Completion<v1::PutOutcomesResponse> done_;
  // With the changes so far, since several entries may share a cell.
  std::map<OutcomeCellId, OutcomeCell> cells_;
};

}  // namespace

void write_restored_outcomes(const OutcomeBackend& backend, RequestContext context,
                             const v1::PutOutcomesRequest& request,
                             Completion<v1::PutOutcomesResponse> done) {
  const RestoreList& restores = backend.map.get_settings().restores();
  const auto restore = std::ranges::find_if(restores, [&](const v1::Restore& other) {
    return other.updates_outcomes() && other.id() == request.restore_id() && other.cluster_id().empty();
  });
  if (restore == restores.end() || !KeyRange::from_bounds(*restore).overlaps_keyspace(request.keyspace())) {
    return done(make_error(ErrorCode::kFailedPrecondition,
                           "restoreId is {}, which is not a restore of keyspace {}; a later restore may have "
                           "replaced it, or a rollback discarded it",
                           quote_text(request.restore_id()), request.keyspace()));
  }
  std::deque<OutcomeWriter::Entry> entries;
  for (const v1::PutOutcomesRequest::Outcome& entry : request.outcomes()) {
    std::optional<wire::StoredOutcome> outcome = parse_outcome(entry.value());
    if (!outcome)
      return done(make_error(ErrorCode::kInvalidArgument, "the value of cellId {} is not a stored outcome",
                             quote_text(entry.cell_id())));
    const OutcomeCellId cell{request.keyspace(), entry.cell_id()};
    for (wire::StoredOutcome& part :
         is_committed(*outcome) ? list_commits(std::move(*outcome)) : std::vector{*outcome}) {
      std::vector<OutcomeCellId> selected_cells = select_cells(backend.map, request, cell, part);
      entries.push_back({cell, std::move(part), std::move(selected_cells)});
    }
  }
  std::make_shared<OutcomeWriter>(backend, context, *restore, request.precedes_records(), std::move(entries),
                                  std::move(done))
      ->start();
}

}  // namespace twinstore
