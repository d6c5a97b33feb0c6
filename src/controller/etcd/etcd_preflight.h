#pragma once

#include "common/process_config.h"

namespace twinstore {

// Checks what etcd needs of its machine: the supported version, free ports and free space. A failure says
// nothing about the member's data. Blocks while `etcd --version` runs.
Result<> check_etcd_environment(const ProcessConfig& config);

// Fails unless the file system of the data directory has `required_bytes` available.
Result<> check_free_space(const ProcessConfig& config, uintmax_t required_bytes);

}  // namespace twinstore
