#include "node/failed_rounds.h"

#include <algorithm>
#include <span>

#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

// These bound one read and one request. The client's next round continues the search.
constexpr uint32_t kMaxReadRoundCount = 64;
constexpr uint32_t kMaxSkippedRoundCount = 256;

// A commit ends the search even if a restore has reverted it, because only its own request can be judged.
bool is_failed_round(const wire::TransactionPlan& plan, std::span<const OutcomeChain> chains) {
  bool has_failure = false;
  for (const OutcomeChain& chain : chains) {
    for (const OutcomeChain::Slot& slot : chain.slots) {
      if (is_placeholder(slot.outcome) || !is_related_outcome(plan, slot.outcome, chain.query.key)) continue;
      if (!is_failed_condition(slot.outcome)) return false;
      // Only the round's request shows whether another token's outcome counts for it.
      const auto& prefixes = slot.outcome.write_prefixes();
      if (!prefixes.empty() && !std::ranges::is_permutation(prefixes, plan.write_prefixes())) return false;
      has_failure = true;
    }
  }
  return has_failure;
}

struct RoundSearch : std::enable_shared_from_this<RoundSearch> {
  explicit RoundSearch(const OutcomeBackend& outcome_backend) : backend(outcome_backend) {}

  void skip_round(std::span<const OutcomeChain> chains) {
    const auto is_old = [&](const OutcomeChain::Slot& slot) {
      return slot.version != 0 && slot.version < min_version;
    };
    for (const OutcomeChain& chain : chains) {
      if (std::ranges::any_of(chain.slots, is_old)) old_chains.push_back(chain);
    }
    ++skipped_count;
  }

  void read_next_rounds() {
    if (skipped_count >= kMaxSkippedRoundCount) return renew_failures();
    std::vector<OutcomeQuery> queries;
    const uint32_t round_count = std::min(skipped_count * skipped_count, kMaxReadRoundCount);
    for (uint32_t index = 0; index < round_count; ++index) {
      for (const std::string& key : keys)
        queries.push_back({key, id_prefix + std::to_string(first_number + skipped_count + index)});
    }
    read_chains(backend, context, queries,
                [this, self = shared_from_this()](const Result<std::vector<OutcomeChain>>& chains) {
                  if (!chains) return done(tl::unexpected(chains.error()));
                  for (std::span rest(*chains); !rest.empty(); rest = rest.subspan(keys.size())) {
                    if (!is_failed_round(plan, rest.first(keys.size()))) return renew_failures();
                    skip_round(rest.first(keys.size()));
                  }
                  read_next_rounds();
                });
  }

  void renew_failures() {
    write_chains(
        backend, context, old_chains, [this, self = shared_from_this()](const Result<bool>& is_written) {
          if (is_written.value_or(false)) return done(first_number + skipped_count);
          // No record was written, whatever the error's code.
          done(make_error(ErrorCode::kUnavailable, "cannot renew the outcomes of earlier rounds: {}",
                          is_written ? "a concurrent request changed them" : is_written.error().message));
        });
  }

  const OutcomeBackend& backend;
  RequestContext context;
  wire::TransactionPlan plan;
  // One in each keyspace that stores the rounds' outcomes.
  std::vector<std::string> keys;
  std::string id_prefix;
  uint32_t first_number = 0;
  uint32_t skipped_count = 0;
  Timestamp min_version = 0;
  std::vector<OutcomeChain> old_chains;
  Completion<uint32_t> done;
};

}  // namespace

bool is_failed_condition(const wire::StoredOutcome& outcome) {
  return outcome.response().outcome() == v1::OUTCOME_CONDITION_FAILED;
}

void skip_failed_rounds(const OutcomeBackend& backend, RequestContext context,
                        const wire::TransactionPlan& plan, const std::vector<OutcomeChain>& chains,
                        uint32_t round_number, Timestamp min_version, Completion<uint32_t> done) {
  const auto search = std::make_shared<RoundSearch>(backend);
  search->context = context;
  search->plan = plan;
  if (context.write_prefixes != nullptr) *search->plan.mutable_write_prefixes() = *context.write_prefixes;
  for (const OutcomeChain& chain : chains) search->keys.push_back(chain.query.key);
  const std::string& round_id = chains.front().query.transaction_id;
  search->id_prefix = round_id.substr(0, round_id.rfind('.') + 1);
  search->first_number = round_number;
  search->min_version = min_version;
  search->done = std::move(done);
  search->skip_round(chains);
  search->read_next_rounds();
}

}  // namespace twinstore
