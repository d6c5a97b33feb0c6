#include "backup/task_dispatcher.h"

#include <future>

#include "backup/task_limits.h"
#include "common/token.h"

namespace twinstore {
namespace {

// A node that is down delays the start of a command by this much.
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kRecoveryDelay = 30s;
// A node whose run has only stalled gets no task for this many progress timeouts.
constexpr int kExclusionTimeoutCount = 10;
// A snapshot lasts 60 s, so several renewals in a row may fail.
constexpr Duration kRenewalInterval = 10s;
// Of runs that have failed or stalled, without new records in between.
constexpr int kMaxFailureCount = 3;

}  // namespace

// One task, over all the nodes that it is tried on.
class TaskDispatcher::TaskRun {
 public:
  TaskRun(const TaskDispatcher& dispatcher, wire::Task& task, const Callbacks& callbacks,
          const std::stop_token& stop)
      : dispatcher_(dispatcher), task_(task), callbacks_(callbacks), stop_(stop) {}

  [[nodiscard]] bool should_continue() const {
    return !stop_.stop_requested() && failure_count_ < kMaxFailureCount &&
           Clock::now() < reply_time_ + dispatcher_.options_.timeout;
  }

  // Of the last run. A call of a node that is cut off fails shortly before the progress timeout.
  [[nodiscard]] bool has_only_stalled() const {
    return status_.record_count() == 0 && reply_time_ - progress_time_ >= dispatcher_.progress_timeout_ / 2;
  }

  // The state is STATE_UNKNOWN if the node does not answer, or has forgotten the task, and STATE_FAILED also
  // if the task has stalled.
  wire::TaskStatus run_on_node(BlockingClient& node) {
    wire::TaskPoll poll;
    poll.set_location(dispatcher_.location_);
    poll.set_task_id(generate_random_hex(16));
    *poll.mutable_task() = task_;
    status_.Clear();
    progress_time_ = Clock::now();
    Result<wire::TaskStatus> status;
    for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
      renew_snapshot_if_due();
      status = send_poll(node, poll, kTaskPollTimeout);
      if (!status) break;
      poll.clear_task();
      poll.clear_changes();
      record_progress(*status, poll);
      if (status->state() != wire::TaskStatus::STATE_RUNNING || stop_.stop_requested()) break;
      if (reply_time_ - progress_time_ > dispatcher_.progress_timeout_) {
        status->set_state(wire::TaskStatus::STATE_FAILED);
        status->set_error(fmt::format("no progress for {} s; the node {}", dispatcher_.progress_timeout_ / 1s,
                                      status->service_obstacle().empty()
                                          ? "gets no answer from the store or the cluster"
                                          : status->service_obstacle()));
        break;
      }
      if (!status->has_awaited_cursor()) {
        wait_for_segments(status->awaited_version(), interval, poll);
        continue;
      }
      Result<wire::ChangePage> page = callbacks_.read_changes(status->awaited_cursor());
      if (!page) {
        failure_count_ = kMaxFailureCount;
        status->set_error(page.error().message);
        break;
      }
      *poll.mutable_changes() = std::move(*page);
      progress_time_ = Clock::now();
      interval = kMinPollInterval;
    }
    if (!status) {
      wire::TaskStatus unknown;
      unknown.set_error(status.error().message);
      return unknown;
    }
    failure_count_ += status->state() == wire::TaskStatus::STATE_FAILED ? 1 : 0;
    poll.set_ends_task(true);
    // If this fails, the task expires.
    std::ignore = send_poll(node, poll, kProbeTimeout);
    return *status;
  }

 private:
  Result<wire::TaskStatus> send_poll(BlockingClient& node, const wire::TaskPoll& poll,
                                     Duration timeout) const {
    return node.call_backup_service<wire::TaskStatus>(task_.has_base() ? "PollBaseTask" : "PollRestoreTask",
                                                      poll, {dispatcher_.options_.priority, timeout});
  }

  void renew_snapshot_if_due() {
    if (Clock::now() < renewal_time_) return;
    callbacks_.renew_snapshot();
    renewal_time_ = Clock::now() + kRenewalInterval;
  }

  void record_progress(const wire::TaskStatus& status, const wire::TaskPoll& poll) {
    reply_time_ = Clock::now();
    const bool waits_for_command =
        status.has_awaited_cursor() || status.awaited_version() > poll.saved_version();
    // A node without service refuses some calls as busy, and the task retries those without limit.
    const bool has_new_call = status.call_count() > status_.call_count() && status.service_obstacle().empty();
    if (waits_for_command || has_new_call || status.record_count() > status_.record_count())
      progress_time_ = reply_time_;
    status_ = status;
    if (status.record_count() > record_count_) {
      record_count_ = status.record_count();
      failure_count_ = 0;
      callbacks_.report_progress(record_count_);
    }
    if (!status.counts().next_key().empty()) *task_.mutable_restore()->mutable_progress() = status.counts();
  }

  // Waits for `interval` at most, so that the polls go on.
  void wait_for_segments(Timestamp awaited_version, Duration interval, wire::TaskPoll& poll) {
    if (awaited_version > poll.saved_version() && !saved_version_.valid()) {
      saved_version_ = std::async(std::launch::async, [this, awaited_version] {
        callbacks_.wait_until_saved(awaited_version, stop_);
        return stop_.stop_requested() ? 0 : awaited_version;
      });
    }
    if (!saved_version_.valid()) return std::this_thread::sleep_for(interval);
    if (saved_version_.wait_for(interval) == std::future_status::ready)
      poll.set_saved_version(saved_version_.get());
  }

  const TaskDispatcher& dispatcher_;
  wire::Task& task_;
  const Callbacks& callbacks_;
  const std::stop_token& stop_;
  int failure_count_ = 0;
  uint64_t record_count_ = 0;
  Clock::time_point reply_time_ = Clock::now();
  Clock::time_point renewal_time_ = Clock::now() + kRenewalInterval;
  // These two are of the last run.
  wire::TaskStatus status_;
  Clock::time_point progress_time_;
  // Last, because destroying it waits for its thread.
  std::future<Timestamp> saved_version_;
};

TaskDispatcher::TaskDispatcher(ClientConfig config, CallOptions options, const Repository& repository,
                               NoticeHandler report_notice)
    : config_(std::move(config)),
      options_(options),
      progress_timeout_(std::max(options.timeout, kMinTaskProgressTimeout)),
      repository_(repository),
      location_(repository.get_absolute_location()),
      report_notice_(std::move(report_notice)) {}

std::unique_ptr<TaskDispatcher> TaskDispatcher::create(const ClientConfig& config, BlockingClient& client,
                                                       CallOptions options, const Repository& repository,
                                                       NoticeHandler report_notice) {
  const Result<v1::GetRoutesResponse> routes = client.get_routes({options.priority, kProbeTimeout});
  if (!routes) return nullptr;
  std::unique_ptr<TaskDispatcher> dispatcher(
      new TaskDispatcher(config, options, repository, std::move(report_notice)));
  wire::TaskPoll probe;
  probe.set_location(dispatcher->location_);
  const auto probe_node = [&](const v1::GetRoutesResponse::Node& route) -> Node {
    ClientConfig node_config = config;
    node_config.sites = {{route.site(), {route.url()}}};
    node_config.home_site.clear();
    auto node = BlockingClient::create(std::move(node_config), {.route_to_owners = false});
    const Result<wire::TaskStatus> status = node.and_then([&](const auto& node_client) {
      return node_client->template call_backup_service<wire::TaskStatus>("PollBaseTask", probe,
                                                                         {options.priority, kProbeTimeout});
    });
    return status ? Node{route, std::move(*node), status->accepts_outcome_tasks()} : Node();
  };
  std::vector<std::future<Node>> probes;
  for (const v1::GetRoutesResponse::Node& route : routes->nodes()) {
    if (config.sites.contains(route.site()))
      probes.push_back(std::async(std::launch::async, probe_node, route));
  }
  for (std::future<Node>& result : probes) {
    if (Node node = result.get(); node.client) dispatcher->nodes_.push_back(std::move(node));
  }
  if (dispatcher->nodes_.empty()) return nullptr;
  dispatcher->report_notice_(fmt::format("{} of {} nodes use {} themselves", dispatcher->nodes_.size(),
                                         probes.size(), dispatcher->location_));
  return dispatcher;
}

TaskDispatcher::Node* TaskDispatcher::acquire_node(const wire::Task& task,
                                                   const v1::GetRoutesResponse::Node& preferred_node) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  const auto is_full = [&](const Node& node) {
    return !node.has_access || (task.restore().has_outcomes() && !node.accepts_outcome_tasks) ||
           now < node.exclusion_end_time || node.task_count >= kMaxCommandTaskCount;
  };
  Node& best = *std::ranges::min_element(nodes_, {}, [&](const Node& node) {
    return std::tuple(is_full(node), std::max(node.recovery_time, now),
                      node.route.site() != preferred_node.site(), node.task_count,
                      node.route.name() != preferred_node.name());
  });
  if (is_full(best)) return nullptr;
  ++best.task_count;
  return &best;
}

void TaskDispatcher::release_node(Node& node, const wire::TaskStatus& status, bool is_stopped,
                                  bool has_only_stalled) {
  const std::scoped_lock lock(mutex_);
  --node.task_count;
  if (is_stopped || status.state() == wire::TaskStatus::STATE_FINISHED) return;
  const Clock::time_point now = Clock::now();
  if (std::exchange(node.recovery_time, now + kRecoveryDelay) <= now) {
    report_notice_(fmt::format("a task moves from node {}: {}", node.route.name(),
                               status.error().empty() ? "the node has restarted" : status.error()));
  }
  if (has_only_stalled) node.exclusion_end_time = now + kExclusionTimeoutCount * progress_timeout_;
  node.has_access &= status.state() != wire::TaskStatus::STATE_NO_ACCESS;
}

std::optional<wire::TaskStatus> TaskDispatcher::try_run_task(
    wire::Task& task, const v1::GetRoutesResponse::Node& preferred_node, const Callbacks& callbacks,
    const std::stop_token& stop) {
  task.set_key(repository_.get_cipher().get_key());
  task.set_repository_id(repository_.get_id());
  task.set_token(config_.token);
  task.set_actor(config_.actor);
  task.set_office(config_.office);
  if (options_.priority) task.set_priority(static_cast<uint32_t>(*options_.priority));
  task.set_timeout_ms(options_.timeout / 1ms);
  for (TaskRun run(*this, task, callbacks, stop); run.should_continue();) {
    Node* node = acquire_node(task, preferred_node);
    if (node == nullptr) break;
    wire::TaskStatus status = run.run_on_node(*node->client);
    release_node(*node, status, stop.stop_requested(), run.has_only_stalled());
    if (status.state() == wire::TaskStatus::STATE_FINISHED) return status;
    if (status.state() == wire::TaskStatus::STATE_UNKNOWN) std::this_thread::sleep_for(kMaxPollInterval);
  }
  return std::nullopt;
}

}  // namespace twinstore
