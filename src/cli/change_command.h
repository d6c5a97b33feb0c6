#pragma once

// What the commands that change the cluster map share.

#include "cli/client_command.h"
#include "cli/command.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

inline void print_change(const v1::ChangeResponse& response) {
  fmt::print("{}: {}\n", response.map_revision() == 0 ? "Dry run" : "Accepted", response.description());
}

// Adds --dry-run, the client options and the action that sends `request`.
template <typename Request>
void set_change_action(CLI::App& command, const char* method, const std::shared_ptr<Request>& request) {
  command.add_flag_callback(
      "--dry-run", [request] { request->set_is_dry_run(true); }, "Check the change without applying it");
  const auto arguments = add_client_options(command);
  set_action(command,
             [=] { return run_admin_call<v1::ChangeResponse>(*arguments, method, *request, print_change); });
}

}  // namespace twinstore
