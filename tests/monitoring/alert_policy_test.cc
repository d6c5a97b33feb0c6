#include "cluster/alert_policy.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

v1::GetStatusResponse make_status(const std::string& code = "", v1::Health health = v1::HEALTH_OK) {
  v1::GetStatusResponse status;
  status.set_health(health);
  if (code.empty()) return status;
  v1::HealthFinding& finding = *status.add_findings();
  finding.set_code(code);
  finding.set_health(health);
  return status;
}

class AlertPolicyTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(deliver_sample(make_status(), 0s), "") << "the first state is posted"; }

  // Returns the body that was posted, or an empty string.
  std::string deliver_sample(const Result<v1::GetStatusResponse>& status, Time now) {
    policy_.add_sample(status, now);
    const std::string body = policy_.get_pending_body().value_or("");
    policy_.mark_delivered();
    return body;
  }

  AlertPolicy policy_{10s};
  const v1::GetStatusResponse degraded_ = make_status("VOLUMES_DEGRADED", v1::HEALTH_DEGRADED);
  const v1::GetStatusResponse critical_ = make_status("VOLUMES_ON_LAST_COPY", v1::HEALTH_CRITICAL);
};

TEST_F(AlertPolicyTest, ShortDegradationPostsNothing) {
  EXPECT_EQ(deliver_sample(degraded_, 1s), "");
  EXPECT_EQ(deliver_sample(make_status(), 10s), "");
  EXPECT_EQ(deliver_sample(degraded_, 12s), "");
}

TEST_F(AlertPolicyTest, ChangingCodesDoNotPostponePost) {
  EXPECT_EQ(deliver_sample(degraded_, 1s), "");
  EXPECT_EQ(deliver_sample(make_status("DISKS_DOWN"), 6s), "");
  EXPECT_NE(deliver_sample(degraded_, 11s).find("VOLUMES_DEGRADED"), std::string::npos);
  EXPECT_EQ(deliver_sample(degraded_, 100s), "");
}

TEST_F(AlertPolicyTest, CriticalCodeIsPostedAtOnceAndRecoveryAfterHoldTime) {
  EXPECT_NE(deliver_sample(critical_, 1s).find(R"("health":"critical")"), std::string::npos);
  EXPECT_EQ(deliver_sample(critical_, 2s), "");
  EXPECT_EQ(deliver_sample(make_status(), 3s), "");
  EXPECT_NE(deliver_sample(make_status(), 13s).find(R"("health":"ok")"), std::string::npos);
}

TEST_F(AlertPolicyTest, FurtherFaultDoesNotCountTowardsTheHoldTimeOfARecovery) {
  v1::GetStatusResponse both = critical_;
  both.mutable_findings()->MergeFrom(degraded_.findings());
  ASSERT_NE(deliver_sample(critical_, 1s), "");
  EXPECT_EQ(deliver_sample(both, 2s), "");
  EXPECT_EQ(deliver_sample(make_status(), 8s), "");
  EXPECT_EQ(deliver_sample(make_status(), 17s), "");
  EXPECT_NE(deliver_sample(make_status(), 18s).find(R"("health":"ok")"), std::string::npos);
}

TEST_F(AlertPolicyTest, OkIsNotPostedBeforeItHasLastedAfterAShortDegradation) {
  ASSERT_NE(deliver_sample(critical_, 1s), "");
  EXPECT_EQ(deliver_sample(degraded_, 2s), "");
  EXPECT_EQ(deliver_sample(make_status(), 8s), "");
  EXPECT_EQ(deliver_sample(make_status(), 17s), "");
  EXPECT_NE(deliver_sample(make_status(), 18s).find(R"("health":"ok")"), std::string::npos);
}

TEST_F(AlertPolicyTest, OneFailedSampleIsNotPostedWithAnotherChange) {
  v1::GetStatusResponse both = critical_;
  both.mutable_findings()->MergeFrom(degraded_.findings());
  ASSERT_NE(deliver_sample(critical_, 1s), "");
  EXPECT_EQ(deliver_sample(both, 2s), "");
  ASSERT_NE(deliver_sample(both, 12s), "");
  EXPECT_EQ(deliver_sample(degraded_, 13s), "");
  const std::string body = deliver_sample(make_error(ErrorCode::kUnavailable, "timeout"), 23s);
  EXPECT_NE(body.find(R"("health":"degraded")"), std::string::npos) << body;
  EXPECT_EQ(deliver_sample(degraded_, 24s), "");
  EXPECT_EQ(deliver_sample(degraded_, 40s), "");
}

TEST_F(AlertPolicyTest, UndeliveredCriticalAlertOutlastsRecovery) {
  policy_.add_sample(critical_, 1s);
  EXPECT_NE(deliver_sample(make_status(), 60s).find("VOLUMES_ON_LAST_COPY"), std::string::npos);
}

TEST_F(AlertPolicyTest, CodeThatBecomesCriticalIsPostedAtOnce) {
  const v1::GetStatusResponse degraded = make_status("COUNTERS_REFUSED", v1::HEALTH_DEGRADED);
  EXPECT_EQ(deliver_sample(degraded, 1s), "");
  EXPECT_NE(deliver_sample(degraded, 11s), "");
  EXPECT_NE(deliver_sample(make_status("COUNTERS_REFUSED", v1::HEALTH_CRITICAL), 12s).find("critical"),
            std::string::npos);
}

TEST_F(AlertPolicyTest, UndeliveredCriticalAlertOutlastsAnother) {
  policy_.add_sample(critical_, 1s);
  const std::string body = deliver_sample(make_status("COUNTERS_REFUSED", v1::HEALTH_CRITICAL), 2s);
  EXPECT_NE(body.find("VOLUMES_ON_LAST_COPY"), std::string::npos);
  EXPECT_NE(body.find("COUNTERS_REFUSED"), std::string::npos);
}

TEST_F(AlertPolicyTest, CriticalStateDuringAPostIsPostedNext) {
  policy_.add_sample(degraded_, 1s);
  policy_.add_sample(degraded_, 11s);
  ASSERT_TRUE(policy_.get_pending_body());
  policy_.add_sample(critical_, 12s);
  policy_.mark_delivered();
  EXPECT_NE(deliver_sample(degraded_, 13s).find("VOLUMES_ON_LAST_COPY"), std::string::npos);
}

TEST_F(AlertPolicyTest, ErrorIsPostedAsUnreachable) {
  const Result<v1::GetStatusResponse> error = make_error(ErrorCode::kUnavailable, "connection refused");
  EXPECT_EQ(deliver_sample(error, 1s), "");
  const std::string body = deliver_sample(error, 11s);
  EXPECT_NE(body.find("CLUSTER_UNREACHABLE"), std::string::npos);
  EXPECT_NE(body.find(R"("health":"unknown")"), std::string::npos);
}

}  // namespace
}  // namespace twinstore
