// The client library's transaction helper, against real nodes.
#include <gmock/gmock.h>

#include "client/transaction.h"
#include "cluster/timestamp_samples.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using TransactionHelperTest = ScenarioTest;

TEST_F(TransactionHelperTest, SecondRunReturnsTheCommitOfTheFirst) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  int round_count = 0;
  // The first two rounds conflict, and the first has no mutations.
  const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
    if (++round_count <= 2) request.mutable_conditions(0)->set_version(1);
    if (round_count >= 2) *request.mutable_mutations() = make_put("", kKey, "text").mutations();
    return {};
  };
  const auto run_helper = [&] {
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { run_transaction(client, {"id", {kKey}, build_mutations}, {}, std::move(done)); });
  };
  const uint64_t version = run_helper().value().version();
  EXPECT_EQ(round_count, 3);
  EXPECT_EQ(run_helper().value().version(), version);
}

TEST_F(TransactionHelperTest, ErrorEndsTheTransactionOnlyIfItsRecordsAreCurrent) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  const std::vector<std::string> keys = {kKey, "south/other"};
  auto stale_records = std::make_shared<v1::GetResponse>();
  for (const std::string& key : keys) stale_records->add_records()->set_key(key);
  stale_records->mutable_records(0)->set_version(1);
  client.get_round_cache().add_round("id", {.records = stale_records});
  const auto build_mutations = [](const v1::GetResponse& response, v1::CommitRequest& request) -> Result<> {
    *request.mutable_mutations() = make_put("", kKey, "text").mutations();
    return make_error(ErrorCode::kNotFound, "version {}", response.records(0).version());
  };
  // The second run shows that the first applied nothing.
  for (const char* id : {"id", "other"}) {
    const auto result = get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { run_transaction(client, {id, keys, build_mutations}, {}, std::move(done)); });
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().message, "version 0");
  }
}

TEST_F(TransactionHelperTest, ErrorOnOneCachedRecordIsValidated) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  auto stale_records = std::make_shared<v1::GetResponse>();
  stale_records->add_records()->set_key(kKey);
  stale_records->mutable_records(0)->set_version(1);
  client.get_round_cache().add_round("id", {.records = stale_records});
  const auto build_mutations = [](const v1::GetResponse& response, v1::CommitRequest&) -> Result<> {
    return make_error(ErrorCode::kNotFound, "version {}", response.records(0).version());
  };
  const auto result = get_scenario().wait_for_call<v1::CommitResponse>(
      [&](auto done) { run_transaction(client, {"id", {kKey}, build_mutations}, {}, std::move(done)); });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().message, "version 0");
}

TEST_F(TransactionHelperTest, InvalidMutationsOfOutdatedRecordsStartAnotherRound) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  auto stale_records = std::make_shared<v1::GetResponse>();
  stale_records->add_records()->set_key(kKey);
  stale_records->mutable_records(0)->set_version(1);
  client.get_round_cache().add_round("id", {.records = stale_records});
  std::vector<std::string> round_ids;
  const auto build_mutations = [&](const v1::GetResponse& response, v1::CommitRequest& request) -> Result<> {
    round_ids.push_back(request.transaction_id());
    add_put(request, response.records(0).version() == 0 ? kKey : "invalid", "text");
    return {};
  };
  EXPECT_TRUE(is_committed(get_scenario().wait_for_call<v1::CommitResponse>(
      [&](auto done) { run_transaction(client, {"id", {kKey}, build_mutations}, {}, std::move(done)); })));
  // The refused request stored no outcome, so a rerun would not find a commit under "id.2".
  EXPECT_THAT(round_ids, testing::ElementsAre("id.1", "id.1"));
}

TEST_F(TransactionHelperTest, RerunWithInvalidMutationsReportsTheEarlierCommit) {
  start_cluster(1);
  const auto run_put = [&](const std::string& key) {
    const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
      add_put(request, key, "text");
      return {};
    };
    return get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
      run_transaction(get_cluster().add_client(kSouth), {"id", {kKey}, build_mutations}, {}, std::move(done));
    });
  };
  EXPECT_EQ(run_put("invalid").error().code, ErrorCode::kInvalidArgument);
  ASSERT_TRUE(is_committed(run_put(kKey)));
  EXPECT_EQ(run_put("invalid").error().code, ErrorCode::kAlreadyExists);
}

class TransactionRerunTest : public ScenarioTest {
 protected:
  using BuildText = std::function<std::string(const std::string& current_text)>;

  Result<v1::CommitResponse> run_put(Client& client, const BuildText& build_text) {
    const auto build_mutations = [&](const v1::GetResponse& response,
                                     v1::CommitRequest& request) -> Result<> {
      *request.mutable_mutations() =
          make_put("", kKey, build_text(response.records(0).value().text())).mutations();
      return {};
    };
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { run_transaction(client, {"id", {kKey}, build_mutations}, {}, std::move(done)); });
  }

  // A new client reads kKey, and puts the keys that `list_keys` returns for the round.
  Result<v1::CommitResponse> run_puts(
      const std::function<std::vector<std::string>(v1::CommitRequest&)>& list_keys) {
    const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
      for (const std::string& key : list_keys(request))
        *request.add_mutations() = make_put("", key, "text").mutations(0);
      return {};
    };
    return get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
      run_transaction(get_cluster().add_client(kSouth), {"id", {kKey}, build_mutations}, {}, std::move(done));
    });
  }

  // Runs `transaction` in a new client, and returns its error's message, or "version N;".
  std::string describe_run(const Transaction& transaction) {
    const auto result = get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
      run_transaction(get_cluster().add_client(kSouth), transaction, {}, std::move(done));
    });
    return result ? fmt::format("version {};", result->version()) : result.error().message;
  }
};

// Returns a build_mutations function that puts `text`. Its first `conflict_count` rounds fail.
auto make_put_builder(const std::string& key, const std::string& text, uint32_t conflict_count = 0) {
  return [=](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
    if (request.round_number() <= conflict_count) request.mutable_conditions(0)->set_version(1);
    *request.mutable_mutations() = make_put("", key, text).mutations();
    return {};
  };
}

Result<> refuse_debit(const v1::GetResponse&, v1::CommitRequest&) {
  return make_error(ErrorCode::kNotFound, "insufficient funds");
}

TEST_F(TransactionRerunTest, RerunWhoseFunctionFailsReportsTheEarlierCommit) {
  start_cluster(1);
  for (const uint32_t conflict_count : {0, 3}) {
    const std::string id = fmt::format("debit{}", conflict_count);
    EXPECT_EQ(describe_run({id, {kKey}, refuse_debit}), "insufficient funds");
    const std::string first = describe_run({id, {kKey}, make_put_builder("south/fee", "", conflict_count)});
    EXPECT_THAT(describe_run({id, {kKey}, refuse_debit}),
                testing::HasSubstr(fmt::format("{}.{} at {}", id, conflict_count + 1, first)));
    EXPECT_EQ(describe_run({id, {"north/unrelated"}, refuse_debit}), "insufficient funds");
  }
}

TEST_F(TransactionRerunTest, RerunDoesNotReportTheCommitOfAnUnrelatedHelper) {
  start_cluster(1);
  const auto add_to_text = [](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
    *request.mutable_mutations() = make_increments("", {kKey}).mutations();
    return {};
  };
  for (const Transaction& transaction : {Transaction{"committed", {kKey}, make_put_builder(kKey, "first")},
                                         Transaction{"failed", {kKey}, add_to_text}}) {
    const std::string first = describe_run(transaction);
    EXPECT_THAT(describe_run({transaction.id, {"north/unrelated"}, make_put_builder("south/fee", "")}),
                testing::StartsWith("version"));
    EXPECT_THAT(describe_run({transaction.id, {kKey}, make_put_builder(kKey, "second")}),
                testing::HasSubstr(first));
  }
}

TEST_F(TransactionRerunTest, RerunThatChangesItsConditionsAndKeyspaceFindsTheEarlierCommit) {
  start_cluster(1);
  const std::string first = describe_run({"id", {kKey}, make_put_builder("south/fee", "")});
  const auto replace_condition = [](const v1::GetResponse& records, v1::CommitRequest& request) {
    request.mutable_conditions(0)->set_key("state/fee");
    return make_put_builder("state/fee", "")(records, request);
  };
  EXPECT_THAT(describe_run({"id", {kKey}, replace_condition}), testing::HasSubstr("id.1 at " + first));
}

TEST_F(TransactionRerunTest, RerunSkipsAFailedRoundThatMutatedAnotherKeyspace) {
  start_cluster(1);
  int round_count = 0;
  const auto list_keys = [&](v1::CommitRequest& request) -> std::vector<std::string> {
    if (++round_count > 1) return {"south/fee"};
    request.mutable_conditions(0)->set_version(1);
    return {"state/fee"};
  };
  const uint64_t version = run_puts(list_keys).value().version();
  EXPECT_EQ(run_puts(list_keys).value().version(), version);
}

TEST_F(TransactionRerunTest, RerunThatMutatesOtherKeyspacesFindsTheEarlierCommit) {
  start_cluster(1);
  using Keys = std::vector<std::string>;
  ASSERT_TRUE(run_puts([](const auto&) { return Keys{kKey}; }));
  for (const Keys& keys : {Keys{"state/index", kKey}, Keys{"south/fee"}}) {
    const Result<v1::CommitResponse> rerun = run_puts([&](const auto&) { return keys; });
    ASSERT_FALSE(rerun);
    EXPECT_EQ(rerun.error().code, ErrorCode::kAlreadyExists);
  }
}

TEST_F(TransactionRerunTest, RerunSkipsToTheLastStoredRound) {
  start_cluster(1);
  int round_count = 0;
  const auto list_keys = [&](v1::CommitRequest& request) -> std::vector<std::string> {
    if (++round_count <= 12) request.mutable_conditions(0)->set_version(1);
    return {"south/fee"};
  };
  const uint64_t version = run_puts(list_keys).value().version();
  EXPECT_EQ(run_puts(list_keys).value().version(), version);
  EXPECT_EQ(round_count, 13 + 2);
}

TEST_F(TransactionRerunTest, RerunSkipsFailedRoundsThatHadOtherMutations) {
  start_cluster(1);
  int round_count = 0;
  const auto list_keys = [&](v1::CommitRequest& request) -> std::vector<std::string> {
    if (++round_count <= 12) request.mutable_conditions(0)->set_version(1);
    return {fmt::format("south/fee{}", std::min(round_count, 13))};
  };
  const uint64_t version = run_puts(list_keys).value().version();
  EXPECT_EQ(run_puts(list_keys).value().version(), version);
  EXPECT_EQ(round_count, 13 + 2);
}

TEST_F(TransactionRerunTest, FailedRoundsAreKeptFor24HoursAfterALateCommit) {
  constexpr Duration kHour = 2s;
  constexpr int kFailedRoundCount = 5;
  start_cluster({.copies_per_site = 1, .timestamp_sample_interval = kHour});
  Client& client = get_cluster().add_client(kSouth);
  int round_count = 0;
  const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
    if (++round_count <= kFailedRoundCount) request.mutable_conditions(0)->set_version(1);
    if (round_count == kFailedRoundCount + 1) return make_error(ErrorCode::kAborted, "the application stops");
    *request.mutable_mutations() = make_put("", kKey, "text").mutations();
    return {};
  };
  const auto run_helper = [&] {
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { run_transaction(client, {"id", {kKey}, build_mutations}, {}, std::move(done)); });
  };
  ASSERT_FALSE(run_helper());
  run_for(23 * kHour);
  ASSERT_TRUE(is_committed(run_helper()));
  run_for(24 * kHour);

  // Simulated disks drop no outcome, so this compares the versions with the limit for that.
  v1::ScanRequest scan;
  scan.set_outcome_keyspace("north");
  const auto page = get_scenario().wait_for_call<v1::ScanResponse>(
      [&](auto done) { client.scan(scan, {}, std::move(done)); });
  ASSERT_EQ(page.value().records_size(), kFailedRoundCount + 1);
  for (const v1::Record& outcome : page->records())
    EXPECT_GE(outcome.version(), get_expiry_timestamp(get_cluster().get_map().get_settings()))
        << outcome.key();
}

TEST_F(TransactionRerunTest, RerunAsksAboutTheRoundsBeforeItsCachedOne) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  const BuildText get_text = [](const std::string&) { return "text"; };
  const uint64_t version = run_put(client, get_text).value().version();
  // As if round 1 had failed in between, and a restore had then reinstated its commit.
  auto records = std::make_shared<v1::GetResponse>();
  records->add_records()->set_key(kKey);
  records->mutable_records(0)->set_version(version);
  client.get_round_cache().add_round("id", {.number = 2, .records = records});
  EXPECT_EQ(run_put(client, get_text).value().version(), version);
}

TEST_F(TransactionRerunTest, TransactionsThatMutateDifferentKeyspacesMayShareAnId) {
  start_cluster(1);
  // Each has a conflict first, so the rounds have both failures and commits.
  const auto run_helper = [&](const std::string& key) {
    int round_count = 0;
    const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
      if (++round_count == 1) request.mutable_conditions(0)->set_version(1);
      *request.mutable_mutations() = make_increments("", {key + "/ledger"}).mutations();
      return {};
    };
    return get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
      run_transaction(get_cluster().add_client(kSouth), {"id", {key, "state/fee"}, build_mutations}, {},
                      std::move(done));
    });
  };
  for (const std::string key : {"north/a", "south/a", "state/a", "north/a", "south/a", "state/a"}) {
    ASSERT_TRUE(is_committed(run_helper(key))) << key;
    v1::GetRequest request;
    request.add_keys(key + "/ledger");
    const auto ledger = get_scenario().wait_for_call<v1::GetResponse>(
        [&](auto done) { get_cluster().add_client(kSouth).get(request, {}, std::move(done)); });
    EXPECT_EQ(ledger.value().records(0).value().integer(), 5) << key;
  }
}

TEST_F(TransactionRerunTest, HelperDoesNotUseUpItsIdInAKeyspaceThatItOnlyReads) {
  start_cluster(1);
  ASSERT_TRUE(run_puts([](const auto&) { return std::vector<std::string>{"south/fee"}; }));
  v1::GetTransactionRequest lookup;
  lookup.set_transaction_id("id.1");
  lookup.set_key(kKey);
  const auto outcome = get_scenario().wait_for_call<v1::CommitResponse>(
      [&](auto done) { get_cluster().add_client(kSouth).get_transaction(lookup, {}, std::move(done)); });
  EXPECT_EQ(outcome.value().outcome(), v1::OUTCOME_NOT_FOUND);
  EXPECT_TRUE(is_committed(get_scenario().wait_for_call<v1::CommitResponse>([&](auto done) {
    get_cluster().add_client(kSouth).commit(make_put("id.1", kKey, "text"), {}, std::move(done));
  })));
}

TEST_F(TransactionRerunTest, OnlyTheSameMutationsReturnTheEarlierCommit) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  const BuildText get_first = [](const std::string&) { return "first"; };
  const BuildText get_second = [](const std::string&) { return "second"; };
  const uint64_t version = run_put(client, get_first).value().version();
  for (Client* rerunning_client : {&client, &get_cluster().add_client(kSouth)}) {
    const Result<v1::CommitResponse> changed = run_put(*rerunning_client, get_second);
    ASSERT_FALSE(changed);
    EXPECT_EQ(changed.error().code, ErrorCode::kAlreadyExists);
    EXPECT_EQ(run_put(*rerunning_client, get_first).value().version(), version);
  }
}

TEST_F(TransactionRerunTest, RerunBuildsFromTheRecordsThatTheFirstRunRead) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  const BuildText append_text = [](const std::string& text) { return text + "x"; };
  const uint64_t version = run_put(client, append_text).value().version();
  EXPECT_EQ(run_put(client, append_text).value().version(), version);
}

}  // namespace
}  // namespace twinstore::sim
