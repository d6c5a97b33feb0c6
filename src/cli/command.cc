#include "cli/command.h"

#include <vector>

#include "common/version.h"

namespace twinstore {
namespace {

std::vector<void (*)(CLI::App&)>& get_registrations() {
  static std::vector<void (*)(CLI::App&)> registrations;
  return registrations;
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
  command.callback([action = std::move(action)] {
    const Result<int> exit_code = action();
    if (!exit_code) fmt::print(stderr, "twinstore: {}\n", exit_code.error().message);
    if (exit_code.value_or(1) != 0) throw CLI::RuntimeError(exit_code.value_or(1));
  });
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Twinstore: a transactional record store mirrored across two sites.", "twinstore");
  app.set_version_flag("--version", "twinstore " + get_version());
  app.require_subcommand(1);
  for (const auto add_commands : get_registrations()) add_commands(app);
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace twinstore
