// twinstore audit.

#include <absl/time/time.h>

#include <future>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/repository_arguments.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr int kExitIncomplete = 2;

// An error ends the search, and becomes a warning.
v1::SearchReadLogResponse search_node(ClientConfig config, const v1::GetRoutesResponse::Node& node,
                                      v1::SearchReadLogRequest request, CallOptions options) {
  config.sites = {{node.site(), {node.url()}}};
  config.home_site.clear();
  const auto client = BlockingClient::create(std::move(config), {.route_to_owners = false});
  v1::SearchReadLogResponse found;
  do {
    const auto page =
        client.and_then([&](const auto& created) { return created->search_read_log(request, options); });
    if (!page) {
      found.add_warnings("its read log was not searched to the end: " + page.error().message);
      break;
    }
    found.MergeFrom(*page);
    request.set_cursor(page->next_cursor());
  } while (!request.cursor().empty());
  return found;
}

void print_accesses(const std::vector<v1::KeyAccess>& accesses) {
  std::vector<std::vector<std::string>> rows = {
      {"TIME (UTC)", "ACCESS", "TOKEN", "ACTOR", "ADDRESS", "METHOD", "REQUEST", "TRANSACTION", "VERSION"}};
  const std::map<v1::KeyAccess::Kind, std::string> kind_names = {
      {v1::KeyAccess::KIND_READ, "read"},
      {v1::KeyAccess::KIND_RANGE_READ, "read a range"},
      {v1::KeyAccess::KIND_CHANGE, "changed"},
      {v1::KeyAccess::KIND_UNKNOWN_CHANGE, "may have changed"}};
  const auto format_name = [](const std::string& name) { return name.empty() ? "-" : name; };
  const auto format_text = [](const std::string& text) { return text.empty() ? "-" : quote_text(text); };
  for (const v1::KeyAccess& access : accesses) {
    const auto kind = kind_names.find(access.kind());
    rows.push_back({absl::FormatTime("%Y-%m-%d %H:%M:%E3S",
                                     absl::FromUnixMicros(static_cast<int64_t>(access.time_micros())),
                                     absl::UTCTimeZone()),
                    kind == kind_names.end() ? "?" : kind->second, access.token_name(),
                    format_text(access.actor()), format_name(access.address()), access.method(),
                    format_name(access.request_id()), format_text(access.transaction_id()),
                    access.version() == 0 ? "-" : std::to_string(access.version())});
  }
  print_table(rows);
}

Result<int> run_audit(const v1::SearchReadLogRequest& request, const ClientArguments& arguments) {
  const CallOptions options = arguments.get_call_options();
  const auto client = arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  // Any node refuses an invalid key or token at once, with one message.
  if (const auto page = (*client)->search_read_log(request, options);
      !page &&
      (page.error().code == ErrorCode::kPermissionDenied || page.error().code == ErrorCode::kInvalidArgument))
    return tl::unexpected(page.error());
  const auto routes = (*client)->get_routes(options);
  if (!routes) return tl::unexpected(routes.error());
  const Result<ClientConfig> config = read_client_config(arguments.config_path);
  if (!config) return tl::unexpected(config.error());

  std::vector<std::future<v1::SearchReadLogResponse>> searches;
  for (const v1::GetRoutesResponse::Node& node : routes->nodes())
    searches.push_back(std::async(std::launch::async, search_node, *config, node, request, options));
  std::vector<v1::KeyAccess> accesses;
  int exit_code = 0;
  for (int index = 0; index < routes->nodes_size(); ++index) {
    const v1::SearchReadLogResponse found = searches[index].get();
    accesses.insert(accesses.end(), found.accesses().begin(), found.accesses().end());
    for (const std::string& warning : found.warnings()) {
      fmt::print(stderr, "twinstore: node {}: {}\n", routes->nodes(index).name(), warning);
      exit_code = kExitIncomplete;
    }
  }
  const auto get_order = [](const v1::KeyAccess& access) {
    return std::tuple(access.time_micros(), std::string_view(access.request_id()), access.kind());
  };
  std::ranges::stable_sort(accesses, {}, get_order);
  // The nodes of one machine may share a file.
  const auto duplicates = std::ranges::unique(accesses, [&](const auto& left, const auto& right) {
    return !left.request_id().empty() && get_order(left) == get_order(right);
  });
  accesses.erase(duplicates.begin(), duplicates.end());
  arguments.is_json ? void(std::ranges::for_each(accesses, print_json)) : print_accesses(accesses);
  return exit_code;
}

void add_audit_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("audit", "List who read and who changed a key, from every node's read log");
  command->footer(
      "Exit codes: 0 complete, 1 error, 2 a node or file could not be searched, or a log is off.");
  const auto request = std::make_shared<v1::SearchReadLogRequest>();
  const auto start_micros = std::make_shared<std::optional<Timestamp>>();
  command->add_option("KEY", *request->mutable_key(), "The record's key")->required();
  add_moment_option(*command, "--after", *start_micros, "Skip the requests before this moment");
  set_action(*command, [=, arguments = add_client_options(*command)] {
    request->set_start_micros(start_micros->value_or(0));
    return run_audit(*request, *arguments);
  });
}

const CommandRegistration kRegistration(add_audit_command);

}  // namespace
}  // namespace twinstore
