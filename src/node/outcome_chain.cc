#include "node/outcome_chain.h"

#include <deque>
#include <map>

#include "common/keys.h"
#include "transaction/outcome_location.h"

namespace twinstore {
namespace {

// A commit ends with the first cell that reaches either limit.
constexpr size_t kCommitBytes = size_t{1} << 20;
constexpr int kCommitCellCount = kMaxOperationCount / 2;
constexpr size_t kMaxReadAheadSlotCount = 256;

struct ChainRead {
  const OutcomeBackend& backend;
  RequestContext context;
  Completion<std::vector<OutcomeChain>> done;
  std::vector<OutcomeChain> chains;
  // The chains whose end has not been found.
  std::deque<size_t> open_indexes;
  // Of each chain, the slots that this call has found.
  std::vector<size_t> found_counts;
};

// Continues each chain that is shorter than another of its transaction id. Expiry may have left a gap in it.
void reopen_short_chains(ChainRead& read) {
  std::map<std::string_view, size_t> slot_counts;
  for (const auto& [query, slots] : read.chains)
    slot_counts[query.transaction_id] = std::max(slot_counts[query.transaction_id], slots.size());
  for (size_t index = 0; index < read.chains.size(); ++index) {
    auto& [query, slots] = read.chains[index];
    if (slots.size() == slot_counts[query.transaction_id]) continue;
    slots.push_back({make_placeholder_outcome()});
    read.open_indexes.push_back(index);
  }
}

// Reads the next slots of the open chains, up to `max_count` in all.
void read_next_slots(const std::shared_ptr<ChainRead>& read, size_t max_count) {
  if (read->open_indexes.empty()) reopen_short_chains(*read);
  if (read->open_indexes.empty()) return read->done(std::move(read->chains));
  std::vector<OutcomeQuery> queries;
  std::vector<size_t> query_counts;
  for (const size_t index : read->open_indexes) {
    if (queries.size() == max_count) break;
    const auto& [query, slots] = read->chains[index];
    // Most chains have one slot. A longer one is read ahead.
    const size_t count =
        slots.size() < 2 ? 1 : std::min(8 * (read->found_counts[index] + 1), kMaxReadAheadSlotCount);
    query_counts.push_back(std::min(count, max_count - queries.size()));
    for (size_t slot_index = slots.size(); slot_index < slots.size() + query_counts.back(); ++slot_index) {
      queries.push_back({query.key, make_slot_id(query.transaction_id, slot_index),
                         query.includes_format2 && slot_index == 0});
    }
  }
  const auto handle_cells = [read, max_count, query_counts,
                             count = queries.size()](Result<std::vector<OutcomeCell>> cells) {
    // The cells exceed the size of one reply.
    if (!cells && cells.error().code == ErrorCode::kInvalidArgument && count > 1)
      return read_next_slots(read, count / 2);
    if (!cells) return read->done(tl::unexpected(cells.error()));
    auto cell = cells->begin();
    for (const size_t query_count : query_counts) {
      const size_t index = read->open_indexes.front();
      read->open_indexes.pop_front();
      const auto end = cell + static_cast<ptrdiff_t>(query_count);
      for (; cell != end && cell->outcome; ++cell, ++read->found_counts[index])
        read->chains[index].slots.push_back({std::move(*cell->outcome), cell->version});
      if (cell == end) read->open_indexes.push_back(index);
      cell = end;
    }
    read_next_slots(read, max_count);
  };
  read->backend.read_outcomes(read->context, queries, handle_cells);
}

void commit_in_order(const OutcomeBackend& backend, RequestContext context,
                     const std::shared_ptr<std::deque<v1::CommitRequest>>& requests, Completion<bool> done) {
  if (requests->empty()) return done(true);
  const v1::CommitRequest request = std::move(requests->front());
  requests->pop_front();
  backend.commit(
      context, request,
      [&backend, context, requests, done = std::move(done)](const Result<v1::CommitResponse>& result, bool) {
        if (!result) return done(tl::unexpected(result.error()));
        if (result->outcome() != v1::OUTCOME_COMMITTED) return done(false);
        commit_in_order(backend, context, requests, done);
      });
}

}  // namespace

std::string make_slot_id(const std::string& transaction_id, size_t index) {
  return index == 0 ? transaction_id : fmt::format("{}{}{}", transaction_id, '\0', index);
}

std::string get_slot_transaction_id(const std::string& slot_id) {
  const size_t separator = slot_id.find_last_not_of("0123456789");
  const bool has_index =
      separator != std::string::npos && separator + 1 < slot_id.size() && slot_id[separator] == '\0';
  return has_index ? slot_id.substr(0, separator) : slot_id;
}

void read_chains(const OutcomeBackend& backend, RequestContext context,
                 const std::vector<OutcomeQuery>& queries, Completion<std::vector<OutcomeChain>> done) {
  std::vector<OutcomeChain> chains;
  chains.reserve(queries.size());
  for (const OutcomeQuery& query : queries) chains.push_back({.query = query});
  extend_chains(backend, context, std::move(chains), std::move(done));
}

void extend_chains(const OutcomeBackend& backend, RequestContext context, std::vector<OutcomeChain> chains,
                   Completion<std::vector<OutcomeChain>> done) {
  const size_t chain_count = chains.size();
  const auto read = std::make_shared<ChainRead>(
      ChainRead{backend, context, std::move(done), std::move(chains), {}, std::vector<size_t>(chain_count)});
  for (size_t index = 0; index < chain_count; ++index) read->open_indexes.push_back(index);
  read_next_slots(read, std::max(chain_count, kMaxReadAheadSlotCount));
}

void write_chains(const OutcomeBackend& backend, RequestContext context,
                  const std::vector<OutcomeChain>& chains, Completion<bool> done) {
  // The conditions make a repetition harmless, so the commits need no transaction id.
  const auto requests = std::make_shared<std::deque<v1::CommitRequest>>();
  size_t bytes = kCommitBytes;
  for (const auto& [query, slots] : chains) {
    if (query.is_lookup_only) continue;
    for (size_t index = 0; index < slots.size(); ++index) {
      if (bytes >= kCommitBytes || requests->back().mutations_size() == kCommitCellCount) {
        requests->emplace_back();
        bytes = 0;
      }
      v1::Mutation& mutation = *requests->back().add_mutations();
      mutation.set_key(
          make_outcome_mutation_key(get_keyspace_name(query.key), make_slot_id(query.transaction_id, index)));
      mutation.mutable_put()->set_data(slots[index].outcome.SerializeAsString());
      bytes += mutation.put().data().size();
      v1::Condition& condition = *requests->back().add_conditions();
      condition.set_key(mutation.key());
      condition.set_version(slots[index].version);
    }
  }
  commit_in_order(backend, context, requests, std::move(done));
}

}  // namespace twinstore
