#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace twinstore {

struct ChildProcessOptions {
  // The program, looked up in PATH unless it contains '/', and its arguments.
  std::vector<std::string> arguments;
  // Standard output and standard error are appended to this file.
  std::filesystem::path log_path;
  // NAME=VALUE entries. Absent: the parent's environment.
  std::optional<std::vector<std::string>> environment;
  // False: the child stays in the parent's process group, and receives SIGKILL when the *thread* that
  // started it ends or its ChildProcess is destroyed. True: it leads a new session and outlives both.
  bool is_detached = false;
};

// A child process that inherits no file descriptor, signal mask or ignored signal. Not thread-safe.
class ChildProcess {
 public:
  // Fails if the log cannot be opened or the program cannot be executed.
  static Result<std::unique_ptr<ChildProcess>> start(const ChildProcessOptions& options);

  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Kills and reaps a child that is not detached.
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // Does nothing once the child has been reaped, so a reused process id is never signalled.
  void send_signal(int signal_number);
  // The exit code, or 128 plus the terminating signal; absent while the child runs. Does not block.
  std::optional<int> poll_exit_code();
  int wait_for_exit();

 private:
  ChildProcess(pid_t pid, bool is_detached) : pid_(pid), is_detached_(is_detached) {}
  void reap_child(int wait_flags);

  pid_t pid_;
  bool is_detached_;
  std::optional<int> exit_code_;
};

}  // namespace twinstore
