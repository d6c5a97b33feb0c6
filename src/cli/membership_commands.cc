// The commands that add, move and remove controllers, and pin their quorum to a site.

#include "cli/change_command.h"
#include "cli/option_values.h"
#include "cli/path_argument.h"
#include "net/cluster_directory.h"

namespace twinstore {
namespace {

struct AdditionArguments {
  ControllerAddition addition;
  std::string cluster_directory;
  bool is_dry_run = false;
};

Result<int> run_addition(const AdditionArguments& arguments, const ClientArguments& client_arguments) {
  const auto client = client_arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  const ControllerAddition& addition = arguments.addition;
  const auto response =
      add_controller_directory(arguments.cluster_directory, addition, arguments.is_dry_run,
                               [&](const v1::AddControllerRequest& request) {
                                 return (*client)->call_admin<v1::ChangeResponse>(
                                     "AddController", request, client_arguments.get_call_options());
                               });
  if (!response) return report_write_error(response.error());
  client_arguments.is_json ? print_json(*response) : print_change(*response);
  if (!arguments.is_dry_run && !client_arguments.is_json) {
    fmt::print(
        "Copy {}/{} to the machine, and start the controller. `twinstore status` reports "
        "CONTROLLERS_CHANGING until the change is complete.\n",
        arguments.cluster_directory, addition.name);
  }
  return 0;
}

void add_addition_command(CLI::App& group, bool is_move) {
  CLI::App* command =
      is_move ? group.add_subcommand("move", "Add a controller, and remove another once the new one votes")
              : group.add_subcommand("add", "Add a controller, such as a further witness");
  const auto arguments = std::make_shared<AdditionArguments>();
  ControllerAddition& addition = arguments->addition;
  if (is_move) command->add_option("OLD_NAME", addition.predecessor, "The controller to remove")->required();
  command->add_option("NAME", addition.name, "The new controller's name, which no process has had")
      ->required();
  command->add_option("--directory", arguments->cluster_directory, "The --output directory of init")
      ->check(check_path_argument)
      ->required();
  if (!is_move) {
    command->add_option("--site", addition.site, "The controller's site, or witness")
        ->check(check_nonempty_value)
        ->required();
  }
  command->add_option("--peer-address", addition.peer_address, "host:port for nodes and controllers")
      ->required();
  command
      ->add_option("--etcd-peer-address", addition.etcd_peer_address, "host:port for the other etcd members")
      ->required();
  command
      ->add_option("--etcd-client-address", addition.etcd_client_address, "A loopback host:port for its etcd")
      ->required();
  command
      ->add_option("--data-directory", addition.data_directory,
                   "For etcd's data, on the controller's machine")
      ->check(check_path_argument);
  command->add_flag("--dry-run", arguments->is_dry_run, "Check the change without applying it");
  set_action(*command, [arguments, client = add_client_options(*command)] {
    return run_addition(*arguments, *client);
  });
}

void add_membership_commands(CLI::App& app) {
  CLI::App& controller = get_command_group(app, "controller", "Run, change and repair controllers");
  add_addition_command(controller, false);
  add_addition_command(controller, true);
  CLI::App* remove = controller.add_subcommand("remove", "Remove a controller, whether or not it runs");
  const auto removal = std::make_shared<v1::RemoveControllerRequest>();
  remove->add_option("NAME", *removal->mutable_name(), "The controller's name")->required();
  set_change_action(*remove, "RemoveController", removal);

  CLI::App& site = get_command_group(app, "site", "Maintain sites");
  for (const bool is_pinned : {true, false}) {
    CLI::App* command = is_pinned
                            ? site.add_subcommand("pin-quorum",
                                                  "Let a site win a link cut without a witness; the other "
                                                  "site cannot take over from it meanwhile")
                            : site.add_subcommand("unpin-quorum", "Return its vote to every controller");
    const auto request = std::make_shared<v1::SetQuorumPinnedRequest>();
    request->set_is_pinned(is_pinned);
    command->add_option("NAME", *request->mutable_site(), "The site's name")->required();
    set_change_action(*command, "SetQuorumPinned", request);
  }
}

const CommandRegistration kRegistration(add_membership_commands);

}  // namespace
}  // namespace twinstore
