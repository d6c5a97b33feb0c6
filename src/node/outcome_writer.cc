#include "node/outcome_writer.h"

#include <deque>
#include <map>
#include <set>

#include "cluster/outcome_restorer.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

// A commit ends with the first transaction that reaches either limit.
constexpr size_t kCommitBytes = size_t{1} << 20;
constexpr size_t kCommitCellCount = kMaxOperationCount / 2;

std::set<std::string> list_keyspaces(const ClusterMap& map) {
  std::set<std::string> names;
  for (const wire::KeyspaceInfo& keyspace : map.get_settings().keyspaces()) names.insert(keyspace.name());
  return names;
}

class OutcomeWriter : public std::enable_shared_from_this<OutcomeWriter> {
 public:
  // One commit, failure or abort for one cell.
  struct Entry {
    OutcomeCellId cell;
    wire::StoredOutcome outcome;
  };

  OutcomeWriter(const OutcomeBackend& backend, RequestContext context, const RestoreEntry& restore,
                std::deque<Entry> entries, Completion<v1::PutOutcomesResponse> done)
      : backend_(backend),
        context_(context),
        transaction_id_(make_restore_id_prefix(restore.restore.id())),
        range_(restore.range),
        entries_(std::move(entries)),
        done_(std::move(done)) {}

  void read_cells() {
    std::vector<OutcomeCellId> ids;
    for (const Entry& entry : entries_) std::ranges::move(list_cells(entry), std::back_inserter(ids));
    backend_.read_cells(context_, ids,
                        [self = shared_from_this(), ids](Result<std::vector<OutcomeCell>> cells) {
                          if (!cells) return self->done_(tl::unexpected(cells.error()));
                          const wire::ClusterSettings& settings = self->backend_.map.get_settings();
                          const std::vector<RestoreEntry> restores =
                              decode_restores(settings.restores(), get_cluster_identity(settings));
                          for (size_t index = 0; index < ids.size(); ++index) {
                            OutcomeCell& cell = self->cells_[ids[index]] = std::move((*cells)[index]);
                            if (cell.outcome) add_old_commit_spans(*cell.outcome, restores);
                          }
                          self->write_next_cells();
                        });
  }

 private:
  // The cell of `entry`, and the others of its commit.
  [[nodiscard]] std::vector<OutcomeCellId> list_cells(const Entry& entry) const {
    std::vector<OutcomeCellId> ids{entry.cell};
    if (!is_committed(entry.outcome)) return ids;
    for (OutcomeCellId& id : list_outcome_cells(get_transaction_id(entry.cell.id), entry.outcome)) {
      if (id != entry.cell && keyspaces_.contains(id.keyspace)) ids.push_back(std::move(id));
    }
    return ids;
  }

  // Returns whether the cell `id` changed.
  bool update_cell(const OutcomeCellId& id, const Entry& entry) {
    std::optional<wire::StoredOutcome>& stored = cells_.at(id).outcome;
    wire::StoredOutcome outcome = entry.outcome;
    if (id != entry.cell && !outcome.result_keyspaces().empty()) outcome.mutable_response()->clear_results();
    if (is_committed(outcome)) return restore_commit(stored, std::move(outcome), range_);
    if (stored && !is_replaced_by(*stored, outcome)) return false;
    stored = std::move(outcome);
    return true;
  }

  void write_next_cells() {
    std::set<OutcomeCellId> changed_ids;
    for (size_t bytes = 0; !entries_.empty() && bytes < kCommitBytes && changed_ids.size() < kCommitCellCount;
         entries_.pop_front()) {
      for (const OutcomeCellId& id : list_cells(entries_.front())) {
        if (update_cell(id, entries_.front()) && changed_ids.insert(id).second)
          bytes += cells_.at(id).outcome->ByteSizeLong();
      }
    }
    if (changed_ids.empty()) return done_(v1::PutOutcomesResponse());
    v1::CommitRequest request;
    // The owners check that the restore is still the latest. The conditions make a repetition harmless.
    request.set_transaction_id(transaction_id_);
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
  const std::string transaction_id_;
  const KeyRange range_;
  // Those of the map when the call began. A restore into another cluster may lack a keyspace of a commit.
  const std::set<std::string> keyspaces_ = list_keyspaces(backend_.map);
  std::deque<Entry> entries_;
  const Completion<v1::PutOutcomesResponse> done_;
  // With the changes so far, since several entries may share a cell.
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
      return done(make_error(ErrorCode::kInvalidArgument, "the value of cellId {} is not a stored outcome",
                             quote_text(entry.cell_id())));
    for (wire::StoredOutcome& part : is_committed(*outcome) ? list_commits(*outcome) : std::vector{*outcome})
      entries.push_back({{request.keyspace(), entry.cell_id()}, std::move(part)});
  }
  std::make_shared<OutcomeWriter>(backend, context, *restore, std::move(entries), std::move(done))
      ->read_cells();
}

}  // namespace twinstore
