#pragma once

#include <map>

#include "client/client_config.h"
#include "common/process_config.h"
#include "common/runtime.h"
#include "net/descriptor_budget.h"
#include "twinstore/wire/backup_task.pb.h"

namespace twinstore {

// A node's tasks of backups and restores. Each runs on threads of low priority, and is a client of the
// cluster with its command's token, so admission control treats it as the command. The node chooses the
// locations, the store's endpoint and its credentials. Call from the event loop.
class TaskRunner {
 public:
  // Tasks may use the directories and s3:// URLs under `locations`, and the calling thread's CPUs.
  static Result<std::unique_ptr<TaskRunner>> create(Runtime& runtime, const ProcessConfig& config,
                                                    std::vector<std::string> locations,
                                                    const DescriptorBudget& descriptors);
  // Ends the process if a task does not stop soon, since it may be blocked in a call to the store.
  ~TaskRunner();

  Result<std::shared_ptr<wire::TaskStatus>> handle_poll(wire::TaskPoll& poll);

 private:
  class RunningTask;

  TaskRunner(Runtime& runtime, std::vector<std::string> locations, ClientConfig client_config,
             const DescriptorBudget& descriptors);

  Result<> start_task(wire::TaskPoll& poll, const std::string& root);
  void remove_expired_tasks();

  Runtime& runtime_;
  const std::vector<std::string> locations_;
  // Without a token. The first URL of its home site is this node's.
  const ClientConfig client_config_;
  const DescriptorBudget descriptors_;
  const std::vector<int> cpus_;
  std::map<std::string, std::unique_ptr<RunningTask>> tasks_;
  bool is_expiry_scheduled_ = false;
  Lifetime lifetime_;
};

// Whether `location` is `root` or lies under it, by their text. No "." or ".." passes.
bool is_location_within(std::string_view location, std::string_view root);

}  // namespace twinstore
