#include "common/topology.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <sstream>

#include "common/address.h"
#include "common/text.h"
#include "common/toml_reader.h"

namespace twinstore {
namespace {

constexpr int64_t kMaxVolumeCount = 65536;
// About 7 GB a volume at the full size of 30 TB.
constexpr size_t kFullVolumeCount = 4096;
constexpr size_t kFullDiskCount = 576;

// Names appear in paths, certificates and keys, so their alphabet is narrow.
void check_name(const TomlReader& table, const std::string& key, const std::string& name) {
  if (!is_valid_name(name)) {
    table.fail_field(key, fmt::format("{:?} must be 1 to {} letters, digits, '-' or '_', and start with a "
                                      "letter or digit",
                                      name, kMaxNameBytes));
  }
}

class TopologyParser {
 public:
  explicit TopologyParser(Topology& topology) : topology_(topology) {}

  void read_root(TomlReader& root) {
    read_sites(root);
    topology_.copies_per_site = root.get_integer("copies_per_site", 1, 2, topology_.copies_per_site);
    topology_.preferred_site = root.get_choice("preferred_site", topology_.site_names, 0);
    read_nodes(root);
    read_controllers(root);
    read_keyspaces(root);
    for (TomlReader& table : root.get_tables("additions")) read_addition(table);
    for (TomlReader& table : root.get_tables("controller_additions")) read_controller_addition(table);
    read_settings(root);
  }

 private:
  // Records that the field `key` uses `description`, which no other field may use.
  void claim_value(const TomlReader& table, const std::string& key, const std::string& description) {
    const auto [entry, is_new] = claims_.emplace(description, table.get_field_path(key));
    if (!is_new) table.fail_field(key, fmt::format("{} is already used by {}", description, entry->second));
  }

  std::string read_unique_name(TomlReader& table, std::string_view kind) {
    std::string name = table.get_string("name");
    check_name(table, "name", name);
    claim_value(table, "name", fmt::format("{} name {:?}", kind, name));
    return name;
  }

  std::string read_unique_address(TomlReader& table, const std::string& key) {
    std::string address = table.get_address(key);
    const std::string host = parse_address(address)->host;
    if (host == "0.0.0.0" || host == "::") {
      table.fail_field(key, fmt::format("other processes cannot dial {}; to bind it, use listen_overrides in "
                                        "the process's config.toml",
                                        host));
    }
    claim_value(table, key, fmt::format("address {}", address));
    return address;
  }

  void read_process(TomlReader& table, const std::vector<std::string>& site_names, ProcessSpec& process) {
    process.name = read_unique_name(table, "process");
    if (process.name == kCaDirectoryName) table.fail_field("name", "\"ca\" is reserved");
    process.site = table.get_choice("site", site_names);
    process.peer_address = read_unique_address(table, "peer_address");
  }

  void read_sites(TomlReader& root) {
    std::vector<std::string>& names = topology_.site_names;
    for (const toml::node& element : root.get_array("sites")) {
      names.push_back(element.value_or(std::string()));
      check_name(root, "sites", names.back());
    }
    if (names.size() != 2 || names[0] == names[1] || std::ranges::count(names, kWitnessSiteName) > 0) {
      root.fail_field("sites", "expected two different names, neither of them \"witness\"");
    }
  }

  void read_nodes(TomlReader& root) {
    const size_t group_count = root.get_integer("disk_groups_per_site", 2, 1000, 4);
    std::vector<TomlReader> tables = root.get_tables("nodes");
    if (tables.size() > kMaxNodeCount) {
      root.fail_field("nodes", fmt::format("{} nodes exceed the limit of {}", tables.size(), kMaxNodeCount));
    }
    std::array<size_t, 2> node_counts{};
    for (TomlReader& table : tables) {
      NodeSpec& node = topology_.nodes.emplace_back();
      node.id = topology_.nodes.size();
      read_node(table, node);
      ++node_counts[node.site];
    }
    std::array<size_t, 2> next_indexes{};
    for (NodeSpec& node : topology_.nodes) {
      // A node lies in one group, unless the site has fewer nodes than groups.
      std::vector<std::string> groups;
      for (size_t group = next_indexes[node.site]++ % group_count; group < group_count;
           group += node_counts[node.site]) {
        groups.push_back(fmt::format("{}-g{}", topology_.site_names[node.site], group + 1));
      }
      read_disks(tables[node.id - 1], groups, node);
      tables[node.id - 1].reject_unknown_keys();
    }
    for (SiteId site = 0; site < 2; ++site) check_site(root, site, node_counts[site]);
  }

  // The controller assigned an addition's ids, so they do not depend on its position in the file.
  void read_addition(TomlReader& table) {
    auto node = std::ranges::find(topology_.nodes, table.get_string("name"), &NodeSpec::name);
    if (table.has_key("node_id")) {
      node = topology_.nodes.emplace(topology_.nodes.end());
      node->id = table.get_integer("node_id", 1, kFirstControllerId - 1);
      read_node(table, *node);
    } else if (node == topology_.nodes.end()) {
      table.fail_field("name", "expected the name of a node");
    }
    next_disk_id_ = table.get_integer("first_disk_id", 1, kMaxNodeCount * kMaxDisksPerNode);
    const std::string group = node->disks.empty() ? table.get_string("disk_group") : node->disks.back().group;
    read_disks(table, {group}, *node);
    table.reject_unknown_keys();
  }

  void read_node(TomlReader& table, NodeSpec& node) {
    read_process(table, topology_.site_names, node);
    node.client_address = read_unique_address(table, "client_address");
    claim_value(table, "name", fmt::format("node id {}", node.id));
  }

  void read_disks(TomlReader& table, const std::vector<std::string>& default_groups, NodeSpec& node) {
    const toml::array& elements = table.get_array("disks");
    if (elements.empty() || node.disks.size() + elements.size() > kMaxDisksPerNode) {
      table.fail_field("disks", fmt::format("expected 1 to {} disks", kMaxDisksPerNode));
    }
    for (size_t index = 0; index < elements.size(); ++index) {
      DiskSpec& disk = node.disks.emplace_back();
      disk.id = next_disk_id_++;
      claim_value(table, "disks", fmt::format("disk id {}", disk.id));
      disk.name = fmt::format("{}-d{:02}", node.name, node.disks.size());
      disk.group = table.get_string("disk_group", default_groups[index % default_groups.size()]);
      if (const toml::table* fields = elements[index].as_table()) {
        TomlReader disk_table(*fields, table.get_field_path(fmt::format("disks[{}]", index)));
        disk.directory = disk_table.get_string("directory");
        disk.group = disk_table.get_string("group", disk.group);
        disk.is_commit_log_disk = disk_table.get_choice("holds", {"all", "commit-logs"}, 0) == 1;
        disk_table.reject_unknown_keys();
      } else {
        disk.directory = elements[index].value_or(std::string());
        if (disk.directory.empty()) table.fail_field("disks", "expected non-empty strings or tables");
      }
      check_name(table, table.has_key("disk_group") ? "disk_group" : "disks", disk.group);
      if (group_sites_.emplace(disk.group, node.site).first->second != node.site) {
        table.fail_field("disks", fmt::format("disk group {:?} is in both sites", disk.group));
      }
      const std::string location =
          disk.directory.is_absolute() ? parse_address(node.peer_address)->host : "node " + node.name;
      claim_value(
          table, "disks",
          fmt::format("directory {} on {}", (disk.directory / "").lexically_normal().string(), location));
    }
  }

  void check_site(const TomlReader& root, SiteId site, size_t node_count) const {
    std::set<std::string> groups;
    for (const NodeSpec& node : topology_.nodes) {
      for (const DiskSpec& disk : node.disks) {
        if (node.site == site && !disk.is_commit_log_disk) groups.insert(disk.group);
      }
    }
    const size_t group_count = groups.size();
    // Even with one copy per site, a surviving site needs two failure domains to take writes.
    if (node_count < 2 || group_count < 2) {
      root.fail_field("nodes", fmt::format("site {} has {} nodes and {} disk groups; it needs at least 2 of "
                                           "each to take writes while the other site is down",
                                           topology_.site_names[site], node_count, group_count));
    }
  }

  void read_controller(TomlReader& table, PeerId id) {
    std::vector<std::string> site_names = topology_.site_names;
    site_names.emplace_back(kWitnessSiteName);
    ControllerSpec& controller = topology_.controllers.emplace_back();
    controller.id = id;
    read_process(table, site_names, controller);
    claim_value(table, "name", fmt::format("controller id {}", id));
    controller.etcd_client_address = table.get_address("etcd_client_address");
    if (!is_loopback_address(parse_address(controller.etcd_client_address)->host)) {
      table.fail_field("etcd_client_address",
                       fmt::format("{} is not a loopback address, such as 127.0.0.1:2379",
                                   controller.etcd_client_address));
    }
    // Only the controller itself dials this address, so different hosts may repeat a loopback address.
    claim_value(table, "etcd_client_address",
                fmt::format("address {} on {}", controller.etcd_client_address,
                            parse_address(controller.peer_address)->host));
    controller.etcd_peer_address = read_unique_address(table, "etcd_peer_address");
    controller.etcd_peer_listen_address =
        table.get_address("etcd_peer_listen_address", controller.etcd_peer_address);
    controller.data_directory = table.get_string("data_directory", "etcd");
    table.reject_unknown_keys();
  }

  void read_controllers(TomlReader& root) {
    std::array<int, 3> counts{};
    for (TomlReader& table : root.get_tables("controllers")) {
      read_controller(table, kFirstControllerId + topology_.controllers.size());
      ++counts[topology_.controllers.back().site];
    }
    // A second witness would raise the quorum without letting it survive another failure.
    if (counts != std::array{2, 2, 1} && counts != std::array{2, 2, 3}) {
      root.fail_field("controllers",
                      fmt::format("expected 2 in {}, 2 in {} and 1 or 3 with site \"witness\"; found {}",
                                  topology_.site_names[0], topology_.site_names[1], fmt::join(counts, ", ")));
    }
  }

  void read_controller_addition(TomlReader& table) {
    read_controller(table, table.get_integer("id", kFirstControllerId, kLastControllerId));
  }

  void read_keyspaces(TomlReader& root) {
    const size_t total =
        std::clamp<size_t>(size_t{next_disk_id_ - 1} * kFullVolumeCount / kFullDiskCount, 8, kMaxVolumeCount);
    std::vector<TomlReader> tables = root.get_tables("keyspaces");
    if (tables.empty()) {
      if (std::ranges::count(topology_.site_names, "state") > 0) {
        root.fail_field("sites", "a site named \"state\" needs explicit [[keyspaces]]");
      }
      const uint32_t home_count = total * 3 / 8;
      topology_.keyspaces = {{topology_.site_names[0], 0, home_count},
                             {topology_.site_names[1], 1, home_count},
                             {"state", std::nullopt, static_cast<uint32_t>(total - 2 * home_count)}};
    }
    int64_t volume_count = 0;
    for (TomlReader& table : tables) {
      KeyspaceSpec& keyspace = topology_.keyspaces.emplace_back();
      keyspace.name = read_unique_name(table, "keyspace");
      const SiteId home_site = table.get_choice("home_site", topology_.site_names, kWitnessSite);
      if (home_site != kWitnessSite) keyspace.home_site = home_site;
      keyspace.volume_count =
          table.get_integer("volume_count", 1, kMaxVolumeCount, std::max<size_t>(total / tables.size(), 1));
      volume_count += keyspace.volume_count;
      if (volume_count > kMaxVolumeCount) {
        table.fail_field("volume_count", fmt::format("the total exceeds {} volumes", kMaxVolumeCount));
      }
      table.reject_unknown_keys();
    }
  }

  void read_settings(TomlReader& root) {
    Settings& values = topology_.settings.values;
    SettingTexts& stated_values = topology_.settings.stated_values;
    if (root.has_key("copies_per_site"))
      stated_values["copies_per_site"] = std::to_string(topology_.copies_per_site);
    if (root.has_key("preferred_site"))
      stated_values["preferred_site"] = topology_.site_names[topology_.preferred_site];
    std::map<std::string, TomlReader> tables;
    for (const SettingSpec& spec : list_setting_specs())
      tables.emplace(spec.table, root.get_table(spec.table));
    read_storage(tables.at("storage"));
    topology_.read_log_path = tables.at("audit").get_string("read_log", "");
    values.is_read_log_required = !topology_.read_log_path.empty();
    for (const SettingSpec& spec : list_setting_specs()) {
      TomlReader& table = tables.at(spec.table);
      std::vector<std::string> choices = spec.choices;
      // Stored topologies may name these two, which select the default.
      if (spec.key == "admission") choices.insert(choices.end(), {"rate", "threshold"});
      const int64_t default_value = spec.get_value(values);
      spec.set_value(values, choices.empty()
                                 ? table.get_integer(spec.key, spec.minimum, spec.maximum, default_value)
                                 : table.get_choice(spec.key, choices, default_value));
      if (table.has_key(spec.key)) stated_values[spec.get_name()] = spec.format_value(values);
    }
    if (const std::optional<SettingConflict> conflict = find_setting_conflict(values))
      tables.at(conflict->spec->table).fail_field(conflict->spec->key, conflict->reason);
    for (const auto& [name, table] : tables) table.reject_unknown_keys();
  }

  void read_storage(TomlReader& table) {
    StorageSpec& storage = topology_.storage;
    const auto read_size = [&](const std::string& key, uint64_t& bytes) {
      bytes = table.get_integer(key, 1, int64_t{1} << 30, bytes >> 20) << 20;
    };
    read_size("cache_mib", storage.cache_bytes);
    read_size("write_buffer_mib", storage.write_buffer_bytes);
    read_size("capacity_mib", storage.capacity_bytes);
    read_size("log_retention_mib", storage.log_retention_bytes);
    const std::vector<std::string> modes = {"real", "modelled", "modelled-ssd", "modelled-hdd"};
    storage.disk_mode = modes[table.get_choice("disk_mode", modes, 0)];
  }

  Topology& topology_;
  std::map<std::string, std::string> claims_;
  std::map<std::string, SiteId> group_sites_;
  DiskId next_disk_id_ = 1;
};

template <typename Spec>
const Spec* find_by_name(const std::vector<Spec>& specs, std::string_view name) {
  const auto match = std::ranges::find(specs, name, &Spec::name);
  return match == specs.end() ? nullptr : &*match;
}

}  // namespace

const NodeSpec* Topology::find_node(std::string_view name) const { return find_by_name(nodes, name); }

const ControllerSpec* Topology::find_controller(std::string_view name) const {
  return find_by_name(controllers, name);
}

std::vector<const ProcessSpec*> Topology::list_processes() const {
  std::vector<const ProcessSpec*> processes;
  processes.reserve(nodes.size() + controllers.size());
  for (const NodeSpec& node : nodes) processes.push_back(&node);
  for (const ControllerSpec& controller : controllers) processes.push_back(&controller);
  return processes;
}

Result<Topology> parse_topology(std::string_view text, std::string_view file_name) {
  Topology topology;
  return read_toml(text, file_name, [&](TomlReader& root) { TopologyParser(topology).read_root(root); })
      .map([&] { return std::move(topology); });
}

std::string remove_cluster_settings(std::string_view text) {
  toml::table root = toml::parse(text);
  root.erase("copies_per_site");
  root.erase("preferred_site");
  for (const SettingSpec& spec : list_setting_specs()) {
    toml::table* table = root[spec.table].as_table();
    if (table == nullptr) continue;
    table->erase(spec.key);
    if (table->empty()) root.erase(spec.table);
  }
  std::ostringstream stream;
  stream << root << '\n';
  return stream.str();
}

}  // namespace twinstore
