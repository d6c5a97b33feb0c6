#pragma once

#include <map>

#include "transaction/commit_coordinator.h"
#include "transaction/direct/direct_commit_sender.h"
#include "transaction/partner/commit_observer.h"
#include "transaction/partner/partner_choice.h"
#include "transaction/read_coordinator.h"
#include "transaction/transaction_plan.h"

namespace twinstore {

// With `is_stored`, the request did not run because of a stored outcome, and `result` has only its kind.
using CommitCompletion = std::function<void(Result<v1::CommitResponse> result, bool is_stored)>;

// Sets RequestTrace::may_have_applied.
void record_possible_write(const RequestContext& request, bool may_have_applied = true);

// Takes a node's client commits to a commit log: the one that PartnerChoice prefers, otherwise its own,
// or another node's while it has none (L14). When that log changes owner it resends them, which their
// transaction ids make safe.
class CommitRouter {
 public:
  // Returns null unless this node serves the log.
  using CoordinatorFinder = std::function<CommitCoordinator*(VolumeId log)>;

  CommitRouter(const NodeContext& context, HybridClock& clock, ReadCoordinator& reads,
               CoordinatorFinder find_coordinator)
      : context_(context),
        clock_(clock),
        reads_(reads),
        find_coordinator_(std::move(find_coordinator)),
        next_call_id_(context.runtime.generate_random()) {}

  // `done` runs by the deadline, possibly inline. A refusal is that of the last send only, and
  // RequestTrace::may_have_applied tells of the earlier ones.
  void commit(RequestContext request, const v1::CommitRequest& body, const CommitOptions& options,
              CommitCompletion done);
  void handle_result(wire::CommitResult& result);
  void handle_pending_result(wire::PendingResult& result);
  // For a copy of a member's acknowledgement.
  void handle_ack(const wire::AppendAck& ack);
  // Also call after a map change.
  // `now` precedes the last tick of the local coordinators, so that they have refused every call that is due.
  void tick(Time now);

 private:
  struct PendingCommit {
    RequestContext request;
    SharedPlan plan;
    CommitCompletion done;
    VolumeId log = 0;
    Tenure tenure{};
    // Empty if this node coordinates.
    std::optional<OwnerCall> forwarded;
    // The latest message to the log was a probe, which omits the plan.
    bool is_probing = false;
    // The log is the partner's. The attempt that this node has begun has the id of the call.
    bool has_partner = false;
    std::vector<VolumeId> locked_volumes;
  };

  [[nodiscard]] Result<VolumeId> choose_log();
  void start_direct_call(PendingCommit commit);
  void start_call(PendingCommit commit);
  void finish_call(PendingCommit& commit, wire::CommitResult& result);
  void record_lock_timing(const PendingCommit& commit, const wire::LockTiming& timing);
  // Sends the Locks for the owners in this site, on behalf of the partner.
  void begin_attempt(uint64_t call_id, PendingCommit& commit);
  void finish_observed_calls();
  void forward_commit(uint64_t call_id, PendingCommit& commit, bool is_probe);

  const NodeContext& context_;
  HybridClock& clock_;
  ReadCoordinator& reads_;
  const CoordinatorFinder find_coordinator_;
  // The last log that this node served and used; 0 if none.
  VolumeId local_log_ = 0;
  uint64_t next_call_id_;
  std::map<uint64_t, PendingCommit> calls_;
  DirectCommitSender direct_sender_{context_};
  PartnerChoice partner_{context_};
  CommitObserver observer_;
  // Not yet known to be committed, in the order of arrival.
  std::vector<wire::PendingResult> pending_results_;
};

}  // namespace twinstore
