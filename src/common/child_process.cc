#include "common/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <system_error>

#include "common/check.h"

namespace twinstore {
namespace {

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between fork and exec, so it must not allocate. Returns only on failure, with errno set.
void execute_child(const ChildProcessOptions& options, pid_t parent, char* const* arguments,
                   char* const* environment) {
  if (options.is_detached) {
    if (setsid() < 0) return;
  } else if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) {
    return;
  }
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) signal(signal_number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);

  const int input = open("/dev/null", O_RDONLY);
  if (input < 0 || dup2(input, STDIN_FILENO) < 0) return;
  const int log = open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0640);
  if (log < 0 || dup2(log, STDOUT_FILENO) < 0 || dup2(log, STDERR_FILENO) < 0) return;
  if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) != 0) return;
  execvpe(arguments[0], arguments, environment);
}

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::start(const ChildProcessOptions& options) {
  TWINSTORE_CHECK(!options.arguments.empty());
  const auto make_start_error = [&](int error_number) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot start {} with log file {}: {}",
                      options.arguments[0], options.log_path.string(),
                      std::generic_category().message(error_number));
  };
  const std::vector<char*> arguments = make_pointer_array(options.arguments);
  std::vector<char*> environment;
  if (options.environment) environment = make_pointer_array(*options.environment);

  // A successful exec closes the pipe; a failed one sends errno through it.
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return make_start_error(errno);
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid == 0) {
    execute_child(options, parent, arguments.data(), options.environment ? environment.data() : environ);
    const int error_number = errno;
    std::ignore = write(error_pipe[1], &error_number, sizeof error_number);
    _exit(127);
  }
  int error_number = pid < 0 ? errno : 0;
  close(error_pipe[1]);
  std::ignore = TEMP_FAILURE_RETRY(read(error_pipe[0], &error_number, sizeof error_number));
  close(error_pipe[0]);
  if (pid < 0) return make_start_error(error_number);

  std::unique_ptr<ChildProcess> child(new ChildProcess(pid, options.is_detached));
  if (error_number == 0) return child;
  child->wait_for_exit();
  return make_start_error(error_number);
}

ChildProcess::~ChildProcess() {
  if (is_detached_) return;
  send_signal(SIGKILL);
  reap_child(0);
}

void ChildProcess::send_signal(int signal_number) {
  if (!poll_exit_code()) kill(pid_, signal_number);
}

std::optional<int> ChildProcess::poll_exit_code() {
  reap_child(WNOHANG);
  return exit_code_;
}

int ChildProcess::wait_for_exit() {
  reap_child(0);
  return *exit_code_;
}

void ChildProcess::reap_child(int wait_flags) {
  if (exit_code_) return;
  int status = 0;
  const pid_t reaped = TEMP_FAILURE_RETRY(waitpid(pid_, &status, wait_flags));
  TWINSTORE_CHECK(reaped >= 0);
  if (reaped == pid_) exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace twinstore
