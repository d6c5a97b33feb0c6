#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <type_traits>

#include "cli/path_argument.h"
#include "common/result.h"

// Helpers for the subcommands of twinstore-lab. A subcommand is a function `add_NAME_command(CLI::App&)`
// that main.cc calls. Its callback sets a non-zero exit code by throwing CLI::RuntimeError.
namespace twinstore {

// Adds --dir to `command`. `directory` must outlive the command's callback.
inline CLI::Option* add_directory_option(CLI::App& command, std::filesystem::path& directory) {
  directory = "twinstore-lab-data";
  return command.add_option("--dir", directory, "The lab cluster's directory")
      ->check(check_path_argument)
      ->capture_default_str();
}

// Returns the value of `result`, or prints its error and ends the command with exit code 1.
template <typename T>
T get_value_or_exit(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "error: {}\n", result.error().message);
    throw CLI::RuntimeError(1);
  }
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

}  // namespace twinstore
