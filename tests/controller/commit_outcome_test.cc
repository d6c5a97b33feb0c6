// N39: the reply to an admin call whose commit to the metadata store fails.

#include <gmock/gmock.h>

#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

using Commit = std::function<Result<>()>;

Result<> make_store_error(ErrorCode code = ErrorCode::kUnknown) {
  return make_error(code, "raft proposal dropped");
}

// The parameter is whether leadership moves to another controller during the commit.
class CommitOutcomeTest : public ControllerTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster();
    cluster->observe_update = [this](const wire::MapUpdate& update) {
      applied_count_ += is_admin_change(update) ? 1 : 0;
    };
  }

  static bool is_admin_change(const wire::MapUpdate& update) {
    return std::ranges::any_of(update.events(),
                               [](const wire::Event& event) { return !event.token_name().empty(); });
  }

  // Runs `fault` in place of the commit of the next admin change.
  void inject_fault(std::function<Result<>(const Commit&)> fault) {
    cluster->intercept_commit = [this, fault = std::move(fault)](const wire::MapUpdate& update,
                                                                 const Commit& apply) {
      if (failed_commit_) return cluster->runtime.now() < outage_end_time_ ? make_store_error() : apply();
      if (!is_admin_change(update)) return apply();
      failed_commit_ = apply;
      if (GetParam()) cluster->leader = kFirstControllerId + 1;
      return fault(apply);
    };
  }

  wire::AdminReply drain_node() {
    v1::SetDrainingRequest request;
    request.set_node("n1");
    request.set_is_draining(true);
    return cluster->call_admin("SetDraining", request);
  }

  void expect_refusal_and_successful_retry() {
    const wire::AdminReply reply = drain_node();
    EXPECT_EQ(static_cast<ErrorCode>(reply.error_code()), ErrorCode::kUnavailable) << reply.error_message();
    EXPECT_THAT(reply.error_message(), testing::HasSubstr("raft proposal dropped"));
    EXPECT_FALSE(failed_commit_().has_value()) << "the store accepts the change after the refusal";
    EXPECT_EQ(applied_count_, 0);
    cluster->runtime.run_for(500ms);
    EXPECT_FALSE(drain_node().has_error_code());
    EXPECT_EQ(applied_count_, 1);
  }

  int applied_count_ = 0;
  Commit failed_commit_;
  // After the fault, every commit fails until this time.
  Time outage_end_time_ = Time::min();
};

TEST_P(CommitOutcomeTest, DroppedProposalIsRefusedAndCannotCommitLater) {
  inject_fault([](const Commit&) { return make_store_error(); });
  expect_refusal_and_successful_retry();
}

TEST_P(CommitOutcomeTest, DroppedProposalIsRefusedAfterAShortStoreOutage) {
  outage_end_time_ = cluster->runtime.now() + 3s;
  inject_fault([](const Commit&) { return make_store_error(ErrorCode::kDeadlineExceeded); });
  expect_refusal_and_successful_retry();
}

TEST_P(CommitOutcomeTest, UnsentCommitIsRefusedDuringAStoreOutage) {
  outage_end_time_ = Time::max();
  inject_fault([](const Commit&) { return make_store_error(ErrorCode::kUnavailable); });
  EXPECT_EQ(static_cast<ErrorCode>(drain_node().error_code()), ErrorCode::kUnavailable);
}

TEST_P(CommitOutcomeTest, CommitWithALostReplySucceeds) {
  Revision revision = 0;
  inject_fault([&](const Commit& apply) {
    EXPECT_TRUE(apply().has_value());
    revision = get_map().get_revision();
    return make_store_error();
  });
  const wire::AdminReply reply = drain_node();
  EXPECT_FALSE(reply.has_error_code()) << reply.error_message();
  v1::ChangeResponse response;
  ASSERT_TRUE(response.ParseFromString(reply.response()));
  EXPECT_EQ(response.map_revision(), revision);
  EXPECT_EQ(applied_count_, 1);
}

TEST_P(CommitOutcomeTest, CommitThatIsAppliedAfterItsTimeoutSucceeds) {
  outage_end_time_ = cluster->runtime.now() + 3s;
  inject_fault([this](const Commit& apply) {
    cluster->runtime.schedule(2s, [apply] { EXPECT_TRUE(apply().has_value()); });
    return make_store_error(ErrorCode::kDeadlineExceeded);
  });
  EXPECT_FALSE(drain_node().has_error_code());
  EXPECT_EQ(applied_count_, 1);
}

TEST_P(CommitOutcomeTest, OutcomeStaysUnknownWhileTheCommitCanBeApplied) {
  outage_end_time_ = Time::max();
  inject_fault([](const Commit&) { return make_store_error(); });
  EXPECT_EQ(static_cast<ErrorCode>(drain_node().error_code()), ErrorCode::kUnknown);
  EXPECT_TRUE(failed_commit_().has_value());
}

INSTANTIATE_TEST_SUITE_P(LeadershipTransfer, CommitOutcomeTest, testing::Bool());

}  // namespace
}  // namespace twinstore
