#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "common/tls_files.h"
#include "common/topology.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Files in a process's directory, beside config.toml. The CA directory also holds the first two.
inline constexpr std::string_view kTopologyFileName = "topology.toml";
inline constexpr std::string_view kCaFileName = "ca.pem";
inline constexpr std::string_view kCrlFileName = "crl.pem";
inline constexpr std::string_view kConfigFileName = "config.toml";
inline constexpr std::string_view kStateFileName = "state";

// The config.toml of one node or controller, with the topology.toml beside it.
struct ProcessConfig {
  // Absolute.
  std::filesystem::path directory;
  // Names a node or a controller of `topology`.
  std::string name;
  std::string cluster_id;
  // SHA-256 of the first admin token, 32 bytes.
  std::string admin_token_hash;
  // Maps an address of the topology to the address that this process dials instead.
  std::map<std::string, std::string> dial_overrides;
  // Maps an address of this process to the address that it binds instead.
  std::map<std::string, std::string> listen_overrides;
  Topology topology;

  [[nodiscard]] const ProcessSpec& get_process() const;
  [[nodiscard]] std::string get_listen_address(const std::string& address) const;
};

// The certificate is valid as server and as client, for the hosts of all of the process's addresses.
TlsFiles get_tls_files(const std::filesystem::path& process_directory);

Result<ProcessConfig> load_process_config(const std::filesystem::path& config_file);
// The text of config.toml. It ends with the [dial_overrides] table, so lines can be appended to that.
std::string format_process_config(const ProcessConfig& config);

// ControllerOptions::initial_map: a complete update of revision 1, without volumes or hashes.
wire::MapUpdate make_initial_map(const ProcessConfig& config);

}  // namespace twinstore
