#include "net/machine_additions.h"

#include <algorithm>
#include <set>

#include "common/address.h"
#include "common/machine_layout.h"
#include "common/text.h"

namespace twinstore {
namespace {

Result<> check_node_count(size_t node_count, size_t disk_count) {
  const size_t limit = std::min(disk_count, kMaxNodesPerMachine);
  if (node_count <= limit) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} nodes exceed the limit of {} for a machine with {} disks", node_count, limit,
                    disk_count);
}

class AddressPool {
 public:
  explicit AddressPool(const Topology& topology) {
    for (const NodeSpec& node : topology.nodes) used_.insert({node.peer_address, node.client_address});
    for (const ControllerSpec& controller : topology.controllers)
      used_.insert({controller.peer_address, controller.etcd_peer_address, controller.etcd_client_address});
  }

  // The first unused one with the host of `address`, from `port` on, or from its own port if that is 0.
  Result<std::string> take_address(const std::string& address, uint16_t port) {
    const std::string first =
        port == 0 ? address : fmt::format("{}:{}", address.substr(0, address.rfind(':')), port);
    for (size_t increment = 0;; ++increment) {
      Result<std::string> next = add_to_port(first, increment);
      if (!next || used_.insert(*next).second) return next;
    }
  }

 private:
  std::set<std::string> used_;
};

struct SplitNode {
  const NodeSpec* spec = nullptr;
  // The names of those that hold volumes and have not been removed.
  std::vector<std::string> disks{};
};

std::vector<SplitNode> list_machine_nodes(const Topology& topology, const v1::GetStatusResponse& status,
                                          const std::string& machine) {
  std::vector<SplitNode> nodes;
  for (const v1::NodeStatus& row : status.nodes()) {
    const NodeSpec* spec = topology.find_node(row.name());
    if (row.machine() != machine || spec == nullptr) continue;
    nodes.push_back({spec});
    for (const DiskSpec& disk : spec->disks) {
      if (!disk.is_commit_log_disk &&
          std::ranges::count(status.disks(), disk.name, &v1::DiskStatus::name) > 0)
        nodes.back().disks.push_back(disk.name);
    }
  }
  return nodes;
}

}  // namespace

Result<std::vector<Addition>> plan_new_machine(const Topology& topology, const Addition& whole,
                                               size_t node_count, size_t core_count) {
  for (const std::string& address : {whole.peer_address, whole.client_address}) {
    if (const Result<Address> parsed = parse_address(address); !parsed) return tl::unexpected(parsed.error());
  }
  const std::vector<std::string> names = topology.list_machine_names();
  std::set<std::string> machines(names.begin(), names.end());
  const bool is_new = machines.insert(whole.machine).second;
  if (node_count == 0) node_count = choose_node_count(core_count, whole.disks.size(), machines.size());
  if (const Result<> checked = check_node_count(node_count, whole.disks.size()); !checked)
    return tl::unexpected(checked.error());
  std::vector<Addition> additions;
  for (size_t node_index = 0; node_index < node_count; ++node_index) {
    const Result<std::string> peer_address = add_to_port(whole.peer_address, node_index);
    const Result<std::string> client_address = add_to_port(whole.client_address, node_index);
    if (!peer_address || !client_address)
      return tl::unexpected((peer_address ? client_address : peer_address).error());
    Addition node = whole;
    node.node_name = format_machine_node_name(whole.machine, node_index);
    node.peer_address = *peer_address;
    node.client_address = *client_address;
    node.disks.clear();
    for (size_t index = 0; index < whole.disks.size(); ++index) {
      if (get_node_index(index, whole.disks.size(), node_count) == node_index)
        node.disks.push_back(whole.disks[index]);
    }
    const NodeSpec* recorded = topology.find_node(node.node_name);
    if (recorded == nullptr || recorded->peer_address != node.peer_address ||
        !std::ranges::equal(recorded->disks, node.disks, {},
                            [](const DiskSpec& disk) { return disk.directory.string(); }))
      additions.push_back(std::move(node));
  }
  if (additions.empty() || (!is_new && additions.size() == node_count))
    return make_error(ErrorCode::kAlreadyExists, "machine {} exists", whole.machine);
  return additions;
}

Result<std::vector<Addition>> plan_machine_split(const Topology& topology,
                                                 const v1::GetStatusResponse& status,
                                                 const MachineSplit& split) {
  std::vector<SplitNode> nodes = list_machine_nodes(topology, status, split.machine);
  if (nodes.empty())
    return make_error(ErrorCode::kNotFound, "there is no machine named {}", quote_text(split.machine));
  if (nodes.size() >= split.node_count)
    return make_error(ErrorCode::kFailedPrecondition, "machine {} has {} nodes already", split.machine,
                      nodes.size());
  size_t disk_count = 0;
  for (const SplitNode& node : nodes) disk_count += node.disks.size();
  if (const Result<> checked = check_node_count(split.node_count, disk_count); !checked)
    return tl::unexpected(checked.error());

  AddressPool addresses(topology);
  std::vector<Addition> additions;
  size_t name_index = 1;
  for (size_t missing_count = split.node_count - nodes.size(); missing_count > 0; --missing_count) {
    SplitNode& source =
        *std::ranges::max_element(nodes, {}, [](const SplitNode& node) { return node.disks.size(); });
    const size_t taken_count =
        std::min(std::max(disk_count / split.node_count, source.disks.size() / (missing_count + 1)),
                 source.disks.size() / 2);
    const Result<std::string> peer_address =
        addresses.take_address(source.spec->peer_address, split.peer_port);
    const Result<std::string> client_address =
        addresses.take_address(source.spec->client_address, split.client_port);
    if (!peer_address || !client_address)
      return tl::unexpected((peer_address ? client_address : peer_address).error());
    while (topology.find_node(format_machine_node_name(split.machine, name_index)) != nullptr) ++name_index;
    additions.push_back(
        {.node_name = format_machine_node_name(split.machine, name_index++),
         .site = topology.site_names[source.spec->site],
         .peer_address = *peer_address,
         .client_address = *client_address,
         .disks = {source.disks.end() - static_cast<ptrdiff_t>(taken_count), source.disks.end()},
         .machine = split.machine,
         .source_node = source.spec->name});
    source.disks.resize(source.disks.size() - taken_count);
  }
  return additions;
}

}  // namespace twinstore
