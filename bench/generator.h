#pragma once

#include <deque>

#include "bench/backend.h"
#include "bench/value_checker.h"
#include "lab/workload/loop_thread.h"
#include "lab/workload/results.h"
#include "lab/workload/zipf_distribution.h"

namespace twinstore {

// What every transaction also does to one ledger record.
enum class LedgerMode : uint8_t {
  kNone,
  kAdd,
  // Reads the ledger, and writes the new total on condition that it is unchanged.
  kConditionalWrite,
};

struct GeneratorOptions {
  uint32_t key_count = 2'000'000;
  size_t value_bytes = 300;
  // The skew of the keys of transactions and of lookups; 0 is uniform.
  double zipf_exponent = 0;
  double lookup_zipf_exponent = 0.99;
  // A commit requires that the records that it read are unchanged.
  bool has_conditions = false;
  LedgerMode ledger_mode = LedgerMode::kNone;
  size_t thread_count = 8;
  uint64_t seed = 1;
};

struct Step {
  // Transactions and lookups per second.
  double rate = 0;
  double lookup_rate = 0;
  Duration duration{};
  // The step ends early once so many arrivals of one kind took longer that their p99 must exceed this.
  Duration p99_limit = Duration::max();
};

struct StepResults {
  // How long arrivals were offered.
  Duration duration{};
  ClassResults transactions;
  ClassResults lookups;
  // A transaction's two calls.
  LatencyHistogram read_latency;
  LatencyHistogram commit_latency;
  uint64_t wrong_answer_count = 0;
  std::string last_error;

  void merge(const StepResults& other);
};

// The benchmark transaction draws six distinct keys, reads three in one round trip, and then writes all six
// atomically. It starts again if a condition fails. A lookup reads one key.
class Generator {
 public:
  using BackendFactory = std::function<Result<std::unique_ptr<Backend>>(EventLoop&, size_t thread_index)>;

  explicit Generator(const GeneratorOptions& options);
  ~Generator();

  // Call first, once. Each of these methods blocks.
  Result<> connect_backends(const BackendFactory& create_backend);
  Result<> preload_keys();
  // Offers Poisson arrivals, waits for them all, and checks the ledger's total.
  Result<StepResults> run_step(const Step& step);

 private:
  class Stream;

  Result<int64_t> read_ledger();

  GeneratorOptions options_;
  ValueChecker checker_;
  ZipfDistribution transaction_ranks_;
  ZipfDistribution lookup_ranks_;
  std::deque<LoopThread> threads_;
  // backends_[i] runs on threads_[i].
  std::vector<std::unique_ptr<Backend>> backends_;
  uint64_t next_seed_;
  uint64_t failed_count_ = 0;
};

}  // namespace twinstore
