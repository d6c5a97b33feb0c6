#include <gtest/gtest.h>

#include "backup/base_writer.h"
#include "feed/change_position.h"

namespace twinstore {
namespace {

TEST(BasePlanTest, NeedsEveryKeyspaceOfTheFeed) {
  wire::MapUpdate update;
  update.set_revision(1);
  update.set_is_complete(true);
  for (const auto& [name, first_volume] : {std::pair{"north", 1}, {"archive", 5}}) {
    wire::KeyspaceInfo& keyspace = *update.mutable_settings()->add_keyspaces();
    keyspace.set_name(name);
    keyspace.set_first_volume(first_volume);
    keyspace.set_volume_count(4);
  }
  ClusterMap map;
  ASSERT_TRUE(map.apply(update));
  v1::ReadChangesRequest request;
  request.set_includes_outcomes(true);
  const std::string token = ChangePosition::parse_request(map, request, 0).value().format_token();

  // As a node lists them whose map is from before "archive" was added.
  std::map<std::string, uint32_t> volume_counts;
  volume_counts["north"] = 4;
  const Result<RepositoryBase> incomplete = plan_base("", volume_counts, token, 2);
  ASSERT_FALSE(incomplete);
  EXPECT_EQ(incomplete.error().code, ErrorCode::kUnavailable);

  volume_counts["archive"] = 4;
  EXPECT_EQ(plan_base("", volume_counts, token, 2).value().partitions_size(), 6);
}

}  // namespace
}  // namespace twinstore
