#include <unistd.h>

#include <boost/json.hpp>
#include <cmath>
#include <csignal>
#include <iostream>

#include "bench/call_timer.h"
#include "bench/generator.h"
#include "common/keys.h"
#include "lab/command.h"
#include "lab/link/link_emulator.h"
#include "lab/workload/payload.h"
#include "net/process_host.h"

namespace twinstore {
namespace {

const std::map<std::string, decltype(&create_etcd_backend)> kBackendFactories = {
    {"twinstore", create_twinstore_backend},
    {"postgresql", create_postgresql_backend},
    {"etcd", create_etcd_backend}};

struct LoadArguments {
  std::string system;
  BackendOptions backend;
  GeneratorOptions generator;
  bool skips_preload = false;
};

// An infinite percentile is null.
void print_step_results(const StepResults& results) {
  const ClassResults& transactions = results.transactions;
  const auto encode = [](double milliseconds) {
    return std::isinf(milliseconds) ? boost::json::value() : boost::json::value(milliseconds);
  };
  std::cout << boost::json::object{{"succeeded_count", transactions.succeeded_count},
                                   {"failed_count", transactions.get_failed_count()},
                                   {"conflict_count", results.conflict_count},
                                   {"wrong_answer_count", results.wrong_answer_count},
                                   {"p50_ms", encode(transactions.latency.get_percentile_ms(0.5))},
                                   {"p99_ms", encode(transactions.latency.get_percentile_ms(0.99))},
                                   {"commit_p50_ms", encode(results.commit_latency.get_percentile_ms(0.5))},
                                   {"commit_p99_ms", encode(results.commit_latency.get_percentile_ms(0.99))},
                                   {"last_error", results.last_error}}
            << '\n'
            << std::flush;
}

void run_load(const LoadArguments& arguments) {
  Generator generator(arguments.generator);
  get_value_or_exit(generator.connect_backends(
      [&](EventLoop& loop) { return kBackendFactories.at(arguments.system)(loop, arguments.backend); }));
  if (!arguments.skips_preload) get_value_or_exit(generator.preload_keys());
  std::cout << "ready\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    double rate = 0;
    int64_t duration_ms = 0;
    if (!(std::istringstream(line) >> rate >> duration_ms) || rate <= 0 || rate > 1e7 || duration_ms <= 0 ||
        duration_ms > 86'400'000) {
      get_value_or_exit(
          Result<>(make_error(ErrorCode::kInvalidArgument,
                              "expected RATE (up to 1e7) and MILLISECONDS (up to a day), got: {}", line)));
    }
    print_step_results(get_value_or_exit(generator.run_step(rate, std::chrono::milliseconds(duration_ms))));
  }
}

void add_load_command(CLI::App& app) {
  const auto arguments = std::make_shared<LoadArguments>();
  CLI::App& command = *app.add_subcommand(
      "load",
      "Preload the keys; then, for each input line RATE MILLISECONDS, offer that load and print a JSON line");
  command.option_defaults()->always_capture_default();
  command.add_option("system", arguments->system, "The system under test")
      ->required()
      ->check(CLI::IsMember(kBackendFactories));
  command
      .add_option("target", arguments->backend.target,
                  "A client.json, a libpq connection string, or etcd's host:port")
      ->required();
  command.add_option("--ca-file", arguments->backend.ca_file, "etcd: the CA certificate");
  command.add_option("--keyspace", arguments->backend.keyspace, "Twinstore: the keyspace of all keys");
  command.add_flag("--no-outcome-key", arguments->backend.omits_outcome_key,
                   "Twinstore: name each transaction by its id alone, which costs one more volume");
  command
      .add_option("--connections-per-thread", arguments->backend.connections_per_thread,
                  "PostgreSQL: the pool size")
      ->check(CLI::Range(1, 1000));
  GeneratorOptions& generator = arguments->generator;
  command.add_option("--key-count", generator.key_count, "Keys to draw from")
      ->check(CLI::Range(100, 1'000'000'000));
  command.add_option("--value-bytes", generator.value_bytes, "The size of each value")
      ->check(CLI::Range(24, 16384));
  command.add_option("--zipf-exponent", generator.zipf_exponent, "The skew of the keys; 0 is uniform")
      ->check(CLI::Range(0.0, 2.0));
  command.add_option("--threads", generator.thread_count, "Generator threads")->check(CLI::Range(1, 256));
  command.add_option("--seed", generator.seed, "Selects the keys and the arrival times");
  CLI::Option* ledger_flag = command.add_flag_callback(
      "--ledger", [&generator] { generator.ledger_mode = LedgerMode::kAdd; },
      "Every transaction also adds to one ledger record");
  command
      .add_flag_callback(
          "--conditional-ledger", [&generator] { generator.ledger_mode = LedgerMode::kConditionalWrite; },
          "Every transaction also reads one ledger record and writes it conditionally, and retries on a "
          "conflict")
      ->excludes(ledger_flag);
  command.add_flag("--no-preload", arguments->skips_preload, "The keys are already stored");
  command.callback([arguments] { run_load(*arguments); });
}

struct CallsArguments {
  std::filesystem::path config_path;
  CallTimerOptions options;
};

void run_calls(const CallsArguments& arguments) {
  const ClientConfig config = get_value_or_exit(read_client_config(arguments.config_path));
  const CallTimings timings = get_value_or_exit(time_calls(config, arguments.options));
  std::cout << boost::json::object{{"call_count", timings.call_count},
                                   {"elapsed_s", std::chrono::duration<double>(timings.elapsed).count()},
                                   {"p50_ms", timings.latency.get_percentile_ms(0.5)},
                                   {"p99_ms", timings.latency.get_percentile_ms(0.99)}}
            << '\n';
}

void add_calls_command(CLI::App& app) {
  const auto arguments = std::make_shared<CallsArguments>();
  CallTimerOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "calls", "Put, get or scan a Twinstore data set once in a closed loop, and print a JSON line");
  command.option_defaults()->always_capture_default();
  const std::map<std::string, CallKind> kinds = {
      {"put", CallKind::kPut}, {"get", CallKind::kGet}, {"scan", CallKind::kScan}};
  command.add_option("kind", options.kind, "A get or a scan needs an earlier put of the same data set")
      ->required()
      ->transform(CLI::CheckedTransformer(kinds));
  command.add_option("config", arguments->config_path, "A client.json")->required();
  command.add_option("--prefix", options.prefix, "Begins every key of the data set");
  command.add_option("--group-count", options.group_count, "A put or a get covers one group of records")
      ->check(CLI::Range(1, 99'999'999));
  command.add_option("--group-size", options.group_size, "Records in each group")
      ->check(CLI::Range(size_t{1}, kMaxOperationCount));
  command.add_option("--value-bytes", options.value_bytes, "The size of each value")
      ->check(CLI::Range(kMinPayloadBytes, kMaxValueBytes));
  command.add_option("--concurrency", options.concurrency, "Calls in flight")->check(CLI::Range(1, 1000));
  command.add_flag("--tagged", options.is_tagged, "Each group has a tag, and a scan covers one group");
  command.add_flag("--json", options.uses_json, "Send JSON instead of protobuf");
  command.callback([arguments] { run_calls(*arguments); });
}

struct LinkArguments {
  std::filesystem::path state_path;
  LinkShape shape;
  std::vector<std::pair<uint16_t, uint16_t>> routes;
};

void run_link(const LinkArguments& arguments) {
  constexpr size_t kThreadCount = 2;
  const auto link = get_value_or_exit(LinkState::open(arguments.state_path));
  link->set_shape(arguments.shape);
  std::vector<LinkRoute> routes;
  routes.reserve(arguments.routes.size());
  for (const auto& [listen_port, target_port] : arguments.routes) {
    routes.push_back(
        {.listener = get_value_or_exit(listen_on_loopback(listen_port)), .target_port = target_port});
  }
  const LinkEmulator emulator(link, std::move(routes), kThreadCount);
  pause();
}

void add_link_command(CLI::App& app) {
  const auto arguments = std::make_shared<LinkArguments>();
  CLI::App& command =
      *app.add_subcommand("link", "Relay loopback ports through the link emulator until killed");
  command.add_option("--state-file", arguments->state_path, "Where the emulator keeps its counters")
      ->required();
  command.add_option("--rtt-ms", arguments->shape.rtt_ms, "The round trip time to add")
      ->required()
      ->check(CLI::Range(0.0, 10000.0));
  command.add_option("--route", arguments->routes, "The port to listen on, and the port to relay to")
      ->required();
  command.callback([arguments] { run_link(*arguments); });
}

}  // namespace
}  // namespace twinstore

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  twinstore::raise_open_file_limit();
  CLI::App app("The load generators and link relay that the scripts in bench/ drive.", "twinstore-bench");
  twinstore::add_load_command(app);
  twinstore::add_calls_command(app);
  twinstore::add_link_command(app);
  app.require_subcommand(1);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
