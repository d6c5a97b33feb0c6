#pragma once

#include "lab/command.h"

namespace twinstore {

// Adds `fill`, which stores generated records as fast as a cluster accepts them.
void add_fill_command(CLI::App& app);

}  // namespace twinstore
