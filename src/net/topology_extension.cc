#include "net/topology_extension.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/json.hpp>
#include <ranges>

#include "common/toml_reader.h"

namespace twinstore {
namespace {

// The cluster map assigns consecutive ids from 1, and never reaches this one.
constexpr DiskId kFirstUnusedDiskId = kMaxNodeCount * kMaxDisksPerNode / 2;

// JSON's string escapes are valid in TOML.
std::string format_field(std::string_view key, const auto& value) {
  return fmt::format("{} = {}\n", key, boost::json::serialize(boost::json::value_from(value)));
}

// The names and ids in `topology` of the nodes and disks that `status` has.
std::set<std::pair<std::string, uint32_t>> list_existing_hardware(const Topology& topology,
                                                                  const v1::GetStatusResponse& status) {
  std::set<std::pair<std::string, uint32_t>> hardware;
  for (const NodeSpec& node : topology.nodes) {
    if (std::ranges::count(status.nodes(), node.name, &v1::NodeStatus::name) > 0)
      hardware.emplace(node.name, node.id);
    for (const DiskSpec& disk : node.disks) {
      if (std::ranges::count(status.disks(), disk.name, &v1::DiskStatus::name) > 0)
        hardware.emplace(disk.name, disk.id);
    }
  }
  return hardware;
}

// Turns the lines of `table`, which was parsed from `text`, into comments.
std::string comment_out_table(const std::string& text, const toml::table& table) {
  size_t last_line = table.source().begin.line;
  for (const auto& [key, value] : table) last_line = std::max<size_t>(last_line, value.source().end.line);
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  for (size_t line = table.source().begin.line; line <= last_line; ++line) lines.at(line - 1).insert(0, "# ");
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace

std::string format_controller_addition(const ControllerAddition& addition, PeerId id) {
  return "\n[[controller_additions]]\n" + format_field("id", id) + format_field("name", addition.name) +
         format_field("site", addition.site) + format_field("peer_address", addition.peer_address) +
         format_field("etcd_peer_address", addition.etcd_peer_address) +
         format_field("etcd_client_address", addition.etcd_client_address) +
         (addition.data_directory.empty() ? "" : format_field("data_directory", addition.data_directory));
}

std::string format_addition(const Addition& addition, NodeId node, DiskId first_disk) {
  std::string text = "\n[[additions]]\n";
  const auto append_field = [&](std::string_view key, const auto& value) {
    text += format_field(key, value);
  };
  append_field("name", addition.node_name);
  if (!addition.site.empty()) {
    append_field("node_id", node);
    append_field("site", addition.site);
    append_field("peer_address", addition.peer_address);
    append_field("client_address", addition.client_address);
  }
  if (!addition.disk_group.empty()) append_field("disk_group", addition.disk_group);
  if (!addition.machine.empty()) append_field("machine", addition.machine);
  addition.source_node.empty() ? append_field("first_disk_id", first_disk)
                               : append_field("source_node", addition.source_node);
  append_field("disks", addition.disks);
  return text;
}

size_t get_disk_number(const std::string& name) { return std::stoul(name.substr(name.size() - 2)); }

Result<ExtendedTopology> skip_disk_names(ExtendedTopology extended, const std::string& table,
                                         std::string_view file_name, const Addition& addition) {
  if (addition.first_disk_number == 0) return extended;
  const std::vector<DiskSpec>& disks = extended.topology.find_node(addition.node_name)->disks;
  Addition unused{.node_name = addition.node_name};
  for (size_t number = get_disk_number(disks.at(disks.size() - addition.disks.size()).name);
       number < addition.first_disk_number; ++number)
    unused.disks.push_back(fmt::format("unused-d{:02}", number));
  if (unused.disks.empty()) return extended;
  DiskId first_id = kFirstUnusedDiskId;
  for (const NodeSpec& node : extended.topology.nodes) {
    for (const DiskSpec& disk : node.disks) {
      if (disk.id < kFirstProvisionalDiskId) first_id = std::max(first_id, disk.id + 1);
    }
  }
  extended.base_text += "\n# The cluster has no such disks. The next table skips their names." +
                        format_addition(unused, 0, first_id);
  return parse_topology(extended.base_text + table, file_name).map([&](Topology topology) {
    extended.topology = std::move(topology);
    return std::move(extended);
  });
}

Result<ExtendedTopology> extend_topology(const std::string& text, const std::string& table,
                                         std::string_view file_name, const v1::GetStatusResponse& status) {
  const Result<Topology> extended = parse_topology(text + table, file_name);
  if (extended) return ExtendedTopology{text, *extended};
  const Result<Topology> original = parse_topology(text, file_name);
  // An unconfirmed map may lack the latest additions.
  if (!original || status.is_map_unconfirmed()) return tl::unexpected(extended.error());
  const toml::table root = toml::parse(text);
  const toml::array* additions = root["additions"].as_array();
  std::string base_text = text;
  for (size_t count = additions == nullptr ? 0 : additions->size(); count > 0; --count) {
    std::string shorter_text = comment_out_table(base_text, *additions->at(count - 1).as_table());
    const Result<Topology> shorter = parse_topology(shorter_text, file_name);
    if (!shorter || list_existing_hardware(*shorter, status) != list_existing_hardware(*original, status))
      continue;
    base_text = std::move(shorter_text);
    const Result<Topology> topology = parse_topology(base_text + table, file_name);
    if (!topology) continue;
    ExtendedTopology result{base_text, *topology};
    for (const NodeSpec& node : original->nodes) {
      if (topology->find_node(node.name) == nullptr) result.dropped_nodes.push_back(node.name);
    }
    return result;
  }
  return tl::unexpected(extended.error());
}

}  // namespace twinstore
