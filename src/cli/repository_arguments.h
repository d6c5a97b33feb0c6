#pragma once

// What the commands that use a backup share.

#include <CLI/CLI.hpp>

#include "backup/backup.h"
#include "backup/repository.h"
#include "backup/task_dispatcher.h"
#include "cli/client_command.h"

namespace twinstore {

struct RepositoryArguments {
  std::string location;
  std::string key_file;
  std::string work_directory = ".";
  bool accepts_unchecked_base = false;
  bool omits_marker = false;
  uint32_t store_timeout_seconds = 120;

  [[nodiscard]] Duration get_store_timeout() const { return store_timeout_seconds * 1s; }
  // Warns on stderr of a lost segment.
  [[nodiscard]] Result<Repository> open_existing() const;
};

CLI::App& get_backup_group(CLI::App& app);
// Adds LOCATION, --store-timeout and --key-file, and returns the last.
CLI::Option* add_repository_options(CLI::App& command, RepositoryArguments& arguments);
// For a command that reads records.
void add_history_options(CLI::App& command, RepositoryArguments& arguments);
void add_marker_option(CLI::App& command, RepositoryArguments& arguments);
// Adds an option that takes a time or a version.
CLI::Option* add_moment_option(CLI::App& command, const std::string& name, std::optional<Timestamp>& version,
                               const std::string& description);

// The nodes that may use `repository`, in the sites of the client's file or of --home-site. Null if there is
// none.
std::unique_ptr<TaskDispatcher> find_task_nodes(const ClientArguments& arguments,
                                                const Repository& repository, BlockingClient& client);

// Prints to stderr.
BackupObserver make_backup_observer();

}  // namespace twinstore
