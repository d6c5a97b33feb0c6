#pragma once

#include <memory>

#include "cluster/restore_history.h"
#include "common/request_context.h"
#include "transaction/hybrid_clock.h"

namespace twinstore {

// Keeps stored outcomes true after a restore. An outcome outlives the writes that a restore reverts, so a
// resend of such a transaction runs again, under its id with the next run number appended.
class RestoreGuard {
 public:
  template <typename Request>
  using Call = std::function<void(RequestContext, Request, Completion<v1::CommitResponse>)>;

  RestoreGuard(const ClusterMap& map, HybridClock& clock, Call<v1::CommitRequest> commit,
               Call<v1::GetTransactionRequest> get_transaction);

  void commit(RequestContext context, v1::CommitRequest request, Completion<v1::CommitResponse> done);
  void get_transaction(RequestContext context, v1::GetTransactionRequest request,
                       Completion<v1::CommitResponse> done);
  void put_outcomes(RequestContext context, const v1::PutOutcomesRequest& request,
                    Completion<v1::PutOutcomesResponse> done);

 private:
  struct PendingCommit {
    RequestContext context;
    v1::CommitRequest request;
    Completion<v1::CommitResponse> done;
    int run_index = 0;
  };

  [[nodiscard]] bool has_relevant_restore() const;
  void start_run(const std::shared_ptr<PendingCommit>& pending);
  // The id has the outcome of another request, such as a read-modify-write from before the restore.
  void handle_reused_id(const std::shared_ptr<PendingCommit>& pending, Error error);
  // Passes on `result` if the writes of `outcome` are in effect, and starts the next run if none is.
  void handle_earlier_commit(const std::shared_ptr<PendingCommit>& pending, const v1::CommitResponse& outcome,
                             Result<v1::CommitResponse> result);
  void look_up_run(RequestContext context, const v1::GetTransactionRequest& request, int run_index,
                   Completion<v1::CommitResponse> done);

  const ClusterMap& map_;
  HybridClock& clock_;
  Call<v1::CommitRequest> commit_;
  Call<v1::GetTransactionRequest> get_transaction_;
};

}  // namespace twinstore
