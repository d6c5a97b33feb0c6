#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/topology.h"
#include "net/topology_extension.h"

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

// Adds every certificate ever issued to the process `name` to the revocation list in ca/ and in each process
// directory, and gives the process a new key and certificate. Returns the names of all processes.
Result<std::vector<std::string>> revoke_certificates(const std::filesystem::path& cluster_directory,
                                                     const std::string& name, bool is_dry_run);

// The topology of ca/, which has every addition.
Result<Topology> read_cluster_topology(const std::filesystem::path& cluster_directory);

// The calls by which a change of the cluster directory reaches the cluster map.
struct AdditionRegistrar {
  std::function<Result<v1::GetStatusResponse>()> get_status;
  std::function<Result<v1::ChangeResponse>(const v1::AddDisksRequest&)> add_disks;
};

// Checks all `additions` together, and only then has the map assign the ids of each. It records each in the
// topologies of ca/, of the node, whose directory is created if it is new, and of the nodes that then divide
// their memory with it. Returns the replies. An error after the first change of the map is kUnknown, and the
// same command then completes it.
Result<std::vector<v1::ChangeResponse>> extend_cluster_directory(
    const std::filesystem::path& cluster_directory, std::vector<Addition> additions, bool is_dry_run,
    const AdditionRegistrar& registrar);

using ControllerRegistrar = std::function<Result<v1::ChangeResponse>(const v1::AddControllerRequest&)>;

// As extend_cluster_directory(), for a new controller.
Result<v1::ChangeResponse> add_controller_directory(const std::filesystem::path& cluster_directory,
                                                    ControllerAddition addition, bool is_dry_run,
                                                    const ControllerRegistrar& register_controller);

}  // namespace twinstore
