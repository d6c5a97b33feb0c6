#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace twinstore {

// A cluster directory holds ca/ (the authority and the topology), client.json, and one directory per
// process with its configuration and credentials. All of them are private to their owner.

// Creates a cluster directory for a new cluster, and returns the names of its processes. It overwrites
// nothing, and on error removes what it has written. `output_directory` may exist.
Result<std::vector<std::string>> create_cluster_directory(const std::filesystem::path& topology_file,
                                                          const std::filesystem::path& output_directory);

// Replaces the certificates of the processes `names`, or of all if it is empty, and returns their names.
// The keys stay, so that one atomic file replacement renews a running process.
Result<std::vector<std::string>> renew_certificates(const std::filesystem::path& cluster_directory,
                                                    std::vector<std::string> names, int valid_days);

}  // namespace twinstore
