// The commands that list, add and split machines. Those that they share with nodes stand with the nodes'.

#include "cli/addition_command.h"
#include "cli/command.h"
#include "common/machine_layout.h"
#include "net/machine_additions.h"

namespace twinstore {
namespace {

void print_machines(const v1::GetStatusResponse& status) {
  struct Machine {
    std::vector<std::string> nodes;
    size_t up_count = 0;
    size_t copy_count = 0;
    size_t owned_count = 0;
  };
  std::map<std::pair<std::string, std::string>, Machine> machines;
  for (const v1::NodeStatus& node : status.nodes()) {
    Machine& machine = machines[{node.site(), node.machine()}];
    machine.nodes.push_back(node.name());
    machine.up_count += node.state() == v1::COMPONENT_STATE_UP ? 1 : 0;
    machine.owned_count += node.owned_volume_count();
    for (const v1::DiskStatus& disk : status.disks())
      machine.copy_count += disk.node() == node.name() ? disk.replica_count() : 0;
  }
  std::vector<std::vector<std::string>> rows = {{"NAME", "SITE", "NODES UP", "COPIES", "OWNED", "NODES"}};
  for (const auto& [key, machine] : machines) {
    rows.push_back({key.second, key.first, fmt::format("{}/{}", machine.up_count, machine.nodes.size()),
                    std::to_string(machine.copy_count), std::to_string(machine.owned_count),
                    fmt::to_string(fmt::join(machine.nodes, " "))});
  }
  print_table(rows);
}

v1::GetStatusRequest make_status_request() {
  v1::GetStatusRequest request;
  request.set_omit_volumes(true);
  return request;
}

struct MachineArguments : AdditionArguments {
  MachineSplit split;
  size_t core_count = 0;
};

Result<int> add_machine(const MachineArguments& arguments, const ClientArguments& client) {
  const std::string& machine = arguments.addition.machine;
  const Result<v1::GetStatusResponse> status = fetch_hardware_status(client);
  if (!status) return tl::unexpected(status.error());
  return read_cluster_topology(arguments.cluster_directory)
      .and_then([&](Topology topology) {
        // `controller recover` may have lost an earlier addition of this machine.
        std::erase_if(topology.nodes, [&](const NodeSpec& node) {
          return std::ranges::count(status->nodes(), node.name, &v1::NodeStatus::name) == 0;
        });
        return plan_new_machine(topology, arguments.addition, arguments.split.node_count,
                                arguments.core_count);
      })
      .and_then([&](const std::vector<Addition>& additions) {
        return run_additions(arguments, client, additions,
                             fmt::format("Copy {}/{}-n* to the machine, and start those nodes.",
                                         arguments.cluster_directory, machine));
      });
}

Result<int> split_machine(const MachineArguments& arguments, const ClientArguments& client_arguments) {
  const Result<Topology> topology = read_cluster_topology(arguments.cluster_directory);
  if (!topology) return tl::unexpected(topology.error());
  const auto additions =
      fetch_hardware_status(client_arguments).and_then([&](const v1::GetStatusResponse& status) {
        return plan_machine_split(*topology, status, arguments.split);
      });
  if (!additions) return tl::unexpected(additions.error());
  return run_additions(
      arguments, client_arguments, *additions,
      fmt::format(
          "Copy the new nodes' directories in {}, and the former nodes' topology.toml, to the machine.\n"
          "Restart the former nodes, start the new ones, and resume or undrain machine {}.",
          arguments.cluster_directory, arguments.split.machine));
}

CLI::Option* add_node_count_option(CLI::App& command, MachineArguments& arguments) {
  return command.add_option("--nodes", arguments.split.node_count, "The machine's number of nodes")
      ->check(CLI::Range(size_t{1}, kMaxNodesPerMachine));
}

void add_machine_commands(CLI::App& app) {
  CLI::App& group = get_command_group(app, "machine", "Maintain all nodes of a machine together");
  CLI::App* list = group.add_subcommand("list", "List machines and their nodes");
  set_action(*list, [client = add_client_options(*list)] {
    return run_admin_call<v1::GetStatusResponse>(*client, "GetStatus", make_status_request(), print_machines);
  });

  const auto arguments = std::make_shared<MachineArguments>();
  CLI::App* add =
      group.add_subcommand("add", "Add a machine, whose nodes get consecutive ports and divide its disks");
  add->add_option("NAME", arguments->addition.machine, "The machine's name")->required();
  add_hardware_options(*add, arguments->addition, true);
  CLI::Option_group* size = add->add_option_group("Size");
  size->add_option("--cores", arguments->core_count,
                   "The machine's cores, from which its number of nodes follows")
      ->check(CLI::Range(1, 4096));
  add_node_count_option(*size, *arguments);
  size->require_option(1);
  add_directory_options(*add, *arguments);
  set_action(*add,
             [arguments, client = add_client_options(*add)] { return add_machine(*arguments, *client); });

  CLI::App* split = group.add_subcommand(
      "split",
      "Divide the disks of a suspended or drained machine among more nodes, without copying their data");
  split->add_option("NAME", arguments->split.machine, "The machine's name")->required();
  add_node_count_option(*split, *arguments)->required();
  split->add_option("--peer-port", arguments->split.peer_port,
                    "The new nodes' first peer port; by default the next unused one");
  split->add_option("--client-port", arguments->split.client_port, "The same for their client ports");
  add_directory_options(*split, *arguments);
  set_action(*split,
             [arguments, client = add_client_options(*split)] { return split_machine(*arguments, *client); });
}

const CommandRegistration kRegistration(add_machine_commands);

}  // namespace
}  // namespace twinstore
