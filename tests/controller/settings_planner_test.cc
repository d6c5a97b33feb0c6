// The adoption of the topology files' settings by a map that has none.
#include "controller/settings_planner.h"

#include <gtest/gtest.h>

#include "cluster/settings_follower.h"
#include "common/map_settings.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// The settings are adopted while only North reports. South's files have a longer lease and a read log.
class LateAdoptionTest : public testing::Test {
 protected:
  void SetUp() override {
    wire::MapUpdate update = make_test_map({});
    update.mutable_settings()->clear_values();
    apply_update(std::move(update));
    report_site(0, {});
    ASSERT_TRUE(try_plan_changes());
    ASSERT_FALSE(get_settings().is_read_log_required);
  }

  void apply_update(wire::MapUpdate update) {
    for (wire::Event& event : *update.mutable_events()) event.set_revision(map_.get_revision() + 1);
    map_.stamp_update(update);
    ASSERT_TRUE(map_.apply(update));
  }

  // The nodes of `site` start, receive the map, and report.
  void report_site(SiteId site, const FileSettings& file) {
    SettingsFollower follower(file, runtime_, map_, [] {});
    follower.apply_map();
    for (const auto& [id, node] : map_.get_nodes()) {
      if (node.site() != site) continue;
      wire::NodeReport report;
      report.set_node(id);
      report.set_sequence(++sequence_);
      report.set_map_revision(map_.get_revision());
      *report.mutable_file_settings() = follower.get_reported_values();
      reports_.add_report(report, true, runtime_.now());
    }
  }

  bool try_plan_changes() {
    wire::MapUpdate update;
    planner_.add_changes(map_, reports_, true, runtime_.now(), update);
    if (!update.has_settings()) return false;
    apply_update(std::move(update));
    return true;
  }

  [[nodiscard]] Settings get_settings() const { return parse_settings(map_.get_settings().values()); }

  const FileSettings south_file_{{.timing = {.lease_duration = 900ms}, .is_read_log_required = true},
                                 {{"timing.lease_duration_ms", "900"}}};
  ManualRuntime runtime_;
  Timing timing_;
  ClusterMap map_;
  ReportTable reports_{timing_};
  SettingsPlanner planner_{{}};
  uint64_t sequence_ = 0;
};

TEST_F(LateAdoptionTest, SaferValuesOfLateNodesAreAdopted) {
  runtime_.run_for(1h);
  EXPECT_FALSE(try_plan_changes());
  report_site(1, south_file_);
  EXPECT_TRUE(try_plan_changes());
  EXPECT_EQ(get_settings().timing.lease_duration, 900ms);
  EXPECT_TRUE(get_settings().is_read_log_required);
  EXPECT_FALSE(try_plan_changes());
}

TEST_F(LateAdoptionTest, LateNodesDoNotOverrideAnOperator) {
  v1::SetSettingsRequest request;
  v1::Setting& setting = *request.add_settings();
  setting.set_name("timing.lease_duration_ms");
  setting.set_value("300");
  wire::AdminCall call;
  call.set_request(request.SerializeAsString());
  apply_update(plan_settings_change(map_, reports_, call, runtime_.now()).value().update);
  report_site(1, south_file_);
  EXPECT_FALSE(try_plan_changes());
  EXPECT_EQ(get_settings().timing.lease_duration, 300ms);
}

}  // namespace
}  // namespace twinstore
