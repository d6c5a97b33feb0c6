#include "node/failed_rounds.h"

#include <xxhash.h>

#include <algorithm>
#include <span>

#include "node/round_lookup.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

// These bound one read and one request. The client's next round continues the search.
constexpr uint32_t kMaxReadRoundCount = 64;
constexpr uint32_t kMaxSkippedRoundCount = 256;

// A commit ends the search even if a restore has reverted it, because only its own request can be judged.
// Returns null unless the round of `chains` is known to have failed.
const wire::StoredOutcome* find_round_failure(const RequestContext& caller, const wire::TransactionPlan& plan,
                                              std::span<const OutcomeChain> chains) {
  const wire::StoredOutcome* failure = nullptr;
  for (const OutcomeChain& chain : chains) {
    for (const OutcomeChain::Slot& slot : chain.slots) {
      if (is_placeholder(slot.outcome) || (!is_related_outcome(plan, slot.outcome, chain.query.key) &&
                                           !is_run_of_nested_token(caller, plan, slot.outcome)))
        continue;
      if (!is_failed_condition(slot.outcome)) return nullptr;
      // Only the round's request shows whether another token's outcome counts for it.
      const auto& prefixes = slot.outcome.write_prefixes();
      if (!prefixes.empty() && !std::ranges::is_permutation(prefixes, plan.write_prefixes())) continue;
      failure = &slot.outcome;
    }
  }
  return failure;
}

// Whether `chain` has a failure that answers each run of `plan`'s helper, whatever the run mutates.
bool has_own_failure(const wire::TransactionPlan& plan, const OutcomeChain& chain) {
  return std::ranges::any_of(chain.slots, [&](const OutcomeChain::Slot& slot) {
    return is_failed_condition(slot.outcome) && has_same_read_keys(plan, slot.outcome) &&
           slot.outcome.helper().omits_condition_keyspaces() == plan.helper().omits_condition_keyspaces() &&
           std::ranges::is_permutation(slot.outcome.write_prefixes(), plan.write_prefixes());
  });
}

// Returns `failure` as an outcome of `plan`'s helper and token.
wire::StoredOutcome make_own_failure(const wire::TransactionPlan& plan, wire::StoredOutcome failure) {
  *failure.mutable_helper() = plan.helper();
  *failure.mutable_write_prefixes() = plan.write_prefixes();
  failure.set_condition_mode(plan.condition_mode());
  failure.set_mutated_keys(0);
  // The round mutates nothing, so lookups and other transactions ignore it; see is_related_outcome().
  failure.mutable_helper()->clear_mutated_keyspaces();
  // A restore would merge it with the original if their hashes were equal.
  const std::string bytes = failure.SerializeAsString();
  failure.set_request_hash(XXH3_64bits(bytes.data(), bytes.size()));
  return failure;
}

Result<> check_failures_written(const Result<bool>& is_written) {
  if (is_written.value_or(false)) return {};
  // No record was written, whatever the error's code.
  return make_error(ErrorCode::kUnavailable, "cannot renew the outcomes of earlier rounds: {}",
                    is_written ? "a concurrent request changed them" : is_written.error().message);
}

bool has_old_slot(const OutcomeChain& chain, Timestamp min_version) {
  return std::ranges::any_of(chain.slots, [&](const OutcomeChain::Slot& slot) {
    return slot.version != 0 && slot.version < min_version;
  });
}

// Appends the failures of `plan`'s helper in `source` that `target` lacks, and returns whether there was one.
bool append_failures(const wire::TransactionPlan& plan, const OutcomeChain& source, OutcomeChain& target) {
  const size_t slot_count = target.slots.size();
  for (const OutcomeChain::Slot& slot : source.slots) {
    const auto is_copy = [&](const OutcomeChain::Slot& other) {
      return is_failed_condition(other.outcome) && has_same_read_keys(plan, other.outcome) &&
             is_same_execution(other.outcome, slot.outcome);
    };
    if (is_copy(slot) && std::ranges::none_of(target.slots, is_copy)) target.slots.push_back({slot.outcome});
  }
  return target.slots.size() > slot_count;
}

// Returns the `chains` of a round that must be written before `plan`'s helper may skip it for `failure`.
std::vector<OutcomeChain> list_skipped_chains(const wire::TransactionPlan& plan,
                                              std::span<const OutcomeChain> chains,
                                              const wire::StoredOutcome& failure, Timestamp min_version) {
  std::vector<OutcomeChain> changed_chains;
  for (const OutcomeChain& chain : chains) {
    const bool lacks_failure = !has_own_failure(plan, chain);
    if (lacks_failure || has_old_slot(chain, min_version)) changed_chains.push_back(chain);
    if (lacks_failure) changed_chains.back().slots.push_back({make_own_failure(plan, failure)});
  }
  return changed_chains;
}

wire::TransactionPlan add_write_prefixes(wire::TransactionPlan plan, const RequestContext& context) {
  if (context.write_prefixes != nullptr) *plan.mutable_write_prefixes() = *context.write_prefixes;
  return plan;
}

struct RoundCopy {
  const OutcomeBackend& backend;
  RequestContext context;
  wire::TransactionPlan plan;
  std::vector<OutcomeQuery> queries;
  uint32_t end_number;
  Timestamp min_version;
  RoundCheck check_round;
  std::function<void(Result<>)> done;
};

// Writes in ascending order, so a keyspace that has a round's failure has the earlier ones too.
void copy_rounds(const std::shared_ptr<const RoundCopy>& copy, uint32_t first_number) {
  if (first_number == copy->end_number) return copy->done({});
  const uint32_t next_number = std::min(first_number + kMaxReadRoundCount, copy->end_number);
  std::vector<OutcomeQuery> queries;
  for (uint32_t number = first_number; number < next_number; ++number) {
    for (const OutcomeQuery& query : copy->queries)
      queries.push_back({query.key, make_round_id(query.transaction_id, number)});
  }
  const auto write_copies = [copy, next_number](const Result<std::vector<OutcomeChain>>& chains) {
    if (!chains) return copy->done(tl::unexpected(chains.error()));
    std::vector<OutcomeChain> changed_chains;
    for (std::span rest(*chains); !rest.empty(); rest = rest.subspan(copy->queries.size())) {
      const std::span round = rest.first(copy->queries.size());
      if (Result<> checked = copy->check_round({round.begin(), round.end()}); !checked)
        return copy->done(std::move(checked));
      for (OutcomeChain target : round) {
        bool is_changed = has_old_slot(target, copy->min_version);
        for (const OutcomeChain& source : round) is_changed |= append_failures(copy->plan, source, target);
        if (is_changed) changed_chains.push_back(std::move(target));
      }
    }
    // No rerun gets past a round without outcomes, so the stored rounds bound the work.
    const bool is_last = chains->back().slots.empty();
    write_chains(copy->backend, copy->context, changed_chains, [=](const Result<bool>& is_written) {
      if (is_last || !is_written.value_or(false)) return copy->done(check_failures_written(is_written));
      copy_rounds(copy, next_number);
    });
  };
  read_chains(copy->backend, copy->context, queries, write_copies);
}

struct RoundSearch : std::enable_shared_from_this<RoundSearch> {
  explicit RoundSearch(const OutcomeBackend& outcome_backend) : backend(outcome_backend) {}

  void skip_round(std::span<const OutcomeChain> chains, const wire::StoredOutcome& failure) {
    std::ranges::move(list_skipped_chains(plan, chains, failure, min_version),
                      std::back_inserter(changed_chains));
    ++skipped_count;
  }

  void read_next_rounds() {
    if (skipped_count >= kMaxSkippedRoundCount) return renew_failures();
    std::vector<OutcomeQuery> queries;
    const uint32_t round_count = std::min(skipped_count * skipped_count, kMaxReadRoundCount);
    for (uint32_t index = 0; index < round_count; ++index) {
      for (const OutcomeQuery& query : first_queries) {
        queries.push_back(
            {.key = query.key,
             .transaction_id = make_round_id(query.transaction_id, first_number + skipped_count + index),
             .is_lookup_only = query.is_lookup_only});
      }
    }
    read_chains(backend, context, queries,
                [this, self = shared_from_this()](const Result<std::vector<OutcomeChain>>& chains) {
                  if (!chains) return done(tl::unexpected(chains.error()));
                  for (std::span rest(*chains); !rest.empty(); rest = rest.subspan(first_queries.size())) {
                    const wire::StoredOutcome* failure =
                        find_round_failure(context, plan, rest.first(first_queries.size()));
                    if (failure == nullptr) return renew_failures();
                    skip_round(rest.first(first_queries.size()), *failure);
                  }
                  read_next_rounds();
                });
  }

  void renew_failures() {
    write_chains(backend, context, changed_chains,
                 [this, self = shared_from_this()](const Result<bool>& is_written) {
                   done(check_failures_written(is_written).map([&] { return first_number + skipped_count; }));
                 });
  }

  const OutcomeBackend& backend;
  RequestContext context;
  wire::TransactionPlan plan;
  // Of round `first_number`: one for each keyspace that may have the rounds' outcomes.
  std::vector<OutcomeQuery> first_queries;
  uint32_t first_number = 0;
  uint32_t skipped_count = 0;
  Timestamp min_version = 0;
  std::vector<OutcomeChain> changed_chains;
  Completion<uint32_t> done;
};

}  // namespace

bool is_failed_condition(const wire::StoredOutcome& outcome) {
  return outcome.response().outcome() == v1::OUTCOME_CONDITION_FAILED;
}

void skip_failed_rounds(const OutcomeBackend& backend, RequestContext context,
                        const wire::TransactionPlan& plan, const std::vector<OutcomeChain>& chains,
                        const wire::StoredOutcome& failure, uint32_t round_number, Timestamp min_version,
                        Completion<uint32_t> done) {
  const auto search = std::make_shared<RoundSearch>(backend);
  search->context = context;
  search->plan = add_write_prefixes(plan, context);
  for (const OutcomeChain& chain : chains) search->first_queries.push_back(chain.query);
  search->first_number = round_number;
  search->min_version = min_version;
  search->done = std::move(done);
  search->skip_round(chains, failure);
  search->read_next_rounds();
}

void store_skipped_round(const OutcomeBackend& backend, RequestContext context,
                         const wire::TransactionPlan& plan, const std::vector<OutcomeChain>& chains,
                         const wire::StoredOutcome& failure, std::function<void(Result<>)> done) {
  write_chains(
      backend, context, list_skipped_chains(add_write_prefixes(plan, context), chains, failure, 0),
      [done = std::move(done)](const Result<bool>& is_written) { done(check_failures_written(is_written)); });
}

void copy_failed_rounds(const OutcomeBackend& backend, RequestContext context,
                        const wire::TransactionPlan& plan, const std::vector<OutcomeQuery>& queries,
                        uint32_t round_number, Timestamp min_version, RoundCheck check_round,
                        std::function<void(Result<>)> done) {
  copy_rounds(std::make_shared<RoundCopy>(RoundCopy{backend, context, plan, queries, round_number,
                                                    min_version, std::move(check_round), std::move(done)}),
              1);
}

std::string make_round_id(const std::string& round_id, uint32_t round_number) {
  return round_id.substr(0, round_id.rfind('.') + 1) + std::to_string(round_number);
}

}  // namespace twinstore
