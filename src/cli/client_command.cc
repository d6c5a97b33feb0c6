#include "cli/client_command.h"

#include <absl/strings/ascii.h>

#include "cli/path_argument.h"
#include "common/text.h"

namespace twinstore {

CallOptions ClientArguments::get_call_options() const {
  CallOptions options;
  if (!priority.empty()) options.priority = *parse_priority(priority);
  options.timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_seconds));
  return options;
}

Result<std::unique_ptr<BlockingClient>> ClientArguments::create_client(ClientOptions options) const {
  Result<ClientConfig> config = read_client_config(config_path);
  if (!config) return tl::unexpected(config.error());
  if (!home_site.empty()) {
    if (!config->sites.contains(home_site)) {
      return make_error(ErrorCode::kInvalidArgument, "--home-site is {}, which is not a site in {}",
                        quote_text(home_site), config_path);
    }
    config->home_site = home_site;
  }
  if (!actor.empty()) config->actor = actor;
  options.verify_unconfirmed_replies = true;
  discovered_nodes->add_urls(*config);
  options.observe_routes = std::bind_front(&DiscoveredNodes::update_routes, discovered_nodes);
  auto client = BlockingClient::create(std::move(*config), std::move(options));
  if (!client || is_priority_final || priority != "batch") return client;
  const auto routes = retry_while_busy([&] { return (*client)->get_routes(get_call_options()); },
                                       [](const Error&) { return true; });
  if (!routes && routes.error().code != ErrorCode::kPermissionDenied) return tl::unexpected(routes.error());
  // Every token may call GetRoutes, so only the priority can have been refused.
  if (!routes) priority = "report";
  is_priority_final = true;
  return client;
}

std::shared_ptr<ClientArguments> add_client_options(CLI::App& command, ClientArguments defaults) {
  auto arguments = std::make_shared<ClientArguments>(std::move(defaults));
  command.add_option("--config", arguments->config_path, "The client.json with node URLs, CA file and token")
      ->check(check_path_argument)
      ->envname("TWINSTORE_CONFIG")
      ->required();
  command.add_option("--home-site", arguments->home_site, "The site to try first");
  command.add_option("--actor", arguments->actor, "Who uses the token; changes and the read log record it")
      ->envname("TWINSTORE_ACTOR");
  command.add_option("--priority", arguments->priority, "Request priority; if unset, the token's highest")
      ->check(CLI::IsMember({"counter", "batch", "report"}))
      ->each([arguments](const std::string&) { arguments->is_priority_final = true; })
      ->capture_default_str();
  command.add_option("--timeout", arguments->timeout_seconds, "Seconds per request, retries included")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
  command.add_flag("--json", arguments->is_json, "Print the result as JSON");
  return arguments;
}

void add_range_options(CLI::App& command, v1::ScanRequest& request) {
  command.add_option("PREFIX", *request.mutable_prefix(), "Only keys with this prefix, such as north/");
  command.add_option("--start", *request.mutable_start_key(), "Only keys from this one on");
  command.add_option("--end", *request.mutable_end_key(), "Only keys before this one");
}

std::string describe_range(const v1::ScanRequest& request) {
  std::string text = fmt::format("keys {}*", request.prefix());
  if (!request.start_key().empty()) text += " from " + request.start_key();
  if (!request.end_key().empty()) text += " before " + request.end_key();
  return text;
}

void audit_transfer(BlockingClient& client, v1::AuditTransferRequest::Kind kind, const std::string& subject) {
  v1::AuditTransferRequest request;
  request.set_kind(kind);
  request.set_subject(is_valid_utf8(subject) ? subject : quote_text(subject));
  if (const auto response = client.call_admin<v1::ChangeResponse>("AuditTransfer", request); !response)
    fmt::print(stderr, "twinstore: the audit event may be missing: {}\n", response.error().message);
}

std::string get_short_name(const std::string& enum_name) {
  return absl::AsciiStrToLower(enum_name.substr(enum_name.rfind('_') + 1));
}

std::string format_repair(const v1::RepairEstimate& repair) {
  return fmt::format("{} MiB left, {}", repair.remaining_bytes() >> 20,
                     repair.remaining_seconds() == 0 ? "time unknown"
                                                     : fmt::format("about {} s", repair.remaining_seconds()));
}

std::string format_lower_bound(uint64_t count, bool is_exact) {
  if (is_exact) return std::to_string(count);
  return count == 0 ? "?" : fmt::format(">={}", count);
}

void print_json(const google::protobuf::Message& message) {
  fmt::print("{}\n", encode_message(message, Codec::kJson));
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column)
      line += fmt::format("{:{}}  ", row[column], widths[column]);
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

int report_write_error(const Error& error) {
  fmt::print(stderr, "twinstore: {}\n", error.message);
  return is_outcome_unknown(error) ? kExitOutcomeUnknown : 1;
}

}  // namespace twinstore
