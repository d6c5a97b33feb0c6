#include "common/topology.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <sstream>

#include "common/address.h"
#include "common/machine_layout.h"
#include "common/machine_names.h"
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

  std::string read_unique_address(TomlReader& table, const std::string& key, size_t port_increment = 0) {
    std::string address = table.get_address(key);
    if (port_increment > 0) {
      const Result<std::string> next = add_to_port(address, port_increment);
      if (!next) table.fail_field(key, next.error().message);
      address = *next;
    }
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

  // A table of [[nodes]] or [[machines]], and the indexes of the nodes that it describes.
  struct NodeTable {
    TomlReader table;
    size_t first_index = 0;
    size_t node_count = 1;
    std::vector<DiskSpec> disks{};
  };

  void read_nodes(TomlReader& root) {
    const size_t group_count = root.get_integer("disk_groups_per_site", 2, 1000, 4);
    std::vector<NodeSpec>& nodes = topology_.nodes;
    std::vector<NodeTable> tables;
    for (TomlReader& table : root.get_tables("nodes")) tables.push_back({table});
    const size_t node_table_count = tables.size();
    for (TomlReader& table : root.get_tables("machines")) tables.push_back({table});
    for (size_t index = 0; index < tables.size(); ++index) {
      NodeTable& entry = tables[index];
      entry.first_index = nodes.size();
      entry.disks = read_disks(entry.table);
      if (index < node_table_count) {
        read_node(entry.table, nodes.size() + 1);
      } else {
        read_machine(entry, tables.size());
      }
      if (nodes.size() > kMaxNodeCount)
        entry.table.fail_field("name", fmt::format("the nodes exceed the limit of {}", kMaxNodeCount));
    }

    const std::vector<std::string> machines = topology_.list_machine_names();
    std::array<std::map<std::string, size_t>, 2> machine_indexes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      std::map<std::string, size_t>& indexes = machine_indexes[nodes[index].site];
      indexes.emplace(machines[index], indexes.size());
    }
    for (NodeTable& entry : tables) {
      const SiteId site = nodes[entry.first_index].site;
      const std::string& machine = machines[entry.first_index];
      assign_disks(entry, fmt::format("{}-g{}", topology_.site_names[site],
                                      (machine_indexes[site].at(machine) % group_count) + 1));
      entry.table.reject_unknown_keys();
    }
    for (SiteId site = 0; site < 2; ++site) check_site(root, site, machine_indexes[site].size());
  }

  NodeSpec& read_node(TomlReader& table, NodeId id) {
    NodeSpec& node = topology_.nodes.emplace_back();
    node.id = id;
    read_process(table, topology_.site_names, node);
    node.client_address = read_unique_address(table, "client_address");
    claim_value(table, "name", fmt::format("node id {}", node.id));
    node.machine = table.get_string("machine", "");
    node.origin = node.machine.empty() ? node.name : node.machine;
    if (!node.machine.empty()) check_machine(table, "machine", node);
    return node;
  }

  void check_machine(const TomlReader& table, const std::string& key, const NodeSpec& node) {
    check_name(table, key, node.machine);
    if (machine_sites_.emplace(node.machine, node.site).first->second != node.site)
      table.fail_field(key, fmt::format("machine {:?} is in both sites", node.machine));
  }

  // The nodes of a machine have consecutive ports.
  void read_machine(NodeTable& entry, size_t machine_count) {
    TomlReader& table = entry.table;
    const size_t disk_count = std::ranges::count(entry.disks, false, &DiskSpec::is_commit_log_disk);
    if (disk_count == 0) table.fail_field("disks", "expected a disk that holds volumes");
    const size_t core_count =
        table.get_integer("cores", 1, 4096, table.has_key("node_count") ? std::optional(1) : std::nullopt);
    entry.node_count = table.get_integer("node_count", 1, std::min(disk_count, kMaxNodesPerMachine),
                                         choose_node_count(core_count, disk_count, machine_count));
    const std::string machine = read_unique_name(table, "machine");
    for (size_t index = 0; index < entry.node_count; ++index) {
      NodeSpec& node = topology_.nodes.emplace_back();
      node.id = topology_.nodes.size();
      node.name = format_machine_node_name(machine, index);
      node.machine = node.origin = machine;
      node.site = table.get_choice("site", topology_.site_names);
      check_name(table, "name", node.name);
      check_machine(table, "name", node);
      claim_value(table, "name", fmt::format("process name {:?}", node.name));
      claim_value(table, "name", fmt::format("node id {}", node.id));
      node.peer_address = read_unique_address(table, "peer_address", index);
      node.client_address = read_unique_address(table, "client_address", index);
    }
  }

  // The controller assigned an addition's ids, so they do not depend on its position in the file.
  void read_addition(TomlReader& table) {
    std::vector<NodeSpec>& nodes = topology_.nodes;
    const bool is_new_node = table.has_key("node_id");
    if (is_new_node) read_node(table, table.get_integer("node_id", 1, kFirstControllerId - 1));
    NodeSpec& node = find_named_node(table, "name");
    if (is_new_node && table.has_key("source_node")) {
      move_disks(table, find_named_node(table, "source_node"), node);
    } else {
      next_disk_id_ = table.get_integer("first_disk_id", 1, kMaxNodeCount * kMaxDisksPerNode);
      const std::string group = is_new_node ? table.get_string("disk_group") : node.disks.back().group;
      NodeTable entry{table, static_cast<size_t>(&node - nodes.data())};
      entry.disks = read_disks(entry.table);
      assign_disks(entry, group);
      table = entry.table;
    }
    table.reject_unknown_keys();
  }

  NodeSpec& find_named_node(TomlReader& table, const std::string& key) {
    const auto node = std::ranges::find(topology_.nodes, table.get_string(key), &NodeSpec::name);
    if (node == topology_.nodes.end()) table.fail_field(key, "expected the name of a node");
    return *node;
  }

  // The disks keep their ids and names, and need absolute directories to keep their data.
  static void move_disks(TomlReader& table, NodeSpec& source, NodeSpec& node) {
    node.origin = source.origin;
    for (const toml::node& element : table.get_array("disks")) {
      const auto disk = std::ranges::find(source.disks, element.value_or(std::string()), &DiskSpec::name);
      if (disk == source.disks.end() || !disk->directory.is_absolute()) {
        table.fail_field("disks", fmt::format("{:?} is no disk of node {} with an absolute directory",
                                              element.value_or(std::string()), source.name));
      }
      node.disks.push_back(*disk);
      source.disks.erase(disk);
    }
    if (node.disks.empty() || source.disks.empty()) table.fail_field("disks", "both nodes need a disk");
  }

  // Without ids and names, and with only the groups that the disks state themselves.
  static std::vector<DiskSpec> read_disks(TomlReader& table) {
    std::vector<DiskSpec> disks;
    for (const toml::node& element : table.get_array("disks")) {
      DiskSpec& disk = disks.emplace_back();
      if (const toml::table* fields = element.as_table()) {
        TomlReader disk_table(*fields, table.get_field_path(fmt::format("disks[{}]", disks.size() - 1)));
        disk.directory = disk_table.get_string("directory");
        disk.group = disk_table.get_string("group", "");
        disk.is_commit_log_disk = disk_table.get_choice("holds", {"all", "commit-logs"}, 0) == 1;
        disk_table.reject_unknown_keys();
      } else {
        disk.directory = element.value_or(std::string());
        if (disk.directory.empty()) table.fail_field("disks", "expected non-empty strings or tables");
      }
    }
    if (disks.empty()) table.fail_field("disks", fmt::format("expected 1 to {} disks", kMaxDisksPerNode));
    return disks;
  }

  // Several nodes divide the disks that hold volumes, and each gets a directory on a commit log disk.
  void assign_disks(NodeTable& entry, const std::string& default_group) {
    std::vector<DiskSpec>& disks = entry.disks;
    const std::string group = entry.table.get_string("disk_group", default_group);
    for (DiskSpec& disk : disks) {
      if (disk.group.empty()) disk.group = group;
    }
    const size_t volume_disk_count =
        entry.node_count == 1
            ? disks.size()
            : std::stable_partition(disks.begin(), disks.end(), std::not_fn(&DiskSpec::is_commit_log_disk)) -
                  disks.begin();
    for (size_t node_index = 0; node_index < entry.node_count; ++node_index) {
      NodeSpec& node = topology_.nodes[entry.first_index + node_index];
      for (size_t index = 0; index < volume_disk_count; ++index) {
        if (get_node_index(index, volume_disk_count, entry.node_count) == node_index)
          add_disk(entry.table, disks[index], node);
      }
      if (volume_disk_count == disks.size()) continue;
      DiskSpec log_disk = disks[volume_disk_count + (node_index % (disks.size() - volume_disk_count))];
      log_disk.directory /= node.name;
      add_disk(entry.table, std::move(log_disk), node);
    }
  }

  void add_disk(const TomlReader& table, DiskSpec disk, NodeSpec& node) {
    // It also counts the disks that other nodes have taken, which keep their names.
    const size_t number = ++disk_counts_[node.name];
    if (number > kMaxDisksPerNode)
      table.fail_field("disks", fmt::format("expected 1 to {} disks", kMaxDisksPerNode));
    disk.id = next_disk_id_++;
    claim_value(table, "disks", fmt::format("disk id {}", disk.id));
    disk.name = fmt::format("{}-d{:02}", node.name, number);
    check_name(table, table.has_key("disk_group") ? "disk_group" : "disks", disk.group);
    if (group_sites_.emplace(disk.group, node.site).first->second != node.site)
      table.fail_field("disks", fmt::format("disk group {:?} is in both sites", disk.group));
    const std::string location =
        disk.directory.is_absolute() ? parse_address(node.peer_address)->host : "node " + node.name;
    claim_value(
        table, "disks",
        fmt::format("directory {} on {}", (disk.directory / "").lexically_normal().string(), location));
    node.disks.push_back(std::move(disk));
  }

  void check_site(const TomlReader& root, SiteId site, size_t machine_count) const {
    std::set<std::string> groups;
    for (const NodeSpec& node : topology_.nodes) {
      for (const DiskSpec& disk : node.disks) {
        if (node.site == site && !disk.is_commit_log_disk) groups.insert(disk.group);
      }
    }
    // Even with one copy per site, a surviving site needs two failure domains to take writes.
    if (machine_count < 2 || groups.size() < 2) {
      root.fail_field(root.has_key("machines") ? "machines" : "nodes",
                      fmt::format("site {} has {} machines and {} disk groups; it needs at least 2 of "
                                  "each to take writes while the other site is down",
                                  topology_.site_names[site], machine_count, groups.size()));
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
  std::map<std::string, SiteId> machine_sites_;
  // By node name.
  std::map<std::string, size_t> disk_counts_;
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

std::vector<std::string> Topology::list_machine_names() const {
  std::vector<NodeLocation> locations;
  locations.reserve(nodes.size());
  for (const NodeSpec& node : nodes)
    locations.push_back({node.name, node.site, node.peer_address, node.machine});
  return name_machines(locations);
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
