#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "common/process_config.h"
#include "lab/cluster/fault_target.h"
#include "lab/cluster/lab_layout.h"
#include "lab/drills/chaos_plan.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LayoutTest : public testing::Test {
 protected:
  [[nodiscard]] FaultTarget parse_target(std::string_view text) const {
    return parse_fault_target(layout_.topology, text).value();
  }

  [[nodiscard]] ProcessConfig load_config(const std::string& name) const {
    return load_process_config(layout_.directory / name / kConfigFileName).value();
  }

  TemporaryDirectory directory_;
  LabLayout layout_ =
      LabLayout::create(directory_.get_path() / "lab", {.nodes_per_site = 8, .disks_per_node = 3}).value();
};

TEST_F(LayoutTest, OnlyCrossSiteTrafficIsRoutedThroughTheLink) {
  const Topology& topology = layout_.topology;
  const ProcessConfig config = load_config("north-01");
  EXPECT_TRUE(config.dial_overrides.contains(topology.find_node("south-08")->peer_address));
  EXPECT_TRUE(config.dial_overrides.contains(topology.find_controller("south-c1")->peer_address));
  EXPECT_FALSE(config.dial_overrides.contains(topology.find_node("north-02")->peer_address));
  EXPECT_FALSE(config.dial_overrides.contains(topology.find_controller("witness")->peer_address));
  EXPECT_TRUE(load_config("north-c1")
                  .listen_overrides.contains(topology.find_controller("north-c1")->etcd_peer_address));
  EXPECT_TRUE(load_config("witness").dial_overrides.empty());
  EXPECT_TRUE(load_config("witness").listen_overrides.empty());
}

TEST_F(LayoutTest, BypassedLinkHasNoRoutes) {
  EXPECT_TRUE(
      LabLayout::create(directory_.get_path() / "direct", {.bypass_link = true})->list_routes().empty());
}

TEST_F(LayoutTest, RefusesADirectoryWithOtherFiles) {
  EXPECT_THAT(LabLayout::create(directory_.get_path(), {}).error().message, HasSubstr("not empty"));
  EXPECT_TRUE(LabLayout::load(layout_.directory));
}

TEST_F(LayoutTest, FailedCreationLeavesNothing) {
  const std::filesystem::path directory = directory_.get_path() / "invalid";
  EXPECT_THAT(LabLayout::create(directory, {.copies_per_site = 3}).error().message,
              HasSubstr("copies_per_site"));
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(LayoutTest, RestartMayReshapeTheLinkButNotTheTopology) {
  const LabOptions stored = LabLayout::load(layout_.directory)->manifest.options;
  LabOptions requested = stored;
  requested.link_mbit = 50;
  EXPECT_TRUE(check_restart_options(stored, requested));
  requested.nodes_per_site = 2;
  EXPECT_THAT(check_restart_options(stored, requested).error().message,
              HasSubstr("--nodes-per-site is 2, but the existing lab was created with 8"));
}

TEST_F(LayoutTest, TargetsCoverTheirParts) {
  EXPECT_EQ(parse_target("all").list_processes().size(), 21U);
  EXPECT_EQ(parse_target("site:north").list_processes().size(), 10U);
  EXPECT_EQ(parse_target("node:north-03").nodes.at(0).disks.size(), 3U);
  EXPECT_EQ(parse_target("group:north-g3").nodes.size(), 2U);
  EXPECT_EQ(parse_target("disk:south-03-d02").nodes.at(0).disks.at(0)->name, "south-03-d02");
  EXPECT_EQ(parse_target("controller:witness").list_processes().size(), 1U);
  EXPECT_THAT(parse_target("link").link_directions, ElementsAre(0, 1));
  EXPECT_THAT(parse_target("link:south-north").link_directions, ElementsAre(1));
  EXPECT_TRUE(parse_target("node:north-03").link_directions.empty());
}

TEST_F(LayoutTest, UnknownTargetNamesTheChoices) {
  EXPECT_THAT(parse_fault_target(layout_.topology, "node:east-01").error().message,
              HasSubstr("node:north-01 to node:south-08"));
  EXPECT_THAT(parse_fault_target(layout_.topology, "north").error().message, HasSubstr("site:NAME"));
}

TEST_F(LayoutTest, ChaosPlanIsRepeatableAndCoversTheRequiredFaults) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    ChaosPlan plan(layout_.topology, seed);
    ChaosPlan same_plan(layout_.topology, seed);
    std::set<std::string> faults;
    for (size_t index = 0; index < ChaosPlan::kRequiredEpisodeCount; ++index) {
      const ChaosEpisode episode = plan.generate_episode();
      EXPECT_EQ(episode, same_plan.generate_episode());
      for (const ChaosStep& step : episode.steps) {
        EXPECT_TRUE(parse_fault_target(layout_.topology, step.target));
        faults.insert(step.action + " " + step.target.substr(0, step.target.find(':')));
      }
    }
    EXPECT_THAT(faults, testing::IsSupersetOf(
                            {"power-loss all", "kill controller", "wipe controller", "rollback controller"}));
  }
}

TEST(LabOptionsTest, ErrorsNameTheOption) {
  EXPECT_THAT(validate_lab_options({.nodes_per_site = 0}).error().message,
              HasSubstr("--nodes-per-site is 0"));
  EXPECT_THAT(validate_lab_options({.link_mbit = -1}).error().message, HasSubstr("--link-mbit"));
  EXPECT_THAT(validate_lab_options({.bypass_link = true, .link_rtt_ms = 2}).error().message,
              HasSubstr("--bypass-link"));
  EXPECT_THAT(validate_lab_options({.cpus = "3-1"}).error().message, HasSubstr("--cpus"));
  EXPECT_THAT(validate_lab_options({.cpus = "0-1", .pin_event_loops = true}).error().message,
              HasSubstr("--pin-event-loops"));
  EXPECT_THAT(parse_cpu_list({.cpus = "0-2,7"}).value(), ElementsAre(0, 1, 2, 7));
}

}  // namespace
}  // namespace twinstore
