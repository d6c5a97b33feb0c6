#include <boost/json.hpp>

#include "cli/command.h"
#include "cli/path_argument.h"
#include "net/certificate_authority.h"
#include "net/cluster_directory.h"

namespace twinstore {
namespace {

struct SetupArguments {
  std::string topology_file;
  std::string directory;
  std::vector<std::string> names;
  int valid_days = kDefaultCertificateDays;
  std::string revoked_name;
  bool is_dry_run = false;
  bool is_json = false;
};

int print_result(const SetupArguments& arguments, const std::vector<std::string>& names,
                 const std::string& summary) {
  const boost::json::object result = {{"directory", arguments.directory},
                                      {"processes", boost::json::value_from(names)}};
  fmt::print("{}\n", arguments.is_json ? boost::json::serialize(result) : summary);
  return 0;
}

Result<int> run_init(const SetupArguments& arguments) {
  return create_cluster_directory(arguments.topology_file, arguments.directory).map([&](const auto& names) {
    return print_result(arguments, names,
                        fmt::format("Wrote {0} process directories to {1}.\n"
                                    "Copy each to its machine. Keep {1}/ca private: it holds the CA key.\n"
                                    "{1}/client.json holds the first admin token.",
                                    names.size(), arguments.directory));
  });
}

Result<int> run_renew(const SetupArguments& arguments) {
  return renew_certificates(arguments.directory, arguments.names, arguments.valid_days)
      .map([&](const auto& names) {
        return print_result(
            arguments, names,
            fmt::format("Renewed {} certificates for {} days.\n"
                        "Copy each certificate.pem to its machine and send the process SIGHUP.",
                        names.size(), arguments.valid_days));
      });
}

Result<int> run_revoke(const SetupArguments& arguments) {
  const auto names = revoke_certificates(arguments.directory, arguments.revoked_name, arguments.is_dry_run);
  if (!names) return tl::unexpected(names.error());
  if (arguments.is_dry_run)
    return print_result(arguments, *names, "Dry run: revoke the certificates of " + arguments.revoked_name);
  const auto directory = std::filesystem::path(arguments.directory) / arguments.revoked_name;
  std::error_code error;
  const std::string replacement =
      exists(directory, error) ? fmt::format("; {} has a new key and certificate", directory.string()) : "";
  return print_result(
      arguments, *names,
      fmt::format("Revoked the certificates of {0}{2}.\n"
                  "Copy {1}/ca/crl.pem to every process's directory and send the process SIGHUP.\n"
                  "Until then that process accepts the revoked certificates.",
                  arguments.revoked_name, arguments.directory, replacement));
}

void add_setup_commands(CLI::App& app) {
  auto arguments = std::make_shared<SetupArguments>();

  CLI::App* init = app.add_subcommand("init", "Write the configuration and certificates of a new cluster");
  init->add_option("TOPOLOGY", arguments->topology_file, "TOML topology file")
      ->check(check_path_argument)
      ->required();
  init->add_option("--output", arguments->directory, "Directory to write")
      ->check(check_path_argument)
      ->required();
  set_action(*init, [arguments] { return run_init(*arguments); });

  CLI::App& group = get_command_group(app, "certificate", "Manage TLS certificates");
  CLI::App* renew = group.add_subcommand("renew", "Reissue certificates in a directory written by init");
  renew->add_option("NAME", arguments->names, "Processes to renew; all by default");
  renew->add_option("--directory", arguments->directory, "The --output directory of init")
      ->check(check_path_argument)
      ->required();
  renew->add_option("--days", arguments->valid_days, "Validity period")
      ->check(CLI::Range(1, 7300))
      ->capture_default_str();
  set_action(*renew, [arguments] { return run_renew(*arguments); });

  CLI::App* revoke =
      group.add_subcommand("revoke", "Revoke a process's certificates, and issue it a new key");
  revoke->add_option("NAME", arguments->revoked_name, "The node or controller")->required();
  revoke->add_option("--directory", arguments->directory, "The --output directory of init")
      ->check(check_path_argument)
      ->required();
  revoke->add_flag("--dry-run", arguments->is_dry_run, "Check the change without applying it");
  set_action(*revoke, [arguments] { return run_revoke(*arguments); });

  for (CLI::App* command : {init, renew, revoke})
    command->add_flag("--json", arguments->is_json, "Print JSON");
}

const CommandRegistration kRegistration(add_setup_commands);

}  // namespace
}  // namespace twinstore
