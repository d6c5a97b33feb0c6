#pragma once

// What the commands that use a backup share.

#include <CLI/CLI.hpp>

#include "backup/backup.h"
#include "backup/repository.h"

namespace twinstore {

struct RepositoryArguments {
  std::string location;
  std::string key_file;
  std::string work_directory = ".";
  bool accepts_unchecked_base = false;
  bool omits_marker = false;

  // Warns on stderr of a lost segment.
  [[nodiscard]] Result<Repository> open_existing() const;
};

CLI::App& get_backup_group(CLI::App& app);
// Adds LOCATION and --key-file, and returns the latter.
CLI::Option* add_repository_options(CLI::App& command, RepositoryArguments& arguments);
// For a command that reads records.
void add_history_options(CLI::App& command, RepositoryArguments& arguments);
void add_marker_option(CLI::App& command, RepositoryArguments& arguments);
// Adds an option that takes a time or a version.
CLI::Option* add_moment_option(CLI::App& command, const std::string& name, std::optional<Timestamp>& version,
                               const std::string& description);

// Prints to stderr.
BackupObserver make_backup_observer();

}  // namespace twinstore
