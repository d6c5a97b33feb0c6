#include "node/restore_guard.h"

#include <gtest/gtest.h>

#include "tests/api/manual_runtime.h"

namespace twinstore {
namespace {

// Commits under an id whose first run has the outcome of another request, after a restore of all keys to
// version 100. `lookup` is the result of looking that outcome up.
Result<v1::CommitResponse> commit_with_reused_id(const Result<v1::CommitResponse>& lookup) {
  wire::MapUpdate update;
  update.set_revision(1);
  update.set_is_complete(true);
  update.mutable_settings()->set_cluster_id("registry");
  v1::Restore& restore = *update.mutable_settings()->add_restores();
  restore.set_source_cluster_id("registry");
  restore.set_source_version(100);
  restore.set_begin_version(200);
  restore.set_end_version(300);
  ClusterMap map;
  EXPECT_TRUE(map.apply(update));
  ManualRuntime runtime;
  HybridClock clock(runtime);
  const auto commit = [&](RequestContext, const v1::CommitRequest& request,
                          const Completion<v1::CommitResponse>& done) {
    if (request.transaction_id() == "renewal")
      return done(make_error(ErrorCode::kAlreadyExists, "id is used"));
    v1::CommitResponse response;
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_version(clock.generate_timestamp());
    done(response);
  };
  RestoreGuard guard(map, clock, commit,
                     [&](RequestContext, const v1::GetTransactionRequest&,
                         const Completion<v1::CommitResponse>& done) { done(lookup); });
  v1::CommitRequest request;
  request.set_transaction_id("renewal");
  request.add_mutations()->set_key("north/a");
  Result<v1::CommitResponse> result = make_error(ErrorCode::kInternal, "no reply");
  guard.commit({}, request, [&](Result<v1::CommitResponse> reply) { result = std::move(reply); });
  return result;
}

v1::CommitResponse make_outcome(Timestamp version) {
  v1::CommitResponse outcome;
  outcome.set_outcome(v1::OUTCOME_COMMITTED);
  outcome.set_version(version);
  return outcome;
}

TEST(RestoreGuardTest, IdIsReusableOnlyIfItsWritesWereReverted) {
  EXPECT_TRUE(commit_with_reused_id(make_outcome(150)));
  const Result<v1::CommitResponse> result = commit_with_reused_id(make_outcome(50));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kAlreadyExists);
}

TEST(RestoreGuardTest, RefusedLookupOfAReusedIdCanBeRetried) {
  for (const ErrorCode code : {ErrorCode::kUnavailable, ErrorCode::kResourceExhausted}) {
    const Result<v1::CommitResponse> result = commit_with_reused_id(make_error(code, "lookup was refused"));
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, code);
  }
}

}  // namespace
}  // namespace twinstore
