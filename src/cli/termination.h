#pragma once

// How commands react to SIGHUP, SIGINT and SIGTERM.

#include <string_view>

namespace twinstore {

void set_termination_handler(void (*handler)(int));

// From now on a signal prints `advice` to standard error, and exits with kExitOutcomeUnknown.
void exit_on_termination(std::string_view advice);

// While it exists, the first signal waits for its destruction. A second signal ends the process at once.
class TerminationDeferral {
 public:
  TerminationDeferral();
  ~TerminationDeferral();
  TerminationDeferral(const TerminationDeferral&) = delete;
  TerminationDeferral& operator=(const TerminationDeferral&) = delete;
};

}  // namespace twinstore
