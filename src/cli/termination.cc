#include "cli/termination.h"

#include <unistd.h>

#include <atomic>
#include <csignal>

#include "cli/client_command.h"

namespace twinstore {
namespace {

// Constant while exit_with_message() is a signal handler.
std::string exit_message;

constexpr int kNotDeferring = -1;
// 0 while a TerminationDeferral exists and has no signal.
std::atomic<int> deferred_signal = kNotDeferring;

void exit_with_message(int /*signal_number*/) {
  std::ignore = write(STDERR_FILENO, exit_message.data(), exit_message.size());
  _exit(kExitOutcomeUnknown);
}

void defer_or_raise_signal(int signal_number) {
  if (int expected = 0; deferred_signal.compare_exchange_strong(expected, signal_number)) return;
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

void set_termination_handler(void (*handler)(int)) {
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    // As under nohup, an ignored signal stays ignored.
    if (std::signal(signal_number, handler) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
}

void exit_on_termination(std::string_view advice) {
  exit_message = fmt::format("twinstore: interrupted\n{}\n", advice);
  set_termination_handler(exit_with_message);
}

TerminationDeferral::TerminationDeferral() {
  deferred_signal = 0;
  set_termination_handler(defer_or_raise_signal);
}

TerminationDeferral::~TerminationDeferral() {
  if (const int signal_number = deferred_signal.exchange(kNotDeferring)) defer_or_raise_signal(signal_number);
}

}  // namespace twinstore
