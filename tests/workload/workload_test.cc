#include <gmock/gmock.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>

#include "bench/value_checker.h"
#include "client/client.h"
#include "client/start_queue.h"
#include "common/keys.h"
#include "lab/workload/answers.h"
#include "lab/workload/job_queue.h"
#include "lab/workload/payload.h"
#include "lab/workload/poisson_process.h"
#include "lab/workload/registry.h"
#include "lab/workload/results.h"

namespace twinstore {
namespace {

using testing::HasSubstr;

const std::vector<std::string> kSites = {"north", "south"};

std::string get_spec_error(const std::string& text) {
  const std::string path = fmt::format("{}workload-{}.toml", testing::TempDir(), getpid());
  std::ofstream(path) << text;
  const auto spec = load_workload_spec(path);
  std::filesystem::remove(path);
  return spec ? "" : spec.error().message;
}

TEST(WorkloadSpecTest, ShippedFileHoldsTheDefaults) {
  const auto spec = load_workload_spec(SOURCE_DIRECTORY "/lab/workload/registry.toml");
  ASSERT_TRUE(spec) << spec.error().message;
  EXPECT_TRUE(*spec == WorkloadSpec());
}

TEST(WorkloadSpecTest, ErrorsNameTheField) {
  EXPECT_EQ(get_spec_error("version = 1\n[rates]\nbatch = 0.5"), "");
  EXPECT_THAT(get_spec_error("seed = 1"), HasSubstr("version"));
  EXPECT_THAT(get_spec_error("version = 1\n[rates]\ncounters = 1"), HasSubstr("rates.counters"));
  EXPECT_THAT(get_spec_error("version = 1\nthread_count = -1"), HasSubstr("thread_count"));
  EXPECT_THAT(get_spec_error("version = 1\nphoto_fraction = nan"), HasSubstr("photo_fraction"));
  EXPECT_THAT(get_spec_error("version = 1\nmax_photo_bytes = 200"), HasSubstr("max_photo_bytes"));
}

TEST(RegistryGeneratorTest, ProducesTheRegistryProfile) {
  constexpr int kCount = 50000;
  const WorkloadSpec spec{.run_id = "test"};
  const Office office = make_offices(spec, 2)[0];
  RegistryGenerator generator(spec, kSites, 0);
  double write_count = 0;
  double volume_count = 0;
  double cross_site_count = 0;
  double byte_count = 0;
  for (int index = 0; index < kCount; ++index) {
    const TransactionPlan plan = generator.plan_counter_transaction(office);
    std::set<std::string> keys;
    std::set<std::pair<std::string_view, uint32_t>> volumes;
    for (const PlannedWrite& write : plan.writes) {
      ASSERT_TRUE(keys.insert(write.key).second) << write.key;
      volumes.emplace(get_keyspace_name(write.key), get_volume_index(write.key, 1024));
      if (write.kind == PlannedWrite::Kind::kPut) byte_count += write.amount;
    }
    write_count += keys.size();
    volume_count += volumes.size();
    cross_site_count +=
        !std::ranges::all_of(keys, [](const std::string& key) { return key.starts_with("north/"); });
  }
  EXPECT_NEAR(write_count / kCount, 6, 0.2);
  EXPECT_GT(volume_count / kCount, 5.7);
  EXPECT_NEAR(cross_site_count / kCount, 0.2, 0.01);
  const double mbit_at_peak = byte_count / kCount * 2000 * 8 / 1e6;
  EXPECT_NEAR(mbit_at_peak, 55, 10);
}

TEST(RegistryGeneratorTest, DependsOnlyOnTheSeed) {
  const auto serialize_first_commit = [](uint64_t seed) {
    RegistryGenerator generator({.seed = seed}, kSites, 0);
    return build_commit_request("id", generator.plan_counter_transaction({}).writes).SerializeAsString();
  };
  EXPECT_EQ(serialize_first_commit(1), serialize_first_commit(1));
  EXPECT_NE(serialize_first_commit(1), serialize_first_commit(2));
}

TEST(AnswerTest, RejectsDamagedMisplacedAndMissingRecords) {
  v1::GetRequest request;
  request.add_keys("north/r/license/1");
  v1::GetResponse response;
  EXPECT_FALSE(check_answer(request, response));
  v1::Record& record = *response.add_records();
  record.set_key(request.keys(0));
  record.set_version(5);
  std::string& data = *record.mutable_value()->mutable_data();
  data = make_payload(record.key(), 1, 101);
  EXPECT_TRUE(check_answer(request, response));
  data.back() ^= 1;
  EXPECT_FALSE(check_answer(request, response));
  data = make_payload("north/r/license/2", 1, 101);
  EXPECT_FALSE(check_answer(request, response));
}

TEST(LatencyHistogramTest, CountsFailuresAsInfinite) {
  LatencyHistogram histogram;
  for (int index = 1; index <= 99; ++index) histogram.record(index * 1ms);
  const LatencyHistogram earlier = histogram;
  histogram.record(Duration::max());
  EXPECT_NEAR(histogram.get_percentile_ms(0.5), 50, 0.5);
  EXPECT_NEAR(histogram.get_percentile_ms(0.99), 99, 1);
  EXPECT_TRUE(std::isinf(histogram.get_percentile_ms(1)));
  histogram.subtract(earlier);
  EXPECT_TRUE(std::isinf(histogram.get_percentile_ms(0.5)));
}

TEST(PoissonProcessTest, KeepsItsScheduleWhileTheLoopIsBlocked) {
  EventLoop loop;
  std::vector<Time> starts;
  PoissonProcess process(loop, 1, [&](Time start) { starts.push_back(start); });
  process.set_rate(100000);
  std::this_thread::sleep_for(50ms);
  process.set_rate(0);
  ASSERT_GT(starts.size(), 4000);
  EXPECT_NEAR((starts[4000] - starts[0]) / 1us, 40000, 2000);
}

// One CPU in virtual time, with the event loop's order: timers, posted tasks, and then background tasks.
class VirtualLoop final : public Runtime {
 public:
  [[nodiscard]] Time now() const override { return now_; }
  [[nodiscard]] uint64_t get_wall_micros() const override { return now_ / 1us; }
  uint64_t generate_random() override { return 0; }
  void post(Task task) override { posted_tasks_.push_back(std::move(task)); }
  void post_background(WorkClass, Task task) override { background_tasks_.push_back(std::move(task)); }
  void schedule(Duration delay, Task task) override { timers_.emplace(now_ + delay, std::move(task)); }

  [[nodiscard]] LoopLoad get_load() const override { return {.queueing_delay = pass_duration_}; }

  void consume_cpu(Duration duration) { now_ += duration; }

  void run_until_idle() {
    while (!timers_.empty() || !posted_tasks_.empty() || !background_tasks_.empty()) {
      if (posted_tasks_.empty() && background_tasks_.empty()) now_ = std::max(now_, timers_.begin()->first);
      const Time start = now_;
      while (!timers_.empty() && timers_.begin()->first <= start) timers_.extract(timers_.begin()).mapped()();
      for (const Task& task : std::exchange(posted_tasks_.empty() ? background_tasks_ : posted_tasks_, {}))
        task();
      pass_duration_ = now_ - start;
    }
  }

 private:
  Time now_{};
  Duration pass_duration_{};
  std::multimap<Time, Task> timers_;
  std::vector<Task> posted_tasks_;
  std::vector<Task> background_tasks_;
};

struct GeneratorCounts {
  size_t scheduled_count = 0;
  size_t succeeded_count = 0;
  size_t expired_count = 0;
  size_t timed_out_count = 0;
  bool is_ordered = true;
};

// Offers `rate` arrivals a second for 20 s. Each takes 1 ms of CPU, in a start and two replies.
GeneratorCounts run_generator(double rate) {
  constexpr Duration kTimeout = 3s;
  VirtualLoop loop;
  StartQueue queue(loop);
  GeneratorCounts counts;
  Time previous_start{};
  const auto await_reply = [&](const Task& handle_reply) {
    loop.schedule(10ms, [&, handle_reply] {
      loop.post([&, handle_reply] {
        loop.consume_cpu(300us);
        handle_reply();
      });
    });
  };
  PoissonProcess process(loop, 1, [&](Time start) {
    ++counts.scheduled_count;
    queue.push_task(start, start + kTimeout, [&, start] {
      counts.is_ordered &= std::exchange(previous_start, start) <= start;
      if (loop.now() >= start + kTimeout) return static_cast<void>(++counts.expired_count);
      loop.consume_cpu(400us);
      await_reply([&, start] {
        await_reply([&, start] {
          ++(loop.now() < start + kTimeout ? counts.succeeded_count : counts.timed_out_count);
        });
      });
    });
  });
  process.set_rate(rate);
  loop.schedule(20s, [&] { process.set_rate(0); });
  loop.run_until_idle();
  return counts;
}

TEST(StartQueueTest, StartsEveryArrivalInOrderBelowCapacity) {
  const GeneratorCounts counts = run_generator(800);
  EXPECT_NEAR(counts.scheduled_count, 16000, 500);
  EXPECT_EQ(counts.succeeded_count, counts.scheduled_count);
  EXPECT_TRUE(counts.is_ordered);
}

TEST(StartQueueTest, SaturatedGeneratorCompletesArrivalsAtItsCapacity) {
  for (const double rate : {2000, 5000}) {
    const GeneratorCounts counts = run_generator(rate);
    EXPECT_GE(counts.succeeded_count, 19000) << "rate " << rate;
    EXPECT_LT(counts.timed_out_count, 100) << "rate " << rate;
    EXPECT_EQ(counts.succeeded_count + counts.expired_count + counts.timed_out_count, counts.scheduled_count);
  }
}

// Each request takes 1 ms of the client's CPU, and a reply that is read after its timeout is lost.
class CostlyHttpClient final : public HttpClient {
 public:
  explicit CostlyHttpClient(VirtualLoop& loop) : loop_(loop) {}

  void send(const std::string&, HttpRequest, Duration timeout, Completion<HttpResponse> done) override {
    loop_.consume_cpu(400us);
    const Task read_reply = [this, done = std::move(done), deadline = loop_.now() + timeout] {
      loop_.consume_cpu(600us);
      loop_.now() < deadline ? done(HttpResponse())
                             : done(make_error(ErrorCode::kDeadlineExceeded, "timeout"));
    };
    loop_.schedule(10ms, [this, read_reply] { loop_.post(read_reply); });
  }

 private:
  VirtualLoop& loop_;
};

TEST(StartQueueTest, SaturatedClientCompletesCallsAtItsCapacity) {
  for (const double rate : {2000, 5000}) {
    VirtualLoop loop;
    CostlyHttpClient http_client(loop);
    Client client(loop, http_client, {.sites = {{"north", {"https://north-1"}}}}, {.route_to_owners = false});
    GeneratorCounts counts;
    PoissonProcess process(loop, 1, [&](Time start) {
      client.get({}, {}, [&, start](const Result<v1::GetResponse>& response) {
        if (response && loop.now() < start + 3s) return static_cast<void>(++counts.succeeded_count);
        const bool is_refused = !response && response.error().code == ErrorCode::kResourceExhausted;
        ++(is_refused ? counts.expired_count : counts.timed_out_count);
      });
    });
    process.set_rate(rate);
    loop.schedule(10s, [&] { process.set_rate(0); });
    loop.run_until_idle();
    EXPECT_GE(counts.succeeded_count, 9000) << "rate " << rate;
    EXPECT_EQ(counts.timed_out_count, 0) << "rate " << rate;
  }
}

TEST(JobQueueTest, RetriesTransientErrorsAndStopsOnOthers) {
  std::deque<LoopThread> threads(2);
  std::array<std::atomic<int>, 10> attempt_counts{};
  const auto run_with_first_error = [&](ErrorCode code) {
    std::ranges::fill(attempt_counts, 0);
    return run_jobs(threads, attempt_counts.size(), 4, 1h,
                    [&](size_t thread_index, size_t job_index, const Completion<>& done) {
                      const Result<> result =
                          ++attempt_counts[job_index] == 1 ? make_error(code, "first attempt") : Result<>();
                      threads[thread_index].get_loop().post([done, result] { done(result); });
                    });
  };
  EXPECT_TRUE(run_with_first_error(ErrorCode::kResourceExhausted));
  EXPECT_TRUE(std::ranges::all_of(attempt_counts, [](int count) { return count == 2; }));
  EXPECT_FALSE(run_with_first_error(ErrorCode::kInvalidArgument));
}

TEST(BenchValueCheckerTest, RejectsOnlyValuesThatALaterWriteReplaced) {
  ValueChecker checker(10, 300);
  const auto write_value = [&](Time start, Time end) {
    const uint64_t write_id = checker.begin_write();
    checker.acknowledge_write(write_id, {3}, start, end);
    return checker.make_value(3, write_id);
  };
  const std::string replaced = write_value(1s, 2s);
  const std::string concurrent = write_value(3s, 6s);
  const std::string latest = write_value(4s, 5s);
  const Time bound = checker.get_freshness_bound(3);
  EXPECT_FALSE(checker.is_valid_value(3, replaced, bound));
  EXPECT_TRUE(checker.is_valid_value(3, concurrent, bound));
  EXPECT_TRUE(checker.is_valid_value(3, latest, bound));
  EXPECT_FALSE(checker.is_valid_value(4, latest, {}));
  EXPECT_FALSE(checker.is_valid_value(3, "", {}));
}

TEST(BenchValueCheckerTest, RejectsTwoConditionalWritesThatReplacedOneValue) {
  ValueChecker checker(10, 300);
  const uint64_t write_id = checker.begin_write();
  EXPECT_TRUE(checker.record_replacement(3, checker.make_value(3, write_id)));
  EXPECT_TRUE(checker.record_replacement(4, checker.make_value(4, write_id)));
  EXPECT_FALSE(checker.record_replacement(3, checker.make_value(3, write_id)));
  EXPECT_TRUE(checker.record_replacement(3, checker.make_value(3, checker.begin_write())));
}

TEST(RegistryGeneratorTest, SkewsLookupsTowardTheFirstCustomers) {
  const auto count_first_customer = [](double lookup_skew) {
    RegistryGenerator generator({.cross_site_fraction = 0, .lookup_skew = lookup_skew}, kSites, 0);
    int count = 0;
    for (int index = 0; index < 10000; ++index)
      count += generator.plan_lookup({})[0].ends_with("/customer/0");
    return count;
  };
  // The weights of a site's 100,000 customers total 12.09.
  EXPECT_NEAR(count_first_customer(1), 10000 * 0.99 / 12.09, 100);
  EXPECT_LT(count_first_customer(0), 3);
}

}  // namespace
}  // namespace twinstore
