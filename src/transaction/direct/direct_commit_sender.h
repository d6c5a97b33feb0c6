#pragma once

#include <map>

#include "transaction/commit_coordinator.h"

namespace twinstore {

// The entry node's side of direct commits; see DirectCommitter.
class DirectCommitSender {
 public:
  // A result without a kind asks the caller to use a commit log. With `is_unknown`, the transaction may have
  // committed.
  using Callback = std::function<void(wire::CommitResult result, bool is_unknown)>;

  explicit DirectCommitSender(const NodeContext& context) : context_(context) {}

  // Whether the transaction has a name, no add, and one volume, which can commit.
  [[nodiscard]] bool can_send(const wire::TransactionPlan& plan) const;
  // `plan` is from the current map. `done` runs by the deadline, and never inline.
  void send_commit(uint64_t call_id, RequestContext request, SharedPlan plan, Callback done);
  // Returns false for the result of any other call.
  bool try_handle_result(wire::CommitResult& result);
  // Also call after a map change.
  void tick(Time now);

 private:
  struct Call {
    RequestContext request;
    SharedPlan plan;
    Callback done;
    OwnerCall message;

    [[nodiscard]] VolumeId get_volume() const { return plan->parts(0).volume(); }
  };

  void send_message(uint64_t call_id, Call& call) const;

  const NodeContext& context_;
  std::map<uint64_t, Call> calls_;
};

}  // namespace twinstore
