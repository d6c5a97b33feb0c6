#include "cli/command.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <vector>

#include "cli/option_values.h"
#include "cli/termination.h"
#include "common/version.h"
#include "net/process_host.h"

namespace twinstore {
namespace {

std::vector<void (*)(CLI::App&)>& get_registrations() {
  static std::vector<void (*)(CLI::App&)> registrations;
  return registrations;
}

// Otherwise a file or socket would get the number of a closed standard stream, and receive its output.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // With these modes, reading standard input and writing standard output still fail.
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
  }
}

// Omits `status`, whose exit code 1 means "degraded".
bool is_read_command(const CLI::App& command) {
  constexpr std::array kNames{"aggregate", "audit", "changes", "events", "export", "get",
                              "history",   "list",  "load",    "scan",   "show",   "verify"};
  return std::ranges::find(kNames, command.get_name()) != kNames.end();
}

// Exit code 1 says that nothing was applied, so only the commands that change nothing use it.
int report_output_error(const CLI::App& command, int error_number) {
  const bool is_read_only = is_read_command(command);
  fmt::print(stderr, "twinstore: cannot write standard output: {}{}\n{}",
             std::generic_category().message(error_number),
             is_read_only ? "" : "; the command may have taken effect", get_exit_advice());
  return is_read_only ? 1 : 3;
}

Result<int> run_action(const CLI::App& command, const std::function<Result<int>()>& action) {
  if (!is_read_command(command)) exit_on_broken_pipe();
  try {
    return action().map([&](int exit_code) {
      if (std::fflush(stdout) != 0) return report_output_error(command, errno);
      return std::ferror(stdout) == 0 ? exit_code : report_output_error(command, EIO);
    });
  } catch (const std::system_error& error) {
    // fmt::print throws when a write fails.
    if (std::ferror(stdout) == 0) throw;
    return report_output_error(command, error.code().value());
  }
}

}  // namespace

CommandRegistration::CommandRegistration(void (*add_commands)(CLI::App&)) {
  get_registrations().push_back(add_commands);
}

CLI::App& get_command_group(CLI::App& app, const std::string& name, const std::string& description) {
  const auto groups = app.get_subcommands([&](CLI::App* group) { return group->get_name() == name; });
  return groups.empty() ? *app.add_subcommand(name, description)->require_subcommand(1) : *groups.front();
}

void set_action(CLI::App& command, std::function<Result<int>()> action) {
  command.callback([&command, action = std::move(action)] {
    const Result<int> exit_code = run_action(command, action);
    if (!exit_code) fmt::print(stderr, "twinstore: {}\n", exit_code.error().message);
    if (exit_code.value_or(1) != 0) throw CLI::RuntimeError(exit_code.value_or(1));
  });
}

int run_command_line(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  // A backup has a connection and a file for each of its partitions.
  raise_open_file_limit();
  CLI::App app("Twinstore: a transactional record store mirrored across two sites.", "twinstore");
  app.set_version_flag("--version", "twinstore " + get_version());
  app.require_subcommand(1);
  for (const auto add_commands : get_registrations()) add_commands(app);
  refuse_missing_values(app, std::span(arguments, argument_count));
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace twinstore
