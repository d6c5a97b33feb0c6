#include "node/outcome_writer.h"

#include <deque>
#include <map>
#include <set>

#include "common/keys.h"
#include "common/outcome_restorer.h"
#include "common/text.h"

namespace twinstore {
namespace {

// A commit ends with the first transaction that reaches either limit.
constexpr size_t kCommitBytes = size_t{1} << 20;
constexpr size_t kCommitCellCount = kMaxOperationCount / 2;

class OutcomeWriter : public std::enable_shared_from_this<OutcomeWriter> {
 public:
  struct Entry {
    OutcomeCellId cell;
    wire::StoredOutcome outcome;
    // Its transactions' cells outside the restore's keyspaces.
    std::vector<OutcomeCellId> other_cells;
  };

  OutcomeWriter(const OutcomeBackend& backend, RequestContext context, const RestoreEntry& restore,
                std::deque<Entry> entries, Completion<v1::PutOutcomesResponse> done)
      : backend_(backend),
        context_(context),
        transaction_id_(make_restore_id_prefix(restore.restore.id())),
        range_(restore.range),
        entries_(std::move(entries)),
        done_(std::move(done)) {}

  void start() {
    std::vector<OutcomeCellId> ids;
    for (const Entry& entry : entries_) ids.push_back(entry.cell);
    read_cells(std::move(ids), &OutcomeWriter::read_other_cells);
  }

 private:
  void read_cells(std::vector<OutcomeCellId> ids, void (OutcomeWriter::*next_step)()) {
    backend_.read_cells(context_, ids,
                        [self = shared_from_this(), ids, next_step](Result<std::vector<OutcomeCell>> cells) {
                          if (!cells) return self->done_(tl::unexpected(cells.error()));
                          const wire::ClusterSettings& settings = self->backend_.map.get_settings();
                          const std::vector<RestoreEntry> restores =
                              decode_restores(settings.restores(), get_cluster_identity(settings));
                          for (size_t index = 0; index < ids.size(); ++index) {
                            OutcomeCell& cell = self->cells_[ids[index]] = std::move((*cells)[index]);
                            if (cell.outcome && is_old_outcome(*cell.outcome))
                              add_old_commit_spans(*cell.outcome, restores);
                          }
                          std::invoke(next_step, self);
                        });
  }

  void read_other_cells() {
    std::vector<OutcomeCellId> ids;
    for (Entry& entry : entries_) {
      add_other_cells(entry, entry.outcome);
      if (const auto& stored = cells_.at(entry.cell).outcome) add_other_cells(entry, *stored);
      ids.insert(ids.end(), entry.other_cells.begin(), entry.other_cells.end());
    }
    read_cells(std::move(ids), &OutcomeWriter::write_next_cells);
  }

  void add_other_cells(Entry& entry, const wire::StoredOutcome& outcome) const {
    if (!is_committed(outcome)) return;
    for (OutcomeCellId& cell : list_outcome_cells(get_transaction_id(entry.cell.id), outcome)) {
      if (!range_.overlaps_keyspace(cell.keyspace) && backend_.map.find_keyspace(cell.keyspace) != nullptr &&
          std::ranges::count(entry.other_cells, cell) == 0)
        entry.other_cells.push_back(std::move(cell));
    }
  }

  // Gives the keys of the range in `id` the states that `restored` has.
  void merge_cell(const OutcomeCellId& id, const wire::StoredOutcome* restored,
                  std::set<OutcomeCellId>& writes, size_t& bytes) {
    OutcomeCell& cell = cells_.at(id);
    auto merged = merge_outcome(cell.outcome ? &*cell.outcome : nullptr, restored, range_,
                                [](const KeyRange&, WriteState, WriteState state) { return state; });
    if (!merged) return;
    bytes += merged->ByteSizeLong();
    cell.outcome = std::move(merged);
    writes.insert(id);
  }

  void merge_entry(const Entry& entry, std::set<OutcomeCellId>& writes, size_t& bytes) {
    const std::optional<wire::StoredOutcome> replaced = cells_.at(entry.cell).outcome;
    merge_cell(entry.cell, &entry.outcome, writes, bytes);
    const std::vector<OutcomeCellId> restored_cells =
        list_outcome_cells(get_transaction_id(entry.cell.id), entry.outcome);
    for (const OutcomeCellId& id : entry.other_cells) {
      const std::optional<wire::StoredOutcome>& stored = cells_.at(id).outcome;
      if (std::ranges::count(restored_cells, id) > 0) {
        wire::StoredOutcome restored = entry.outcome;
        // The cell keeps the results of its own keyspace.
        if (stored && is_same_commit(*stored, restored)) *restored.mutable_response() = stored->response();
        merge_cell(id, &restored, writes, bytes);
      } else if (stored && replaced && is_same_commit(*stored, *replaced)) {
        merge_cell(id, nullptr, writes, bytes);
      }
    }
  }

  void write_next_cells() {
    v1::CommitRequest request;
    // The owners check that the restore is still the latest. The conditions make a repetition harmless.
    request.set_transaction_id(transaction_id_);
    std::set<OutcomeCellId> writes;
    size_t bytes = 0;
    for (; !entries_.empty() && bytes < kCommitBytes && writes.size() < kCommitCellCount;
         entries_.pop_front()) {
      merge_entry(entries_.front(), writes, bytes);
    }
    if (writes.empty()) return done_(v1::PutOutcomesResponse());
    for (const OutcomeCellId& id : writes)
      add_cell_write(id, cells_.at(id).version, *cells_.at(id).outcome, request);
    backend_.commit(context_, request, {},
                    [self = shared_from_this(), writes](const Result<v1::CommitResponse>& result, bool) {
                      if (!result) return self->done_(tl::unexpected(result.error()));
                      if (result->outcome() != v1::OUTCOME_COMMITTED)
                        return self->done_(tl::unexpected(make_cell_conflict_error()));
                      for (const OutcomeCellId& id : writes) self->cells_.at(id).version = result->version();
                      self->write_next_cells();
                    });
  }

  const OutcomeBackend& backend_;
  const RequestContext context_;
  const std::string transaction_id_;
  const KeyRange range_;
  std::deque<Entry> entries_;
  const Completion<v1::PutOutcomesResponse> done_;
  // With the changes so far, since two entries may share another keyspace's cell.
  std::map<OutcomeCellId, OutcomeCell> cells_;
};

}  // namespace

void write_restored_outcomes(const OutcomeBackend& backend, RequestContext context,
                             const v1::PutOutcomesRequest& request,
                             Completion<v1::PutOutcomesResponse> done) {
  const wire::ClusterSettings& settings = backend.map.get_settings();
  const std::vector<RestoreEntry> restores =
      decode_restores(settings.restores(), get_cluster_identity(settings));
  const auto restore = std::ranges::find_if(restores, [&](const RestoreEntry& entry) {
    return entry.restore.updates_outcomes() && entry.restore.id() == request.restore_id();
  });
  if (restore == restores.end() || !restore->range.overlaps_keyspace(request.keyspace())) {
    return done(make_error(ErrorCode::kFailedPrecondition,
                           "restoreId is {}, which is not a restore of keyspace {}; a later restore may have "
                           "replaced it, or a rollback discarded it",
                           quote_text(request.restore_id()), request.keyspace()));
  }
  std::deque<OutcomeWriter::Entry> entries;
  for (const v1::PutOutcomesRequest::Outcome& entry : request.outcomes()) {
    std::optional<wire::StoredOutcome> outcome = parse_outcome(entry.value());
    if (!outcome)
      return done(make_error(ErrorCode::kInvalidArgument, "outcomes[{}].value is not a stored outcome",
                             entries.size()));
    entries.push_back({.cell = {request.keyspace(), entry.cell_id()}, .outcome = std::move(*outcome)});
  }
  std::make_shared<OutcomeWriter>(backend, context, *restore, std::move(entries), std::move(done))->start();
}

}  // namespace twinstore
