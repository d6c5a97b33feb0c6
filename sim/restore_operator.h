#pragma once

#include <deque>
#include <filesystem>

#include "sim/blocking_process.h"
#include "sim/exactly_once_model.h"

namespace twinstore::sim {

// Takes backups and restores parts of them at random times, with the production code. Restores overlap each
// other and the backups, and their processes pause and crash. It must outlive the simulation's last event.
class RestoreOperator {
 public:
  // Restores stay within one of `prefixes`. A backup and a restore each start about once per `interval`.
  RestoreOperator(Cluster& cluster, ExactlyOnceModel& model, std::vector<std::string> prefixes,
                  Duration interval);
  ~RestoreOperator();

  // Starts nothing more. Running processes go on.
  void stop() { is_stopped_ = true; }
  [[nodiscard]] bool is_idle() const {
    return std::ranges::none_of(processes_, &BlockingProcess::is_running);
  }
  // Whether a restore has not succeeded, and has not been repeated.
  [[nodiscard]] bool has_failed_restore() const {
    return std::ranges::count(model_.restores, Time::max(), &ExactlyOnceModel::Restore::end) > 0;
  }
  // Starts a restore of the range of such a one. Call it while the operator is stopped and idle, and no
  // earlier request is in transit.
  const ExactlyOnceModel::Restore& repeat_failed_restore();
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  struct Backup {
    std::filesystem::path path;
    std::string prefix;
    Time start;
    Time end;
  };
  struct RestoreRun {
    const Backup& backup;
    v1::ScanRequest selection;
    std::string job_id;
    ExactlyOnceModel::Restore& restore;
  };

  void schedule_step();
  void start_backup(const std::string& prefix);
  void start_random_restores();
  // An empty `job_id` starts a new job.
  void start_restore(const Backup& backup, const v1::ScanRequest& selection, std::string job_id = "");
  Result<> run_restore(Client& client, const RestoreRun& run);
  BlockingProcess& start_process(std::string_view kind, std::function<Result<>(Client&)> program);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  ExactlyOnceModel& model_;
  const std::vector<std::string> prefixes_;
  const Duration interval_;
  std::filesystem::path directory_;
  std::deque<Backup> backups_;
  std::deque<RestoreRun> runs_;
  std::deque<BlockingProcess> processes_;
  std::string last_error_;
  bool is_stopped_ = false;
  bool is_repeating_ = false;
};

}  // namespace twinstore::sim
