#include <gtest/gtest.h>

#include "replication/gap_fetcher.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

TEST(ResyncSourcesTest, EmptyMembersOfOneSiteTakeTurnsToCrossTheLink) {
  wire::MapUpdate update = make_test_map({.volume_count = 2});
  for (const VolumeId id : {1, 2}) {
    wire::VolumeInfo& volume = *update.add_volumes();
    volume.set_id(id);
    for (const DiskId disk : {1, 3, 9}) {
      wire::Member& member = *volume.mutable_config()->add_members();
      member.set_disk(disk);
      member.set_is_in_sync(disk == 9);
    }
  }
  ClusterMap map;
  map.stamp_update(update);
  ASSERT_TRUE(map.apply(update));
  EXPECT_TRUE(choose_resync_sources(map, 1, 1).empty());
  EXPECT_EQ(choose_resync_sources(map, 1, 3), std::vector<DiskId>{9});
  EXPECT_EQ(choose_resync_sources(map, 2, 1), std::vector<DiskId>{9});
  EXPECT_TRUE(choose_resync_sources(map, 2, 3).empty());
}

}  // namespace
}  // namespace twinstore
