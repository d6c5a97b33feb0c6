#include "storage/disk_session.h"

#include <spdlog/spdlog.h>

namespace twinstore {

void LoopChannel::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (runtime_ != nullptr) runtime_->post(std::move(task));
}

void LoopChannel::disconnect() {
  const std::lock_guard lock(mutex_);
  runtime_ = nullptr;
}

void DiskSession::fail(const std::string& error) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_.exchange(true)) return;
    error_ = error;
  }
  spdlog::error("disk {} failed: {}", name_, error);
}

std::optional<std::string> DiskSession::get_error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

void DiskSession::run_callbacks(std::vector<Task> callbacks) const {
  for (const Task& callback : callbacks) {
    if (is_stopped()) return;
    if (callback) callback();
  }
}

}  // namespace twinstore
