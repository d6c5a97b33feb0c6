#include "bench/generator.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "lab/workload/job_queue.h"
#include "lab/workload/poisson_process.h"

namespace twinstore {
namespace {

constexpr size_t kReadCount = 3;
constexpr size_t kWriteCount = 6;
constexpr uint32_t kPreloadChunkRecords = 500;
constexpr size_t kPreloadConcurrency = 16;
// A prime above any key count: multiplying by it scatters the ranks over the keys one to one.
constexpr uint64_t kScatterPrime = 2654435761;
// An arrival fails at once if this many seconds of arrivals are in flight, which bounds an overloaded step.
constexpr double kMaxBacklogSeconds = 0.25;
constexpr size_t kMinBacklogLimit = 256;

// Writes new values to `keys`, and tells `checker` if that succeeds.
void write_keys(Backend& backend, ValueChecker& checker, Runtime& runtime, std::vector<uint32_t> keys,
                const LedgerUpdate& ledger, Completion<> done) {
  std::ranges::sort(keys);
  const uint64_t write_id = checker.begin_write();
  std::vector<BenchRecord> records(keys.size());
  for (size_t index = 0; index < keys.size(); ++index)
    records[index] = {keys[index], checker.make_value(keys[index], write_id)};
  backend.write_records(std::move(records), ledger,
                        [&checker, &runtime, write_id, start = runtime.now(), keys = std::move(keys),
                         done = std::move(done)](const Result<>& result) {
                          if (result) checker.acknowledge_write(write_id, keys, start, runtime.now());
                          done(result);
                        });
}

}  // namespace

// One thread's share of one step.
class Generator::Stream {
 public:
  Stream(Generator& generator, size_t thread_index)
      : generator_(generator),
        loop_(generator.threads_[thread_index].get_loop()),
        backend_(*generator.backends_[thread_index]),
        random_(generator.next_seed_++),
        arrivals_(loop_, random_(), std::bind_front(&Stream::start_transaction, this)) {}

  void run(double rate, Duration duration, const Task& done) {
    backlog_limit_ = std::max(kMinBacklogLimit, static_cast<size_t>(rate * kMaxBacklogSeconds));
    arrivals_.set_rate(rate);
    loop_.schedule(duration, [this, done] {
      arrivals_.set_rate(0);
      idle_callback_ = done;
      notify_if_idle();
    });
  }

  [[nodiscard]] const StepResults& get_results() const { return results_; }

 private:
  uint32_t draw_key() {
    const uint32_t key_count = generator_.options_.key_count;
    const auto& weights = generator_.cumulative_weights_;
    if (weights.empty()) return random_() % key_count;
    const double point = std::uniform_real_distribution(0.0, weights.back())(random_);
    return (std::ranges::lower_bound(weights, point) - weights.begin()) * kScatterPrime % key_count;
  }

  void start_transaction(Time scheduled_start) {
    ++results_.transactions.scheduled_count;
    if (++in_flight_count_ > backlog_limit_) {
      ++results_.transactions.refused_count;
      return finish_transaction(Duration::max());
    }
    std::vector<uint32_t> keys;
    while (keys.size() < kWriteCount) {
      if (const uint32_t key = draw_key(); std::ranges::find(keys, key) == keys.end()) keys.push_back(key);
    }
    std::array<Time, kReadCount> bounds{};
    for (size_t index = 0; index < kReadCount; ++index)
      bounds[index] = generator_.checker_.get_freshness_bound(keys[index]);
    backend_.read_values(
        {keys.begin(), keys.begin() + kReadCount}, [=, this](const Result<std::vector<std::string>>& values) {
          if (!values) return fail_transaction(values.error());
          for (size_t index = 0; index < kReadCount; ++index) {
            results_.wrong_answer_count +=
                values->size() != kReadCount ||
                !generator_.checker_.is_valid_value(keys[index], (*values)[index], bounds[index]);
          }
          update_ledger(keys, scheduled_start);
        });
  }

  void update_ledger(const std::vector<uint32_t>& keys, Time scheduled_start) {
    const LedgerMode mode = generator_.options_.ledger_mode;
    if (mode != LedgerMode::kConditionalWrite)
      return commit_transaction(keys, {.delta = mode == LedgerMode::kAdd ? 1 : 0}, scheduled_start);
    backend_.read_ledger([=, this](const Result<LedgerRecord>& record) {
      if (!record) return fail_transaction(record.error());
      commit_transaction(keys, {.delta = 1, .expected = *record}, scheduled_start);
    });
  }

  void commit_transaction(const std::vector<uint32_t>& keys, const LedgerUpdate& ledger,
                          Time scheduled_start) {
    write_keys(backend_, generator_.checker_, loop_, keys, ledger,
               [this, keys, scheduled_start, commit_start = loop_.now()](const Result<>& result) {
                 if (!result && result.error().code == ErrorCode::kAborted) {
                   ++results_.conflict_count;
                   if (loop_.now() - scheduled_start < kBenchCallTimeout)
                     return update_ledger(keys, scheduled_start);
                 }
                 if (!result) return fail_transaction(result.error());
                 ++results_.transactions.succeeded_count;
                 results_.commit_latency.record(loop_.now() - commit_start);
                 finish_transaction(loop_.now() - scheduled_start);
               });
  }

  void fail_transaction(const Error& error) {
    ++results_.transactions.error_count;
    results_.last_error = error.message;
    finish_transaction(Duration::max());
  }

  void finish_transaction(Duration latency) {
    results_.transactions.latency.record(latency);
    --in_flight_count_;
    notify_if_idle();
  }

  void notify_if_idle() {
    if (in_flight_count_ == 0 && idle_callback_) loop_.post(std::exchange(idle_callback_, nullptr));
  }

  Generator& generator_;
  EventLoop& loop_;
  Backend& backend_;
  std::mt19937_64 random_;
  PoissonProcess arrivals_;
  size_t backlog_limit_ = 0;
  size_t in_flight_count_ = 0;
  Task idle_callback_;
  StepResults results_;
};

Generator::Generator(const GeneratorOptions& options)
    : options_(options),
      checker_(options.key_count, options.value_bytes),
      threads_(options.thread_count),
      next_seed_(options.seed << 32) {
  if (options.zipf_exponent == 0) return;
  double total = 0;
  for (uint32_t rank = 1; rank <= options.key_count; ++rank)
    cumulative_weights_.push_back(total += std::pow(rank, -options.zipf_exponent));
}

Generator::~Generator() {
  for (LoopThread& thread : threads_) thread.stop();
}

Result<> Generator::connect_backends(const BackendFactory& create_backend) {
  for (LoopThread& thread : threads_) {
    Result<std::unique_ptr<Backend>> backend;
    thread.run_task([&] { backend = create_backend(thread.get_loop()); });
    if (!backend) return tl::unexpected(backend.error());
    backends_.push_back(*std::move(backend));
  }
  return {};
}

Result<> Generator::preload_keys() {
  const size_t chunk_count = (options_.key_count + kPreloadChunkRecords - 1) / kPreloadChunkRecords;
  return run_jobs(
      threads_, chunk_count, kPreloadConcurrency, 3 * kBenchCallTimeout,
      [&](size_t thread_index, size_t chunk_index, Completion<> done) {
        const uint32_t first_key = chunk_index * kPreloadChunkRecords;
        std::vector<uint32_t> keys(std::min(kPreloadChunkRecords, options_.key_count - first_key));
        std::iota(keys.begin(), keys.end(), first_key);
        write_keys(*backends_[thread_index], checker_, threads_[thread_index].get_loop(), std::move(keys), {},
                   std::move(done));
      });
}

Result<int64_t> Generator::read_ledger() {
  int64_t total = 0;
  return run_jobs(threads_, options_.ledger_mode == LedgerMode::kNone ? 0 : 1, 1, kBenchCallTimeout,
                  [&](size_t thread_index, size_t, const Completion<>& done) {
                    backends_[thread_index]->read_ledger([&total, done](const Result<LedgerRecord>& reply) {
                      done(reply.map([&](const LedgerRecord& record) { total = record.total; }));
                    });
                  })
      .map([&] { return total; });
}

Result<StepResults> Generator::run_step(double rate, Duration duration) {
  const auto ledger_before = read_ledger();
  if (!ledger_before) return tl::unexpected(ledger_before.error());
  std::deque<Stream> streams;
  std::vector<std::future<void>> futures(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index) {
    futures[index] = threads_[index].start_task(
        std::bind_front(&Stream::run, &streams.emplace_back(*this, index), rate / threads_.size(), duration));
  }
  StepResults total;
  for (size_t index = 0; index < threads_.size(); ++index) {
    futures[index].wait();
    const StepResults& results = streams[index].get_results();
    total.transactions.merge(results.transactions);
    total.commit_latency.merge(results.commit_latency);
    total.conflict_count += results.conflict_count;
    total.wrong_answer_count += results.wrong_answer_count;
    if (!results.last_error.empty()) total.last_error = results.last_error;
  }
  if (options_.ledger_mode == LedgerMode::kNone) return total;

  // A write that failed, in this step or an earlier one, may have been applied.
  failed_count_ += total.transactions.error_count;
  return read_ledger().map([&](int64_t ledger_after) {
    const int64_t excess =
        ledger_after - *ledger_before - static_cast<int64_t>(total.transactions.succeeded_count);
    total.wrong_answer_count += excess < 0 || std::cmp_greater(excess, failed_count_);
    return total;
  });
}

}  // namespace twinstore
