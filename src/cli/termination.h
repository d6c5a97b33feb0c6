#pragma once

// How commands react to SIGHUP, SIGINT and SIGTERM, and to SIGPIPE.

#include <string_view>

namespace twinstore {

void set_termination_handler(void (*handler)(int));

// From now on a signal prints `advice` to standard error, and exits with kExitOutcomeUnknown.
void exit_on_termination(std::string_view advice);
// From now on SIGPIPE does the same, with the advice of exit_on_termination() if there is any.
void exit_on_broken_pipe();
// That advice and a newline, or an empty string.
std::string_view get_exit_advice();

// While it exists, the first signal waits for its destruction. A second signal ends the process at once.
class TerminationDeferral {
 public:
  TerminationDeferral();
  ~TerminationDeferral();
  TerminationDeferral(const TerminationDeferral&) = delete;
  TerminationDeferral& operator=(const TerminationDeferral&) = delete;
};

}  // namespace twinstore
