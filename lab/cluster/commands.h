#pragma once

#include "lab/command.h"

namespace twinstore {

// Adds up, down, fault and the internal link command.
void add_cluster_commands(CLI::App& app);

}  // namespace twinstore
