#pragma once

// Connects the C++ client to the conformance tests. tests/conformance/README.md has the protocols.

#include <boost/json.hpp>
#include <optional>
#include <string>

#include "common/result.h"

namespace twinstore::conformance {

namespace json = boost::json;

// Empty at the end of the standard input.
std::optional<json::object> read_command();
void write_reply(const json::value& reply);
// Empty or 0 if the field is absent.
std::string get_text(const json::object& command, std::string_view name);
int64_t get_integer(const json::object& command, std::string_view name);
json::object describe_error(const Error& error);

void run_policy_driver();
void run_lab_driver();

}  // namespace twinstore::conformance
