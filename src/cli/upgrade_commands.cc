// twinstore upgrade status and finalize.

#include "cli/change_command.h"

namespace twinstore {
namespace {

void print_releases(const v1::GetStatusResponse& status) {
  fmt::print("Feature level: {}{}\n\n", status.feature_level(),
             status.is_map_unconfirmed() ? " (unconfirmed)" : "");
  std::vector<std::vector<std::string>> rows = {{"PROCESS", "SITE", "RELEASE", "HIGHEST LEVEL"}};
  const auto add_rows = [&](const auto& processes) {
    for (const auto& process : processes) {
      rows.push_back({process.name(), process.site(), process.version().empty() ? "?" : process.version(),
                      process.max_feature_level() == 0 ? "?" : std::to_string(process.max_feature_level())});
    }
  };
  add_rows(status.controllers());
  add_rows(status.nodes());
  print_table(rows);
}

void add_upgrade_commands(CLI::App& app) {
  CLI::App& group = get_command_group(app, "upgrade", "Follow and finish a rolling upgrade");
  CLI::App* status =
      group.add_subcommand("status", "Show the feature level, and the release of each process");
  set_action(*status, [arguments = add_client_options(*status)] {
    v1::GetStatusRequest request;
    request.set_omit_volumes(true);
    return run_admin_call<v1::GetStatusResponse>(*arguments, "GetStatus", request, print_releases);
  });
  set_change_action(
      *group.add_subcommand("finalize",
                            "Use the formats of the running release; this ends the chance of a rollback"),
      "FinalizeUpgrade", std::make_shared<v1::FinalizeUpgradeRequest>());
}

const CommandRegistration kRegistration(add_upgrade_commands);

}  // namespace
}  // namespace twinstore
