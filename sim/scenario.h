#pragma once

#include "lab/check/history.h"
#include "sim/loss_operator.h"
#include "sim/recording_client.h"

namespace twinstore::sim {

// The promised bound on a failover.
inline constexpr Duration kFailoverTimeout = 30s;
// Covers the longest backoff of a disk that failed repeatedly, and then its resynchronization.
inline constexpr Duration kRecoveryTimeout = 100s;

// A cluster with a client history, and blocking steps from which seeds and tests are written. A step that
// requires something reports a violation to the world if it does not happen. After a violation no time
// passes, and calls fail.
class Scenario {
 public:
  // Returns once the volumes exist and are fully redundant.
  explicit Scenario(ClusterOptions options = {});

  Cluster& get_cluster() { return cluster_; }
  World& get_world() { return cluster_.get_world(); }
  History& get_history() { return history_; }
  // The client knows only `nodes`, or all if that is empty.
  RecordingClient& add_client(const std::vector<NodeId>& nodes = {}, SiteId site = kNorth);

  // Runs the simulation until the completion that is passed to `start_call` has run.
  template <typename Response, typename StartCall>
  Result<Response> wait_for_call(StartCall start_call) {
    const auto result = std::make_shared<std::optional<Result<Response>>>();
    start_call([result](Result<Response> response) { *result = std::move(response); });
    if (!require("the client did not finish a call", [&] { return result->has_value(); }, 10min)) {
      return make_error(ErrorCode::kAborted, "{}", *get_world().get_violation());
    }
    return std::move(**result);
  }
  // These use `client`, or by default one that knows all nodes. An empty transaction id is filled in.
  Result<v1::CommitResponse> commit(v1::CommitRequest request, Duration timeout = 3s,
                                    RecordingClient* client = nullptr);
  Result<v1::CommitResponse> put(const std::string& key, const std::string& text, Duration timeout = 3s,
                                 RecordingClient* client = nullptr);
  Result<v1::Record> get(const std::string& key, Duration timeout = 3s, RecordingClient* client = nullptr);
  Result<v1::GetStatusResponse> get_status();

  // `failure` describes what it means if `condition` is still false after `timeout`.
  bool require(std::string_view failure, const std::function<bool()>& condition, Duration timeout);
  // Like require(), for a condition that is expensive or that runs the simulation itself.
  bool require_by_polling(std::string_view failure, const std::function<bool()>& condition, Duration timeout);
  // One transaction that writes every volume commits, with `durability` or better.
  void require_progress(Duration timeout, v1::Durability durability = v1::DURABILITY_TWO_DISK_GROUPS);
  // Drains the sites in turn, until every volume and commit log has had `epoch_count` further epochs.
  void advance_epochs(Epoch epoch_count);
  // Heals every fault, and starts a LossOperator.
  void heal_cluster();
  void require_redundancy();
  // Calls heal_cluster(). Requires progress, full redundancy, HEALTH_OK and identical replicas.
  void require_recovery();
  // Reads every written key, and runs the history checker.
  void require_valid_history() { require_valid_history(history_.get_written_keys()); }
  // The same, with reads of only `keys`.
  void require_valid_history(const std::vector<std::string>& keys);
  // The same for a cluster in which volumes may wait forever: a read may fail, but no answer may be wrong.
  void require_valid_answers();

 private:
  void run_history_checker();

  Cluster cluster_;
  History history_;
  std::deque<RecordingClient> clients_;
  std::optional<LossOperator> operator_;
  uint64_t transaction_count_ = 0;
};

}  // namespace twinstore::sim
