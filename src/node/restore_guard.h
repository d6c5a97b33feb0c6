#pragma once

#include <memory>

#include "cluster/cluster_map.h"
#include "common/restore_history.h"
#include "node/outcome_chain.h"

namespace twinstore {

// Keeps stored outcomes true after a restore. A resend gets its outcome if all its writes are in effect, runs
// again in a new slot of its id's chain if none is, and is refused otherwise.
//
// An outcome is judged only after reading it. The reply carries its owner's map revision, and a restore
// writes nothing until the owners in its keyspaces know of it, so the map then has every restore that
// matters.
class RestoreGuard {
 public:
  RestoreGuard(const ClusterMap& map, OutcomeBackend backend)
      : map_(map), backend_(std::move(backend)), history_(map.get_settings()) {}

  void commit(RequestContext context, v1::CommitRequest request, Completion<v1::CommitResponse> done);
  // Answers a resend with its stored outcome, and a request that would have to run with `refusal`.
  void refuse_unless_stored(RequestContext context, v1::CommitRequest request, Error refusal,
                            Completion<v1::CommitResponse> done);
  void get_transaction(RequestContext context, v1::GetTransactionRequest request,
                       Completion<v1::CommitResponse> done);
  // Appends each outcome to its id's chain, or adds its absences to the copy that is there.
  void put_outcomes(RequestContext context, const v1::PutOutcomesRequest& request,
                    Completion<v1::PutOutcomesResponse> done);

 private:
  struct PendingCommit {
    void report_error(Error error) const;

    RequestContext context;
    v1::CommitRequest request;
    Completion<v1::CommitResponse> done;
    int round_count = 0;
    // The request has committed, perhaps within this call, so "nothing applied" cannot be promised.
    bool has_committed = false;
    // Set if the request must not run.
    std::optional<Error> refusal = std::nullopt;
    // The result of the conditions of a request without mutations.
    std::optional<v1::CommitResponse> validation = std::nullopt;
    // The chains after which the request last ran, if their versions are known.
    std::vector<OutcomeChain> chains = {};
    // The result of find_later_commit(), if that has run.
    std::optional<bool> has_later_commit = std::nullopt;
    // Set if a wider or narrower token has committed an earlier round. Only a commit of this round outranks
    // it.
    std::optional<Error> earlier_commit_error = std::nullopt;
  };
  using CommitPointer = std::shared_ptr<PendingCommit>;

  const RestoreHistory& get_history();
  // The backups from which the records of `keyspace` may derive.
  const SourceBackups& get_source_backups(const std::string& keyspace);
  // A restore marks only the copies of an outcome in its own keyspaces. Gives each copy in `chains` the marks
  // of all, and marks the backups of the keyspaces in which `chains` has no copy of another cluster's
  // outcome. `request` and its `plan` are null for a lookup.
  std::vector<OutcomeChain> combine_absences(std::vector<OutcomeChain> chains,
                                             const v1::CommitRequest* request = nullptr,
                                             const wire::TransactionPlan* plan = nullptr);
  // Fails while a restore of `key` has yet to store its backup's outcomes.
  Result<> check_outcomes_restored(const std::string& transaction_id, const std::string& key);
  // Fails if an unfinished restore forbids `request` to run now.
  Result<> check_unfinished_restores(const v1::CommitRequest& request);
  // Runs a helper's round once each keyspace that it mutates has the failures of the earlier rounds.
  void run_after_failed_rounds(const CommitPointer& pending);
  // Answers a helper's round that has no mutations: with an earlier run's outcome, or else by its conditions.
  void validate_round(const CommitPointer& pending);
  // Runs a request unless an earlier run of its helper has an outcome in another keyspace; see
  // round_lookup.h.
  void run_after_lookup(const CommitPointer& pending);
  void run_in_slot(const CommitPointer& pending, size_t slot_index);
  // Returns `chains` with placeholders for the outcomes that do not answer the request of `pending`.
  std::vector<OutcomeChain> select_related_outcomes(const PendingCommit& pending,
                                                    const wire::TransactionPlan& plan,
                                                    const std::vector<OutcomeChain>& chains);
  // Reads the rounds after `failed_id` until one has not failed, sets has_later_commit, and resolves the id
  // again. Only a later commit keeps a helper that skips an ambiguous commit from applying twice.
  void find_later_commit(const CommitPointer& pending, const std::string& failed_id);
  // Answers a request whose id has stored outcomes, or runs it in the first slot after them.
  void resolve_used_id(const CommitPointer& pending);
  // Reports the `outcome` of `transaction_id`, with the results that other keyspaces store for it.
  void report_whole_outcome(const RequestContext& context, const std::string& transaction_id,
                            const wire::StoredOutcome& outcome, Completion<v1::CommitResponse> done);
  void report_failed_round(const CommitPointer& pending, const wire::TransactionPlan& plan,
                           const std::vector<OutcomeChain>& chains, const wire::StoredOutcome& failure);
  void run_after_chains(const CommitPointer& pending, const std::vector<OutcomeChain>& chains);

  const ClusterMap& map_;
  const OutcomeBackend backend_;
  RestoreHistory history_;
  // By keyspace; computed from `history_` on first use.
  std::map<std::string, SourceBackups> source_backups_;
  // The hash of the map that `history_` is from.
  std::optional<uint64_t> history_map_hash_;
};

}  // namespace twinstore
