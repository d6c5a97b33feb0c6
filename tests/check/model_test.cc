#include <gmock/gmock.h>

#include <filesystem>
#include <random>
#include <set>

#include "lab/check/checker.h"

namespace twinstore {
namespace {

struct ModelOptions {
  uint64_t seed = 0;
  int operation_count = 300;
  uint32_t key_count = 4;
  uint32_t max_write_count = 3;
  // Small: values repeat, so that unknown outcomes stay ambiguous.
  uint64_t value_count = uint64_t{1} << 40;
  int unknown_percent = 10;
  // One operation in this many is a Get.
  int get_period = 3;
};

// A sequential store whose timestamps are as loose as the API allows. Each call takes effect at one
// instant, inside a random interval.
class ModelStore {
 public:
  ModelStore(const ModelOptions& options, History& history)
      : options_(options), history_(history), random_(options.seed), records_(options.key_count) {}

  void generate_history() {
    for (int index = 0; index < options_.operation_count; ++index) {
      now_ += 1ms;
      if (index % options_.get_period == 0) {
        run_get(draw_keys());
      } else {
        run_commit();
      }
    }
    now_ += 1s;
    for (uint32_t key = 0; key < options_.key_count; ++key) run_get({key});
  }

 private:
  struct Record {
    Timestamp version = 0;
    int64_t value = 0;
    // Every later write exceeds `read_timestamp`; every later write but a plain add exceeds
    // `write_timestamp`.
    Timestamp read_timestamp = 0;
    Timestamp write_timestamp = 0;
  };

  bool draw_boolean(int percent) { return static_cast<int>(random_() % 100) < percent; }
  Duration draw_delay() { return static_cast<int>(random_() % (draw_boolean(10) ? 40 : 3)) * 1ms; }
  static std::string make_key(uint32_t key) { return fmt::format("north/{}", key); }

  std::set<uint32_t> draw_keys() {
    std::set<uint32_t> keys;
    for (uint32_t index = 0; index < options_.max_write_count; ++index)
      keys.insert(random_() % options_.key_count);
    return keys;
  }

  void read_record(uint32_t key, v1::Record& result) {
    Record& record = records_[key];
    record.read_timestamp = record.write_timestamp;
    result.set_key(make_key(key));
    result.set_version(record.version);
    if (record.version > 0) result.mutable_value()->set_integer(record.value);
  }

  void run_get(const std::set<uint32_t>& keys) {
    v1::GetResponse response;
    for (const uint32_t key : keys) read_record(key, *response.add_records());
    history_.record_get(response, now_ - draw_delay(), now_ + draw_delay());
  }

  void run_commit() {
    v1::CommitRequest request;
    v1::CommitResponse response;
    request.set_transaction_id(std::to_string(now_.count()));
    Timestamp lower_bound = 0;
    std::vector<uint32_t> written_keys;
    for (const uint32_t key : draw_keys()) {
      const bool has_condition = draw_boolean(30);
      if (has_condition) {
        v1::Record current;
        read_record(key, current);
        v1::Condition& condition = *request.add_conditions();
        condition.set_key(current.key());
        condition.set_version(current.version() + draw_boolean(10));
        if (condition.version() != current.version()) *response.add_conflicts() = current;
        if (draw_boolean(30)) continue;
      }
      const bool is_plain_add = add_mutation(key, *request.add_mutations());
      lower_bound =
          std::max(lower_bound, is_plain_add ? records_[key].read_timestamp : records_[key].write_timestamp);
      written_keys.push_back(key);
    }

    const bool is_refused = draw_boolean(5);
    response.set_outcome(response.conflicts().empty() ? v1::OUTCOME_COMMITTED : v1::OUTCOME_CONDITION_FAILED);
    if (!is_refused && response.conflicts().empty()) {
      response.set_version(lower_bound + 1 + random_() % 3);
      for (size_t index = 0; index < written_keys.size(); ++index) {
        const v1::Mutation& mutation = request.mutations(static_cast<int>(index));
        Record& record = records_[written_keys[index]];
        apply_mutation(mutation, record, response);
        // A write under a condition on its own record holds an exclusive lock.
        if (std::ranges::count(request.conditions(), mutation.key(), &v1::Condition::key) > 0)
          record.read_timestamp = record.write_timestamp;
      }
    }

    const Time start = now_ - draw_delay();
    const OperationIndex call = history_.begin_commit(request, start);
    if (draw_boolean(options_.unknown_percent)) {
      // The client may give up before the transaction takes effect, and may resend it afterwards.
      if (draw_boolean(80))
        history_.finish_commit(call, make_error(ErrorCode::kDeadlineExceeded, ""), start + draw_delay());
      // A commit without mutations has no stored outcome for a resend to return.
      if (is_refused || written_keys.empty() || draw_boolean(70)) return;
      response.clear_conflicts();
      return history_.finish_commit(history_.begin_commit(request, now_ + 50ms), response, now_ + 60ms);
    }
    history_.finish_commit(
        call, is_refused ? make_error(ErrorCode::kUnavailable, "") : Result<v1::CommitResponse>(response),
        now_ + draw_delay());
  }

  // Returns whether the mutation is a plain add. Even keys mostly receive adds.
  bool add_mutation(uint32_t key, v1::Mutation& mutation) {
    mutation.set_key(make_key(key));
    const auto value = static_cast<int64_t>(random_() % options_.value_count) - 1;
    if (draw_boolean(key % 2 == 0 ? (key % 4 == 0 ? 100 : 90) : 5)) {
      mutation.mutable_add()->set_delta(value);
      mutation.mutable_add()->set_return_value(draw_boolean(10));
      return !mutation.add().return_value();
    }
    if (draw_boolean(25)) {
      mutation.mutable_delete_();
    } else {
      mutation.mutable_put()->set_integer(value);
    }
    return false;
  }

  static void apply_mutation(const v1::Mutation& mutation, Record& record, v1::CommitResponse& response) {
    const Timestamp timestamp = response.version();
    record.write_timestamp = std::max(record.write_timestamp, timestamp);
    if (!mutation.has_add() || mutation.add().return_value()) record.read_timestamp = timestamp;
    record.version = mutation.has_delete_() ? 0 : record.write_timestamp;
    record.value = mutation.has_add() ? record.value + mutation.add().delta() : mutation.put().integer();
    if (!mutation.add().return_value()) return;
    v1::AddResult& result = *response.add_results();
    result.set_key(mutation.key());
    result.set_value(record.value);
  }

  ModelOptions options_;
  History& history_;
  std::mt19937_64 random_;
  std::vector<Record> records_;
  Time now_ = 1s;
};

TEST(CheckerModelTest, AcceptsEveryHistoryOfACorrectStore) {
  size_t inferred_count = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    History history;
    ModelStore({.seed = seed,
                .key_count = static_cast<uint32_t>(2 + seed % 9),
                .max_write_count = static_cast<uint32_t>(1 + seed % 4),
                .value_count = seed % 5 == 0 ? 3 : uint64_t{1} << 40,
                .unknown_percent = static_cast<int>(seed % 7 * seed % 40)},
               history)
        .generate_history();
    const CheckReport report = check_history(history);
    ASSERT_TRUE(report.is_valid()) << "seed " << seed << "\n" << format_check_report(report);
    inferred_count += report.inferred_count;
  }
  EXPECT_GT(inferred_count, 1000);
}

TEST(CheckerModelTest, FindsAnyReadChangedToAnOlderValue) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    History history;
    ModelStore({.seed = seed, .unknown_percent = 0}, history).generate_history();
    // Key 0 only receives adds, so a read of it from the middle of the history is stale at the end.
    const KeyIndex key = history.intern_key("north/0");
    const auto is_read_of_key = [&](const Operation& operation) {
      return operation.kind == Operation::Kind::kGet && operation.start > 1100ms &&
             operation.accesses[0].key == key;
    };
    Operation replayed = *std::ranges::find_if(history.get_operations(), is_read_of_key);
    replayed.start = replayed.end = 1h;
    history.append_operation(replayed);
    EXPECT_FALSE(check_history(history).is_valid()) << "seed " << seed;
  }
}

TEST(HistoryFileTest, RoundTripsAndRejectsDamage) {
  History history;
  history.set_volume_count("north", 8);
  ModelStore({}, history).generate_history();
  const std::string path = fmt::format("{}history-{}", testing::TempDir(), getpid());
  ASSERT_TRUE(save_history(history, path));
  History loaded;
  ASSERT_TRUE(load_history(path, loaded));
  EXPECT_TRUE(loaded.get_operations() == history.get_operations());
  EXPECT_EQ(loaded.get_keys(), history.get_keys());
  EXPECT_EQ(loaded.get_volume_counts(), history.get_volume_counts());

  const auto get_load_error = [&](uintmax_t size) {
    std::filesystem::resize_file(path, size);
    History damaged;
    const Result<> result = load_history(path, damaged);
    return result ? "" : result.error().message;
  };
  EXPECT_THAT(get_load_error(std::filesystem::file_size(path) - 1), testing::HasSubstr("truncated"));
  EXPECT_THAT(get_load_error(0), testing::HasSubstr("not a history file"));
  std::filesystem::remove(path);
  EXPECT_FALSE(save_history(history, path + "/missing/history"));
}

// A measurement, not a test: run it with --gtest_also_run_disabled_tests.
TEST(CheckerModelTest, DISABLED_MeasureMillionTransactions) {
  History history;
  ModelStore({.operation_count = 2'000'000,
              .key_count = 500'000,
              .max_write_count = 6,
              .unknown_percent = 1,
              .get_period = 2},
             history)
      .generate_history();
  const auto start = std::chrono::steady_clock::now();
  const CheckReport report = check_history(history);
  fmt::print("{}{} ms\n", format_check_report(report), (std::chrono::steady_clock::now() - start) / 1ms);
  EXPECT_TRUE(report.is_valid());
}

}  // namespace
}  // namespace twinstore
