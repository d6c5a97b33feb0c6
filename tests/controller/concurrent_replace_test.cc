#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

// The model's nodes go on reporting a fenced disk as working, as real ones do until they apply the
// fence.
TEST_F(ControllerTest, ConcurrentReplacementsLeaveTwoFailureDomains) {
  start_cluster({.nodes_per_site = 2, .disks_per_node = 1, .volume_count = 2});
  cluster->is_resync_enabled = false;
  for (const auto& [id, disk] : get_map().get_disks()) {
    v1::ReplaceDiskRequest request;
    request.set_disk(disk.name());
    cluster->send_admin_call("ReplaceDisk", request);
  }
  cluster->runtime.run_for(5s);
  const auto is_replaced = [](const auto& entry) { return !entry.second.fenced_uuids().empty(); };
  EXPECT_EQ(std::ranges::count_if(get_map().get_disks(), is_replaced), 2);
}

}  // namespace
}  // namespace twinstore
