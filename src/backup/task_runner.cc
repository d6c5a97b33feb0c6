#include "backup/task_runner.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <future>

#include "backup/base_writer.h"
#include "backup/restore_part.h"
#include "backup/restore_task.h"
#include "backup/task_limits.h"
#include "client/busy_retry.h"
#include "common/cpu_affinity.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr int kNiceValue = 10;
constexpr size_t kMaxTaskIdBytes = 64;
// Includes those that have ended, and whose result is not fetched yet.
constexpr size_t kMaxKnownTaskCount = 256;
constexpr uint64_t kMaxTimeoutMs = 24h / 1ms;
constexpr Duration kExpiryInterval = 1s;
constexpr Duration kStopTimeout = 1s;

std::vector<std::string> split_location(std::string_view location) {
  return absl::StrSplit(std::string(location), '/', absl::SkipEmpty());
}

Result<> validate_task(const wire::Task& task) {
  const wire::RestorePart& part = task.restore().part();
  const auto& partitions = (task.has_base() ? task.base().base() : part.base()).partitions();
  const auto is_in_base = [&](int index) { return index >= 0 && index < partitions.size(); };
  const auto has_valid_link = [&](const RepositoryBase::Partition& partition) {
    return !partition.has_shared_partition() ||
           (is_in_base(partition.shared_partition()) &&
            !partitions[partition.shared_partition()].has_shared_partition());
  };
  const bool has_volume_counts =
      part.volume_count() != 0 && part.count() != 0 &&
      (task.restore().is_target_empty() || task.restore().target_volume_count() != 0);
  // A reader has chunks of each partition in memory.
  const bool is_valid_restore =
      (has_volume_counts || task.restore().has_outcomes()) &&
      std::ranges::count(partitions, 0, &RepositoryBase::Partition::chunk_count) + 2 >= partitions.size();
  if ((task.has_base() ? is_in_base(task.base().partition()) : is_valid_restore) &&
      std::ranges::all_of(partitions, has_valid_link) && task.priority() < kWorkClassCount &&
      task.timeout_ms() <= kMaxTimeoutMs)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "task has an invalid partition, part, priority or timeoutMs");
}

// Tells a task from the others of its pass. `task` is valid.
std::string describe_share(const wire::Task& task) {
  if (!task.has_base()) return fmt::format("part {}", task.restore().part().index());
  const bool has_outcomes = task.base().base().partitions(task.base().partition()).has_outcomes();
  return fmt::format("partition {}, with {}", task.base().partition(), has_outcomes ? "outcomes" : "records");
}

Result<Repository> open_repository(const std::string& location, const std::string& root,
                                   const wire::Task& task) {
  if (!location.starts_with(kS3Scheme)) {
    std::error_code error;
    const std::string real_root = std::filesystem::canonical(root, error);
    const std::string real_location = error ? "" : std::filesystem::canonical(location, error);
    if (error || !is_location_within(real_location, real_root)) {
      return make_error(ErrorCode::kNotFound, "{}: {}", location,
                        error ? error.message() : "a symbolic link leaves --backup-location");
    }
  }
  Result<ObjectCipher> cipher = ObjectCipher::from_key(task.key());
  if (!cipher) return tl::unexpected(cipher.error());
  Result<Repository> repository =
      open_object_store(location).and_then([&](std::unique_ptr<ObjectStore> store) {
        return Repository::open(location, std::move(store), std::move(*cipher));
      });
  if (!repository || (!task.repository_id().empty() && repository->get_id() == task.repository_id()))
    return repository;
  return make_error(ErrorCode::kNotFound, "the node does not find this backup in {}", location);
}

}  // namespace

bool is_location_within(std::string_view location, std::string_view root) {
  const std::vector<std::string> names = split_location(location);
  const std::vector<std::string> root_names = split_location(root);
  const auto is_special = [](const std::string& name) {
    return name == "." || name == ".." || name.find('\0') != std::string::npos;
  };
  return location.starts_with(root.starts_with(kS3Scheme) ? kS3Scheme : "/") &&
         std::ranges::none_of(names, is_special) &&
         std::ranges::mismatch(root_names, names).in1 == root_names.end();
}

class TaskRunner::RunningTask {
 public:
  RunningTask(const TaskRunner& runner, wire::TaskPoll& poll, std::string root)
      : runner_(runner),
        location_(poll.location()),
        root_(std::move(root)),
        task_(std::move(*poll.mutable_task())) {
    status_.set_state(wire::TaskStatus::STATE_RUNNING);
    thread_ = std::async(std::launch::async, &RunningTask::run_task, this);
  }

  [[nodiscard]] bool has_ended(Duration timeout = 0s) const {
    return thread_.wait_for(timeout) == std::future_status::ready;
  }
  [[nodiscard]] Time get_expiry() const { return expiry_; }
  void request_stop() { stop_.request_stop(); }

  wire::TaskStatus handle_poll(wire::TaskPoll& poll, Time now) {
    expiry_ = poll.ends_task() ? now : now + kTaskLease;
    if (poll.ends_task()) request_stop();
    const std::scoped_lock lock(mutex_);
    saved_version_ = std::max(saved_version_, poll.saved_version());
    if (poll.has_changes() && status_.has_awaited_cursor() &&
        poll.changes().cursor() == status_.awaited_cursor()) {
      page_ = std::move(*poll.mutable_changes());
      status_.clear_awaited_cursor();
    }
    condition_.notify_all();
    status_.set_call_count(call_count_);
    return status_;
  }

 private:
  void run_task() {
    // The threads that this one starts inherit both.
    std::ignore = set_cpu_affinity(runner_.cpus_);
    setpriority(PRIO_PROCESS, gettid(), std::max(kNiceValue, getpriority(PRIO_PROCESS, gettid())));
    const char* restore_kind = task_.restore().has_outcomes() ? "restore's outcomes" : "restore";
    const std::string description = fmt::format(
        "a task of a {} in {}", task_.has_base() ? "backup" : restore_kind, quote_text(location_));
    spdlog::info("starting {}", description);
    const auto start_time = std::chrono::steady_clock::now();
    Result<Repository> repository = open_repository(location_, root_, task_);
    if (repository) repository->set_read_observer(count_call_);
    const Result<> result = repository.and_then([this](const Repository& opened) {
      return task_.has_base() ? write_base_partition(opened) : restore_part(opened);
    });
    // The message may name a key, so only the command gets it.
    spdlog::info("{} has {} after {} s: {}", description, result ? "finished" : "failed",
                 (std::chrono::steady_clock::now() - start_time) / 1s, describe_share(task_));
    const std::scoped_lock lock(mutex_);
    status_.set_state(result ? wire::TaskStatus::STATE_FINISHED : wire::TaskStatus::STATE_FAILED);
    if (!repository && !is_transient(repository.error()))
      status_.set_state(wire::TaskStatus::STATE_NO_ACCESS);
    if (!result) {
      const std::string& message = result.error().message;
      status_.set_error(is_valid_utf8(message) ? message : quote_text(message));
    }
  }

  [[nodiscard]] CallOptions make_call_options() const {
    CallOptions options{.timeout = static_cast<int64_t>(task_.timeout_ms()) * 1ms};
    if (task_.has_priority()) options.priority = static_cast<WorkClass>(task_.priority());
    return options;
  }

  // A scan goes through this node, and a commit to the owner.
  [[nodiscard]] Result<std::unique_ptr<BlockingClient>> create_client() const {
    ClientConfig config = runner_.client_config_;
    config.token = task_.token();
    config.actor = task_.actor();
    config.office = task_.office();
    if (task_.has_base()) config.sites = {{config.home_site, {config.sites.at(config.home_site).front()}}};
    return BlockingClient::create(std::move(config), {.route_to_owners = !task_.has_base()},
                                  runner_.descriptors_.task_connections_per_node);
  }

  void set_record_count(uint64_t count) {
    const std::scoped_lock lock(mutex_);
    status_.set_record_count(count);
  }

  void set_counts(const RestoreCounts& counts) {
    const std::scoped_lock lock(mutex_);
    *status_.mutable_counts() = counts;
  }

  Result<> write_base_partition(const Repository& repository) {
    const ClientFactory create_client = std::bind_front(&RunningTask::create_client, this);
    const auto wait_until_saved = [this](Timestamp version, const std::stop_token& stop) {
      std::unique_lock lock(mutex_);
      status_.set_awaited_version(version);
      condition_.wait(lock, stop, [&] { return saved_version_ >= version; });
    };
    const BaseSource source{.create_client = create_client,
                            .options = make_call_options(),
                            .range = task_.base().range(),
                            .on_chunk_written = [this](int, uint64_t count) { set_record_count(count); },
                            .on_busy = count_call_,
                            .on_page_request = count_call_,
                            .wait_until_saved = wait_until_saved};
    return create_client()
        .and_then([&](const std::unique_ptr<BlockingClient>& client) {
          return write_partition(repository, task_.base().base(), task_.base().partition(), *client, source,
                                 stop_.get_token());
        })
        .map([](const auto&) {});
  }

  Result<wire::ChangePage> wait_for_changes(const std::string& cursor) {
    std::unique_lock lock(mutex_);
    status_.set_awaited_cursor(cursor);
    if (!condition_.wait(lock, stop_.get_token(), [this] { return !status_.has_awaited_cursor(); }))
      return make_error(ErrorCode::kAborted, "the task was stopped");
    return std::move(page_);
  }

  Result<> restore_part(const Repository& repository) {
    const auto client = create_client();
    if (!client) return tl::unexpected(client.error());
    const ChangePageReader read_page = std::bind_front(&RunningTask::wait_for_changes, this);
    const RestoreTaskContext context{.client = **client,
                                     .options = make_call_options(),
                                     .stop = stop_.get_token(),
                                     .read_range = std::bind_front(read_task_records, std::cref(repository),
                                                                   std::cref(task_.restore()), read_page),
                                     .report_progress = std::bind_front(&RunningTask::set_record_count, this),
                                     .report_call = count_call_,
                                     .save_progress = std::bind_front(&RunningTask::set_counts, this)};
    return run_restore_task(task_.restore(), context)
        .and_then([this](const RestoreCounts& counts) -> Result<> {
          // Only the command's own run decides that a part is unusable.
          if (!counts.part_error().empty())
            return tl::unexpected(Error{ErrorCode::kAborted, counts.part_error()});
          set_counts(counts);
          return {};
        });
  }

  const TaskRunner& runner_;
  const std::string location_;
  const std::string root_;
  const wire::Task task_;
  Time expiry_{};
  std::stop_source stop_;
  std::atomic<uint64_t> call_count_ = 0;
  const std::function<void()> count_call_ = [this] { ++call_count_; };
  // Guards the three fields after `condition_`.
  std::mutex mutex_;
  std::condition_variable_any condition_;
  wire::TaskStatus status_;
  Timestamp saved_version_ = 0;
  wire::ChangePage page_;
  // Last, because destroying it waits for the task.
  std::future<void> thread_;
};

TaskRunner::TaskRunner(Runtime& runtime, std::vector<std::string> locations, ClientConfig client_config,
                       const DescriptorBudget& descriptors)
    : runtime_(runtime),
      locations_(std::move(locations)),
      client_config_(std::move(client_config)),
      descriptors_(descriptors),
      cpus_(get_cpu_affinity()) {}

Result<std::unique_ptr<TaskRunner>> TaskRunner::create(Runtime& runtime, const ProcessConfig& config,
                                                       std::vector<std::string> locations,
                                                       const DescriptorBudget& descriptors) {
  for (const std::string& location : locations) {
    if (!is_location_within(location, location) || split_location(location) == split_location(kS3Scheme)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--backup-location is {}; expected an absolute path or s3://BUCKET/PATH, without . or ..",
          quote_text(location));
    }
    // This checks the AWS_* variables, and contacts nothing.
    if (const auto store = open_object_store(location); !store)
      return make_error(store.error().code, "--backup-location: {}", store.error().message);
  }
  const TlsFiles files = get_tls_files(config.directory);
  ClientConfig client{.ca_file = files.ca_file, .crl_file = files.crl_file};
  for (const NodeSpec& node : config.topology.nodes) {
    const std::string& site = config.topology.site_names.at(node.site);
    std::vector<std::string>& urls = client.sites[site];
    urls.insert(node.name == config.name ? urls.begin() : urls.end(), "https://" + node.client_address);
    if (node.name == config.name) client.home_site = site;
  }
  return std::unique_ptr<TaskRunner>(
      new TaskRunner(runtime, std::move(locations), std::move(client), descriptors));
}

TaskRunner::~TaskRunner() {
  for (const auto& [id, task] : tasks_) task->request_stop();
  if (std::ranges::all_of(tasks_, [](const auto& entry) { return entry.second->has_ended(kStopTimeout); }))
    return;
  spdlog::default_logger()->flush();
  std::_Exit(0);
}

Result<std::shared_ptr<wire::TaskStatus>> TaskRunner::handle_poll(wire::TaskPoll& poll) {
  const auto root = std::ranges::find_if(locations_, std::bind_front(is_location_within, poll.location()));
  if (root == locations_.end()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is not under a --backup-location of this node",
                      quote_text(poll.location()));
  }
  if (poll.has_task() && !tasks_.contains(poll.task_id())) {
    if (Result<> started = start_task(poll, *root); !started) return tl::unexpected(started.error());
  }
  const auto task = tasks_.find(poll.task_id());
  auto status = std::make_shared<wire::TaskStatus>(
      task == tasks_.end() ? wire::TaskStatus() : task->second->handle_poll(poll, runtime_.now()));
  status->set_accepts_outcome_tasks(true);
  return status;
}

Result<> TaskRunner::start_task(wire::TaskPoll& poll, const std::string& root) {
  if (poll.task_id().empty() || poll.task_id().size() > kMaxTaskIdBytes)
    return make_error(ErrorCode::kInvalidArgument, "taskId must have 1 to {} bytes", kMaxTaskIdBytes);
  if (Result<> valid = validate_task(poll.task()); !valid) return valid;
  remove_expired_tasks();
  const auto max_count =
      std::min<ptrdiff_t>(kMaxNodeTaskCount, static_cast<ptrdiff_t>(descriptors_.task_count));
  if (tasks_.size() >= kMaxKnownTaskCount || std::ranges::count_if(tasks_, [](const auto& entry) {
                                               return !entry.second->has_ended();
                                             }) >= max_count)
    return make_error(ErrorCode::kResourceExhausted, "the node has too many tasks of backups and restores");
  tasks_[poll.task_id()] = std::make_unique<RunningTask>(*this, poll, root);
  return {};
}

// It runs again until there is no task, so that no key stays in memory.
void TaskRunner::remove_expired_tasks() {
  std::erase_if(tasks_, [this](const auto& entry) {
    if (runtime_.now() < entry.second->get_expiry()) return false;
    entry.second->request_stop();
    return entry.second->has_ended();
  });
  if (std::exchange(is_expiry_scheduled_, true)) return;
  runtime_.schedule(kExpiryInterval, lifetime_.bind([this] {
    is_expiry_scheduled_ = false;
    if (!tasks_.empty()) remove_expired_tasks();
  }));
}

}  // namespace twinstore
