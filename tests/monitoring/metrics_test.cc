#include "node/metrics.h"

#include <gmock/gmock.h>

namespace twinstore {
namespace {

using testing::HasSubstr;
using testing::Not;

// The unconfirmed status of the first `reporting_count` of six nodes, to which every volume appears stopped.
v1::GetStatusResponse make_outage_status(int reporting_count) {
  v1::GetStatusResponse status;
  status.set_is_map_unconfirmed(true);
  status.set_health(v1::HEALTH_CRITICAL);
  for (const auto& [code, health] : {std::pair("COUNTERS_NOT_SERVED", v1::HEALTH_CRITICAL),
                                     std::pair("NO_CONTROLLER", v1::HEALTH_UNKNOWN)}) {
    v1::HealthFinding& finding = *status.add_findings();
    finding.set_code(code);
    finding.set_health(health);
  }
  for (int index = 0; index < 6; ++index) {
    v1::NodeStatus& node = *status.add_nodes();
    node.set_site(index < 3 ? "north" : "south");
    if (index < reporting_count) node.set_version("0.2.0");
  }
  status.mutable_counters()->set_state(v1::SERVICE_STATE_STOPPED);
  status.add_commit_logs()->set_service(v1::SERVICE_STATE_STOPPED);
  for (v1::VolumeSummary* summary : {status.mutable_summary(), status.mutable_commit_log_summary()}) {
    summary->set_volume_count(6);
    summary->set_unknown_count(6);
    summary->set_unavailable_count(6);
  }
  return status;
}

TEST(Metrics, IsolatedNodeExportsTheClusterAsUnknown) {
  const std::string metrics = format_metrics({}, make_outage_status(1));
  EXPECT_THAT(metrics, HasSubstr("\ntwinstore_health 0\n"));
  EXPECT_THAT(metrics, HasSubstr("\ntwinstore_service_state 0\n"));
  EXPECT_THAT(metrics, HasSubstr("\ntwinstore_map_confirmed 0\n"));
  EXPECT_THAT(metrics, Not(HasSubstr("COUNTERS_NOT_SERVED")));
  EXPECT_THAT(metrics, Not(HasSubstr("_unavailable")));
}

TEST(Metrics, SiteWithoutAQuorumExportsItsFindingsAsAPartialView) {
  const std::string metrics = format_metrics({}, make_outage_status(2));
  EXPECT_THAT(metrics, HasSubstr("twinstore_partial_view_finding{code=\"COUNTERS_NOT_SERVED\"} 3\n"));
  EXPECT_THAT(metrics, HasSubstr("\ntwinstore_health 0\n"));
  EXPECT_THAT(metrics, Not(HasSubstr("twinstore_finding{")));
  EXPECT_THAT(metrics, Not(HasSubstr("_unavailable")));
}

TEST(Metrics, ExportsAnOutageThatAllNodesOrAQuorumObserve) {
  v1::GetStatusResponse confirmed_status = make_outage_status(1);
  confirmed_status.clear_is_map_unconfirmed();
  for (const v1::GetStatusResponse& status : {make_outage_status(6), confirmed_status}) {
    const std::string metrics = format_metrics({}, status);
    EXPECT_THAT(metrics, HasSubstr("\ntwinstore_service_state 3\n"));
    EXPECT_THAT(metrics, HasSubstr("twinstore_finding{code=\"COUNTERS_NOT_SERVED\"} 3\n"));
    EXPECT_THAT(metrics, HasSubstr("\ntwinstore_volumes_unavailable 6\n"));
  }
}

}  // namespace
}  // namespace twinstore
