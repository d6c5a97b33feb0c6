#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "common/result.h"
#include "disk/thread_pool.h"

namespace twinstore {

// Lets disk threads post to a Runtime that they may outlive. Thread-safe.
class LoopChannel {
 public:
  explicit LoopChannel(Runtime& runtime) : runtime_(&runtime) {}
  // Drops the task after disconnect().
  void post(Task task);
  void disconnect();

 private:
  std::mutex mutex_;
  Runtime* runtime_;
};

// The state of one open disk that the event loop and disk threads share. Thread-safe.
class DiskSession {
 public:
  DiskSession(std::string name, std::shared_ptr<LoopChannel> channel)
      : name_(std::move(name)), channel_(std::move(channel)) {}

  // The first error is kept.
  void fail(const std::string& error);
  void close() { is_stopped_ = true; }
  // Once the disk has failed or is closed, no queued work starts and no callback runs.
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] std::optional<std::string> get_error() const;
  [[nodiscard]] LoopChannel& get_channel() const { return *channel_; }

  // Runs the callbacks in order, until one of them stops the session. Call from the event loop.
  void run_callbacks(std::vector<Task> callbacks) const;

 private:
  const std::string name_;
  const std::shared_ptr<LoopChannel> channel_;
  std::atomic<bool> is_stopped_ = false;
  mutable std::mutex mutex_;
  std::optional<std::string> error_;
};

// Runs blocking work for the event loop. Callbacks stay on the loop, where they are also destroyed.
// Destroy it only after the session is closed.
class AsyncExecutor {
 public:
  AsyncExecutor(Runtime& runtime, std::shared_ptr<DiskSession> session)
      : runtime_(runtime), session_(std::move(session)) {}

  // `work` returns a Result. An error fails the disk; otherwise `done` receives the value, if any.
  template <typename Work, typename Done>
  void execute(WorkQueue& queue, WorkClass work_class, Work work, Done done) {
    using WorkResult = std::invoke_result_t<Work&>;
    auto result = std::make_shared<WorkResult>();
    const uint64_t id = next_id_++;
    callbacks_[id] = [result, done = std::move(done)]() mutable {
      if constexpr (std::is_void_v<typename WorkResult::value_type>) {
        done();
      } else {
        done(std::move(**result));
      }
    };
    queue.submit(
        work_class, [this, id, work_class, session = session_, result, work = std::move(work)]() mutable {
          if (session->is_stopped()) return;
          *result = work();
          if (!*result) return session->fail(result->error().message);
          result.reset();
          session->get_channel().post([this, id, work_class, session] {
            if (session->is_stopped()) return;
            if (work_class == WorkClass::kCounter) return callbacks_.extract(id).mapped()();
            runtime_.post_background(work_class, guard_task(std::move(callbacks_.extract(id).mapped())));
          });
        });
  }

  // These run `task` on the loop, unless the session has stopped by then.
  void post(Task task) { runtime_.post(guard_task(std::move(task))); }
  void schedule(Duration delay, Task task) { runtime_.schedule(delay, guard_task(std::move(task))); }

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] DiskSession& get_session() const { return *session_; }

 private:
  [[nodiscard]] Task guard_task(Task task) const {
    return [session = session_, task = std::move(task)] {
      if (!session->is_stopped()) task();
    };
  }

  Runtime& runtime_;
  std::shared_ptr<DiskSession> session_;
  std::unordered_map<uint64_t, Task> callbacks_;
  uint64_t next_id_ = 0;
};

}  // namespace twinstore
