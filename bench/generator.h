#pragma once

#include <deque>

#include "bench/backend.h"
#include "bench/value_checker.h"
#include "lab/workload/loop_thread.h"
#include "lab/workload/results.h"

namespace twinstore {

// What every transaction also does to one ledger record.
enum class LedgerMode : uint8_t {
  kNone,
  kAdd,
  // Reads the ledger, writes the new total on condition that it is unchanged, and repeats both on a conflict.
  kConditionalWrite,
};

struct GeneratorOptions {
  uint32_t key_count = 2'000'000;
  size_t value_bytes = 300;
  // 0 is uniform.
  double zipf_exponent = 0;
  LedgerMode ledger_mode = LedgerMode::kNone;
  size_t thread_count = 8;
  uint64_t seed = 1;
};

struct StepResults {
  ClassResults transactions;
  // The commit alone, without the read before it.
  LatencyHistogram commit_latency;
  // Commits whose condition failed.
  uint64_t conflict_count = 0;
  uint64_t wrong_answer_count = 0;
  std::string last_error;
};

// The benchmark transaction: draw six distinct keys, read three in one round trip, then write all six
// atomically.
class Generator {
 public:
  using BackendFactory = std::function<Result<std::unique_ptr<Backend>>(EventLoop&)>;

  explicit Generator(const GeneratorOptions& options);
  ~Generator();

  // Call first, once. Each of these methods blocks.
  Result<> connect_backends(const BackendFactory& create_backend);
  Result<> preload_keys();
  // Offers Poisson arrivals for `duration`, waits for them all, and checks the ledger's total.
  Result<StepResults> run_step(double rate, Duration duration);

 private:
  class Stream;

  Result<int64_t> read_ledger();

  GeneratorOptions options_;
  ValueChecker checker_;
  // By rank; empty for uniform keys.
  std::vector<double> cumulative_weights_;
  std::deque<LoopThread> threads_;
  // backends_[i] runs on threads_[i].
  std::vector<std::unique_ptr<Backend>> backends_;
  uint64_t next_seed_;
  uint64_t failed_count_ = 0;
};

}  // namespace twinstore
