#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "common/result.h"

namespace twinstore {

// Each file in this directory adds its commands through one static CommandRegistration:
//
//   void add_example_commands(CLI::App& app) {
//     auto path = std::make_shared<std::string>();
//     CLI::App* command = get_command_group(app, "example", "...").add_subcommand("show", "...");
//     command->add_option("PATH", *path, "...")->check(check_path_argument)->required();
//     set_action(*command, [path] { return show_example(*path); });
//   }
//   const CommandRegistration kRegistration(add_example_commands);
class CommandRegistration {
 public:
  explicit CommandRegistration(void (*add_commands)(CLI::App&));
};

// Returns the subcommand `name`, creating it on first use, so that several files can add to one group.
CLI::App& get_command_group(CLI::App& app, const std::string& name, const std::string& description);

// `action` returns the exit code. An error is printed to stderr, and the exit code is 1.
void set_action(CLI::App& command, std::function<Result<int>()> action);

// Parses the command line, runs the selected action and returns the exit code.
int run_command_line(int argument_count, char** arguments);

}  // namespace twinstore
