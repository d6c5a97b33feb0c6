#include "lab/workload/commands.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cli/path_argument.h"
#include "lab/check/checker.h"
#include "lab/workload/workload.h"

namespace twinstore {
namespace {

constexpr Duration kReadBackTimeout = 30s;

struct WorkloadArguments {
  std::filesystem::path directory;
  std::string config_path;
  std::string spec_path;
  std::string history_path;
  double duration_s = 30;
  std::array<std::optional<double>, kTrafficClassCount> rates;
  std::optional<uint64_t> seed;
  std::optional<uint32_t> connection_count;
  std::optional<uint32_t> thread_count;
  std::optional<uint32_t> preload_mb;
  std::optional<double> misbehaving_fraction;
  std::optional<double> lookup_skew;
  std::string office_site;
  std::string lookup_token;
  bool skips_check = false;
  bool prints_json = false;
};

WorkloadSpec make_spec(const WorkloadArguments& arguments) {
  WorkloadSpec spec;
  if (!arguments.spec_path.empty()) spec = get_value_or_exit(load_workload_spec(arguments.spec_path));
  for (size_t index = 0; index < kTrafficClassCount; ++index)
    spec.rates[index] = arguments.rates[index].value_or(spec.rates[index]);
  spec.seed = arguments.seed.value_or(spec.seed);
  spec.connection_count = arguments.connection_count.value_or(spec.connection_count);
  spec.thread_count = arguments.thread_count.value_or(spec.thread_count);
  spec.misbehaving_fraction = arguments.misbehaving_fraction.value_or(spec.misbehaving_fraction);
  spec.lookup_skew = arguments.lookup_skew.value_or(spec.lookup_skew);
  spec.office_site = arguments.office_site;
  spec.lookup_token = arguments.lookup_token;
  if (arguments.preload_mb) spec.preload_bytes = uint64_t{*arguments.preload_mb} * 1'000'000;
  spec.records_history = !arguments.skips_check;
  return spec;
}

// Returns after `duration_s` or the first SIGINT. Each SIGUSR1 begins a phase.
void run_phases(Workload& workload, double duration_s) {
  static std::atomic<bool> is_interrupted = false;
  static std::atomic<int> signalled_phase_count = 0;
  std::signal(SIGUSR1, [](int) { ++signalled_phase_count; });
  std::signal(SIGINT, [](int) { is_interrupted = true; });
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::duration<double>(duration_s);
  spdlog::info("running for {} s", duration_s);
  for (int phase_count = 0; !is_interrupted && std::chrono::steady_clock::now() < end_time;) {
    if (phase_count < signalled_phase_count) workload.mark_phase(fmt::format("run-{}", ++phase_count + 1));
    std::this_thread::sleep_for(1ms);
  }
  std::signal(SIGINT, SIG_DFL);
}

void run_workload(const WorkloadArguments& arguments) {
  const WorkloadSpec spec = make_spec(arguments);
  const auto workload = get_value_or_exit(
      Workload::create(spec, arguments.config_path.empty() ? (arguments.directory / "client.json").string()
                                                           : arguments.config_path));
  if (spec.preload_bytes > 0) {
    spdlog::info("preloading {} MB", spec.preload_bytes / 1'000'000);
    get_value_or_exit(workload->preload());
  }
  workload->start("run");
  run_phases(*workload, arguments.duration_s);
  workload->stop();

  // A failed read-back or history file still leaves results worth printing.
  Result<size_t> read_back_result;
  Result<> save_result;
  std::optional<CheckReport> report;
  if (spec.records_history) {
    spdlog::info("reading back every written key");
    read_back_result = workload->read_back(kReadBackTimeout, "");
    if (!arguments.history_path.empty())
      save_result = save_history(workload->get_history(), arguments.history_path);
    report = check_history(workload->get_history());
  }
  const WorkloadResults results = workload->get_results();
  if (arguments.prints_json) {
    fmt::print("{{\"workload\":{},\"check\":{}}}\n", format_workload_results_json(results),
               report ? format_check_report_json(*report) : "null");
  } else {
    fmt::print("{}{}", format_workload_results(results), report ? format_check_report(*report) : "");
  }
  get_value_or_exit(read_back_result);
  get_value_or_exit(save_result);
  if (results.wrong_answer_count > 0 || (report && !report->is_valid())) throw CLI::RuntimeError(1);
}

struct CheckArguments {
  std::filesystem::path directory;
  std::string history_path;
  double max_gap_s = 30;
  bool prints_json = false;
};

void run_check(const CheckArguments& arguments) {
  History history;
  get_value_or_exit(load_history(arguments.history_path, history));
  const CheckReport report = check_history(history);
  fmt::print("{}",
             arguments.prints_json ? format_check_report_json(report) + "\n" : format_check_report(report));
  const bool is_gap_too_long = report.get_longest_gap() > std::chrono::duration<double>(arguments.max_gap_s);
  if (is_gap_too_long)
    fmt::print(stderr, "error: a service gap exceeds --max-gap-s {}\n", arguments.max_gap_s);
  if (is_gap_too_long || !report.is_valid()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_workload_command(CLI::App& app) {
  const auto arguments = std::make_shared<WorkloadArguments>();
  CLI::App& command =
      *app.add_subcommand("workload", "Run open-loop registry traffic, and check every answer");
  add_directory_option(command, arguments->directory);
  command
      .add_option("--config", arguments->config_path,
                  "Any cluster's client.json, in place of the one in --dir")
      ->check(check_path_argument);
  command.add_option("--file", arguments->spec_path, "A workload file, such as lab/workload/registry.toml")
      ->check(check_path_argument);
  command
      .add_option("--duration-s", arguments->duration_s,
                  "How long arrivals last; SIGINT ends them early, and SIGUSR1 begins a phase")
      ->check(CLI::Range(0.0, 1e7))
      ->capture_default_str();
  command.add_option("--rate", arguments->rates[0], "Counter transactions per second");
  for (size_t index = 1; index < kTrafficClassCount; ++index) {
    const std::string_view name = get_traffic_class_name(static_cast<TrafficClass>(index));
    command.add_option(fmt::format("--{}-rate", name), arguments->rates[index],
                       fmt::format("Arrivals per second of class {}", name));
  }
  command.add_option("--seed", arguments->seed, "Selects the arrival times and the transactions");
  command.add_option("--connections", arguments->connection_count, "Connections to hold, over all nodes");
  command.add_option("--threads", arguments->thread_count, "Generator threads");
  command.add_option("--preload-mb", arguments->preload_mb, "Megabytes of records to store first");
  command.add_option("--misbehaving-fraction", arguments->misbehaving_fraction,
                     "The share of arrivals that ignore Retry-After and reconnect for each attempt");
  command.add_option("--lookup-skew", arguments->lookup_skew, "The Zipf exponent of the customers looked up");
  command.add_option("--lookup-token", arguments->lookup_token, "The token of lookups, such as a reader's")
      ->envname("TWINSTORE_LOOKUP_TOKEN");
  command.add_option("--site", arguments->office_site, "Only this site's offices send, at the whole rate");
  auto* history_option =
      command.add_option("--history", arguments->history_path, "Write the history to this file")
          ->check(check_path_argument);
  command
      .add_flag("--no-check", arguments->skips_check,
                "Keep no history, which saves memory; skips the read-back too")
      ->excludes(history_option);
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  command.callback([arguments] { run_workload(*arguments); });
}

void add_check_command(CLI::App& app) {
  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App& command = *app.add_subcommand("check", "Check a history against the promises");
  add_directory_option(command, arguments->directory)->description("Accepted by every command; unused here");
  command.add_option("history", arguments->history_path, "A file written by workload --history")
      ->check(check_path_argument)
      ->required();
  command.add_option("--max-gap-s", arguments->max_gap_s, "The longest service gap that passes")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  command.callback([arguments] { run_check(*arguments); });
}

}  // namespace twinstore
