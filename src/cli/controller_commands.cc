#include <algorithm>
#include <thread>

#include "cli/command.h"
#include "cli/path_argument.h"
#include "controller/controller.h"
#include "controller/etcd/controller_host.h"

namespace twinstore {
namespace {

class MessageRouter final : public PeerHandler {
 public:
  MessageRouter(EtcdSupervisor& supervisor, Controller& controller)
      : supervisor_(supervisor), controller_(controller) {}

  void handle_message(PeerId sender, wire::PeerMessage& message) override {
    supervisor_.handle_message(sender, message);
    if (!message.has_supervisor_status() && !message.has_join_grant()) {
      controller_.handle_message(sender, message);
    }
  }

 private:
  EtcdSupervisor& supervisor_;
  Controller& controller_;
};

Result<int> run_controller(const std::string& config_file) {
  const auto started = ControllerHost::start(config_file);
  if (!started) return tl::unexpected(started.error());
  ControllerHost& host = **started;
  Controller controller({.id = host.config.get_process().id,
                         .initial_map = make_initial_map(host.config),
                         .file_settings = host.config.topology.settings},
                        host.process->get_loop(), host.process->get_transport(), *host.supervisor,
                        host.process->get_state_file());
  MessageRouter router(*host.supervisor, controller);
  host.process->run(router);
  return 0;
}

std::string_view describe_member(const wire::SupervisorStatus& status) {
  switch (status.phase()) {
    case wire::MEMBER_PHASE_BOOTSTRAPPING:
      return "bootstrapping";
    case wire::MEMBER_PHASE_RESUMING:
      return "resuming";
    case wire::MEMBER_PHASE_JOINING:
      return "joining";
    case wire::MEMBER_PHASE_VERIFIED:
      if (status.state().is_recovering()) return "recovering";
      if (!status.has_quorum()) return "no-quorum";
      return status.leader_id() == status.member_id() ? "leader" : "follower";
    default:
      return status.state().is_fenced() ? "fenced" : "stopped";
  }
}

std::string_view get_site_name(const Topology& topology, SiteId site) {
  return site < topology.site_names.size() ? topology.site_names[site] : kWitnessSiteName;
}

void print_evidence(const ProcessConfig& config, const wire::ControlReply& reply) {
  const Topology& topology = config.topology;
  constexpr std::string_view kRow = "{:<20} {:<10} {:<14} {:>10} {:>10} {:>16}  {}\n";
  fmt::print(kRow, "CONTROLLER", "SITE", "MEMBER", "GENERATION", "LOG INDEX", "MAP REVISION", "WINNER");
  std::string reasons;
  // Until the upgrade's restart, this program may ask a controller of a release that sends no roster.
  auto roster = reply.roster();
  for (size_t index = 0; reply.roster().empty() && index < topology.controllers.size(); ++index)
    *roster.Add() = make_roster_entry(topology.controllers[index]);
  for (const wire::ControlReply::RosterEntry& controller : roster) {
    const std::string_view site = get_site_name(topology, controller.site());
    const auto status =
        std::ranges::find(reply.controllers(), controller.id(), &wire::SupervisorStatus::controller);
    if (status == reply.controllers().end()) {
      fmt::print(kRow, controller.name(), site, "unreachable", "-", "-", "-", "-");
      continue;
    }
    const wire::SupervisorState& state = status->state();
    fmt::print(kRow, controller.name(), site, describe_member(*status), state.generation(),
               std::max(status->applied_index(), status->log_index()), state.map_revision(),
               state.has_winner_site() ? get_site_name(topology, state.winner_site()) : "-");
    if (!status->reason().empty()) reasons += fmt::format("{}: {}\n", controller.name(), status->reason());
  }
  if (std::ranges::count(roster, config.get_process().id, &wire::ControlReply::RosterEntry::id) == 0)
    reasons += fmt::format("{}: this controller is not in the cluster map; stop it if it was removed\n",
                           config.name);
  fmt::print("\n{} nodes report. The highest map revision on a node is {}.\n{}", reply.reporting_node_count(),
             reply.highest_node_revision(), reasons);
}

struct ControlCommand {
  const char* name;
  const char* description;
  wire::ControlRequest::Action action;
  // What the operator vouches for by confirming; null if the command changes nothing.
  const char* warning;
};

constexpr std::array kControlCommands = {
    ControlCommand{"list", "Show each controller's etcd member. Exits 0 with a quorum, else 2",
                   wire::ControlRequest::ACTION_GET_EVIDENCE, nullptr},
    ControlCommand{"confirm-restart", "Let a restarted majority of the etcd members resume",
                   wire::ControlRequest::ACTION_CONFIRM_RESTART,
                   "Confirm only if no reachable controller was restored from a backup or an old image.\n"
                   "Otherwise the cluster map can fork, and two nodes can own one volume."},
    ControlCommand{
        "recover", "Force a new etcd cluster after a majority of the controllers is lost",
        wire::ControlRequest::ACTION_RECOVER,
        "Confirm only if the unreachable controllers and their site's nodes are powered off or\n"
        "destroyed, not merely cut off. Otherwise both sites serve, and their records diverge.\n"
        "That site may hold later writes, so volumes wait for it or for `twinstore disk declare-lost`.\n"
        "Every other etcd member is fenced permanently, and its controller rejoins empty."},
    ControlCommand{"replace", "Replace this controller's etcd member with a copy from the others",
                   wire::ControlRequest::ACTION_REPLACE,
                   "The member stops and rejoins empty. The cluster has one voter fewer meanwhile."},
};

// Polls until the forced recovery that `reply` confirmed has stored its map or has failed.
Result<> wait_for_recovered_map(const ProcessConfig& config, Result<wire::ControlReply> reply) {
  constexpr Duration kPollInterval = 100ms;
  while (reply && reply->is_searching_map()) {
    std::this_thread::sleep_for(kPollInterval);
    reply = send_control_request(get_data_directory(config), {});
  }
  if (!reply) return tl::unexpected(reply.error());
  if (reply->recovery_failure().empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "{}", reply->recovery_failure());
}

Result<int> run_control_command(const ControlCommand& command, const std::string& config_file,
                                const std::string& evidence_code, bool is_dry_run) {
  const Result<ProcessConfig> config = load_controller_config(config_file);
  if (!config) return tl::unexpected(config.error());
  wire::ControlRequest request;
  request.set_action(command.action);
  if (!is_dry_run) request.set_evidence_code(evidence_code);
  const Result<wire::ControlReply> reply = send_control_request(get_data_directory(*config), request);
  if (!reply) return tl::unexpected(reply.error());

  print_evidence(*config, *reply);
  std::fflush(stdout);
  if (!reply->refusal().empty()) return make_error(ErrorCode::kFailedPrecondition, "{}", reply->refusal());
  if (command.warning == nullptr) {
    return std::ranges::any_of(reply->controllers(), &wire::SupervisorStatus::has_quorum) ? 0 : 2;
  }
  if (request.evidence_code().empty()) {
    fmt::print("\n{}\nNothing has changed. To proceed, repeat the command with --confirm {}\n",
               command.warning, reply->evidence_code());
    return is_dry_run ? 0 : 2;
  }
  if (command.action == wire::ControlRequest::ACTION_RECOVER) {
    if (const Result<> recovered = wait_for_recovered_map(*config, reply); !recovered)
      return tl::unexpected(recovered.error());
  }
  fmt::print("\nConfirmed. Follow the progress with `twinstore controller list`.\n");
  return 0;
}

void add_controller_commands(CLI::App& app) {
  CLI::App& group = get_command_group(app, "controller", "Run, change and repair controllers");
  const auto config_file = std::make_shared<std::string>();
  const auto evidence_code = std::make_shared<std::string>();
  const auto is_dry_run = std::make_shared<bool>();
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    command.add_option("--config", *config_file, "The config.toml of a controller on this host")
        ->check(check_path_argument)
        ->required();
    return command;
  };

  set_action(add_command("run", "Run a controller and its etcd member"),
             [config_file] { return run_controller(*config_file); });
  for (const ControlCommand& control : kControlCommands) {
    CLI::App& command = add_command(control.name, control.description);
    if (control.warning != nullptr) {
      command.add_option("--confirm", *evidence_code, "The code that the command prints without this option");
      command.add_flag("--dry-run", *is_dry_run, "Only print the evidence");
    }
    set_action(command,
               [=] { return run_control_command(control, *config_file, *evidence_code, *is_dry_run); });
  }
}

const CommandRegistration kRegistration(add_controller_commands);

}  // namespace
}  // namespace twinstore
