#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/topology.h"
#include "twinstore/v1/admin.pb.h"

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

// Disks for a node of the topology, or for a new node if `site` is set.
struct Addition {
  std::string node_name;
  std::string site;
  std::string peer_address;
  std::string client_address;
  // Empty: the group of the node's last disk.
  std::string disk_group;
  // Directories, or the names of disks of `source_node`.
  std::vector<std::string> disks;
  // These are optional, and only for a new node. See v1::AddDisksRequest.
  std::string machine{};
  std::string source_node{};
};

// The topology of ca/, which has every addition.
Result<Topology> read_cluster_topology(const std::filesystem::path& cluster_directory);

// Registers an addition in the cluster map and returns the reply; its `map_revision` is 0 in a dry run.
using AdditionRegistrar = std::function<Result<v1::ChangeResponse>(v1::AddDisksRequest)>;

// Validates `addition` against the topology, has `register_addition` assign its ids, and then records it in
// the topologies of ca/, of the node, whose directory is created if it is new, and of the nodes that then
// divide their memory with it. If it is interrupted, the same call completes it.
Result<v1::ChangeResponse> extend_cluster_directory(const std::filesystem::path& cluster_directory,
                                                    const Addition& addition,
                                                    const AdditionRegistrar& register_addition);

struct ControllerAddition {
  std::string name;
  // Empty: the site of `predecessor`.
  std::string site;
  std::string peer_address;
  std::string etcd_peer_address;
  std::string etcd_client_address;
  // Empty: the topology's default.
  std::string data_directory;
  // The controller that the new one replaces, if any.
  std::string predecessor;
};

using ControllerRegistrar = std::function<Result<v1::ChangeResponse>(v1::AddControllerRequest)>;

// As extend_cluster_directory(), for a new controller.
Result<v1::ChangeResponse> add_controller_directory(const std::filesystem::path& cluster_directory,
                                                    ControllerAddition addition,
                                                    const ControllerRegistrar& register_controller);

}  // namespace twinstore
