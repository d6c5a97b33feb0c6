// Expected failures during the outage of a site or the link. Each test asserts that a known issue shows, and
// is then reported as skipped.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;

using OutageKnownIssueTest = ScenarioTest;

// U4: the link is idle between the puts, so the site passes its trial, and the next put is too much again.
TEST_F(OutageKnownIssueTest, LinkFarBelowTheWriteRateIsExpectedToEvictASiteRepeatedly) {
  start_cluster({.copies_per_site = 1,
                 .commit_limits = kLimitsWithoutStaging,
                 .scrub_interval = 24h,
                 .network = {.link_bytes_per_second = 375'000}});
  Client& client = get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth));
  const auto is_in_both_sites = [&] {
    return std::ranges::all_of(std::array{kNorth, kSouth}, [&](SiteId site) {
      return std::ranges::any_of(get_cluster().list_nodes(site),
                                 [&](DiskId disk) { return is_member(disk); });
    });
  };
  for (int index = 0; index < 3; ++index) {
    const std::string key = fmt::format("north/{}", index);
    client.commit(make_put(key, key, std::string(4 * kMebibyte, 'x')), {}, [](const auto&) {});
    ASSERT_TRUE(wait_until(std::not_fn(is_in_both_sites))) << "the bug is fixed: require no eviction";
    ASSERT_TRUE(
        get_scenario().get_world().run_until([&] { return get_cluster().is_fully_redundant(); }, 10min));
  }
  GTEST_SKIP() << "expected failure: each put of 4 MiB over a link of 3 Mb/s evicts a site";
}

// N10
TEST_F(OutageKnownIssueTest, FailoverAfterALargeCommitIsExpectedToTransferItAgain) {
  constexpr size_t kValueBytes = 8'000'000;
  constexpr int64_t kLinkBytesPerSecond = 2'500'000;
  start_cluster({.copies_per_site = 1,
                 .commit_limits = kLimitsWithoutStaging,
                 .scrub_interval = 24h,
                 .network = {.link_bytes_per_second = kLinkBytesPerSecond, .link_buffer = 20ms}});
  const NodeId owner = get_owner();
  const NodeId coordinator = owner % 3 + 1;
  const v1::CommitRequest request = make_put("large", "north/large", std::string(kValueBytes, 'x'));
  ASSERT_EQ(wait_for_commit(start_commit(request, coordinator, 20s)).value().durability(),
            v1::DURABILITY_TWO_SITES);
  const auto transfer_count = count_messages(
      [](const Message& message) { return message.barrier_reply().ByteSizeLong() >= kValueBytes; });
  const Time start_time = get_scenario().get_world().now();
  cut_power({owner});
  ASSERT_TRUE(put_text("text"));
  ASSERT_GT(*transfer_count, 0) << "the bug is fixed: require a failover within the transfer time";
  ASSERT_GE((get_scenario().get_world().now() - start_time) / 1s, kValueBytes / kLinkBytesPerSecond);
  GTEST_SKIP() << "expected failure: a failover waits for the transfer of a record that both sites have";
}

}  // namespace
}  // namespace twinstore::sim
