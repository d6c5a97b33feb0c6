#pragma once

// What the commands that call a cluster share.

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "cli/discovered_nodes.h"
#include "client/blocking_client.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

// Exit codes beside 0 (success) and 1 (an error; nothing was applied).
inline constexpr int kExitConditionFailed = 2;
inline constexpr int kExitOutcomeUnknown = 3;

struct ClientArguments {
  std::string config_path;
  std::string home_site;
  std::string actor;
  // The first create_client() lowers a command's default that is above the token's highest priority.
  mutable std::string priority;
  double timeout_seconds = 10;
  bool is_json = false;
  mutable bool is_priority_final = false;
  std::shared_ptr<DiscoveredNodes> discovered_nodes = std::make_shared<DiscoveredNodes>();

  [[nodiscard]] CallOptions get_call_options() const;
  // A command that runs for long passes `{}`, so that it discovers added nodes.
  [[nodiscard]] Result<std::unique_ptr<BlockingClient>> create_client(ClientOptions options = {
                                                                          .route_to_owners = false}) const;
};

// Adds --config, --home-site, --actor, --priority, --timeout and --json to `command`. The result is filled in
// when the command line is parsed.
std::shared_ptr<ClientArguments> add_client_options(CLI::App& command, ClientArguments defaults = {});

// Adds PREFIX, --start and --end, which fill in `request`.
void add_range_options(CLI::App& command, v1::ScanRequest& request);

// As "keys north/* from north/a".
std::string describe_range(const v1::ScanRequest& request);
// Adds an audit event. Without a controller quorum it prints a warning, and the transfer goes on.
void audit_transfer(BlockingClient& client, v1::AuditTransferRequest::Kind kind, const std::string& subject);

// "HEALTH_OK" becomes "ok".
std::string get_short_name(const std::string& enum_name);
// As "120 MiB left, about 35 s".
std::string format_repair(const v1::RepairEstimate& repair);
// As "3" if `is_exact`; otherwise as ">=3", or as "?" for 0.
std::string format_lower_bound(uint64_t count, bool is_exact);
// Prints `message` on one line.
void print_json(const google::protobuf::Message& message);
// Prints left-aligned columns. The first row is the heading.
void print_table(const std::vector<std::vector<std::string>>& rows);
// Prints `error` to stderr, and returns kExitOutcomeUnknown or 1.
int report_write_error(const Error& error);

// The whole of an admin command: calls AdminService.`method`, and prints the response as JSON or through
// `print_text`. Returns the exit code.
template <typename Response>
Result<int> run_admin_call(const ClientArguments& arguments, std::string_view method,
                           const google::protobuf::Message& request,
                           const std::function<void(const Response&)>& print_text) {
  const auto client = arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  const auto response = (*client)->call_admin<Response>(method, request, arguments.get_call_options());
  if (!response && is_read_only_admin_method(method)) return tl::unexpected(response.error());
  if (!response) return report_write_error(response.error());
  arguments.is_json ? print_json(*response) : print_text(*response);
  return 0;
}

}  // namespace twinstore
