#include "net/background_state_file.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "common/files.h"
#include "common/runtime.h"

namespace twinstore {
namespace {

// The file is this line followed by the value.
std::string format_header(std::string_view value) {
  return fmt::format("twinstore-state 1 {:016x}\n", XXH3_64bits(value.data(), value.size()));
}

// Shared with the writer thread, which outlives the StateFile if the device hangs.
struct WriteQueue {
  std::mutex mutex;
  std::condition_variable changed;
  std::optional<std::string> pending_value;
  bool is_closing = false;
  bool is_finished = false;
};

void run_writer(const std::filesystem::path& path, WriteQueue& queue) {
  std::unique_lock lock(queue.mutex);
  while (true) {
    queue.changed.wait(lock, [&] { return queue.pending_value || queue.is_closing; });
    if (!queue.pending_value) break;
    std::string value = *std::exchange(queue.pending_value, std::nullopt);
    lock.unlock();
    const Result<> result = write_file_atomically(path, format_header(value) + value);
    if (!result) spdlog::error("state file: {}", result.error().message);
    lock.lock();
    if (result) continue;
    if (queue.changed.wait_for(lock, 1s, [&] { return queue.is_closing; })) break;
    if (!queue.pending_value) queue.pending_value = std::move(value);
  }
  queue.is_finished = true;
  queue.changed.notify_all();
}

class BackgroundStateFile final : public StateFile {
 public:
  BackgroundStateFile(const std::filesystem::path& path, std::string initial_value)
      : initial_value_(std::move(initial_value)),
        writer_([path, queue = queue_] { run_writer(path, *queue); }) {}

  ~BackgroundStateFile() override {
    std::unique_lock lock(queue_->mutex);
    queue_->is_closing = true;
    queue_->changed.notify_all();
    const bool is_finished = queue_->changed.wait_for(lock, 1s, [&] { return queue_->is_finished; });
    lock.unlock();
    is_finished ? writer_.join() : writer_.detach();
  }

  [[nodiscard]] std::string load() const override { return initial_value_; }

  void store(std::string value) override {
    const std::lock_guard lock(queue_->mutex);
    queue_->pending_value = std::move(value);
    queue_->changed.notify_all();
  }

 private:
  std::string initial_value_;
  std::shared_ptr<WriteQueue> queue_ = std::make_shared<WriteQueue>();
  std::thread writer_;
};

}  // namespace

Result<std::unique_ptr<StateFile>> open_state_file(const std::filesystem::path& path) {
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code != ErrorCode::kNotFound) return tl::unexpected(contents.error());
  std::string value;
  if (contents) {
    value = contents->substr(contents->find('\n') + 1);
    if (!contents->starts_with(format_header(value))) {
      return make_error(ErrorCode::kDataLoss, "state file {} is damaged or has a version other than 1",
                        path.string());
    }
  }
  return std::make_unique<BackgroundStateFile>(path, std::move(value));
}

}  // namespace twinstore
