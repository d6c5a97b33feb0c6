#pragma once

#include "common/process_config.h"

namespace twinstore {

// Checks what etcd needs of its machine: the supported version, and free ports. A failure says nothing about
// the member's data. Blocks while `etcd --version` runs.
Result<> check_etcd_environment(const ProcessConfig& config);

}  // namespace twinstore
