#pragma once

#include "lab/command.h"

namespace twinstore {

void add_workload_command(CLI::App& app);
void add_check_command(CLI::App& app);

}  // namespace twinstore
