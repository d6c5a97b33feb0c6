#pragma once

#include <mutex>
#include <stop_token>

#include "backup/restore_part.h"
#include "client/blocking_client.h"

namespace twinstore {

// Runs the tasks of a backup or restore on the nodes that may use its repository. A task is idempotent, so
// one whose node fails, or makes no progress, continues on another. Thread-safe.
class TaskDispatcher {
 public:
  using NoticeHandler = std::function<void(const std::string&)>;

  // They run on any thread. A task needs only those that its status asks for.
  struct Callbacks {
    // Gets each new TaskStatus.record_count.
    std::function<void(uint64_t)> report_progress;
    // As in BaseSource.
    std::function<void(Timestamp, const std::stop_token&)> wait_until_saved = nullptr;
    ChangePageReader read_changes = nullptr;
    // Runs every few seconds, because a stalled node reads no page. It may block for kTaskPollTimeout.
    std::function<void()> renew_snapshot = [] {};
  };

  // Asks each node of the sites of `config`. Returns null if none accepts the location of `repository`, which
  // must outlive the result. Only those that do are later sent its key.
  static std::unique_ptr<TaskDispatcher> create(const ClientConfig& config, BlockingClient& client,
                                                CallOptions options, const Repository& repository,
                                                NoticeHandler report_notice);

  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }

  // `task` needs only its kind. It runs in the site of `preferred_node` if possible. Returns its final
  // status, or nothing if the caller must run it; `task` then has the progress so far. No failure of a node
  // is final, since it may not be the caller's.
  std::optional<wire::TaskStatus> try_run_task(wire::Task& task,
                                               const v1::GetRoutesResponse::Node& preferred_node,
                                               const Callbacks& callbacks, const std::stop_token& stop);

 private:
  using Clock = std::chrono::steady_clock;

  struct Node {
    v1::GetRoutesResponse::Node route;
    std::unique_ptr<BlockingClient> client;
    bool accepts_outcome_tasks = false;
    int task_count = 0;
    bool has_access = true;
    // After a failure, the others are preferred until then.
    Clock::time_point recovery_time{};
    // It gets no task until then.
    Clock::time_point exclusion_end_time{};
  };
  class TaskRun;

  TaskDispatcher(ClientConfig config, CallOptions options, const Repository& repository,
                 NoticeHandler report_notice);

  // Null if each is full or excluded.
  Node* acquire_node(const wire::Task& task, const v1::GetRoutesResponse::Node& preferred_node);
  // `has_only_stalled`: the run has waited for long, and handled no record.
  void release_node(Node& node, const wire::TaskStatus& status, bool is_stopped, bool has_only_stalled);

  const ClientConfig config_;
  const CallOptions options_;
  // No single call of a working task takes longer.
  const Duration progress_timeout_;
  const Repository& repository_;
  const std::string location_;
  const NoticeHandler report_notice_;
  // Guards the mutable fields of the nodes, and the calls of `report_notice_`.
  std::mutex mutex_;
  std::vector<Node> nodes_;
};

}  // namespace twinstore
