#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "common/settings.h"

namespace twinstore {

inline constexpr size_t kMaxNodeCount = 1000;
inline constexpr size_t kMaxDisksPerNode = 99;
// The ids of removed controllers stay in the cluster map, so their number is bounded.
inline constexpr PeerId kLastControllerId = kFirstControllerId + 999;
inline constexpr std::string_view kWitnessSiteName = "witness";
// `twinstore init` writes this directory beside those of the processes, so no process may have its name.
inline constexpr std::string_view kCaDirectoryName = "ca";

// Only controllers' certificates have this DNS name, so that etcd can refuse those of nodes.
inline constexpr std::string_view kControllerDnsName = "controller.twinstore";

struct DiskSpec {
  DiskId id = 0;
  // Such as "north-03-d07".
  std::string name;
  // Such as "north-g3".
  std::string group;
  // A relative path is relative to the directory of the node's config.toml.
  std::filesystem::path directory;
  // A fast device beside hard disks. It holds the node's copies of commit logs, and no volume.
  bool is_commit_log_disk = false;
};

// All addresses are host:port, with an IPv6 host in brackets.
struct ProcessSpec {
  PeerId id = 0;
  std::string name;
  SiteId site = 0;
  std::string peer_address;
};

struct NodeSpec : ProcessSpec {
  std::string client_address;
  std::vector<DiskSpec> disks;
  // Empty unless the file names the node's machine. See Topology::list_machine_names().
  std::string machine;
  // Equal for the nodes that divide the memory sizes which the file states: those of one named machine, or a
  // node and those that were split from it.
  std::string origin;
};

struct ControllerSpec : ProcessSpec {
  std::string etcd_client_address;
  std::string etcd_peer_address;
  // The address that etcd binds, if a proxy or NAT owns `etcd_peer_address`. By default they are equal.
  std::string etcd_peer_listen_address;
  // Holds etcd's data. A relative path is relative to the directory of the controller's config.toml.
  std::filesystem::path data_directory;
};

struct KeyspaceSpec {
  std::string name;
  // Absent: ownership is spread over both sites.
  std::optional<SiteId> home_site;
  uint32_t volume_count = 0;
};

struct StorageSpec {
  // Per NodeSpec::origin, shared by its disks. 0 sizes them from the machine's memory.
  uint64_t cache_bytes = 0;
  uint64_t write_buffer_bytes = 0;
  // Per disk. 0 selects the default of StorageOptions.
  uint64_t capacity_bytes = 0;
  uint64_t log_retention_bytes = 0;
  // A name that parse_disk_mode() accepts.
  std::string disk_mode = "real";
};

// A validated topology file with its defaults filled in. docs/deployment.md describes the format.
// Node, disk and controller ids follow the order of the file, with [[nodes]] before [[machines]].
// [[additions]] and [[controller_additions]] name theirs. Removed hardware stays in the file.
struct Topology {
  std::vector<std::string> site_names;
  uint32_t copies_per_site = 2;
  SiteId preferred_site = 0;
  std::vector<NodeSpec> nodes;
  std::vector<ControllerSpec> controllers;
  std::vector<KeyspaceSpec> keyspaces;
  FileSettings settings;
  StorageSpec storage;
  // The file in which a node logs who read which key. The log is off by default: the file grows by
  // about 200 bytes a read, and a node that cannot write it refuses reads. Turn it on where look-ups must be
  // accounted for (journal/decisions/token-limits.md).
  std::string read_log_path;

  // These return null if there is none.
  [[nodiscard]] const NodeSpec* find_node(std::string_view name) const;
  [[nodiscard]] const ControllerSpec* find_controller(std::string_view name) const;
  // The result of name_machines() for each of `nodes`.
  [[nodiscard]] std::vector<std::string> list_machine_names() const;
  // The nodes, then the controllers.
  [[nodiscard]] std::vector<const ProcessSpec*> list_processes() const;
};

// Errors name `file_name`, the line and the field.
Result<Topology> parse_topology(std::string_view text, std::string_view file_name);
// The valid topology `text` without the settings that the cluster map holds.
std::string remove_cluster_settings(std::string_view text);

}  // namespace twinstore
