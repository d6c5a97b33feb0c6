// The commands that add, remove, replace and suspend disks, nodes, machines and sites, and those of guided
// recovery.

#include "cli/addition_command.h"
#include "cli/change_command.h"

namespace twinstore {
namespace {

void add_addition_command(CLI::App& group, bool is_new_node) {
  CLI::App* command =
      group.add_subcommand("add", is_new_node ? "Add a node with its disks" : "Add disks to a node");
  const auto arguments = std::make_shared<AdditionArguments>();
  command->add_option("NODE", arguments->addition.node_name, "The node's name")->required();
  add_hardware_options(*command, arguments->addition, is_new_node);
  if (is_new_node) {
    command->add_option("--machine", arguments->addition.machine,
                        "The node's machine; by default that of the nodes with the same host");
  }
  add_directory_options(*command, *arguments);
  set_action(*command, [arguments, is_new_node, client = add_client_options(*command)] {
    return run_additions(*arguments, *client, {arguments->addition},
                         fmt::format("Copy {}/{}{} to the machine, and {} the node.",
                                     arguments->cluster_directory, arguments->addition.node_name,
                                     is_new_node ? "" : "/topology.toml", is_new_node ? "start" : "restart"));
  });
}

// Adds a command whose only argument is the name that `get_name` stores in `request`.
template <typename Request>
std::pair<CLI::App*, std::shared_ptr<Request>> add_named_command(CLI::App& group, const char* name,
                                                                 const char* description, const char* method,
                                                                 std::string* (Request::*get_name)(),
                                                                 Request request = {}) {
  CLI::App* command = group.add_subcommand(name, description);
  const auto shared_request = std::make_shared<Request>(std::move(request));
  command->add_option("NAME", *((*shared_request).*get_name)(), "The " + group.get_name() + "'s name")
      ->required();
  set_change_action(*command, method, shared_request);
  return {command, shared_request};
}

// Without --confirm, the command only prints the evidence and the code that confirms it.
template <typename Request>
void set_confirmed_action(CLI::App& command, const char* method, const std::shared_ptr<Request>& request) {
  command.add_option("--confirm", *request->mutable_confirmation_code(),
                     "The code printed with the evidence");
  CLI::Option* dry_run = command.add_flag("--dry-run")->description("Only print the evidence");
  command.footer("Exit codes: 0 done, 1 refused, 2 not confirmed, 3 outcome unknown.");
  set_action(command, [=, arguments = add_client_options(command)] {
    const bool is_unconfirmed = request->confirmation_code().empty() && dry_run->empty();
    request->set_is_dry_run(is_unconfirmed || !dry_run->empty());
    const auto print_evidence = [&](const v1::ChangeResponse& response) {
      for (const std::string& line : response.evidence()) fmt::print("{}\n", line);
      print_change(response);
      if (request->is_dry_run())
        fmt::print("This cannot be undone. To proceed, add --confirm {}\n", response.confirmation_code());
    };
    return run_admin_call<v1::ChangeResponse>(*arguments, method, *request, print_evidence)
        .map([&](int exit_code) {
          return exit_code == 0 && is_unconfirmed ? kExitConditionFailed : exit_code;
        });
  });
}

void add_loss_commands(CLI::App& disk_group, CLI::App& volume_group) {
  CLI::App* declare =
      disk_group.add_subcommand("declare-lost", "Stop waiting for disks, and fence their data for good");
  const auto declaration = std::make_shared<v1::DeclareLostRequest>();
  declare
      ->add_option_function<std::vector<std::string>>(
          "NAME",
          [declaration](const auto& names) { declaration->mutable_names()->Add(names.begin(), names.end()); },
          "Disks, nodes, machines or sites")
      ->required();
  set_confirmed_action(*declare, "DeclareLost", declaration);

  CLI::App* accept =
      volume_group.add_subcommand("accept-loss", "Restart volumes from an outdated copy, or empty");
  const auto acceptance = std::make_shared<v1::AcceptLossRequest>();
  accept
      ->add_option_function<std::vector<uint32_t>>(
          "ID", [acceptance](const auto& ids) { acceptance->mutable_volumes()->Add(ids.begin(), ids.end()); },
          "Ids of volumes or commit logs")
      ->required();
  accept->add_option("--disk", *acceptance->mutable_disk(),
                     "Assemble the volumes on this disk, not on the one that was in sync last");
  set_confirmed_action(*accept, "AcceptLoss", acceptance);
}

void add_hardware_commands(CLI::App& app) {
  CLI::App& disk = get_command_group(app, "disk", "List and maintain disks");
  CLI::App& node = get_command_group(app, "node", "Run and manage storage nodes");
  CLI::App& machine = get_command_group(app, "machine", "Maintain all nodes of a machine together");
  add_addition_command(disk, false);
  add_addition_command(node, true);
  add_named_command(disk, "remove", "Remove a drained disk", "RemoveDisks",
                    &v1::RemoveDisksRequest::mutable_disk);
  add_named_command(node, "remove", "Remove a drained node", "RemoveDisks",
                    &v1::RemoveDisksRequest::mutable_node);
  add_named_command(machine, "remove", "Remove the nodes of a drained machine", "RemoveDisks",
                    &v1::RemoveDisksRequest::mutable_machine);
  add_named_command(disk, "replace", "Fence a disk's data, before an empty disk takes its directory",
                    "ReplaceDisk", &v1::ReplaceDiskRequest::mutable_disk);
  v1::SetSuspendedRequest suspension;
  add_named_command(node, "resume", "End a suspension", "SetSuspended",
                    &v1::SetSuspendedRequest::mutable_node, suspension);
  add_named_command(machine, "resume", "End a suspension", "SetSuspended",
                    &v1::SetSuspendedRequest::mutable_machine, suspension);
  CLI::App& site = get_command_group(app, "site", "Maintain sites");
  const auto [resume, resumption] =
      add_named_command(site, "resume", "Resume mirroring to a site, once it has kept up on trial",
                        "SetSuspended", &v1::SetSuspendedRequest::mutable_site, suspension);
  resume->add_flag_callback(
      "--skip-trial", [request = resumption] { request->set_skip_trial(true); },
      "Let commits wait for the site at once");
  suspension.set_is_suspended(true);
  add_named_command(site, "suspend", "Stop mirroring to a site; the other site serves alone", "SetSuspended",
                    &v1::SetSuspendedRequest::mutable_site, suspension);
  add_named_command(node, "suspend", "Take a node out of every write set, before a restart", "SetSuspended",
                    &v1::SetSuspendedRequest::mutable_node, suspension);
  add_named_command(machine, "suspend", "Take a machine out of every write set, before a restart",
                    "SetSuspended", &v1::SetSuspendedRequest::mutable_machine, suspension);
  add_loss_commands(disk, get_command_group(app, "volume", "Show volumes and their copies"));
}

const CommandRegistration kRegistration(add_hardware_commands);

}  // namespace
}  // namespace twinstore
