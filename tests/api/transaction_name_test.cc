// The names of a transaction, its attempts, and its lookup.
#include "tests/api/outcome_model.h"

namespace twinstore {
namespace {

class TransactionNameTest : public OutcomeModelTest {};

v1::CommitRequest make_named_request(const std::string& outcome_key, const std::vector<std::string>& keys,
                                     int value = 1) {
  v1::CommitRequest request = make_request("id", keys, value);
  request.set_outcome_key(outcome_key);
  return request;
}

TEST_F(TransactionNameTest, RerunAppliesNothingWhateverItsTokenAndMutations) {
  const std::vector<std::pair<Token, std::string>> runs = {
      {{}, "south/fee"},
      {{}, "north/a/fee"},
      {{"north/"}, "north/b/fee"},
      {{"north/a/"}, "north/a/other"},
      {{"north/a/", "south/a/"}, "south/a/fee"},
      {{"north/a/", "state/a/"}, "state/a/fee"},
  };
  int id_count = 0;
  for (const auto& [first_token, first_key] : runs) {
    for (const auto& [token, key] : runs) {
      const std::string id = std::to_string(++id_count);
      const std::vector<std::string> read_keys{"north/a/license", "state/rate"};
      ASSERT_EQ(commit(make_stale(make_helper_request(id, read_keys, {key})), token), kFailed);
      const Reply first = cluster_.commit(make_helper_request(id, read_keys, {first_key}, 1, 2), first_token);
      const Reply rerun = cluster_.commit(make_helper_request(id, read_keys, {key}), token);
      EXPECT_EQ(describe_reply(rerun), key == first_key ? kCommitted : kChanged) << first_key << ' ' << key;
      const std::string version = std::to_string(first.value().version());
      EXPECT_TRUE(rerun ? rerun->version() == first->version()
                        : rerun.error().message.find(version) != std::string::npos);
      EXPECT_EQ(cluster_.look_up_name(id, "north/a/license").value().version(), first->version());
      EXPECT_EQ(cluster_.look_up_key(id, first_key).value().version(), first->version());
      EXPECT_EQ(cluster_.commit_count, id_count);
    }
  }
}

TEST_F(TransactionNameTest, OfficesThatShareAnIdDoNotAffectEachOther) {
  constexpr int kOfficeCount = 190;
  for (int office = 0; office < kOfficeCount; ++office) {
    const std::string prefix = fmt::format("north/{}/", office);
    const v1::CommitRequest request =
        make_helper_request("close", {prefix + "total", "state/rate"}, {prefix + "total"});
    EXPECT_EQ(commit(office % 2 == 0 ? request : make_stale(request), {prefix}),
              office % 2 == 0 ? kCommitted : kFailed);
  }
  EXPECT_EQ(commit(make_request("close", {"north/all"})), kCommitted);
  EXPECT_EQ(cluster_.commit_count, kOfficeCount / 2 + 1);
  EXPECT_EQ(cluster_.read_count, 0);
}

TEST_F(TransactionNameTest, OfficesThatShareAnIdAndAKeyspaceBothCommit) {
  for (const bool has_equal_mutations : {false, true}) {
    for (const std::string site : {"north/", "south/"}) {
      const v1::CommitRequest request =
          make_helper_request(has_equal_mutations ? "equal" : "other", {site + "a"},
                              {has_equal_mutations ? "state/sum" : "state/" + site});
      const Timestamp version = cluster_.commit(request, {site, "state/"}).value().version();
      EXPECT_EQ(cluster_.commit(request, {site, "state/"}).value().version(), version);
      EXPECT_EQ(cluster_.commit(request).value().version(), version);
    }
  }
  EXPECT_EQ(commit(make_request("equal", {"state/sum"}), {"south/", "state/"}), kRefused);
  EXPECT_EQ(cluster_.commit_count, 4);
}

TEST_F(TransactionNameTest, CommitUnderAnotherOutcomeKeyIsNotCalledTheCallersOwn) {
  ASSERT_EQ(commit(make_helper_request("helper", {"state/a"}, {"state/a"})), kCommitted);
  ASSERT_EQ(commit(make_request("plain", {"state/a"})), kCommitted);
  for (const char* id : {"helper", "plain"}) {
    v1::CommitRequest other = make_helper_request(id, {"state/b"}, {"state/b"});
    EXPECT_EQ(commit(other), kRefused);
    other.clear_uses_keyspace_names();
    EXPECT_EQ(commit(other), kCommitted);
  }
  EXPECT_EQ(cluster_.commit_count, 4);
}

TEST_F(TransactionNameTest, LookupByKeyDoesNotConfirmATransactionThatTheCallerCannotHaveSent) {
  const Token office{"north/a/"};
  ASSERT_EQ(commit(make_request("committed", {"north/depot", "north/a/stock"})), kCommitted);
  ASSERT_EQ(describe_reply(cluster_.look_up_name("aborted", "north/", true)), kAborted);
  for (const char* id : {"committed", "aborted"})
    EXPECT_EQ(describe_reply(cluster_.look_up_key(id, "north/a/fee", office)), kNotFound);
  EXPECT_EQ(describe_reply(cluster_.look_up_key("committed", "north/a/stock", office)), kRefused);
}

TEST_F(TransactionNameTest, IdThatEndsInANumberIsLikeAnyOther) {
  ASSERT_EQ(commit(make_stale(make_helper_request("id", {"north/a"}, {"north/a"}))), kFailed);
  EXPECT_EQ(commit(make_request("id.1", {"north/a"})), kCommitted);
  EXPECT_EQ(commit(make_helper_request("id", {"north/a"}, {"north/a"}, 1, 2)), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 2);
}

TEST_F(TransactionNameTest, TokenForPartOfAKeyspaceNeedsAnOutcomeKey) {
  const Reply refused =
      cluster_.commit(make_request("id", {"north/a/fee", "south/fee"}), {"north/a/", "south/"});
  ASSERT_EQ(describe_reply(refused), "invalid_argument");
  EXPECT_TRUE(refused.error().message.starts_with("outcomeKey"));
  EXPECT_EQ(commit(make_request("id", {"south/fee"}), {"north/a/", "south/"}), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 1);
}

TEST_F(TransactionNameTest, PlainCommitAndHelperWithOneIdFindEachOther) {
  ASSERT_EQ(commit(make_helper_request("helper", {"state/license"}, {"north/fee"})), kCommitted);
  EXPECT_EQ(commit(make_request("helper", {"north/fee"})), kCommitted);
  EXPECT_EQ(commit(make_request("helper", {"north/other"})), kRefused);
  ASSERT_EQ(commit(make_request("plain", {"north/fee"})), kCommitted);
  EXPECT_EQ(commit(make_helper_request("plain", {"state/license"}, {"north/fee"})), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 2);
}

TEST_F(TransactionNameTest, UnavailableKeyspaceFailsOnlyItsOwnTransactions) {
  cluster_.unavailable_keyspace = "south";
  EXPECT_EQ(commit(make_helper_request("id", {"north/a", "state/rate"}, {"north/a"})), kCommitted);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("absent", "north/a")), kNotFound);
}

TEST_F(TransactionNameTest, OnlyTheRequestThatFailedGetsItsConflicts) {
  const v1::CommitRequest failed = make_stale(make_helper_request("id", {"north/a"}, {"north/a"}, 1, 4));
  for (int count = 0; count < 2; ++count) EXPECT_EQ(cluster_.commit(failed).value().conflicts_size(), 1);
  for (const uint32_t attempt : {0, 1, 4}) {
    const v1::CommitResponse ended =
        cluster_.commit(make_helper_request("id", {"north/a"}, {"south/a"}, 1, attempt)).value();
    EXPECT_EQ(ended.outcome(), v1::OUTCOME_CONDITION_FAILED);
    EXPECT_EQ(ended.conflicts_size(), 0);
    EXPECT_EQ(ended.next_attempt(), 5);
  }
  EXPECT_EQ(cluster_.commit_count, 0);
}

TEST_F(TransactionNameTest, FailureInAnotherKeyspaceDoesNotHideALaterCommit) {
  const v1::CommitRequest failed = make_stale(make_helper_request("id", {"state/a"}, {"north/a"}));
  ASSERT_EQ(commit(failed), kFailed);
  ASSERT_EQ(commit(make_helper_request("id", {"state/a"}, {"south/a"}, 1, 2)), kCommitted);
  EXPECT_EQ(commit(failed), kChanged);
  EXPECT_EQ(describe_reply(cluster_.look_up_key("id", "north/a")), kCommitted);
}

TEST_F(TransactionNameTest, LookupByKeyDoesNotChooseBetweenTwoCommits) {
  const Timestamp version =
      cluster_.commit(make_named_request("north/a", {"north/a", "state/sum"})).value().version();
  ASSERT_EQ(commit(make_named_request("north/b", {"north/b", "state/sum"})), kCommitted);
  EXPECT_EQ(describe_reply(cluster_.look_up_key("id", "state/sum")), kRefused);
  EXPECT_EQ(cluster_.look_up_key("id", "north/a").value().version(), version);
  EXPECT_EQ(describe_reply(cluster_.look_up_key("id", "north/c")), kNotFound);
}

TEST_F(TransactionNameTest, LookupByKeyDoesNotReportAnotherTransactionOfItsId) {
  const Token office{"north/a/"};
  for (const bool has_office_failed : {false, true}) {
    v1::CommitRequest own = make_named_request("north/a/fee", {"north/a/fee", "north/a/stock"});
    own.set_transaction_id(has_office_failed ? "failed" : "committed");
    const v1::CommitRequest central = make_request(own.transaction_id(), {"north/depot", "north/a/stock"});
    const std::string own_reply = commit(has_office_failed ? make_stale(own) : own, office);
    const std::string central_reply = commit(has_office_failed ? central : make_stale(central));
    for (const Token& token : {office, Token()})
      EXPECT_EQ(describe_reply(cluster_.look_up_key(own.transaction_id(), "north/a/fee", token)), own_reply);
    EXPECT_EQ(describe_reply(cluster_.look_up_key(own.transaction_id(), "north/depot")), central_reply);
    EXPECT_EQ(describe_reply(cluster_.look_up_key(own.transaction_id(), "north/a/stock", office)), kRefused);
    EXPECT_EQ(describe_reply(cluster_.look_up_key(own.transaction_id(), "north/a/stock")),
              has_office_failed ? kCommitted : kRefused);
  }
}

TEST_F(TransactionNameTest, AbortEndsEveryAttemptUnlessOneHasCommitted) {
  ASSERT_EQ(commit(make_stale(make_helper_request("id", {"north/a"}, {"north/a"}))), kFailed);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("id", "north/a", true)), kAborted);
  EXPECT_EQ(commit(make_helper_request("id", {"north/a"}, {"south/a"}, 1, 9)), kAborted);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("plain", "south/", true)), kAborted);
  EXPECT_EQ(commit(make_request("plain", {"north/a", "south/a"})), kAborted);
  cluster_.interleave_read = [&] { EXPECT_EQ(commit(payment_), kCommitted); };
  EXPECT_EQ(describe_reply(cluster_.look_up_name("payment", "north/", true)), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 1);
}

TEST_F(TransactionNameTest, AbortIsRefusedIfItsIdHasWrittenTheKeyUnderAnotherName) {
  ASSERT_EQ(commit(payment_), kCommitted);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("payment", "north/a", true)), kRefused);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("payment", "north/a")), kNotFound);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("payment", "north/b", true)), kAborted);
  ASSERT_EQ(commit(make_helper_request("id", {"south/a"}, {"north/a"})), kCommitted);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("id", "north/a", true)), kRefused);
  cluster_.interleave_read = [&] {
    EXPECT_EQ(commit(make_helper_request("late", {"north/a"}, {"north/a"})), kCommitted);
  };
  EXPECT_EQ(describe_reply(cluster_.look_up_name("late", "north/a", true)), kCommitted);
}

// Known issue K14: an abort does not store which outcome keys its token could have used.
TEST_F(TransactionNameTest, AbortOfAKeyspaceNameIsExpectedToEndAnotherOfficesFunction) {
  ASSERT_EQ(describe_reply(cluster_.look_up_name("id", "state/", true, {"north/", "state/"})), kAborted);
  ASSERT_EQ(commit(make_helper_request("id", {"south/a"}, {"south/a", "state/a"}), {"south/", "state/"}),
            kAborted)
      << "the bug is fixed: require a commit";
  GTEST_SKIP() << "expected failure: an office aborts a transaction that it cannot have sent";
}

TEST_F(TransactionNameTest, FailedReadOfACommitPromisesNothing) {
  ASSERT_EQ(commit(payment_), kCommitted);
  const v1::CommitRequest failed = make_stale(make_request("failed", {"north/a"}));
  ASSERT_EQ(commit(failed), kFailed);
  cluster_.read_error = {ErrorCode::kUnavailable, "the read was refused"};
  EXPECT_EQ(commit(payment_), "unknown");
  EXPECT_EQ(commit(failed), "unavailable");
}

TEST_F(TransactionNameTest, FullDiskRefusesOnlyARequestThatWouldRun) {
  ASSERT_EQ(commit(payment_), kCommitted);
  const Result<> full = make_error(ErrorCode::kResourceExhausted, "disk is full");
  EXPECT_EQ(describe_reply(cluster_.commit(payment_, {}, full)), kCommitted);
  EXPECT_EQ(describe_reply(cluster_.commit(make_request("new", {"north/a"}), {}, full)),
            "resource_exhausted");
}

TEST_F(TransactionNameTest, InvalidFieldsAreNamed) {
  const std::vector<std::pair<std::function<void(v1::CommitRequest&)>, std::string>> cases = {
      {[](auto& request) { request.set_outcome_key("north"); }, "outcomeKey is"},
      {[](auto& request) { request.set_outcome_key("east/"); }, "outcomeKey names the unknown keyspace"},
      {[](auto& request) { request.set_outcome_key("north/" + std::string(kMaxKeyBytes, 'k')); },
       "outcomeKey has"},
      {[](auto& request) { request.set_attempt(UINT32_MAX); }, "attempt is"},
      {[](auto& request) { request.set_resend_may_change_conditions(true); }, "upgrade the client library"},
      {[](auto& request) { request.set_round_number(1); }, "upgrade the client library"},
  };
  for (const auto& [change_request, message] : cases) {
    v1::CommitRequest request = payment_;
    change_request(request);
    const Reply reply = cluster_.commit(request);
    ASSERT_EQ(describe_reply(reply), "invalid_argument") << message;
    EXPECT_NE(reply.error().message.find(message), std::string::npos) << reply.error().message;
  }
  EXPECT_EQ(describe_reply(cluster_.look_up_name("id", "")), "invalid_argument");
}

}  // namespace
}  // namespace twinstore
