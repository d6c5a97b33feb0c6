#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "lab/cluster/lab_layout.h"
#include "lab/cluster/process_group.h"
#include "lab/link/link_state.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

// A two-site cluster of real processes on this machine, for drills, tests and benchmarks:
//
//   auto cluster = LabCluster::start_temporary({.copies_per_site = 1});
//   inject_fault(**cluster, "kill", "site:north");                         // lab/cluster/faults.h
//
// It runs the `twinstore` and `twinstore-lab` programs beside the calling executable. All of its state is
// in its directory, so other processes can open the same lab. Not thread-safe.
class LabCluster {
 public:
  using StatusPredicate = std::function<bool(const v1::GetStatusResponse&)>;

  // Creates a lab in `directory` (empty: a new directory under $TMPDIR) and returns when it is healthy. The
  // destructor kills its processes and deletes its data, as a watchdog does if this process dies.
  static Result<std::unique_ptr<LabCluster>> start_temporary(const LabOptions& options,
                                                             std::filesystem::path directory = {});
  // Creates a lab in `directory`, or restarts the one there with its faults cleared, and returns when it is
  // healthy. Its processes outlive this object. On failure they are stopped.
  static Result<std::unique_ptr<LabCluster>> start(const LabOptions& options,
                                                   const std::filesystem::path& directory, Duration timeout);
  // Opens an existing lab, running or not.
  static Result<std::unique_ptr<LabCluster>> open(const std::filesystem::path& directory);
  ~LabCluster();

  // Stops every process, with SIGKILL for those that outlast `grace_period`. Keeps the data.
  Result<> stop(Duration grace_period = 15s);
  // Makes the destructor of a temporary lab keep the logs and configuration.
  void keep_logs() { keeps_logs_ = true; }

  // See LabLayout::load_added_controllers().
  Result<> load_added_controllers() { return layout_.load_added_controllers(); }
  // Does nothing if the process is running.
  Result<> start_process(const ProcessSpec& process);
  // Also accepts kLinkProcessName.
  [[nodiscard]] std::optional<ProcessGroup> find_process(std::string_view name) const;
  // Fails, quoting the log, if a process has exited that no fault or stop() ended.
  [[nodiscard]] Result<> check_processes() const;

  Result<v1::GetStatusResponse> get_status(bool include_volumes = true);
  // Polls the status until `predicate` accepts it. Fails on timeout, naming `condition` and the findings, or
  // as soon as check_processes() fails.
  Result<v1::GetStatusResponse> wait_for_status(std::string_view condition, const StatusPredicate& predicate,
                                                Duration timeout);
  // Waits for HEALTH_OK.
  Result<v1::GetStatusResponse> wait_until_healthy(Duration timeout);

  // An administrator's client, for all nodes.
  [[nodiscard]] BlockingClient& get_client() const { return *client_; }
  [[nodiscard]] LinkState& get_link() const { return *link_; }
  [[nodiscard]] const LabLayout& get_layout() const { return layout_; }
  [[nodiscard]] const Topology& get_topology() const { return layout_.topology; }

 private:
  explicit LabCluster(LabLayout layout) : layout_(std::move(layout)) {}
  static Result<std::unique_ptr<LabCluster>> open_layout(Result<LabLayout> layout);
  Result<> start_all_processes(Duration timeout);
  Result<> start_program(std::string_view name, std::vector<std::string> arguments, NodeId node);
  [[nodiscard]] std::vector<std::string> list_process_names() const;

  LabLayout layout_;
  std::shared_ptr<LinkState> link_;
  std::unique_ptr<BlockingClient> client_;
  bool is_temporary_ = false;
  bool keeps_logs_ = false;
};

// Polls `condition` until it holds or `timeout` passes, and returns its last value.
bool wait_until(const std::function<bool()>& condition, Duration timeout, Duration interval = 10ms);

}  // namespace twinstore
