// The commands that change the cluster map: drain, undrain, token and keyspace.

#include "cli/change_command.h"
#include "cli/option_values.h"
#include "common/text.h"
#include "common/token.h"
#include "common/utc_time.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

void add_drain_commands(CLI::App& group, std::string* (v1::SetDrainingRequest::*get_target)(),
                        const char* description) {
  for (const bool is_draining : {true, false}) {
    CLI::App* command = is_draining ? group.add_subcommand("drain", description)
                                    : group.add_subcommand("undrain", "End a drain");
    const auto request = std::make_shared<v1::SetDrainingRequest>();
    request->set_is_draining(is_draining);
    command->add_option("NAME", *((*request).*get_target)(), "The " + group.get_name() + "'s name")
        ->required();
    set_change_action(*command, "SetDraining", request);
  }
}

Result<int> create_token(const ClientArguments& arguments, v1::CreateTokenRequest request,
                         const std::optional<std::string>& expiry) {
  if (expiry) {
    const Result<int64_t> seconds = parse_utc_time(*expiry);
    if (!seconds) return make_error(ErrorCode::kInvalidArgument, "--expires: {}", seconds.error().message);
    if (*seconds <= std::time(nullptr))
      return make_error(ErrorCode::kInvalidArgument, "--expires: {} is in the past", quote_text(*expiry));
    request.mutable_token()->set_expiry_seconds(*seconds);
  }
  const std::string secret = request.is_dry_run() ? "" : generate_random_hex(32);
  request.set_hash(hash_token(secret));
  ClientArguments text_arguments = arguments;
  text_arguments.is_json = false;
  return run_admin_call<v1::ChangeResponse>(
      text_arguments, "CreateToken", request, [&](const auto& response) {
        if (request.is_dry_run()) return arguments.is_json ? print_json(response) : print_change(response);
        if (!arguments.is_json) return fmt::print("{}\n", secret);
        // Neither a valid name nor a hexadecimal secret needs escaping.
        fmt::print("{{\"name\":\"{}\",\"token\":\"{}\"}}\n", request.token().name(), secret);
      });
}

void print_tokens(const v1::ListTokensResponse& response) {
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "ROLE", "HIGHEST PRIORITY", "OFFICE", "EXPIRES (UTC)", "PREFIXES"}};
  for (const v1::Token& token : response.tokens()) {
    std::vector<std::string> prefixes;
    for (const std::string& prefix : token.prefixes()) prefixes.push_back(fmt::format("{:?}", prefix));
    for (const std::string& prefix : token.read_prefixes())
      prefixes.push_back(fmt::format("{:?} (read)", prefix));
    const auto expiry_seconds = token.expiry_seconds();
    rows.push_back({token.name(), token.role(), token.highest_priority(), token.office(),
                    expiry_seconds == 0 ? "" : format_utc_time(expiry_seconds),
                    fmt::to_string(fmt::join(prefixes, " "))});
  }
  print_table(rows);
}

void add_token_commands(CLI::App& group) {
  CLI::App* create =
      group.add_subcommand("create", "Create a token and print its secret, which is shown only once");
  const auto creation = std::make_shared<v1::CreateTokenRequest>();
  v1::Token& token = *creation->mutable_token();
  create->add_option("NAME", *token.mutable_name(), "The token's name")->required();
  create->add_option("--role", *token.mutable_role(), "monitor, backup, reader, writer or admin")->required();
  create->add_option("--office", *token.mutable_office(), "The office, for fair shares under overload");
  create->add_option("--highest-priority", *token.mutable_highest_priority(), "counter, batch or report")
      ->default_val("counter");
  const auto add_prefix_option = [&](const char* name, auto* prefixes, const char* description) {
    const auto assign = [prefixes](const std::vector<std::string>& values) {
      prefixes->Assign(values.begin(), values.end());
    };
    create->add_option_function<std::vector<std::string>>(name, assign, description)->allow_extra_args(false);
  };
  add_prefix_option("--prefix", token.mutable_prefixes(),
                    "Limit the token to keys with this prefix; repeatable");
  add_prefix_option("--read-prefix", token.mutable_read_prefixes(), "Like --prefix, for reading only");
  const auto expiry = std::make_shared<std::optional<std::string>>();
  create->add_option("--expires", *expiry, "A date or time, such as 2027-06-30 or 2027-06-30T18:00:00Z")
      ->check(check_nonempty_value);
  create->add_flag_callback(
      "--dry-run", [creation] { creation->set_is_dry_run(true); }, "Check without creating");
  set_action(*create, [creation, expiry, arguments = add_client_options(*create)] {
    return create_token(*arguments, *creation, *expiry);
  });

  CLI::App* revoke = group.add_subcommand("revoke", "Revoke a token");
  const auto revocation = std::make_shared<v1::RevokeTokenRequest>();
  revoke->add_option("NAME", *revocation->mutable_name(), "The token's name")->required();
  set_change_action(*revoke, "RevokeToken", revocation);

  CLI::App* list = group.add_subcommand("list", "List tokens, without their secrets");
  set_action(*list, [arguments = add_client_options(*list)] {
    return run_admin_call<v1::ListTokensResponse>(*arguments, "ListTokens", v1::ListTokensRequest(),
                                                  print_tokens);
  });
}

void add_repair_priority_command(CLI::App& group) {
  static const std::map<std::string, v1::RepairPriority> kPriorities = {
      {"low", v1::REPAIR_PRIORITY_LOW},
      {"normal", v1::REPAIR_PRIORITY_NORMAL},
      {"high", v1::REPAIR_PRIORITY_HIGH}};
  CLI::App* command =
      group.add_subcommand("set-repair-priority", "Choose which keyspaces get their lost copies back first");
  const auto request = std::make_shared<v1::SetRepairPriorityRequest>();
  command->add_option("NAME", *request->mutable_keyspace(), "The keyspace")->required();
  command
      ->add_option_function<std::string>(
          "PRIORITY", [request](const std::string& name) { request->set_priority(kPriorities.at(name)); },
          "A new keyspace has normal")
      ->required()
      ->check(CLI::IsMember(kPriorities));
  set_change_action(*command, "SetRepairPriority", request);
}

void add_keyspace_commands(CLI::App& group) {
  add_repair_priority_command(group);
  CLI::App* add = group.add_subcommand("add", "Add a keyspace");
  const auto request = std::make_shared<v1::AddKeyspaceRequest>();
  add->add_option("NAME", *request->mutable_name(), "The first segment of its keys")->required();
  add->add_option("--site", *request->mutable_home_site(),
                  "Its home site; if unset, ownership is spread over both");
  add->add_option_function<uint32_t>(
         "--volumes", [request](uint32_t count) { request->set_volume_count(count); },
         "Its number of volumes, which can be doubled later")
      ->required();
  set_change_action(*add, "AddKeyspace", request);

  CLI::App* split = group.add_subcommand("split", "Multiply the volumes of a keyspace while it serves");
  const auto split_request = std::make_shared<v1::SplitKeyspaceRequest>();
  split->add_option("NAME", *split_request->mutable_name(), "The keyspace")->required();
  split
      ->add_option_function<uint32_t>(
          "--volumes", [split_request](uint32_t count) { split_request->set_volume_count(count); },
          "Its new number of volumes: the present one times a power of two")
      ->required();
  set_change_action(*split, "SplitKeyspace", split_request);
}

void add_maintenance_commands(CLI::App& app) {
  add_drain_commands(get_command_group(app, "disk", "List and maintain disks"),
                     &v1::SetDrainingRequest::mutable_disk, "Move every copy off a disk");
  add_drain_commands(get_command_group(app, "node", "Run and manage storage nodes"),
                     &v1::SetDrainingRequest::mutable_node, "Move every copy off a node");
  add_drain_commands(get_command_group(app, "machine", "Maintain all nodes of a machine together"),
                     &v1::SetDrainingRequest::mutable_machine, "Move every copy off a machine");
  add_drain_commands(get_command_group(app, "site", "Maintain sites"), &v1::SetDrainingRequest::mutable_site,
                     "Hand ownership of every volume to the other site");
  add_token_commands(get_command_group(app, "token", "Manage access tokens"));
  add_keyspace_commands(get_command_group(app, "keyspace", "Manage keyspaces"));
}

const CommandRegistration kRegistration(add_maintenance_commands);

}  // namespace
}  // namespace twinstore
