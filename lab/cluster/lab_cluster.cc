#include "lab/cluster/lab_cluster.h"

#include <csignal>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <thread>

#include "common/process_config.h"
#include "lab/cluster/faults.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 180s;
constexpr size_t kQuotedLineCount = 8;

std::string read_last_lines(const fs::path& path) {
  std::deque<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kQuotedLineCount) lines.pop_front();
  }
  return fmt::format("  {}", fmt::join(lines, "\n  "));
}

std::string describe_status(const Result<v1::GetStatusResponse>& status) {
  if (!status) return status.error().message;
  std::string text = v1::Health_Name(status->health());
  for (const v1::HealthFinding& finding : status->findings()) text += "; " + finding.message();
  return text;
}

}  // namespace

bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration interval) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

Result<std::unique_ptr<LabCluster>> LabCluster::open_layout(Result<LabLayout> layout) {
  if (!layout) return tl::unexpected(layout.error());
  std::unique_ptr<LabCluster> cluster(new LabCluster(*std::move(layout)));
  Result<std::shared_ptr<LinkState>> link = LinkState::open(cluster->layout_.get_link_state_path());
  if (!link) return tl::unexpected(link.error());
  cluster->link_ = *std::move(link);
  auto client =
      read_client_config(cluster->layout_.get_client_config_path()).and_then([](ClientConfig config) {
        return BlockingClient::create(std::move(config));
      });
  if (!client) return tl::unexpected(client.error());
  cluster->client_ = *std::move(client);
  return cluster;
}

Result<std::unique_ptr<LabCluster>> LabCluster::open(const fs::path& directory) {
  return open_layout(LabLayout::load(directory));
}

Result<std::unique_ptr<LabCluster>> LabCluster::start_temporary(const LabOptions& options,
                                                                fs::path directory) {
  if (const Result<> valid = validate_lab_options(options); !valid) return tl::unexpected(valid.error());
  if (directory.empty()) {
    std::string path = fs::temp_directory_path() / "twinstore-lab-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) return make_errno_error("create " + path);
    directory = path;
  }
  Result<std::unique_ptr<LabCluster>> cluster = open_layout(LabLayout::create(directory, options));
  if (!cluster) {
    rmdir(directory.c_str());
    return cluster;
  }
  (*cluster)->is_temporary_ = true;
  if (const Result<> started = (*cluster)->start_all_processes(kStartTimeout); !started) {
    (*cluster)->keep_logs();
    return tl::unexpected(started.error());
  }
  return cluster;
}

Result<std::unique_ptr<LabCluster>> LabCluster::start(const LabOptions& options, const fs::path& directory,
                                                      Duration timeout) {
  if (const Result<> valid = validate_lab_options(options); !valid) return tl::unexpected(valid.error());
  Result<LabLayout> layout = LabLayout::load(directory);
  if (layout) {
    const Result<> saved = check_restart_options(layout->manifest.options, options).and_then([&] {
      layout->manifest.options = options;
      return layout->save_manifest();
    });
    if (!saved) return tl::unexpected(saved.error());
  } else if (layout.error().code == ErrorCode::kNotFound) {
    layout = LabLayout::create(directory, options);
  }
  Result<std::unique_ptr<LabCluster>> cluster = open_layout(std::move(layout));
  if (!cluster) return cluster;
  if (const Result<> started = (*cluster)->start_all_processes(timeout); !started) {
    std::ignore = (*cluster)->stop();
    return tl::unexpected(started.error());
  }
  return cluster;
}

LabCluster::~LabCluster() {
  if (!is_temporary_) return;
  std::ignore = stop(0s);
  layout_.remove_data();
  std::error_code error;
  if (!keeps_logs_) fs::remove_all(layout_.directory, error);
}

Result<> LabCluster::start_all_processes(Duration timeout) {
  if (!find_process(kLinkProcessName)) {
    // Queue times in an old state file may come from before a reboot.
    fs::remove(layout_.get_link_state_path());
    Result<std::shared_ptr<LinkState>> link = LinkState::open(layout_.get_link_state_path());
    if (!link) return tl::unexpected(link.error());
    link_ = *std::move(link);
  }
  Result<> result = start_program(kLinkProcessName,
                                  {get_program_path("twinstore-lab"), "link", "--dir", layout_.directory,
                                   "--owner-pid", std::to_string(is_temporary_ ? getpid() : 0)},
                                  0);
  for (const char* action : {"heal", "resume", "start"}) {
    if (result) result = inject_fault(*this, action, "all");
  }
  if (!result) return result;
  const auto is_ready = [](const v1::GetStatusResponse& status) {
    return status.health() == v1::HEALTH_OK && status.is_failover_ready();
  };
  return wait_for_status("a healthy cluster", is_ready, timeout).map([](const auto&) {});
}

Result<> LabCluster::start_process(const ProcessSpec& process) {
  const bool is_node = !is_controller(process.id);
  std::vector<std::string> arguments = {get_program_path("twinstore"), is_node ? "node" : "controller", "run",
                                        "--config", layout_.directory / process.name / kConfigFileName};
  if (is_node) arguments.emplace_back("--enable-fault-injection");
  return start_program(process.name, std::move(arguments), is_node ? process.id : 0);
}

Result<> LabCluster::start_program(std::string_view name, std::vector<std::string> arguments, NodeId node) {
  if (find_process(name)) return {};
  const LabOptions& options = layout_.manifest.options;
  Result<std::vector<int>> cpus = parse_cpu_list(options);
  if (!cpus) return tl::unexpected(cpus.error());
  if (node != 0 && options.pin_event_loops) {
    arguments.push_back(fmt::format("--event-loop-cpu={}", cpus->at((node - 1) % cpus->size())));
    cpus->erase(cpus->begin(), cpus->begin() + ptrdiff_t{2} * options.nodes_per_site);
  }
  if (node != 0 && options.cpus_per_node > 0) {
    const size_t first_index = size_t{node - 1} * options.cpus_per_node % cpus->size();
    std::ranges::rotate(*cpus, cpus->begin() + static_cast<ptrdiff_t>(first_index));
    cpus->resize(std::min<size_t>(options.cpus_per_node, cpus->size()));
  }
  return ProcessGroup::start(arguments, *cpus, layout_.get_log_path(name), layout_.get_pid_path(name));
}

std::optional<ProcessGroup> LabCluster::find_process(std::string_view name) const {
  return ProcessGroup::find(layout_.get_pid_path(name));
}

std::vector<std::string> LabCluster::list_process_names() const {
  std::vector<std::string> names;
  for (const ProcessSpec* process : get_topology().list_processes()) names.push_back(process->name);
  names.emplace_back(kLinkProcessName);
  return names;
}

Result<> LabCluster::stop(Duration grace_period) {
  std::vector<std::pair<std::string, ProcessGroup>> groups;
  for (const std::string& name : list_process_names()) {
    if (std::optional<ProcessGroup> group = find_process(name)) groups.emplace_back(name, *std::move(group));
  }
  for (const auto& [name, group] : groups) {
    // The link process is last, so that its watchdog covers the others.
    if (name != kLinkProcessName) group.signal_leader(SIGTERM);
    group.signal_all(SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + grace_period;
  for (const auto& [name, group] : groups) {
    const Duration remaining = std::max<Duration>(deadline - std::chrono::steady_clock::now(), 0s);
    if (name == kLinkProcessName || !group.wait_for_exit(remaining)) group.signal_all(SIGKILL);
  }
  for (const auto& [name, group] : groups) {
    if (!group.wait_for_exit(60s))
      return make_error(ErrorCode::kDeadlineExceeded, "{} is running 60 s after SIGKILL", name);
  }
  for (const std::string& name : list_process_names()) unlink(layout_.get_pid_path(name).c_str());
  return {};
}

Result<> LabCluster::check_processes() const {
  for (const std::string& name : list_process_names()) {
    const fs::path pid_path = layout_.get_pid_path(name);
    if (ProcessGroup::is_running(pid_path) || !fs::exists(pid_path)) continue;
    const fs::path log_path = layout_.get_log_path(name);
    return make_error(ErrorCode::kInternal, "{} exited unexpectedly; {} ends with:\n{}", name,
                      log_path.string(), read_last_lines(log_path));
  }
  return {};
}

Result<v1::GetStatusResponse> LabCluster::get_status(bool include_volumes) {
  v1::GetStatusRequest request;
  request.set_omit_volumes(!include_volumes);
  return client_->call_admin<v1::GetStatusResponse>("GetStatus", request, {.timeout = 2s});
}

Result<v1::GetStatusResponse> LabCluster::wait_for_status(std::string_view condition,
                                                          const StatusPredicate& predicate,
                                                          Duration timeout) {
  Result<v1::GetStatusResponse> status;
  Result<> processes;
  const auto is_finished = [&] {
    processes = check_processes();
    if (!processes) return true;
    status = get_status();
    return status && predicate(*status);
  };
  if (!wait_until(is_finished, timeout, 200ms)) {
    return make_error(ErrorCode::kDeadlineExceeded,
                      "timed out after {} s waiting for {}: {} (logs: {}/*/log)", timeout / 1s, condition,
                      describe_status(status), layout_.directory.string());
  }
  if (!processes) return tl::unexpected(processes.error());
  return status;
}

Result<v1::GetStatusResponse> LabCluster::wait_until_healthy(Duration timeout) {
  return wait_for_status(
      "HEALTH_OK", [](const auto& status) { return status.health() == v1::HEALTH_OK; }, timeout);
}

}  // namespace twinstore
