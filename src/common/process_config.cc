#include "common/process_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/address.h"
#include "common/check.h"
#include "common/files.h"
#include "common/map_settings.h"
#include "common/toml_reader.h"

namespace twinstore {
namespace {

std::map<std::string, std::string> read_overrides(TomlReader table) {
  std::map<std::string, std::string> overrides;
  for (const std::string& key : table.list_keys()) {
    if (const Result<Address> address = parse_address(key); !address) {
      table.fail_field(key, address.error().message);
    }
    overrides[key] = table.get_address(key);
  }
  return overrides;
}

void describe_process(const ProcessSpec& process, wire::NodeInfo& info) {
  info.set_id(process.id);
  info.set_name(process.name);
  info.set_site(process.site);
  info.set_peer_address(process.peer_address);
}

}  // namespace

const ProcessSpec& ProcessConfig::get_process() const {
  const ProcessSpec* process = topology.find_node(name);
  if (!process) process = topology.find_controller(name);
  TWINSTORE_CHECK(process != nullptr);
  return *process;
}

std::string ProcessConfig::get_listen_address(const std::string& address) const {
  const auto entry = listen_overrides.find(address);
  return entry == listen_overrides.end() ? address : entry->second;
}

TlsFiles get_tls_files(const std::filesystem::path& process_directory) {
  return {process_directory / kCaFileName, process_directory / "certificate.pem",
          process_directory / "key.pem", process_directory / kCrlFileName};
}

Result<ProcessConfig> load_process_config(const std::filesystem::path& config_file) {
  const Result<std::string> text = read_file(config_file);
  if (!text) return tl::unexpected(text.error());
  ProcessConfig config;
  config.directory = std::filesystem::absolute(config_file).parent_path();

  const std::filesystem::path topology_file = config.directory / kTopologyFileName;
  Result<Topology> topology = read_file(topology_file).and_then([&](const std::string& topology_text) {
    return parse_topology(topology_text, topology_file.string());
  });
  if (!topology) return tl::unexpected(topology.error());
  config.topology = std::move(*topology);

  const auto read_root = [&](TomlReader& root) {
    config.name = root.get_string("name");
    if (!config.topology.find_node(config.name) && !config.topology.find_controller(config.name)) {
      root.fail_field("name",
                      fmt::format("{:?} is not a process in {}", config.name, topology_file.string()));
    }
    config.cluster_id = root.get_string("cluster_id");
    const std::string hash = root.get_string("admin_token_sha256");
    if (hash.size() != 64 || !std::ranges::all_of(hash, absl::ascii_isxdigit)) {
      root.fail_field("admin_token_sha256", "expected 64 hexadecimal digits");
    }
    config.admin_token_hash = absl::HexStringToBytes(hash);
    config.listen_overrides = read_overrides(root.get_table("listen_overrides"));
    config.dial_overrides = read_overrides(root.get_table("dial_overrides"));
  };
  return read_toml(*text, config_file.string(), read_root).map([&] { return std::move(config); });
}

std::string format_process_config(const ProcessConfig& config) {
  std::string text =
      fmt::format("version = 1\nname = {:?}\ncluster_id = {:?}\nadmin_token_sha256 = \"{}\"\n", config.name,
                  config.cluster_id, absl::BytesToHexString(config.admin_token_hash));
  const auto append_overrides = [&](std::string_view verb, const auto& overrides) {
    text +=
        fmt::format("\n# \"address in the topology\" = \"address to {0} instead\"\n[{0}_overrides]\n", verb);
    for (const auto& [from, to] : overrides) text += fmt::format("{:?} = {:?}\n", from, to);
  };
  append_overrides("listen", config.listen_overrides);
  append_overrides("dial", config.dial_overrides);
  return text;
}

wire::MapUpdate make_initial_map(const ProcessConfig& config) {
  const Topology& topology = config.topology;
  wire::MapUpdate map;
  map.set_revision(1);
  map.set_is_complete(true);

  wire::ClusterSettings& settings = *map.mutable_settings();
  settings.set_cluster_id(config.cluster_id);
  for (const std::string& name : topology.site_names) settings.add_site_names(name);
  settings.set_copies_per_site(topology.copies_per_site);
  settings.set_preferred_site(topology.preferred_site);
  store_settings(topology.settings.values, map.revision(), settings);
  for (const ControllerSpec& controller : topology.controllers) {
    describe_process(controller, *settings.add_controllers());
  }
  VolumeId next_volume = 1;
  for (const KeyspaceSpec& keyspace : topology.keyspaces) {
    wire::KeyspaceInfo& info = *settings.add_keyspaces();
    info.set_name(keyspace.name);
    if (keyspace.home_site) info.set_home_site(*keyspace.home_site);
    info.set_first_volume(next_volume);
    info.set_volume_count(keyspace.volume_count);
    next_volume += keyspace.volume_count;
  }
  wire::TokenInfo& token = *settings.add_tokens();
  token.set_name("admin");
  token.set_hash(config.admin_token_hash);
  token.set_role(wire::ROLE_ADMIN);

  for (const NodeSpec& node : topology.nodes) {
    wire::NodeInfo& node_info = *map.add_nodes();
    describe_process(node, node_info);
    node_info.set_client_url("https://" + node.client_address);
    node_info.set_machine(node.machine);
    for (const DiskSpec& disk : node.disks) {
      wire::DiskInfo& info = *map.add_disks();
      info.set_id(disk.id);
      info.set_name(disk.name);
      info.set_node(node.id);
      info.set_group(disk.group);
    }
  }
  return map;
}

}  // namespace twinstore
