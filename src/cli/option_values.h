#pragma once

#include <CLI/CLI.hpp>
#include <span>
#include <string>

namespace twinstore {

// The CLI::Option::check() of an option whose empty value, as from an unset shell variable, would count as an
// absent option.
inline std::string check_nonempty_value(const std::string& value) {
  return value.empty() ? "the value is empty" : "";
}

// CLI11 takes the next argument as the value of "--option" and of "--option=", so a missing value would drop
// an argument such as --dry-run. Makes `app` refuse that before it runs a command. `arguments` must outlive
// `app`.
inline void refuse_missing_values(CLI::App& app, std::span<char*> arguments) {
  app.parse_complete_callback([&app, arguments] {
    const CLI::App* command = &app;
    while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
    const auto find_option = [&](const std::string& argument) {
      return argument.starts_with('-') ? command->get_option_no_throw(argument.substr(0, argument.find('=')))
                                       : nullptr;
    };
    for (size_t index = 1; index + 1 < arguments.size(); ++index) {
      const std::string argument = arguments[index];
      if (argument == "--") return;
      const CLI::Option* option = find_option(argument);
      if (option == nullptr || option->get_items_expected_max() == 0) continue;
      const size_t separator_index = argument.find('=');
      if (separator_index == argument.size() - 1)
        throw CLI::ValidationError(option->get_name(), check_nonempty_value(""));
      if (separator_index != std::string::npos) continue;
      const std::string value = arguments[++index];
      if (value == "--" || find_option(value) != nullptr)
        throw CLI::ValidationError(option->get_name(), "the value is missing before " + value);
    }
  });
}

}  // namespace twinstore
