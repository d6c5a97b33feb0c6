#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <thread>

#include "sim/seed.h"
#include "sim/seed_runner.h"

namespace twinstore::sim {
namespace {

int replay_seed(uint64_t seed, TraceLevel trace_level) {
  const SeedResult result = run_seed(seed, trace_level);
  fmt::print("seed {}: {} events, {} commits, digest {:016x}: {}\n", seed, result.event_count,
             result.commit_count, result.digest, result.violation.value_or("passed"));
  return result.violation ? 1 : 0;
}

int run_seed_range(const RunOptions& options, bool prints_probes) {
  const auto start = std::chrono::steady_clock::now();
  const Result<RunSummary> summary = run_seeds(options, [](uint64_t seed, const std::string& output) {
    fmt::print("seed {} FAILED {}", seed, output);
    std::fflush(stdout);
  });
  if (!summary) {
    fmt::print(stderr, "twinstore-sim: {}\n", summary.error().message);
    return 2;
  }
  std::vector<std::string> unreached;
  for (const auto& [name, seed_count] : summary->probe_seed_counts) {
    if (prints_probes) fmt::print("{:>9} seeds reached {}\n", seed_count, name);
    if (seed_count == 0) unreached.push_back(name);
  }
  fmt::print("{} of {} probes never reached: {}\n", unreached.size(), summary->probe_seed_counts.size(),
             fmt::join(unreached, " "));
  fmt::print("{} seeds, {} failed; {} simulated seconds, {} events and {} commits in {:.1f} s\n",
             summary->seed_count, summary->failure_count, summary->simulated_seconds, summary->event_count,
             summary->commit_count,
             std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  return summary->failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace twinstore::sim

int main(int argc, char** argv) {
  using namespace twinstore::sim;
  CLI::App app("Runs a whole Twinstore cluster under random faults, deterministically.", "twinstore-sim");
  app.require_subcommand(1);

  RunOptions options{.seed_count = 1000, .job_count = std::max(1U, std::thread::hardware_concurrency())};
  bool prints_probes = false;
  CLI::App& run = *app.add_subcommand("run", "Run a range of seeds in parallel");
  run.option_defaults()->always_capture_default();
  run.add_option("--first-seed", options.first_seed, "The first seed")->check(CLI::NonNegativeNumber);
  run.add_option("--seeds", options.seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  run.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::Range(1, 1000));
  run.add_option("--max-failures", options.max_failure_count, "Start no seed after this many failures")
      ->check(CLI::PositiveNumber);
  run.add_flag("--probes", prints_probes, "Print how many seeds reached each rare branch");

  uint64_t seed = 0;
  std::string trace_name = "events";
  const std::map<std::string, TraceLevel> trace_levels = {{"off", TraceLevel::kOff},
                                                          {"events", TraceLevel::kEvents},
                                                          {"messages", TraceLevel::kMessages},
                                                          {"all", TraceLevel::kAll}};
  CLI::App& replay = *app.add_subcommand("replay", "Run one seed in this process, and print its trace");
  replay.add_option("seed", seed, "The seed")->required()->check(CLI::NonNegativeNumber);
  replay.add_option("--trace", trace_name, "What to print")
      ->check(CLI::IsMember(trace_levels))
      ->capture_default_str();

  CLI11_PARSE(app, argc, argv);
  return run.parsed() ? run_seed_range(options, prints_probes)
                      : replay_seed(seed, trace_levels.at(trace_name));
}
