// Requests near the limits on bytes and on the number of volumes.
#include <gmock/gmock.h>

#include "common/keys.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class RequestSizeTest : public ScenarioTest {
 protected:
  void start_production_link_cluster() {
    start_cluster({.copies_per_site = 1, .network = {.link_bytes_per_second = 1'250'000'000}});
  }

  // Returns one key of each volume.
  std::vector<std::string> start_wide_cluster(uint32_t volume_count) {
    start_cluster(
        {.copies_per_site = 1, .keyspaces = {{"north", kNorth, volume_count}}, .scrub_interval = 24h});
    std::map<uint32_t, std::string> volume_keys;
    for (int index = 0; volume_keys.size() < volume_count; ++index) {
      const std::string key = fmt::format("north/{}", index);
      volume_keys.emplace(get_volume_index(key, volume_count), key);
    }
    std::vector<std::string> keys;
    keys.reserve(volume_count);
    for (const auto& [index, key] : volume_keys) keys.push_back(key);
    return keys;
  }

  void put_records(const std::vector<std::string>& keys, size_t value_bytes) {
    for (const std::string& key : keys) {
      ASSERT_TRUE(put_text(fmt::format("{:-<{}}", value_bytes, value_bytes), key));
    }
  }

  Result<v1::GetResponse> get_records(const std::vector<std::string>& keys) {
    return get_scenario().wait_for_call<v1::GetResponse>(
        [&](auto done) { get_scenario().add_client().get(keys, {.timeout = 30s}, std::move(done)); });
  }
};

TEST_F(RequestSizeTest, GetReplyIsBounded) {
  start_production_link_cluster();
  const std::vector<std::string> keys = {"north/a", "south/a", "state/a"};
  put_records(keys, kMaxRequestBytes / 3 + 1);
  EXPECT_TRUE(get_records({keys[0], keys[1]}));
  for (const auto& oversized : {keys, std::vector(3, keys[0])}) {
    const Result<v1::GetResponse> response = get_records(oversized);
    ASSERT_FALSE(response);
    EXPECT_EQ(response.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(response.error().message, testing::HasSubstr("read fewer keys"));
  }
  // The final check reads every key in one request.
  put_records(keys, 1);
}

TEST_F(RequestSizeTest, FailedConditionIsReportedAgainAfterItsRecordsOutgrowOneReply) {
  start_production_link_cluster();
  const std::vector<std::string> keys = {"north/a", "north/b", "north/c"};
  put_records(keys, 10);
  v1::CommitRequest request = make_put("conditional", kKey, "x");
  for (const std::string& key : keys) add_condition(request, key, 0);
  ASSERT_EQ(get_scenario().commit(request).value().conflicts_size(), 3);

  put_records(keys, kMaxRequestBytes / 3 + 1);
  const Result<v1::CommitResponse> resent = get_scenario().commit(request, 30s);
  ASSERT_TRUE(resent) << resent.error().message;
  EXPECT_EQ(resent->outcome(), v1::OUTCOME_CONDITION_FAILED);
  ASSERT_EQ(resent->conflicts_size(), 1);
  EXPECT_EQ(resent->conflicts(0).value().text().size(), kMaxRequestBytes / 3 + 1);
  put_records(keys, 1);
}

TEST_F(RequestSizeTest, OrphanInManyVolumesIsResolvedWithoutQuadraticTraffic) {
  constexpr int kVolumeCount = 400;
  const std::vector<std::string> keys = start_wide_cluster(kVolumeCount);
  const FaultId decisions = drop_messages(Message::kDecision);
  const auto query_count = count_messages([](const Message& message) { return message.has_holder_notice(); });
  ASSERT_TRUE(is_committed(get_scenario().commit(make_increments("wide", keys))));
  get_network().remove_fault(decisions);
  run_for(1500ms);
  EXPECT_GT(*query_count, 0);
  EXPECT_LE(*query_count, kVolumeCount);
  const int resolved_query_count = *query_count;
  const Result<v1::GetResponse> response = get_records(keys);
  ASSERT_TRUE(response) << response.error().message;
  for (const v1::Record& record : response->records()) EXPECT_EQ(record.value().integer(), 5);
  EXPECT_EQ(*query_count, resolved_query_count);
}

TEST_F(RequestSizeTest, WideOrphanThatOneVolumeNeverLockedIsAborted) {
  const std::vector<std::string> keys = start_wide_cluster(20);
  const NodeId coordinator = get_south_member();
  const NodeId first_owner = get_owner(1);
  VolumeId missing_volume = 2;
  while (get_owner(missing_volume) == first_owner) ++missing_volume;
  const FaultId fault = drop_messages(Message::kLock, {get_owner(missing_volume)});
  start_commit(make_increments("wide", keys), coordinator, 300ms);
  run_for(100ms);
  cut_power({coordinator});
  run_for(2s);
  get_network().remove_fault(fault);
  const Result<v1::GetResponse> response = get_records(keys);
  ASSERT_TRUE(response) << response.error().message;
  for (const v1::Record& record : response->records()) EXPECT_EQ(record.version(), 0U) << record.key();
}

}  // namespace
}  // namespace twinstore::sim
