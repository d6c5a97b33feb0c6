// twinstore status.

#include <unistd.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/command.h"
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

void print_sites(const v1::GetStatusResponse& status) {
  constexpr double kGibibyte = 1 << 30;
  std::vector<std::vector<std::string>> rows = {
      {"SITE", "STATE", "DISKS UP", "GROUPS UP", "VOLUMES OWNED", "USED GiB"}};
  for (const v1::SiteStatus& site : status.sites()) {
    rows.push_back(
        {site.name(), get_short_name(v1::ComponentState_Name(site.state())),
         fmt::format("{}/{}", site.up_disk_count(), site.disk_count()),
         fmt::format("{}/{}", site.up_disk_group_count(), site.disk_group_count()),
         std::to_string(site.owned_volume_count()),
         fmt::format("{:.1f}/{:.1f}", site.used_bytes() / kGibibyte, site.capacity_bytes() / kGibibyte)});
  }
  print_table(rows);
}

void print_readiness(const v1::GetStatisticsResponse& statistics) {
  if (statistics.readiness().empty()) return;
  std::vector<std::vector<std::string>> rows = {
      {"SITE ALONE", "CARRIES COUNTERS", "COUNTER CPU", "TOTAL CPU", "WOULD SHED"}};
  for (const v1::SiteReadiness& site : statistics.readiness()) {
    const char* shed_work = site.would_shed_deferrable_work() ? "reports, batch" : "nothing";
    rows.push_back({site.site(), site.can_carry_counters() ? "yes" : "no",
                    fmt::format("{:.0f}%", 100 * site.projected_counter_cpu_utilization()),
                    fmt::format("{:.0f}%", 100 * site.projected_cpu_utilization()),
                    site.can_carry_counters() ? shed_work : "reports, batch, counters"});
  }
  fmt::print("\n");
  print_table(rows);
}

void print_status(const v1::GetStatusResponse& status, const Result<v1::GetStatisticsResponse>& statistics) {
  const v1::VolumeSummary& summary = status.summary();
  std::vector<std::string> copies;
  for (int count = summary.count_by_healthy_copies_size() - 1; count >= 0; --count) {
    const uint32_t volume_count = summary.count_by_healthy_copies(count);
    if (volume_count > 0) copies.push_back(fmt::format("{} with {}", volume_count, count));
  }
  std::vector<std::string> controllers;
  for (const v1::ControllerStatus& controller : status.controllers()) {
    controllers.push_back(fmt::format(
        "{} {}", controller.name(),
        controller.is_active() ? "active" : get_short_name(v1::ComponentState_Name(controller.state()))));
  }
  std::string scrubs = fmt::format("{} of {} volumes", summary.scrubbed_count(), summary.volume_count());
  if (summary.scrubbed_count() > 0)
    scrubs += fmt::format(", the oldest at {} UTC", format_utc_time(summary.oldest_scrub_seconds()));
  std::string repair = fmt::format("{} copies syncing", summary.syncing_replica_count());
  if (summary.has_repair()) repair += ", " + format_repair(summary.repair());
  print_table({
      {"Health:", get_short_name(v1::Health_Name(status.health()))},
      {"Failover ready:", status.is_failover_ready() ? "yes" : "no"},
      {"Volumes:", fmt::format("{} healthy, {} degraded, {} critical, {} unknown", summary.healthy_count(),
                               summary.degraded_count(), summary.critical_count(), summary.unknown_count())},
      {"Healthy copies:", fmt::to_string(fmt::join(copies, ", "))},
      {"Repair:", repair},
      {"Scrubbed:", scrubs},
      {"Controllers:", fmt::to_string(fmt::join(controllers, ", "))},
  });
  fmt::print("\n");
  print_sites(status);
  if (statistics) {
    print_readiness(*statistics);
  } else {
    fmt::print("\nThe load is unknown: {}\n", statistics.error().message);
  }
  if (!status.findings().empty()) fmt::print("\n");
  for (const v1::HealthFinding& finding : status.findings())
    fmt::print("{}: {}\n", finding.code(), finding.message());
}

int show_status(const ClientArguments& arguments, bool is_watching) {
  const auto client = arguments.create_client();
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
