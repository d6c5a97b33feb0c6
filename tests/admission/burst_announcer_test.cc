#include "admission/burst_announcer.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

using WindowCounts = std::map<PeerId, float>;

// Nodes 1 to 4 are in one site, and 5 to 8 in the other.
class BurstAnnouncerTest : public testing::Test {
 protected:
  BurstAnnouncerTest() {
    EXPECT_TRUE(map.apply(make_test_map({})));
    announcer.set_window(1, 20'000);
    announcer.set_window(2, 30'000);
    announcer.set_window(6, 100'000);
  }

  // Returns the notices that precede the message.
  WindowCounts send_message(NodeId peer, Lane lane, size_t bytes) {
    WindowCounts window_counts;
    bool is_delivered = false;
    transport.deliver = [&](PeerId recipient, const wire::PeerMessage& message) {
      EXPECT_FALSE(std::exchange(is_delivered, message.has_append()));
      if (!is_delivered) window_counts[recipient] = std::round(message.burst_notice().window_count());
    };
    wire::PeerMessage message;
    message.mutable_append()->add_entries(std::string(bytes, 'x'));
    announcer.send(peer, lane, std::move(message));
    EXPECT_TRUE(is_delivered);
    return window_counts;
  }

  ManualRuntime runtime;
  CallbackTransport transport;
  ClusterMap map;
  BurstAnnouncer announcer{1, runtime, transport, map};
};

TEST_F(BurstAnnouncerTest, ScalesNoticeByWindowsOfRecipientSite) {
  EXPECT_EQ(send_message(5, Lane::kData, 300'000), (WindowCounts{{1, 6}, {2, 6}, {6, 3}}));
  EXPECT_EQ(send_message(5, Lane::kData, 40'000), (WindowCounts{{1, 1}, {2, 1}}));
}

TEST_F(BurstAnnouncerTest, IgnoresSmallLocalAndBulkMessages) {
  EXPECT_TRUE(send_message(5, Lane::kData, 2000).empty());
  EXPECT_TRUE(send_message(3, Lane::kData, 300'000).empty());
  EXPECT_TRUE(send_message(5, Lane::kBulk, 300'000).empty());
}

TEST_F(BurstAnnouncerTest, ForgetsIdleSenders) {
  runtime.run_for(1s);
  announcer.set_window(1, 0);
  EXPECT_TRUE(send_message(5, Lane::kData, 300'000).empty());
}

}  // namespace
}  // namespace twinstore
