#include "backup/outcome_batcher.h"

#include "common/stored_message.h"

namespace twinstore {
namespace {

// These limits keep the cost of a call below admission control's kLargeCost, from which slow commits run one
// at a time in the whole cluster.
constexpr size_t kMaxBatchOutcomeCount = 400;
constexpr size_t kMaxBatchBytes = size_t{192} << 10;

}  // namespace

void OutcomeBatcher::add_outcome(v1::PutOutcomesRequest::Outcome outcome) {
  const v1::PutOutcomesRequest::Outcome& added = outcomes_.emplace_back(std::move(outcome));
  const auto stored = parse_stored<wire::StoredOutcome>(added.value());
  const OutcomeCellId own_cell{header_.keyspace(), added.cell_id()};
  const bool is_marking = header_.precedes_records();
  const auto add_commit = [&](const wire::StoredOutcome& commit) {
    for (const OutcomeCellId& cell : list_outcome_cells(get_transaction_id(own_cell.id), commit)) {
      // Until the names are marked, another commit under them may replace a copy.
      if (is_marking && is_copy_cell(cell.id)) add_cell(2, cell);
      const bool is_in_keyspace = cell.keyspace == own_cell.keyspace;
      if (is_in_keyspace || !is_marking || !is_copy_cell(cell.id))
        add_cell(is_in_keyspace == is_marking ? 0 : 1, cell);
    }
  };
  add_cell(is_marking ? 0 : 1, own_cell);
  if (!is_committed(stored)) return;
  add_commit(stored);
  std::ranges::for_each(stored.other_commits(), add_commit);
}

void OutcomeBatcher::add_cell(size_t stage, const OutcomeCellId& cell) {
  const v1::PutOutcomesRequest::Outcome& outcome = outcomes_.back();
  const auto known_count = volume_counts_.find(cell.keyspace);
  const uint32_t volume_count = known_count == volume_counts_.end() ? 1 : std::max(known_count->second, 1U);
  const auto volume_index = static_cast<uint32_t>(compute_cell_placement_hash(cell.id) % volume_count);
  Stage& batches = stages_.at(stage);
  const auto [index, is_new] = batch_indexes_.try_emplace({stage, cell.keyspace, volume_index});
  if (!is_new && batches[index->second].outcomes.back() == &outcome) return;
  const size_t byte_count = outcome.cell_id().size() + outcome.value().size();
  if (is_new || batches[index->second].outcomes.size() == kMaxBatchOutcomeCount ||
      batches[index->second].byte_count + byte_count > kMaxBatchBytes) {
    index->second = batches.size();
    v1::PutOutcomesRequest::CellFilter& filter = batches.emplace_back().filter;
    filter.set_keyspace(cell.keyspace);
    filter.set_volume_count(volume_count);
    filter.set_volume_index(volume_index);
  }
  batches[index->second].outcomes.push_back(&outcome);
  batches[index->second].byte_count += byte_count;
}

v1::PutOutcomesRequest OutcomeBatcher::make_request(const Batch& batch) const {
  v1::PutOutcomesRequest request = header_;
  *request.mutable_filter() = batch.filter;
  for (const v1::PutOutcomesRequest::Outcome* outcome : batch.outcomes) *request.add_outcomes() = *outcome;
  return request;
}

void OutcomeBatcher::clear_outcomes() {
  stages_ = {};
  batch_indexes_.clear();
  outcomes_.clear();
}

}  // namespace twinstore
