#pragma once

// What the commands that add disks, nodes and machines share.

#include "cli/client_command.h"
#include "net/cluster_directory.h"

namespace twinstore {

struct AdditionArguments {
  Addition addition;
  std::string cluster_directory;
  bool is_dry_run = false;
};

// Adds --directory and --dry-run.
void add_directory_options(CLI::App& command, AdditionArguments& arguments);
// Adds the disks' directories and --disk-group, and for a new node its site and addresses.
void add_hardware_options(CLI::App& command, Addition& addition, bool is_new_node);

// The status without the volumes.
Result<v1::GetStatusResponse> fetch_hardware_status(const ClientArguments& client_arguments);

// Checks and applies `additions`, and prints each reply and then `next_step`. Returns the exit code.
Result<int> run_additions(const AdditionArguments& arguments, const ClientArguments& client_arguments,
                          const std::vector<Addition>& additions, std::string_view next_step);

}  // namespace twinstore
