// twinstore load.

#include "cli/load_command.h"

#include "cli/client_command.h"
#include "cli/command.h"
#include "common/text.h"
#include "common/utc_time.h"

namespace twinstore {
namespace {

using Table = std::vector<std::vector<std::string>>;

std::string format_rate(double rate) { return fmt::format("{:.{}f}", rate, rate > 0 && rate < 10 ? 1 : 0); }

std::string format_key(const v1::KeyLoad& row) {
  return row.has_key() ? quote_text(row.key()) : fmt::format("(a key of {})", row.keyspace());
}

std::string format_commits(const v1::LoadProfile& load) {
  if (load.commits_per_second() == 0) return "no commits";
  return fmt::format("{} commits/s, {:.1f}% with a failed condition", format_rate(load.commits_per_second()),
                     100 * load.conflicts_per_second() / load.commits_per_second());
}

void print_rows(const Table& rows) {
  if (rows.size() == 1) return;
  fmt::print("\n");
  print_table(rows);
}

void print_load(const v1::GetStatisticsResponse& statistics) {
  const v1::LoadProfile& load = statistics.load();
  fmt::print("On {} nodes in the last 5 to 10 s: {}\n", statistics.nodes_size(), format_commits(load));
  Table rows = {{"OFFICE", "REQUESTS/s", "OPERATIONS/s", "DATA/s", "CONFLICTS/s", "REFUSED/s"}};
  for (const v1::OfficeLoad& row : load.offices()) {
    rows.push_back({quote_text(row.office()), format_rate(row.requests_per_second()),
                    format_rate(row.operations_per_second()), format_size(row.bytes_per_second()),
                    format_rate(row.conflicts_per_second()), format_rate(row.refusals_per_second())});
  }
  print_rows(rows);
  rows = {{"HOT KEY", "VOLUME", "READS/s", "WRITES/s"}};
  for (const v1::KeyLoad& row : load.hot_keys())
    rows.push_back({format_key(row), std::to_string(row.volume()), format_rate(row.reads_per_second()),
                    format_rate(row.writes_per_second())});
  print_rows(rows);
  rows = {{"CONTENDED KEY", "VOLUME", "CONFLICTS/s"}};
  for (const v1::KeyLoad& row : load.contended_keys())
    rows.push_back({format_key(row), std::to_string(row.volume()), format_rate(row.conflicts_per_second())});
  print_rows(rows);
  rows = {{"SLOW REQUEST", "TIME (UTC)", "METHOD", "OFFICE", "STATUS", "ms", "STAGES (ms)", "FIRST KEY"}};
  for (const v1::SlowRequest& row : load.slow_requests()) {
    std::vector<std::string> stages;
    for (const v1::SlowRequest::Stage& stage : row.stages()) {
      stages.push_back(fmt::format("{} {:.0f}", stage.name(), stage.duration_ms()));
      if (stage.name() == "lock") stages.back() += fmt::format(" (volume {})", row.last_voting_volume());
    }
    rows.push_back({row.request_id(), format_utc_time(row.time_micros() / 1'000'000), row.method(),
                    quote_text(row.office()), std::to_string(row.http_status()),
                    fmt::format("{:.0f}", row.duration_ms()), fmt::to_string(fmt::join(stages, ", ")),
                    row.has_key() ? quote_text(row.key()) : "-"});
  }
  print_rows(rows);
}

void add_load_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("load", "Show the busiest offices and keys, conflicts and slow requests");
  set_action(*command, [arguments = add_client_options(*command)] {
    return arguments->create_client()
        .and_then([&](const auto& client) { return client->get_statistics(arguments->get_call_options()); })
        .map([&](const v1::GetStatisticsResponse& statistics) {
          arguments->is_json ? print_json(statistics.load()) : print_load(statistics);
          return 0;
        });
  });
}

const CommandRegistration kRegistration(add_load_command);

}  // namespace

std::string summarize_load(const v1::LoadProfile& load) {
  std::string text = format_commits(load);
  if (!load.offices().empty()) text += "; busiest office " + quote_text(load.offices(0).office());
  if (!load.hot_keys().empty()) text += "; hottest " + format_key(load.hot_keys(0));
  if (!load.contended_keys().empty()) text += "; most contended " + format_key(load.contended_keys(0));
  return text;
}

std::string format_size(double bytes) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB"};
  size_t unit = 0;
  for (; bytes >= 1024 && unit + 1 < kUnits.size(); ++unit) bytes /= 1024;
  return fmt::format("{:.{}f} {}", bytes, unit == 0 ? 0 : 1, kUnits.at(unit));
}

}  // namespace twinstore
