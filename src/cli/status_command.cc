// twinstore status.

#include <unistd.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/command.h"
#include "cli/load_command.h"
#include "cluster/health_findings.h"
#include "common/utc_time.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

constexpr int kExitHealthUnknown = 3;

int get_exit_code(v1::Health health) {
  switch (health) {
    case v1::HEALTH_OK:
      return 0;
    case v1::HEALTH_DEGRADED:
      return 1;
    case v1::HEALTH_CRITICAL:
      return 2;
    default:
      return kExitHealthUnknown;
  }
}

using Table = std::vector<std::vector<std::string>>;

void print_sites(const v1::GetStatusResponse& status) {
  constexpr double kGibibyte = 1 << 30;
  Table rows = {{"SITE", "STATE", "DISKS UP", "GROUPS UP", "VOLUMES OWNED", "USED GiB"}};
  for (const v1::SiteStatus& site : status.sites()) {
    const bool is_exact = site.unknown_disk_count() == 0;
    rows.push_back(
        {site.name(), get_short_name(v1::ComponentState_Name(site.state())),
         fmt::format("{}/{}", format_lower_bound(site.up_disk_count(), is_exact), site.disk_count()),
         fmt::format("{}/{}", format_lower_bound(site.up_disk_group_count(), is_exact),
                     site.disk_group_count()),
         status.is_map_unconfirmed() ? "?" : std::to_string(site.owned_volume_count()),
         site.has_used_bytes()
             ? fmt::format("{:.1f}/{:.1f}", site.used_bytes() / kGibibyte, site.capacity_bytes() / kGibibyte)
             : "?"});
  }
  print_table(rows);
}

void print_keyspaces(const v1::GetStatusResponse& status) {
  Table rows = {{"KEYSPACE", "VOLUMES", "SIZE OF ONE COPY", "LARGEST VOLUME"}};
  for (const v1::KeyspaceStatus& keyspace : status.keyspaces()) {
    const auto format_bytes = [&](uint64_t bytes) {
      return keyspace.has_size_bytes() ? format_size(static_cast<double>(bytes)) : "?";
    };
    rows.push_back({keyspace.name(), std::to_string(keyspace.volume_count()),
                    format_bytes(keyspace.size_bytes()), format_bytes(keyspace.max_volume_bytes())});
  }
  print_table(rows);
}

void print_readiness(const v1::GetStatusResponse& status, const v1::GetStatisticsResponse& statistics) {
  Table rows = {{"SITE ALONE", "CARRIES COUNTERS", "COUNTER CPU", "TOTAL CPU", "WOULD SHED"}};
  std::string reasons;
  for (const v1::SiteStatus& site : status.sites()) {
    auto& row = rows.emplace_back(std::vector<std::string>{site.name(), "?", "?", "?", "?"});
    const auto load = std::ranges::find(statistics.readiness(), site.name(), &v1::SiteReadiness::site);
    const bool has_load = load != statistics.readiness().end();
    if (has_load) {
      row = {site.name(), "yes", fmt::format("{:.0f}%", 100 * load->projected_counter_cpu_utilization()),
             fmt::format("{:.0f}%", 100 * load->projected_cpu_utilization()),
             load->would_shed_deferrable_work() ? "reports, batch" : "nothing"};
    }
    const auto& obstacles =
        has_load && site.takeover_obstacles().empty() ? load->obstacles() : site.takeover_obstacles();
    if (obstacles.empty()) continue;
    row[1] = "no";
    row[4] = "reports, batch, counters";
    reasons += fmt::format("{} cannot take over: {}\n", site.name(), fmt::join(obstacles, "; "));
  }
  print_table(rows);
  fmt::print("{}", reasons);
}

std::string format_health_counts(const v1::VolumeSummary& summary) {
  return fmt::format("{} healthy, {} degraded, {} critical, {} unknown", summary.healthy_count(),
                     summary.degraded_count(), summary.critical_count(), summary.unknown_count());
}

std::string format_copies(const v1::VolumeSummary& summary) {
  std::vector<std::string> parts;
  for (int count = summary.count_by_healthy_copies_size() - 1; count >= 0; --count) {
    const uint32_t volume_count = summary.count_by_healthy_copies(count);
    if (volume_count > 0) parts.push_back(fmt::format("{} with {}", volume_count, count));
  }
  if (summary.unknown_count() > 0) parts.push_back(fmt::format("{} unknown", summary.unknown_count()));
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_controllers(const v1::GetStatusResponse& status) {
  std::vector<std::string> parts;
  for (const v1::ControllerStatus& controller : status.controllers()) {
    std::string state = get_short_name(v1::ComponentState_Name(controller.state()));
    if (controller.state() == v1::COMPONENT_STATE_IMPAIRED) state = "running without a vote";
    parts.push_back(fmt::format("{} {}", controller.name(), controller.is_active() ? "active" : state));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_backups(const v1::GetStatusResponse& status) {
  std::vector<std::string> parts;
  for (const v1::ContinuousBackup& backup : status.backups()) {
    std::string state =
        backup.restorable_version() == 0 ? "has no restorable moment yet" : "has an unknown age";
    if (backup.has_age_seconds()) state = fmt::format("is restorable to {} s ago", backup.age_seconds());
    if (backup.damaged_object_count() > 0)
      state += fmt::format(" (damaged objects: {})", backup.damaged_object_count());
    parts.push_back(backup.name() + ' ' + state);
  }
  return parts.empty() ? "no continuous backup" : fmt::to_string(fmt::join(parts, ", "));
}

// Names the processes unless all have one version.
std::string format_versions(const v1::GetStatusResponse& status) {
  std::map<std::string, std::vector<std::string>> processes;
  const auto add_processes = [&](const auto& rows) {
    for (const auto& row : rows)
      processes[row.version().empty() ? "unknown" : row.version()].push_back(row.name());
  };
  add_processes(status.nodes());
  add_processes(status.controllers());
  if (processes.size() == 1)
    return fmt::format("{} on all {} processes", processes.begin()->first, processes.begin()->second.size());
  std::vector<std::string> parts;
  parts.reserve(processes.size());
  for (const auto& [version, names] : processes)
    parts.push_back(fmt::format("{} on {}", version, summarize_names(names)));
  return fmt::to_string(fmt::join(parts, "; "));
}

void print_status(const v1::GetStatusResponse& status, const Result<v1::GetStatisticsResponse>& statistics) {
  const v1::VolumeSummary& summary = status.summary();
  std::string scrubs = fmt::format("{} of {} volumes", summary.scrubbed_count(), summary.volume_count());
  if (summary.scrubbed_count() > 0)
    scrubs += fmt::format(", the oldest at {} UTC", format_utc_time(summary.oldest_scrub_seconds()));
  std::string repair =
      fmt::format("{} copies syncing", summary.syncing_replica_count() - summary.log_only_replica_count());
  if (summary.has_repair()) repair += ", " + format_repair(summary.repair());
  if (summary.log_only_replica_count() > 0)
    repair += fmt::format("; {} replacements take only new writes", summary.log_only_replica_count());
  const char* readiness = status.is_failover_ready() ? "yes" : "no";
  print_table({
      {"Health:", get_short_name(v1::Health_Name(status.health()))},
      {"Service:", status.counters().message()},
      {"Failover ready:", status.has_is_failover_ready() ? readiness : "unknown"},
      {"Volumes:", format_health_counts(summary)},
      {"Healthy copies:", format_copies(summary)},
      {"Commit logs:", format_health_counts(status.commit_log_summary())},
      {"Repair:", status.is_map_unconfirmed() ? "unknown" : repair},
      {"Scrubbed:", scrubs},
      {"Backup:", format_backups(status)},
      {"Link:", get_short_name(v1::ComponentState_Name(status.link_state()))},
      {"Controllers:", format_controllers(status)},
      {"Version:", format_versions(status)},
      {"Feature level:", std::to_string(status.feature_level())},
      {"Load:", statistics ? summarize_load(statistics->load()) : "unknown"},
  });
  fmt::print("\n");
  print_sites(status);
  fmt::print("\n");
  print_keyspaces(status);
  fmt::print("\n");
  print_readiness(status, statistics.value_or(v1::GetStatisticsResponse()));
  if (!statistics) fmt::print("The load is unknown: {}\n", statistics.error().message);
  if (!status.findings().empty()) fmt::print("\n");
  for (const v1::HealthFinding& finding : status.findings())
    fmt::print("{}: {}\n  Next: {}\n", finding.code(), finding.message(), finding.action());
}

int show_status(const ClientArguments& arguments, bool is_watching) {
  const auto client = arguments.create_client({.route_to_owners = is_watching});
  if (!client) {
    fmt::print(stderr, "twinstore: {}\n", client.error().message);
    return kExitHealthUnknown;
  }
  v1::GetStatusRequest request;
  request.set_omit_volumes(!arguments.is_json);
  while (true) {
    const auto status =
        (*client)->call_admin<v1::GetStatusResponse>("GetStatus", request, arguments.get_call_options());
    if (is_watching && !arguments.is_json)
      fmt::print("{}", isatty(STDOUT_FILENO) == 1 ? "\x1b[H\x1b[2J" : "\n");
    if (arguments.is_json) {
      print_json(status.value_or(v1::GetStatusResponse()));
    } else if (status) {
      print_status(*status, (*client)->get_statistics(arguments.get_call_options()));
    } else {
      fmt::print("Health:  unknown\n");
    }
    std::fflush(stdout);
    if (!status) fmt::print(stderr, "twinstore: {}\n", status.error().message);
    if (!is_watching) return status ? get_exit_code(status->health()) : kExitHealthUnknown;
    std::this_thread::sleep_for(1s);
  }
}

void add_status_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("status", "Show health and redundancy");
  command->footer("Exit codes: 0 healthy, 1 degraded, 2 critical, 3 unknown.");
  const auto arguments = add_client_options(*command, {.timeout_seconds = 5});
  CLI::Option* watch = command->add_flag("--watch")->description("Refresh every second until interrupted");
  set_action(*command, [=] { return show_status(*arguments, watch->count() > 0); });
}

const CommandRegistration kRegistration(add_status_command);

}  // namespace
}  // namespace twinstore
