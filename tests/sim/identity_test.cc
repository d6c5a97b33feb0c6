#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using DiskIdentityTest = ScenarioTest;

// The original has the same UUID as the copy that ran in its place, and the higher write counter.
TEST_F(DiskIdentityTest, OriginalThatReturnsAfterItsCopyIsNoSurvivor) {
  start_cluster(1);
  const DiskId owner = get_owner();
  const DiskId member = get_south_member();
  ASSERT_TRUE(put_text("old"));
  cut_power({owner});
  DiskImage original = get_cluster().get_disk(owner).get_image();
  original.write_counter += 1'000'000;
  get_cluster().start(owner);
  run_for(5s);
  ASSERT_TRUE(wait_for_full_redundancy());
  ASSERT_TRUE(put_text("new"));
  ASSERT_TRUE(is_in_sync(owner) && is_in_sync(member));

  cut_power({owner});
  get_cluster().get_disk(member).fail();
  get_cluster().get_disk(owner).restore_image(original);
  const Revision revision = get_cluster().get_map().get_revision();
  get_cluster().start(owner);
  run_for(5s);
  EXPECT_GT(get_cluster().get_map().get_disk(owner).trusted_since_revision(), revision);
  ASSERT_TRUE(declare_disk_lost(owner));
  EXPECT_FALSE(get_scenario().get(kKey));
  get_cluster().get_disk(member).heal();
  EXPECT_EQ(read_value().text(), "new");
}

TEST(DiskIncarnations, RegisteredOneOutlastsOpensThatNoControllerRegisters) {
  std::vector<Incarnation> incarnations{1, 2, 3};
  for (Incarnation next = 4; next <= 200; ++next)
    add_incarnation(incarnations, {.incarnation = next, .registered_incarnation = 2});
  EXPECT_EQ(incarnations.size(), 64);
  EXPECT_EQ(incarnations.front(), 2);
  EXPECT_EQ(incarnations.back(), 200);
}

}  // namespace
}  // namespace twinstore::sim
