#pragma once

// Appends additions to the text of a topology file. The cluster map decides which hardware exists and which
// ids and names it has. A file may lack an addition that was interrupted, and may have one that `controller
// recover` lost.

#include <string>
#include <vector>

#include "common/topology.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

// The ids from here on stand in for those that the cluster map has yet to assign.
inline constexpr DiskId kFirstProvisionalDiskId = kMaxNodeCount * kMaxDisksPerNode * 3 / 4;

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
  // The number in the first disk's name. 0: the one after the file's last.
  size_t first_disk_number = 0;
};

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

// These return a table to append to a topology file.
std::string format_addition(const Addition& addition, NodeId node, DiskId first_disk);
std::string format_controller_addition(const ControllerAddition& addition, PeerId id);

struct ExtendedTopology {
  // The former text, in which the additions that conflict with the new table are comments.
  std::string base_text;
  Topology topology;
  // The nodes of those additions.
  std::vector<std::string> dropped_nodes{};
};

// Parses the valid topology `text` followed by `table`. If they conflict, it drops the latest additions of
// which `status` has nothing, as far as that resolves the conflict.
Result<ExtendedTopology> extend_topology(const std::string& text, const std::string& table,
                                         std::string_view file_name, const v1::GetStatusResponse& status);

// The two digits that end a disk's name.
size_t get_disk_number(const std::string& name);

// Makes the disks of `table`, with which `extended` ends, start at `addition.first_disk_number`. A disk's
// name follows from its position, so it inserts a table of disks that no map has, and that no node therefore
// opens.
Result<ExtendedTopology> skip_disk_names(ExtendedTopology extended, const std::string& table,
                                         std::string_view file_name, const Addition& addition);

}  // namespace twinstore
