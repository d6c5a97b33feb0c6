#include "cli/repository_arguments.h"

#include "backup/timeline.h"
#include "cli/command.h"
#include "cli/path_argument.h"
#include "cli/progress_printer.h"

namespace twinstore {

Result<Repository> RepositoryArguments::open_existing() const {
  Result<Repository> repository = Repository::open_existing(location, key_file, get_store_timeout());
  if (repository && accepts_unchecked_base) repository->accept_unchecked_bases();
  Result<> checked = repository ? repository->check_segments() : Result<>();
  while (!checked && repository->reload_after_expiry()) checked = repository->check_segments();
  if (!checked) fmt::print(stderr, "Warning: {}\n", checked.error().message);
  return repository;
}

CLI::App& get_backup_group(CLI::App& app) {
  return get_command_group(app, "backup", "Create, verify and restore backups, and undo a job");
}

CLI::Option* add_repository_options(CLI::App& command, RepositoryArguments& arguments) {
  command.add_option("LOCATION", arguments.location, "The backup's directory, or s3://BUCKET/PATH")
      ->check(check_path_argument)
      ->required();
  command
      .add_option("--store-timeout", arguments.store_timeout_seconds,
                  "Seconds that a directory may take to read or write one object of about 16 MiB")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  return command
      .add_option("--key-file", arguments.key_file, "The backup's encryption key, from `backup create-key`")
      ->check(check_path_argument);
}

void add_marker_option(CLI::App& command, RepositoryArguments& arguments) {
  command.add_flag(
      "--without-marker", arguments.omits_marker,
      "Write nothing to a continuous backup; a running follower may then delete what is being read");
}

void add_history_options(CLI::App& command, RepositoryArguments& arguments) {
  command
      .add_option("--work-directory", arguments.work_directory,
                  "Where a continuous backup's changes are sorted")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_flag("--accept-unchecked-base", arguments.accepts_unchecked_base,
                   "Use a base of release 0.2.0, which may hold writes that the cluster discarded");
}

CLI::Option* add_moment_option(CLI::App& command, const std::string& name, std::optional<Timestamp>& version,
                               const std::string& description) {
  return command
      .add_option_function<std::string>(
          name, [&version](const std::string& text) { version = parse_moment(text).value(); }, description)
      ->check([](const std::string& text) {
        const Result<Timestamp> parsed = parse_moment(text);
        return parsed ? std::string() : parsed.error().message;
      })
      ->type_name("TIME|VERSION");
}

std::unique_ptr<TaskDispatcher> find_task_nodes(const ClientArguments& arguments,
                                                const Repository& repository, BlockingClient& client) {
  // The caller has created `client` from this file, and its next call reports a cluster that does not answer.
  Result<ClientConfig> config = read_client_config(arguments.config_path);
  if (!config) return nullptr;
  if (!arguments.actor.empty()) config->actor = arguments.actor;
  if (!arguments.home_site.empty())
    std::erase_if(config->sites, [&](const auto& site) { return site.first != arguments.home_site; });
  return TaskDispatcher::create(*config, client, arguments.get_call_options(), repository,
                                make_backup_observer().report_notice);
}

BackupObserver make_backup_observer() {
  return {.report_notice = [](const std::string& text) { fmt::print(stderr, "{}\n", text); },
          .report_progress = [printer = ProgressPrinter()](
                                 const std::string& text) mutable { printer.print_progress("{}", text); }};
}

}  // namespace twinstore
