#include <unistd.h>

#include <boost/json.hpp>
#include <csignal>
#include <iostream>
#include <iterator>

#include "bench/call_timer.h"
#include "bench/generator.h"
#include "common/cpu_affinity.h"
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
  // Thread i uses target i modulo their count.
  std::vector<std::string> targets;
  std::vector<std::pair<std::string, std::string>> relay_urls;
  BackendOptions backend;
  GeneratorOptions generator;
  bool skips_preload = false;
};

// An infinite percentile is null.
void print_step_results(const StepResults& results) {
  boost::json::object line{{"duration_s", std::chrono::duration<double>(results.duration).count()},
                           {"succeeded_count", results.transactions.succeeded_count},
                           {"failed_count", results.transactions.get_failed_count()},
                           {"conflict_count", results.transactions.conflict_count},
                           {"wrong_answer_count", results.wrong_answer_count}};
  const auto add_percentiles = [&line](std::string_view prefix, const LatencyHistogram& latency) {
    for (const int percent : {50, 99})
      line[fmt::format("{}p{}_ms", prefix, percent)] = encode_percentile(latency, percent / 100.0);
  };
  add_percentiles("", results.transactions.latency);
  add_percentiles("commit_", results.commit_latency);
  add_percentiles("read_", results.read_latency);
  add_percentiles("lookup_", results.lookups.latency);
  line["lookup_succeeded_count"] = results.lookups.succeeded_count;
  line["lookup_failed_count"] = results.lookups.get_failed_count();
  line["last_error"] = results.last_error;
  std::cout << line << '\n' << std::flush;
}

Result<Step> parse_step(const std::string& line) {
  constexpr double kMaxRate = 1e7;
  constexpr double kMaxMilliseconds = 86'400'000;
  std::istringstream stream(line);
  std::vector<double> numbers{std::istream_iterator<double>(stream), {}};
  const size_t count = numbers.size();
  numbers.resize(4);
  const auto is_within = [&](size_t index, double maximum) {
    return numbers[index] >= 0 && numbers[index] <= maximum;
  };
  if (!stream.eof() || count > numbers.size() || !is_within(0, kMaxRate) || !is_within(1, kMaxMilliseconds) ||
      !is_within(2, kMaxRate) || !is_within(3, kMaxMilliseconds) || numbers[1] == 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected RATE MILLISECONDS [LOOKUP_RATE [P99_LIMIT_MS]], with rates up to 1e7 and times "
        "up to a day, got: {}",
        line);
  }
  const auto convert = [](double milliseconds) { return Duration(static_cast<int64_t>(milliseconds * 1e6)); };
  return Step{.rate = numbers[0],
              .lookup_rate = numbers[2],
              .duration = convert(numbers[1]),
              .p99_limit = numbers[3] > 0 ? convert(numbers[3]) : Duration::max()};
}

void run_load(const LoadArguments& arguments) {
  Generator generator(arguments.generator);
  get_value_or_exit(generator.connect_backends([&](EventLoop& loop, size_t thread_index) {
    BackendOptions options = arguments.backend;
    options.target = arguments.targets[thread_index % arguments.targets.size()];
    options.relay_urls = {arguments.relay_urls.begin(), arguments.relay_urls.end()};
    return kBackendFactories.at(arguments.system)(loop, options);
  }));
  if (!arguments.skips_preload) get_value_or_exit(generator.preload_keys());
  std::cout << "ready\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);)
    print_step_results(get_value_or_exit(generator.run_step(get_value_or_exit(parse_step(line)))));
}

void add_load_command(CLI::App& app) {
  const auto arguments = std::make_shared<LoadArguments>();
  CLI::App& command =
      *app.add_subcommand("load",
                          "Preload the keys; then, for each input line RATE MILLISECONDS [LOOKUP_RATE "
                          "[P99_LIMIT_MS]], offer that "
                          "load and print a JSON line. A step ends early once it must miss the limit.");
  command.option_defaults()->always_capture_default();
  command.add_option("system", arguments->system, "The system under test")
      ->required()
      ->check(CLI::IsMember(kBackendFactories));
  command
      .add_option(
          "target", arguments->targets,
          "A client.json, a libpq connection string, or etcd's host:port; threads alternate among several")
      ->required();
  command.add_option("--ca-file", arguments->backend.ca_file, "etcd: the CA certificate");
  command.add_option("--keyspace", arguments->backend.keyspace, "Twinstore: the keyspace of all keys");
  command.add_option("--key-prefix", arguments->backend.key_prefix,
                     "Twinstore: follows the keyspace; each generator of a cluster needs its own");
  command.add_option("--relay", arguments->relay_urls,
                     "Twinstore: a node's URL, and its URL for clients whose home_site is the other site");
  command.add_flag("--allow-one-site", arguments->backend.allows_one_site,
                   "Twinstore: a commit also counts while the other site is down");
  command.add_flag("--no-outcome-key", arguments->backend.omits_outcome_key,
                   "Twinstore: name each transaction by its id alone, which costs one more volume");
  command
      .add_option("--connections-per-thread", arguments->backend.connections_per_thread,
                  "PostgreSQL: the pool size; Twinstore: the limit for each node")
      ->check(CLI::Range(1, 1000));
  GeneratorOptions& generator = arguments->generator;
  command.add_option("--key-count", generator.key_count, "Keys to draw from")
      ->check(CLI::Range(100, 1'000'000'000));
  command.add_option("--value-bytes", generator.value_bytes, "The size of each value")
      ->check(CLI::Range(24, 16384));
  command
      .add_option("--zipf-exponent", generator.zipf_exponent, "The skew of transactions' keys; 0 is uniform")
      ->check(CLI::Range(0.0, 2.0));
  command.add_option("--lookup-zipf-exponent", generator.lookup_zipf_exponent, "The skew of lookups' keys")
      ->check(CLI::Range(0.0, 2.0));
  command.add_flag("--conditions", generator.has_conditions,
                   "A commit requires that the three records read are unchanged, and retries on a conflict");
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
  const size_t thread_count = std::min<size_t>(get_cpu_affinity().size(), 8);
  const auto link = get_value_or_exit(LinkState::open(arguments.state_path));
  link->set_shape(arguments.shape);
  std::vector<LinkRoute> routes;
  routes.reserve(arguments.routes.size());
  for (const auto& [listen_port, target_port] : arguments.routes) {
    routes.push_back(
        {.listener = get_value_or_exit(listen_on_loopback(listen_port)), .target_port = target_port});
  }
  const LinkEmulator emulator(link, std::move(routes), thread_count);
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
