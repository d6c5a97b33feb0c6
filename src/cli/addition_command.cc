#include "cli/addition_command.h"

#include "cli/change_command.h"
#include "cli/path_argument.h"

namespace twinstore {

void add_directory_options(CLI::App& command, AdditionArguments& arguments) {
  command.add_option("--directory", arguments.cluster_directory, "The --output directory of init")
      ->check(check_path_argument)
      ->required();
  command.add_flag("--dry-run", arguments.is_dry_run, "Check the change without applying it");
}

void add_hardware_options(CLI::App& command, Addition& addition, bool is_new_node) {
  command.add_option("DISK", addition.disks, "The disks' directories on the machine")
      ->check(check_path_argument)
      ->required();
  command
      .add_option("--disk-group", addition.disk_group, "The hardware that fails together with these disks")
      ->required(is_new_node);
  if (!is_new_node) return;
  command.add_option("--site", addition.site, "The machine's site")->required();
  command.add_option("--peer-address", addition.peer_address, "host:port for nodes and controllers")
      ->required();
  command.add_option("--client-address", addition.client_address, "host:port for clients")->required();
}

Result<v1::GetStatusResponse> fetch_hardware_status(const ClientArguments& client_arguments) {
  v1::GetStatusRequest request;
  request.set_omit_volumes(true);
  return client_arguments.create_client().and_then([&](const std::unique_ptr<BlockingClient>& client) {
    return client->call_admin<v1::GetStatusResponse>("GetStatus", request,
                                                     client_arguments.get_call_options());
  });
}

Result<int> run_additions(const AdditionArguments& arguments, const ClientArguments& client_arguments,
                          const std::vector<Addition>& additions, std::string_view next_step) {
  const auto client = client_arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  const AdditionRegistrar registrar{.get_status = [&] { return fetch_hardware_status(client_arguments); },
                                    .add_disks =
                                        [&](const v1::AddDisksRequest& request) {
                                          return (*client)->call_admin<v1::ChangeResponse>(
                                              "AddDisks", request, client_arguments.get_call_options());
                                        }};
  const auto responses =
      extend_cluster_directory(arguments.cluster_directory, additions, arguments.is_dry_run, registrar);
  if (!responses) return report_write_error(responses.error());
  for (const v1::ChangeResponse& response : *responses)
    client_arguments.is_json ? print_json(response) : print_change(response);
  if (!arguments.is_dry_run && !client_arguments.is_json) fmt::print("{}\n", next_step);
  return 0;
}

}  // namespace twinstore
