// The client library's transaction helper, against real nodes.
#include <gmock/gmock.h>

#include "client/transaction.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using Builder = decltype(Transaction::build_mutations);
using testing::HasSubstr;

constexpr const char* kOtherKey = "south/other";

// Puts `text`. The attempts up to `conflict_count` fail.
Builder make_put_builder(const std::string& key, const std::string& text = "", uint32_t conflict_count = 0) {
  return [=](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
    if (request.attempt() <= conflict_count) request.mutable_conditions(0)->set_version(1);
    add_put(request, key, text);
    return {};
  };
}

Result<> refuse_debit(const v1::GetResponse&, v1::CommitRequest&) {
  return make_error(ErrorCode::kNotFound, "insufficient funds");
}

class TransactionHelperTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster(1); }

  // Each run has a new client, as after a restart of the application.
  Result<v1::CommitResponse> run_helper(const Transaction& transaction) {
    return get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
      run_transaction(get_cluster().add_client(kSouth), transaction, {}, std::move(done));
    });
  }

  // Returns "version N", or the error's code and message.
  std::string describe_run(const Transaction& transaction) {
    const auto result = run_helper(transaction);
    if (result) return fmt::format("version {}", result->version());
    return fmt::format("{}: {}", get_error_code_name(result.error().code), result.error().message);
  }

  void expect_earlier_commit(const Transaction& rerun, const std::string& first_description) {
    ASSERT_THAT(first_description, testing::StartsWith("version"));
    EXPECT_THAT(describe_run(rerun),
                testing::AllOf(testing::StartsWith("already_exists"), HasSubstr(first_description)));
  }

  Result<v1::CommitResponse> look_up_outcome(const std::string& id, bool should_abort) {
    v1::GetTransactionRequest request;
    request.set_transaction_id(id);
    request.set_outcome_key(kKey);
    request.set_abort_if_absent(should_abort);
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { get_cluster().add_client(kSouth).get_transaction(request, {}, std::move(done)); });
  }

  // Runs `build_first` on records of kKey and kOtherKey that are then outdated, and afterwards `build_later`.
  std::string describe_run_on_outdated_records(const Builder& build_first, const Builder& build_later) {
    Client& writer = get_cluster().add_client(kSouth);
    bool has_written = false;
    const auto build_mutations = [&](const v1::GetResponse& records, v1::CommitRequest& request) {
      if (records.records(0).version() != 0) return build_later(records, request);
      if (!std::exchange(has_written, true))
        writer.commit(make_put("writer", kKey, "text"), {}, [](const auto&) {});
      return build_first(records, request);
    };
    return describe_run({"id", {kKey, kOtherKey}, build_mutations});
  }
};

TEST_F(TransactionHelperTest, RerunSkipsToTheCommitWhateverTheFailedAttemptsMutated) {
  int call_count = 0;
  // The first attempts fail; the very first has no mutations, and the others mutate another keyspace.
  const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
    if (++call_count <= 8) request.mutable_conditions(0)->set_version(1);
    if (call_count > 1)
      add_put(request, call_count <= 8 ? fmt::format("state/{}", call_count) : "south/fee", "");
    return {};
  };
  const uint64_t version = run_helper({"id", {kKey}, build_mutations}).value().version();
  EXPECT_EQ(call_count, 9);
  EXPECT_EQ(run_helper({"id", {kKey}, build_mutations}).value().version(), version);
  EXPECT_EQ(call_count, 10);
}

TEST_F(TransactionHelperTest, RerunContinuesAfterTheAttemptsThatFailed) {
  std::vector<uint32_t> attempts;
  const auto stop_at_fifth_attempt = [](const v1::GetResponse& records, v1::CommitRequest& request) {
    return request.attempt() < 5 ? make_put_builder(kKey, "", 4)(records, request)
                                 : refuse_debit(records, request);
  };
  const auto record_attempt = [&](const v1::GetResponse& records, v1::CommitRequest& request) {
    attempts.push_back(request.attempt());
    return make_put_builder(kKey)(records, request);
  };
  EXPECT_THAT(describe_run({"id", {kKey}, stop_at_fifth_attempt}), HasSubstr("insufficient funds"));
  EXPECT_TRUE(is_committed(run_helper({"id", {kKey}, record_attempt})));
  EXPECT_THAT(attempts, testing::ElementsAre(1, 5));
}

TEST_F(TransactionHelperTest, RerunThatChangesOrFailsReportsTheEarlierCommit) {
  for (const uint32_t conflict_count : {0, 3}) {
    const std::string id = fmt::format("debit{}", conflict_count);
    EXPECT_THAT(describe_run({id, {kKey}, refuse_debit}), HasSubstr("insufficient funds"));
    EXPECT_THAT(describe_run({id, {kKey}, make_put_builder("invalid")}), HasSubstr("invalid_argument"));
    const std::string first = describe_run({id, {kKey}, make_put_builder("south/fee", "", conflict_count)});
    for (const Builder& build_mutations :
         {Builder(refuse_debit), make_put_builder("invalid"), make_put_builder("south/fee", "other"),
          make_put_builder("state/fee"), make_put_builder(kKey)}) {
      expect_earlier_commit({id, {kKey}, build_mutations}, first);
      expect_earlier_commit({id, {"state/other", kOtherKey}, build_mutations, kKey}, first);
    }
    EXPECT_EQ(describe_run({id, {kKey}, make_put_builder("south/fee")}), first);
    EXPECT_THAT(describe_run({id, {"north/unrelated"}, refuse_debit}), HasSubstr("insufficient funds"));
  }
}

TEST_F(TransactionHelperTest, RerunThatReadsItsOwnWriteAppliesNothing) {
  const auto append_text = [](const v1::GetResponse& records, v1::CommitRequest& request) {
    return make_put_builder(kKey, records.records(0).value().text() + "x")(records, request);
  };
  const std::string first = describe_run({"id", {kKey}, append_text});
  expect_earlier_commit({"id", {kKey}, append_text}, first);
}

TEST_F(TransactionHelperTest, TransactionsWithDifferentOutcomeKeysMayShareAnId) {
  std::set<uint64_t> versions;
  for (const std::string outcome_key : {"north/a", "north/b", "south/a", "north/a", "north/b", "south/a"})
    versions.insert(run_helper({"id", {kKey}, make_put_builder(kKey, "", 1), outcome_key}).value().version());
  EXPECT_EQ(versions.size(), 3);
}

TEST_F(TransactionHelperTest, LookupAndPlainResendFindTheCommit) {
  const uint64_t version = run_helper({"id", {kKey}, make_put_builder("south/fee", "", 2)}).value().version();
  EXPECT_EQ(look_up_outcome("id", false).value().version(), version);
  const auto resent = get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
    get_cluster().add_client(kSouth).commit(make_put("id", "south/fee", ""), {}, std::move(done));
  });
  EXPECT_EQ(resent.value().version(), version);
}

TEST_F(TransactionHelperTest, AbortEndsOnlyATransactionThatHasNotCommitted) {
  const uint64_t version = run_helper({"committed", {kKey}, make_put_builder(kKey)}).value().version();
  EXPECT_EQ(look_up_outcome("committed", true).value().version(), version);
  EXPECT_EQ(look_up_outcome("absent", true).value().outcome(), v1::OUTCOME_ABORTED);
  EXPECT_THAT(describe_run({"absent", {kKey}, make_put_builder(kKey)}), HasSubstr("can never commit"));
}

TEST_F(TransactionHelperTest, ErrorOnOutdatedRecordsStartsAnotherAttempt) {
  EXPECT_THAT(describe_run_on_outdated_records(refuse_debit, make_put_builder(kOtherKey)),
              testing::StartsWith("version"));
}

TEST_F(TransactionHelperTest, InvalidMutationsOfOutdatedRecordsStartAnotherAttempt) {
  EXPECT_THAT(describe_run_on_outdated_records(make_put_builder("invalid"), refuse_debit),
              HasSubstr("insufficient funds"));
}

}  // namespace
}  // namespace twinstore::sim
