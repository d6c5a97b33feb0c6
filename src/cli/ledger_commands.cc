// The commands that read the redundancy ledger: volume list and show, disk list, and events.

#include <algorithm>

#include "cli/client_command.h"
#include "cli/command.h"
#include "common/ids.h"
#include "common/utc_time.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

using Table = std::vector<std::vector<std::string>>;

void print_volumes(const google::protobuf::RepeatedPtrField<v1::VolumeStatus>& volumes, bool are_logs) {
  Table rows = {{are_logs ? "COMMIT LOG" : "ID", are_logs ? "HOME NODE" : "KEYSPACE", "HEALTH", "COPIES",
                 "WRITE GROUPS", "EPOCH", "OWNER", "DEGRADED", "REPAIR", "SERVICE", "AWAITS"}};
  for (const v1::VolumeStatus& volume : volumes) {
    const bool is_exact = volume.health() != v1::HEALTH_UNKNOWN;
    rows.push_back(
        {std::to_string(volume.id()), are_logs ? volume.home_node() : volume.keyspace(),
         get_short_name(v1::Health_Name(volume.health())),
         fmt::format("{}/{}", format_lower_bound(volume.healthy_copies(), is_exact), volume.target_copies()),
         format_lower_bound(volume.write_domain_count(), is_exact), std::to_string(volume.epoch()),
         volume.owner_disk(),
         volume.degraded_seconds() == 0 ? "" : fmt::format("{} s", volume.degraded_seconds()),
         volume.has_repair() ? format_repair(volume.repair()) : "",
         get_short_name(v1::ServiceState_Name(volume.service())),
         fmt::to_string(fmt::join(volume.awaited_disks(), ", "))});
  }
  print_table(rows);
}

void print_all_volumes(const v1::GetStatusResponse& status) {
  print_volumes(status.volumes(), false);
  fmt::print("\n");
  print_volumes(status.commit_logs(), true);
}

// How the commit logs affect `volume`, which may be one of them.
void print_commit_log_effects(const v1::GetStatusResponse& status, const v1::VolumeStatus& volume) {
  std::vector<uint32_t> unserved_logs;
  for (const v1::VolumeStatus& log : status.commit_logs()) {
    if (is_commit_log(volume.id()) && log.id() != volume.id()) continue;
    if (log.service() == v1::SERVICE_STATE_STOPPED || log.service() == v1::SERVICE_STATE_PARTIAL)
      unserved_logs.push_back(log.id());
    if (log.lost_end_micros() == 0) continue;
    fmt::print(
        "\nSince the salvage of commit log {}, transactions {} may be missing or half applied in any "
        "volume\n",
        log.id(), format_period(log.lost_start_micros(), log.lost_end_micros()));
  }
  if (unserved_logs.empty()) return;
  fmt::print("\nA volume that is stopped or has undecided transactions waits for these commit logs: {}\n",
             fmt::join(unserved_logs, ", "));
}

Result<int> show_volume(const ClientArguments& arguments, uint32_t id) {
  const auto client = arguments.create_client();
  if (!client) return tl::unexpected(client.error());
  const auto status = (*client)->call_admin<v1::GetStatusResponse>("GetStatus", v1::GetStatusRequest(),
                                                                   arguments.get_call_options());
  if (!status) return tl::unexpected(status.error());
  const auto& volumes = is_commit_log(id) ? status->commit_logs() : status->volumes();
  const auto volume = std::ranges::find(volumes, id, &v1::VolumeStatus::id);
  if (volume == volumes.end()) return make_error(ErrorCode::kNotFound, "the status lists no volume {}", id);
  if (arguments.is_json) {
    print_json(*volume);
    return 0;
  }
  print_volumes({volume, volume + 1}, is_commit_log(id));
  if (volume->blocked_transaction_count() > 0)
    fmt::print("\nTransactions that hold locks and are undecided: {}\n", volume->blocked_transaction_count());
  print_commit_log_effects(*status, *volume);
  if (volume->lost_end_micros() != 0 && !is_commit_log(id)) {
    fmt::print("\nSince its salvage it may lack writes {}\n",
               format_period(volume->lost_start_micros(), volume->lost_end_micros()));
  }
  if (!is_commit_log(id)) {
    const uint64_t seconds = volume->last_scrub_seconds();
    fmt::print("\nLast scrub: {}\n", seconds == 0 ? "never" : format_utc_time(seconds) + " UTC");
    fmt::print("Repair priority: {}\n", get_short_name(v1::RepairPriority_Name(volume->repair_priority())));
  }
  fmt::print("\n");
  Table rows = {{"DISK", "SITE", "GROUP", "STATE", "REPAIR"}};
  for (const v1::ReplicaStatus& replica : volume->replicas()) {
    const std::string state = replica.state() == v1::REPLICA_STATE_IN_SYNC
                                  ? "in sync"
                                  : get_short_name(v1::ReplicaState_Name(replica.state()));
    rows.push_back(
        {replica.disk(), replica.site(), replica.disk_group(),
         state + (replica.is_log_only() ? ", log only" : "") +
             (std::ranges::count(volume->mismatched_disks(), replica.disk()) > 0 ? ", differs" : ""),
         replica.has_repair() ? format_repair(replica.repair()) : ""});
  }
  print_table(rows);
  return 0;
}

void print_disks(const v1::GetStatusResponse& status) {
  Table rows = {{"NAME", "GROUP", "STATE", "COPIES", "OWNED", "USED MiB", "SYNC ms", "REASON"}};
  for (const v1::DiskStatus& disk : status.disks()) {
    rows.push_back(
        {disk.name(), disk.disk_group(),
         get_short_name(v1::ComponentState_Name(disk.state())) + (disk.is_draining() ? ", draining" : ""),
         std::to_string(disk.replica_count()), std::to_string(disk.owned_volume_count()),
         disk.has_used_bytes() ? fmt::format("{}/{}", disk.used_bytes() >> 20, disk.capacity_bytes() >> 20)
                               : "?",
         disk.has_sync_latency_us() ? fmt::format("{:.1f}", disk.sync_latency_us() / 1000.0) : "?",
         disk.reason()});
  }
  print_table(rows);
}

void print_events(const v1::ListEventsResponse& response) {
  Table rows = {{"TIME (UTC)", "REVISION", "CODE", "TOKEN", "MESSAGE"}};
  for (const v1::Event& event : response.events()) {
    rows.push_back({format_utc_time(event.time_micros() / 1'000'000), std::to_string(event.map_revision()),
                    event.code(), event.token_name(), event.message()});
  }
  print_table(rows);
  if (response.is_map_unconfirmed())
    fmt::print("\nNo quorum of controllers answered, so later events may exist.\n");
}

void set_status_action(CLI::App& command, bool omit_volumes,
                       void (*print_text)(const v1::GetStatusResponse&)) {
  set_action(command, [=, arguments = add_client_options(command)] {
    v1::GetStatusRequest request;
    request.set_omit_volumes(omit_volumes);
    return run_admin_call<v1::GetStatusResponse>(*arguments, "GetStatus", request, print_text);
  });
}

void add_ledger_commands(CLI::App& app) {
  CLI::App& volume = get_command_group(app, "volume", "Show volumes and their copies");
  set_status_action(*volume.add_subcommand("list", "List volumes and commit logs"), false, print_all_volumes);
  CLI::App* show = volume.add_subcommand("show", "Show the copies of one volume or commit log");
  const auto id = std::make_shared<uint32_t>();
  show->add_option("ID", *id, "Its id")->required();
  set_action(*show, [id, arguments = add_client_options(*show)] { return show_volume(*arguments, *id); });

  set_status_action(
      *get_command_group(app, "disk", "List and maintain disks").add_subcommand("list", "List disks"), true,
      print_disks);

  CLI::App* events = app.add_subcommand("events", "List recent decisions and administrative actions");
  const auto request = std::make_shared<v1::ListEventsRequest>();
  events->add_option_function<uint32_t>(
      "--limit", [request](uint32_t limit) { request->set_limit(limit); }, "Only this many, the latest");
  events->add_flag_callback(
      "--audit", [request] { request->set_is_audit_only(true); }, "Only administrative actions");
  set_action(*events, [request, arguments = add_client_options(*events)] {
    return run_admin_call<v1::ListEventsResponse>(*arguments, "ListEvents", *request, print_events);
  });
}

const CommandRegistration kRegistration(add_ledger_commands);

}  // namespace
}  // namespace twinstore
