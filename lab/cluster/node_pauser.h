#pragma once

#include <thread>
#include <vector>

#include "lab/cluster/lab_layout.h"

namespace twinstore {

// Returns threads that stop each node at random for LabOptions::pause_percent of the time, or none if that is
// 0. `layout` outlives them.
std::vector<std::jthread> start_node_pausers(const LabLayout& layout);

}  // namespace twinstore
