#include "sim/seed_runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>

#include "common/check.h"
#include "common/files.h"
#include "sim/seed.h"

namespace twinstore::sim {
namespace {

constexpr rlim_t kMaxCpuSeconds = 120;
constexpr size_t kMaxOutputBytes = 8192;
// The build generates the list from the sources.
constexpr std::array kProbeNames{
#include "probe_names.inc"
};

// In memory that all processes share.
struct Totals {
  std::atomic<uint64_t> event_count;
  std::atomic<uint64_t> commit_count;
  std::atomic<uint64_t> simulated_millis;
  std::array<std::atomic<uint64_t>, kProbeNames.size()> probe_seed_counts;
};

struct Worker {
  uint64_t seed = 0;
  int output_descriptor = -1;
};

[[noreturn]] void run_worker(Worker worker, Totals& totals) {
  dup2(worker.output_descriptor, STDERR_FILENO);
  const rlimit cpu_limit{kMaxCpuSeconds, kMaxCpuSeconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CORE, &core_limit);

  const SeedResult result = run_seed(worker.seed);
  totals.event_count += result.event_count;
  totals.commit_count += result.commit_count;
  totals.simulated_millis += result.simulated_time / 1ms;
  const std::map<std::string, uint64_t> counts = get_probe_counts();
  for (size_t index = 0; index < kProbeNames.size(); ++index) {
    totals.probe_seed_counts[index] += counts.count(kProbeNames[index]);
  }
  if (result.violation) fmt::print(stderr, "{}\n", *result.violation);
  _exit(result.violation ? 1 : 0);
}

std::string describe_failure(const Worker& worker, int wait_status) {
  std::string output(kMaxOutputBytes, '\0');
  output.resize(std::max<ssize_t>(0, pread(worker.output_descriptor, output.data(), output.size(), 0)));
  if (WIFSIGNALED(wait_status))
    output += fmt::format("ended by signal {}\n", sigabbrev_np(WTERMSIG(wait_status)));
  return output;
}

}  // namespace

Result<RunSummary> run_seeds(const RunOptions& options,
                             const std::function<void(uint64_t, const std::string&)>& report_failure) {
  void* memory = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_error(ErrorCode::kInternal, "mmap failed: {}", get_errno_message());
  const std::shared_ptr<Totals> totals(new (memory) Totals{},
                                       [](Totals* shared) { munmap(shared, sizeof(Totals)); });

  RunSummary summary;
  std::map<pid_t, Worker> workers;
  while (true) {
    while (workers.size() < options.job_count && summary.seed_count < options.seed_count &&
           summary.failure_count < options.max_failure_count) {
      const Worker worker{options.first_seed + summary.seed_count++, memfd_create("seed-output", 0)};
      const pid_t process = worker.output_descriptor < 0 ? -1 : fork();
      if (process < 0) {
        return make_error(ErrorCode::kInternal, "cannot start seed {}: {}", worker.seed, get_errno_message());
      }
      if (process == 0) run_worker(worker, *totals);
      workers[process] = worker;
    }
    if (workers.empty()) break;
    int wait_status = 0;
    const auto finished = workers.extract(wait(&wait_status));
    if (finished.empty()) continue;
    if (wait_status != 0) {
      ++summary.failure_count;
      report_failure(finished.mapped().seed, describe_failure(finished.mapped(), wait_status));
    }
    close(finished.mapped().output_descriptor);
  }

  summary.event_count = totals->event_count;
  summary.commit_count = totals->commit_count;
  summary.simulated_seconds = totals->simulated_millis / 1000;
  for (size_t index = 0; index < kProbeNames.size(); ++index) {
    summary.probe_seed_counts[kProbeNames[index]] = totals->probe_seed_counts[index];
  }
  return summary;
}

}  // namespace twinstore::sim
