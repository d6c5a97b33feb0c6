#include "cli/termination.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

#include "cli/client_command.h"

namespace twinstore {
namespace {

// Constant while exit_with_message() is a signal handler. Empty, or ends with a newline.
std::string exit_advice;

constexpr int kNotDeferring = -1;
// 0 while a TerminationDeferral exists and has no signal.
std::atomic<int> deferred_signal = kNotDeferring;

void exit_with_message(int signal_number) {
  const std::string_view cause = signal_number == SIGPIPE
                                     ? "twinstore: broken pipe; the command may have taken effect\n"
                                     : "twinstore: interrupted\n";
  std::ignore = write(STDERR_FILENO, cause.data(), cause.size());
  std::ignore = write(STDERR_FILENO, exit_advice.data(), exit_advice.size());
  _exit(kExitOutcomeUnknown);
}

void defer_or_raise_signal(int signal_number) {
  if (int expected = 0; deferred_signal.compare_exchange_strong(expected, signal_number)) return;
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

void set_signal_handler(int signal_number, void (*handler)(int)) {
  // As under nohup, an ignored signal stays ignored.
  if (std::signal(signal_number, handler) == SIG_IGN) std::signal(signal_number, SIG_IGN);
}

}  // namespace

void set_termination_handler(void (*handler)(int)) {
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) set_signal_handler(signal_number, handler);
}

void exit_on_termination(std::string_view advice) {
  exit_advice = fmt::format("{}\n", advice);
  set_termination_handler(exit_with_message);
}

void exit_on_broken_pipe() { set_signal_handler(SIGPIPE, exit_with_message); }

std::string_view get_exit_advice() { return exit_advice; }

TerminationDeferral::TerminationDeferral() {
  deferred_signal = 0;
  set_termination_handler(defer_or_raise_signal);
}

TerminationDeferral::~TerminationDeferral() {
  if (const int signal_number = deferred_signal.exchange(kNotDeferring)) defer_or_raise_signal(signal_number);
}

}  // namespace twinstore
