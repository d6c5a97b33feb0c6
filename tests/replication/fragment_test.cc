#include <gmock/gmock.h>

#include "replication/fetch_server.h"
#include "replication/pacing/fragment_receiver.h"
#include "replication/pacing/fragment_sender.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

struct BlockableTransport : CallbackTransport {
  [[nodiscard]] size_t get_queued_bytes(PeerId peer, Lane) const override {
    return peer == blocked_peer ? SIZE_MAX : 0;
  }
  PeerId blocked_peer = 0;
};

class FragmentTest : public testing::Test {
 protected:
  FragmentTest() {
    sender.set_rate(100'000);
    transport.deliver = [this](PeerId, wire::PeerMessage message) { receiver.handle_message(1, message); };
  }

  // The fetch id, the volume and the target are all `id`.
  void queue_reply(uint32_t id, size_t size, int priority = 0) {
    wire::FetchReply reply;
    reply.set_fetch_id(id);
    reply.set_volume(id);
    reply.set_chunk(std::string(size, static_cast<char>(id)));
    sender.queue_reply(id, "", priority, std::move(reply));
  }

  void record_reply(const wire::FetchReply& reply) {
    Time& previous_time = message_times.try_emplace(reply.fetch_id(), start_time).first->second;
    max_silence = std::max(max_silence, runtime.now() - std::exchange(previous_time, runtime.now()));
    if (reply.status() == wire::FetchReply::STATUS_PENDING) return;
    const bool is_intact =
        reply.chunk().find_first_not_of(static_cast<char>(reply.volume())) == std::string::npos;
    EXPECT_TRUE(is_intact);
    (reply.status() == wire::FetchReply::STATUS_OK ? sizes : failed_ids)
        .push_back(reply.status() == wire::FetchReply::STATUS_OK ? reply.chunk().size() : reply.fetch_id());
  }

  ManualRuntime runtime;
  const Time start_time = runtime.now();
  BlockableTransport transport;
  FragmentSender sender{runtime, transport};
  FragmentReceiver receiver{{runtime, transport}, sender, [this](NodeId, const wire::PeerMessage& reply) {
                              record_reply(reply.fetch_reply());
                            }};
  std::vector<size_t> sizes;
  std::vector<size_t> failed_ids;
  std::map<uint64_t, Time> message_times;
  Duration max_silence{};
};

TEST_F(FragmentTest, SendsByPriorityAtTheRateAndKeepsWaitingFetchesAlive) {
  queue_reply(1, 10'000, 1);
  queue_reply(2, 1'000'000, 0);
  runtime.run_for(9900ms);
  EXPECT_THAT(sizes, testing::IsEmpty());
  runtime.run_for(300ms);
  EXPECT_THAT(sizes, ElementsAre(1'000'000, 10'000));
  EXPECT_LT(max_silence, kFetchTimeout / 2);
  EXPECT_EQ(sender.get_queued_bytes(), 0);
}

TEST_F(FragmentTest, NewReplyReplacesAnAbandonedOne) {
  sender.set_rate(0);
  queue_reply(1, 1'000'000);
  queue_reply(1, 5000);
  runtime.run_for(10ms);
  sender.set_rate(100'000);
  runtime.run_for(100ms);
  EXPECT_THAT(sizes, ElementsAre(5000));
  EXPECT_EQ(sender.get_queued_bytes(), 0);
}

TEST_F(FragmentTest, BlockedTargetDelaysNoOtherAndIsDropped) {
  transport.blocked_peer = 1;
  queue_reply(1, 1'000'000);
  queue_reply(2, 10'000);
  runtime.run_for(200ms);
  EXPECT_THAT(sizes, ElementsAre(10'000));
  runtime.run_for(kFetchTimeout);
  EXPECT_EQ(sender.get_queued_bytes(), 0);
}

TEST_F(FragmentTest, TargetThatDoesNotAcknowledgeLeavesTheWindowMoving) {
  transport.deliver = [this](PeerId target, const wire::PeerMessage& message) {
    const bool is_ack = message.fetch_reply().fragment().total_bytes() == 0;
    if (target == 1 && !is_ack) return;
    runtime.schedule(2ms, [this, message = message]() mutable { receiver.handle_message(1, message); });
  };
  sender.set_rate(0);
  queue_reply(1, 1'000'000);
  queue_reply(2, 100'000);
  runtime.run_for(1ms);
  sender.set_rate(10'000'000);
  sender.set_window(4ms);
  runtime.run_for(100ms);
  EXPECT_THAT(sizes, ElementsAre(100'000));
}

TEST_F(FragmentTest, DuplicatesAreIgnoredAndALossFailsTheFetchAtOnce) {
  transport.deliver = [this](PeerId target, wire::PeerMessage message) {
    const wire::FetchReply::Fragment& fragment = message.fetch_reply().fragment();
    const bool is_second = fragment.offset() == FragmentSender::kMinFragmentBytes;
    for (int count = !is_second ? 1 : target == 1 ? 2 : 0; count > 0; --count)
      receiver.handle_message(1, message);
  };
  queue_reply(1, 5000);
  queue_reply(2, 5000);
  runtime.run_for(200ms);
  EXPECT_THAT(sizes, ElementsAre(5000));
  EXPECT_THAT(failed_ids, ElementsAre(2));
}

}  // namespace
}  // namespace twinstore
