// Each command is interrupted before each of its steps, and run a second time. The result must be that of one
// run.

#include <gmock/gmock.h>

#include "backup/backup_follower.h"
#include "backup/job_undo.h"
#include "backup/repository_verifier.h"
#include "backup/snapshot_backup.h"
#include "backup/timeline.h"
#include "cluster/restore_history.h"
#include "tests/sim/interruptible_command.h"
#include "tests/sim/scenario_test.h"
#include "tests/support/temporary_directory.h"

namespace twinstore::sim {
namespace {

using Program = InterruptibleCommand::Program;
// An absent record has no entry.
using Values = std::map<std::string, int64_t>;

constexpr CallOptions kOptions = {.priority = WorkClass::kBatch, .timeout = 20s};
const BackupObserver kObserver = {[](const std::string&) {}, [](const std::string&) {}};
const std::vector<std::string> kKeyspaces = {"north", "south", "state"};

enum class Interruption : uint8_t {
  // The second run starts after the first was killed.
  kCrash,
  // The first run continues after the second has ended.
  kPause,
  // The first run continues as the second starts.
  kOverlap,
};

class InterruptedBackupCommandTest : public ScenarioTest, public testing::WithParamInterface<Interruption> {
 protected:
  void SetUp() override {
    start_cluster(1);
    client_ = &get_cluster().add_client(kNorth);
  }

  InterruptibleCommand& start_command(const Program& program, int step_limit = INT_MAX) {
    return commands_.emplace_back(get_cluster(), location_, step_limit, program);
  }

  Result<> wait_for_result(const InterruptibleCommand& command) {
    EXPECT_TRUE(get_scenario().get_world().run_until([&] { return command.get_result().has_value(); }, 5min));
    return command.get_result().value_or(make_error(ErrorCode::kDeadlineExceeded, "the command hangs"));
  }

  Result<> run_command(const Program& program) { return wait_for_result(start_command(program)); }

  // Returns null if the command has at most `step_count` steps, and has succeeded.
  InterruptibleCommand* interrupt_command(const Program& program, int step_count) {
    InterruptibleCommand& command = start_command(program, step_count);
    EXPECT_TRUE(wait_until([&] { return command.is_suspended() || command.get_result(); }));
    run_for(100ms);
    if (command.get_result()) {
      EXPECT_TRUE(*command.get_result()) << command.get_result()->error().message;
      // Only a request whose reply it does not await may be left.
      return nullptr;
    }
    if (GetParam() == Interruption::kCrash) command.crash();
    return &command;
  }

  // Runs `program` as the second run, then `after_run`, and then waits for `first`. Returns the results.
  std::vector<Result<>> run_again(const Program& program, InterruptibleCommand& first,
                                  const Task& after_run) {
    if (GetParam() == Interruption::kOverlap) first.resume();
    std::vector<Result<>> results{run_command(program)};
    after_run();
    if (GetParam() == Interruption::kCrash) return results;
    if (!first.get_result()) first.resume();
    results.push_back(wait_for_result(first));
    return results;
  }

  // Adds the values if `is_add`, and otherwise puts them, or deletes those that are 0.
  bool commit_values(const Values& values, bool is_add = false, const std::string& id_prefix = "client") {
    v1::CommitRequest request;
    request.set_transaction_id(fmt::format("{}-{}", id_prefix, ++transaction_count_));
    for (const auto& [key, value] : values) {
      v1::Mutation& mutation = *request.add_mutations();
      mutation.set_key(key);
      if (is_add) {
        mutation.mutable_add()->set_delta(value);
      } else if (value != 0) {
        mutation.mutable_put()->set_integer(value);
      } else {
        mutation.mutable_delete_();
      }
    }
    const auto response = get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { client_->commit(request, {.timeout = 10s}, done); });
    EXPECT_TRUE(response || response.error().code == ErrorCode::kFailedPrecondition)
        << response.error().message;
    return is_committed(response);
  }

  Values read_values() {
    v1::ScanRequest request;
    request.set_limit(10'000);
    const auto page = get_scenario().wait_for_call<v1::ScanResponse>(
        [&](auto done) { client_->scan(request, {.timeout = 10s}, done); });
    Values values;
    for (const v1::Record& record : page.value().records()) values[record.key()] = record.value().integer();
    return values;
  }

  static Values make_values(const std::string& name, int64_t value) {
    Values values;
    for (const std::string& keyspace : kKeyspaces) values[fmt::format("{}/{}", keyspace, name)] = value;
    return values;
  }

  static Result<> run_create(Client& client, Repository& repository) {
    v1::ScanRequest range;
    range.set_partition_count(2);
    const auto create_client = [&] { return std::make_unique<BlockingClient>(client); };
    return create_backup(create_client, kOptions, repository, range, kObserver).map([](const auto&) {});
  }

  static Program make_restore(const std::string& job_id, const std::string& prefix = "") {
    return [=](Client& client, Repository& repository) {
      BlockingClient blocking(client);
      v1::ScanRequest selection;
      selection.set_prefix(prefix);
      RestoreSource source = open_snapshot_source(repository, selection).value();
      source.description.set_job_id(job_id);
      constexpr auto kExisting = ExistingRecords::kReplace;
      return compare_backup(blocking, kOptions, source, kObserver)
          .and_then([&](const RestoreCounts& comparison) {
            return restore_backup(blocking, kOptions, source, kExisting, comparison, kObserver);
          })
          .map([](const auto&) {});
    };
  }

  const RestoreList& get_restores() { return get_cluster().get_map().get_settings().restores(); }

  const TemporaryDirectory directory_;
  std::string location_ = directory_.get_path() / "backup";
  Client* client_ = nullptr;
  int transaction_count_ = 0;
  std::deque<InterruptibleCommand> commands_;
};

TEST_P(InterruptedBackupCommandTest, RestoreKeepsEveryWriteThatFollowsItsStart) {
  const Values saved = make_values("license", 1);
  ASSERT_TRUE(commit_values(saved));
  ASSERT_TRUE(run_command(run_create));
  int partial_count = 0;
  for (int step_count = 0; !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    ASSERT_TRUE(commit_values(make_values("license", -1)) && commit_values(make_values("extra", -1)));
    const std::string job_id = fmt::format("job{}", step_count);
    const Program restore = make_restore(job_id);
    InterruptibleCommand* first = interrupt_command(restore, step_count);
    if (first == nullptr) break;

    Values expected = saved;
    int64_t value = 1;
    const auto write_open_keyspaces = [&] {
      if (std::ranges::count(get_restores(), job_id, &v1::Restore::job_id) == 0) return;
      for (const std::string& keyspace : kKeyspaces) {
        const Values values{{keyspace + "/license", ++value}, {keyspace + "/new", value}};
        if (!commit_values(values)) continue;
        for (const auto& [key, written] : values) expected[key] = written;
      }
    };
    write_open_keyspaces();
    partial_count +=
        expected.size() > saved.size() && !list_blocking_restores(get_restores()).empty() ? 1 : 0;
    run_again(restore, *first, write_open_keyspaces);
    // A run that has lost to a concurrent one may fail, but then the other finishes the job.
    EXPECT_THAT(list_blocking_restores(get_restores()), testing::IsEmpty());
    EXPECT_EQ(read_values(), expected);

    write_open_keyspaces();
    const Result<> repeated = run_command(restore);
    EXPECT_TRUE(!repeated && repeated.error().code == ErrorCode::kAlreadyExists);
    EXPECT_EQ(read_values(), expected);
  }
  EXPECT_EQ(read_values(), saved);
  EXPECT_GT(partial_count, 0);
}

TEST_P(InterruptedBackupCommandTest, RestoreKeepsTheKeysThatAnotherRestoreHasFinishedMeanwhile) {
  Values expected = {{"north/a", 1}, {"north/m", 1}, {"north/z", 1}};
  ASSERT_TRUE(commit_values(expected));
  ASSERT_TRUE(run_command(run_create));
  for (int step_count = 0; !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    ASSERT_TRUE(commit_values({{"north/a", -1}, {"north/m", -1}, {"north/z", -1}}));
    const std::string job_id = fmt::format("job{}", step_count);
    const Program restore = make_restore(job_id, "north/");
    InterruptibleCommand* first = interrupt_command(restore, step_count);
    if (first == nullptr) break;
    const bool has_begun = std::ranges::count(get_restores(), job_id, &v1::Restore::job_id) > 0;
    ASSERT_TRUE(run_command(make_restore("urgent-" + job_id, "north/m")));
    ASSERT_TRUE(commit_values({{"north/m", 2}}));
    run_again(restore, *first, [] {});
    expected["north/m"] = has_begun ? 2 : 1;
    EXPECT_THAT(list_blocking_restores(get_restores()), testing::IsEmpty());
    EXPECT_EQ(read_values(), expected);
  }
}

TEST_P(InterruptedBackupCommandTest, CreateLeavesOneCompleteAndRecentSnapshot) {
  int step_count = 0;
  for (; !HasFailure(); ++step_count) {
    // The second exceeds the lifetime of a snapshot.
    for (const Duration delay : {0s, 70s}) {
      SCOPED_TRACE(fmt::format("step {}, {} s", step_count, delay / 1s));
      if (delay != 0s && GetParam() != Interruption::kCrash) continue;
      location_ = directory_.get_path() / std::to_string(commands_.size());
      const Values earlier = make_values("license", transaction_count_ + 1);
      ASSERT_TRUE(commit_values(earlier));
      InterruptibleCommand* first = interrupt_command(run_create, step_count);
      if (first == nullptr) {
        EXPECT_GT(step_count, 20);
        return;
      }
      const Values later = make_values("license", transaction_count_ + 1);
      ASSERT_TRUE(commit_values(later));
      run_for(delay);
      const bool was_complete =
          Repository::open(location_, "").value().get_catalog().snapshot().is_complete();
      const std::vector<Result<>> results = run_again(run_create, *first, [] {});
      EXPECT_TRUE(was_complete || std::ranges::any_of(results, &Result<>::has_value))
          << results[0].error().message;
      EXPECT_FALSE(run_command(run_create));

      Repository repository = Repository::open_existing(location_, "").value();
      const Result<uint64_t> verified = verify_repository(repository);
      ASSERT_TRUE(verified) << verified.error().message;
      Values values;
      ASSERT_TRUE(open_snapshot_source(repository, {}).value().read_records([&](const v1::Record& record) {
        values[record.key()] = record.value().integer();
        return Result<>();
      }));
      EXPECT_THAT(values, testing::AnyOf(later, delay == 0s || was_complete ? earlier : later));
    }
  }
}

TEST_P(InterruptedBackupCommandTest, UndoRevertsEachWriteOnceAndLeavesNoMarker) {
  Values expected = make_values("fees", 100);
  expected.merge(make_values("license", 1));
  ASSERT_TRUE(commit_values(expected));
  InterruptibleCommand& follower = start_command([](Client& client, Repository& repository) -> Result<> {
    const FollowOptions options{.name = "default", .schedule = {24h, 24h}, .call_options = kOptions};
    return tl::unexpected(follow_cluster([&] { return std::make_unique<BlockingClient>(client); }, repository,
                                         options, kObserver));
  });
  run_for(15s);
  follower.crash();
  const Repository backup = Repository::open_existing(location_, "").value();
  ASSERT_TRUE(list_timelines(backup));

  int step_count = 0;
  for (; !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    const std::string id_prefix = fmt::format("job{}.", step_count);
    ASSERT_TRUE(commit_values(make_values("fees", 1000), true, id_prefix));
    ASSERT_TRUE(commit_values(make_values("license", -1), false, id_prefix));
    const Program undo = [this, id_prefix](Client& client, Repository& repository) {
      BlockingClient blocking(client);
      const UndoOptions options{.id_prefix = id_prefix,
                                .work_directory = directory_.get_path(),
                                .call_options = kOptions,
                                .report_notice = [](const std::string& notice) { ADD_FAILURE() << notice; }};
      return undo_job(blocking, repository, options, [](const std::string& key, UndoResult result) {
        EXPECT_THAT(result, testing::AnyOf(UndoResult::kReverted, UndoResult::kAlreadyReverted)) << key;
      });
    };
    InterruptibleCommand* first = interrupt_command(undo, step_count);
    if (first == nullptr) break;
    const auto add_fees = [&] {
      EXPECT_TRUE(commit_values(make_values("fees", 1), true));
      for (const auto& [key, delta] : make_values("fees", 1)) expected[key] += delta;
    };
    add_fees();
    for (const Result<>& result : run_again(undo, *first, add_fees))
      EXPECT_TRUE(result) << result.error().message;
    EXPECT_EQ(read_values(), expected);
    EXPECT_THAT(backup.list_markers().value(), testing::IsEmpty());
  }
  EXPECT_GT(step_count, 15);
}

std::string get_interruption_name(const testing::TestParamInfo<Interruption>& info) {
  return std::array{"Crash", "Pause", "Overlap"}[static_cast<size_t>(info.param)];
}

INSTANTIATE_TEST_SUITE_P(AllInterruptions, InterruptedBackupCommandTest,
                         testing::Values(Interruption::kCrash, Interruption::kPause, Interruption::kOverlap),
                         get_interruption_name);

}  // namespace
}  // namespace twinstore::sim
