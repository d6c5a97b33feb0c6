#include "bench/generator.h"

#include <fmt/ranges.h>

#include <algorithm>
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
constexpr double kMinBacklogLimit = 256;
// Slightly above 1%, because the count of Poisson arrivals varies.
constexpr double kMaxLateFraction = 0.011;
constexpr Duration kEndCheckInterval = 20ms;

// Writes new values to `keys`, and tells `checker` if that succeeds.
void write_keys(Backend& backend, ValueChecker& checker, Runtime& runtime, std::vector<uint32_t> keys,
                BenchWrite write, Completion<> done) {
  std::ranges::sort(keys);
  const uint64_t write_id = checker.begin_write();
  write.records.reserve(keys.size());
  for (const uint32_t key : keys) write.records.push_back({key, checker.make_value(key, write_id)});
  backend.write_records(std::move(write),
                        [&checker, &runtime, write_id, start = runtime.now(), keys = std::move(keys),
                         done = std::move(done)](const Result<>& result) {
                          if (result) checker.acknowledge_write(write_id, keys, start, runtime.now());
                          done(result);
                        });
}

// Counts a step's late arrivals over all threads.
struct LateCounts {
  std::atomic<uint64_t> transaction_count = 0;
  std::atomic<uint64_t> lookup_count = 0;
  std::atomic<bool> is_limit_exceeded = false;
};

}  // namespace

void StepResults::merge(const StepResults& other) {
  duration = std::max(duration, other.duration);
  transactions.merge(other.transactions);
  lookups.merge(other.lookups);
  read_latency.merge(other.read_latency);
  commit_latency.merge(other.commit_latency);
  wrong_answer_count += other.wrong_answer_count;
  if (!other.last_error.empty()) last_error = other.last_error;
}

// One thread's share of one step.
class Generator::Stream {
 public:
  Stream(Generator& generator, size_t thread_index, const Step& step, LateCounts& late_counts)
      : generator_(generator),
        loop_(generator.threads_[thread_index].get_loop()),
        backend_(*generator.backends_[thread_index]),
        step_(step),
        late_counts_(late_counts),
        random_(generator.next_seed_++),
        transactions_{step.rate, results_.transactions, late_counts.transaction_count,
                      PoissonProcess(loop_, random_(), std::bind_front(&Stream::start_transaction, this))},
        lookups_{step.lookup_rate, results_.lookups, late_counts.lookup_count,
                 PoissonProcess(loop_, random_(), std::bind_front(&Stream::start_lookup, this))} {}

  void run(const Task& done) {
    start_time_ = loop_.now();
    for (Arrivals* arrivals : {&transactions_, &lookups_}) arrivals->process.set_rate(get_share(*arrivals));
    wait_for_end(done);
  }

  [[nodiscard]] const StepResults& get_results() const { return results_; }

 private:
  // The arrivals of one kind.
  struct Arrivals {
    // Of all threads.
    double total_rate;
    ClassResults& results;
    std::atomic<uint64_t>& late_count;
    PoissonProcess process;
    size_t in_flight_count = 0;
  };

  struct Transaction {
    Time scheduled_start;
    // The first kReadCount are read.
    std::vector<uint32_t> keys;
    std::vector<BenchValue> values;
  };
  using TransactionPointer = std::shared_ptr<Transaction>;

  [[nodiscard]] double get_share(const Arrivals& arrivals) const {
    return arrivals.total_rate / static_cast<double>(generator_.threads_.size());
  }

  void wait_for_end(const Task& done) {
    const Duration remaining = start_time_ + step_.duration - loop_.now();
    if (remaining > 0ns && !late_counts_.is_limit_exceeded)
      return loop_.schedule(std::min(remaining, kEndCheckInterval), [this, done] { wait_for_end(done); });
    results_.duration = step_.duration - remaining;
    for (Arrivals* arrivals : {&transactions_, &lookups_}) arrivals->process.set_rate(0);
    idle_callback_ = done;
    notify_if_idle();
  }

  uint32_t draw_key(const ZipfDistribution& ranks) {
    return ranks.draw_index(random_) * kScatterPrime % generator_.options_.key_count;
  }

  // Returns false if the arrival has failed already.
  bool begin_arrival(Arrivals& arrivals) {
    ++arrivals.results.scheduled_count;
    const double limit = std::max(kMinBacklogLimit, get_share(arrivals) * kMaxBacklogSeconds);
    if (static_cast<double>(++arrivals.in_flight_count) <= limit) return true;
    ++arrivals.results.refused_count;
    finish_arrival(arrivals, Duration::max());
    return false;
  }

  void read_keys(std::vector<uint32_t> keys, Completion<std::vector<BenchValue>> done) {
    std::array<Time, kReadCount> bounds{};
    for (size_t index = 0; index < keys.size(); ++index)
      bounds.at(index) = generator_.checker_.get_freshness_bound(keys[index]);
    backend_.read_values(
        keys, [this, keys, bounds, done = std::move(done)](Result<std::vector<BenchValue>> values) {
          bool is_valid = !values || values->size() == keys.size();
          for (size_t index = 0; values && is_valid && index < keys.size(); ++index)
            is_valid = generator_.checker_.is_valid_value(keys[index], (*values)[index].data, bounds[index]);
          if (is_valid) return done(std::move(values));
          ++results_.wrong_answer_count;
          done(make_error(ErrorCode::kDataLoss, "a value of keys {} is absent, damaged or stale", keys));
        });
  }

  void start_lookup(Time scheduled_start) {
    if (!begin_arrival(lookups_)) return;
    read_keys({draw_key(generator_.lookup_ranks_)}, [this, scheduled_start](const auto& values) {
      if (!values) return fail_arrival(lookups_, values.error());
      ++lookups_.results.succeeded_count;
      finish_arrival(lookups_, loop_.now() - scheduled_start);
    });
  }

  void start_transaction(Time scheduled_start) {
    if (!begin_arrival(transactions_)) return;
    const auto transaction = std::make_shared<Transaction>(Transaction{.scheduled_start = scheduled_start});
    std::vector<uint32_t>& keys = transaction->keys;
    while (keys.size() < kWriteCount) {
      const uint32_t key = draw_key(generator_.transaction_ranks_);
      if (std::ranges::find(keys, key) == keys.end()) keys.push_back(key);
    }
    read_records(transaction);
  }

  void read_records(const TransactionPointer& transaction) {
    read_keys({transaction->keys.begin(), transaction->keys.begin() + kReadCount},
              [this, transaction, start = loop_.now()](Result<std::vector<BenchValue>> values) {
                if (!values) return fail_arrival(transactions_, values.error());
                results_.read_latency.record(loop_.now() - start);
                if (generator_.options_.has_conditions) transaction->values = *std::move(values);
                update_ledger(transaction);
              });
  }

  void update_ledger(const TransactionPointer& transaction) {
    const LedgerMode mode = generator_.options_.ledger_mode;
    if (mode != LedgerMode::kConditionalWrite)
      return commit_transaction(transaction, {.delta = mode == LedgerMode::kAdd ? 1 : 0});
    backend_.read_ledger([this, transaction](const Result<LedgerRecord>& record) {
      if (!record) return fail_arrival(transactions_, record.error());
      commit_transaction(transaction, {.delta = 1, .expected = *record});
    });
  }

  void commit_transaction(const TransactionPointer& transaction, const LedgerUpdate& ledger) {
    BenchWrite write{.ledger = ledger};
    for (size_t index = 0; index < transaction->values.size(); ++index)
      write.conditions.push_back({transaction->keys[index], transaction->values[index].version});
    write_keys(backend_, generator_.checker_, loop_, transaction->keys, std::move(write),
               [this, transaction, start = loop_.now()](const Result<>& result) {
                 if (!result) return handle_failed_commit(transaction, result.error());
                 for (size_t index = 0; index < transaction->values.size(); ++index) {
                   results_.wrong_answer_count += !generator_.checker_.record_replacement(
                       transaction->keys[index], transaction->values[index].data);
                 }
                 ++transactions_.results.succeeded_count;
                 results_.commit_latency.record(loop_.now() - start);
                 finish_arrival(transactions_, loop_.now() - transaction->scheduled_start);
               });
  }

  void handle_failed_commit(const TransactionPointer& transaction, const Error& error) {
    if (error.code != ErrorCode::kAborted) return fail_arrival(transactions_, error);
    ++transactions_.results.conflict_count;
    if (loop_.now() - transaction->scheduled_start >= kBenchCallTimeout)
      return fail_arrival(transactions_, error);
    if (generator_.options_.has_conditions) return read_records(transaction);
    update_ledger(transaction);
  }

  void fail_arrival(Arrivals& arrivals, const Error& error) {
    ++arrivals.results.error_count;
    results_.last_error = error.message;
    finish_arrival(arrivals, Duration::max());
  }

  void finish_arrival(Arrivals& arrivals, Duration latency) {
    arrivals.results.latency.record(latency);
    if (latency > step_.p99_limit) {
      const double planned_count =
          arrivals.total_rate * std::chrono::duration<double>(step_.duration).count();
      if (static_cast<double>(++arrivals.late_count) > kMaxLateFraction * planned_count)
        late_counts_.is_limit_exceeded = true;
    }
    --arrivals.in_flight_count;
    notify_if_idle();
  }

  void notify_if_idle() {
    if (transactions_.in_flight_count == 0 && lookups_.in_flight_count == 0 && idle_callback_)
      loop_.post(std::exchange(idle_callback_, nullptr));
  }

  Generator& generator_;
  EventLoop& loop_;
  Backend& backend_;
  const Step& step_;
  LateCounts& late_counts_;
  std::mt19937_64 random_;
  StepResults results_;
  Arrivals transactions_;
  Arrivals lookups_;
  Time start_time_{};
  Task idle_callback_;
};

Generator::Generator(const GeneratorOptions& options)
    : options_(options),
      checker_(options.key_count, options.value_bytes),
      transaction_ranks_(options.key_count, options.zipf_exponent),
      lookup_ranks_(options.key_count, options.lookup_zipf_exponent),
      threads_(options.thread_count),
      next_seed_(options.seed << 32) {}

Generator::~Generator() {
  for (LoopThread& thread : threads_) thread.stop();
}

Result<> Generator::connect_backends(const BackendFactory& create_backend) {
  for (LoopThread& thread : threads_) {
    Result<std::unique_ptr<Backend>> backend;
    thread.run_task([&] { backend = create_backend(thread.get_loop(), backends_.size()); });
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

Result<StepResults> Generator::run_step(const Step& step) {
  const auto ledger_before = read_ledger();
  if (!ledger_before) return tl::unexpected(ledger_before.error());
  LateCounts late_counts;
  std::deque<Stream> streams;
  std::vector<std::future<void>> futures(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index) {
    futures[index] = threads_[index].start_task(
        std::bind_front(&Stream::run, &streams.emplace_back(*this, index, step, late_counts)));
  }
  StepResults total;
  for (size_t index = 0; index < threads_.size(); ++index) {
    futures[index].wait();
    total.merge(streams[index].get_results());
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
