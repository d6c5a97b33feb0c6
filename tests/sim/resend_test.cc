// How a sender of large values tells a slow stream from a broken one.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// Above and below the initial window of reads across the link.
constexpr size_t kFragmentedValueBytes = 300'000;
constexpr size_t kWholeValueBytes = 100'000;

class ResendTest : public ScenarioTest {
 protected:
  // Commits one put, with a fault in place for 1.5 s. Returns how many messages of `kind` carried its value.
  int count_sends(Message::KindCase kind, const std::function<FaultId()>& add_fault) {
    start_cluster(1);
    // An entry is counted on its way to one member of the coordinator's commit log.
    const wire::VolumeConfig& log = get_volume(get_commit_log(get_south_member())).config();
    const DiskId member = log.members(log.members(0).disk() == log.owner() ? 1 : 0).disk();
    const auto send_count = count_messages([kind, member](const Message& message) {
      const wire::Append& append = message.append();
      return message.kind_case() == kind &&
             (!message.has_append() || (is_commit_log(append.volume()) && append.disk() == member)) &&
             message.SerializeAsString().find("the value") != std::string::npos;
    });
    const FaultId fault = add_fault();
    const PendingCommit commit = start_commit(make_put("put", kKey, "the value"), get_south_member(), 5s);
    run_for(1500ms);
    get_network().remove_fault(fault);
    EXPECT_TRUE(is_committed(wait_for_commit(commit)));
    return *send_count;
  }

  // Reads a large record of another node, with a fault in place for 1.5 s. Returns the number of replies.
  int count_read_replies(size_t value_bytes, const std::function<FaultId()>& add_fault) {
    start_cluster(1);
    EXPECT_TRUE(put_text(std::string(value_bytes, 'x')));
    RecordingClient& client = get_scenario().add_client({get_south_member()});
    // The owner's window learns the link's capacity.
    client.get({kKey}, {}, [](const auto&) {});
    run_for(1s);
    const auto whole_reply_count =
        count_messages([](const Message& message) { return message.has_read_reply(); });
    const auto reply_count = count_messages([](const Message& message) {
      return message.has_read_reply() ||
             (message.message_fragment().total_bytes() > 0 && message.message_fragment().offset() == 0);
    });
    const FaultId fault = add_fault();
    bool has_succeeded = false;
    client.get({kKey}, {.timeout = 5s}, [&](const auto& result) { has_succeeded = result.has_value(); });
    run_for(1500ms);
    get_network().remove_fault(fault);
    run_for(4s);
    EXPECT_TRUE(has_succeeded);
    EXPECT_EQ(*whole_reply_count > 0, value_bytes == kWholeValueBytes);
    return *reply_count;
  }
};

TEST_F(ResendTest, DelayedEntryIsNotResent) {
  EXPECT_EQ(count_sends(Message::kAppend, [&] { return hold_messages(Message::kAppend); }), 1);
}

TEST_F(ResendTest, LostAcknowledgementIsRepeatedWithoutResend) {
  EXPECT_EQ(count_sends(Message::kAppend, [&] { return drop_messages(Message::kAppendAck); }), 1);
}

TEST_F(ResendTest, LostEntryIsResentOnce) {
  EXPECT_EQ(count_sends(Message::kAppend, [&] { return drop_messages(Message::kAppend); }), 2);
}

TEST_F(ResendTest, LockIsNotResentWhileItIsMirrored) {
  EXPECT_EQ(count_sends(Message::kLock, [&] { return hold_messages(Message::kAppend); }), 1);
}

TEST_F(ResendTest, LostVoteIsRepeatedWithoutResend) {
  EXPECT_EQ(count_sends(Message::kLock, [&] { return drop_messages(Message::kVote); }), 1);
}

TEST_F(ResendTest, QueuedReadReplyIsNotRepeated) {
  EXPECT_EQ(
      count_read_replies(kFragmentedValueBytes, [&] { return hold_messages(Message::kMessageFragment); }), 1);
}

TEST_F(ResendTest, QueuedWholeReadReplyIsNotRepeated) {
  EXPECT_EQ(count_read_replies(kWholeValueBytes, [&] { return hold_messages(Message::kReadReply); }), 1);
}

TEST_F(ResendTest, LostReadReplyIsRepeated) {
  EXPECT_GT(
      count_read_replies(kFragmentedValueBytes, [&] { return drop_messages(Message::kMessageFragment); }), 1);
}

TEST_F(ResendTest, LostWholeReadReplyIsRepeated) {
  EXPECT_GT(count_read_replies(kWholeValueBytes, [&] { return drop_messages(Message::kReadReply); }), 1);
}

TEST_F(ResendTest, LostLockIsResent) {
  EXPECT_GT(count_sends(Message::kLock, [&] { return drop_messages(Message::kLock); }), 1);
}

}  // namespace
}  // namespace twinstore::sim
