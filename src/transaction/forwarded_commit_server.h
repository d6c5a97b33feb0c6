#pragma once

#include <deque>
#include <map>

#include "transaction/commit_coordinator.h"

namespace twinstore {

// Runs the commits that other nodes forward to a commit log. A call that was refused is never run again, so
// the refusal stays true however often the message is repeated. Any other call may be, like a client's
// resend.
class ForwardedCommitServer {
 public:
  ForwardedCommitServer(const NodeContext& context, CommitCoordinator& coordinator)
      : context_(context), coordinator_(coordinator) {}

  void handle_commit(NodeId sender, wire::ForwardedCommit& forwarded);
  void tick();

 private:
  using CallId = std::pair<NodeId, uint64_t>;

  struct CallState {
    bool is_finished = false;
    // Null unless the call failed.
    std::unique_ptr<const wire::CommitResult> failure;
  };

  void send_result(CallId call, wire::CommitResult result) const;

  const NodeContext& context_;
  CommitCoordinator& coordinator_;
  absl::btree_map<CallId, CallState> results_;
  // The finished calls, by the time at which they are forgotten.
  std::deque<std::pair<Time, CallId>> expiries_;
  // By sender and series of call ids. No call up to that id is started.
  std::map<std::pair<NodeId, uint64_t>, uint64_t> last_forgotten_ids_;
};

}  // namespace twinstore
