#pragma once

// After a restore, a transaction id can have several outcomes in a keyspace: reverted ones, a replay's, and
// those of other clusters. So it can if tokens with different prefixes use it. They form a chain of
// consecutive slots. Slot 0 is the cell of the id itself. A slot is filled only after the earlier ones that
// are old were written again, so that none expires within 24 hours of it.

#include "common/restore_identity.h"
#include "transaction/commit_router.h"

namespace twinstore {

// The transaction id under which slot `index` is stored.
std::string make_slot_id(const std::string& transaction_id, size_t index);
// The inverse of make_slot_id().
std::string get_slot_transaction_id(const std::string& slot_id);

struct OutcomeChain {
  struct Slot {
    wire::StoredOutcome outcome;
    // Of its cell; 0 if that is absent.
    Timestamp version = 0;
  };

  // Of slot 0.
  OutcomeQuery query;
  std::vector<Slot> slots;
};

// The calls of CommitRouter and ReadCoordinator that handle outcomes.
struct OutcomeBackend {
  std::function<void(RequestContext, const v1::CommitRequest&, CommitCompletion)> commit;
  std::function<void(RequestContext, const std::vector<OutcomeQuery>&, Completion<std::vector<OutcomeCell>>)>
      read_outcomes;
  std::function<void(RequestContext, wire::StoredOutcome, Completion<v1::CommitResponse>)> report_outcome;
};

// Returns the chain of each query. Placeholders make those of one transaction id equally long.
// `backend` must outlive the call, as in write_chains().
void read_chains(const OutcomeBackend& backend, RequestContext context,
                 const std::vector<OutcomeQuery>& queries, Completion<std::vector<OutcomeChain>> done);
// Like read_chains(), but reads only the slots after those that `chains` have.
void extend_chains(const OutcomeBackend& backend, RequestContext context, std::vector<OutcomeChain> chains,
                   Completion<std::vector<OutcomeChain>> done);
// Writes all slots in order, each on the condition of its version. Returns false at the first that has
// changed.
void write_chains(const OutcomeBackend& backend, RequestContext context,
                  const std::vector<OutcomeChain>& chains, Completion<bool> done);

}  // namespace twinstore
