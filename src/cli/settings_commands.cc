// The commands that show and change the cluster-wide settings.

#include "cli/change_command.h"
#include "common/map_settings.h"
#include "common/text.h"

namespace twinstore {
namespace {

Result<int> show_settings(const ClientArguments& arguments) {
  v1::GetStatusRequest request;
  request.set_omit_volumes(true);
  ClientArguments text_arguments = arguments;
  text_arguments.is_json = false;
  return run_admin_call<v1::GetStatusResponse>(text_arguments, "GetStatus", request, [&](const auto& status) {
    if (arguments.is_json) {
      v1::GetStatusResponse summary;
      *summary.mutable_settings() = status.settings();
      summary.set_map_revision(status.map_revision());
      summary.set_is_map_unconfirmed(status.is_map_unconfirmed());
      return print_json(summary);
    }
    std::vector<std::vector<std::string>> rows = {{"NAME", "VALUE", "DEFAULT"}};
    for (const v1::Setting& setting : status.settings()) {
      const SettingSpec* spec = find_setting_spec(setting.name());
      rows.push_back({setting.name(), setting.value(), spec == nullptr ? "" : spec->format_value({})});
    }
    print_table(rows);
    if (status.is_map_unconfirmed())
      fmt::print(stderr, "No controller quorum has confirmed these values, so they may be outdated.\n");
  });
}

void add_settings_commands(CLI::App& app) {
  CLI::App& group = get_command_group(app, "settings", "Show and change the cluster-wide settings");
  CLI::App* show = group.add_subcommand("show", "List the settings in the cluster map");
  set_action(*show, [arguments = add_client_options(*show)] { return show_settings(*arguments); });

  CLI::App* set = group.add_subcommand("set", "Change settings in all processes, without a restart");
  const auto request = std::make_shared<v1::SetSettingsRequest>();
  const auto add_assignments = [request](const std::vector<std::string>& assignments) {
    for (const std::string& assignment : assignments) {
      const size_t separator = assignment.find('=');
      if (separator == std::string::npos)
        throw CLI::ValidationError("ASSIGNMENT", fmt::format("{} is not NAME=VALUE", quote_text(assignment)));
      v1::Setting& setting = *request->add_settings();
      setting.set_name(assignment.substr(0, separator));
      setting.set_value(assignment.substr(separator + 1));
    }
  };
  set->add_option_function<std::vector<std::string>>("ASSIGNMENT", add_assignments,
                                                     "NAME=VALUE, such as timing.lease_duration_ms=900")
      ->required();
  set_change_action(*set, "SetSettings", request);
}

const CommandRegistration kRegistration(add_settings_commands);

}  // namespace
}  // namespace twinstore
