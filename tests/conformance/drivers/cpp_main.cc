#include <iostream>

#include "common/connect_protocol.h"
#include "tests/conformance/drivers/cpp_driver.h"

namespace twinstore::conformance {

std::optional<json::object> read_command() {
  std::string line;
  if (!std::getline(std::cin, line)) return std::nullopt;
  return json::parse(line).as_object();
}

void write_reply(const json::value& reply) { std::cout << json::serialize(reply) << '\n' << std::flush; }

std::string get_text(const json::object& command, std::string_view name) {
  return command.contains(name) ? std::string(command.at(name).as_string().subview()) : "";
}

int64_t get_integer(const json::object& command, std::string_view name) {
  return command.contains(name) ? command.at(name).as_int64() : 0;
}

json::object describe_error(const Error& error) {
  return {{"error", get_error_code_name(error.code)},
          {"message", error.message},
          {"is_unknown", is_outcome_unknown(error)},
          {"is_disk_full", error.is_disk_full}};
}

}  // namespace twinstore::conformance

// NOLINTNEXTLINE(bugprone-exception-escape): a malformed command ends the driver.
int main(int argument_count, char** arguments) {
  if (argument_count == 2 && std::string_view(arguments[1]) == "lab") {
    twinstore::conformance::run_lab_driver();
  } else {
    twinstore::conformance::run_policy_driver();
  }
}
