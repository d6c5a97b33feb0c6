#pragma once

#include "common/runtime.h"

namespace twinstore {

// Returns a task that replaces the process with a new run of its command line, with the CPUs that the calling
// thread has now. Like a crash, it runs no destructor. The process keeps its id, so it needs no supervisor.
Task create_process_restarter();

}  // namespace twinstore
