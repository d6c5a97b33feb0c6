// How RestoreGuard answers the rounds of transaction helpers.
#include "tests/api/restore_model.h"

namespace twinstore {
namespace {

using Keys = std::vector<std::string>;

// A round of the helper "id", which has read `read_key`.
v1::CommitRequest make_round(uint32_t number, const Keys& mutated_keys,
                             const std::string& read_key = "north/stock/plates") {
  v1::CommitRequest request;
  request.set_transaction_id(fmt::format("id.{}", number));
  request.set_round_number(number);
  request.set_resend_may_change_conditions(true);
  request.add_conditions()->set_key(read_key);
  for (const std::string& key : mutated_keys) {
    v1::Mutation& mutation = *request.add_mutations();
    mutation.set_key(key);
    mutation.mutable_put()->set_integer(1);
  }
  return request;
}

v1::CommitRequest add_conflict(v1::CommitRequest request) {
  request.mutable_conditions(0)->set_version(RestoreModel::kStaleVersion);
  return request;
}

// As ApiService passes it on for a token that may write only one keyspace.
v1::CommitRequest omit_read_keyspaces(v1::CommitRequest request) {
  request.set_omits_condition_keyspaces(true);
  return request;
}

// A round as a helper of release 0.2.0 sends it.
v1::CommitRequest make_released_round(const Keys& mutated_keys, uint32_t number = 1) {
  v1::CommitRequest request = make_round(number, mutated_keys);
  request.clear_round_number();
  return request;
}

// A request with resend_may_change_conditions whose id is not that of a round.
v1::CommitRequest make_direct_commit(const Keys& mutated_keys) {
  v1::CommitRequest request = make_released_round(mutated_keys);
  request.set_transaction_id("receipt-981");
  return request;
}

class HelperRoundTest : public testing::Test {
 protected:
  Result<v1::CommitResponse> send_round(const v1::CommitRequest& request, const Keys& prefixes = {}) {
    const google::protobuf::RepeatedPtrField<std::string> write_prefixes(prefixes.begin(), prefixes.end());
    return cluster_.commit(request, {.write_prefixes = &write_prefixes});
  }

  uint32_t get_next_round(const v1::CommitRequest& request, const Keys& prefixes = {}) {
    return send_round(request, prefixes).value().next_round_number();
  }

  std::optional<ErrorCode> get_error_code(const v1::CommitRequest& request, const Keys& prefixes = {}) {
    const Result<v1::CommitResponse> result = send_round(request, prefixes);
    return result ? std::nullopt : std::optional(result.error().code);
  }

  Result<v1::CommitResponse> look_up_first_round(const std::string& key, const Keys& prefixes) {
    const google::protobuf::RepeatedPtrField<std::string> write_prefixes(prefixes.begin(), prefixes.end());
    return cluster_.get_transaction("id.1", key, {.write_prefixes = &write_prefixes});
  }

  std::optional<ErrorCode> get_lookup_error_code(const std::string& key, const Keys& prefixes) {
    const Result<v1::CommitResponse> result = look_up_first_round(key, prefixes);
    return result ? std::nullopt : std::optional(result.error().code);
  }

  // Removes the fields that release 0.2.0 did not store.
  void downgrade_outcomes() {
    cluster_.get_settings().clear_format4_sample_count();
    cluster_.publish_map();
    for (auto& [key, cell] : cluster_.state.cells) {
      wire::StoredOutcome outcome = cell.outcome.value_or(wire::StoredOutcome());
      outcome.clear_helper();
      outcome.clear_writes();
      outcome.clear_condition_mode();
      cell.outcome = outcome;
    }
  }

  RestoreModel cluster_{{"registry", 1}, 1'000'000};
  const Keys office_a_ = {"north/stock/", "north/a/"};
  const Keys office_b_ = {"north/stock/", "north/b/"};
};

TEST_F(HelperRoundTest, RoundSkippedForAnotherOfficesFailureStaysFailed) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/a/issued"})), office_a_));
  ASSERT_TRUE(send_round(add_conflict(make_round(2, {"north/a/issued"})), office_a_));
  ASSERT_EQ(get_next_round(make_round(1, {}), office_b_), 2);
  ASSERT_EQ(get_next_round(make_round(2, {"north/stock/plates"}), office_b_), 3);
  RestoreModel target({"other", 2}, 2'000'000);
  target.restore_backup(cluster_.create_backup(), "");
  EXPECT_EQ(get_next_round(make_round(1, {"north/b/issued"}), office_b_), 3);
  EXPECT_EQ(target.state.cells.size(), cluster_.state.cells.size());
}

TEST_F(HelperRoundTest, RoundsSkippedForRestoredFailuresStayFailed) {
  RestoreModel source({"other", 2}, 2'000'000);
  for (const uint32_t number : {1, 2, 3})
    ASSERT_TRUE(source.commit(add_conflict(make_round(number, {"south/fee"}))));
  cluster_.restore_backup(source.create_backup(), "south/");
  ASSERT_EQ(get_next_round(make_round(1, {"south/fee"})), 4);
  EXPECT_EQ(get_next_round(make_round(1, {"north/fee"})), 4);
}

TEST_F(HelperRoundTest, RoundSkippedForAnotherHelpersFailureStaysFailed) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"south/fee"}, "south/payer"))));
  ASSERT_EQ(get_next_round(make_round(1, {"south/fee"})), 2);
  EXPECT_EQ(get_next_round(make_round(1, {"north/fee"})), 2);
}

TEST_F(HelperRoundTest, RoundIsNotSkippedIfAConcurrentRunCommitsIt) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"south/fee"}, "south/payer"))));
  cluster_.interleave_read = [&] {
    EXPECT_NE(send_round(make_round(1, {"north/fee"})).value().version(), 0);
  };
  EXPECT_EQ(get_error_code(make_round(1, {"south/fee"})), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(make_round(1, {"south/fee"})), ErrorCode::kAlreadyExists);
}

TEST_F(HelperRoundTest, ReleasedCommitInAReadKeyspaceRefusesTheRerun) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/fee"}))));
  const Timestamp version = send_round(make_round(2, {"north/fee"})).value().version();
  downgrade_outcomes();
  for (const Keys& keys : {Keys{}, Keys{"south/fee"}}) {
    EXPECT_EQ(get_next_round(make_round(1, keys)), 2);
    EXPECT_EQ(get_error_code(make_round(2, keys)), ErrorCode::kFailedPrecondition);
  }
  EXPECT_EQ(get_error_code(make_round(2, {"north/other"})), ErrorCode::kAlreadyExists);
  EXPECT_EQ(send_round(make_round(2, {"north/fee"})).value().version(), version);
}

TEST_F(HelperRoundTest, ReleasedHelperGetsAFailureThatItCannotLookUp) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/fee"}))));
  for (const Keys& keys : {Keys{"south/fee"}, Keys{"south/fee", "north/fee"}}) {
    v1::CommitRequest request = make_round(1, keys);
    request.clear_round_number();
    const Result<v1::CommitResponse> result = send_round(request);
    ASSERT_TRUE(result);
    EXPECT_EQ(result->outcome(), v1::OUTCOME_CONDITION_FAILED);
  }
}

TEST_F(HelperRoundTest, ReleasedHelperGetsNoFailureOfACommittedRound) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/fee"}))));
  ASSERT_NE(send_round(make_round(1, {"south/fee"}, "south/payer")).value().version(), 0);
  downgrade_outcomes();
  EXPECT_EQ(get_error_code(make_released_round({"south/other"})), ErrorCode::kAlreadyExists);
  // Its lookup of the first key would return the failure.
  EXPECT_EQ(get_error_code(make_released_round({"north/fee", "south/fee"})), ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, FailureOfAnEqualRequestDoesNotHideAReleasedHelpersCommit) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"south/fee"}, "south/payer"))));
  ASSERT_NE(send_round(make_released_round({"north/fee"})).value().version(), 0);
  EXPECT_EQ(get_error_code(make_released_round({"south/fee"})), ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, ReleasedHelperIsRefusedForACommitThatItCannotLookUp) {
  ASSERT_TRUE(send_round(make_released_round({"north/fee"})));
  downgrade_outcomes();
  EXPECT_EQ(get_error_code(make_released_round({"north/fee", "south/fee"})), ErrorCode::kAlreadyExists);
  for (const Keys& keys : {Keys{"south/fee"}, Keys{"south/fee", "north/fee"}})
    EXPECT_EQ(get_error_code(make_released_round(keys)), ErrorCode::kFailedPrecondition);
}

// After kAlreadyExists, the helper's lookup would return any failure that is stored in north meanwhile.
TEST_F(HelperRoundTest, ReleasedHelperIsRefusedForItsCommitInAnotherKeyspace) {
  ASSERT_NE(send_round(make_released_round({"south/fee"})).value().version(), 0);
  for (const Keys& keys : {Keys{"north/fee"}, Keys{"north/fee", "south/fee"}})
    EXPECT_EQ(get_error_code(make_released_round(keys)), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_error_code(make_released_round({"south/fine", "north/fee"})), ErrorCode::kAlreadyExists);
}

TEST_F(HelperRoundTest, FailureBetweenAReleasedHelpersCommitAndLookupDoesNotHideItsCommit) {
  const std::string key = "north/stock/plates";
  const Timestamp version = send_round(make_released_round({"north/a/issued"}), office_a_).value().version();
  ASSERT_EQ(get_error_code(make_released_round({key}), office_a_), ErrorCode::kAlreadyExists);
  EXPECT_EQ(look_up_first_round(key, office_a_).value().version(), version);
  // The lookup of another token prefers any outcome that mutated its key.
  EXPECT_EQ(get_error_code(make_released_round({key})), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_error_code(make_released_round({"north/a/issued", key})), ErrorCode::kAlreadyExists);

  ASSERT_TRUE(send_round(add_conflict(make_released_round({key, "north/b/issued"})), office_b_));
  for (const Keys& prefixes : {office_b_, Keys{}})
    EXPECT_EQ(look_up_first_round(key, prefixes).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(look_up_first_round("north/a/issued", office_a_).value().version(), version);
  const Result<v1::CommitResponse> lookup = look_up_first_round(key, office_a_);
  ASSERT_FALSE(lookup);
  EXPECT_EQ(lookup.error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, ReleasedHelpersFailedRoundIsNotReportedAsAnotherOfficesCommit) {
  const std::string key = "north/stock/plates";
  const v1::CommitRequest rerun = make_released_round({key, "north/a/issued"});
  ASSERT_TRUE(send_round(add_conflict(make_released_round({"north/a/issued"})), office_a_));
  ASSERT_EQ(get_error_code(rerun, office_a_), ErrorCode::kAlreadyExists);
  const Timestamp version =
      send_round(make_round(1, {key, "north/b/issued"}, "north/b/rate"), office_b_).value().version();
  ASSERT_NE(version, 0);
  EXPECT_EQ(get_lookup_error_code(key, office_a_), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(look_up_first_round(key, office_b_).value().version(), version);
  EXPECT_EQ(look_up_first_round("north/a/issued", office_a_).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(send_round(rerun, office_a_).value_or(v1::CommitResponse()).outcome(),
            v1::OUTCOME_CONDITION_FAILED);
  EXPECT_NE(send_round(make_released_round({key, "north/a/issued"}, 2), office_a_).value().version(), 0);
}

TEST_F(HelperRoundTest, ReleasedHelpersCommitIsNotReportedWithAnotherOfficesVersion) {
  const std::string key = "north/stock/plates";
  const v1::CommitRequest rerun = make_released_round({key, "north/a/issued"});
  const Timestamp version = send_round(make_released_round({"north/a/issued"}), office_a_).value().version();
  ASSERT_EQ(get_error_code(rerun, office_a_), ErrorCode::kAlreadyExists);
  ASSERT_NE(send_round(make_released_round({key, "north/b/issued"}), office_b_).value().version(), 0);
  EXPECT_EQ(get_lookup_error_code(key, office_a_), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(look_up_first_round("north/a/issued", office_a_).value().version(), version);
  const Result<v1::CommitResponse> result = send_round(rerun, office_a_);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
  EXPECT_NE(result.error().message.find(std::to_string(version)), std::string::npos)
      << result.error().message;
}

TEST_F(HelperRoundTest, ReleasedHelperWithAWiderTokenDoesNotGetAnotherOfficesVersion) {
  const std::string key = "north/stock/plates";
  ASSERT_NE(send_round(make_released_round({"north/a/issued"}), office_a_).value().version(), 0);
  ASSERT_NE(send_round(make_released_round({key, "north/b/issued"}), office_b_).value().version(), 0);
  EXPECT_EQ(
      get_error_code(make_released_round({key, "north/a/issued"}), {"north/stock/", "north/a/", "north/c/"}),
      ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, OwnFailureBeforeAReleasedHelpersLookupDoesNotHideANarrowerTokensCommit) {
  const std::string key = "north/a/issued";
  const Timestamp version = send_round(make_released_round({key}), office_a_).value().version();
  const v1::CommitRequest rerun = make_released_round({key, "north/a/fee"});
  ASSERT_EQ(get_error_code(rerun), ErrorCode::kAlreadyExists);
  v1::CommitRequest unrelated = add_conflict(make_round(1, {key, "north/total"}, "north/rate"));
  unrelated.clear_round_number();
  ASSERT_EQ(send_round(unrelated).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(get_lookup_error_code(key, {}), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_error_code(rerun), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(look_up_first_round(key, office_a_).value().version(), version);
  EXPECT_EQ(look_up_first_round("north/total", {}).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  // A rerun of the unrelated helper must reach round 2 without the lookup.
  unrelated.mutable_mutations(0)->mutable_put()->set_integer(2);
  EXPECT_EQ(send_round(unrelated).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
}

TEST_F(HelperRoundTest, RevertedCommitOfANarrowerTokenDoesNotRefuseALookup) {
  const std::string key = "north/a/issued";
  const RestoreModel::Copy empty = cluster_.create_copy();
  for (const std::string prefix : {"north/a/", "north/"}) {
    SCOPED_TRACE(prefix);
    cluster_.roll_back(empty);
    const RestoreModel::Backup backup = cluster_.create_backup();
    ASSERT_NE(send_round(make_round(1, {key}), {"north/a/"}).value().version(), 0);
    cluster_.restore_backup(backup, prefix);
    ASSERT_EQ(send_round(add_conflict(make_round(1, {key}))).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
    EXPECT_EQ(look_up_first_round(key, {}).value_or(v1::CommitResponse()).outcome(),
              v1::OUTCOME_CONDITION_FAILED);
  }
}

TEST_F(HelperRoundTest, PartlyRevertedCommitOfANarrowerTokenRefusesALookup) {
  const std::string key = "north/a/issued";
  const RestoreModel::Backup backup = cluster_.create_backup();
  ASSERT_NE(send_round(make_released_round({key, "north/stock/plates"}), office_a_).value().version(), 0);
  const v1::CommitRequest unrelated = add_conflict(make_round(1, {key, "north/total"}, "north/rate"));
  ASSERT_EQ(send_round(unrelated).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  cluster_.restore_backup(backup, "north/a/");
  EXPECT_EQ(get_lookup_error_code(key, {}), ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, RerunWithAWiderTokenDoesNotGetTheVersionOfAPlainCommit) {
  const Timestamp version =
      send_round(make_round(1, {"north/a/issued"}), {"north/a/", "south/a/"}).value().version();
  v1::CommitRequest plain = make_released_round({"south/a/total"});
  plain.clear_resend_may_change_conditions();
  plain.clear_conditions();
  ASSERT_NE(send_round(plain).value().version(), 0);
  const Result<v1::CommitResponse> result = send_round(make_round(1, {"north/a/issued", "south/a/fee"}));
  ASSERT_FALSE(result);
  EXPECT_NE(result.error().message.find(std::to_string(version)), std::string::npos)
      << result.error().message;
}

TEST_F(HelperRoundTest, RerunWithOnlySharedKeysGetsTheVersionOfItsOwnCommit) {
  const std::string key = "north/stock/plates";
  const Timestamp version = send_round(make_round(1, {"north/a/issued"}), office_a_).value().version();
  ASSERT_NE(send_round(make_round(1, {key, "north/b/issued"}, "north/b/rate"), office_b_).value().version(),
            0);
  for (const v1::CommitRequest& rerun : {make_round(1, {key}), make_released_round({key})}) {
    const Result<v1::CommitResponse> result = send_round(rerun, office_a_);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code,
              rerun.round_number() == 0 ? ErrorCode::kFailedPrecondition : ErrorCode::kAlreadyExists);
    EXPECT_NE(result.error().message.find(std::to_string(version)), std::string::npos)
        << result.error().message;
  }
  const Result<v1::CommitResponse> wider_result = send_round(make_round(1, {key}));
  ASSERT_FALSE(wider_result);
  EXPECT_NE(wider_result.error().message.find(std::to_string(version)), std::string::npos)
      << wider_result.error().message;
}

TEST_F(HelperRoundTest, ReleasedHelperGetsItsFailureAfterAnotherOfficesCommitIsReverted) {
  const std::string key = "north/stock/plates";
  const RestoreModel::Backup backup = cluster_.create_backup();
  ASSERT_NE(send_round(make_round(1, {key, "north/b/issued"}, "north/b/rate"), office_b_).value().version(),
            0);
  cluster_.restore_backup(backup, "north/");
  ASSERT_TRUE(send_round(add_conflict(make_released_round({"north/a/issued"})), office_a_));
  ASSERT_EQ(look_up_first_round(key, office_a_).value().outcome(), v1::OUTCOME_NOT_FOUND);
  EXPECT_EQ(send_round(make_released_round({key, "north/a/issued"}), office_a_)
                .value_or(v1::CommitResponse())
                .outcome(),
            v1::OUTCOME_CONDITION_FAILED);
  EXPECT_NE(send_round(make_released_round({key, "north/a/issued"}, 2), office_a_).value().version(), 0);
  EXPECT_EQ(
      send_round(make_released_round({"north/a/fee"}), office_a_).value_or(v1::CommitResponse()).version(),
      0);
  EXPECT_EQ(get_error_code(make_released_round({"north/a/fee"}, 2), office_a_), ErrorCode::kAlreadyExists);
}

TEST_F(HelperRoundTest, ReleasedFailureInAnUnreadKeyspaceDoesNotHideACommit) {
  for (const uint32_t number : {1, 2})
    ASSERT_TRUE(send_round(add_conflict(make_round(number, {"south/fee"}, "south/payer"))));
  const Timestamp version = send_round(make_round(3, {"north/fee"})).value().version();
  downgrade_outcomes();
  const RestoreModel::Copy upgraded = cluster_.create_copy();
  EXPECT_EQ(send_round(make_released_round({"north/fee"})).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  for (const Keys& keys : {Keys{}, Keys{"north/fee"}}) {
    cluster_.roll_back(upgraded);
    EXPECT_EQ(get_next_round(make_round(1, keys)), 3);
  }
  EXPECT_EQ(send_round(make_round(3, {"north/fee"})).value().version(), version);
  EXPECT_EQ(RestoreModel::list_outcomes(cluster_.state, "south").size(), 2);
}

TEST_F(HelperRoundTest, ReleasedCommitInAnUnusedKeyspaceRefusesTheRerun) {
  ASSERT_TRUE(send_round(make_round(1, {"south/fee"}, "south/payer")));
  downgrade_outcomes();
  cluster_.advance_hours(kTimestampSampleCount - 1);
  for (const auto& request :
       {make_round(1, {}), make_round(1, {"north/fee"}), make_released_round({"north/fee"})})
    EXPECT_EQ(get_error_code(request), ErrorCode::kFailedPrecondition);
  // This token cannot have sent the commit.
  EXPECT_EQ(get_error_code(make_round(1, {"north/a/issued"}), office_a_), std::nullopt);
}

TEST_F(HelperRoundTest, ReleasedCommitInAnUnusedKeyspaceDoesNotHideTheHelpersCommit) {
  ASSERT_TRUE(send_round(make_round(1, {"south/fee"}, "south/payer")));
  ASSERT_NE(send_round(make_round(1, {"north/fee"})).value().version(), 0);
  downgrade_outcomes();
  for (const auto& request : {make_round(1, {"north/other"}), make_released_round({"north/other"})})
    EXPECT_EQ(get_error_code(request), ErrorCode::kAlreadyExists);
}

TEST_F(HelperRoundTest, ReleasedCommitInAnUnusedKeyspaceIsSkippedOnlyForALaterCommit) {
  ASSERT_TRUE(send_round(make_round(1, {"south/fee"}, "south/payer")));
  for (const uint32_t number : {1, 2})
    ASSERT_TRUE(send_round(add_conflict(make_round(number, {"north/fee"}))));
  downgrade_outcomes();
  // The commit may be this helper's, so round 3 would apply twice.
  for (const auto& request : {make_round(1, {"north/fee"}), make_released_round({"north/fee"})})
    EXPECT_EQ(get_error_code(request), ErrorCode::kFailedPrecondition);
  ASSERT_NE(send_round(make_round(3, {"north/fee"})).value().version(), 0);
  downgrade_outcomes();
  EXPECT_EQ(send_round(make_released_round({"north/fee"})).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(get_next_round(make_round(1, {"north/fee"})), 3);
}

TEST_F(HelperRoundTest, ReleasedFailedAddInAnUnusedKeyspaceDoesNotFailTheRound) {
  ASSERT_TRUE(send_round(make_round(1, {"south/fee"}, "south/payer")));
  downgrade_outcomes();
  for (auto& [key, cell] : cluster_.state.cells) {
    if (!cell.outcome) continue;
    cell.outcome->clear_response();
    cell.outcome->set_error("the add overflows");
  }
  EXPECT_EQ(send_round(make_round(1, {"north/fee"})).value().outcome(), v1::OUTCOME_COMMITTED);
}

TEST_F(HelperRoundTest, RoundReadsNoOtherKeyspaceOnceReleasedOutcomesHaveExpired) {
  downgrade_outcomes();
  cluster_.read_error = Error{ErrorCode::kUnavailable, "the volume has no owner"};
  EXPECT_EQ(get_error_code(make_round(1, {"north/fee"})), ErrorCode::kUnavailable);
  cluster_.advance_hours(kTimestampSampleCount);
  EXPECT_EQ(get_error_code(make_round(1, {"north/fee"})), std::nullopt);
}

TEST_F(HelperRoundTest, RestoredCommitInAnUnusedKeyspaceRefusesTheRerun) {
  RestoreModel source({"other", 2}, 2'000'000);
  ASSERT_TRUE(source.commit(add_conflict(make_round(1, {"north/fee"}))));
  ASSERT_TRUE(source.commit(make_round(2, {"south/fee"})));
  cluster_.restore_backup(source.create_backup(), "south/");
  EXPECT_EQ(get_next_round(make_round(1, {"north/fee"})), 2);
  EXPECT_EQ(get_error_code(make_round(2, {"north/fee"})), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(cluster_.execution_count, 0);
}

TEST_F(HelperRoundTest, CommitFromAnInterruptedRestoreRefusesTheRerun) {
  RestoreModel source({"other", 2}, 2'000'000);
  ASSERT_TRUE(source.commit(make_round(1, {"south/fee"})));
  cluster_.advance_hours(kTimestampSampleCount);
  cluster_.restore_backup(source.create_backup(), "south/", false, RestoreModel::Progress::kRecordsWritten);
  EXPECT_EQ(get_error_code(make_round(1, {"north/fee"})), ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, RoundThatAReleasedHelperSkippedStaysFailed) {
  ASSERT_TRUE(send_round(add_conflict(make_released_round({"north/stock/other"})), office_a_));
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(get_error_code(make_released_round({"north/stock/plates"}), office_b_),
              ErrorCode::kAlreadyExists);
  }
  EXPECT_EQ(send_round(make_released_round({"north/b/issued"}), office_b_).value().outcome(),
            v1::OUTCOME_CONDITION_FAILED);
}

TEST_F(HelperRoundTest, SkippedRoundLeavesItsIdFreeForOtherRequests) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/a/issued"})), office_a_));
  v1::CommitRequest skipped = make_round(1, {});
  skipped.set_omits_condition_keyspaces(true);
  ASSERT_EQ(get_next_round(skipped, {"north/"}), 2);
  ASSERT_EQ(get_next_round(make_round(1, {"north/a/issued"})), 2);
  v1::CommitRequest request = make_released_round({"north/c/paid"});
  request.clear_resend_may_change_conditions();
  const Result<v1::CommitResponse> result = send_round(request, {"north/c/"});
  ASSERT_TRUE(result);
  EXPECT_EQ(result->outcome(), v1::OUTCOME_COMMITTED);
}

TEST_F(HelperRoundTest, OtherHelpersCommitInAFailedRoundIsNotReported) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/fee"}))));
  const Timestamp version = send_round(make_round(2, {"south/fee"})).value().version();
  const v1::CommitRequest other = make_round(1, {"south/fine"}, "south/payer");
  const Timestamp other_version = send_round(other).value().version();
  ASSERT_NE(other_version, 0);
  EXPECT_EQ(send_round(make_released_round({"south/fee"})).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  for (const Keys& keys : {Keys{"south/fee"}, Keys{"south/fine"}})
    EXPECT_EQ(get_next_round(make_round(1, keys)), 2);
  EXPECT_EQ(send_round(make_round(2, {"south/fee"})).value().version(), version);
  EXPECT_EQ(send_round(other).value().version(), other_version);
  // This may be a resend of `other` with changed conditions.
  EXPECT_EQ(send_round(make_released_round({"south/fine"})).value().version(), other_version);
}

TEST_F(HelperRoundTest, DirectCommitGetsItsOwnFailureAndNoOtherRequests) {
  const v1::CommitRequest failed = add_conflict(make_direct_commit({"north/a/issued"}));
  ASSERT_TRUE(send_round(failed, {"north/a/", "south/a/"}));
  EXPECT_EQ(get_error_code(make_direct_commit({"south/a/issued"})), ErrorCode::kAlreadyExists);
  ASSERT_NE(send_round(make_direct_commit({"south/fee"})).value().version(), 0);
  const Result<v1::CommitResponse> resend = send_round(failed, {"north/a/", "south/a/"});
  ASSERT_TRUE(resend);
  EXPECT_EQ(resend->outcome(), v1::OUTCOME_CONDITION_FAILED);
}

TEST_F(HelperRoundTest, CommitOfAnOverlappingTokenIsNeitherClaimedNorHidden) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/a/issued"})), office_a_));
  ASSERT_TRUE(send_round(make_round(2, {"north/a/issued"}), office_a_));
  for (const Keys& prefixes : {office_b_, Keys{"north/", "south/"}, Keys{}}) {
    EXPECT_EQ(get_next_round(make_round(1, {}), prefixes), 2);
    EXPECT_EQ(get_error_code(make_round(2, {}), prefixes), ErrorCode::kFailedPrecondition);
  }
  EXPECT_TRUE(send_round(make_round(2, {}), {"north/c/"}));
  ASSERT_TRUE(send_round(make_round(2, {"north/b/issued"}), office_b_));
  for (const Keys& prefixes : {office_a_, office_b_})
    EXPECT_EQ(get_error_code(make_round(2, {}), prefixes), ErrorCode::kAlreadyExists);
}

TEST_F(HelperRoundTest, WiderTokenFindsTheCommitOfTheTokenThatItReplaced) {
  ASSERT_TRUE(send_round(make_round(1, {"north/credit"}, "south/fee"), {"north/", "south/a/"}));
  EXPECT_EQ(get_error_code(make_round(1, {}, "south/fee"), {"north/", "south/a/", "south/b/"}),
            ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, WiderTokensRerunWithANewKeyAppliesNothing) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/a/issued"})), office_a_));
  const Timestamp version = send_round(make_round(2, {"north/a/issued"}), office_a_).value().version();
  const Keys keys = {"north/a/issued", "north/b/issued"};
  for (const Keys& prefixes : {Keys{"north/stock/", "north/a/", "north/b/"}, Keys{"north/"}, Keys{}}) {
    ASSERT_EQ(get_next_round(make_round(1, keys), prefixes), 2);
    EXPECT_EQ(get_error_code(make_round(2, keys), prefixes), ErrorCode::kFailedPrecondition);
    EXPECT_EQ(send_round(make_round(2, {"north/a/issued"}), prefixes).value().version(), version);
  }
  EXPECT_EQ(get_next_round(make_round(1, {"north/a/issued"}), office_a_), 2);
  EXPECT_EQ(send_round(make_round(2, {"north/a/issued"}), office_a_).value().version(), version);
}

TEST_F(HelperRoundTest, WiderTokenCommitsOnceAfterTheFailuresOfANarrowerToken) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"north/a/issued"})), office_a_));
  const Keys keys = {"north/a/issued", "south/fee"};
  ASSERT_EQ(get_next_round(make_round(1, keys)), 2);
  const Timestamp version = send_round(make_round(2, keys)).value().version();
  EXPECT_NE(version, 0);
  EXPECT_EQ(get_next_round(make_round(1, keys)), 2);
  EXPECT_EQ(send_round(make_round(2, keys)).value().version(), version);
}

TEST_F(HelperRoundTest, NarrowerTokenLeavesItsIdFreeForAHelperThatReadsOtherKeys) {
  const Timestamp version = send_round(make_round(1, {"north/a/issued"}), office_a_).value().version();
  EXPECT_GT(send_round(make_round(1, {"north/fee"}, "north/rate")).value().version(), version);
}

TEST_F(HelperRoundTest, WiderTokenFindsTheCommitOfATokenForOneUnreadKeyspace) {
  for (v1::CommitRequest request :
       {add_conflict(make_round(1, {"south/fee"})), make_round(2, {"south/fee"})}) {
    request.set_omits_condition_keyspaces(true);
    ASSERT_TRUE(send_round(request, {"south/"}));
  }
  for (const Keys& prefixes : {Keys{"north/", "south/"}, Keys{}}) {
    EXPECT_EQ(get_next_round(make_round(1, {}), prefixes), 2);
    EXPECT_EQ(get_error_code(make_round(2, {}), prefixes), ErrorCode::kFailedPrecondition);
  }
  EXPECT_EQ(get_error_code(make_round(2, {}), office_a_), std::nullopt);
}

TEST_F(HelperRoundTest, WiderTokenFindsTheCommitOfATokenForOneReadKeyspace) {
  ASSERT_TRUE(send_round(omit_read_keyspaces(add_conflict(make_round(1, {"north/fee"}))), {"north/"}));
  ASSERT_TRUE(send_round(omit_read_keyspaces(make_round(2, {"north/fee"})), {"north/"}));
  EXPECT_EQ(get_next_round(make_round(1, {"south/fee"})), 2);
  for (const auto& request : {make_round(2, {"south/fee"}), add_conflict(make_round(2, {"south/fee"}))})
    EXPECT_EQ(get_error_code(request), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(cluster_.execution_count, 1);
}

TEST_F(HelperRoundTest, LaterRoundFindsTheCommitThatAnEarlierRoundMissed) {
  const auto make_fee_round = [](uint32_t number, const Keys& keys) {
    return make_round(number, keys, "south/rate");
  };
  ASSERT_TRUE(send_round(omit_read_keyspaces(make_fee_round(1, {"north/fee"})), {"north/"}));
  for (const uint32_t number : {1, 2})
    ASSERT_TRUE(send_round(add_conflict(make_fee_round(number, {"south/fee"}))));
  // Round 2 has a stored failure, and round 3 has no outcome.
  for (const uint32_t number : {2, 3}) {
    const Result<v1::CommitResponse> result = send_round(make_fee_round(number, {"north/fee"}));
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kFailedPrecondition);
    EXPECT_NE(result.error().message.find("\"id.1\" committed"), std::string::npos) << result.error().message;
  }
  EXPECT_EQ(cluster_.execution_count, 1);
  EXPECT_EQ(get_error_code(make_fee_round(1, {})), ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, ResendOfACommittedRoundIgnoresAnotherTokensEarlierCommit) {
  const auto make_fee_round = [](uint32_t number, const Keys& keys) {
    return make_round(number, keys, "south/rate");
  };
  ASSERT_TRUE(send_round(add_conflict(make_fee_round(1, {"south/fee"}))));
  const Timestamp version = send_round(make_fee_round(2, {"north/fee"})).value().version();
  RestoreModel source({"other", 2}, 2'000'000);
  google::protobuf::RepeatedPtrField<std::string> prefixes;
  prefixes.Add("north/a/");
  ASSERT_TRUE(source.commit(omit_read_keyspaces(make_fee_round(1, {"north/a/issued"})),
                            {.write_prefixes = &prefixes}));
  cluster_.restore_backup(source.create_backup(), "north/a/");
  cluster_.advance_hours(1);
  EXPECT_EQ(send_round(make_fee_round(2, {"north/fee"})).value().version(), version);
}

TEST_F(HelperRoundTest, TokenForOneKeyspaceFindsTheCommitOfAWiderToken) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"south/fee"}))));
  ASSERT_TRUE(send_round(make_round(2, {"south/fee"})));
  const RestoreModel::Copy committed = cluster_.create_copy();
  for (const Keys& keys : {Keys{"north/a/issued"}, Keys{}}) {
    cluster_.roll_back(committed);
    EXPECT_EQ(get_next_round(omit_read_keyspaces(make_round(1, keys)), office_a_), 2);
    EXPECT_EQ(get_error_code(omit_read_keyspaces(make_round(2, keys)), office_a_),
              ErrorCode::kFailedPrecondition);
    EXPECT_FALSE(cluster_.state.records.contains("north/a/issued"));
  }
}

TEST_F(HelperRoundTest, TokenForOneKeyspaceSkipsTheCopiedFailureOfAWiderToken) {
  ASSERT_TRUE(send_round(add_conflict(make_round(1, {"south/fee"}, "south/rate"))));
  const v1::CommitRequest second = make_round(2, {"north/fee"}, "south/rate");
  const Timestamp version = send_round(second).value().version();
  EXPECT_EQ(get_next_round(omit_read_keyspaces(make_round(1, {"north/fee"}, "south/rate")), {"north/"}), 2);
  EXPECT_EQ(send_round(omit_read_keyspaces(second), {"north/"}).value().version(), version);
}

TEST_F(HelperRoundTest, NarrowerTokenRunsAfterARestoreRevertsTheCommitOfAWiderToken) {
  const auto backup = cluster_.create_backup();
  ASSERT_TRUE(send_round(make_round(1, {"south/fee"})));
  cluster_.restore_backup(backup, "");
  ASSERT_TRUE(send_round(omit_read_keyspaces(make_round(1, {"north/a/issued"})), office_a_));
  EXPECT_EQ(cluster_.execution_count, 2);
}

TEST_F(HelperRoundTest, TokenForOneKeyspaceSharesAnIdWithOtherOfficesAndOtherReadKeys) {
  ASSERT_TRUE(send_round(make_round(1, {"south/a/fee"}), {"north/stock/", "south/a/"}));
  ASSERT_TRUE(send_round(make_round(1, {"south/fine"}, "north/rate")));
  ASSERT_TRUE(send_round(omit_read_keyspaces(make_round(1, {"north/a/issued"})), office_a_));
  EXPECT_EQ(cluster_.execution_count, 3);
}

TEST_F(HelperRoundTest, ReleasedHelpersRerunWithAWiderTokenAppliesNothing) {
  ASSERT_TRUE(send_round(add_conflict(make_released_round({"north/a/issued"})), office_a_));
  const Timestamp version =
      send_round(make_released_round({"north/a/issued"}, 2), office_a_).value().version();
  const Keys keys = {"north/a/issued", "north/fee"};
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(get_error_code(make_released_round(keys)), ErrorCode::kFailedPrecondition);
    EXPECT_EQ(get_error_code(make_released_round(keys, 2)), ErrorCode::kFailedPrecondition);
  }
  EXPECT_EQ(send_round(make_released_round({"north/a/issued"}, 2)).value().version(), version);
  EXPECT_EQ(cluster_.execution_count, 1);
}

TEST_F(HelperRoundTest, UnnumberedRequestNeverGetsTheFailureOfANestedToken) {
  struct Sender {
    v1::CommitRequest request;
    Keys prefixes;
  };
  const Sender office = {omit_read_keyspaces(make_released_round({"north/a/issued"})), office_a_};
  const Sender south = {make_released_round({"south/fee"}), {}};
  const Sender north = {make_released_round({"north/fee"}), {}};
  const RestoreModel::Copy empty = cluster_.create_copy();
  for (const auto& [first, second] : {std::pair(office, south), {south, office}, {office, north}}) {
    cluster_.roll_back(empty);
    ASSERT_TRUE(send_round(add_conflict(first.request), first.prefixes));
    for (int count = 0; count < 2; ++count)
      EXPECT_EQ(get_error_code(second.request, second.prefixes), ErrorCode::kFailedPrecondition);
    EXPECT_EQ(send_round(add_conflict(first.request), first.prefixes).value().outcome(),
              v1::OUTCOME_CONDITION_FAILED);
  }
  EXPECT_EQ(cluster_.execution_count, 0);
}

TEST_F(HelperRoundTest, OnlyARestoreOfAMutatedKeyspaceMakesACommitUncertain) {
  const auto backup = cluster_.create_backup();
  ASSERT_TRUE(send_round(make_round(1, {"north/fee"})));
  cluster_.restore_backup(backup, "south/c2/");
  EXPECT_EQ(get_error_code(make_round(1, {})), ErrorCode::kAlreadyExists);
  cluster_.restore_backup(backup, "north/fee");
  EXPECT_EQ(get_error_code(make_round(1, {})), ErrorCode::kFailedPrecondition);
}

TEST_F(HelperRoundTest, LookupByAThirdTokenDoesNotChooseBetweenTwoRequests) {
  const v1::CommitRequest failed = add_conflict(make_direct_commit({"north/stock/plates", "north/a/issued"}));
  const auto look_up_key = [&](const std::string& key) {
    return cluster_.get_transaction(failed.transaction_id(), key);
  };
  ASSERT_TRUE(send_round(failed, office_a_));
  ASSERT_TRUE(send_round(add_conflict(make_direct_commit({"north/stock/plates", "north/c/issued"})),
                         {"north/stock/", "north/c/"}));
  EXPECT_EQ(look_up_key("north/stock/plates").value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  ASSERT_TRUE(send_round(make_direct_commit({"north/stock/plates", "north/b/issued"}), office_b_));
  EXPECT_EQ(look_up_key("north/a/issued").value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  EXPECT_EQ(look_up_key("north/b/issued").value().outcome(), v1::OUTCOME_COMMITTED);
  const Result<v1::CommitResponse> lookup = look_up_key("north/stock/plates");
  ASSERT_FALSE(lookup);
  EXPECT_EQ(lookup.error().code, ErrorCode::kFailedPrecondition);
}

// The remaining tests show known issues.

// Known issue C83. An outcome does not list its mutated keys.
TEST_F(HelperRoundTest, CommitRevertedUnderOnePrefixOfItsTokenIsExpectedToRefuseALookup) {
  const std::string key = "north/a/issued";
  const RestoreModel::Backup backup = cluster_.create_backup();
  ASSERT_NE(send_round(make_round(1, {key}), office_a_).value().version(), 0);
  cluster_.restore_backup(backup, "north/a/");
  ASSERT_EQ(send_round(add_conflict(make_round(1, {key}))).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  ASSERT_EQ(get_lookup_error_code(key, {}), ErrorCode::kFailedPrecondition)
      << "the bug is fixed: require the failed condition";
  GTEST_SKIP() << "expected failure: the lookup of a failed round gets failed_precondition";
}

TEST_F(HelperRoundTest, ReleasedCommitInAnotherKeyspaceIsExpectedToBeUncertain) {
  ASSERT_TRUE(send_round(make_round(1, {"north/fee"})));
  downgrade_outcomes();
  ASSERT_EQ(get_error_code(make_round(1, {"south/fee"})), ErrorCode::kFailedPrecondition)
      << "the bug is fixed: require kAlreadyExists";
  GTEST_SKIP() << "expected failure: the rerun of a commit of 0.2.0 gets failed_precondition";
}

TEST_F(HelperRoundTest, CommitOfAReplacedTokenIsExpectedToBeUncertain) {
  ASSERT_TRUE(send_round(make_round(1, {"north/credit"}, "south/fee"), {"north/", "south/a/"}));
  ASSERT_EQ(get_error_code(make_round(1, {}, "south/fee"), {"north/", "south/"}),
            ErrorCode::kFailedPrecondition)
      << "the bug is fixed: require kAlreadyExists";
  GTEST_SKIP() << "expected failure: the rerun with a wider token gets failed_precondition";
}

TEST_F(HelperRoundTest, RestoreOfOtherKeysIsExpectedToMakeACommitUncertain) {
  const auto backup = cluster_.create_backup();
  ASSERT_TRUE(send_round(make_round(1, {"north/fee"})));
  cluster_.restore_backup(backup, "north/c2/");
  ASSERT_EQ(get_error_code(make_round(1, {})), ErrorCode::kFailedPrecondition)
      << "the bug is fixed: require kAlreadyExists";
  GTEST_SKIP() << "expected failure: the rerun of a committed round gets failed_precondition";
}

TEST_F(HelperRoundTest, ReleasedHelpersCommitInAnotherKeyspaceIsExpectedToBeUncertain) {
  ASSERT_TRUE(send_round(make_released_round({"south/fee"})));
  ASSERT_EQ(get_error_code(make_released_round({"north/fee"})), ErrorCode::kFailedPrecondition)
      << "the bug is fixed: require kAlreadyExists, and a lookup that returns the commit";
  GTEST_SKIP() << "expected failure: the rerun of 0.2.0's helper gets failed_precondition";
}

TEST_F(HelperRoundTest, ResendWithARoundIdIsExpectedToMissItsFailureAfterARelatedCommit) {
  const v1::CommitRequest failed = add_conflict(make_released_round({"north/a/issued"}));
  ASSERT_TRUE(send_round(failed, {"north/a/", "south/a/"}));
  ASSERT_NE(send_round(make_released_round({"south/fee"}), {"north/a/", "south/fee"}).value().version(), 0);
  const bool has_outcome = send_round(failed, {"north/a/", "south/a/"}).has_value();
  ASSERT_FALSE(has_outcome) << "the bug is fixed: require has_outcome";
  GTEST_SKIP() << "expected failure: the resend of a failed request gets an error instead of its outcome";
}

// The second request equals the rerun of a helper of release 0.2.0, whose first run may commit round 2.
TEST_F(HelperRoundTest, RequestWithARoundIdIsExpectedToBeRefusedAfterTheFailureOfANarrowerToken) {
  const v1::CommitRequest failed = add_conflict(make_released_round({"north/a/issued"}));
  ASSERT_TRUE(send_round(failed, {"north/a/", "south/a/"}));
  const std::optional<ErrorCode> error_code = get_error_code(make_released_round({"south/fee"}));
  ASSERT_EQ(send_round(failed, {"north/a/", "south/a/"}).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  ASSERT_EQ(error_code, ErrorCode::kFailedPrecondition) << "the bug is fixed: require a commit";
  GTEST_SKIP() << "expected failure: a request whose conditions hold gets failed_precondition";
}

TEST_F(HelperRoundTest, WiderTokensRerunInAnotherKeyspaceIsExpectedToApplyAgain) {
  v1::CommitRequest request = make_round(1, {"south/fee"});
  request.set_omits_condition_keyspaces(true);
  ASSERT_NE(send_round(request, {"south/"}).value().version(), 0);
  const v1::CommitResponse rerun = send_round(make_round(1, {"north/fee"})).value_or(v1::CommitResponse());
  ASSERT_EQ(rerun.outcome(), v1::OUTCOME_COMMITTED) << "the bug is fixed: require another outcome";
  GTEST_SKIP() << "expected failure: the rerun commits a second time";
}

TEST_F(HelperRoundTest, NarrowerTokensRerunInAnUnusedKeyspaceIsExpectedToApplyAgain) {
  ASSERT_NE(send_round(make_round(1, {"north/fee"})).value().version(), 0);
  std::ignore = send_round(omit_read_keyspaces(make_round(1, {"south/fee"})), {"south/"});
  ASSERT_EQ(cluster_.execution_count, 2) << "the bug is fixed: require 1";
  GTEST_SKIP() << "expected failure: the rerun commits a second time";
}

// A client that reruns its own helper starts at the round that it has cached.
TEST_F(HelperRoundTest, RerunIsExpectedToMissAReleasedHelpersRoundsInAnotherKeyspace) {
  const auto make_fee_round = [](uint32_t number, const Keys& keys) {
    v1::CommitRequest request = make_round(number, keys, "south/rate");
    request.clear_round_number();
    return request;
  };
  ASSERT_TRUE(send_round(add_conflict(make_fee_round(1, {"south/fee"}))));
  ASSERT_NE(send_round(make_fee_round(2, {"north/fee"})).value().version(), 0);
  std::ignore = send_round(omit_read_keyspaces(make_fee_round(1, {"north/fee"})), {"north/"});
  ASSERT_EQ(cluster_.execution_count, 2) << "the bug is fixed: require 1";
  GTEST_SKIP() << "expected failure: the rerun commits a second time";
}

// The requests equal those of two offices' first runs.
TEST_F(HelperRoundTest, RerunOfATokenThatGainedAndLostAPrefixIsExpectedToApplyAgain) {
  ASSERT_NE(send_round(make_round(1, {"north/stock/plates"}), office_a_).value().version(), 0);
  std::ignore = send_round(make_round(1, {"north/stock/plates", "north/b/issued"}), office_b_);
  ASSERT_EQ(cluster_.execution_count, 2) << "the bug is fixed: require 1";
  GTEST_SKIP() << "expected failure: the rerun commits a second time";
}

}  // namespace
}  // namespace twinstore
