// The tokens of scans and change feeds, which a node parses on its event loop.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "common/keys.h"
#include "feed/change_position.h"
#include "scan/scan_request.h"
#include "twinstore/wire/change.pb.h"

namespace twinstore {
namespace {

// Appends empty protobuf groups with an unknown field number.
std::string pad_token(const std::string& token, size_t group_count) {
  std::string bytes;
  EXPECT_TRUE(absl::WebSafeBase64Unescape(token, &bytes));
  for (size_t index = 0; index < group_count; ++index) bytes += "\xfb\x07\xfc\x07";
  return absl::WebSafeBase64Escape(bytes);
}

TEST(PositionTokenTest, PageTokenHoldsTheLongestKeyButNoMore) {
  wire::ScanPosition position;
  position.set_snapshot_id(1);
  position.set_next_key(std::string(kMaxKeyBytes + 1, 'k'));
  EXPECT_TRUE(parse_page_token(pad_token(format_page_token(position), 50)));
  EXPECT_FALSE(parse_page_token(pad_token(format_page_token(position), 1000)));
  position.set_next_key(std::string(1 << 20, 'k'));
  EXPECT_FALSE(parse_page_token(format_page_token(position)));
}

ClusterMap make_map(uint32_t volume_count) {
  wire::MapUpdate update;
  update.set_revision(1);
  update.set_is_complete(true);
  for (const char* site : {"north", "south"}) update.mutable_settings()->add_site_names(site);
  wire::KeyspaceInfo& keyspace = *update.mutable_settings()->add_keyspaces();
  keyspace.set_name("north");
  keyspace.set_first_volume(1);
  keyspace.set_volume_count(volume_count);
  ClusterMap map;
  EXPECT_TRUE(map.apply(update));
  return map;
}

TEST(PositionTokenTest, StoredFeedTokenWithAPackedNonceIsRead) {
  const ClusterMap map = make_map(2);
  v1::ReadChangesRequest request;
  std::string bytes;
  wire::ChangePosition token;
  ASSERT_TRUE(absl::WebSafeBase64Unescape(
                  ChangePosition::parse_request(map, request, 0).value().format_token(), &bytes) &&
              token.ParseFromString(bytes));
  token.clear_nonces();
  token.set_epochs(1, uint64_t{1} << 63 | uint64_t{0x89abcdef} << 31 | 3);
  token.set_indexes(1, uint64_t{5} << 42 | 9);
  request.set_token(absl::WebSafeBase64Escape(token.SerializeAsString()));
  const ChangePosition::Cursor cursor = ChangePosition::parse_request(map, request, 0).value().cursors[1];
  EXPECT_EQ(cursor.last_read, (LogPosition{uint64_t{5} << 31 | 3, 9}));
  EXPECT_EQ(cursor.nonce, 0x89abcdef);
}

TEST(PositionTokenTest, FeedTokenHoldsEveryVolumeButNoMore) {
  const ClusterMap map = make_map(4096);
  v1::ReadChangesRequest request;
  ChangePosition position = ChangePosition::parse_request(map, request, 0).value();
  for (size_t index = 1; index < position.cursors.size(); ++index) {
    position.cursors[index].last_read = {UINT64_MAX, UINT64_MAX};
    position.cursors[index].closed_timestamp = UINT64_MAX;
    position.cursors[index].nonce = 7;
  }
  request.set_token(position.format_token());
  const ChangePosition::Cursor cursor = ChangePosition::parse_request(map, request, 0).value().cursors.back();
  EXPECT_EQ(cursor.last_read, position.cursors.back().last_read);
  EXPECT_EQ(cursor.nonce, 7);
  for (const auto& [group_count, code] :
       {std::pair(100'000, ErrorCode::kAborted), std::pair(1'000'000, ErrorCode::kInvalidArgument)}) {
    request.set_token(pad_token(position.format_token(), group_count));
    const Result<ChangePosition> parsed = ChangePosition::parse_request(map, request, 0);
    ASSERT_FALSE(parsed);
    EXPECT_EQ(parsed.error().code, code);
    EXPECT_EQ(parsed.error().depends_on_map, code == ErrorCode::kAborted);
  }
}

TEST(PositionTokenTest, FeedTokenWithAnUnknownVolumeExpiresOnceTheMapIsConfirmed) {
  v1::ReadChangesRequest request;
  request.set_token(ChangePosition::parse_request(make_map(3), request, 0).value().format_token());
  const Result<ChangePosition> parsed = ChangePosition::parse_request(make_map(2), request, 1min / 1us);
  ASSERT_FALSE(parsed);
  EXPECT_EQ(parsed.error().code, ErrorCode::kAborted);
  EXPECT_TRUE(parsed.error().depends_on_map);
}

TEST(PositionTokenTest, PageTokenWithAnUnknownVolumeExpiresOnceTheMapIsConfirmed) {
  const ClusterMap map = make_map(2);
  v1::ScanRequest request;
  wire::ScanPosition position;
  position.set_snapshot_id(1);
  position.set_next_key("north/a");
  position.set_range_hash(plan_scan(map, request).value().range_hash);
  position.set_last_volume(3);
  request.set_page_token(format_page_token(position));
  const Result<ScanPlan> plan = plan_scan(map, request);
  ASSERT_FALSE(plan);
  EXPECT_EQ(plan.error().code, ErrorCode::kAborted);
  EXPECT_TRUE(plan.error().depends_on_map);
}

}  // namespace
}  // namespace twinstore
