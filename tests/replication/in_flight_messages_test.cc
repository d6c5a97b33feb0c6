#include "replication/in_flight_messages.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// One queue, which the test drains.
struct QueueTransport : Transport {
  void set_peer_address(PeerId, const std::string&) override {}
  void send(PeerId, Lane, const wire::PeerMessage& message) override {
    queued_bytes += message.lane_probe().size();
    accepted_bytes += message.lane_probe().size();
  }
  [[nodiscard]] size_t get_queued_bytes(PeerId, Lane) const override { return queued_bytes; }
  [[nodiscard]] uint64_t get_accepted_bytes(PeerId, Lane) const override { return accepted_bytes; }

  size_t queued_bytes = 0;
  uint64_t accepted_bytes = 0;
};

class InFlightMessagesTest : public testing::Test {
 protected:
  // Returns whether the transport got the message.
  bool send_message(uint64_t call_id, size_t bytes, wire::PeerMessage::KindCase kind = {}) {
    wire::PeerMessage message;
    message.mutable_lane_probe()->resize(bytes);
    const uint64_t offset = transport_.accepted_bytes;
    messages_.send_once({.receiver = 2, .kind = kind, .call_id = call_id}, Lane::kData, std::move(message));
    return transport_.accepted_bytes != offset;
  }

  void advance_time(Duration duration) {
    runtime_.run_for(duration);
    messages_.tick();
  }

  ManualRuntime runtime_;
  QueueTransport transport_;
  InFlightMessages messages_{runtime_, transport_};
};

TEST_F(InFlightMessagesTest, LargeMessageIsRepeatedOnlyASecondAfterItLeftTheQueue) {
  ASSERT_TRUE(send_message(1, 100'000));
  advance_time(1min);
  EXPECT_FALSE(send_message(1, 100'000));
  transport_.queued_bytes = 0;
  advance_time(900ms);
  EXPECT_FALSE(send_message(1, 100'000));
  advance_time(200ms);
  EXPECT_TRUE(send_message(1, 100'000));
}

TEST_F(InFlightMessagesTest, LaterMessagesDoNotDelayARepetition) {
  ASSERT_TRUE(send_message(1, 100'000));
  ASSERT_TRUE(send_message(2, 10));
  ASSERT_TRUE(send_message(3, 200'000));
  EXPECT_FALSE(send_message(2, 10));
  transport_.queued_bytes = 200'000;
  advance_time(20ms);
  EXPECT_TRUE(send_message(2, 10));
}

TEST_F(InFlightMessagesTest, SmallReadReplyBehindABacklogIsRetainedAfterItLeftTheQueue) {
  for (const auto kind : {wire::PeerMessage::kReadReply, wire::PeerMessage::kOwnerScanReply}) {
    ASSERT_TRUE(send_message(1, 60'000, kind));
    ASSERT_TRUE(send_message(2, 60'000, kind));
    transport_.queued_bytes = 0;
    advance_time(900ms);
    EXPECT_FALSE(send_message(2, 60'000, kind));
    advance_time(200ms);
    EXPECT_TRUE(send_message(2, 60'000, kind));
  }
}

}  // namespace
}  // namespace twinstore
