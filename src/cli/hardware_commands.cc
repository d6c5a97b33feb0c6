// The commands that add, remove, replace and suspend disks, nodes and sites, and those of guided recovery.

#include "cli/change_command.h"
#include "cli/path_argument.h"
#include "net/cluster_directory.h"

namespace twinstore {
namespace {

struct AdditionArguments {
  Addition addition;
  std::string cluster_directory;
  bool is_dry_run = false;
};

Result<int> run_addition(const AdditionArguments& arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  const Addition& addition = arguments.addition;
  const auto response =
      extend_cluster_directory(arguments.cluster_directory, addition, [&](v1::AddDisksRequest request) {
        request.set_is_dry_run(arguments.is_dry_run);
        return (*client)->call_admin<v1::ChangeResponse>("AddDisks", request,
                                                         client_arguments.get_call_options());
      });
  if (!response) return report_write_error(response.error());
  client_arguments.is_json ? print_json(*response) : print_change(*response);
  if (!arguments.is_dry_run && !client_arguments.is_json) {
    fmt::print("Copy {}/{}{} to the machine, and {} the node.\n", arguments.cluster_directory,
               addition.node_name, addition.site.empty() ? "/topology.toml" : "",
               addition.site.empty() ? "restart" : "start");
  }
  return 0;
}

void add_addition_command(CLI::App& group, bool is_new_node) {
  CLI::App* command =
      group.add_subcommand("add", is_new_node ? "Add a node with its disks" : "Add disks to a node");
  const auto arguments = std::make_shared<AdditionArguments>();
  Addition& addition = arguments->addition;
  command->add_option("NODE", addition.node_name, "The node's name")->required();
  command->add_option("DISK", addition.directories, "The disks' directories on the node's machine")
      ->check(check_path_argument)
      ->required();
  command->add_option("--directory", arguments->cluster_directory, "The --output directory of init")
      ->check(check_path_argument)
      ->required();
  command
      ->add_option("--disk-group", addition.disk_group, "The hardware that fails together with these disks")
      ->required(is_new_node);
  if (is_new_node) {
    command->add_option("--site", addition.site, "The node's site")->required();
    command->add_option("--peer-address", addition.peer_address, "host:port for nodes and controllers")
        ->required();
    command->add_option("--client-address", addition.client_address, "host:port for clients")->required();
  }
  command->add_flag("--dry-run", arguments->is_dry_run, "Check the change without applying it");
  set_action(*command, [arguments, client = add_client_options(*command)] {
    return run_addition(*arguments, *client);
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
          "Disks, nodes or sites")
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
  add_addition_command(disk, false);
  add_addition_command(node, true);
  add_named_command(disk, "remove", "Remove a drained disk", "RemoveDisks",
                    &v1::RemoveDisksRequest::mutable_disk);
  add_named_command(node, "remove", "Remove a drained node", "RemoveDisks",
                    &v1::RemoveDisksRequest::mutable_node);
  add_named_command(disk, "replace", "Fence a disk's data, before an empty disk takes its directory",
                    "ReplaceDisk", &v1::ReplaceDiskRequest::mutable_disk);
  v1::SetSuspendedRequest suspension;
  add_named_command(node, "resume", "End a suspension", "SetSuspended",
                    &v1::SetSuspendedRequest::mutable_node, suspension);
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
  add_loss_commands(disk, get_command_group(app, "volume", "Show volumes and their copies"));
}

const CommandRegistration kRegistration(add_hardware_commands);

}  // namespace
}  // namespace twinstore
