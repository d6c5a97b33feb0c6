#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/runtime.h"
#include "lab/posix.h"

namespace twinstore {

// A running lab process and its children. A pid file names the leader by pid and start time, and signals go
// through pidfds, so an unrelated process that reuses a pid is never signalled.
class ProcessGroup {
 public:
  // Runs `arguments` in a new session, on `cpus` (empty: any), appending its output to `log_file`. The
  // program is executed only after `pid_file` is written, so it cannot escape tracking if the caller dies.
  static Result<> start(const std::vector<std::string>& arguments, const std::vector<int>& cpus,
                        const std::filesystem::path& log_file, const std::filesystem::path& pid_file);
  // Absent if the leader has exited.
  static std::optional<ProcessGroup> find(const std::filesystem::path& pid_file);
  // Cheaper than find(), which also lists the children.
  static bool is_running(const std::filesystem::path& pid_file) { return find_leader(pid_file).has_value(); }

  // The leader is first.
  [[nodiscard]] std::vector<pid_t> get_pids() const;
  void signal_leader(int signal_number) const;
  void signal_all(int signal_number) const;
  // Returns false if a process is still running after `timeout`.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;
  // True when SIGSTOP has taken effect on every thread.
  [[nodiscard]] bool is_stopped() const;
  // True when the leader catches `signal_number`. Until then the signal would kill it.
  [[nodiscard]] bool is_signal_handled(int signal_number) const;
  // The link targets under /proc/PID/fd: paths, and "socket:[INODE]".
  [[nodiscard]] std::vector<std::string> list_open_files() const;

 private:
  struct Member {
    pid_t pid;
    Descriptor pidfd;
  };

  static std::optional<Member> find_leader(const std::filesystem::path& pid_file);

  std::vector<Member> members_;
};

Descriptor open_pidfd(pid_t pid);
// A negative `timeout` waits forever.
bool wait_for_pidfd(const Descriptor& pidfd, Duration timeout);

}  // namespace twinstore
